# TEST1: no test of real processes requires the default timeout

**Found by** a model's review of the tests.

**Symptom.** The tests of P8 use timeouts of 15 to 40 s. The overload of the ledger's links lost its 3 s case after runs with 75 to 92% on time.

**Cause.** Such a test fails on a busy machine.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `test_admitted_jobs_meet_the_default_timeout_on_a_full_link[ledger_links]` in `tests/known_bugs/test_load.py` is expected to fail. It runs that case
again, and passed in two of two runs. The mark is not strict, so CI reports a miss without failing.
