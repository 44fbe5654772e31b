# The health check of a correct PostgreSQL source timed out

**Found by** an independent model tester. Both are regressions from the query's inspection, and no release has them.

**Symptom.** The source was never ready, with `no answer within 1.6s`, if the probes and one borrower took 0.57 s of the permitted 0.75 s. With an unrelated table
of 1,100 partitions, the checks used 1.5 cores of the database, and on a busy server 29 of 30 verdicts were incomplete.

**Causes.** A check runs the query for every probe up to six times, within a lookup's timeout. And the planner's estimate for the list of relations grows with
`pg_inherits`, so the server compiled that statement at each check.

**Fix.** Once the probes have passed, the check's timeout and its repetitions are postponed by six times their duration. Transactions turn `jit` off.

**Rejected.** Inspecting after the attempts have ended: one silent connection would then be an outage.

**Tests.** `test_query_within_the_time_limit_passes_the_health_check` and `test_statements_are_not_compiled` in `clients/python/tests/test_postgresql_connections.py`.

**Cost.** With the slowest permitted query, a check can take 4.5 s longer, and so notice a fault or a promotion that much later.
