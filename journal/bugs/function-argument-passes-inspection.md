# A function in the argument of a built-in one was accepted

An incomplete fix of [a sum in a function](sum-in-query.md), found by an independent model tester.

**Symptom.** `FROM jsonb_populate_recordset(NULL::loans, get_debt($1))` needed no `allow_opaque_sources`, and approved a debtor whose loans `get_debt` summed.

**Cause.** Only the name of a scanned function was read from the plan.

**Fix.** Its whole call is read.

**Test.** `test_sum_in_a_function_or_behind_a_foreign_table_is_refused`, in `clients/python/tests/test_postgresql.py`.
