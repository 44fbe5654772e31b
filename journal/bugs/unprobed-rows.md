# Faults in rows that no probe reads counted as zero or a hundredth

BOOK18, found by an independent model tester.

**Symptom.** Debtors were approved with dollars in a `UNION` branch without a probe, and with row security that a function turned on and that hid only
other rows. No probe had to confirm the unit of the variable-rate column.

**Cause.** A probe for each branch, and one with variable-rate debt, were only advice.

**Fix.** The health check runs `EXPLAIN ANALYZE` for each probe, and requires a row from every branch of a `UNION`. It refuses a table with row
security that only a function reads, if any function has `SET row_security = on`. Without a probe that has variable-rate debt, such debt is used only
if it exceeds 1% of a row's balance, which dollars cannot. A foreign server can hide rows, so it needs [`allow_opaque_sources`](sum-in-query.md).

**Rejected.** A probe for each partition: they share their columns and unit, and future ones are empty.

**Test.** `test_each_union_branch_needs_a_probe`, `test_function_that_hides_only_other_rows_is_refused` and
`test_variable_rate_balance_of_an_unconfirmed_unit_is_not_used`, in `clients/python/tests/test_postgresql.py`.

**Cost.** Banks must add the missing probes before the upgrade.

**Still open.** A half-loaded table, and single rows with another unit or ID.
`test_faulty_table_that_equals_a_right_one_is_refused`, in `clients/python/tests/test_postgresql_limits.py`, builds such tables and right ones with
the same content.
