# PostgreSQL's notices were logged with IDs and amounts

LEAK2, found by an independent model tester.

**Symptom.** `RAISE WARNING` in a function of the bank's query put a borrower's ID and balance into the agent's log, with the default filter.

**Cause.** The driver logs each notice, and its pool logs connection errors.

**Fix.** The logger drops the targets `tokio_postgres` and `deadpool` in a layer of its own, which `BULWARK_LOG` cannot override.

**Rejected.** `client_min_messages`, which `RAISE INFO` ignores; a filter directive, which a longer target in `BULWARK_LOG` would override.

**Test.** `test_text_of_the_server_reaches_no_log_and_no_readiness`, in `clients/python/tests/test_postgresql.py`, at the level `trace`.

**Cost.** The driver's debug lines are unavailable.
