# Review of shard removal, the archive, statements and tokens

**Problem.** These features had only their authors' tests. A model that wrote none of them ran a debug build of bc98d605 on real processes, with the manual's commands. It read the source to choose cases.
The processes shared four busy cores, so lateness was not judged.

## What ran

| Case | Check | Result |
|---|---|---|
| Three shards shrink to one, in three runs. Each step is followed by killing or pausing replicas of both shards. Random kills, pauses, cuts, wipes and rollbacks continue, with holds and book switches. | A recorder's checker of every promise, over keys, feeds, accounts, callbacks, verdicts and budgets | 7,145 jobs under about 110 faults. No loss, second result or wrong fee. The second run found the holds below. Four `budget_exhausted` answers came with a unit left, which a fence allows. |
| A heir loses all five disks under load, after `retire-shard` or after `remove-shard`, and is restored from its archive | Each job from before the announced time, its key, its callback and its approved hold | Three restores kept all. The announced time was 0.03 to 0.10 s before the loss. |
| 54 backups of running replicas and archives, while processes are killed | `backup` verifies its copy, and `inspect` accepts it | All usable |
| 800 statements of random periods that end on or next to a decision, across restores and removals | Equal to the export's sums | All equal. No bank had a full block of 2,048 entries. |
| Four scoped tokens and a wrong one on 25 routes, a revocation, four invalid entries | The manual's table, and no token in the log | All right. An invalid entry leaves the former tokens in force and the agent ready; only the log says so. |
| A shard is recovered from an old backup, and then retired and removed | Lost jobs stay lost, and totals do not change | Right |
| With the first finding's fix: two removals under faults and a retention of 4 s | The recorder's checker | 441 jobs, no violation |
| With that fix: 8,920 checks of one bank, 62 backups, a removal, and a restore of the heir from its archive | As above. The statements now span full blocks. | All right. Six jobs from the announced time on were lost. |

## Findings

**A recovery between the import and the removal charged 45 keys twice.** The retired shard was restored from an old backup after its heir had imported it. 45 jobs read 404 and one 410, and the banks' retries got new jobs.
`remove-shard` then brought back all 46 from the abandoned epoch, with their fees, and `recovery_id` vanished from the accounts. The heir restarted only an *unfinished* import after a recovery.
With the fix 77eba07b, which ties each import to its source's epoch, the same steps left all 53 lost jobs absent, and the totals and `recovery_id` unchanged.

**A retirement kept the holds of checks that were never saved.** Twelve checks with holds waited for paused banks, and their agent was killed. After `retire-shard` and a restart, five holds stayed `pending` with no job.
Without the retirement none did. They decline other checks until they expire or are deleted. The agent treated a retired shard as one that may have forgotten jobs.

**An archive could exit twice after a recovery**, in three of five cases. It exited before it had stored the record that it got from a peer, so its next start had the former one.

## A wrong guess

The import does not repeat the guard with which retention moves a withdrawn entry, so that entry seemed able to hide a newer job of its key. Three runs with a retention of 20 s found every newer job by its key.

## Not tested

Adding a shard after a removal, the archive after a silent rollback, stores that are large enough to compact during a backup, and an import that lasts more than a few seconds.
