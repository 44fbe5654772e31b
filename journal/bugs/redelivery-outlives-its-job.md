# RESULT8: a redelivered callback outlived its job

**Found by** two independent model testers.

**Symptom.** A bank asked for a redelivery while its endpoint was down, and the job's retention ended. The job read as 404, its key was accepted for
another application, and the endpoint later got that decline followed by the former approval.

**Cause.** A redelivery is a copy with a new sequence number, and pruning kept a bank's entries only from the oldest undelivered one on.

**Fix.** The command names the job's own entry, and the state keeps that number until the copy leaves the outbox. The state machine limits every
`Prune` by these numbers, and ignores a redelivery whose job is already pruned, which the API reports as 404. So the order of the two commands does
not matter. A reused key also gets [another job ID](one-job-id-two-results.md) now.

**Rejected.** A scan of the outbox by the leader before each `Prune` reads a whole backlog every 5 s, and races with new redeliveries.

**Test.** `retention_keeps_the_job_of_an_undelivered_redelivery` in `crates/ledger/tests/shard/outbox.rs`.

**Cost.** One command of ledger format 4, and three numbers in memory for each undelivered redelivery. Redeliveries from before version 5 do not keep their jobs.
