# The wait for a bank's second agent

## Problem

On 400 workers, p50 was 998 ms with two agents for each bank, and 409 with one. A vote waited for its own sync, then for the exchange in progress, then for its own exchange with the sibling's sync. Each of five journal
operations could queue behind another sync. The required ratio was 1.3, and the aim was that a second agent hides a slow first one.

## What changed

1. **An exchange carries the unsynced records**, so both journals sync at once. No cursor includes those records, so a crash of the sender invalidates none.
2. **Operations run during a sync.** Two threads take turns: the one that has run an operation syncs it, so a sole agent has no further wake-up.
3. **Four exchanges can overlap.** The start of an exchange is queued right behind the charge, and the release right behind its end.
4. **A response omits the charges of its request.** That took an exchange from 302 to 152 bytes a row, and its end from 119-137 to 31 µs for 48 rows.

The [rule](sibling-budgets.md) is the same: a contribution leaves once its charge is on both disks. But a sibling can now have a charge that its agent loses in a crash. That alone is harmless, and is refunded. The danger is
a *different* charge with the same ID and version after the restart: the sibling keeps the old deadline, has it proved unused, and refunds a unit that opened a verdict. So a start skips 16,384 sequence numbers, and a
request that has a retry, a change of the state or a higher number awaits its own sync. `charge_that_only_the_sibling_has_after_a_crash_refunds_no_later_one` fails without either rule.

The seeded model now also runs with syncs as separate steps and with overlapping exchanges. It passed 3,200 seeds of three kinds of fault. In the fourth it found [an older bug](bugs/waiting-charge-outlasts-a-loss.md), and passed 5,800 with the fix.
The cluster simulator has one agent's journal for each bank, so it shows nothing about siblings.

## Measurements

`bulwark bench --groups 1 --banks 8 --consortium-wide --rate 100 --duration 6` on four cores of a shared host, with `disk_delay` and `network_delay` at every agent. Cells are p50 in ms, for three alternating seeds.
Every check was on time and correct. "Before" also lacks other changes of the same hour, and has [two syncs](one-sync.md).

| Added to each sync, and to each message of an agent | Before, one agent | Before, two | After, one | After, two |
|---|---|---|---|---|
| 10 ms, 1 ms | 66, 72, 79 | 203, 202, 212 | 45, 53, 52 | 62, 57, 60 |
| 2 ms, 10 ms | 70, 68, 71 | 113, 117, 118 | 62, 61, 65 | 90, 88, 84 |
| 2 ms, 1 ms; one first agent's syncs take 60 ms | | | 138, 138, 137 | 146, 142, 143 |
| The same, but its messages take 60 ms | | | 97, 94, 92 | 108, 100, 103 |
| The same, but it is stopped for 66 of each 100 ms | | | 91, 76, 74 | 89, 86, 93 |

A second agent now adds one round trip between the siblings and about 3 ms. At 20 ms between them that is 1.3 to 1.5 times these short checks. On one shard of separate machines with siblings that share a machine, single runs gave
309 against 232 ms, and later 343 against 331 with a starved leader.

| Without one change: p50 of the 202 | 10 ms, 1 ms | 2 ms, 10 ms |
|---|---|---|
| With all | 30, 31, 31 | 65, 62, 62 |
| Syncs in series | 45, 44, 44 | |
| One thread | 46, 43, 46 | |
| One exchange at a time | 32, 34, 34 | 83, 81, 81 |

**Cost.** Faster votes make more and smaller batches, and overlapping exchanges share fewer syncs. In the first row, all agents took 8.1 instead of 5.5 CPU-ms for a check, and 4.6 instead of 3.9 without siblings.
Recent pages in memory were not built: reading one takes under 10 µs of a batch's 600.

## Why the faster agent's vote is not enough

**The aim is not met: two agents are as slow as the slower one.** Suppose that X releases a charge that only X has, and then crashes. Its sibling Y cannot tell which budget that was. It must refuse a unit of every budget,
or exceed one. So before the verdict, the budget's key has to be at Y or at a third party. No ownership of units avoids that: escrow tells Y how much X can have used, but not where.

| Design | With 60 ms syncs at the first agent | Why not |
|---|---|---|
| Confirmation from disk | 128, 129, 128 | Chosen |
| Escrow, commit "Detach from a sibling after 25 ms" | 38, 37, 42 | While one agent is slow, a crash of the other leaves only the fixed share of every budget: 1 check of 3. It gained nothing beside the stopped agent (73, 74, 79 against 70, 72, 72), probably because that one attaches again after each pause. |
| Commit "Confirm a sibling's charges from memory" | 37, 30, 35 | Unsafe as built: Y forgets in a crash, and then fences X. It is safe within the share if such a Y fences nobody until it has heard from X, which loses units after a power loss of both. It hides only a slow disk. |
| The lease records X's sequence number, and Y fences only if it has that many charges | Not built | A slow Y is the one that lacks them when X dies. It also needs the ledger to refuse votes of a fenced or emptied agent. |
| The lease, or the register, carries the encrypted charges | Not built | The only exact design. It puts 75 bytes for each row and slow bank into the log, just when agents are overloaded. |

Each of them covers only charges within the fixed share, since X cannot see what Y grants in another shard. The second agent's share is 1 of 3, so a batch with one repeated borrower would still wait, or split.
