# Dropping an unrelated table caused an outage

A regression from [ignoring other schemas](unrelated-view-causes-outage.md), found by an independent model tester.

**Symptom.** While other connections created and dropped a temporary table with the name of the query's table, some checks failed with "cannot parse the list of functions and views".

**Cause.** `pg_table_is_visible` returns NULL for a relation that was dropped after the statement's snapshot, and the functions that describe a function do likewise.

**Fix.** Such an object counts as not visible.

**Test.** `test_concurrent_drop_in_another_schema_causes_no_outage`, in `clients/python/tests/test_postgresql_inspection.py`. It mocks the NULL, since the race is within one statement.

**Cost.** None.
