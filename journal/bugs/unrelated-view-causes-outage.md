# A view in another schema caused an outage

A regression from [following calls through functions](function-in-condition-passes-inspection.md), found by an independent model tester.

**Symptom.** After somebody created `reports.maturity`, a query whose function has `extract(year FROM maturity)` was refused.

**Cause.** Any name after `FROM` counted as a relation, in every schema.

**Fix.** A relation counts if it is in the search path, a source names it with its schema, or a function can change the search path. The `FROM` of `extract`, `overlay`, `substring`, `trim` and `IS DISTINCT FROM` names none.

**Test.** `test_parameter_with_the_name_of_a_relation_is_not_opaque`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.

**What remains.** The tester also saw refusals of a function with a parameter named like a visible table after a comma, or with the word "execute" in a message, and of an `IMMUTABLE`
function that reads a table for a view's unused column. These were not attempted; `allow_opaque_sources` accepts them.
`test_function_that_reads_no_table_is_accepted` and `test_function_of_an_unused_column_is_accepted` are expected to fail.
