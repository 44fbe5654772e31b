# The figures before batches

These runs used the submission path of 1ae7cd0. The wide-area series and the runs of small checks on 400 and 900 workers have not been repeated with batches.

## 400 machines

Commit 53fb58b, one run each, with a 60,000-byte MTU. The first run is the first load after the start.

| Role | Machines | Cores each |
|---|---|---|
| Workers, in 80 groups | 400 | 1 |
| Ledger replicas, in 4 shards | 20 | 4 |
| Two agents for each bank, and the load generators | 30 | 4, and 8 for the four busiest banks |

| 2,000 checks of all banks per second | On time | p50 | p99 | p99.9 |
|---|---|---|---|---|
| 20 ms round trip, for 60 s; 2% of workers pause each minute for 1 to 10 s | 120,671 of 120,671 | 344 ms | 522 ms | 678 ms |
| 2 ms, for 45 s, with such pauses | 90,230 of 90,230 | 154 ms | 345 ms | 419 ms |
| 2 ms, for 20 s; both agents of one bank pause from second 5 on | 39,999 of the other banks' 39,999; only that bank is missing | 181 ms | 2.3 s for 3 s, then at most 456 ms in each second | |

A check takes 3.4 MB and 39 CPU-ms: 19 in the workers, 15 in the agents and 5 in the ledger. No job was leased twice, and the stock was stable.
The 202 is the largest part of the latency: at 2 ms it takes 89 ms at the median and 265 ms at p99. It waits for a batch, for the slowest of 60 banks, and for three copies of the inputs.

### Capacity

The capacity is the goodput of an overload at 2 ms. The runs of small jobs have one agent for each bank.

| Workers | Load | Jobs/s | For each group | Admitted jobs on time | Bound by |
|---|---|---|---|---|---|
| 400 | Small, 11,000/s; the last 10 of 25 s | 8,150 | 102 | 100% | Triple generation over the tunnel. The stock is down to a ninth, and level. |
| 400 | All banks, 7,000/s for 20 s | 3,430 | 43 | 99.4% | The submission: the 202 takes 1.1 s, and the stock stays full |
| 900, with 9 shards and the same 30 agent machines | Small, 23,000/s for 20 s | 14,460 | 80 | 99.98% | The same, with 1.2 s. The rate swings between 9,800 and 20,600. |
| 100, at MTU 1,500; commit fa48827 | Small, 1,800/s; the last 25 of 30 s | 1,050 | 53 | 100% | The tunnel's packets: a worker uses a fifth of its core |

## Wide-area networks

Commit 61892be on one shard: 20 groups of one-core workers, five four-core replicas, and 60 agents on six four-core machines. The MTU is 1,500, at which the tunnel takes about three times
Bulwark's CPU time. The load is 500 jobs/s. Each of the first four rows has three runs of 60 s, in which two workers pause, for 2 and for 7 s. The others have one run of 15 to 40 s.

| Condition | On time | p50, ms | p99, ms |
|---|---|---|---|
| All banks, 20 ms, 0.1% loss, each replica capped at 400 Mbit/s each way; the first load after a start | 100% | 410 to 435 | 747 to 793 |
| The same, and the leader and one member of every group cut off from second 20 on | 100% | 490 to 496 | 873 to 936 |
| Small, 30 ms, 0.3% loss | 100% | 452 to 467 | 636 to 666 |
| Small, 50 ms and 0.1% loss, which replace 2 ms at second 5 | 100% | 657 to 668 | 855 to 862 |
| Small, 20 ms | 100% | 314 | 459 |
| Small, 20 ms, 1% loss | 100% | 475 | 794 |
| Small, 20 ms; one member of every group capped at 45 Mbit/s for 15 s, and later delayed by 150 ms for 15 s | 100% | 368 | 616 |

Each has 1.000 leases per job and a stable stock. In the first row, the first two seconds have a p99 of 1.1 to 1.7 s, and the median second one of 594 to 627 ms.
In the second, writes stop for about 0.8 s, and the groups then borrow guests. A job has 21 or more hops, and each waits for a one-core machine or a retransmission.

At 2,800 checks of all banks per second and 2 ms, the submission is again the bottleneck: 830 jobs/s finish, and 99.89% of the admitted jobs are on time.
[Admission control](../docs/internals/admission.md#measurements) has the other overloads.

## One machine

Commit 61892be, with every process and the load generator on one 32-core VM. CPU time counts all cluster processes. Ranges are over three runs of

    bulwark bench --seed 1 --duration 15 --groups GROUPS --rate RATE [--consortium-wide]

| Load | CPU-ms per job | In workers, agents and ledger | MB per job | p50, ms | p99, ms |
|---|---|---|---|---|---|
| All banks, 16 groups, 500/s | 30.1 to 31.4 | 17, 10, 4 | 3.35 | 49 to 50 | 77 to 84 |
| Small, 16 groups, 1,000/s | 20.8 to 21.1 | 15, 2.6, 3.0 | 2.85 | 44 to 46 | 77 to 85 |
| Small, 4 groups, 120/s | 25.0 to 27.2 | 14, 4, 8 | 2.84 | 18 to 20 | 37 to 42 |

`benchmarks/compare_builds.py` runs several builds alternately. `benchmarks/one_machine.py` times start-up, idle cost, reads and callback backlogs.

| Share of the CPU time, by `perf record`; small, 4 groups, 200/s | Workers | Agents | Ledger |
|---|---|---|---|
| Field arithmetic and AES | 27% | 3% | |
| Signatures, hashes and TLS | 17% | 6% | 4% |
| Copies, allocation and serialization | 16% | 13% | 9% |
| Kernel, Tokio and timers | 30% | 51% | 67% |
| Raft, HTTP, framing and the rest | 10% | 26% | 20% |

So most of the cost follows messages, wake-ups and fsyncs. A small job has about 100 messages, and a check of all banks 118 more. The agents' and the ledger's
shares fall as the load rises, since more jobs share each write.
