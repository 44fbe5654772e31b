# An agent's answer to a batch

**Problem.** Every bank answers every check, so 60 agents pay each fixed cost. One request for each check saturated an agent at 18,000/s. The targets are 100,000 rows/s on four cores, and 3 CPU-ms for a check outside the workers.

## Design

The crate `contributor` is asynchronous code over a `Host` trait, so the simulator runs it with the real budget. A batch gets one book version, one journal frame, one sync and one exchange with each sibling.

- **Only a refund or a fence defers a row.** A newer directory or a sibling's confirmation concerns all rows, so deferring would only add a round trip.
- **With `may_wait`, each row is its own future**, and the first decision defers the rows that still wait. Its sync gives their answers time to arrive, without a timer or any state between calls.
- **A sibling can stop a row after the input has left.** The others then get a new input, so the voted one always has the refusals under its MACs.
- **The burst is three times the budget**, not the budget plus 2 of the privacy review: three acknowledged jobs can each lose two leases. An excess must not take the unit of an older charge that is collected again.

A test showed that a charge needed two exchanges after each request of the sibling, since answering had consumed the cursor. The answer now keeps it.

## Speed

`contribution_rate` with a million borrowers and one runtime thread. The three builds ran at the same time, three times, on a host with a load average of 75 to 110. CPU-µs for a batch:

| Build | 1 row | 4 rows | 24 rows | Wake-ups |
|---|---|---|---|---|
| The first version, one run at a load average of 20 | 520 | 540 | 930 | 7.5 to 9.3 |
| The first version | 860 to 950 | 890 to 1,050 | 1,350 to 1,600 | 6.8 to 8.1 |
| With the four changes below | 820 to 890 | 870 to 980 | 1,130 to 1,350 | 6.6 to 8.4 |
| Also sending the input after the sync, to save a wake-up (not kept) | 850 to 870 | 860 to 920 | 1,180 to 1,350 | 6.4 to 8.0 |

| Change | Its own effect |
|---|---|
| A hash table for the recent budgets | `journal_rate` for 3 million rows: 11.1 to 13.8 CPU-µs for a row became 10.6 to 11.7. Peak memory rose by 35 MiB. |
| Small runs keep their directories in memory | 10.6 to 11.7 became 6.1 to 6.3, and 73,000 to 76,000 rows/s became 236,000 to 266,000. Another 25 MiB. |
| The digests' key is derived once for a batch | Not measured alone. BLAKE3's compression was 9% of a saturated agent. |
| A book is searched from the key's expected index | Not measured alone. The two searches were 11%. |

**At first both targets were missed.** The first version saturated at 84,000 rows/s at a load average of 20. The last one, with 10 million borrowers and four threads, saturated at 55,000 to 66,000 at a load average near 100, on cores that it shared with
the generator and 68 other processes. It took 21 to 24 CPU-µs for a row, so 100,000/s needs under 2.5 cores, but no run shows that rate.

**The fixed cost bounds small batches.** A batch takes about 15 system calls: one read, four socket writes with a `getsockopt` each, two file writes, two `statx`, the sync, and the hand-over between two threads. The sync alone is the floor:

| One write and sync, CPU-µs | 600 bytes | 4,000 bytes |
|---|---|---|
| Append, as built | 160 | 255 |
| Into a zeroed file | 146 | 277 |
| The same with `O_DIRECT` | 135 | 148 |

`O_DIRECT` was not built: it saves about 100 µs at 24 rows, and the log detects truncation by the file's length. At 4 rows, half of the time is the kernel's, and no function of the agent has over 3%: after 8 ms of other processes, all code and data are cold.
So the remaining gain is in fewer, larger batches. An idle agent takes 4 to 5 CPU-ms and 59 wake-ups in a second, or 0.1 ms for a check at 3,000/s. A replica's call counts as a contact, so a busy agent asks for no probes.

## A second look

**100,000 rows/s is met, without a change to the agent.** The benchmark had two limits of its own: a local cluster gives each agent one thread, and the generator kept 64 calls open where the leader allows 1,024.
I first blamed the generator's encryption, and moving that out of the run changed nothing. Saturated rates, with 10 million borrowers, on four cores of a host with a load average of 75 to 170:

| Benchmark | Rows/s | CPU-µs for a row |
|---|---|---|
| As it was, with a million borrowers | 80,000 | 17 |
| Requests built before the run | 74,000 to 83,000 | 17 to 21 |
| Also four threads | 68,000 to 98,000 | 25 to 27 |
| Also 1,024 open calls | 123,000, 125,000, 147,000 | 19 to 23 |

**3 CPU-ms for a check is still missed**: at capacity on 32 cores the agents take 3.8, and the ledger 1.3. A batch costs each bank about 450 µs and a row 17, so 60 banks take 27 ms for a batch and 1 ms for a row.
The profile of five agents in a cluster of 60 banks, at about two rows in a batch:

| Part | Share |
|---|---|
| Kernel: the sync 14%, `epoll_wait` 9%, sends 7%, futexes 4%, file writes 3% | 45% |
| Tokio | 10% |
| The allocator | 6% |
| All cryptography and sharing | 5% |
| Hundreds of functions, none above 1.5% | 34% |

No part is worth a redesign: without the journal's thread and its sync, which the budget needs, a batch would still cost 70%. The time goes to cache and TLB misses. Clusters of 30 banks that ran at once, in the agents' CPU-ms for a check:

| Variant | Without | With | Kept |
|---|---|---|---|
| The heap in huge pages, as built | 20.2 | 18.3 | Yes |
| A private copy of the code in huge pages | 24.1, 22.9 | 29.1, 26.8 | No, presumably since the processes then no longer share it in the caches |

So only larger batches reach the target. By this model they have about ten rows at capacity, and need about 25. When the agents' CPU binds, as with 60 banks on four cores, they shrink to a few rows, and the agents take 8 to 48 CPU-ms for a check.
