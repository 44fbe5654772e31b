# An export or a statement that spanned a restore was truncated, and looked complete

**Found by** an independent model tester.

**Symptom.** A shard with 950 jobs was restored to 100 within 3 s. Exports and statements in progress ended normally with 500 jobs, a count that neither history had.

**Cause.** `read_page` compared the cursor's recovery ID before its scans. A scan is retried for 3 s and reached the restored shard, whose empty batch ended the
stream. `/v1/account` could likewise pair restored totals with the former `recovery_id`.

**Fix.** Both read the recovery IDs again afterwards, and start again if one has changed. A cursor of the former history then gets 409, or fails its export or statement.

**Rejected.** A recovery ID in `JobBatch` saves the round trip, but covers neither accounts nor the `ListJobs` of a leader with wire version 4.

**Tests.** The three tests named `…_that_spans_a_restore_…` in `crates/agent/tests/protocol.rs`.

**Cost.** One more linearizable read of each used shard per page and per account request.
