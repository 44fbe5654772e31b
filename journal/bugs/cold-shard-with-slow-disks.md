# A cold shard with slow disks refused nearly every check (LOAD1, LOAD5)

**Found by** an independent model tester, and runs on separate machines.

**Symptom.** With an fsync of 300 ms at every replica, a cold shard admitted about one check a second for as long as that lasted. With two agents for each bank, half of the peak's checks of the first 8 s got 429.

**Cause.** The windows allowed for slow disks and banks only under a steady load, which a cold shard never reached. After the first refusal any long delay counted as a queue, so the window shrank in each round.

**Fix.** In [the new window](../admission-latency-and-queue.md), the disks and the slowest bank are measured where they occur, under every load.

**Test.** `cold_shard_with_slow_disks_admits_its_checks` (99.8% refused without the fix) and `cold_shard_refuses_nothing_at_the_peak_beside_a_slow_bank` (4 to 24%). On processes, all 1,500 checks of the last 15 s got their verdict. On separate machines, a cold start with two agents refused nothing.

## It returned

After the [baselines](higher-latency-collapses-window.md) were added, its script refused over 90% in two of two runs. Counting the disks' time in the target's bounds passed the model and two of four runs.
That attempt is the commit "Count slow disks in the bounds of the scheduler's target", which the next one removes.

| Cause | Fix |
|---|---|
| One slow commit counted as a shared queue, after which the latency fell to six round trips | The followers [measure their fsyncs](higher-latency-collapses-window.md#a-gradual-rise), and the latency is never below three of them |
| The first result took over 400 ms, so it counted as a stall, and a round was lost | A stall also exceeds 1.5 times that measured latency |
| The first window ignored the latency | It grows with it |
| **A bank's first row blocked its others.** It lacked the 1.2 s that a batch needed, and was refused only with 0.9 s left. By then the next row lacked that time too. A trace on processes had 200 rows waiting and none in flight for 4 s. | A batch can also start with a bank's first row that has the time |
| Rows that had waited then started too late: 216 were late in the model at 450 ms | They also need the two fsyncs of the commit that certifies their results: 22 |

At first a bank's last row could start too if none had that time. Without that, an overload on such disks had 2,079 late checks in the model instead of 2,598, of about 80,000. Before all these fixes it had 3,066 of 27,000.

The model had hidden the fourth cause, since its 60 banks have gaps between their rows.

**Tests.** `rows_without_enough_time_block_no_later_row_of_their_bank`, `cold_shard_with_a_long_round_trip_or_slow_disks_refuses_nothing`, and `cold_shard_refuses_nothing_at_the_peak_beside_slow_disks` without its mark. The script had all 1,500 checks of its last 15 s approved, in three of three runs.

**What remains.** The first window follows the groups' reported production. In a development build that was 107 checks/s each, and 39% of 100 checks/s were refused in the first 4 s, and none after 10 s. With a third more rows, 18% were.
A larger first window made up to 9% of an overloaded cold shard's checks late in the model. `cold_shard_with_very_slow_disks_refuses_nothing` is expected to fail.
