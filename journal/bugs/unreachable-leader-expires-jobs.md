# Jobs in flight expire when the leader becomes unreachable

Found by an independent model tester, with the [fault matrix](../../docs/internals/testing.md#the-fault-matrix).

**Symptom.** In the cell `leader.inbound`, 374 of 378, 344 of 349 and 361 of 361 admitted jobs were on time, on a busy host. Only jobs that are in flight
when the fault starts miss. From 5 s on every check succeeded, and the control missed none.

**Cause.** The leader dials its followers, so they start no election. It [hands over](unreachable-leader-keeps-leading.md) once its clients' connections
have timed out, after about 1.5 s, and four checks at 250 ms have agreed. The successor led after 2.7 s, which leaves a job with a timeout of 3 s almost no time.

**At first not fixed.** Fewer checks would move leadership whenever clients reconnect. A faster signal needs clients to tell the followers that the leader does not
answer, which is a change of the protocol.

**Fix.** Clients now call the leader [through a follower](../outages.md), and do not wait for that handover.

**Test.** The cell passed with 366 of 366 and 331 of 331 admitted jobs on time. It failed once on a host that was so starved that a run without any fault lost a quarter of its checks.
