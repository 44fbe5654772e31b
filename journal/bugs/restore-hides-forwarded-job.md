# A restored job hides the later job of its key in an added shard

**Found by** an independent model tester. It is open.

**How it showed.** A key had a job in shard 0 at the backup. Shard 1 was added, retention deleted the job, and the key got a new job in shard 1. After the restore
of shard 0, a lookup by the key returned the first job, and a retry of the second got 422 `idempotency_conflict`.

**Cause.** A shard prefers its own job to its forwarding rule, and the backup revives that job until retention deletes it again.

**Not attempted.** Running retention before the shard serves would miss jobs whose restored callbacks are undelivered. Asking the target first would
add a request between shards to every retry of an earlier job, and make it depend on both shards.

**Test.** `a_restored_job_does_not_hide_the_later_job_of_its_key` in `crates/ledger/tests/shard/recovery.rs` is expected to fail.
