# A host that could not run the query was never bypassed

BOOK37, found by an independent model tester.

**Symptom.** With the table locked on the first of two hosts, every check was incomplete.

**Cause.** A host was selected by its answer to `BEGIN`, and every attempt selected the same one.

**Fix.** Lookups use the hosts on which the whole health check passed, and each further attempt starts at the next one.

**Test.** `test_host_with_a_locked_table_is_bypassed`, in `clients/python/tests/test_postgresql_currency.py`.

**Cost.** A slow lookup on a primary is repeated on a listed standby, within its allowed lag.
