# Refusals while a group restarts its generation

**Symptom.** On a busy host, `jobs_finish_with_a_limited_member_in_each_group_and_a_limited_leader` refused 27 of 273 checks, although each had 40 s left and no admitted one took over 1.1 s.

**Cause.** In a repetition, all refusals were `no_candidate`. Five of the test's six banks may use only one group. Its limited member was its coordinator, so generation stalled, the stock ran out, and
the group changed its coordinator and then its guests. For about 2 s it reported neither stock nor production, and the scheduler refused each row at once. Before batches, the leader had held such a job for up to 1.2 s.

**Fix.** A row waits for a group that has had a batch in the last 3 s. The rules for a backlog still apply to it. **Cost:** if generation has ended for good, the first rows get their 429 up to 3 s later.

**Evidence.** At 20 or 30 checks/s on two busy cores, 3 of 51 runs had such refusals before the fix, and none of 15 after it. That alone proves little, so a test of the scheduler has the case.

**Rejected.** A coordinator that reports production during a short outage: a group without a committee changes its coordinator repeatedly, and would seem ready after each change.

**Remains.** A new leader knows no earlier batch, so it still refuses at once if it finds the group without stock and production.
