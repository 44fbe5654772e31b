# A `SUM` in the query hid debt

The PostgreSQL part of BOOK17, found by an independent model tester.

**Symptom.** `COALESCE(SUM(x), 0)`, which an error message recommended, let a credit balance offset a loan and skipped NULL amounts.

**Cause.** The agent saw only the sum, and the manual only advised against it.

**Fix.** The health check reads the query's plan, which includes views and inlined functions, and refuses a `sum`. A loan's balance can rightly be the
sum of its entries, and the plan does not say what a loan is, so `allow_sum_within_loan` declares that. The plan does not show the query of a
function that is not inlined, or of a foreign table, so rows or amounts from those need `allow_opaque_sources`.

**Test.** `test_invalid_query_is_refused`, `test_sum_within_a_loan_can_be_allowed` and `test_sum_in_a_function_or_behind_a_foreign_table_is_refused`, in
`clients/python/tests/test_postgresql.py`.

**Cost.** Such queries must be rewritten or declared before the upgrade; `bulwark book check-database` shows it.

**Still open.** A sum that is stored in a table. `test_faulty_table_that_equals_a_right_one_is_refused[sum_with_a_credit]`,
in `clients/python/tests/test_postgresql_limits.py`, shows that it equals a right row.
