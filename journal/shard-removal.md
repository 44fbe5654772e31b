# Removing a shard

A job's ID names its shard, a cursor counts that shard's entries, and each bank's fences and holds need *every* shard. All of that has to survive the shard's processes.

## Options for the jobs

| Option | Why not |
|---|---|
| Take the slots away, and wait for retention | The default retention is forever, and fences would need the shard meanwhile |
| Move the replicas to the other shards' machines | Five processes and every agent's polls remain |
| Append the jobs to the heir's own sequence | Every old cursor would list them again, and a period is found by a binary search over times that must not decrease |
| Copy the store's files | Each replica would need its own consistent copy, and so would snapshots, backups and archives |

So the jobs go through the heir's log, as ordinary terminal entries whose bank sequence numbers have a *base* in the top 16 bits. The store, snapshots, backups and archives needed no change. A read by job ID or key
needs none either, since those IDs are unique. Listings, accounts and statements name the removed shard, which keeps its position in the cursor and its recovery ID. A heir that leaves passes on its imports under new bases.

The source is *sealed* first, so that any of its leaders builds the same pages, and the heir logs its cursor. If the source is recovered [before its removal](bugs/removal-revives-lost-jobs.md), the import starts again under a new base, and the abandoned entries count as pruned.

## Options for the registers

The first design had agents drop the shard when their record shows its removal. But two agents learn that at different times. One could lower its row in the heir while it still relied on a grant of the removed shard,
and the other would then fence it through the heir alone. So the heir's register itself names the retired shard, from the entry that merges the rows: no agent can lower a merged row without reading that. The
agent then drops all of its grants, since a fence that lacked only the retired shard would otherwise become complete. The journal's model has this step.

## What the first version got wrong

A heir that lacked a removed shard gave up its jobs as soon as it had the record. So the authority's signature alone could lose data, which no other change can. It now waits for three installations, and goes on importing meanwhile.

The process tests import a few hundred jobs. The rate of 10,000 jobs/s is a limit that the page interval sets, and no large import has been timed.

## What is not transferred

The shard's records of books are dropped, since a switch has needed every shard. Its counters in `/v1/cluster` are dropped too. Agents ask the heir about keys of the former slots
[until it has none of the imported jobs](bugs/removal-leaves-lookups-and-drops-counters.md).
