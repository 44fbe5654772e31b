# A cancel request crashed PgBouncer

Found by `test_reloads_a_restart_and_a_failover_behind_pgbouncer`.

**Symptom.** PgBouncer 1.18 ended with "bad client state" when its server returned from an outage, in 1 of 9 logged runs of the failover test.

**Cause.** The agent cancelled a transaction that was still waiting for a backend. Unlike libpq, the driver closes the request's connection at once,
and PgBouncer's log shows that it then closed that client twice.

**Fix.** No cancel request is sent before the server has answered `BEGIN`, nor before both statements of a lookup have had their timeout.

**Test.** `test_pgbouncer_gets_no_cancel_request_for_a_silent_server`, in `clients/python/tests/test_postgresql_connections.py`. The crash itself is a
race, so the test asserts that its trigger is absent.

**Cost.** A query that ignores `statement_timeout` is cancelled 1.5 s later. That request, and one for a server that freezes within a transaction,
still reach the pooler.
