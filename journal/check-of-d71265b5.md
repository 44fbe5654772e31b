# The check of d71265b5, and of its fixes

## New testers

Each is an independent model. Every find ran on separate processes, repeated, and passed without its trigger.

| Testers | Build | Finds | Wrong approvals among them |
|---|---|---|---|
| The core, with a record of 46,000 submissions under 330 faults | d71265b5 | 4 outages at the limits | 0 |
| The clients and connectors | d71265b5 | 7 | 2 |
| The operator's tools, in 40 sequences of runbooks | d71265b5 | 7 | 1 |
| The fixes of holds and books | 627e581b | 8, of which 6 were regressions | 3 |
| The fixes of the scheduler, the budgets and the commands | 2cc4919d | 5, of which 2 were regressions | 1 |
| The fixes of recoveries and of the workers | The first builds with them | 3, of which 2 were regressions | 0 |
| The repairs of those fixes of books, for 10 minutes | 2b2fb5bb | 4, of which 2 were regressions, and 4 minor ones | 3, and 2 minor ones |
| The repairs of the holds' clocks | 2b2fb5bb | 2, of which 1 was a regression, and a minor one | 2 |

None saw a lost job, or two results for one. The author of the holds' fixes found one more wrong approval, where [two new fixes met](bugs/gap-revives-expired-holds.md).

**The fixes again caused 13 of the 40 finds, without the minor ones.** The clocks of holds and PostgreSQL's units and `as_of` gave new wrong approvals after each repair. They are the best leads.

## Regressions that were kept

| Regression | Why the fix stays |
|---|---|
| A [hold ends early](bugs/gap-revives-expired-holds.md) after a stop, lagging clocks and a sibling's absence | It was found too late to undo three dependent commits. It is a wrong approval, and comes first. |
| A damaged index on an expression with a backslash is not checked | The same |
| A [cold shard on slow disks](bugs/cold-shard-with-slow-disks.md) can keep refusing, as in 28eb9ef9 | Its fix ended two lasting outages of a warm shard |
| A fence also refuses similar IDs | Without it, a sibling could exceed the budget. It was [fixed later](bugs/changed-budget-key-voids-fence.md#that-fix-refused-similar-ids). |
| A hold does not expire while its shard is silent | The alternative approved rivals beside it |

## Not done

- No tester has tried the last repairs of books after 2b2fb5bb. The scripts of their finds pass.
- The mixed simulation ran 300 seeds with retention. 10,000 take about 47 CPU-hours. The holds' model passed 10,000 at 2cc4919d, before its last three repairs.
- The fault matrix passed 82 of 85 cells on a saturated host. The three failures were not traced.
- The marked tests of `tests/test_load.py` have no 20 runs in a row. Three of ten unused seeds of the scheduler's model have late jobs, and the scheduler has grown from 2,865 to 3,043 lines.
- `scripts/test-mutations`, `scripts/test-release` and the README's commands on two cores were not run.
- Many new tests were not run without their fixes. The fix of the heartbeats' step in the expiry clock has no test in CI.
- The proof step for a hung disk in `docs/internals/replication.md` has no reviewer.
- `job_is_collected_again_after_a_restart_and_only_valid_shares_complete_it` hung once on a saturated host. The cause was [in the tests' support code](bugs/tests-stop-replica-deadlock.md).

## Leads

- A second recovery from one copy with `--not-rolled-back` seems not to inherit the first one's need for witnesses. [Reproduced and fixed](bugs/second-recovery-drops-witnesses.md).
- With 60 banks, handshakes may exceed the 2 s in which siblings must answer after a recovery, which would lose the kept jobs' outcomes.
- The leader drops requests beyond 32 MiB for each caller without an answer. Such a call ends at once, but [the limit was too low](bugs/caller-byte-limit-below-pending-checks.md).
- A cold shard at a round trip of 120 to 150 ms expired 8 to 23% of its first checks, on shared cores.
- One of 1,600 checks was incomplete during a rebalance on one busy core.
- Sparse journal slots on a full disk. Refuted on processes: a lender's `data/` was filled to 0, 1, 2 and 4 free blocks under bursts of 60 checks, with and without a kill. The bank was missing once a write failed, and returned when space did.
  Each of 259 approvals had its audit line, and the export named no gap. While the disk is full, the agent is ready from each reopening of its journal until the next failed write.
- Stale key confirmations with 60 banks.
