# One bank's backlog cost small banks their checks with short timeouts (LOAD9, LOAD10)

**Found by** an independent model tester.

**Symptom.** Beside a backlog with 30 s timeouts, 12 to 30% of the checks with 400 ms got 429. An idle shard refused up to 17% of those with 250 ms.

**Cause.** The windows kept 350 to 850 ms of queue in flight whatever the timeouts, so a row needed more than it had. On an idle shard, one slow sample set the time that the next rows needed.

**Fix.** In [the new window](../admission-latency-and-queue.md), the queue in flight is 8% of the shortest recent timeout. The predicted delay is at most the shortest one plus the work in flight.

**Test.** `backlog_with_long_timeouts_costs_a_small_bank_nothing` (99% refused without the fix), and `slow_lease_refuses_no_later_row_of_an_idle_shard`, which was not run without it. On processes the small banks got all 201 verdicts.

**Cost.** While such timeouts are in use, an overloaded shard has smaller batches: about 15% less goodput in the model.

**Open.** In one later run on a busy host, the small banks got 22 refusals and 2 expiries in 201 checks. Later runs there lost 47 of 200, and none of 201.
The model shows it with a jitter of 30 ms: 20% are lost beside the backlog, and none without it. Three in four of those are refused after their collection, since the median check already takes 180 of its 300 ms.
The queue in flight is at its minimum of 30 ms, so the rest is the window's twice the latency and the backlog's large batches. No further fix was tried. `backlog_on_busy_hosts_costs_a_small_bank_nothing` is expected to fail.
The script passed in two of three runs of the latest builds, and `test_idle_shard_admits_checks_with_a_short_timeout` in every one of six. It keeps its mark until it has passed twenty times in a row.
