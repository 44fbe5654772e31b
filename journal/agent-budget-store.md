# A budget store that damage and clocks cannot reset

## Problem

One flipped bit at the start of `0.jnl` gave every query back without a word, and so did a forward step of the wall clock. The store must also
be able to reach 10,000 checks per second right after a crash, when every charge is synced.

## Damage

fjall takes an invalid journal record for a torn end, and cuts the file there. Its source shows two more gaps: it does the same to an older, sealed
journal, and a record's checksum omits its sequence number, so one bit can make an old version of a bucket win.

| Option | Verdict |
|---|---|
| A commit count in the database, and a copy in a second file | Finds a lost end, but neither a hole nor a wrong order. Part of the design. |
| A hash of the journal's bytes in that file | Depends on fjall's preallocation and rotation. Not built. |
| Our own log and memtable, with fjall's tables only | Exact, but a second storage engine to maintain. Not built. |
| A ring of links: commit `n` writes `n` to links `n - 1` and `n` | Kept. A missing or reordered commit leaves a wrong link. Two more keys per commit, and 0.15 to 0.25 s at each start. |

The checkpoint file is synced after the journal, so a synced charge costs two `fsync` calls in series, where it cost one. The seeded test removes, empties,
zeroes, cuts and flips every file of a store, and changes each record's sequence number. It also met a `debug_assert` in fjall's parser, so
tests build fjall without those, as a release does.

A damaged store refuses until the operator deletes it. Counting every budget as exhausted would need no operator, but would fail every check for six days.
Rebuilding from the audit log would be better than both. It was [built later](bugs/budget-store-deletion-restores-budgets.md).

## Time

| Clock | Verdict |
|---|---|
| Ledger time | Survives one wrong clock, but not a step on a host that runs a whole trial cluster. Not built. |
| The agent's running time | Safe, but a stopped agent restores nothing. It is the rule across reboots. |
| The host's uptime, while the boot ID is the same | Kept |

With libfaketime on one agent, and a step of 40 days first while it ran and then across a restart, a3fc69a granted 5 new queries each time, and f844dad none.
The conversion of a version 1 store continues from its newest write, so that a step before the upgrade restores nothing either.

## Throughput

`measure_charges_after_a_crash`: four rounds of a million new borrowers, each charge synced, the store reopened uncleanly between rounds. Development
profile, one run per row, on a machine with a load average of 20 to 30, so the figures are rough.

| fjall workers | Charges in progress | Charges per second | Seconds to open, at 1, 2 and 3 million | MiB at 4 million |
|---|---|---|---|---|
| 1 | 256 | 11,900 to 12,800 | 1.9, 1.5, 5.0 | 516 |
| 1 | 2,048 | 19,800 to 35,100 | 1.9, 5.8, 12.9 | 553 |
| 2 (kept) | 2,048 | 35,400 to 45,100 | 1.6, 1.6, 1.3 | 293 |

I first blamed the growing start time on the load. The cause is in fjall: every write above the memtable's limit queues a request to rotate it, in a
queue of 1,000, and the worker that rotates then blocks to put the flush into that same queue. With one worker, 1,000 writes during a compaction stop all flushes for
good, and the journal and the memtable grow without bound. a3fc69a has the same setting. A second worker drains the queue. `memtable_is_flushed_during_a_compaction` guards it.

The scan that removed empty buckets every six hours would read a billion keys at the consortium's rate. A compaction filter drops them instead.
The audit log, the sealing and the requests between agents are not in these figures. Nothing here divides a budget among several agents of a bank.

## The rate of synced charges

The store alone takes 35,000 to 45,000 such synced charges per second with 2,048 in progress, and reopens in 1.3 to 1.6 s with millions of budgets
(`cargo test -p bulwark-agent --lib measure_charges -- --ignored --nocapture`, on a busy 32-core machine).

[The journal](agent-journal.md) has since replaced this mechanism.
