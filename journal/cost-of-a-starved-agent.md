# The cost of a starved agent machine

**Target:** 1.5 times the capacity of 28eb9ef9 while one machine with ten agents has a third of its CPU time. **The changes below do not meet it alone.** They save about 13% of a full batch and 7% of a lightly loaded agent.

## Where that machine's time goes

One shard on separate machines, 4,000 checks/s offered, of which that machine's banks submit 555. Of its four cores, 1.05 are usable.

| Threads | Cores | Grows with |
|---|---|---|
| Contributions | 0.30 | The shard's rate |
| Journal | 0.11 | The shard's rate |
| API | 0.17 | Its own banks' requests |
| Ledger links and callbacks | 0.11 | Its own banks' requests |
| Load generator, the network's tunnel, kernel threads | About 0.35 | Both |

The log `contribution_timeline` shows plain saturation. A call waited 138 ms (p90: 596) to be read, and 90 ms (504) more for its input to leave. The contribution threads were runnable 82% of the time.
In the saturated seconds the machine finished 1,600 to 1,900 rows/s, so that is its limit under a steady window.

**Wrong guesses.** One agent often sent 30 votes at once after a second of silence, so I suspected TCP's backoff or a stalled journal. TCP repeated 177 of 290,000 segments, and the median vote did not wait for its sync at all.
I also expected public-key operations, but an agent makes none for a batch or a submission.

## Each change

Sequential runs on the busy host differ by more than these gains. So ten agents of one cluster ran different builds, and got the same full batches from `contribution_rate`, which was changed to call them all.
Each row adds to the one above. The profile is `simulation`, and the template is `borrower-9{6}`.

| Change | CPU-µs for a row |
|---|---|
| Before | 34.9, 34.9 |
| [A runtime for each thread](agent-api-threads.md#one-thread-for-each-role) | 36.0, 34.3, 34.5 |
| Budget keys with a third of the allocations | 32.4, 31.0 |
| The journal's single sync, and other changes of that hour | 31.6, 30.5 |
| Half as many matches of a borrower ID, and no unused SHA-256 | 30.7, 29.1, 29.4 |

The budget keys had been 18% of an agent: each row derives five keys, most of them for earlier releases and other ID formats. The new code gave the same keys as the old for 316,880 random IDs under 12 declarations.

Two changes were not timed alone:

- The stall monitor reads `TCP_INFO` once or twice after a write, instead of 15 times. On 400 workers an agent has about 300 such connections.
- `BankRequest` had 656 bytes because of one variant, and each async layer kept copies. The leader's future of a request had 12 KB, and `memmove` had 9% of its samples under overload. Afterwards it had 4.6% in `shard_benchmark`, which is another load.

## What failed, or was not built

| Option | Result |
|---|---|
| glibc's allocator, whose cache is LIFO. mimalloc's fast path has 6% of the samples, all cache misses. | 12% more time, side by side in six runs |
| jemalloc | 1 to 5% more |
| `MIMALLOC_ALLOW_LARGE_OS_PAGES` | No change |
| Deriving no former keys while the journal has no former records | Not built. It could save 14% of a row, but needs stored state that siblings and imports keep true, and a mistake would restore query budgets. |
| Refusing at the agent, without encryption | Not built. Encryption is 8% of an overloaded agent. The round trip must stay, since only the leader knows that a key has no job, and the fair share needs the bank's demand. |
| A table for the group's key in the leader's verification, which is 24% of a leader | Not built: it was [slower before](signing-cpu.md#the-floor-and-what-was-left) with its hashing and compression |
| The load generator on hyper instead of reqwest | Not built. It takes 0.1 to 0.3 ms for a request, of which reqwest has about a quarter. That is 2% of the starved machine. |

A refusal costs about 0.3 ms in the agent and 0.16 ms at the leader. No function has over 3% of either: the time is cold code in HTTP, JSON, the runtime and the kernel.

## The leader

`shard_benchmark --rate 3000` took 0.40 to 0.44 CPU-ms for a check at the leader, on the busy host. Its two client threads were 56% busy, so it carries 3,000 checks/s on 1.4 cores without a tunnel.
