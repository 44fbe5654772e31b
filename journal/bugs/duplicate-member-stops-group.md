# A member that ran twice stopped its group

**Bug.** HANG18, found by an independent model tester.

**How it showed.** A worker's directory also ran on a second machine. About 20 epochs started each second, and the stock ran out.

**Cause.** The instances replace each other's connections. Each change of the incarnation counted as a restart, which ends the epoch and any penalty.

**Fix.** A restart never brings an earlier incarnation back. A member whose incarnations alternate is absent until they have not for a second
(`incarnations.rs`), and the others log that. A guest whose incarnation changes between two statuses is avoided like a slow one.

**Test.** `member_that_runs_twice_is_absent_until_one_instance_stops`.

**Cost.** A heartbeat that arrives more than 200 ms after the first one of its sender's next boot makes that member absent for a second.
