# HANG25: a cold shard of low capacity admits more than it finishes

**Found by** a model's measurements.

**Symptom.** At several times the capacity from idle, 87 to 91% of the admitted jobs succeeded on real processes.

**Cause.** The leader assumed 17 jobs/s for each group without any result, and so admitted 34 jobs for each at once. Agents also started a whole window each.

**Fix.** The backlog must also be within what results prove. Without results that is the headroom of the measured network, about four jobs for each group on a LAN.
The leader holds an excess job for up to 250 ms, in which a healthy shard proves more. [An agent starts 14 submissions at once](simultaneous-burst.md).

| Tried | Result |
|---|---|
| A fixed 11 jobs for each group | 20 of the first 23 expired on real processes at 7 jobs/s |
| A fixed 6 | The model's cold peak at 900 ms lost jobs, so the allowance follows the heartbeats' round trip |
| No hold at the leader | 15 of a burst of 22 jobs with 500 ms timeouts were refused, and so were banks within their share |
| Averaging the throughput over the jobs' time in the ledger | Banks within their share lost 35 of 7,009 jobs |

**Test.** `cold_shard_with_a_low_capacity_and_a_slow_network_finishes_its_admitted_jobs`, in which 4.1% expired before. A first version let stuck jobs with long timeouts
refuse all others, which `stuck_jobs_with_long_timeouts_cause_no_refusal_while_they_are_live` shows. The queueing model has the leader's hold too.

**Cost.** A burst on an idle shard waits for its first results. One run each of a development build on four cores, with two groups and 20 banks, for 10 s:

| Offered | On time before | After |
|---|---|---|
| 70 jobs/s, about the capacity | 664 of 680 | 679 of 680 |
| 250 jobs/s | 568 | 553 |

**What remains.** With ten workers and 40 busy loops on one core, at 3 to 8 jobs/s, 42% of the admitted jobs succeeded before and 92% after. A group finishes its leases together, and
such a burst of results overstated its rate, which is now [measured over the busy time](outdated-round-trip-refuses-jobs.md#bursts-at-an-idle-shard). The four jobs for each group that need no proof can still expire:
`cold_shard_with_two_jobs_per_second_for_each_group_finishes_its_admitted_jobs` is expected to fail. The expected failure of [HANG27](starved-host-misses-deadlines.md) covers starved workers.
With the rate over the busy time, 80 of 89 admitted jobs succeeded in one run with the busy loops, so no gain is shown. The nine expiries came 6 to 9 s after the start.

**Further attempts**, in the queueing model, where 7.0% of the expected failure's admitted jobs expire:

| Tried | Expired | Why it was not kept |
|---|---|---|
| No assumed rate of 1 job/s for each group | 4.1% | Over 20 seeds it helped at 4 jobs/s, but more expired on a host with 8 jobs/s and on ledger links with 16. |
| An allowance for 60 ms less | 5.0% | An idle shard refuses more of a burst. |
| An allowance for 125 ms less | 3.1% | `idle_shard_admits_a_burst_below_its_capacity` fails. |
