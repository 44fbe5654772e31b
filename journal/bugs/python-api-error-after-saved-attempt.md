# `submit_check` raised `ApiError` for a job that it had saved

**Bug.** RESULT15, found by an independent model tester.

**How it showed.** The client failed over after a timeout, and the second agent answered 422 while the first one saved the job.

**Cause.** After an attempt with an unknown outcome, only 424 and 429 were treated as inconclusive. The client also stayed with an agent that had
refused it.

**Fix.** After such an attempt of a write, only `idempotency_conflict` is final. Other refusals lead to the next attempt, and at last to
`OutcomeUnknownError`, which names the last one. Only a success selects the preferred agent.

**Test.** `test_refusal_after_an_unknown_outcome_is_no_api_error`, for seven statuses.

**Cost.** An invalid request whose first attempt timed out is repeated up to `max_attempt_count` times.
