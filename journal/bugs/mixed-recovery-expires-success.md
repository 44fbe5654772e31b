# A recovery during the upgrade expired a delivered success

**Found by** an independent model tester, in two of two random runs with replicas of b509b2b and of this build.

**Symptom.** After a forced recovery with fewer than three intact disks, or a restore, a job whose success the bank had received got an `expired` callback.

**Cause.** This is [RESULT10](restore-expires-success.md). A replica of b509b2b cannot drop live jobs, and all replicas must apply the same rules. So no
history was lossy if such a replica took part.

**Fix.** Three upgraded replicas start a lossy history whatever the others run, and give those neither entries nor votes. That ends once the history's first entry shows
that nothing was lost, which the ledger reports by its version. If neither release has three running replicas, the upgraded ones wait, and log which peers to upgrade.

**No fix possible.** Three replicas of b509b2b can be forced and elect without any of this build, so they still expire such a job.
`a_restore_by_three_replicas_of_the_previous_release_expires_no_decided_job` shows that, and is expected to fail. For the same reason, a replica that is rolled back to b509b2b
after a recovery has removed a job cannot count: it would expire that job.

**Test.** `a_restore_with_a_replica_of_the_previous_release_gives_no_second_result` in `crates/bulwark/tests/cluster/upgrade.rs`.

**Cost.** After such a recovery a replica of b509b2b can be out until it is upgraded, and the shard too if that replica has the longest log.

**Superseded.** The upgrade from 1ae7cd0 is one planned stop, and a process refuses a peer of any earlier release. See [the tests that went](../test-successors-base.md).
