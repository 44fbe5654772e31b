# The Python client's HTTP timeout was below a long check's

**Found by** an independent model tester.

**Symptom.** With one URL and a `timeout_ms` of 60,000, `submit_check` raised `OutcomeUnknownError` after 2 minutes instead of the 424 that came after
40 s.

**Cause.** The HTTP timeout was fixed at 30 s.

**Fix.** That of [CLIENT7](python-hides-slow-refusal.md): the timeout includes `timeout_ms`.

**Test.** `test_submission_waits_for_the_checks_timeout` in `clients/python/tests/test_failover.py`.

**Cost.** None.
