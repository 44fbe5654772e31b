# A probe's account without debt caused an outage

A regression from [requiring debt in each branch](union-branch-without-debt.md), found by an independent model tester.

**Symptom.** With a `UNION` below a join or a sort, the source was out once a probe's borrower had a row of zeros in another branch.

**Cause.** Row counts do not show which branch has the row without debt.

**Fix.** If a branch is unconfirmed and a probe has such a row, a last set of plans runs the query with a filter for a positive balance. The planner moves it into each branch.

**Rejected.** Attributing the row of zeros to the other branch, which would accept a branch whose only probe is repaid.

**Test.** `test_probe_can_have_an_account_without_debt_in_another_branch`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** The health check of such a query runs each probe once more. Where the planner cannot move the filter, as into a materialized `WITH` query, the branch still needs a probe whose only account is there.
`test_probe_can_have_an_account_without_debt_in_a_with_query` is expected to fail.
