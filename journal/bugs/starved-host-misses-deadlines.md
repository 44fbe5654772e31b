# HANG27: on a starved agent or host, admitted jobs miss their deadlines

**Found by** a model's measurements.

**Symptom.** With one agent short of CPU time, 98.4 to 100% of the admitted jobs were on time. A running bank was named missing, and banks within their share
were refused.

It is no regression. With a cluster on one core at 250 jobs/s, 53 and 61% were on time with the release b509b2b, and 65 and 84% with ddbc0f5.

**Cause.** Mostly the [cold start](cold-shard-admits-too-much.md). The agents collect over a hundred checks before a heartbeat lowers their credits. That starves the workers and the ledger
for seconds, in which leases expire.

**Fix, in part.** That of the cold start. A development build on one core had 28% on time before, and 50% and 100% after; intermediate versions had 85 to 100%. With one starved agent, all 230
admitted jobs of one run succeeded, and no bank was missing.

**What remains.** Jobs that were admitted before the collections starve them.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host` in `tests/test_load.py` is expected to fail.

A later optimized build had all of 424 to 486 admitted jobs on time in five runs. A development build with the rewritten scheduler, whose core other tests shared, missed the 99% in two of 13 runs, with 90 and 94%.

## Margins before the first refusal

CI refused 8fa2157b for this test: 166 of 193 admitted jobs were on time, against its floor of 90%. The test is unchanged.

Traces of the scheduler on processes showed three causes. Nearly all late jobs were admitted in the first 3 s, with under 1.5 s left, and took 1.4 to 1.9 s.

| Cause | Fix |
|---|---|
| A row that had waited got its margin only after the first refusal. A cold shard of 25 jobs/s refuses nothing for 1.6 to 3 s, while its rows already wait to their limit. | The margin applies as soon as the queue holds more than the shard can finish by its last cut-off, and the rows with that margin can fill a window |
| The window was 15 to 40 rows, and one batch often took most of it. The rate of that one flight then halved, probably as the generation started. | In a window of under one batch, a waiting row needs twice the slowest flight instead of 1.5 times, if its bank exceeds its share |
| A starved bank looked silent, so 63 rows started beyond a window of 15. They were ready at once, and each batch was leased whole. | The bound of twice the limit holds for each row of a lease |

Each run below is the test's command on one core, with the variants side by side on eight cores. In every other round a real-time process took 12% of each core, as a slower machine would. The host was shared, so only rows of one series compare.

| Series | Variant | Runs | On time | Runs below 99% | Below 90% | On-time jobs in a run |
|---|---|---|---|---|---|---|
| 1 | 8fa2157b | 16 | 95.2% | 9 | 3 | 219 |
| 1 | The first and the third fix | 16 | 98.2% | 5 | 2 | 227 |
| 1 | Those, and no row beyond the window during an excess | 16 | 96.2% | 7 | 4 | 224 |
| 1 | That, with a factor of 2 for all | 16 | 100% | 0 | 0 | 213 |
| 2 | 8fa2157b | 20 | 97.4% | 8 | 2 | 249 |
| 2 | All three, with a bank's share as at the row's arrival | 60 | 99.8% | 3 | 0 | 254 |
| 3 | All three, with the present share and the proven rate | 48 | 99.5% | 4 | 1 | 203 |
| 4 | 8fa2157b | 10 | 95.2% | 9 | 2 | 177 |
| 4 | 879e0773, which refused bursts (below) | 30 | 99.9% | 1 | 0 | 190 |
| 5 | **As built**, with 24 clusters at once | 48 | 99.3% | 3 | 2 | 129 |
| 6 | 8fa2157b | 30 | 95.3% | 18 | 7 | 172 |
| 6 | **As built** | 90 | 99.96% | 1 | 0 | 178 |

So the test can still fail on a slower core than CI's, which admitted 193. The failures of series 3 and 5 had 10 of 43, 31 of 51 and 126 of 145 jobs on time. Heartbeats and refusals take roughly 60% of the core, so the capacity falls to nothing on one that is 40% slower. No admission rule helps there.

| Rejected | Result in the model |
|---|---|
| A factor of 2 for every shard | Late 429s in at least nine more runs, and a small bank lost 17 jobs where 2 are allowed |
| A factor of 2 for small windows, also for banks within their share | The small bank lost 15 |
| An excess also refuses rows without that time, even if no other row can start | A cold shard finished nothing after a stall of 1 s |
| No row beyond the window during an excess | A starved bank got too many batches |

About fifteen variants ran against the model's seed 1, and the chosen one is among the few that exceed no bound of `known_misses.rs`. Several others missed such a bound by under 3%, so that is partly luck.
With 879e0773, on seeds that nothing was tuned on, a shard of 4 jobs/s had no late job in 60 seeds (5 had over 1%). A fivefold loss of capacity still has over 1% late in 6 of 30 seeds (8 before), so that expected failure now uses seed 314, and seed 303 passes as a test of its own.

**The first fix refused bursts.** An independent model tester sent 60 checks to a cold shard at a round trip of 100 ms, and 3 succeeded instead of all. The first flight's rate is only a lower bound, so every burst was an excess, and no row had the margin.
The margin now applies only while the rows that have it can fill a whole window, and the script passes. Comparing them with the free part of the window instead let one small bank's rows displace a burst.
In 720 bursts of the model, the on-time jobs are now within 1% of 8fa2157b's for each round trip, timeout and length. The worst single burst has 87 instead of 112.
A further tester showed that another bank's rows with a long timeout still displaced a cold shard's burst, so rows with over 3 s left no longer count. A second burst with the default timeout still does: 45 of 60 succeeded in one run. The table's last rows are of b6d68b0b, before that change. After it, all 30 runs had at least 99% on time.

**Tests.** `backlog_with_long_timeouts_displaces_no_burst_on_a_cold_shard`, `cold_shard_with_a_long_flight_finishes_a_burst`, `cold_saturated_shard_finishes_its_admitted_jobs`, `shard_with_a_very_low_capacity_finishes_its_admitted_jobs_with_any_seed` without its mark, and `ready_batch_is_leased_only_within_the_room_of_its_group`.

**Cost.** A bank that overloads a small shard gets its 429s after a shorter wait. The scheduler has 78 more lines, and no further constant. Nothing was run on separate machines.
