# An unprobed `UNION` branch below a join is accepted

A variant of BOOK18, found by an independent model tester.

**Symptom.** With `customers JOIN (loans UNION ALL leases)`, no probe in `leases` and dollars there, a debtor was approved.

**Cause.** A hash join reads each branch whole, so the plan shows rows in a branch that has none for a probe.

**Still open.** The plan does not show which branch's rows pass the join. Refusing every such plan would make correct queries depend on the planner's
choice.

**Test.** `test_unprobed_union_branch_below_a_join_is_refused`, in `clients/python/tests/test_postgresql_limits.py`, is expected to fail.
