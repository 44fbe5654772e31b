# A refused check blocked its client while one agent was paused

**Found by** an independent model tester.

**Symptom.** With the first of two agents paused, the second answered 424 after 1 s. `submit_check` reported it after 82 s, and `bulwark submit` after 70 s.

**Cause.** Only the paused agent's answer could make the refusal definite. The Python client waited for it in six rounds, and the command for its HTTP timeout.

**Fix.** After a refusal, both stop once the open attempt has exceeded the check's `timeout_ms`. They report an unknown outcome, and name the refusal.

**Test.** `test_refusal_is_reported_after_one_timeout_of_a_silent_agent` in `clients/python/tests/test_failover.py`, and
`refusal_does_not_wait_for_the_request_timeout_of_a_silent_agent` in `crates/bulwark/src/agent_client.rs`.

**Cost.** If the agent resumes later, the caller must repeat the key to learn the outcome.
