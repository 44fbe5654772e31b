# An agent's cost with many shards

**Problem.** An agent's cost for each check must not grow from one shard to ten. It pays about 0.5 ms for a batch and 20 µs for a row, and each leader sent it a batch every 8 ms.
On four shards at 6,000 checks/s, a batch had 11 rows and the agents took 4.7 CPU-ms for a check.

**Choice.** A leader multiplies its shortest interval by the number of shards, so an agent gets at most 125 partial batches a second in all. An idle leader and a full batch still wait for nothing,
and a row waits at most an eighth of its spare time. The price is latency: on average 4 ms for each further shard.

The square root of the shard count would halve that wait on four shards, but the cost would still grow. One frame for several shards needs leaders that know of each other. Neither was built.

## Measurements

`bulwark bench --consortium-wide --read-percent 0 --duration 10 --groups 20 --shards N --rate 1000`, profile `simulation`, alternately on one idle 32-core VM, which ten shards nearly fill.
`benchmarks/compare_builds.py BINARY:all:shards=1 BINARY:all:shards=10` runs such a series.

| | Runs | Agents' CPU-ms for a check | Ledger's | On time | p50, ms | p99, ms |
|---|---|---|---|---|---|---|
| One shard, 1,000/s | 3 | 7.4 to 7.6 | 2.3 | 100% | 51 to 52 | 93 to 95 |
| Ten shards, 1,000/s in all, before | 3 | 10.5 to 11.0 | 7.4 to 7.8 | 87 to 95% | 432 to 437 | 1,660 to 2,120 |
| The same, after | 3 | 8.2 | 6.5 to 6.6 | 100% | 118 to 135 | 368 to 524 |
| One shard of two groups, 100/s | 2 | 35 to 36 | 11 to 12 | 100% | 21 to 22 | 43 to 51 |

At the same rate for each shard, a check costs an agent a quarter as much on ten shards as on one. At the same total rate it costs 9% more; I did not separate the heartbeats and polls of nine further shards from the rest.
Before, the machine was saturated, and the queue made the batches larger.

**128 banks work.** With `--banks 128 --groups 8 --rate 300`, all checks of one run were on time and right, with a p50 of 46 ms and a p99 of 78 ms. The agents took 36 CPU-ms for a check, at about two rows in a batch.
