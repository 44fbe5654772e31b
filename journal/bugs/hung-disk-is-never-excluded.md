# A replica with a hung disk blocked the restarts of others

STALL4. Found by an independent model tester.

**Symptom.** One follower's fsyncs blocked. After two others restarted, four healthy replicas served nothing.

**Cause.** That replica refused the probes of new boots, since it could not store their incarnations. It answered the leader's, and so was not excluded.

**First fix, replaced.** The leader excluded a replica whose write had taken over 2 s. A second independent model tester showed the cost: if two others crashed before its readmission, the shard [waited for one of them](excluded-replica-blocks-majority.md), where 28eb9ef9 served once the disk returned.
Two restarts in the first 3.5 s also still waited for the disk.

**Fix.** The replica's memory has all that a poll needs. It answers every probe within a heartbeat interval, and says whether it has stored the prober's incarnation. A poll counts an answer without that only beside three with it, so the replica learns the incarnation again at its next boot.
[The proof](../../docs/internals/replication.md#proof) has that step. The exclusion of a hung disk and its field in each message are deleted. The replica acknowledges nothing, does not campaign and is not ready, as before.

**Tests.** `four_replicas_restart_beside_one_with_a_hung_disk` replaces the test that required the exclusion. It also restarts the leader, up to four replicas, and at once.
`a_replica_whose_disk_has_hung_completes_a_majority_afterwards` is the regression, and `a_recovery_needs_three_peers_that_store_its_incarnation` the condition.

**Cost.** If the hung replica is stopped, its exclusion takes the usual 2 s, and two restarts within that time wait for it.

With the new timing, seed 15 of `random_absences_keep_every_invariant` filled a disk during a replica's boot. The start failed, as it must, and the simulator took that for a violation. It now treats it like a running replica's stop on a full disk.
A variant that answered probes without any wait gave a second election in one run of `a_leader_with_a_full_link_is_replaced_although_one_follower_is_as_slow`. Its cause was not traced.

Seeds 20 to 219 of the four random replication tests ran afterwards. Four seeds overflowed a subtraction, since the simulator reset its count of sent bytes when it healed the links. A process's count never decreases, and the model's no longer does. They then passed.

A further independent model tester found a regression of that change. The hung replica counted as present, so a pause of 3 s excluded a healthy one, and the next crash stopped the shard.
Each message again says whether its sender's disk has hung, and no exclusion starts while one has. The test is `no_replica_is_excluded_beside_one_with_a_hung_disk`, which was not run without the fix.
