# A recovery during the upgrade still expires a delivered success (open)

**Found by** an independent model tester, in two of two random runs with replicas of b509b2b and of this build.

**Symptom.** After a forced recovery with fewer than three intact disks, or a restore, a job whose success the bank had received got an `expired` callback.

**Cause.** This is [RESULT10](bug-restore-expires-success.md). A replica of b509b2b cannot drop live jobs, and all replicas must apply the same rules. So no
history is lossy if such a replica takes part.

**Considered, not tried.** Upgraded replicas could refuse to recover beside an old one. That stops the recovery of a mixed shard, and three old replicas still
recover by their own rules. Upgrading every running replica before the recovery avoids the bug.

**Test.** `a_restore_with_a_replica_of_the_previous_release_gives_no_second_result` in `crates/bulwark/tests/cluster/upgrade.rs` is expected to fail.
