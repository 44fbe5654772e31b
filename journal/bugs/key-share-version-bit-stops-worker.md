# A flipped bit in the version of a key file stopped the worker

**Bug.** HANG21, found by an independent model tester.

**How it showed.** The worker exited with `the key file has format version 3`.

**Cause.** The checksum matched under version 2, which proves that only that byte was damaged, but the stored byte was then tested for being known.

**Fix.** The version under which the checksum matches decides. An intact file of a newer version is still refused.

**Test.** `key_file_with_a_damaged_version_byte_keeps_its_share`.

**Cost.** None.
