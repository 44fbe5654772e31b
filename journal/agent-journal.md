# One journal in place of the budget store and the audit log

## Problem

Up to 1ae7cd0, an agent wrote each request twice: a charge in a fjall store and a line of JSON. Keeping the two consistent took a reservation, a checkpoint, a
watermark, a chain of commit numbers, an index of audit files, a hard link and a rebuild. A crash still took one of three queries from every budget for 10 days,
and shipping the open audit file could lose lines. Every answer already waited for the audit line's sync, so a charge in the same write costs no further sync.

## Design

- **Log.** One frame for each sync holds the audit rows and the budget records of a batch. A batch has its policy digest once. Holds and a second budget
  would be further variants of `Record` and further kinds of `Entry`.
- **Budget rules** (`budget.rs`) see a `Table` trait and a time. Every change is a record, and applying a record twice has no effect. That one property
  gives crash recovery, a repeatable import and the exchange between siblings.
- **Index.** A memory table of 32 MiB, and immutable runs. Keys are uniform hashes, so a run needs no search structure in memory: the hash selects a
  64-byte slot with a Bloom filter and an offset.

| Option for the index | Memory at a billion budgets | Result |
|---|---|---|
| A hash table in memory | 10 GB at 10 bytes each, which holds no job ID or deadline, so no refund | Not built |
| Sorted runs with filters in memory | 2.5 GB for two entries of 10 bits each, and growing | Not built |
| fjall as a disposable index | Bounded | Not built. It brings its own journal, so each charge is written twice, and the former store needed a chain of commits because fjall takes damage for the journal's end. |
| Runs with filters in the file | Two memory tables | Chosen. A lookup costs one `pread` for each run. |

## Torn tail or damage

A checksum cannot tell a last frame that was never synced from one that was synced and then damaged. `journal.head` records the synced position after each sync, and is itself synced
every 500 ms. It replaces the former watermark, and is the one piece of that machinery that could not go.

| Option | Why not |
|---|---|
| A commit frame after each sync | A truncation removes it together with the frame before it. |
| The position in the segment's header | Every sync writes a second page, and a deleted or restored segment takes its header along. |
| Syncing the head before each answer | A second sync in series |

That left a power loss together with damage to the very last frame of its final 500 ms undetected, so each frame [now has a copy in the same sync](bugs/damaged-last-frame-is-undetected.md).

## Lost records

The former design refused all requests until an operator deleted the store, and had the audit log as a second copy. Here the index is the second copy, at most 60 s
behind. A gap in the log after the index counts as if it had exhausted every budget. That is safe, but takes a sole agent's bank out for 10 days, so `journal accept-loss`
lets its operator choose otherwise. A replaced root secret gets the same treatment, since the journal records a fingerprint of the secret.

**Loss of all of `data/` without a sibling stays open.** The shards could detect it, as they do for siblings. But two histories that differ only in their borrowers look the same outside the agent,
so the only safe answer is that 10-day outage, during which no consortium-wide check is approved, after any disk failure at any of 60 banks. A real fix needs a copy of the journal
outside the bank or on a second disk, which is not built.

**One unit for `input_out_of_range` is a limit.** Take a submitter that asks about a borrower and gets that failure. It has learned that a contributor knows the borrower. If the unit is refunded, it
learns that in addition to a whole budget of verdicts. So no rule gives both "such a failure is free" and "a submitter learns about a borrower only for budget". The gain would be that one fact, not unlimited probing, since a
check of any borrower without an unusable row gives a verdict and costs a unit. A refund once the row is repaired does not help either: only the lender knows of the repair, so the
other contributors would keep their units, and the one that refunds would show that it is the lender.

## What went wrong

- Charges are summed in the order of their times. A store of a3fc69a can be dated in the future, and new charges then drained before it: the test got 31 queries in place of 1. Future levels now come first.
- Making each retry its own charge would have let 32 retries push the job's unit out of the refundable ones. A charge lists its deadlines instead, which also refunds conflicting requests whose deadlines enclose
  the saved job's. From the eighth deadline on they form a range, since a bucket's size must be bounded.
  Commit 2b2a322a listed every deadline (KO6). Each retry logs the whole charge, so 1,000 retries of one key left 5 MB of segments, and 4,000 left 36 MB. It was reverted.
- The budget is no longer checked before the lookup. That check hid a database's response time from an exhausted submitter, and every source is now an index in memory.

## Measurements

All figures are from three cores of a shared 32-core host with a load average of 44 to 80 unless stated, so rates and latencies are noisy, and only CPU times are comparable.

**The agent.** `contribution_rate BINARY --row-count 100000 --rates 2000,8000 --seconds 5 --core-count 2`, in the development profile. Each cell is the range of three alternating runs, each
before and after a crash.

| Build | CPU-µs at 2,000/s | p99 at 2,000/s | CPU-µs at 8,000/s | Completed of 8,000/s | Bytes for each request |
|---|---|---|---|---|---|
| 1ae7cd0 | 331 to 447 | 26 to 202 ms | 146 to 175 | 7,030 to 7,852 | 912, before compression |
| With the journal, and the new books and IDs | 296 to 344 | 12 to 46 ms | 144 to 150 | 7,853 to 7,929 | 330 |
| The commit before 4deb441 | 371 to 471 | 17 to 88 ms | 156 to 166 | 6,918 to 7,908 | |
| 4deb441, the journal by itself | 307 to 369 | 9 to 65 ms | 145 to 161 | 6,949 to 7,830 | |

So the journal saves 18% of the CPU time at 2,000/s and 5% at 8,000/s, and shows no gain in the completed rate. An earlier series of the last pair ran at a load average of 100 to 188: 299 to 376 against
260 to 309 µs, and 145 to 172 against 140 to 168 µs. In one run of it the journal's build completed only 3,873/s, and 22% of those requests passed their deadlines.

**The library.** `journal_rate DIRECTORY 40000000 1024`, with this crate at `opt-level = 3`, on tmpfs, so without the cost of a sync or a disk read. One run:

| Live budgets | Rows/s | Slowest batch | Index files | Peak memory |
|---|---|---|---|---|
| 4 million | 78,700 | 151 ms | 7 | 69 MiB |
| 20 million | 59,300 | 153 ms | 6 | 71 MiB |
| 28 million | 45,100 | 849 ms | 5 | 71 MiB |
| 40 million | 42,800 | 266 ms | 11 | 71 MiB |

The log and the index each took 130 bytes for a budget. A start after a crash took 1 s, and 99,751 sampled budgets were all found. The first 900,000 budgets of another run took over 100,000 rows/s. One thread does all lookups,
so 100,000/s at this size needs them spread over cores. On a disk, batches of 24 gave 15,000 to 22,000 rows/s. The export prints 160,000 lines/s. Importing a store of 1ae7cd0 with 210,000 charges took 5 s.

**Extrapolated, not measured:** a billion budgets take the same memory, 130 GB of index and as much again during a merge, and about four more runs. Their slots take 4 GB. If the page cache holds those, a new borrower needs no disk read;
otherwise it needs one for each run. Their import would take about seven hours.
