# LEDGER10: a recovery from intact logs lost every live job

**Found by** the project's own records (KL1), and reproduced by an independent model tester.

**Symptom.** Two machines were gone, and the other three recovered the shard from their undamaged logs. Each live job answered 410, and had no callback.

**Cause.** Every recovery assumed that a lost entry might have decided those jobs, since [a rolled-back disk looks intact](restore-expires-success.md). That argument is older than the witnesses.

**Fix.** Each consent says whether its replica's log was intact. Every quorum had a founder, and the copy reaches each founder's log. So if all three say so, the copy has every committed entry, unless a disk was rolled back. The epoch keeps the live jobs and the uncertified decisions, as a new leader would.
They stay disputable: if an agent names an entry of the former epoch that the log lacks, its bank's kept jobs are lost before it gets an answer, whether they are still live or decided since.

| Version | A bank keeps its jobs | Result |
|---|---|---|
| First | Unless a witness objects | [Unsafe](recovery-of-rollback-expires-success.md): the witness can be down |
| Second | Only with `--not-rolled-back` at each founder | Safe, but the runbook's commands still lost every live job |
| Now | Also if all its agents confirm | Both scripts pass as written |

The second version rested on an argument that no default can keep the jobs. A model that had not written it found that it covers only absent witnesses. A result leaves the service only through an agent of its submitter, which first records an entry that covers it.
So each request states the agent's uptime. If every agent of a bank has run since before its oldest kept job, and the copy has each one's newest entry, then no other result has left. A file is no such evidence, since it can be lost or restored with the site.
The leader answers no agent of the bank before it has logged that decision. It waits 2 s for the siblings, and otherwise loses the jobs, as do a later recovery and the shard's retirement.

**Tests.** `a_recovery_from_intact_logs_gives_each_live_job_its_verdict` now passes no option. `founders_that_exclude_a_rollback_keep_the_live_jobs_of_a_restarted_agent` has the option.
`a_default_recovery_from_rolled_back_disks_gives_no_second_result`, `a_running_agent_keeps_no_job_of_a_default_recovery_while_its_sibling_is_down`, `a_rolled_back_founder_gives_no_kept_job_a_second_result`,
`kept_jobs_that_need_witnesses_are_lost_unless_the_first_resolution_confirms_them` and `an_epoch_from_intact_logs_keeps_each_job_until_its_bank_names_a_lost_entry` cover the other direction.

**Cost.** Up to 5 bytes in each request of an agent, and up to 2 s for a bank with kept jobs and an agent that is down. An agent that is resumed from a snapshot of its memory confirms wrongly; the manual already forbids that.
With a false `--not-rolled-back`, [LEDGER11](rollback-gives-success-and-expiry.md) also applies to a recovery. A bank that lies about its entry gets its kept jobs free, as all did before.
