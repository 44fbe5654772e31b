# CLIENT10: a bank with two agents cannot replace a lost root secret

**Found by** an independent model tester.

**Symptom.** `authority replace --accept-data-loss` refuses either agent's request alone, and both together are a usage error.

**Cause.** The command takes one request, and every revision must give a bank's agents one verifying key.

**Fix.** `authority replace` takes the requests of several agents of one bank, and applies them in one revision. It refuses other combinations, which could
replace a quorum.

**Test.** `bank_with_two_agents_can_replace_a_lost_root_secret` in `crates/bulwark/tests/cluster/commands.rs`.

**Cost.** None.
