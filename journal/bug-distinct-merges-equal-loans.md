# `DISTINCT` counted two equal loans as one

Found by an independent model tester.

**Symptom.** A query with `SELECT DISTINCT`, or with `UNION` without `ALL`, approved a debtor who had two loans with the same amounts.

**Cause.** The manual asked for `UNION ALL`, but nothing enforced it, and a probe with one loan cannot show it.

**Fix.** The health check follows the amounts through the query's plan, and refuses a node that merges rows by them and the borrower alone.

**Rejected.** Refusing every `DISTINCT`. With the loan's ID it is the right way to count a joint loan once, and the planner adds one for `IN`.

**Test.** `test_query_that_merges_equal_loans_needs_their_id`, in `clients/python/tests/test_postgresql.py`.

**Cost.** Such a query must be corrected before the upgrade; `bulwark book check-database` shows it.

**Still open.** The plan does not say whether a further column identifies a loan, and functions and materialized `WITH` queries are not followed.
`test_distinct_with_a_column_that_identifies_no_loan_is_refused`, in `clients/python/tests/test_postgresql_limits.py`, is expected to fail.
