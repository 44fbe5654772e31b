# A `SUM` over a `UNION ALL` needed a probe that cannot exist

A regression from [checking branches below a join](joined-union-needs-no-probe.md), found by an independent model tester.

**Symptom.** With `allow_sum_within_loan`, a query that adds a loan's draws and repayments from two tables was an outage. The error asked for a probe with
only repayments.

**Cause.** The branches' row counts were compared with that of the result, which the sum had reduced.

**Fix.** Below a sum that has no more rows than the result, they are compared with the row count of its input.

**Test.** `test_one_loan_probes_each_union_branch_of_its_sum`, in `clients/python/tests/test_postgresql.py`.
