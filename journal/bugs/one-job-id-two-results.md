# RESULT9: after retention, one job ID got a second signed result

**Found by** an independent model tester.

**Symptom.** A bank used an idempotency key again after retention had removed its job. The endpoint got an approval and then a decline under one
`webhook-id`, so a receiver that deduplicates kept the approval of another application. A retry of a job that a restore had lost did the same.

**Cause.** The job ID was a PRF of the key alone.

**Fix.** That value is now the *submission ID*. The header's `job_id` is the submission ID with bytes 2 to 8 XORed with a hash of the request digest
and the deadline, which `document_revision` 2 marks. Any process can invert that from the header, and both IDs select the same shard. The ledger
indexes a job under both and admits it only if both are free. Retries, forwarding rules and budget charges use the submission ID. A read by job ID
never matches a submission ID, which may be the ID of a former job of b509b2b. Receipts, workers and verifiers are unchanged.

Both IDs share one index, so a contributor's charge under either covers at most one job, whatever IDs the submitter chooses.

**Rejected.**

- A longer ID breaks clients that expect 32 digits.
- A second ID outside the header needs another receipt payload, which workers of two releases would not agree on.
- A counter or a tombstone in the ledger is lost by the restore that it must survive.

**Tests.** `a_key_that_is_used_again_after_retention_gets_another_job_id` in `crates/bulwark/tests/cluster/retention.rs`, and
`jobs_with_one_submission_id_exclude_each_other_while_one_is_live_or_unchecked` in `crates/ledger/tests/state_rules.rs`.

**Cost.** One more index row for each job, one more lookup for each submission, up to 0.4 MB in a snapshot, and one more request beside each read of
the directory. Two jobs of one key have the same ID with a probability of 2^-56. Attempts that were not saved have IDs of their own in audit logs.
Jobs get the former IDs until their shard has turned on version 5. A contributor that still runs b509b2b counts each retry until its deadline, and
with added shards can refund a unit early.
