# KS16: a false report of a lost entry removes fees

**Found by** a model's review.

**Symptom.** A bank reports an entry that no rollback has lost. If operators declare a recovery, its jobs that were live across an outage lose their outcomes and their fees.

**Why it stays.** A true report is the same message, and the ledger has lost whatever could confirm it. To ignore it gives an honest bank a success and an expiry for one job.
[The first attempt](../declared-recovery.md), which lost those outcomes at the report, gave a lying bank refunds after every failover. Proof would need a replica's signature in every response, which is a new protocol.

**Test.** `false_report_removes_no_fee_of_a_job_that_was_live_across_an_outage` is expected to fail.
