# A column's name gave a borrower another's debt

**Found by** an independent model tester.

**Symptom.** With `customers(number text)` and `loans(number bigint)`, `00043069000100` was declined on the debt of `43069000100`.

**Cause.** A column counted as numeric if any table had a numeric column of that name, so the ID was also looked up without its leading zeros.

**Fix.** The column's alias is resolved to its table, also through partitions and subqueries, and likewise for dates. A column that the plan does not trace to a table is still matched by name.

**Test.** `test_name_of_another_tables_numeric_column_adds_no_spelling`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** None.
