# A query with `LIMIT 1` or `max()` approved debtors

Found by an independent model tester.

**Symptom.** A borrower with two loans was judged by one of them. A probe with one loan passed.

**Cause.** The inspection listed the plan nodes that lose debt, `SUM` and `DISTINCT`, and accepted all others. It also missed a `SUM` in `HAVING`.

**Fix.** It lists the nodes that pass on each row. `LIMIT`, an aggregate and their forms on a foreign server are accepted if they give one value for all borrowers,
only the ID, or the latest time for each value of a column other than the borrower's. Over all of a borrower's rows they are refused whatever the settings. In a condition or
for each value of another column they need `allow_distinct_by_loan`, as do window functions and `DISTINCT ON`. An unknown node needs `allow_opaque_sources`.
The planner turns `max()` into a `LIMIT` if it has an index, so both have one rule.

**Test.** `test_query_that_keeps_one_loan_approves_no_debtor` and the next five tests in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** A plan does not show the count of a `LIMIT`, so a harmless `LIMIT 10000` must be removed too.

**Open.** A condition can exclude any loan. The latest date for each `customer_id` has the same plan and rows as the latest snapshot for each `loan_id`:
`test_condition_that_equals_a_right_one_is_refused`, in `clients/python/tests/test_postgresql_limits.py`, is expected to fail.
