# A function with the name of a built-in one caused an outage

A regression from [refusing opaque functions](sum-in-query.md), found by an independent model tester.

**Symptom.** After somebody created `reports.round(float8, int)`, a query with the built-in `round` was refused.

**Cause.** A plan has only a function's name, which was matched in every schema.

**Fix.** A function counts if it is in the search path, or a source names it with its schema. An overload of a built-in name that no source qualifies counts only if it can read a relation.

**Test.** `test_unused_overload_of_a_built_in_function_is_not_opaque`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None.
