# From one group to 400 machines

## Problem

The targets were 2,000 jobs/s under faults with p99 at most 150 ms, and a capacity of 6,400 jobs/s (aim: 10,000), on 400 one-core
workers. `docs/performance.md` has the hardware and the current figures. This is the order in which the bottleneck moved.

## Steps

Capacity is saturated goodput. Rows 1 to 4 ran on 4 groups, and are per group.

| Change | Commit | Jobs/s per group | What bounded it |
|---|---|---|---|
| Baseline | 7d218f2 | 75 to 79 | The coordinator's core at 100%, the four others at 39 to 52% |
| Cubic instead of the VMs' BBR congestion control | not kept | 80, with p99 at light load 133 ms against 121 | The same. We had suspected pacing. |
| The king's role rotates, and mimalloc is current | e4fda57 | 87 to 97 | All five cores at 75 to 95% |
| All-to-all openings, against 87 on its own base | e39d130 | 92 to 94 | The same |
| 80 groups; batches of 528 blocks, 12 at once | 9ea71d2 | 76 | Stock ran dry at 6,400 jobs/s: 94.3% on time |
| 80 groups; **batches of 1,408 blocks, 5 at once** | e99bcfb | 88 | Stock stable at 6,800 jobs/s |
| The same on another set of VMs | e99bcfb | 92 | Stock nearly empty at 7,400 jobs/s |
| Less CPU in signing, input authentication, workers, agents and ledger, on those VMs | 19880b7 | 96 to 99 | Stock stable at 7,400 jobs/s |

## Batch size: the model was wrong

The cost model said that halving batches from 1,056 to 528 blocks would cut p99 by 23% for 5 to 9% of capacity, and we adopted that. On
400 machines, with nothing else changed:

| Offered jobs/s | 528 blocks: on time, p50 / p99 | 1,408 blocks: on time, p50 / p99 |
|---|---|---|
| 2,000 for 12 s, from a cold start | 100%, 59 / 121 ms | 100%, 54 / 137 ms |
| 6,400 for 45 s | 94.3%, 247 / 584 ms | 100%, 146 / 282 ms |
| 7,200 for 25 s | 85.1% (6,135 jobs/s) | 98.1% (7,046 jobs/s) |

Larger batches gain 15% of capacity. Over five minutes at 2,000 jobs/s their p99 was 108 ms, against 107 ms for the small batches
with king openings, so the promised gain in the tail is at most small. We had planned to switch sizes with load, and dropped that.
Sizes above 1,408 were not tried at scale.

A 20 s run at 6,400 jobs/s with small batches had shown 99.99% on time. It was living on its stock, which fell from 267 to 57 million
triples. A rate counts only with the stock's curve beside it.

## Two series at 400 machines

Each series had its own set of VMs, and each cell is one run: the on-time share, then p50 / p99 / p99.9 in ms. No run had a violation.

| Offered jobs/s | e99bcfb, first set | 19880b7, second set |
|---|---|---|
| 2,000 for 5 minutes, with pauses | 100%, 51 / 108 / 143 | 100%, 47 / 93 / 124 |
| The same, one member of each group dead and a leader killed | 100%, 52 / 121 / 173; write outage 343 ms | 100%, 50 / 109 / 159; write outage 359 ms |
| 500 | 100%, 49 / 123 / 154 | 100%, 45 / 88 / 123 |
| 4,000 | 100%, 86 / 171 / 214 | 100%, 73 / 134 / 170 |
| 6,400 for 60 s | 100%, 145 / 287 / 345; stock 60% | |
| 6,800 for 60 s | 99.54%, 168 / 325 / 396; stock 25% | 100%, 129 / 235 / 286; stock 75% |
| 7,200 for 25 s | 98.06%, 223 / 465 / 551; stock runs out | |
| 7,400 for 60 s | | 100%, 156 / 269 / 319; stock 50% |
| 7,700 for 60 s | | 99.39%, 195 / 378 / 451; stock 7% |
| 8,000 for 60 s | | 97.57%, 233 / 532 / 631; stock 2% |
| 12,000 for 30 s | | 66.36% (7,951 jobs/s), 318 / 1,075 / 1,166; no admitted job late |
| 4 groups at 25 each, 20 ms round trip | p50 324, p99 415 (8375d05, king openings) | p50 277, 269, 266; p99 378, 363, 338 |

The highest rate with 99% on time rose from 6,800 to 7,700 jobs/s, but **the VMs account for about half of that**. As a control we ran e99bcfb on the second set:

| Second set of VMs | On time | p50 / p99, ms | Stock | CPU-ms per job: workers, agents, ledger |
|---|---|---|---|---|
| e99bcfb at 7,400 jobs/s | 99.37% | 205 / 606 | 8% | 13.8, 1.9, 1.1 |
| 19880b7 at 7,400 jobs/s | 100% | 156 / 269 | 50% | 12.3, 1.4, 0.9 |
| 19880b7 at 7,700 jobs/s | 99.39% | 195 / 378 | 7% | 11.9, 1.4, 0.9 |
| e99bcfb, the first 15 s at 2,000 jobs/s | 100% | 53 / 116 | | 18.6 in the workers, 25.7 in all |
| 19880b7, the first 15 s at 2,000 jobs/s | 100% | 56 / 134 | | 15.5 in the workers, 20.4 in all |

So the code gained about 4% of capacity from 11% less CPU in the workers, since the bytes per job did not change. The worse p99 in the last row is one
run, and was also the first traffic on those VMs; we did not separate the two causes. At 7,400 jobs/s the busiest agent used 0.9 of its one thread, which eecb17b has since raised to four.

## What bounds it now

On 19880b7 we sampled `/proc` on 320 worker VMs. The figures are mean shares of the one core.

| Offered jobs/s | Bulwark | The tunnel's two processes | Kernel threads | Stolen by the host | Idle (10th to 90th percentile) |
|---|---|---|---|---|---|
| 2,000 | 8% | 14% | 2% | 1% | 76% (68 to 80) |
| 7,400 | 23% | 36% | 6% | 11% | 24% (13 to 35) |
| 12,000 | 23% | 35% | 6% | 11% | 25% (13 to 38) |

A job takes 50 ms of its group's five cores: 11.5 in Bulwark, 21 in the network, 6 stolen and 12 idle. The idle quarter corrects the estimate below, which charged
all 35 ms to the bytes. Every batch needs all five members, so we suspect that each group runs at the speed of its slowest VM, or that five batches in flight
do not cover the tunnel's delay. We tested neither. By linear extrapolation, these VMs would carry about 10,500 jobs/s with no idle time, so that is the next thing to try.

The earlier estimate, on e99bcfb: on a saturated worker VM, `top` showed Bulwark at 22 to 28% of the core, the virtual network's two tunnel processes at 30 to 35%, and
most of the rest in the kernel and in time stolen by the host. A job costs about 50 ms of the five cores, of which Bulwark's own
processes take 14 to 15. The other 35 ms are about 11 ns for each of the 3.2 MB.

10,000 jobs/s would need about 2.2 MB per job. Triple generation alone is 2.8 MB at 6.76 field elements per triple, against a floor of
6 for any scheme that we know in which all five members get shares. Ideas that we did not build:

| Idea | Bytes saved | Why not |
|---|---|---|
| Shares for the three active members only | A third | One dropout loses the stock and the running jobs |
| One block per range check instead of two | 4% | Needs a second kind of block |
| Comparisons in a binary field | Most | The workload is 50,000 triples in the prime field |

## The allocator

A profile showed 8% of all CPU in page faults. Raising mimalloc's purge delay cut the workers' CPU from 9.8 and 8.8 to 7.8 and 7.5 ms per
job (12 groups on one VM). The real cause was that `mimalloc = "0.1"` had resolved to a release from 2020. The current one gave 7.6 and 7.3 ms
with its defaults, and 7.1 and 7.4 with the longer delay, so no option is set.

## The whole consortium on one machine

With 12 groups on 8 fast cores a job costs 11.5 CPU-ms in all. With 80 groups on 32 cores it costs 20 to 27, and the machine carries 1,000 to
1,400 jobs/s depending on the host, not 2,000 (`one-machine.md`). The profile is flat: the kernel has 24%, `memmove` and `memset` 7%, Curve25519 about 10%, AES 8%. We suspect cache
and memory bandwidth, since 400 workers share one 32 MB L3 cache, but did not confirm it with counters.

Near that limit the ledger's leader starves too, and admitted jobs expire. Running the workers at nice 10 cut the longest write outage
from 3.6 s to 0.8 s, but left the on-time share at 95.8% against 96.5% (1,500 jobs/s, one run each), so it was not kept. Admission measures
the groups' service rate and ignores commit latency; that is the next thing to fix.

## Power loss

On the baseline, with 100 jobs/s running: unsynced writes were dropped on the leader, then on three replicas, then on all five. All 6,162
acknowledged jobs reached one terminal state (48 expired during the outages), and the fee totals matched.

The same on e99bcfb with 400 workers at 1,000 jobs/s, on one replica, on three of one shard and then on all 20: all 47,554 acknowledged jobs
reached one terminal state (326 expired, 993 callbacks came late), with no violation. The longest write outage was 4.3 s, of which the
replicas were off for 3.
