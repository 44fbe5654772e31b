# LOSS16: clients never found the leader of a recovered shard

**Found by** two independent model testers.

**Symptom.** After a forced recovery or a restore with a replica missing, the replicas were ready, and every request still got 503.

**Cause.** A client follows the hint with the highest term. A dead replica's last hint had a higher term than the recovered shard.

**Fix.** A new history's terms exceed all former ones; see `former-replica-erases-restore.md`. The client is unchanged.

**Rejected.** Clearing a hint when its watch fails: running clients of b509b2b would not gain from it, and a former replica that still answers would keep its hint.

**Tests.** `a_replica_from_before_a_restore_is_fenced` (`cluster/fencing.rs`), which restarts no agent.

**Cost.** None beyond that of histories.
