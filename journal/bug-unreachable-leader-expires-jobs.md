# Jobs in flight expire when the leader becomes unreachable (open)

Found by an independent model tester, with the [fault matrix](../docs/testing.md#the-fault-matrix).

**Symptom.** In the cell `leader.inbound`, 374 of 378, 344 of 349 and 361 of 361 admitted jobs were on time, on a busy host. Only jobs that are in flight
when the fault starts miss. From 5 s on every check succeeded, and the control missed none.

**Cause.** The leader dials its followers, so they start no election. It [hands over](bug-unreachable-leader-keeps-leading.md) once its clients' connections
have timed out, after about 1.5 s, and four checks at 250 ms have agreed. The successor led after 2.7 s, which leaves a job with a timeout of 3 s almost no time.

**Not fixed.** No change was tried. Fewer checks would move leadership whenever clients reconnect. A faster signal needs clients to tell the followers that the leader does not
answer, which is a change of the protocol.

**Since [relays](outages.md),** clients no longer wait for that handover. The cell passed with 366 of 366 admitted jobs on time, and failed once on a starved host.

**Test.** `test_admitted_jobs_are_on_time_when_the_leader_becomes_unreachable` is expected to fail. It runs only with `BULWARK_FAULT_MATRIX=1`.
