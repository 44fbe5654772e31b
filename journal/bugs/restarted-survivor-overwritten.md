# LEDGER4: a restarted survivor of a rollback overwrote the only copy

**Found by** an independent model tester.

**Symptom.** Four disks were rolled back, and the fifth replica restarted. It was ready within a second, and had replaced its entries since its last snapshot.

**Cause.** A boot counted only the snapshot as committed, so the leader's entries contradicted nothing that the replica knew.

**Fix.** A boot counts every entry as committed that a later stored entry certifies. [Unique ballots](repeated-restore-restarts-epoch.md) cover the case in which the same leader wins again.

**Test.** `a_restarted_survivor_of_a_rollback_keeps_its_log`. It failed without the fix.

**Limit.** The commit of the log's last entries is on no disk. A rollback that loses only those, about 100 ms, is noticed by the agents and the workers alone.
The survivor's log then equals that of a leader that crashed before it sent its last entry, which must be overwritten, or every such crash would fence a replica. Storing the commit before each answer adds a round to every write,
and reaches only a majority, which the survivor need not be in. `a_restarted_survivor_of_a_rollback_keeps_its_last_entry` is an expected failure.

**Cost.** None.
