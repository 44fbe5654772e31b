# CLIENT9: the commands never tried the second agent after a 503

**Found by** an independent model tester.

**Symptom.** `bulwark submit` and `status` exited 1 while the first agent was cut off from the ledger and the second was healthy.

**Cause.** They took the first response of any status, and each retry began at the first agent.

**Fix.** That of [CLIENT8](clients-wait-at-paused-agent.md): a 5xx starts the request to the next agent.

**Test.** `the_second_agent_answers_while_the_first_is_silent_or_unavailable` in `crates/bulwark/src/agent_client.rs`.

**Cost.** None.
