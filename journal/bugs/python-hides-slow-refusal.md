# CLIENT7: a slow 424 blocked `submit_check` and was never reported

**Found by** an independent model tester.

**Symptom.** With two agents and a paused contributor, the call raised `OutcomeUnknownError` after 25 s. With one agent and a `timeout_ms` of 60,000,
it did so after 2 minutes.

**Cause.** The client abandoned a request after 1 s, or 30 s with one agent, although a refusal takes two thirds of `timeout_ms`. An abandoned request
may have been saved, so no later refusal was definite.

**Fix.** A submission's HTTP timeout includes `timeout_ms`. After 1 s the client also asks the next agent, and keeps the first request open.

**Test.** `test_refusal_that_is_slower_than_the_failover_is_definite` and `test_submission_waits_for_the_checks_timeout` in
`clients/python/tests/test_failover.py`.

**Cost.** Each request runs on a thread of its own.
