# LEDGER11: after a rollback, one job had a signed success and an expiry

**Found by** the project's own records (KW1), and reproduced by an independent model tester. It is narrowed, and stays open.

**Symptom.** One of a bank's two agents delivered a success while the other was down. All disks rolled back, and only the other agent started. It delivered an expiry and a refund.

**Review of the proof**, by a model that had not written it. [The proof](../declared-recovery.md#what-no-design-can-fix) compares that history with a plain restart, in which the expiry is required, and says that the shard cannot tell them apart. It has two gaps.
It dismisses other banks, which can lie, but not the workers, which are trusted, and one of which has reported the result and seen that committed. And it does not cover a sibling that asks after the first agent has reported, which was served too.

**Fix of both.** A response to a worker names a committed entry, and the worker names its newest one whenever it connects to a replica. A leader checks those before it answers an agent, and logs a loss for every bank.
While any report stands, no agent of a bank that it covers [gets an answer](sibling-repeats-lost-job-despite-report.md). Nothing waits for a worker: it reconnects within about 200 ms, and a restarted shard takes longer to elect.

**What stays, and why.** Add to both histories that the workers have restarted, or are down. P1 covers a restart of everything, and the loss of a group, so the plain restart must still give the expiry, and the two are equal again.
Storing the entry at the workers would add an fsync to every result, and only move the bound: their disks can be among the lost. In general, whoever has stored the result can be absent, and P2 and P4 forbid waiting for it.

**Second review**, by a model that had written neither the proof nor the fix. The proof holds for absent witnesses: no process that runs differs between the two histories, and waiting for one that is down breaks P2 or P4.
Asking the bank's agents for a confirmation, as [a recovery now does](intact-recovery-loses-live-jobs.md), does not carry over: a plain restart may not answer 410 because an agent is down. But the fix had two holes for workers that do run.

| Hole | Fix |
|---|---|
| A replica checked only the first entry that a worker named after that replica's boot. One that was paused through the lost entries, and then led the rolled-back majority, never checked. On processes, it delivered a success and then an expiry. | It keeps each named entry that it has not applied, one for each term. A client renews its polls when a replica fails, so the entry arrives while the majority restarts. The same script then gets 503. |
| A worker's first answer from the new leader replaced its lost entry, even if only a follower had been told | Each request of a worker names its entry, and the leader checks it before it answers |

**Tests.** `a_leader_from_before_a_rollback_reports_a_workers_lost_entry`, `a_leader_checks_each_entry_that_a_worker_names`, `the_failure_of_a_replica_makes_the_client_name_its_newest_entry_to_the_others`, `a_running_worker_keeps_a_rollbacks_expiry_from_a_sibling` and `a_sibling_gets_no_answer_while_a_report_disputes_an_outcome`. `a_rollback_without_a_running_witness_gives_no_second_result` is an expected failure. The test with a running worker was seen to fail on 28eb9ef9.

**Cost.** About 20 bytes in each request of a worker, and in its response. A worker that lies can stop its shard's banks until a recovery, which is less than it could already do.
