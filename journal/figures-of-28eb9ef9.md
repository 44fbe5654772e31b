# Figures of 28eb9ef9 against 1ae7cd0

These were the manual's figures at 28eb9ef9.

The machines are AMD EPYC VMs with CUBIC and, unless stated, a 60,000-byte MTU. Their network is a tunnel that runs on each machine's own cores. **Their speeds differ by more than a factor of two between
clusters**, mostly since hypervisors withhold CPU time, so compare only within a table. Each run is the first load of a new cluster. Ranges are over three runs that alternate with those of the other build.
On separate machines 1ae7cd0 is a release build. All other builds have the profile `simulation`, without link-time optimization.

## 400 workers

`benchmarks/several_machines.py` with 400 one-core workers in four shards, 20 four-core replicas, and 60 agents on 24 machines. The four busiest of those have eight cores, and the others four.
The hypervisors withheld up to 61% of an agent machine's time.

| Checks of all banks | 1ae7cd0 | c08a0c6a |
|---|---|---|
| Overload for 25 s at 2 ms: offered | 7,000/s | 13,000/s |
| Goodput | 2,011 to 2,254/s | 4,555 to 6,895/s |
| Goodput in the last 10 s | 1,628 to 2,129/s | 5,369 to 7,364/s |
| Admitted checks on time | 100% | 99.55 to 100% |
| CPU-ms in the agents, the ledger and the workers | 21, 4.2, 18 | 4.0, 1.3, 11 |
| 2,000/s for 20 s at a 20 ms round trip: on time | 99.6 to 100% | 99.0 to 100% |
| p50 | 685 to 814 ms | 411 to 439 ms |
| p99 | 1,270 to 2,188 ms | 1,076 to 1,342 ms |

On less contended machines, with four cores for every agent machine, 14a5e2de had these results in one run each of 25 s at 2 ms. 1ae7cd0 did not run there.

| Offered | On time | p50 / p99 | Stock |
|---|---|---|---|
| 6,000/s | All | 133 / 595 ms | Full |
| 10,000/s | 92%, and over 99% from second 5 on | 328 / 1,576 ms | Level at about half |
| 14,000/s | About two thirds of 57 banks' checks were admitted | | |

Every check waits for the slowest of 60 agents, so one starved agent machine sets the latency and can set the capacity. Otherwise triple generation bounds it, and the tunnel bounds that: a worker gets a quarter of its core or less.
[The journal](full-scale-runs.md) has each run, and a soak of 30 minutes. [Outages](../docs/operators/outages.md#figures) has the runs with faults.

## One shard

The same script with 100 one-core workers, five four-core replicas, and 60 agents on six four-core machines, for 20 s. The first cluster had no AVX-512. In the second, two agent machines were slow.

| Checks of all banks | First cluster: 1ae7cd0 | bc98d605 | Second cluster: 1ae7cd0 | c08a0c6a |
|---|---|---|---|---|
| 3,500/s offered at 2 ms: goodput | 588 to 635/s | 1,494 to 1,653/s | 154 to 425/s | 756 to 1,686/s |
| Goodput in the last 10 s | 478 to 678/s | 1,763 to 1,802/s | 128 to 369/s | 1,224 to 1,956/s |
| CPU-ms in the agents, the ledger and the workers | 20, 4.2, 21 | 4.0, 1.4, 11.5 | 49, 8.0, 19 | 4.0, 1.3, 7.9 |
| A 429, p99 | 1,890 to 2,050 ms | 171 to 252 ms | 2,119 to 3,016 ms | 774 to 1,210 ms |
| 500/s at a 20 ms round trip: on time | All | All | 61 to 89% | 89 to 100% |
| p50 | 383 to 422 ms | 213 to 220 ms | 1,139 to 1,472 ms | 457 to 795 ms |
| p99 | 612 to 874 ms | 374 to 458 ms | 2,606 to 3,271 ms | 1,740 to 2,205 ms |

Small checks gain nothing where packets are the limit. On four groups of one-core workers at an MTU of 1,500, a group finished 50 to 54/s with 14a5e2de, and 50 to 70/s with 1ae7cd0.

## One machine

Every process and the load generator share one 32-core VM without AVX-512. Its hypervisor withheld 62 to 265 CPU-seconds from each round of 1ae7cd0, and 14 to 121 from each of 52bc61ae.

    bulwark bench --groups 16 --rate RATE --duration SECONDS [--consortium-wide]

| Load | | 1ae7cd0 | 52bc61ae |
|---|---|---|---|
| All banks, 5,000/s for 15 s | Goodput | 358 to 616/s | 1,206 to 1,791/s |
| | CPU-ms in the agents, the ledger and the workers | 18.8, 4.0, 17.1 | 3.8, 1.2, 10.1 |
| All banks, 400/s for 8 s | p50 | 70 to 137 ms | 37 to 38 ms |
| | p99 | 168 to 674 ms | 64 to 66 ms |
| | CPU-ms | 26.1, 5.2, 19.7 | 14.7, 4.8, 11.9 |
| Small, 1,000/s for 8 s | p50 | 66 to 497 ms | 34 to 43 ms |
| | p99 | 269 to 1,740 ms | 63 to 96 ms |
| | CPU-ms | 5.3, 3.1, 15.0 | 4.8, 2.3, 11.7 |

One saturated group on five cores finishes 450 to 628 checks of all banks per second, against 370 to 429 ([method](workers-against-1ae7cd0.md)). Outside the workers, most of the cost is
[per batch](cost-outside-the-workers.md), so a check gets cheaper as the load rises. The journal also has the cost of [holds](holds.md#cost) and [reviews](portfolio-reviews.md).

`benchmarks/compare_builds.py` runs several builds alternately. `benchmarks/one_machine.py` times start-up, idle cost, reads and callback backlogs.
