# LOSS28: `recovery_id` changed only at a later election

**Found by** an independent model tester.

**Symptom.** The leader survived a forced recovery and kept its term. The ID appeared at its next restart, and invalidated every cursor then.

**Cause.** Only the forced replicas knew their IDs, and a leader asked for them once in each term.

**Fix.** A forced replica raises its term, which deposes the leader. The ID follows from the next leader's term.

**Tests.** `a_forced_recovery_under_a_surviving_leader_has_an_id_at_once` in the replication simulator.

**Cost.** One election.
