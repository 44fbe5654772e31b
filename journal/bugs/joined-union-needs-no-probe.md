# An unprobed `UNION` branch below a join was accepted

A variant of BOOK18, found by an independent model tester.

**Symptom.** With `customers JOIN (loans UNION ALL leases)`, no probe in `leases` and dollars there, a debtor was approved.

**Cause.** A hash join reads each branch whole, so the plan shows rows in a branch that has none for a probe.

**Fix.** A branch counts as probed only if the other branches have too few rows to give the probe's result. If that fails, the plans are read again
with nested loops and index scans forced, so that the planner's choice for a small table refuses no query. A `UNION` without which the result would be
empty is checked also if the plan rounds its mean row count to 0.

**Test.** `test_unprobed_union_branch_below_a_join_is_refused`, in `clients/python/tests/test_postgresql.py`.

**Cost.** A joined `UNION` needs an index or a filter by `$1` in each branch, also if it has no amounts. Its health check can run each probe once more.
