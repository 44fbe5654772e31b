# The promise check after batches, holds, declared recoveries and shard removal

## Problem

Batches replaced the path of every check, and holds, declared recoveries, the archive and the removal of a shard are new. A model that had written none of it
listed what the manual promises, recorded what clients send and get while processes fail under load, and checked each record. The result is model-reviewed.
Its recorder follows [the first check's design](promise-check.md), shares no code with the product, and is not in this repository.

## The promises, and how a record shows them

| Promise | Check |
|---|---|
| P1, P2, P7 | A job that was once seen stays, under one key, with one terminal document. No read is older than an earlier response or callback. A request with a 4xx saved nothing. |
| P3 | No result is decided after the cut-off, and no request after the deadline finds a live job or a held fee. |
| P4 | Each job has a signed callback, always with one body, unless the request turned it off. |
| P5, P10 | Each receipt's signature and four commitments, recomputed from the manual. No signature repeats a nonce. |
| P6 | No file or log has a borrower ID, a hold's ID, a reference or a marked amount. No budget gives more verdicts than its limit, and each contribution has an audit line. |
| P9 | Accounts, statements, listings and feeds agree with the jobs. |
| P11, joint checks, payoffs, the grid | Each application is within a cent of every limit, and each new book changes every amount. The verdict must equal the formula over books that were current. |
| Holds | Each verdict and each listing lies between the holds that must count and those that may. Of two racing applications, one counts the other. A funded hold or its loan counts once. |
| Recoveries | Only jobs from the announced time on are lost, and they have no fee. A recovery from the longest log gives 410 and never 404. Every approved hold stays, unless the bank has accepted a loss. |
| Reviews | `bulwark batch`, killed and resumed, has one result and one fee for each row. |
| No bank stays missing | After the last fault every process becomes ready, and each agent gets complete verdicts, also with every first agent stopped. |

The checker rejected all of 39 errors that were planted in two records, ten of them about recoveries.

## Scenarios

Each has 1 to 3 shards, 3 to 6 banks with 1 to 3 agents, tens of submissions per second, and one to three sequences of faults.

| Kind | Faults and steps |
|---|---|
| Random faults | Kills, pauses, cuts in one or both directions, lost and older disks, slow and failing `fsync`, clock steps, failing webhooks, and books that are switched, renamed or truncated. Also with retention, lost leases, handovers, and issued keys during a shard's outage. |
| Holds | Restarts, cuts and shard outages, while `data/holds` alone is deleted, corrupted or replaced by an older copy. The journal's own catch-up could otherwise hide a missing hold. |
| Recoveries | From the longest log, an older backup or the archive; of all shards at once; after a silent rollback; with a lost fence; with a bank's files lost too |
| Growth | Adding, removing and giving up a shard, in chains with recoveries |

| Builds | Runs | Submissions | Jobs | Approved checks with a hold | Faults | Recoveries | Shards added, removed, given up |
|---|---|---|---|---|---|---|---|
| 2d4df0be to e0d68da4, and one from just before | 53 | 175,819 | 72,818 | 6,060 | 826 | 67 | 8, 13, 11 |
| 52bc61ae, the last | 23 | 72,033 | 35,974 | 2,761 | 361 | 14 | 2, 4, 3 |

No run showed a job lost outside a recovery's announcement, a second result, a wrong fee, a wrong receipt, a leak, or a bank that stayed missing.
**On 52bc61ae, no verdict omitted a hold, and 2 of the 23 runs failed** on [claims that count too long](#open-on-the-last-build). Its 19 scenarios take 197 s side by side on 32 cores.

## Findings

### Giving up a shard lost approved holds

**Complete verdicts approved a borrower beside an approved hold**, and every agent was ready. A claim is in two shards, but a recovery did not restore the second copy, and a removal can unite both.
A forced removal of the remaining shard then left the claim only in the agents' files, and a later join trusted the heir.

| History | Verdicts that omit a hold |
|---|---|
| Two shards and one agent. Restore shard 1 from a backup, give up shard 0, and delete `data/holds`. | 7 |
| Three shards and two agents, of which one is down. Remove shard 1 into shard 0, give up shard 0, and start that agent. No agent loses a file. | 7 |
| Three shards and random faults. Remove a shard, restore its heir, and give up the third. | 6 |

Reading the code suggested the first two. The first run of that history passed, because no hold that it kept was in the 5 s between the backup and the restore. So a step now places 16 holds there.
d9551374 [fixes it](bugs/single-copy-misses-hold.md), and all three scenarios pass since, as do three that were written against the fix.

### Claims that count too long

These can only decline.

| Seen | Now |
|---|---|
| A check with a hold and a timeout of 250 ms got 429 while its shard was recovered. Its claim stayed until its expiry, in two runs. | Fixed in dbcb882b. The race is rare, so the passing runs since then prove less than the fix's test does. |
| A check that got 503 at the start of an outage keeps its claim after the recovery, even if its retry is declined. Three recoveries left 16 such holds. | The agent cannot know that it had no job. [Holds](../docs/banks/holds.md#what-a-hold-counts) tells the bank to delete them. |
| An agent with an empty file listed 11 declined claims once, because its lookups failed while a shard was removed. | A [documented limit](../docs/banks/holds.md#limits) |

Since then, the checker reports the last two without failing a run.

### Open on the last build

Both can only decline. The causes come from the records and the code, and no test confirms them.

| Seen | Likely cause |
|---|---|
| Two agents were cut from each other for 6 s, and the replicas were paused briefly. Two checks with holds got 429 at one agent. Its sibling listed their claims for 3 s more, until their deadlines, although a 4xx should end a claim. | The refusal reached neither the sibling nor the shards: `release_refused_claim` answers after a failed replication too. |
| An agent was paused during a shard's recovery. A check that was sent 2 s after the recovery got 503, and its retry was declined. The first claim stayed, and a verdict counted it 49 s later. | The agent placed the claim under the former recovery ID, so nothing proves that it has no job. The manual names only requests from the time of the shard's loss. `DELETE /v1/holds/{id}` ends it. |

### Wrong alarms

| Alarm | Cause |
|---|---|
| A deleted hold is listed again | The repeat of a saved key adds a claim until its answer. The checker now allows that interval. |
| Retention removes undelivered jobs | They had `"callback": false`, which the checker's rule lacked. |
| No process is ready, and no check is complete, in three runs at once | Other work starved the host, at a load average of 390. The same scenarios passed later, with other seeds for two of them. |
| A cluster does not start, in two runs | Eight clusters started together on six cores. |
| `retire-shard` refuses while agents are down, in two runs | It does so by design, once a new leader has never heard of them. Those scenarios now pass `--force`. |

## Not covered

- **P8.** These were development builds on a shared host, so lateness and 429s were only reported.
- PostgreSQL books, upgrades, rotations, a lost root secret, scoped tokens, and adding or removing a bank, an agent or a group.
- Holds with retention, full tables of holds, and claims older than a few minutes.
- A power loss: a killed process keeps its unsynced writes. Blocked `fsync` calls stand in for it.
- More than six banks, and more than one machine.
- During a run with recoveries, accounts are compared only after the last one, and query budgets are too large to be exhausted.
