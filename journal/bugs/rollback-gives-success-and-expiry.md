# LEDGER11: after a rollback, one job had a signed success and an expiry

**Found by** the project's own records (KW1), and reproduced by an independent model tester. It is narrowed, and stays open.

**Symptom.** One of a bank's two agents delivered a success while the other was down. All disks rolled back, and only the other agent started. It delivered an expiry and a refund.

**Review of the proof**, by a model that had not written it. [The proof](../declared-recovery.md#what-no-design-can-fix) compares that history with a plain restart, in which the expiry is required, and says that the shard cannot tell them apart. It has two gaps.
It dismisses other banks, which can lie, but not the workers, which are trusted, and one of which has reported the result and seen that committed. And it does not cover a sibling that asks after the first agent has reported, which was served too.

**Fix of both.** A response to a worker names a committed entry, and the worker names its newest one whenever it connects to a replica. A leader checks those before it answers an agent, and logs a loss for every bank.
While any report stands, no agent of a bank that it covers [gets an answer](sibling-repeats-lost-job-despite-report.md). Nothing waits for a worker: it reconnects within about 200 ms, and a restarted shard takes longer to elect.

**What stays, and why.** Add to both histories that the workers have restarted, or are down. P1 covers a restart of everything, and the loss of a group, so the plain restart must still give the expiry, and the two are equal again.
Storing the entry at the workers would add an fsync to every result, and only move the bound: their disks can be among the lost. In general, whoever has stored the result can be absent, and P2 and P4 forbid waiting for it.

**Tests.** `a_running_worker_keeps_a_rollbacks_expiry_from_a_sibling` and `a_sibling_gets_no_answer_while_a_report_disputes_an_outcome`. `a_rollback_without_a_running_witness_gives_no_second_result` is an expected failure. The first was seen to fail on 28eb9ef9.

**Cost.** About 20 bytes in each response to a worker. A worker that lies can stop its shard's banks until a recovery, which is less than it could already do.
