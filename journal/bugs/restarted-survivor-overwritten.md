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

**Review of the limit**, by a model that had not written it. It holds: the survivor's disk and the leader's messages are the same as after a leader's crash, and fencing in both would cost a replica at most failovers. Three ways around it were examined on paper.

| Option | Why not |
|---|---|
| The leader tells the survivor which entry a witness has reported | A lying bank could then fence each replica that has an uncommitted entry. With workers' reports alone it is safe, but helps only if a worker has seen one of those last entries, and the survivor starts after the report. |
| Store the commit index lazily | The next entry already does, within 100 ms. Any delay leaves the same window. |
| Keep a copy of every truncated entry | No recovery could start from it, since the snapshot and the terminal store move on. It would keep jobs beyond their retention. |

The simulator's `--retention` now has such a rollback, and finds the fixed part with `tests/mutations/overwrite-restarted-survivor.patch`.
