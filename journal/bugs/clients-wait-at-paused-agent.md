# CLIENT8: clients stayed with a paused or unavailable agent

**Found by** an independent model tester.

**Symptom.** With the first of two agents paused, `wait_for_job` took 11 s and `bulwark status` 70 s (CLIENT8). While it answered 503, the commands
never tried the second (CLIENT9).

**Cause.** The next agent was asked only after a timeout that included the long poll. The commands took a response of any status.

**Fix.** Both clients ask the next agent after 1 s or a 5xx, and take the first usable answer.

**Test.** `test_long_poll_asks_the_next_agent_while_the_first_is_silent` in `clients/python/tests/test_failover.py`, and
`the_second_agent_answers_while_the_first_is_silent_or_unavailable` in `crates/bulwark/src/agent_client.rs`.

**Cost.** A long poll or a statement that takes over 1 s runs at each agent of the bank.
