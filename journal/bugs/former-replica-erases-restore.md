# LOSS5: a replica from before a restore erased the restored shard

**Found by** an independent model tester.

**Symptom.** Four replicas were restored and forced. The fifth later booted with its old disk, won the next election, and replaced the shard's state. All 20 jobs
since the restore read as 404.

**Cause.** A restore kept the backup's term, so the former log outranked the new one.

**Fix.** A restore or forced recovery raises the term to a value whose high bits are ledger time. Raft's own election rule then prefers the new history, and the
recovery's ID follows from the term. A replica whose commits the leader lacks is fenced, and keeps its files.

**Rejected.** A history ID in each message, with a restart of Raft at each change: running survivors must join without a restart. A first version marked a restored
disk with a provisional ballot. One restored replica then started a lossy history in a healthy shard, so the mark moved to the message trailer.

**Tests.** `a_replica_from_before_a_restore_is_fenced` (`cluster/fencing.rs`); `random_histories_keep_every_invariant` and `a_restored_minority_starts_no_history`
in the replication simulator.

**Cost.** After a recovery, `bulwark_ledger_term` is about 5e14, and each log ID takes 6 more bytes.
