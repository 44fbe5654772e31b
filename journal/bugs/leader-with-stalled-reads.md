# Hung disk reads at the leader stopped the shard (HANG9)

Found by an independent model tester.

**Symptom.** `pread` blocked below the leader's data directory while writes completed. All reads and new checks got 503, and the replica reported ready.

**Cause.** One thread serves all lookups of the terminal store, and only log writes were watched.

**Fix.** The store records the start of each lookup and bulk read. A replica with one that is over 750 ms old is not ready, and counts as slow in elections.
A leader hands over after a second of that, to a follower without one, by the [comparison of their health](unreachable-leader-keeps-leading.md).

**Tests.** `leader_with_a_stalled_read_hands_over_and_is_not_ready`, and `a_read_counts_until_it_ends`.

**Cost.** Two uncontended locks for each read of the trees. Reads of sealed inputs are not watched, since workers also ask other holders.
