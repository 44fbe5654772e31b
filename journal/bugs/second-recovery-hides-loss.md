# A second forced recovery hid the loss of the first

**Found by** an independent model tester who read the code, and reproduced in the simulator.

**Symptom.** A restored shard elected a leader, and failed before its first batch. The next forced recovery counted as lossless, so the ledger would have expired
live jobs that the lost entries had decided, as in [RESULT10](restore-expires-success.md).

**Cause.** The leader's blank entry put the lossy history into the log, so its loss no longer counted as pending. The state machine sees only batches.

**Fix.** The first batch of a history also reports the loss of any history in the lineage since the last batch.

**Test.** `a_forced_recovery_after_an_unfinished_restore_reports_the_loss` in the replication simulator.

**Cost.** None.
