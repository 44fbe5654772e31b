# A continuous archive

## Problem

A backup stopped a replica, so it was rare, and a restore lost everything after it.

## The archive

| Option | Judgement |
|---|---|
| A Raft learner | Rejected on paper. Exclusion, floors, incarnations and clock probes all assume five indexes, and the proof with them. The leader would also keep state for it. |
| Shipping a follower's log segments | They have uncommitted entries and truncations. Someone must still apply them, or retention deletes nothing and a restore replays years. |
| A sixth process with a replica's key | It could consent to a recovery, and supersede that replica. |
| A process with its own name that polls the leader for committed entries | Chosen. The leader keeps no state, and replication never sees it. It writes a replica's files, so `backup`, `consent` and `restore` needed no change. |

The lag is the age of the last *request* whose answer was complete and is on disk. The leader does a linearizable read first, so that bounds the loss without any wall clock.
The age of the last entry would have needed two clocks to agree, and a deposed leader would have kept it low.

An archive writes snapshots in the background, since one of a large store takes longer than the limit of 2 s.

A shard whose three disks were rolled back can reuse the archive's last position for another entry. So the request also has that entry's time, as a witness's does.

Under `shard_benchmark` at its capacity of 5,000 checks/s, on the replicas' four cores, the lag was 0.13 s in the median of 296 samples, and at most 0.28 s.

## Backups without a stop

| Option | Judgement |
|---|---|
| Ask the process to close its store, and link the files | It needs a control channel, and pauses the archive. |
| Copy the entries one by one into a new store | The same channel, and minutes of compaction |
| Copy changed files until a pass sees no change but the log's | Chosen. It needs nothing from the process or from the storage library's layout, so it works for replicas too. The existing verification reads the result. |

## A wrong guess

The first test of retention waited for the archive's tables to shrink, and timed out. Every table ends with the same marker key, so the last one is never dropped; replicas behave alike. The test now reads the store's index.
