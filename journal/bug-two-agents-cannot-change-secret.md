# CLIENT10: a bank with two agents cannot replace a lost root secret

**Found by** an independent model tester.

**Symptom.** `authority replace --accept-data-loss` refuses either agent's request alone, and both together are a usage error.

**Cause.** The command takes one request, and every revision must give a bank's agents one verifying key.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `bank_with_two_agents_can_replace_a_lost_root_secret` in `crates/bulwark/tests/cluster/known_bugs/commands.rs` is expected to fail.
