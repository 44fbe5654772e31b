# LOSS25: empty replicas waited for a retired policy

**Found by** an independent model tester.

**Symptom.** Two replicas were restored and three started empty. The three waited for a policy version that had been deleted since the backup, and could not be forced.

**Cause.** An empty replica opens no storage until it has the versions that its peers name, and a recovering peer answered from its old snapshot.

**Fix.** Only a recovered replica with a leader answers `GetPolicyVersions`.

**Tests.** `a_recovering_replica_names_no_policy_version` (`ledger/tests/shard/recovery.rs`).

**Cost.** A new worker waits for its shard's leader before it starts.
