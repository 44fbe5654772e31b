# A restored leader with an old topology did not read its forwarding rule back

**Found by** a model's review of how two copies of rules can get one index, and by an independent model tester, who got two jobs and two fees for every forwarded key, also after a forced recovery.

**How it showed.** Shard 0 was restored from a backup older than shard 1, and four replicas had the backup's `topology.json`. A lookup of a key whose job
is in shard 1 was answered by shard 0 alone, so the key counted as free.

**Cause.** The leader asks the later shards of its own topology for [their copies](restore-loses-forwarding-rule.md). It had none, and logged that no rule was lost.

**Fix.** Until that entry, the leader asks its peers for their later shards. If one has a shard that it lacks, it serves no check, and hands over to that peer.

**Test.** `a_restored_leader_whose_topology_lacks_the_added_shard_gives_no_key_a_second_job` in `crates/bulwark/tests/cluster/growth.rs`.

**Cost.** One request between replicas in wire version 5. A silent replica can delay the first check after a recovery by 1 s.

**A silent peer.** A model tester paused the only replica with the revision, and the entry was logged without it. A leader that has no shard to ask now serves
without logging the entry, and keeps polling until all peers answer (`a_late_replica_with_the_added_shard_restores_the_forwarding_rule`). A shard that is added
meanwhile may be a lost target, so checks get 503 until it runs.

**What remains.** While no replica that answers has the revision, nothing in the shard shows that a later one exists, and a retried key gets a second job.
Waiting for every peer would stop a recovery by three replicas. A leader that asks one later shard still logs the entry if only a silent peer has another.
`a_restored_shard_whose_topologies_all_lack_the_added_shard_takes_no_key_for_free` is expected to fail. The review found no other way for two logged rules to get
one index: a lock covers each copy and its entry, and a new leader answers no request before its first commit.

Another model tester reproduced the 503 for an added shard, which is a regression: `a_shard_that_has_recovered_without_a_replica_serves_while_another_is_added` is expected to fail.
The change stays, since it ends wrong answers and that outage ends when the new shard starts.
