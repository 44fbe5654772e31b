# LOSS8: a replaced replica counted beside its replacement

**Found by** an independent model tester.

**Symptom.** A hung replica was replaced and later resumed. A leader without the revision committed with it and one other replica. The replacement and the remaining
two then elected without those entries, and three charged jobs read as 404.

**Cause.** Quorums count indexes, and each replica mapped an index to a process by its own topology file.

**Fix.** Each message carries the newest membership that its sender knows. A replica refuses a sender that may still count a replaced key, and adopts a newer
membership from any message. A leader ends a ballot that the replaced process has answered. `docs/internals/replication.md` has the argument.

**Rejected.** Comparing revision numbers: every unrelated revision would split the shard. Refusing without adopting: with two of four replicas on each revision, the
older two can have the longer logs, and nobody wins.

**Tests.** `a_replaced_replica_completes_no_majority` and `a_leader_discards_the_acknowledgement_of_a_replaced_replica` in the replication simulator.

**Cost.** About 45 bytes in each peer message, and usually one election for each replacement. A b509b2b replica sends no membership, so the protection starts when all five are upgraded.

## Two machines with one key

**Symptom.** A copy of a running replica, started without `replace`, gave one index two votes, and both sides of a partition committed.

**Cause.** Recovery assumed that a replica's earlier boot had ended before the poll.

**Fix.** Boots are ordered by an incarnation, and each message carries the highest known one of every index, so a restarted peer learns the order in its own poll.
Nobody counts a superseded process. The epochs keep an unpolled candidate from counting it. The wall clock only proposes the order: a superseded process that two peers
probe takes a higher incarnation and a new floor.

**Rejected.** A permanent fence: after a clock step, a dead boot would fence its successor, and an unreachable copy would fence the real replica.

**Tests.** `two_processes_with_one_key_complete_no_two_majorities`, `a_superseded_process_completes_no_majority_after_its_peers_restart` and
`the_process_that_the_peers_call_supersedes_its_copy` in the replication simulator.

**Cost.** 46 bytes in each peer message. A boot whose wall clock is before the previous boot's waits for two peers' probes. A copy of the leader causes an election.

## A restart of all peers

**Symptom.** In the simulator, the newer process was paused while the four peers restarted and polled the older one. That one acknowledged a write. The newer one then
returned without a new poll, and replaced the entry with two other peers.

**Cause.** Incarnations were only in memory.

**Fix.** Each replica writes them to `raft/incarnations.v1` whenever one is superseded, and after a restart at every change: an independent model tester lost a job
when restarted peers had never known the older process (`restarted_replicas_store_the_first_incarnation_of_each_peer`). A disk without a snapshot names no origin, so its file is not read: the first attempt
did, and a foreign disk then superseded all four peers. An unreadable file counts as missing (`an_unreadable_file_counts_as_missing`).
So did a disk from before a restore, as that tester found. A boot now adopts the file just before its floor, and only if no peer is in a later history
(`a_former_disk_supersedes_no_replica_of_a_restored_shard`).

The next independent model tester found two outages in that rule, both after earlier boots with fast clocks. The file was not rewritten, so the former disk's
second boot adopted it under the raised ballot. And in a forced recovery the adoption came after two empty replicas had spent their commands, and superseded both.
A boot now adopts the file as soon as a majority answers (`stored_incarnations_cancel_no_forced_recovery`), and rewrites it when it discards it. Only a floor
discards it, because one peer's later ballot can be of an abandoned recovery.

**Test.** `a_copy_completes_no_majority_after_all_its_peers_restart`.

**Cost.** One small write at every replica for each boot of any.

**Limit.** The newer process is still forgotten if all peers that know it restart before their first snapshot or before that write ends. Replicas of b509b2b count both
processes, which no new code can prevent. `a_copy_completes_no_majority_before_the_first_snapshot` is expected to fail.

**After 1ae7cd0.** `declared-recovery.md` settles what this entry left open, and `test-successors-recovery.md` names the tests.
