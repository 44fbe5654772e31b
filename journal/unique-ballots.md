# No ballot is used twice

Raft's log matching assumes that a ballot has one history. After a rollback of three disks, the same replica can win the same term again. A survivor then finds its last log ID in the leader's log, and appends a foreign history to its own ([LEDGER5](bugs/repeated-restore-restarts-epoch.md)). Refusing a repeated restore removes one trigger, and not the cause.

| Option | Why not |
|---|---|
| Send the seed of the previous entry with each append | It misses purged entries and snapshots. |
| Keep each leader's first seed in the lineage | A new snapshot format, and the lineage in every append or probe. |
| Let each replica be a witness, as an archive is | The leader can answer only after the followers have acknowledged it. |
| Add a random number to the first term after a boot | It only makes a repeat unlikely, and soon reaches the bits that mark a recovery of 1ae7cd0. |
| **Derive the term from ledger time** | Chosen. |

A replica campaigns above 2^48 plus the ledger time, in milliseconds, at which it recovered. An election takes at least a millisecond, so no term is ahead of the time, and a rolled-back replica recovers later than every lost election. The offset is above the terms of 1ae7cd0's recoveries, and five times the sum fits the 53 bits of a JSON number.

Only uniqueness depends on the clocks. If three were far ahead once, terms count up by one until the time has caught up, as they always did before.

Clearing the bound once the replica has followed a leader would save an fsync in one failover. It was rejected, since that leader can be a paused survivor with an old ballot.

The change moved one simulated test onto a path that its checker misjudged: a second process of one replica won an election, and the checker did not count that process's disk toward the majority. It now counts either disk of that replica, once.
