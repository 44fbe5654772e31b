# With a `UNION`, a lock on any partition caused an outage

A regression from [requiring debt in each branch](union-branch-without-debt.md), found by an independent model tester.

**Symptom.** While a partition without a probe was locked, the bank was missing from all checks.

**Cause.** The plan without an ID locks every partition. It is read if a locked table is in no probe's plan, which held for the system catalogs and the tables of `lag_query`.

**Fix.** Only tables that the query, its views or its functions name count.

**Test.** `test_union_needs_no_lock_on_a_partition_without_a_probe`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** None. A `UNION` that names a table which no probe's plan reads, as in an unused `LEFT JOIN`, still needs a lock on every partition.
`test_union_with_an_unused_join_needs_no_lock_on_a_partition_without_a_probe` is expected to fail.
