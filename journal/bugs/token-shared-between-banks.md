# LEAK10: `rotate api-token` gives several banks the same token

**Found by** an independent model tester.

**Symptom.** Given the directories of two banks, the command succeeds, and one bank's token reads the other's verdicts.

**Cause.** `rotate_agent_secret` never compares the directories' banks. `rotate webhook-secret` uses it too.

**Fix.** `rotate api-token` and `rotate webhook-secret` refuse directories of more than one bank before they write any.

**Test.** `rotation_refuses_to_give_two_banks_one_secret` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** None.
