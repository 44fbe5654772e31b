# A leader that could commit nothing kept leading

**Found by** an independent model tester.

**Symptom.** The leader lost its links to two followers. Then its disk, or that of a follower that it still reached, stalled. Every check was refused until
the leader was killed, although a healthy majority was connected.

**Cause.** Heartbeats need no disk, so the leader kept its lease, and two followers refused pre-votes. It noticed a stalled disk only when the followers
committed past it.

**Fix.** Each message names the replicas that its sender reaches. A leader whose entries have not committed for its stall timeout hands over to a follower
that reaches a replica which it misses.

**Rejected.** Handing over after any such stall: with uniformly slow disks, no leader would last.

**Tests.** `a_leader_that_cannot_commit_hands_over_to_a_better_connected_follower` in the replication simulator.

**Cost.** One byte in each peer message.
