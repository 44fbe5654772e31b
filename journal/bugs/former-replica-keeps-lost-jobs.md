# LOSS6: a former replica rejoined with other jobs than its peers

**Found by** an independent model tester.

**Symptom.** A replica returned with its disk after a forced recovery, installed the leader's snapshot and became ready. When it led, the 30 jobs since the recovery
read as 404.

**Cause.** Installing a snapshot keeps the terminal entries below the replica's own sequence number, and the recovered shard had reused those numbers.

**Fix.** A snapshot lists the first log ID of each leader, and a replica refuses one that lacks its own last commit. The store can also be ahead of the state,
after a crash or a failed fetch, so a replica discards such entries when it enters a new history.

**Rejected.** Rebuilding a fenced replica automatically: its files may be the only copy of the lost jobs. The first version compared appends only with the newest
commit that a leader had announced. In 3 of 300 seeds that was already of the new history, and hid the conflict; the check now covers the local commit too.

**Tests.** `random_histories_keep_every_invariant` and `a_commit_that_the_log_lacks_does_not_hide_an_applied_entry` in the replication simulator;
`a_recovery_removes_the_stored_entries_that_it_has_lost` (`ledger/src/machine/tests.rs`).

**Cost.** About 12 bytes in each snapshot for each change of leader, without a bound. An operator must empty a fenced replica.
