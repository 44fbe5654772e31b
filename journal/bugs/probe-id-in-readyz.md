# A probe's ID appeared in `/readyz` and the log

LEAK4, found by an independent model tester.

**Symptom.** A function raised `insufficient_privilege` with its argument in the message, and the agent repeated it.

**Cause.** Some SQLSTATE classes were assumed to describe only the schema. Errors of `lag_query`, of `BEGIN` and of logging in were repeated whole,
with their details.

**Fix.** Every error of the driver becomes a `QueryError`, which shows the SQLSTATE and a fixed hint. The message is added only for a statement
without an ID, in those classes, and if no function or foreign server raised it.

**Test.** `test_text_of_the_server_reaches_no_log_and_no_readiness`, in `clients/python/tests/test_postgresql.py`.

**Cost.** Other messages must be read in the server's log.
