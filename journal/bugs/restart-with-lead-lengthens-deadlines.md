# Deadlines were too long after the restart of a shard whose time is ahead

**Found by** an independent model tester, with 2b2fb5bb and d71265b5.

**Symptom.** The replicas' clocks step forward by 120 s and back, and all five restart. For about 2 s, a `timeout_ms` of 3,000 gave deadlines of 3.1 to 3.8 s, and once 6.3 s.

**Cause.** Such a shard's time stands still during the stop, and so resumes below the agent's estimate. The agent took a contradicted estimate for slightly wrong, and so took the read's wait for a leader for a delay of the response, which it added.

**Fix.** If the estimate is wrong by over 50 ms, the agent takes the response's time as it is. That is always a lower bound, and the next heartbeat raises it.

**Test.** `read_that_waits_for_the_end_of_a_stop_of_ledger_time_leaves_no_lead`, which was not run without the fix. In one run of the tester's script each, 337 of 2,985 deadlines were too long before, and none of 2,836 after.

**What remains.** A read that is sent before the stop and answered after it looks like a delayed response, which must not lower the estimate, or a pause of the agent would shorten deadlines. The next read corrects that.
A check that arrives during the stop also has the former estimate, and its commitments bind that deadline. `read_that_spans_a_whole_stop_of_ledger_time_leaves_no_lead` is expected to fail.
