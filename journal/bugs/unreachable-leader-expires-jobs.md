# Jobs in flight expire when the leader becomes unreachable

Found by an independent model tester, with the [fault matrix](../../docs/internals/testing.md#the-fault-matrix).

**Symptom.** In the cell `leader.inbound`, 374 of 378, 344 of 349 and 361 of 361 admitted jobs were on time, on a busy host. Only jobs that are in flight
when the fault starts miss. From 5 s on every check succeeded, and the control missed none.

**Cause.** The leader dials its followers, so they start no election. It [hands over](unreachable-leader-keeps-leading.md) once its clients' connections
have timed out, after about 1.5 s, and four checks at 250 ms have agreed. The successor led after 2.7 s, which leaves a job with a timeout of 3 s almost no time.

**At first not fixed.** Fewer checks would move leadership whenever clients reconnect. A faster signal needs clients to tell the followers that the leader does not
answer, which is a change of the protocol.

**Wrongly closed.** [Relays](../outages.md) seemed to fix it: the cell passed twice, and its test was removed. But the followers cannot connect to that leader either, so no call is relayed.
A run passed whenever the checks from the fault's start were refused and not admitted, and 25 s of load diluted three late jobs to under 1%. A model review ran the removed test's 10 s again, and 3 of 10 runs failed.

**Fix.** A replica counts a client only while its connection is not stalled. The kernel shows a stall after about 0.3 s, and one stall tests all other connections, so the protocol needs no change. The four checks remain.

Development builds side by side on four cores, `scripts/test-fault-matrix --duration 10 leader.inbound` with the seeds 1, 1, 1, 2 and 3, at a load average of about 180. The builds also differ by half an hour of unrelated commits.

| | Before | After |
|---|---|---|
| From the fault to the handover | 2.55 to 2.89 s | 1.16 to 1.43 s |
| Refused checks in a run | 22 to 48 | 0 |
| Late jobs in a run | 0, 0, 0, 3, 3 | 0 |

**Tests.** `test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable` is back, unmarked. It needs root, so CI runs only `stalled_inbound_connection_stays_open_and_is_not_working`.
