# The return of a replica that was forced alone started a history

**Found by** an independent model tester, with [the loss of jobs](abandoned-force-drops-earlier-jobs.md) that it also caused. No release has it.

**Symptom.** One replica was forced and stopped, and the others recovered without loss. At its return `recovery_id` changed, and replicas of b509b2b got no more entries.

**Cause.** Its floor was the highest ballot of all answers and of its own disk, so the shard took the ballot of the abandoned history.

**Fix.** Three running peers with one ballot of an earlier history show that the later one never elected a leader. A booting replica then omits that ballot from its floor.
A replica that was only paused, or a restart of all five, still spreads it. Replicas of b509b2b now [join such a history](mixed-recovery-expires-success.md) unless it may have lost entries.

**Tests.** `a_replica_that_returns_from_an_abandoned_force_starts_no_history` in the replication simulator.

**Cost.** None. In the two remaining cases `recovery_id` changes, as after any forced recovery.
