# LEDGER8: a restored heir lost the removed shard without notice

**Found by** the project's own records (KL4), and reproduced by an independent model tester.

**Symptom.** After a removal, the heir was recovered from a backup that preceded the import. Every job of the removed shard read 404, although the announced time was later.

**Cause.** Three installations of the removal counted as consent to that loss, and the founders must install it. The same rule gave up the shard after a rollback of the heir, or after a removal on a status from before the heir's recovery.

**Fix.** A shard is given up only by an act that says so. `ledger consent` refuses a copy that lacks an import, unless `--abandon-shard` names the shard, and the consent has that statement. The record tells a forced removal from one after a complete import, and only the former is approved by installations. `remove-shard` refuses a status from an earlier epoch of the heir.

**Tests.** `heir_that_lacks_a_removed_shard_reports_its_jobs_as_lost` and `rolled_back_heir_gives_up_no_shard_that_it_had_imported`. Seen to fail on 28eb9ef9.

**Limit.** No command imports from the removed shard's disks. So the runbook now backs up the heir before the removal.

**Cost.** One more member each in a consent and in a retirement.
