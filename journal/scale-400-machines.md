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

## What bounds it now

On a saturated worker VM, `top` showed Bulwark at 22 to 28% of the core, the virtual network's two tunnel processes at 30 to 35%, and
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
