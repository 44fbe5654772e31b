# LOSS29: the first use of a recovered shard invalidated every cursor

**Found by** an independent model tester.

**Symptom.** An added shard was forced during its set-up. When keys were first forwarded to it, cursors from after the recovery got 409.

**Cause.** A cursor held the XOR of the used shards' recovery IDs, which also changes when that set grows.

**Fix.** A cursor ends at the last used shard, and its ID covers the shards up to there. `recovery_id` in `/v1/account` still changes at the first use, since a
shard cannot tell that it never had jobs from having lost them all.

**Rejected.** Ignoring every shard from which the cursor has no job: that would hide a real loss there.

**Tests.** `a_recovery_of_an_unused_shard_leaves_cursors_valid` (`cluster/growth.rs`).

**Cost.** None. A cursor still gets 409 if a shard with a higher number was used before the recovered one.

**The change of `recovery_id` stays.** The restored disks of a shard that never had a job equal those of a shard that was restored to its state before its first job. An
unchanged ID would hide that loss, and `docs/operators/operations.md` promises a new one for every recovery. A needless change costs the banks one reconciliation.

`recovery_of_an_unused_shard_leaves_the_recovery_id_unchanged` shows the change of `recovery_id`, and is expected to fail.

An attempt omitted the recovery of a shard that has admitted no job. It passed that test and failed `a_recovery_of_an_unused_shard_leaves_cursors_valid`, which asserts the
promised new ID for the same run. No code passes both, so it was undone.

**After 1ae7cd0.** `declared-recovery.md` settles what this entry left open, and `test-successors-recovery.md` names the tests.
