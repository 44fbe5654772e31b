# A new leader turned off the version that a recovery had turned on

**Found by** an independent model tester. No release has it.

**Symptom.** A recovery dropped the live jobs of a shard at version 4, which must turn on version 5. `bulwark_ledger_version` was still 4, under which
coordinator terms do not skip the lost ones, and forwarding rules are not read back.

**Cause.** The leader can choose its parameters before the history's first entry is applied. Its command then replaced the version too.

**Fix.** That command cannot lower the version below 5.

**Test.** `parameters_that_were_chosen_before_a_recovery_do_not_lower_its_version` in `crates/ledger/tests/state_rules.rs`.

**Cost.** None.
