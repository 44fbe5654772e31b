# Batches on 400 workers

**Questions.** One machine cannot run 400 workers at their rate, and the slice has one leader. So neither shows what four leaders cost the same 60 agents.

1. Do 400 one-core workers sustain 6,000 checks of all banks per second, and 90% of the slice's rate for each group? What bounds them? This needs the full size.
2. What do the faults of `docs/operators/outages.md` cost at half of a shard's capacity, with packets that are really delayed and dropped? On one machine that rate starves the host. The slice answers this.
3. Is each role's memory flat over 30 minutes at a shard's peak? The slice answers this too.
4. What are the latency and each group's capacity at an MTU of 1,500, where the packets cost more than the arithmetic?

All builds of this round have the profile `simulation`, without link-time optimization. No run had a violation.

## The first series on 400 workers

Commit 14a5e2de, on machines with AVX-512: 80 groups, four shards, and 60 agents on 24 four-core machines that also run the load. Each row is one run of 25 s on a new cluster, at 2 ms.

| Offered | Goodput | p50 / p99, ms | CPU-ms in agents, ledger and workers | Remark |
|---|---|---|---|---|
| 6,000/s | All | 133 / 595 | 4.7, 1.3, 8.1 | p99 is 260 ms in a warm second, and 1.1 to 1.4 s in the first two |
| 10,000/s | 9,237/s; all from second 5 on | 328 / 1,576 | 3.4, 0.9, 7.6 | The first seconds had 4,955, 2,089, 5,657 and 8,331. The stock is level at half. 361 callbacks were late. |
| 14,000/s | About 7,100/s admitted of the 10,800/s that 57 banks offered | | | The busiest machine's record was too large to fetch, so the parts were not merged |

We expected four leaders to quadruple the agents' cost, since that is mostly per batch. It stayed the same for each check, because each shard's batches are as large as on the slice.

At 14,000/s nothing was saturated but the busiest bank's machine: sampled workers were 41 to 58% idle. That machine and one slow one made collections take 300 to 800 ms, and the leaders then shrank their windows.
In the cold seconds, the `slow check` lines showed 700 to 1,600 ms in the leader's queue beside collections of 15 ms. So the scheduler, and no resource, bounded both.

## Faults at half of the capacity

The same commit on the slice, with two agents for each bank on 12 four-core machines, a 20 ms round trip, and 850 checks/s. An overload reached about 1,600/s there, but only after 17 s.
One run of 290 s had every fault in turn, each for 12 s. Packets were dropped by nftables on each machine.

| Fault | Failed checks | p99 of the worst second, ms |
|---|---|---|
| None | 0 | 600 to 1,170 in one second of six |
| The leader is killed | 0 | 1,434 |
| The busiest bank's first agent is killed | 0 | 846 |
| The leader, a member of each group and four first agents stop | 0 | 1,652 |
| The leader is cut from all workers | 0 | 1,292 |
| The leader is cut from five banks | 0 | 1,436 |
| Five banks are cut from five others, or from a group and a member of each other group | 0 | 726 |
| Every connection is dropped, within 2.5 s of each other | About 9,200, over 20 s | |
| Each replica's disk is capped at 10 operations/s for 14 s | Nearly all, and many for 4 s more | |

The connections were back after 3 s. The rest was the scheduler again, which admitted 20, 26, 35, 101, 143, 174 and 248 checks in the next seconds. At 30 checks/s, as on one machine, that regrowth is invisible.
The disk cap is harsher than a slow `fsync`, since it limits the writes too.

## The soak

The same cluster at 1,100 checks/s for 30 minutes: 1,981,208 checks. Anonymous resident memory, as the mean of each role's processes, in MiB:

| Minutes | 0 to 2.5 | 5 to 7.5 | 12.5 to 15 | 20 to 22.5 | 27.5 to 30 |
|---|---|---|---|---|---|
| Agents | 71 | 85 | 84 | 88 | 88 |
| Replicas | 183 | 251 | 261 | 258 | 253 |
| Workers | 181 | 183 | 186 | 204 | 223 |

Agents and replicas are level after five minutes, and so are the open files. From minute 2 to minute 20 no check was refused, late or incomplete. In the last ten minutes one agents' machine slowed down:
its five banks were the last of 45,000 of the 92,000 slow checks, and the only ones that were ever missing, from 2,549 verdicts. In that period 149,000 checks were refused and 2,166 expired, the latter in three episodes of up to 4 s.
Some workers rose to 470 MiB then, and fell back to 200 in between, which is why we do not take it for a leak.

## Small checks at an MTU of 1,500

Four groups of one-core workers, 500 checks/s offered, and the goodput of the last 10 s. Each pair of rows alternated on its own machines.

| Build | Checks/s |
|---|---|
| 1ae7cd0 | 200, 228, 280 |
| 14a5e2de | 211, 200, 216 |
| 14a5e2de | 350, 356, 365 |
| The same, with the workers under `SCHED_BATCH` | 289, 334, 299 |

The target was 1.4 times 1ae7cd0, and we have 0.9. On two sampled workers the tunnel had 33 to 40% of the core, the hypervisor 17%, and the worker 17 to 18%. The bytes did not change, so cheaper arithmetic gains nothing here.
`SCHED_BATCH` had doubled the rate in an emulation, and loses 6 to 18% on these machines. [King balancing](king-balancing.md) was the other attempt.

## The last series

Commit c08a0c6a has [the scheduler's fix](admission-recovery.md). `docs/performance.md` has the method and the ranges. Both clusters were far more contended than the first ones, so **the fix's own gain on separate machines is not known**.

| 400 workers, in the order of the runs | Goodput, and in the last 10 s | p50 / p99 at 2,000/s and 20 ms |
|---|---|---|
| 1ae7cd0 | 2,254 and 2,129; 2,011 and 1,628; 2,107 and 1,928 | 804 / 1,816; 685 / 1,270; 814 / 2,188 |
| c08a0c6a | 6,895 and 7,364; 6,334 and 7,090; 4,555 and 5,369 | 427 / 1,076; 439 / 1,342; 411 / 1,087 |

The first overload of c08a0c6a did not start, since the copy of the files overran its start time. Its replacement is the third figure, and ran after the latency runs. In the first two the stock fell to a third or less, so generation bounded them.
In the third it stayed nearly full, and 131 verdicts lacked a bank. One bank's agent cannot be left out while it still answers, so the slowest of 24 machines sets the pace.

On the slice, the banks of two of the six agent machines were the last of 98% of the slow checks. A cold overload there had 1,130, 112, 171, 341, 727, 1,058, 1,483 and 2,354 checks on time in its first seconds.
With one agent for each bank and 850 checks/s at 20 ms, it refused two thirds from the start. After all connections were dropped in second 10, it admitted 88, 22, 15, 48, 42, 131, 157, 218 and 296 checks a second, and 811 only in second 26.
So the model's recovery within 2 s does not carry over to a shard with a slow agent. The growth of about 1.3 times a second suggests that the window still follows the throughput that it has itself limited.

Not run on separate machines: pauses, the shipped query budget, and the loss of a group.
