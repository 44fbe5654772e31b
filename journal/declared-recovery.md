# A recovery is declared

## Problem

At 1ae7cd0, operators left marker files, and the replicas worked out among themselves whether a new history had begun, when, and whether it had lost anything. The answer was packed into the Raft term.
Five heuristics stood in for a cluster's name. Most of the journal's `bug-*force*`, `bug-*restore*` and `bug-*recovery*` files are cases of that negotiation: abandoned, pending, late and second recoveries.
Five expected failures were left: two processes with one key before the first snapshot, a foreign log without an origin, foreign data in a backup (LOSS3), an expired success (RESULT10) and a needless `recovery_id` (LOSS29).

## Decision

One procedure, in `docs/operators/recovery.md`. The copy is named before anything starts, so nothing is left to infer. `consensus` only compares an identity, and has one more rule for a floor.

| Question | Chosen | Rejected |
|---|---|---|
| How does the state machine learn of the epoch? | `restore` appends an entry with `StartEpoch` to the copy. Raft then applies it before any leader serves, and it clears the copy's exclusion like any entry. | A mark derived from the term: that is the packing again. A command that the first leader proposes: the entry that carries it would expire the live jobs first. |
| Which time has that entry? | The copy's, so that it expires nothing. The next entry sets `complete_since`. | The declaration's: a wrong clock at the authority would advance ledger time for good. |
| Are terms ordered across epochs? | No. A leader hint has the epoch. | A jump of the term: it needs a bound on terms that only lost replicas know, and logs of 1ae7cd0 give the high bits a meaning. |
| What does a consent name? | The copy's digest. It is refused if the replica's own log is longer, so three undamaged founders lose no committed entry. | The epoch alone: the authority could then choose any old backup. |
| Who verifies consents? | Each replica, under its installed topology, when it changes its epoch | Every holder of the record: keys rotate, so an old consent would make every later record invalid. |
| Is a recovery from three intact logs lossless? | It keeps every job, and loses the outcomes of the live ones like any other | Keeping the live jobs, as 1ae7cd0 did: a rolled-back disk looks intact (`bugs/restore-expires-success.md`). After a manual procedure they could only expire. |

## Starting with three replicas

A shard that has lost two machines must start with three, which no earlier rule permits.

My first rule was "a majority of disks that are restored and unused". It breaks the tolerance of two rollbacks: A, B and C serve, D is restored and never started, and A and B return to their restored state.
A, B and D then start the epoch a second time. Naming the three founders in the declaration is not enough either: with all five running, the other four can elect while founder C only answers probes.
A marker that lasts one boot would make each early restart need a new declaration.

So no other replica takes a floor until all founders have stored a ballot of the first election. `docs/internals/replication.md` has the proof.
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

## What stays of 1ae7cd0

`released_recovery.rs` and `replay_recovery` read the packed terms, because a log can hold a recovery after its last snapshot. `identity.v1` is read by `authority adopt` only, before the cluster has an ID.

Timelines that 1ae7cd0 abandoned are all epoch 0, and the first version called their backups unrecognizable. That was wrong: its snapshots list each leader's first entry, and each of its recoveries raised the term's high bits.
So adoption records the last kept entry and the next term of each recovery, and `check_copy` refuses a copy that ends between them. Refusing every older term was rejected, since that includes the restored backup.
`a_backup_that_a_released_restore_abandoned_is_refused` uses three backups that 1ae7cd0 wrote, and failed without the fix.
Earlier releases stored no such list. After a snapshot, their logs no longer show where a restore branched, so that stays a limit.

## A witness that returns after the recovery

`start_epoch` discarded the resumed decisions of the banks that had not reported, and the leader ignored a seen entry of a former epoch. So a bank whose agents were down got the expiry of a job whose success it had.
`a_witness_that_returns_after_the_recovery_gets_no_second_result` received that callback before the fix.

Now each bank keeps its resumed decisions of former epochs until they are pruned. If the log lacks an agent's entry of a former epoch, the leader logs `LoseFormerOutcomes` before it answers. That loses the decisions
of the bank's jobs that were live at the entry's time. The first design lost every decision after that time. It was wrong: after two ordinary restores, an agent that was down for both would lose those of the epoch between them.
A lying bank gains what it gained before: refunds of its own jobs that were live across an outage, and only after a declared recovery.

The attempt to prove the rest impossible found four more ways to the same expiry, all by reading:

| Gap | Fix | Cost |
|---|---|---|
| The agent wrote its entry every 100 ms without an fsync, "since a lost one only weakens the check". An agent that crashes with the shard then forgets exactly the entries of its last results. | An fsync before a terminal state leaves the agent. Concurrent responses share it. | One `fdatasync` of an overwritten block before each page of callbacks. Its effect on p99 is not measured. |
| Later changes of leader pushed a decision out of the list of 16,384 while its bank was down | A decision with a pending callback stays | The outbox bounds the list |
| A second recovery, from a copy that predates the report, undid the report after the agent had replaced its entry | The agent keeps and names one entry for each epoch, so it reports again | About 15 bytes in each request for each recovery |
| A lost entry in the millisecond of the last kept one went unnoticed if the same ballot won again | A term gap has the last kept index, and a response names the index and the time of one entry | None |

Storing a time ahead of the entries would take the fsync off the callback's path. It was rejected: after an ordinary power failure, that time lies in a term gap, and would stop the bank for a loss that never happened.
An agent that cannot write the file logs a warning and delivers, since a full disk is far likelier than three rollbacks.

### What no design can fix

The bank has the result, but no agent that runs knows a lost entry: the file is gone or was never written, or its agent A is down and sibling B saw nothing.

1. Job J is live when three disks are copied. J succeeds, and A delivers that. All replicas stop, and the three disks return to their copies. The other two are lost.
2. J is live when all replicas stop, at the moment of those copies. The other two disks are lost, which the assumptions allow.

The shard restarts after J's deadline. Every disk and every message of the shard and of the bank's running agents is the same in both. In history 2, P1 and P2 require J's expiry and its callback, without waiting for A,
which may never return. So history 1 gets them too.

Another bank's report does not separate them: in history 2 a lying bank sends the same one, and would cancel honest banks' outcomes. Losing every resumed decision at every recovery does not either, since B delivers the expiry
before anyone declares one.

A later review found that this argument overlooks the workers, and [repaired it](bugs/rollback-gives-success-and-expiry.md). A recovery from intact logs now [keeps the live jobs](bugs/intact-recovery-loses-live-jobs.md).
