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

**Both targets are missed.** The first version saturated at 84,000 rows/s at a load average of 20. The last one, with 10 million borrowers and four threads, saturated at 55,000 to 66,000 at a load average near 100, on cores that it shared with
the generator and 68 other processes. It took 21 to 24 CPU-µs for a row, so 100,000/s needs under 2.5 cores, but no run shows that rate.

**The fixed cost bounds small batches.** A batch takes about 15 system calls: one read, four socket writes with a `getsockopt` each, two file writes, two `statx`, the sync, and the hand-over between two threads. The sync alone is the floor:

| One write and sync, CPU-µs | 600 bytes | 4,000 bytes |
|---|---|---|
| Append, as built | 160 | 255 |
| Into a zeroed file | 146 | 277 |
| The same with `O_DIRECT` | 135 | 148 |

`O_DIRECT` was not built: it saves about 100 µs at 24 rows, and the log detects truncation by the file's length. At 4 rows, half of the time is the kernel's, and no function of the agent has over 3%: after 8 ms of other processes, all code and data are cold.
So the remaining gain is in fewer, larger batches. An idle agent takes 4 to 5 CPU-ms and 59 wake-ups in a second, or 0.1 ms for a check at 3,000/s. A replica's call counts as a contact, so a busy agent asks for no probes.
