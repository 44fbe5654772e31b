# LEAK10: `rotate api-token` gives several banks the same token

**Found by** an independent model tester.

**Symptom.** Given the directories of two banks, the command succeeds, and one bank's token reads the other's verdicts.

**Cause.** `rotate_agent_secret` never compares the directories' banks. `rotate webhook-secret` uses it too.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `rotation_gives_no_two_banks_the_same_api_token` in `crates/bulwark/tests/cluster/known_bugs/commands.rs` is expected to fail.
