# The query budget and the audit log under power loss

## Problem

Neither was synced. After a power loss, a submitter had the queries of the last half minute back (the kernel's write-back delay), and their
audit lines were gone. Nothing else records them: the ledger has no borrower IDs. A job has five contributors, so whatever one
contribution waits for, a job pays five times.

## Options

| Option | After a power loss | Verdict |
|---|---|---|
| A. Sync in the background | Forgets the last interval | Still gives queries back. Not built. |
| B. Sync before every answer, with group commit | Exact | Built; it is `reserved_query_count = 0` |
| C. Allow one unsynced charge per bucket, and *add* one to every bucket after a loss | Safe | Five crashes in a week would refuse every borrower. Not built. |
| D. Allow unsynced charges up to a reserved level, and *raise* every bucket to that level after a loss | Safe | Kept (`203ae9c`) |
| E. Recover the charges from the ledger's jobs | Misses contributions that a submitter holds back for a later deadline | Not built |

D is safe because a bucket's newest answered charge either was synced, or left it at most at the reserved level. So the larger of the stored
level and the reserved one is never too low. Taking a maximum instead of a sum is what makes repeated crashes cost nothing more. Most real
checks are a submitter's first for that borrower in six days, so a reserve of 1 in 5 keeps them off the disk. The queries that do wait are the
repeated ones, which are the ones that can probe, so their audit lines are synced too. Other lines are synced a second later.

## Measurements

Four clusters at the same time on one saturated 32-core machine with one ext4 disk, each `bulwark bench --groups 4 --rate 200 --duration 26
--seed 1`, from second 10 to 25. One run. The benchmark's unlimited budget drains at once and never syncs, so the last two rows were
measured with a budget that hardly drains.

| Variant | Agents' CPU-ms per job | Times scheduled per job |
|---|---|---|
| Nothing synced (before) | 3.43 | 13.2 |
| D, when no query is above the reserve | 3.52 | 15.6 |
| D with a reserve of 1, on the benchmark's Zipf borrowers | 3.75 | 19.8 |
| B | 6.17 | 66.9 |

Group commit does little for B: an average agent gets 17 requests per second here, so nearly every request pays two syncs and their
thread hand-offs alone. The clusters shared the disk and the cores, so this run says nothing about latency. The third row depends on the
length of the run, since repeats accumulate.

The second row contains a gain. The reservation also covers a crash of the process, so a charge no longer needs its own `write`.

## Details

- **A crash counts as a power loss.** The kernel's boot ID could tell them apart, but not a detached network disk or a failed `fsync`, and
  it would bring the `write` back. The price: after any crash, every budget is 4 instead of 5 for up to six days, and during that time every
  query is above the reserve, so that one agent runs as in B.
- **fjall holds its journal's lock during a sync,** so a write on the runtime's thread would have stalled the whole agent with the disk.
  Charges wait on an asynchronous lock instead, and syncs and reopening run on other threads.
- **A repeat must wait too.** It writes nothing, but the charge of its first request may still be unsynced.
- **A sync of a reopened store does not save a write to its predecessor,** so a waiter checks that the store is still the same.
- **A full disk is now noticed later,** when the buffer is written, so the 500 ms until the store reopens end later. Half a second of
  `ENOSPC` at the busiest bank refused 56 to 66 jobs, against 41 to 50 before (three faults each, at 100 jobs/s).

The unit tests copy an open store, which lacks the buffered charges, and compare the copy's budgets with the original's. They cannot tell a
`write` from an `fsync`; `strace` of a real agent showed both `fdatasync` calls before the answer. No real power loss was tried.

The design is model-reviewed. The review found that the floor, and every bucket that was charged, took the current time even if it was
earlier than their own. A clock that was behind at boot then drained them when it was corrected. Dates now never decrease, and the
reservation is dated again every six hours, so such a clock costs at most that much of the floor. A bucket that is *first* charged
under the wrong clock still drains. The audit log's change of date syncs on the runtime's thread, once a day.

[The journal](agent-journal.md) has since replaced this mechanism.
