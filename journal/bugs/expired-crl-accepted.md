# An expired `sslcrl` was accepted

A security hole, found by an independent model tester.

**Symptom.** A PostgreSQL server whose certificate was revoked after the list had expired was queried, although libpq refuses it.

**Cause.** WebPKI ignores a list's `nextUpdate` by default.

**Fix.** The expiry is enforced. The file is read for each connection, so a renewed list needs no restart.

**Test.** `test_revoked_certificate_is_not_queried`, in `clients/python/tests/test_postgresql_connections.py`.

**Cost.** A bank that does not renew its list is unavailable.
