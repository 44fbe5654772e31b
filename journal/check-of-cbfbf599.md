# The check of cbfbf599, and of its fixes

## New testers

Each is an independent model. Every find ran on separate processes and repeated, and all but one minor find passed without their trigger.

| Testers | Build | Finds | Wrong approvals or fundings among them | Regressions of these fixes |
|---|---|---|---|---|
| The core, with a record of 37,769 jobs under about 1,000 faults | cbfbf599 | 2, one of them a way around the query budget | 0 | |
| The clients and connectors | cbfbf599 | 9 | 5 | |
| The operator's tools, in 31 sequences of runbooks | cbfbf599 | 3, one of them a readmitted key, and 3 minor ones | 1 | |
| The fix of the holds' clocks | d79c74b2 | 8 | 4 | 5 |
| The fixes of books, IDs and failovers | 054ea44d | 6 | 2 | 3 |
| The fixes of records, recoveries and budgets | 054ea44d | 3 | 0 | 1 |
| The core, with six records of 10,943 jobs | 92b5db4c | 3 | 0 | 1 |
| Holds and books, with 19 records of 49,055 submissions | 92b5db4c | 6 | 4 | 1 |
| The operator's tools | 92b5db4c | 3 | 1 | 1 |

That is 43 finds, of which 17 were wrong approvals or fundings and 12 regressions. None saw a lost job. A lead of the former check did give [two results for one job](bugs/second-recovery-drops-witnesses.md) after a second recovery, and is fixed.
**The last three testers still found new bugs, so the search has not converged.** Most of their wrong approvals need a PostgreSQL failover that has lost a commit.

The last records of clients broke no promise. That of holds ran with its exemptions off, but had only 11 assertions on racing holds. One record of the core reported 60 incomplete checks, which its tester traced to a book that the harness had made unusable.
It also had three `budget_exhausted` answers after recoveries that its checker exempts, and that were not examined.

## What the finds have left open

| Find | Kind |
|---|---|
| [A failover that loses a commit](bugs/failover-drops-booked-hold.md) can still drop a hold: for an increase, at a standby, or after a crash | Wrong approval |
| [An expired hold is funded](bugs/gap-revives-expired-holds.md) after a stop, a step back of the clocks, and the loss of its age | Wrong funding |
| [Some views hide a unit](bugs/postgresql-unit-of-one-branch.md) or [an earlier export](bugs/postgresql-followed-book-earlier-export.md); [a decimal comma](bugs/batch-approves-shifted-cells.md); [a client's row count](bugs/client-count-misses-joint-holder.md) | Wrong approval |
| A fork or a fence from 28eb9ef9 can go unnoticed after the upgrade | Security |
| [A bank's own uplink](bugs/full-uplink-makes-bank-missing.md), [a lossless recovery](bugs/lossless-recovery-keeps-bank-missing.md), many partitions, and a ledger time behind the workers' clocks | Outage, mostly without an attempt |
| [Slower disks expire admitted checks](bugs/slower-disks-expire-admitted-checks.md) | Missed deadline |

## Regressions that were kept

| Regression | Why the fix stays |
|---|---|
| After a failover, a repaid loan's hold can count again | It declines where the old bug approved |
| A stop extends a hold at an agent that lacks its age | The former design ended holds early |
| A burst on very slow disks expires instead of being refused | The former scheduler refused 80 to 90% for as long as the disks or the network were slow |
| A bank whose calls stall after a queue is left out after up to 10 s | Its checks were charged as incomplete before |
| Perhaps more late checks beside a starved machine: [17.6% against 5.7%](speed-runs.md#eighth-series-one-shard) in one run, and 0% against 1% in another | Not settled |

## Not done

- No new tester has tried the repairs after 92b5db4c: 8731b2c5, 8194d9a1, 137c225c, 81290ec3 and 559bb402. The scripts of their finds pass; 137c225c has only its test.
- The mixed simulation ran 500 seeds with retention at 054ea44d, not 10,000. About 270 at cbfbf599 showed [a fault of its checker](bugs/simulator-ignores-restored-files.md).
- The README's two commands ran on two cores at d79c74b2, with the tools installed and the build done on more cores. The tests took 92 minutes. One failed, for an import cycle that is gone since. The tests of load and callbacks skip themselves there.
- [The mutations and the test of the release](script-runs.md) did not run on the final commit.
- The marked tests of `tests/test_load.py` have no 20 runs in a row. On a busy host, the saturated host's test can fall below its floor of 90%: it did so once in CI, and in one of six runs of the former scheduler and none of six of the new one.
- KS6 and KS11 have rejected designs, and no built attempt. STALL13's script still fails. KH4, KH15, KD8 and KD12 have no expected failure.
- Racing holds have not run on separate machines.
- That an expired hold from 28eb9ef9 stays expired after a crash has no test in CI, only its tester's script.

## Leads

- `resync` and `install` do not compare a bundle's topology with the digest in its record. The record grows by two digests with each revision.
- A bank with two agents that became inquiry-only under 28eb9ef9 is not ready after the upgrade until it has loaded an empty book. Its checks succeed.
- `authority activate --status` refuses an inquiry-only bank that has a book, and needs `--force`.
- A repeated `book switch` exited with 1 once after a kill at its last fsync, and once after its wait had timed out.
- A book whose balances are all zero passes `expected_mean_cents`, and `/v1/borrower-digest` accepts an invalid ID, both by reading.
- With 300 ms fsyncs or a 150 ms round trip, a bank's outage expired six admitted checks.
