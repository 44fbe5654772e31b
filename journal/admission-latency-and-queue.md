# Telling latency from a queue

This replaces the windows and load states of [the leader's scheduler](admission-scheduler.md) and [their recovery](admission-recovery.md). The fair queue and its predictions stay.

## Problem

The former scheduler passed its model, and was the bound on separate machines. With 100 workers that could finish 1,830 checks/s:

| Run | Checks on time in each second |
|---|---|
| Cold, 3,500/s offered | 850, 80, 576, 824, 1,279 |
| The same, with one agent machine held to a third | 326, 0, 193, 241, 379, 190, and over 1,000 only after 10 s. The workers were 59% idle. |
| Cold, 500/s, two agents for each bank | 439, 162, 287, 447 |

On those machines the delay hardly followed the load: 50 rows in flight took 500 ms, and 900 took 650 ms. After its first refusal, the scheduler took any such delay for a queue. It allowed for slow disks only under a steady load, and for a slow bank only after losing 40% of its throughput.

## Options

Each ran the whole model on seed 1, with the restored runs and no exemptions: about 1,250 requirements. Most steps changed several things.

| Design | Misses | What failed |
|---|---|---|
| The former scheduler | 54 | 99% refused with slow disks, and 4 to 24% in a cold start beside a slow bank |
| That, with every collected batch leased whole | 53, of which 13 new | Full links lost goodput, and bursts at 60 ms were refused. So that change could not land alone. |
| That, with allowances for disks and short timeouts | Not counted | Slow disks still cost 52 to 64%, and a small bank 45% |
| Queueing times that each resource reports | Not built | A model-written prototype lost 99.8% of its goodput when a slow agent's latency was reported as a queue |
| One window for collections and one for leases. A stage below 80% of its peak rate has no queue. | 159 | On a shared host the two loops oscillated. Bursts inflated the peak, so the target rose to its limit, and up to 26% were late. |
| One window. A delay is latency if it does not follow the load. The rate is what ends during a flight. | 151 | Single samples are too noisy |
| The rate is the mean load over the mean delay | 154 | Slow banks passed. The leader's link oscillated, since a row crosses it three times, and up to 26% were discarded. |
| That, with a second window for collections | 82 | A starved agent held that window just below its delay for good: 38% refused |
| That, with periodic probes, and that window only beside slow commits | 135 | Probes added noise, and one run lost 88% |
| One window. The slowest bank and the disks are measured, and a steady load is optimistic. | 139 | The link again |
| That, with a queue remembered for 1.2 s and paced, and stalls ignored | 103 | False latency on the link |
| That, with no latency learned during a shared queue, and a stall's backlog dropped | 68 | The first burst's own queue counted as latency |
| That, with the latency bounded by six round trips, and the predicted stock corrected | 37 | Small shards had up to 13% late |
| **As built**: the target is at most 1 s, and rows that have waited need the slowest flight's time | **26** | Below |

The new input is the time at which half of a batch's banks have voted. A queue at the leader delays that too, and a slow bank does not.

## What the model missed

The version with 28 misses was worse than release 28eb9ef9 on processes.

| Run | Result | Cause | Change |
|---|---|---|---|
| Ledger links of 5 Mbit/s | 69 to 97% on time | Commits took 800 ms while votes took 150, which looked like a slow disk. In the model both share one queue. | Unless the load is steady, only a commit without load measures the disks. A slower one shows a shared queue, and limits the batches. Then 394 of 394, twice. |
| Separate machines, one starved | 2% late, 170 incomplete, windows of 6,700 rows at 1,300/s | A suspended batch's flight began at its lease, so a burst of them proved ten times the real rate | Such batches prove only the lasting rate. Any flight proves at most twice what has ended during it. |
| The same | 6 s from 350 to 1,300/s, at half of the target delay | One slow round started the pacing of a saturated shard | The queue ends with two short flights, and the pacing follows the target over the delay |

That version had 1,319 checks/s beside a throttled agent machine, with 3 late and none expired or incomplete. The former scheduler had 1,488/s and none late, in one run each, and its last vote took 379 ms instead of 883.

It also started no batch behind two that had collected for 1.2 s. That rule was removed, and the machines were not run again: a backlogged agent then drained its queue, looked like a paused one, and was left out of verdicts in two tests of the sequencer. At 800 ms the rule also fought the window in the model, with about 12 more misses.

## Tuning

The constants were chosen on seed 1, with seeds 2 to 5 for a few runs. The last three (`BANK_QUEUE_FACTOR` and the ends of `SATURATED_INTERVALS_MS`) were picked so that seed 1 misses nothing that it met before. Their neighbours miss one to four such requirements, so that is luck and no margin.
The longer interval applies only while a group's stock is nearly full: otherwise the simulator's goodput with full worker links fell to 82%.

Of the 27 former exemptions, 14 now meet their requirement. Five of the others are larger than their former bounds:

| Run | Former bound | Now |
|---|---|---|
| A dead bank at 75 ms, on a shared host and with short triples | 0.22% and 0.016% of 15 s | About 2% and 0.13% of 30 s |
| p99 of the 429s at 35 ms, where workers or an agent bind | 1,500 and 1,400 ms | About 1,850 ms |
| A review's unused capacity, where an agent binds | 32% | 34% |

## Seeds that nothing was tuned on

Misses in seeds 101 to 105, summed, without exemptions. Ten were planned, and five ran.

| Kind | Former scheduler | As built |
|---|---|---|
| Admitted jobs late | 20 | 6, at most 2.6% |
| Refused below the capacity, or long after a stall | 68, up to 78% | 15 |
| Cold, beside a slow bank or slow disks | 44, up to 99% | 25, up to 39% |
| Goodput | 22, up to 82% unused | 11, up to 19% |
| p99 of the 429s | 91 | 66 |
| Fair shares and discarded rows | 4 | 9 |
| Reviews | 35 | 30 |
| A submitter's own link | 10 | 10 |
| All | 294 | 172 |

So the requirements on late jobs do not yet hold on every seed.

## Later repairs

| Failure | Cause | Change |
|---|---|---|
| The simulator's goodput with full worker links was 61 and 67 of 76 jobs/s | An evaluation waits behind the generation's frames. The window took that for a queue and shrank, while half of the stock lay unused. | The target allows a second queue once 17% of the stock is missing. At 10%, 15% and 20%, the runs that finished had 81 to 88 of 78. |
| A ledger test and a promise test require a cold shard to admit fewer than 7 and 8 jobs | The first window was 10 rows for each group | Before the first result, it is 6 rows for a single group, and 3 with timeouts above 12 s. These sizes come from those tests. Three rows for all failed at least seven tests of the model. |

That threshold was picked so that the tests pass, and has no margin. At 15% and 16%, the simulator's overload of the workers' CPUs refuses two or three jobs of a bank within its share. At 17% the model has one new known miss: just over 0.1% of the jobs are late in a cold fourfold overload at 35 ms with two agents (0.49% at 14%). The other seeds and the separate machines were not run again.

## Causes instead of thresholds

The repairs above hid these causes, which traces of single runs showed.

| Symptom | Cause | Change |
|---|---|---|
| The simulator's tests flipped with the threshold of 17% | [The refusal of a stall's backlog](bugs/stall-refuses-small-bank.md) | The threshold is gone |
| Late checks on full ledger links | [The allowance for generation](bugs/full-ledger-links-expire-checks.md) | It ends with a queue at the leader |
| A dead bank cost 2% | [Leases all at once, and a queue counted twice](bugs/resumed-batches-delay-each-other.md) | Nothing is lost on seed 1 |
| A 429 took 1.85 s | A row with too little time for a batch stayed queued until 1.1 s before its cut-off | It is refused once it has waited 45% of its time. That replaces a second rule for an overload of 3 s. |
| An overload with two agents was noticed after 2.8 s, and jobs were late | The delay that shows a queue could exceed the target's upper bound | It is 70% of the bounded target. Without the slowest bank's part in that bound, a cold start beside a slow bank lost up to 8% on five of ten new seeds. |
| Unequal rates of two bursts, and refusals of a medium bank | Rows that left a full link together looked like growth, and doubled the target | No growth counts within 3 s of a shared queue |
| A slow bank cost an overloaded shard a third of its rate (KD13) | The flights that started before its allowance had no room for it, and lowered the rate | They lower nothing |
| A new leader refused 2% | The stall had lowered the throughput that it inherited | A stall's time does not count |

The first window has one special case instead of two. Six rows for every group would need none, but refused up to 9% of a cold start beside a slow bank.

| Also tried | Result |
|---|---|
| Under overload, every row waits at most 45% of its time | Ten more runs had late 429s, for rows that would have been served |
| A refused bank's overdue rows never go before other banks | 80 more runs had late 429s |
| Longer intervals while background rows wait | Up to 10 points more of the spare capacity where links bind, and up to 39 fewer where workers do |

On seeds 301 to 310, nearly the final code met the requirements on late jobs of the overload and recovery tests with seven seeds. The others had 3% late after a fivefold slowdown of the leader's link (twice), 1.01% on a shard of 4 jobs/s, and 0.21% with two agents.
Five seeds had bursts whose rates differed by 5 to 7.5%. The scheduler has not become smaller.

## Measured latency, and the scheduler's size

The followers now [measure the network and the disks](bugs/higher-latency-collapses-window.md#a-gradual-rise), which ended two regressions. That replaced less than was hoped, since they see neither the agents nor the workers.
Each of these rules was then switched off alone, on seed 1 of the model:

| Rule | New misses without it | Kept |
|---|---|---|
| Growth at an equal delay is latency | 6, with 14% of the capacity unused beside a slow bank | Yes |
| Resumed rows prove the lasting rate, and a short lease ends a stall | 6, with up to 25% refused | Yes |
| New triples wait for their group's batch | 5, with bursts whose rates differ by 27% | Yes |
| A row needs the time of a full batch | 10% late on a very slow shard | Yes |
| The latency is bounded by six round trips | One late 429 | Yes |
| A slow flight of two rows is latency | None | Yes: a window of one row cannot be halved |
| A stall's commit is no sample | None | Yes: it was not tried on processes |
| A steady shard's window grows by its suspended rows' time | None | No |

The scheduler has 2,861 lines instead of 3,098, and no further constant. Only that last rule is less logic. The rest is shorter code, such as derived defaults and fields instead of getters. Its larger part left all 491 results of one seed equal.

## Not solved

| Case | Cause |
|---|---|
| Late 429s at the start of a fourfold overload, at 35 ms or with two agents | The capacity shows only after three rounds. Refusing sooner also refuses a cold start below the capacity. |
| A saturated agent keeps up to 0.9 s in its queue | Its delay counts as the slowest bank's. A smaller allowance costs a slow bank over 10% of the goodput. |
| A submitter's own full link, and the spare capacity of reviews | Unchanged |

The interval between batches was not shortened, although it is most of the 19 ms that a check waits in the queue of four shards. At 125 batches/s of four rows, the agent machines were 60 to 80% busy at only 500 checks/s. It is now at least a third of a collection's time, where it was a quarter.
