# `bulwark submit` reported a refusal of a check that was saved and charged

**Found by** an independent model tester.

**Symptom.** The first agent waited 1.5 s for a contributor, and the second lacked the check's policy. The command exited 1 with the second agent's 422, and the first agent then saved the check.

**Cause.** The fix for a paused agent asks the next one after 1 s, and returned the first response below 500.

**Fix.** The refusal of a submission waits for the open attempts, and a success wins. If any attempt has an unknown outcome, the error says so.

**Test.** `the_second_agents_refusal_does_not_hide_the_outcome_at_the_first` in `crates/bulwark/src/agent_client.rs`.

**Cost.** With one agent paused, a refusal other than 429 takes up to 70 s, as in b509b2b. Reads and accepted checks still fail over after 1 s.
