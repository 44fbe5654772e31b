# LOSS3: one replica on another shard's directory overwrote all five

**Found by** two independent model testers.

**Symptom.** A replica was restarted on the data directory of another shard, whose log had a higher term. It was elected and installed its snapshot on the four
intact replicas. Acknowledged jobs read as 404, and no `recovery_id` appeared.

**Cause.** Nothing on the disk or in a peer message named a cluster or a shard. `ledger backup` labelled a copy by the configuration, and `restore` trusted that label.

**Fix.** `raft/identity.v1` names the shard and lists public keys of the cluster; `node`, `backup` and `restore` check it. A directory without the file is judged by
the groups in its snapshot, and claimed only after its peers have accepted it. Peers also compare the seed of their first entry, and a running majority fences a
booting replica whose commits it does not know. A shard that b509b2b created has no such seed, so peers also compare the key of the first group in their
states, which never changes. Without that, a restart of all five accepted another cluster's directory.

**Rejected.** A cluster ID in the topology: existing clusters have none, and b509b2b refuses unknown fields. The CA as the ID: it rotates. Writing the file at boot: a
wrong mount during the upgrade would have claimed another cluster's directory.

**Tests.** `data_of_another_shard_or_cluster_is_refused` (`cluster/fencing.rs`); `a_disk_of_another_shard_is_fenced` and
`a_running_majority_contradicts_a_foreign_disk_without_an_origin` in the replication simulator;
`a_directory_of_another_cluster_is_fenced_without_an_origin` (`ledger/tests/shard/recovery.rs`).

**Cost.** One small file, and about 20 bytes in each peer message.

**During the upgrade.** A replica that still runs b509b2b sends neither a seed nor a key. If it had a longer foreign log and all five restarted, the upgraded ones took its snapshot.
They now compare the snapshot's first group key with their own, and the shard waits until that directory is replaced. Such a leader also fenced intact replicas, whose
`/readyz` then advised emptying them; that now needs a commit under its ballot. That first attempt still lost jobs in 2 of 10 runs, since Raft truncates a log
while the leader searches for a common entry. A follower now reports such a conflict without truncating. The tests are
`upgraded_replicas_refuse_the_foreign_log_of_a_replica_of_the_previous_release` (`cluster/upgrade/replicas.rs`) and
`a_leader_of_an_earlier_release_fences_a_follower_only_after_its_own_commit`. A snapshot without that key is refused too (`a_snapshot_without_the_first_group_key_is_refused`).

**Open.** A foreign log that sends entries and no snapshot is accepted if all five restart: it has the same leader and term at the same index, or the others have no snapshot either.
Its messages then equal those of a replica of b509b2b with this shard's longest log, which P1 requires the others to follow.
`a_foreign_disk_without_an_origin_replaces_no_log_when_all_replicas_restart` is expected to fail.

**No fix possible offline.** What b509b2b stored has bank numbers, group numbers and group keys. The topology has no group key, and two clusters can have the same numbers.
A sealed input has only MACs for workers, and the IDs and commitments of a job need its bank's secret. A replica's configuration therefore verifies no byte of that data.
The configured data directory is no reference either: the systemd unit passes another. An attempt refused every directory without `identity.v1`.
It passed the test below, but also refused the cluster's own data of b509b2b (`a_backup_reports_the_time_of_its_contents`), and was undone.
So `ledger backup` and `restore` cannot tell another cluster's copy of the same shard, and five restores of it agree with each other.
`ledger_data_of_an_earlier_release_is_refused_in_another_cluster` shows that, and is expected to fail.

**After 1ae7cd0.** `declared-recovery.md` settles what this entry left open, and `test-successors-recovery.md` names the tests.
