# A shard that was once restored gave an ordinary rollout no grace period

**Found by** an independent model tester.

**How it showed.** Shard 1 completed a rollout before shard 0, which had been restored earlier. Shard 0 rejected the submissions in progress, and the agents repeated them.

**Cause.** Three banks' [reports of a higher version](restore-lowers-policy-version.md) always counted as a lost rollout.

**Fix.** If the shard's version was logged after the recovery and the leader has the reported version's file, it logs that with the usual grace period.

**Test.** `rollout_after_a_restore_has_a_grace_period_if_another_shard_completes_it_first` in `crates/ledger/tests/shard/policies.rs`.

**Limit.** Until most banks have confirmed the restored version, as in a rollout that spans the recovery, the shard cannot tell the cases apart and gives no grace period.
