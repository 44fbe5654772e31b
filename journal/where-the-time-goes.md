# Where the time goes on 400 workers

## After the speed work

5030923f against 28eb9ef9, alternately on the same 444 machines, with `benchmarks/several_machines.py` and `time_breakdown.py` on unchanged binaries. The layout and the limits are those of [the baseline](#the-baseline).
28eb9ef9 has link-time optimization, and 5030923f has not. Three runs of each, of which [all are listed](speed-runs.md#fifth-series-400-workers); the phases are of the first pair, and the last column of the median run. No run had a violation or an incomplete verdict.
Later commits changed the scheduler's first window and its allowance for generation, and were not run on separate machines.

| From second 5 on; ms at p50 / p99 | Limit | 28eb9ef9, 2,000/s at 20 ms | 5030923f, the same | 5030923f, 12,000/s offered at 2 ms |
|---|---|---|---|---|
| On time | About 11,000/s | All | All | 7,776/s in the last 10 s |
| Request to callback | 170 | 390 / 680 | **336 / 538** | 606 / 1,710, whole run |
| To and from the leader | 20 | 26 / 81 | 26 / 80 | |
| The leader's queue | 0 | 19 / 63 | 20 / 71 | |
| Collection | 20 | 109 / 240 | **86 / 221** | |
| In a typical batch: half of the banks have voted, 90%, the last | 20 | | 26, 37, 84 | 16, 29, 74 |
| Lease to signature | 90 | 177 / 410 | **138 / 322** | |
| Two commits of the result | 40 | 50 / 82 | 51 / 76 | |
| The median worker's core, in %: computing, kernel, tunnel and system, withheld, idle | | | 5, 1, 14, 4, 72 | 15, 5, 34, 15, 30 |
| The median agent machine: the same, and waiting for the disk | | | 8, 4, 12, 9, 62; 4 | 20, 7, 17, 11, 45; 4 |
| The leaders' machines, idle | | | 34 to 47 | 24 to 35 |
| Why the last vote was last | | Two machines with 52 and 64% withheld, in 96% of the batches | Two with 53 and 67% withheld, in 90% | Three with 24 to 56% withheld, in 67% |

The limit of capacity is the rate at which the median worker would have no idle time. So p50 is 2.0 times its limit, p99 3.2 times, and the capacity 70% of it.

### The targets, and what stands in the way

| Against 28eb9ef9 | Required | Measured, by medians | In the way |
|---|---|---|---|
| p50 at the peak | 0.7 times | **0.85: missed** | The last vote comes from a machine that has lost half of its time, 47 ms after 90% of the banks. A lease of 17 rows takes 48 ms over its nine hops. The queue spaces batches, since smaller ones saturate the agents. |
| p99 at the peak | 0.7 times | 0.57 from a cold start, and **0.75** from second 5 on | The same |
| Capacity on 400 workers | 1.5 times, and half of the limit | 1.72 times, and 70%. **The best runs differ by only 1.08.** | The hypervisors moved 28eb9ef9 between 3,430 and 7,494/s, and the new build between 7,150 and 8,070. So the gain is steadiness beside starved machines, if it is not luck. Where none starves, generation bounds both: the tunnel takes a third of each core, and a group runs at its slowest member's rate. |
| Capacity with a throttled agent machine | 1.5 times | **1.1 and 1.25 in single runs of earlier builds: missed** | [That machine has no CPU time left](cost-of-a-starved-agent.md), and submissions and refusals take about 40% of it. |
| p50 with two agents for each bank | 1.3 times | 1.04 and 1.33 in single runs of earlier builds; not repeated | [Each agent still waits for its sibling](two-agents-latency.md). |
| Capacity on 32 cores | 1.2 times | **1.01: missed** | The cores are full, and [the workers' profile is flat](worker-cpu-limits.md). |

Folding the result's two commits into one would save 25 ms. A new leader could then tell a timely result from a late one only if all five replicas had stored their own time of receipt, so it was not built.

## The baseline

One run of each load, on 444 AMD EPYC machines with AVX-512: 400 one-core workers in four shards, 20 four-core replicas, and 60 agents on 24 machines of
four or eight cores, which also ran the load. CUBIC, a 60,000-byte MTU, an unlimited query budget, Zipf banks and borrowers, and all 60 banks in each check.
2% of the workers paused for 4 s in each minute. `bulwark bench` checked every verdict, and no run had a violation.

It was measured on 28eb9ef9, on other machines than the table above.
The build was a release build with two further log lines. Phases are from the `timeline` log of a sixteenth of the jobs, and all figures
in the table are from seconds 5 to 25. The network is a tunnel on each machine's own cores.
**The hypervisors withheld over half of the time of the slowest agent machines**, and 11 to 17% of the median one's. On quieter machines, 14a5e2de carried 9,237 of 10,000/s.

| | Limit | 2,000/s at a 20 ms round trip | 6,000/s offered at 2 ms |
|---|---|---|---|
| On time, of offered | | All | 66%: 3,945/s |
| Request to callback, p50 / p99 in ms | 170 at 20 ms: 17 hops | **409 / 668** | 697 / 2,289 |
| To and from the leader | 20 | 23 / 79 | 8 / 167 |
| The leader's queue | 0 | 19 / 65 | 28 / 1,407 |
| Collection | 20 | **135 / 283** | **238 / 964** |
| In a typical batch: half of the banks have voted, 90%, the last | 20 | **25, 68, 134** | **9, 61, 235** |
| Lease to signature | 90 | **167 / 408** | **331 / 788** |
| Two commits of the result | 40 | 46 / 61 | 14 / 117 |
| The median worker's core, in %: computing, in the kernel, tunnel and system, withheld, idle | | 5, 1, 14, 3, **76** | 9, 3, 21, 8, **59** |
| The median agent machine: the same, and waiting for the disk | | 6, 5, 13, 11, 59; 6 | 9, 6, 12, 16, 57; 4 |
| The leaders' machines, idle | | 53 to 63 | 22 to 58 |
| Why the last vote was last | | Four machines with 51 to 54% withheld, in 80% of the batches | One machine with 66% withheld and 6% idle, in 76% |
| CPU-ms for a check: agents, ledger, workers | 0.45 outside the workers; 3.1 | 5.6, 2.5, 12.2 | 3.9, 1.4, 11.9 |
| Batches; leases; late starts; repeated plans; input fetches | | 2,436; 2,460; 32; 153; 19,964 | 1,573; 2,287; 1,018; 1,076; 129,572 |

The limit of latency counts hops of 10 ms, and no computation or fsync. The limit of capacity on these machines is about **12,000/s**: the median worker's core
was 20% busy at 2,000/s and 33% at 3,945/s, and would be full at about that rate. So p50 is 2.4 times its limit, p99 3.9 times, and the capacity a third of it.

**The machines mostly wait, and they wait for the tail of the collection.** Each batch needs all 60 banks, so the slowest agent sets the latency and, once it is
saturated, the capacity. An agent takes 65 CPU-µs for each row of each batch, its share of the submissions included.

### Faults and limits, in the same runs

| Load | Result |
|---|---|
| 2,000/s with the brief's pauses, and from second 30 one member of every group dead | All 118,025 checks of the first 59 s were on time. p50 rose to 463 ms, and p99 to 759. |
| Then all replicas pause for 3 s | 4,930 checks missed, 327 of them expired. All were on time again 3 s after the pause. |
| 13,000/s offered | 3,975/s, with the workers 59% idle. Each 429 went to the leader. The second second had 215 checks on time, and 439 at 6,000/s. |
| Both overloads | 281 verdicts lacked a running bank, and 142 admitted jobs expired (0.06%). |
| Two agents for each bank, both on one machine, with issued keys, at 2,000/s | **Half of the checks of the first 8 s got 429**, with a full stock. Then p50 was 998 ms, and the collection's 445 ms. |
| Then five banks' first agents are killed | No check failed. |
| Then one of four shards pauses for 15 s | 913 checks around the fault's start missed. From 1 s after it, all 47,715 were on time. |

Not run: holds, which `bulwark bench` cannot check on separate machines; a bank's agents on different machines; the shipped query budget; an MTU of 1,500.
