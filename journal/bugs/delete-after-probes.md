# A table that was emptied after the probes approved debtors

BOOK6, found by an independent model tester.

**Symptom.** With a reload by `DELETE` and `INSERT` in two transactions, lookups that spanned the first commit found the probes and no debt.

**Cause.** Under `READ COMMITTED`, the probes and the borrower's statement had different snapshots.

**Fix.** One statement reads the borrower and the probes, as a `UNION ALL` of copies of the query with parameters of their own. A `VOLATILE` function
takes a snapshot for each call; since the statement runs twice, the probes are read just before and just after the borrower.

**Rejected.** `REPEATABLE READ`, which makes every reload by `TRUNCATE` look empty (agent-postgresql.md).

**Test.** `test_table_that_is_emptied_during_a_lookup_is_detected` and `test_reloads_a_restart_and_a_failover_behind_pgbouncer`, in
`clients/python/tests/test_postgresql_reloads.py`.

**Cost.** The limit of 0.75 s now covers the probes and one borrower, so with one probe the query may take 0.37 s instead of 0.75 s.
