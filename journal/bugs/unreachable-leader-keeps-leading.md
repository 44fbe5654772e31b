# A leader that nobody could connect to kept leading (HANG8)

Found by an independent model tester.

**Symptom.** A packet filter dropped connections to the leader's port. Every check got 503 for as long as it lasted.

**Cause.** The leader dials its followers, so replication went on, and nothing else judged it.

**Fix.** Every agent and worker polls every replica, so the replicas can compare their connections. The leader hands over to a follower that has had over twice its product
of agents and workers for a second. The product covers the loss of either role, and cannot cycle. The followers' own probes were no signal: they pass
when only the clients are cut off.

**Second fix.** A leader that at least half of the clients reached stayed, and the others got no service. It now hands over to a follower with the same
files whose product has been higher at all for 5 s. One bank could so move leadership by choosing its connections, so each replica does this at most once in 10 minutes.

**Third fix.** An independent model tester restarted the successor while the cut lasted. It handed back to the former leader, which had used its handover, so 30 of 30 checks
got 503. The limit now applies only once the replica's own product has risen. A client that chooses its connections must raise it, or give up a further connection for each handover.
If an unrelated client that was down at the handover returns, the limit applies as before.

**Tests.** `leadership_moves_to_the_replica_that_agents_and_workers_reach` and `leadership_moves_to_a_replica_that_every_client_reaches`. The latter replaces a
test that demanded ten handovers in a row for one client, each within 3 s, which is the abuse that the interval prevents. It demands two handovers in one cut, each within 15 s.

**Fourth fix (KH11).** A second cut within 10 minutes left the client to the [relays](../outages.md), which failed in two cases. Neither was run on processes.

| Case | Fix | Test |
|---|---|---|
| No follower had the leader's revision. That also prevented the handover, so it needed no second cut. | The leader compares the keys that the follower accepts from this client with its own, instead of the revisions | `follower_relays_a_clients_request_unless_it_accepts_a_revoked_key` |
| The follower could not connect to the leader either | The 10 minutes apply only to a follower that has called the leader in the last 2.5 s. No client can change that. | `leadership_moves_after_every_new_cut_of_one_client` |

The second test was an expected failure in which every follower could relay, so no client lacked service, and its ten handovers were the abuse that the interval prevents. It now cuts that follower too.
A client whose former key only the leader has revoked still gets no relay from an outdated follower.

**Cost.** Sixteen small calls a second at the leader, with a new request of wire version 5. An earlier release refuses it, and is then no successor.

**The wait is now 2.5 s.** With the 1.5 s after which a cut connection closes, 5 s made the handover come 6.5 s after the cut. The matrix cell `leader.cut-link.agent` allows 5 s, and failed when the cut bank
submitted in between: 321 of 325 checks were on time. 2.5 s still outlasts two reconnections.
