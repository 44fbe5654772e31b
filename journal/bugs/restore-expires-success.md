# RESULT10: a restore expired and refunded a delivered success

**Found by** a model's review of backups, and reproduced by an independent model tester.

**Symptom.** A job was live when the backed-up replica stopped, and then succeeded. After the restore the bank got an `expired` callback for the same
ID, and the job read as refunded. A retry of a lost key also got the lost job's ID, which [RESULT9](one-job-id-two-results.md) covers.

**Cause.** The first entry after the restore expired every live job, although the lost entries had decided them.

**Fix.** The first entry of a history that may lack committed entries removes all live jobs before it certifies or expires any. They read as 404, get
no callback, and their holds are released. That applies to a restore, and to a forced recovery with fewer than three intact logs. Three intact
logs have every committed entry, so removing their live jobs would lose saved jobs for nothing.

The rule also applies to a backup of b509b2b. If it removes a job there, it turns on version 5, so that an older replica stops instead of diverging.

**Test.** `a_recovery_that_may_have_lost_results_ends_no_live_job_a_second_time` in `crates/ledger/tests/state_rules.rs`. The restore test in
`crates/bulwark/tests/cluster/backup.rs` accepted the expiry. It now requires the original result or 404, and one callback body.

**Cost.** Such a job has no terminal state in the ledger, like the jobs after the backup. A disk that was rolled back counts as intact, so a forced
recovery from such disks can still expire a decided job.

**No fix possible for that.** Take two runs in which A, B and C are forced while D and E are gone. In the first, all five stopped while a job was live. In the second,
C, D and E then decided it, and C's disk was rolled back. The three disks and the commands are the same in both, so one rolled-back disk suffices. P1 and P2 require the
job to end in the first run, and P4 forbids that in the second. Removing the live jobs at every forced recovery would lose saved jobs in the far more common first run.
An attempt that made every forced recovery lossy did not even pass the test below, and was undone. Its two empty replicas start before the command takes effect, so the normal rules
probably recover that shard, and nothing marks a recovery.
Recognizing a copy by its inodes does not help: a current disk that was moved to another volume has new ones too, and a rolled-back file system has the former ones.

`forced_recovery_from_rolled_back_disks_expires_no_decided_job` shows the expiry, and is expected to fail.

**After 1ae7cd0.** `declared-recovery.md` settles what this entry left open, and `test-successors-recovery.md` names the tests.
