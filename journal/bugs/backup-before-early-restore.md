# KW17: a backup that an early release had abandoned counted as usable

**Found by** a model's review of [declared recoveries](../declared-recovery.md#what-stays-of-1ae7cd0). It was not reproduced on processes.

**Symptom.** A release before 1ae7cd0 restored an older backup, and the lost keys got new jobs. A recovery from the newer backup would give those keys two charged jobs.

**Cause.** Such a restore logged only a random ID, so its log does not show where it branched. The abandoned backup and the restored one look alike, and both were accepted.

**Fix.** Both are refused. Adoption records the IDs of those recoveries, and a copy of epoch 0 must have them all. The adoption itself has read a later copy, so one exists.

**Test.** `a_backup_from_before_a_restore_of_an_early_release_is_refused`, on constructed logs. No pinned release has such a restore. It was not run without the fix.

**Cost.** The restored backup and its ancestors can no longer be used. A cluster that 28eb9ef9 has adopted has the check only after a second adoption.

**Review**, by a model that had not written the fix. A backup of the abandoned branch was taken before the restore, so it lacks that restore's ID, and `describe_copy` refuses it for `inspect`, `consent` and `restore` alike.
That is complete if the adoption has read a log of the present branch. No argument that a fix is impossible remains.
