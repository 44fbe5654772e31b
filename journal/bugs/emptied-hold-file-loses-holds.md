# A hold file that was emptied at run time lost holds

CLAIM7, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** After `: > data/holds`, the next start was ready without the earlier holds.

**Cause.** A suffix of the frames looked like a whole file, and its cursors skipped the shards' entries.

**Fix.** Each frame names the nonce of its predecessor. After a gap the file has neither cursors nor a join. The cursors of a version 1 file are ignored.

**Test.** `file_that_has_lost_its_start_is_completed_from_the_shards`, and the model with `hold-file-without-chain.patch`.

**Cost.** Format version 2. The first start after the upgrade reads all entries.
