# LOSS24: after a restore, every check gets 422 while one bank is down

**Found by** an independent model tester.

**Symptom.** A policy version is rolled out after a backup, and the former file is deleted. The shard is restored while one bank's agent is down. Every check
then gets 422, which names the former version.

**Cause.** The restored state has the former version in force. A newer one needs a report from every bank, even from one that is down.

Since the fix of RESULT29, the replicas and workers were also not ready, for the same cause.

**Fix.** In a shard that has had a recovery, the leader puts the lowest later version in force that every running bank approves, if those banks are a
majority, and the leader or an agent no longer has the version in force. A bank that returns without that version is missing, and contributes to no check under it.

**Rejected.** Never to await a bank that is down would change ordinary rollouts. Without the evidence of a deleted file, so would every rollout after a recovery.
So if every process has kept the former file, it decides until all banks have reported, as documented.

**Test.** `restore_from_before_a_rollout_serves_checks_while_a_bank_is_down` in `crates/bulwark/tests/cluster/policies.rs`.

**Cost.** A [rollout that spanned a recovery](old-recovery-skips-policy-approval.md) could omit the wait for a bank that was down. So
[the agents' record of the version in force](restore-lowers-policy-version.md) has replaced the evidence of a deleted file.
