# A silent preferred standby took the bank out

BOOK36, found by an independent model tester.

**Symptom.** With `prefer-standby` and a paused standby, every check was incomplete although the primary was healthy.

**Cause.** The health check spent its whole timeout waiting for a standby.

**Fix.** All hosts are checked concurrently, and the preference only orders those that passed.

**Test.** `test_silent_standby_is_bypassed_although_it_is_preferred`, in `clients/python/tests/test_postgresql_connections.py`.

**Cost.** While a host is silent, a health check takes 1.6 s. Until the first such check ends, each lookup waits 250 ms for that host.
