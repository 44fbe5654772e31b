# LEDGER10: a recovery from intact logs lost every live job

**Found by** the project's own records (KL1), and reproduced by an independent model tester.

**Symptom.** Two machines were gone, and the other three recovered the shard from their undamaged logs. Each live job answered 410, and had no callback.

**Cause.** Every recovery assumed that a lost entry might have decided those jobs, since [a rolled-back disk looks intact](restore-expires-success.md). That argument is older than the witnesses.

**Fix.** Each consent says whether its replica's log was intact. Every quorum had a founder, and the copy reaches each founder's log. So if all three say so, the copy has every committed entry, and the epoch keeps the live jobs and the uncertified decisions, as a new leader would.
Against a rolled-back founder, they stay disputable: if an agent names an entry of the former epoch that the log lacks, its bank's kept jobs are lost before it gets an answer, whether they are still live or decided since.

The first version did this by default, which was [unsafe](recovery-of-rollback-expires-success.md). Each founder must now pass `--not-rolled-back`.

**Tests.** `a_recovery_from_intact_logs_gives_each_live_job_its_verdict`, `a_rolled_back_founder_gives_no_kept_job_a_second_result` and `an_epoch_from_intact_logs_keeps_each_job_until_its_bank_names_a_lost_entry`. The first was seen to fail on 28eb9ef9.

**Cost.** With a rolled-back founder that states otherwise, and two lost replicas, which are three damaged disks, [LEDGER11](rollback-gives-success-and-expiry.md) now also applies to a recovery. A bank that lies about its entry gets its kept jobs free, as all did before.
