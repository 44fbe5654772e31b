# A leader excluded the follower that its commits needed

**Found by** an independent model tester.

**Symptom.** Two followers' disks stalled, and the shard served with the other three. One of those paused for 2.5 s, and the shard never served again.

**Cause.** A stalled follower still answers probes, so the leader saw one absent replica and excluded it. An exclusion holds before its commit. It could
not commit, and the readmission waits for that commit.

**Fix.** The leader appends an entry when an absence begins, and excludes the replica only once that entry is committed.

**Rejected.** Requiring recent acknowledgements from all three other followers: an idle shard has none, and one follower that restores a long snapshot
would prevent every exclusion.

**Tests.** `a_leader_does_not_exclude_the_follower_that_its_commits_need` in the replication simulator.

**Cost.** One empty entry for each absence. Two disks that stall after that entry count as failures during an exclusion, which still stop the shard.
