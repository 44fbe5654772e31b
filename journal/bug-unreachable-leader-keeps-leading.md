# A leader that nobody could connect to kept leading (HANG8)

Found by an independent model tester.

**Symptom.** A packet filter dropped connections to the leader's port. Every check got 503 for as long as it lasted.

**Cause.** The leader dials its followers, so replication went on, and nothing else judged it.

**Fix.** Every agent and worker polls every replica, so the replicas can compare their connections. The leader hands over to a follower that has had over twice its product
of agents and workers for a second. The product covers the loss of either role, and cannot cycle. The followers' own probes were no signal: they pass
when only the clients are cut off.

**Limit.** A leader that at least half of the clients reach stays, and the others get no service. A stricter rule would let one bank move leadership
every second by choosing its connections.

**Test.** `leadership_moves_to_the_replica_that_agents_and_workers_reach`.

**Cost.** Sixteen small calls a second at the leader, with a new request of wire version 5. An earlier release refuses it, and is then no successor.

`leadership_moves_to_a_replica_that_every_client_reaches` shows the limit, and is expected to fail.
