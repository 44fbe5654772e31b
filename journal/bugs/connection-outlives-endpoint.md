# Connections outlived a move of the database's address

BOOK8, found by an independent model tester.

**Symptom.** 70 s after a load balancer had moved to a new server, the agent still read the former one, and approved new debtors.

**Cause.** Only idle connections were closed, and the health check kept one in use.

**Fix.** A connection's age counts as lag: it is not used beyond 30 s or `max_standby_lag_seconds`. Once a new connection reaches another database or
timeline, all older ones are closed.

**Test.** `test_connections_follow_an_address_that_has_moved`, in `clients/python/tests/test_postgresql_currency.py`.

**Cost.** Up to 16 new connections for each host every 30 s, so an outage of DNS becomes one of the source.
A pooler's own connections are beyond the agent's control.
