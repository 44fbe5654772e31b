# A stopped logical replica or materialized view approved new debtors

BOOK3, found by an independent model tester.

**Symptom.** Debtors booked 35 s after replication had failed, or after the last refresh, were approved while the agent was ready.

**Cause.** Only a physical standby had to show its age.

**Fix.** The health check lists the relations that its own transaction has locked, which includes those behind views and functions, and their
partitions. A materialized view or a subscribed table needs `lag_query`. Every host is checked, and lookups use only those that passed, so a copy is
no unchecked fallback.

**Rejected.** `pg_stat_subscription` as a default age: it has the times of messages, not of applied commits, and a failing worker restarts with new
ones.

**Test.** `test_materialized_view_needs_a_lag_query` and `test_logical_replica_is_no_fallback_without_a_lag_query`, in
`clients/python/tests/test_postgresql_currency.py`.

**Cost.** Such a bank must add `lag_query`. Each host gets a health check every second, which reads `pg_locks`.

**Still open.** A table that a batch job fills needs no `lag_query`. A foreign table needs [`allow_opaque_sources`](sum-in-query.md).
`test_faulty_table_that_equals_a_right_one_is_refused`, in `clients/python/tests/test_postgresql_limits.py`, shows a stale table with the same content
as a current one.
