# LOSS24: after a restore, every check gets 422 while one bank is down

**Found by** an independent model tester.

**Symptom.** A policy version is rolled out after a backup, and the former file is deleted. The shard is restored while one bank's agent is down. Every check
then gets 422, which names the former version.

**Cause.** The restored state has the former version in force. A newer one needs a report from every bank, even from one that is down.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `restore_from_before_a_rollout_serves_checks_while_a_bank_is_down` in `crates/bulwark/tests/cluster/known_bugs/ledger.rs` is expected to fail.
