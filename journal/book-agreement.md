# Agents agree on a book by `as_of`

## Problem

At 1ae7cd0 a bank's agents ordered books by modification time, told each other, and contributed under a 4 s lease from any sibling or any shard. Three reproductions each got a signed approval for a debtor after
`book switch` had succeeded:

| Trigger | Cause |
|---|---|
| One host's clock is 10 minutes ahead | The receiver dropped the stamp, and the sender took any answer for delivery |
| A partition leaves each agent with another shard | Any shard renewed the lease, and any shard completed the switch |
| An agent returns with an empty disk and a new copy of an old book | The copy had the newest modification time |

## Options

| Option | Decision |
|---|---|
| A lease from the job's own shard | Rejected. It depends on clock rates, each switch waits it out, and a submitter can still hold a sealed position for up to 60 s. |
| One shard holds every bank's record | Rejected: its outage would stop all lending. |
| The contributor signs its `as_of` for the ledger | Rejected: 60 signatures and verifications for each check. |
| The claim is part of the sealed position | Chosen. The workers' MACs cover it, and the replicas derive the manifest from the stored bytes. It costs 15 bytes for each position, 3% of a lease, and no further public-key operation. |

Logging 60 claims would multiply a job's log entry several times. So the leader checks them, and logs only the time of the state that it checked. The state machine refuses the job if a
contributor's record has changed since, and only the second proposal logs the claims. A counter alone would let 60 banks that switch at one hour fail a job repeatedly.

The digest covers `as_of`, so the ledger cannot see that a book is unchanged. An agent with the same rows computes the digest for the newest `as_of`, and claims that.
The former XOR mask would have shown the difference of two digests with one `as_of`.

An agent keeps one long poll open at each shard. So a sibling hears of a switch when a submitter hears of the refusal, and the repeated request needs no hint.

## Shards that have missed a book

A restore rolls the record back, and an added shard has none. Announcing again is not enough: the agent that switched may be dead, and its sibling stale. So a record is *unconfirmed* in each new history,
and admits nothing until another shard's confirmed record is relayed, all agents have reported, or a book is later than the recovery. The cost: after the recovery of an only shard, a bank with a
stopped agent is missing until that agent or a new book arrives. The running agent cannot do better, since it sees the same in two cases: its sibling died; or its sibling switched, in the part of the log that was lost, and died.

A switch needs two passes over the shards. With one, shard 1 can record the book, be restored, and be confirmed from shard 0 just before the book arrives there.

## What remains

| Case | Two inputs that look the same |
|---|---|
| A plain rename at an agent that is paused, or has not looked at the file yet | To its sibling: a rename; no rename. Only `book switch` confirms. |
| An old export with a new `as_of`, or a trial cluster's plain file with a new modification time | That; a new export in which those loans are repaid |
| A file with a future `as_of` is copied after that time, with a new modification time, to an agent that never read it or has lost `data/` | That; a book that was exported just then |

A second attempt at the plain rename: a contributor could have each sibling `stat` its file first. A sibling that does not answer is either dead or paused with a renamed file. Waiting for it ends the failover for which siblings exist,
and not waiting uses the former book. So a round trip in every contribution would only shorten the interval, and no protocol closes it.

## What failed

- A seeded test of 150 random histories passed with each of four conditions removed (the second pass, the order of a relay, and the two conditions on unused shards). Each now has a directed test that fails without it.
- A sibling activated its staged copy only if that had the newest `as_of`. Copies of a plain file have different times, so it now compares the rows.
- A refused file first suspended the former book for good, so copying the current book over itself in place took the bank out. The agent that reported the refusal can now withdraw it. The first version of that took its own report for the withdrawal, and reported again without end.
- In a 240 s fault run, 5 checks with timeouts of 200 to 671 ms got 424 `source_unavailable` just after a recovery, although their books were valid. My reading of the record is that they waited for the shard to confirm the book. That wait now gives 503.

## Measurement

`book switch` of a book that is already staged, on an idle local cluster with two agents for each bank, in a development build on three cores: 0.23 to 1.05 s for 200 rows, and 0.17 to 0.53 s for a million,
in four runs each. An idle agent looks at its file once a second.

## Files that arrive without a switch

The first version ignored a file until it had a valid `as_of`. That was weaker than 1ae7cd0 in three ways, each of which could approve a debtor:

| Case | Now |
|---|---|
| Siblings used the former book while a renamed file loaded | The agent first reports a successor 1 ms after the former book |
| They used it for good if that file's `as_of` was in the future or unchanged | The same report stands. Any later valid book ends it, so no bank is locked out. |
| A new copy of a plain file superseded a book that only a sibling had | The copy is ordered as its original until it is confirmed |

The cost: a rename of an older export over `PATH` can also suspend the bank's book, until that agent has the current one again.

## A future `as_of` stays refused

The refusal depended on the present time alone. So a file with a wrong UTC offset came into force an hour later, and superseded the correction that only a sibling had.
I had listed that as undecidable, which was wrong: the agent has seen the file earlier, and the file system knows when it was written.

| Option | Survives a restart | A lost `data/` | A new copy or `touch` | Decision |
|---|---|---|---|---|
| The agent stores `as_of` and the digest | Yes | No | Yes | Chosen |
| `as_of` may not follow the file's modification or change time | Yes | Yes | No | Chosen too. It also covers an agent that was down until that time. |
| The change time alone | Yes | Yes | No, nor `chmod` or a restore | Rejected |
| The shards store refused claims | Yes | Yes | Yes | Not built: a list that a bank can grow in the replicated state, for the case that both others fail |

These times only refuse, and never order. The cost: a file whose modification time is wrongly over a minute before its `as_of` needs `touch`, and a valid book that an
agent read while its estimate of ledger time was over a minute behind needs another `as_of`.

## Agents that follow PostgreSQL

A follower sealed no claim and reported nothing, so its sibling approved from a file for up to 7 days.

| Option | Decision |
|---|---|
| The follower reports a claim with the current time every second | Rejected: a log entry each second for each bank and shard, and an export from within the allowed skew is admitted for a minute. |
| One marker as the newest claim | Rejected: the next export replaces it, and then lacks the day's loans. |
| A timeout after which a silent follower no longer counts | Rejected: a follower that is cut off from one shard still answers for another. |
| An entry for each agent: whether it follows, and since when | Chosen. Only its agent writes it, so tables merge by time, and the relay that confirms a recovered shard carries them. A claim is unchanged. |

The cost: while all followers are down, the bank is missing although a sibling has a file. A bank's only agent reports nothing, as for a refused file, so it changes its source freely.
Until a new follower reaches a shard, that shard and the sibling see the same as if it were down.

## An `as_of` from the clock: a second attempt

| Idea | The correct input that is the same |
|---|---|
| Refuse unchanged rows under a later `as_of`, or count the age from their first appearance | A weekend, or a small lender without bookings |
| Refuse an `as_of` that equals the file's time or a midnight | An export of the live system; a day-end close |
| Require a booking sequence number or the time of the last booking | A replica that has stopped shows a constant one, as a quiet bank does. One that lags by a day shows an increasing one. |

Bank A exports on Tuesday from a replica that lags by a day, and writes Tuesday as `as_of`. Bank B made each of A's bookings one day later, and exports correctly. Every file and every file time of the two
is equal, on every day. So the case stays in the manual's limits. The decidable part, a return to the rows of a book that the agent has replaced, already needs a confirmation.
