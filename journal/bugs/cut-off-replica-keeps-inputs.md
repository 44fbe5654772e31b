# LOSS23: a replica without a leader kept inputs and slowed checks

Found by an independent model tester.

**How it showed.** With one link to the leader cut, a follower deleted no input, and each check that chose it took 250 ms longer.

**Cause.** Deletion followed the time of the last applied entry. The follower confirmed copies at once, so agents kept choosing it, but it could not
announce them.

**Fix.** Segments expire by the estimate of ledger time less twice the skew bound. A replica confirms a copy only once it knows a leader, so agents
treat it as they do a silent one.

**Tests.** `a_replica_without_a_leader_deletes_expired_inputs_and_confirms_no_copy`.

**Cost.** Copies that arrive during an election are confirmed at its end.
