# A slot table with its history

## Problem

At 1ae7cd0 a shard passed keys to an added shard by a [forwarding rule](shard-growth.md) in its own log. A restore rolls that log back, and the shard then admits keys whose jobs
are elsewhere. So each rule was copied to its target, repaired every 5 s, ordered by index and time, polled from peers, and as a last resort inferred by hashing all of the target's jobs.
Six tests of that machinery were still expected to fail: a key got a second job after a restore with outdated topologies, after two restores, or with two inferred rules, and a restored job hid a later one.

## Options

All were judged on paper, and only the last was built.

| Option | Judgement |
|---|---|
| Route by the time at which a key was first used | Keys are opaque, and a retry does not carry that time. |
| A slot table without history | Two revisions create one key in two shards, and the new owner does not know the old keys. |
| Move the jobs with their slots | Cursors, totals and outboxes are per shard, and the import is again state that a restore rolls back. |
| Fixed partitions that move between hosts | A group offers its triples to one log, so a small cluster could not have enough partitions. |
| Adopt an existing cluster by treating every shard as a previous owner of every key | It needs no rule from the logs, but each new key then costs a lookup at every shard for ever, and any shard's outage stops all keys. |
| An append-only list of moves in the [signed record](cluster-record.md) | Chosen. A restored shard starts under a record that has every earlier move, and the target stores nothing about routing. |

A job ID still names its shard, in the released encoding. So the query budget's argument holds as before: a submitter that skips a lookup has two IDs, and pays two units.

## Why a key has one job

Take two submissions of one key that two shards admit, routed under revisions `a < b` of the key's last move. The later one has asked the earlier owner, which had logged `b` before it
answered. If the earlier job preceded that log entry, the answer had it. If it followed, the state machine refused it, since the key had moved after `a`.

## What was wrong first

- **Ownership alone is no fence.** If a slot goes from S to T and back, an agent with the first revision would duplicate T's job in S. A request therefore names the revision of the key's last move.
- **The revision of the sender's record is not that revision.** The record can change between the lookup and the submission, so the route carries its own.
- **The first hit is not the key's job.** A restore revives jobs that retention had deleted, so an agent that finds one asks the present owner too.
- **Nor is the newest owner's.** After S to T and back, a revived job in S would hide a later one in T. The later deadline decides. A job with a lost outcome ranks last: the copy of a
  leader that was cut off can hold a job that was never committed.
- **A move takes a source and a range, and not a set of slots.** An adopted rule selects keys by a hash, so it splits slots. "The keys that this source owns within this range" needs no slot to have one owner.
- **An adoption can read an outdated copy.** The rules are therefore ordinary moves, in an order that reproduces "first matching rule, hop by hop". Appending all of them again changes no key that was already right.

## Costs

- An added shard gets keys only after `authority rebalance`. At 1ae7cd0 that happened by itself.
- The retry of a key from before a move needs the present owner as well as the shard that has the job. At 1ae7cd0 it needed only the latter, which is how a revived job hid a later one.
- As before, a new key costs a lookup at each previous owner, until retention has emptied that owner. The lookups now run in parallel, so they take one round trip.

## What later changes can rely on

- A weight of 0 moves all of a shard's keys away, and slots may return to a former owner. The property test covers both.
- A key that is known to be newer than a revision needs no owner from before it: pass that revision to `route_key`.
- One rule assumes that slots do not return. A shard tells a contributor at once that a contribution to a moved key is unused, so that the repeated collection has its unit of budget.
  If the slot returned before that contribution's deadline, at most 62 s later, a dishonest submitter could still use it. So `authority rebalance` moves slots only to shards that have never had any.
  `retire-shard` does return slots. That is safe with batches, whose inputs are sealed for one batch of one shard and cannot be submitted again.
