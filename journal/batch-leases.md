# Batch leases in the ledger

**Problem.** [The batch protocol](batch-protocol.md) has members start before the lease commits, and stores no inputs. So the leader must choose blocks that no successor assigns again,
and the state machine must bound the verdicts that collecting again can open.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Reserving blocks | Each lease's command reserves twice the largest need of the last 64 leases, up to a quarter of the pool. It takes no entry of its own. The first lease of each group, epoch and term starts late. | The whole offer: a change of leader would empty every pool. A command when the batch is formed: its commit races the votes. |
| A lapse | A flag on the row. The lease still completes the job until the next one commits, so the last lease needs no rule of its own. | Ending the lease, which wastes an attempt whenever a paused group returns |
| Releases that cost no attempt | At most six leases for a job, as before | No limit: a submitter that never sends its input could consume triples until its deadline |
| Book claims | Always logged, once for each input | The time of the leader's check, which needs a second proposal after each change |
| Rows that exceed an epoch's remainder | Several leases | Skipping the remainder, which only smaller batches could use |
| Signature shares | Matched by their group commitment, so any plan's shares count | Only the first plan's |

A new leader serves before its first entry reaches the state machine, so it skips the former reservation by itself, and the state discards that too. My first planted bug removed only the leader's
part, and the random logs passed: the log refuses such a lease, so it costs only time. `lease-former-reservation` removes both.

## The early start by itself

One build of cef2168f (`--profile simulation`) with a temporary switch, alternately, on four cores of a shared host: `bench --batches --consortium-wide --groups 2 --banks 12 --rate 40 --duration 6`,
with a `network_delay` of 10 ms at every process. Every check was on time, without a violation. Commit 5a1dcd6f is the change.

| Start | p50, ms | p99, ms |
|---|---|---|
| After the commit | 233, 234, 236 | 302, 343, 314 |
| **Before it** | 215, 211, 207 | 268, 313, 258 |

## The cost of a check

`shard_benchmark` with 60 banks. Five replicas and the load share those four cores. The CPU time is that of all replicas, with the leader's collection, which a target of 0.45 ms does not include.

| Load | Build | CPU-ms for a check | The leader's part |
|---|---|---|---|
| Closed loop: 5,863, 7,417 and 7,749/s | cef2168f | 0.39, 0.31, 0.31 | 0.20 to 0.25 |
| 3,000/s, one run | The first with a sequencer | 0.48, 0.44, 0.53 | 0.30 to 0.34 |
| 3,000/s, four runs | cef2168f | 0.67 to 0.81 | 0.43 to 0.52 |
| The same, with reports of busy groups deferred, two runs | Not kept | 0.65 to 0.83 | 0.41 to 0.52 |
| The same, with a `min_entry_interval` of 6 ms, two runs | Not kept | 0.61 to 0.76 | 0.38 to 0.52 |

Neither variant gains more than the noise. The two builds were not alternated, and the first took 0.62 to 0.69 under `perf` beside a compilation, so their difference may be the host's.
The leader's profile is flat: the kernel 28%, signature verification about 10%, allocation about 8%. Building a job's header and encoding it are each near or below 1%.

## The benchmark's 424

Seven of 16 runs of `shard_benchmark` on cef2168f ended with an error. The three that were read had a 424 `no_answer` for 20 to 35 banks in the warm-up. Its agents sent no heartbeats, so the
leader took every bank to be down. With heartbeats, and the window of b6fb3971, six of six runs passed.

## A third of the pool

A full batch of the default policy takes 31% of a pool, so with a quarter every lease of over 52 rows started late: 1,018 of 2,287 on 400 workers. The limit is now a third, which a change of leader can discard.
`full_batch_starts_early_in_a_pool_of_the_default_size` failed with a quarter. A reservation cannot exceed the offered stock, so a group whose stock is spent still starts late: 92% of the leases of an overloaded shard.
