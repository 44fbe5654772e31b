# The CPU time outside the workers

**Target:** 3 CPU-ms for a check at capacity. **Missed.** The slice takes 5.4, and 400 workers at 10,000 checks/s take 4.3. Nothing below changed the figure of one shard.

## What bounds it

We assumed that batches had under 25 rows. In the slice's overload they had 31 to 34, by the messages that a small bank's agent sent. That agent took 0.7 ms for a batch of 4 rows and 1.6 ms for one of 33,
which is about 0.5 ms for a batch and 27 µs for a row. So even full batches would cost 60 agents 2.1 ms for a check, before the submitters' 0.35 and the refusals.

`perf record` of 14a5e2de, profile `simulation`, on four cores of a busy host, with 12 to 60 banks at or beyond those cores' capacity:

| Role | Where the time goes |
|---|---|
| An agent | Kernel 42%, with 15% in context switches, 13% in `fdatasync` and 8% in sends. The allocator has 5%, and no function of Bulwark has 1%. |
| The leader | Half of the ledger's time. Its client threads have 28 to 34% of the ledger's, and replication 18%. No function outside the kernel and the allocator has 2% of the client threads. |
| A follower | A tenth of the ledger's time. It gets 160 messages a second for 50 entries, since heartbeats and the reads of refusals are most of them. Context switches have 10%. |

The log makes one write and one sync for an entry. Each role runs cold code after a wake-up, so only fewer wake-ups would help: fewer processes on the path, or a longer interval between batches.

## Attempts

| Change | Its own effect | Kept |
|---|---|---|
| [The interval grows with the number of shards](batches-of-many-shards.md) | A quarter less in the agents on ten shards | Yes |
| Two threads for contributions instead of four | [None](agent-api-threads.md) | No |
| With two agents for a bank, a batch asks the journal for its release only after the exchange that can grant it (c6c3b93b) | 7.85 to 8.03 CPU-ms became 7.64 to 7.85 on loopback, and 5.44 to 5.92 became 5.45 to 5.86 at 20 ms. Three alternating runs each, with 12 banks at 300 checks/s on an idle host. | No |

The last one failed because those calls share the journal thread's wake-ups with the exchange, I suppose. Not built: fewer reads of `TCP_INFO` by the stall monitor, and a cache of a row's digests. The profile gives each 1 to 2%.

## A lone check, and small checks

`benchmarks/compare_builds.py --groups 1 --duration 8` on four cores of a busy host, three runs each. 1ae7cd0 is a release build, and 14a5e2de lacks whole-program optimization.

| Load | p50 in ms, 1ae7cd0 | 14a5e2de | p99, 1ae7cd0 | 14a5e2de |
|---|---|---|---|---|
| All banks, 5/s | 45, 43, 60 | 41, 44, 66 | 94, 142, 152 | 80, 72, 184 |
| 2 to 8 contributors, 40/s | 29, 31, 31 | 27, 31, 30 | 59, 67, 182 | 110, 88, 95 |

The latencies are level. All processes together take 32 to 49% more CPU time at 5/s and 2 to 25% more at 40/s, where idle processes are most of it.
