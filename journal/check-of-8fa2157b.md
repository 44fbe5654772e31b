# The check of 8fa2157b, and of its fixes

CI refused 8fa2157b for two tests. One [used a port that it had not reserved](test-reliability.md). The other showed [late jobs on a saturated host](bugs/starved-host-misses-deadlines.md#margins-before-the-first-refusal), which the scheduler's fix addresses. That test is unchanged.

## New testers

Each is an independent model. Every find ran on separate processes, and passed without its trigger. They reported after 15 to 50 minutes, which is less than was planned.

| Testers | Build | Finds | Wrong approvals among them | Regressions of these fixes |
|---|---|---|---|---|
| The core, with 11 records of 24,055 jobs under 960 faults | 848b9e0b | 1 | 0 | |
| The clients and connectors | 848b9e0b | 4 | 2 | |
| The operator's tools | 848b9e0b | 5, three of them ways around the query budget | 1 | |
| The fix of the scheduler | 879e0773 | 2 | 0 | 1 |
| The fixes of books, holds and budgets | 879e0773 and 9a5494aa | 4, one of them a way around the query budget | 1 | 3 |
| The repairs of those, with two records of 4,298 jobs | b6d68b0b | 4 | 1 | 3 |

That is 20 finds, of which 5 were wrong approvals and 7 regressions. None saw a lost job, and the last records of clients broke no promise. **The last tester still found new bugs, so the search has not converged.**

## What the finds have left open

[The former check's list](check-of-cbfbf599.md#what-the-finds-have-left-open) still holds, with these additions.

| Find | Kind |
|---|---|
| [Two more forms of views hide a unit](bugs/postgresql-unit-of-one-branch.md) | Wrong approval |
| [The budgets of 28eb9ef9 after a change of literals](bugs/former-budget-lost-after-template-change.md), [a restored sole shard](bugs/restore-drops-fence-of-added-agent.md), and [shares beside a similar ID](bugs/changed-budget-key-voids-fence.md) | Query budget |
| [Slow probes of single columns](bugs/postgresql-unit-of-one-branch.md#the-probes-of-single-columns-are-slow-open), and [a silent former primary](bugs/postgresql-switchover-within-health-check.md) | Outage. Both are regressions, and stay because their fixes prevent wrong approvals. Neither has a test. |
| [A burst's admitted checks](bugs/burst-expires-admitted-checks.md) | Missed deadline |
| [A small bank on a long round trip](bugs/small-bank-refused-on-long-round-trip.md), [slow disks with a short timeout](bugs/refusals-outlast-their-backlog.md), and two bursts on a cold shard | Needless refusals. The last is a regression without a test, and stays because its fix prevents late jobs. |

## Not done

- No tester has tried the last two repairs, for rows with a long timeout and the test of a `CASE`. Their finds' scripts pass.
- The fault matrix, the whole set of mutations, `scripts/test-release` and the runs on separate machines were not repeated. The four changed mutations are caught.
- The floors of 90% in `tests/test_load.py` can still fail on a much slower or busier host. With full worker links, the worst of 28 runs had 98.1% on time, and 89.4% with 8fa2157b. With full ledger links, the worst of about 40 had 93.6%.
