# A leader that had missed a revision deleted jobs

**Bug.** LOSS9, found by an independent model tester.

**How it showed.** Retention was made unlimited everywhere but on one follower. When it was elected, 20 of 20 jobs read as 404, and the former fee
applied again.

**Cause.** The leader took the fee, the retention and the members from its own file, and the log did not record which revision had been used.

**Fix.** The leader logs the settings of the newest revision of any replica before it admits or prunes under them, and they never go back. It asks its
peers before each pruning, which also protects a shard that has not turned on version 5. A shorter retention needs the leader's own file too.

**Test.** `leader_with_an_older_revision_keeps_the_logged_retention_and_fee`, and `a_removed_bank_is_asked_until_one_replica_has_the_revision` for the
peers and the handover.

**Cost.** See [the design](../revision-agreement.md).
