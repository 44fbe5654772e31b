# Where the time goes: 28eb9ef9 on 400 workers

One run of each load, on 444 AMD EPYC machines with AVX-512: 400 one-core workers in four shards, 20 four-core replicas, and 60 agents on 24 machines of
four or eight cores, which also ran the load. CUBIC, a 60,000-byte MTU, an unlimited query budget, Zipf banks and borrowers, and all 60 banks in each check.
2% of the workers paused for 4 s in each minute. `bulwark bench` checked every verdict, and no run had a violation.

This is the baseline for the speed work after 28eb9ef9. It was measured on that commit before any of the later fixes, and has not been repeated since.
The build was a release build with two further log lines. Phases are from the `timeline` log of a sixteenth of the jobs, and all figures
in the table are from seconds 5 to 25. The scripts that summarized them are not yet in `benchmarks/`. The network is a tunnel on each machine's own cores.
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

## Faults and limits, in the same runs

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
