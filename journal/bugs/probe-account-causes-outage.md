# A probe's second account caused an outage

A regression from [checking branches below a join](joined-union-needs-no-probe.md), found by an independent model tester.

**Symptom.** With `holders JOIN all_loans` over a `UNION ALL` view, the source was out once a probe's borrower had an account that is no loan.

**Cause.** A plan has the rounded mean of a node's runs, so one row in two runs is 0.

**Fix.** A branch also counts as probed if the result needs its `UNION` and all other branches are empty. The block count of a bitmap scan is a total, so a last set of plans forces those scans.

**Test.** `test_probe_can_have_accounts_that_are_no_loans`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** The health check of such a query runs each probe once more.
