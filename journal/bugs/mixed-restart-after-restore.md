# A mixed shard elected no leader if it restarted soon after a restore

**Found by** an independent model tester, on real processes. No release has it.

**Symptom.** Three upgraded replicas and two of b509b2b were restored, and one of the two came to lead. All five restarted before their next snapshot, and none was ready 30 s later.

**Cause.** An upgraded replica [lets b509b2b join a lossy history](mixed-recovery-expires-success.md) once it has applied the history's first entry. After a boot it has only its snapshot,
and applies nothing without a leader. So it refused its vote to the replica with the longest log.

**Fix.** Until it has applied that entry, it accepts a peer whose log already has an entry of the history.

**Test.** A step of `a_restore_with_a_replica_of_the_previous_release_gives_no_second_result` showed it, until
[b509b2b could no longer join after a restore](old-backup-reuses-job-ids.md). That test now restarts the mixed shard twice, and requires that the upgraded
replicas serve the same job and account without the fifth. The rule still applies to the history of an abandoned forced recovery, where it has no test.

**Cost.** None.
