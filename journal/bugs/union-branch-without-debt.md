# A `UNION` branch passed without a probe's debt

A variant of BOOK18, found by an independent model tester.

**Symptom.** A branch in dollars approved debtors if a `LEFT JOIN` gave the probe a row of zeros in it, or if it had a condition such as `$1 LIKE '9%'`.

**Cause.** Any row counted as evidence, and the planner removes a branch whose condition is false for the probe.

**Fix.** The rows of a `UNION` at the top of a plan are in the order of its branches, so the probe's result shows which have debt. Below a join or a sort, a branch needs more rows with debt in the result than the others have rows.
If a locked table is in no probe's plan, a plan without
the ID shows whether a branch reads it.

**Test.** `test_branch_needs_a_probe_with_debt_in_it` and `test_branch_of_zeros_needs_no_debt`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** The health check of a `UNION` runs each probe once more. The plan without the ID locks every partition. The fix caused
[two](zero-balance-account-causes-outage.md) [outages](locked-partition-causes-outage.md).
