# A recovery is declared

## Problem

At 1ae7cd0, operators left marker files, and the replicas worked out among themselves whether a new history had begun, when, and whether it had lost anything. The answer was packed into the Raft term.
Five heuristics stood in for a cluster's name. Most of the journal's `bug-*force*`, `bug-*restore*` and `bug-*recovery*` files are cases of that negotiation: abandoned, pending, late and second recoveries.
Five expected failures were left: two processes with one key before the first snapshot, a foreign log without an origin, foreign data in a backup (LOSS3), an expired success (RESULT10) and a needless `recovery_id` (LOSS29).

## Decision

One procedure, in `docs/recovery.md`. The copy is named before anything starts, so nothing is left to infer. `consensus` only compares an identity, and has one more rule for a floor.

| Question | Chosen | Rejected |
|---|---|---|
| How does the state machine learn of the epoch? | `restore` appends an entry with `StartEpoch` to the copy. Raft then applies it before any leader serves, and it clears the copy's exclusion like any entry. | A mark derived from the term: that is the packing again. A command that the first leader proposes: the entry that carries it would expire the live jobs first. |
| Which time has that entry? | The copy's, so that it expires nothing. The next entry sets `complete_since`. | The declaration's: a wrong clock at the authority would advance ledger time for good. |
| Are terms ordered across epochs? | No. A leader hint has the epoch. | A jump of the term: it needs a bound on terms that only lost replicas know, and logs of 1ae7cd0 give the high bits a meaning. |
| What does a consent name? | The copy's digest. It is refused if the replica's own log is longer, so three undamaged founders lose no committed entry. | The epoch alone: the authority could then choose any old backup. |
| Who verifies consents? | Each replica, under its installed topology, when it changes its epoch | Every holder of the record: keys rotate, so an old consent would make every later record invalid. |
| Is a recovery from three intact logs lossless? | It keeps every job, and loses the outcomes of the live ones like any other | Keeping the live jobs, as 1ae7cd0 did: a rolled-back disk looks intact (`bug-restore-expires-success.md`). After a manual procedure they could only expire. |

## Starting with three replicas

A shard that has lost two machines must start with three, which no earlier rule permits.

My first rule was "a majority of disks that are restored and unused". It breaks the tolerance of two rollbacks: A, B and C serve, D is restored and never started, and A and B return to their restored state.
A, B and D then start the epoch a second time. Naming the three founders in the declaration is not enough either: with all five running, the other four can elect while founder C only answers probes.
A marker that lasts one boot would make each early restart need a new declaration.

So no other replica takes a floor until all founders have stored a ballot of the first election. `docs/replication.md` has the proof.
`two_founders_that_return_to_their_restored_disks_lose_nothing` runs the second counterexample, and `tests/mutations/elect-without-founder.patch` removes the restriction.

## Lost outcomes

A lost job is an ordinary terminal entry, whose number is in its bank's `lost_sequences`. So its key, retention and transfer between replicas need no code. A decision that no later entry certifies is already
in the store, which a new `JobState` could not have covered. A state of b509b2b lists no uncertified decisions, so the uncertified entries of such a copy are dropped. Listing them under the old rules too
was tried first: a replayed log then no longer gave the released snapshots.

The cost: a decision in the last tick before a crash of all replicas reads as 410, although its bank may have the result. That bank keeps its receipt, and pays nothing.

## Three rolled-back disks

Nothing inside the shard can show that loss, so agents name the newest entry that they have seen. Two things were not in the first plan.

- The shard can elect the same ballot again and pass the lost index. So the leader logs the report, and refuses that entry from then on.
- By the time the agent reports, the shard has expired the jobs that were live on the rolled-back disks. A recovery from that state would deliver the expiries after all. So the state lists its last 16,384 decisions of jobs
  that were live across an outage, and the next epoch loses those of each reporting bank. Losing them at the report was rejected: a lying bank would get refunds after every failover. As it is, it gains them only if operators declare a recovery.

What remains needs more faults than the assumptions allow, and no agent that has seen the lost entries: an agent that stays down from the rollback until the recovery reports nothing. An agent writes its entry
every 100 ms without an fsync, since a lost one only weakens the check.

## What stays of 1ae7cd0

`released_recovery.rs` and `replay_recovery` read the packed terms, because a log can hold a recovery after its last snapshot. `identity.v1` is read by `authority adopt` only, before the cluster has an ID.

Timelines that 1ae7cd0 abandoned are all epoch 0, and the first version called their backups unrecognizable. That was wrong: its snapshots list each leader's first entry, and each of its recoveries raised the term's high bits.
So adoption records the last kept entry and the next term of each recovery, and `check_copy` refuses a copy that ends between them. Refusing every older term was rejected, since that includes the restored backup.
`a_backup_that_a_released_restore_abandoned_is_refused` uses three backups that 1ae7cd0 wrote, and failed without the fix.
Earlier releases stored no such list. After a snapshot, their logs no longer show where a restore branched, so that stays a limit.

## Open: a witness that returns after the recovery

This is fixable, and neither built nor tested. `start_epoch` discards the resumed decisions of the banks that have not reported, and the leader ignores a seen entry of a former epoch. The design:

1. `start_epoch` keeps those decisions, with their epoch. That changes the stored state.
2. The leader checks a seen entry of a former epoch against the copy's history, before it serves that agent or gives it a callback.
3. If the copy lacks the entry, it logs a command that loses that bank's kept decisions from after the entry's time. An ordinary backup has none that late.

Losing every bank's resumed decisions at one bank's report takes one line, and was rejected: a lying bank could then cancel other banks' outcomes, and it does nothing if only a fenced replica showed the rollback.
