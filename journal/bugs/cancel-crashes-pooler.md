# A cancel request crashed PgBouncer

Found by `test_reloads_a_restart_and_a_failover_behind_pgbouncer`.

**Symptom.** PgBouncer 1.18 ended with "bad client state" when its server returned from an outage, in 1 of 9 logged runs of the failover test.

**Cause.** The agent cancelled a transaction that was still waiting for a backend. Unlike libpq, the driver closes the request's connection at once,
and PgBouncer's log shows that it then closed that client twice.

**Fix.** The agent sends no cancel request. It calls `pg_cancel_backend` on a new connection, for the backend and start time of the stuck transaction.
A first fix only omitted the request before the answer to `BEGIN`, which left a server that freezes within a transaction.

**Rejected.** Keeping the request's connection open, as libpq does: a timeout or a restart of the agent would still close it first.

**Test.** `test_pgbouncer_gets_no_cancel_request_for_a_silent_server` and `test_pgbouncer_gets_no_cancel_request_for_a_frozen_transaction`, in
`clients/python/tests/test_postgresql_connections.py`. The crash itself is a race, so the tests assert that its trigger is absent.

**Cost.** A query that ignores `statement_timeout` is cancelled 1.5 s later, and only if the server or the pooler has a free connection.
The first version opened these connections without a bound, and `test_query_that_outlasts_its_statement_timeout_is_cancelled` counted 18. One of a
host's 16 connections is now reserved for them.
