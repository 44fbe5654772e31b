# A process that learned of a recovery exited before it had stored the record

**Symptom.** An archive or replica that got the declaration from a peer exited, started with its former record, and exited again.

**Cause.** One task stored each new record, and another ended the role because of it. The runtime stopped before the write had started. The archive's test hid this, since it installed the revision before the restart.

**Fix.** The process stores its newest record when its role returns. Writes are serialized, and each reads the record under the lock, so an older one cannot finish last.

**Test.** `archive_that_joins_under_load_and_faults_restores_every_job_after_the_loss_of_all_disks` now checks the stored record, and restarts the archive without an installation. It is a race: without the fix, one of five runs failed.
