# KL2 and KL3: jobs that no surviving disk has

**Found by** the project's own records. Neither has a complete fix.

**KL2.** A recovery from a backup or the archive loses the jobs after that copy. It happens only once every replica with those jobs has lost its disk, and three operators have accepted the loss. A consent is refused if the replica has a longer log, and now also [if a heir's backup lacks an import](restored-heir-loses-removed-shard.md).
An acknowledgement that waited for the archive would make it a sixth copy, which can be lost too, and would stop the shard whenever the archive is down.

**KL3.** Three rolled-back disks lose the jobs that only they had. A shard that restarts from them is the same as one that stopped at that moment, which must serve. So only a witness can show the loss, and nothing can undo it.
What could be improved was: a survivor [keeps its copy](restarted-survivor-overwritten.md), a [worker reports the loss too](rollback-gives-success-and-expiry.md), which the announced time then covers, and [a backup with the lost jobs](rolled-back-backup-not-abandoned.md) is recognized without any report.

**Tests.** `recoveries_among_random_changes_lose_only_what_they_announce` and `a_loss_by_three_rolled_back_disks_shows_to_a_witness_and_a_survivor`.

**Review**, by a model that had written none of this. Both arguments hold. In KL2 no process has the job: an agent stores no request, and a worker has none after a restart. The operators have consented to the announced loss.
Refusing the lost keys would need those keys, and refusing all older keys would stop every desk's retries. In KL3, the review found two cases in which a running worker's evidence was dropped. [Both are fixed](rollback-gives-success-and-expiry.md).
