# Fuzzing the peer protocol

## Problem

Replicas are trusted, so their messages had one check: consecutive indexes. A release build aborts on a panic, and openraft asserts on what peers tell it.

## Options

| Option | Outcome |
|---|---|
| Fuzz only the decoder | Not built. postcard is fuzzed elsewhere, and the risk is in values that decode. |
| A checksum on every message | Not built. TLS has one, and the fuzzer would never get past it. |
| Turn off openraft's debug assertions in the test | Not built. They are what detects a damaged state. |
| **Corrupt live traffic in the simulator, and refuse what no correct replica sends** | Chosen |

## Findings

The checks that need no state (ranges, order, the sender's own ballot, a reply that fits its request) were written before the first run.

| After | Failing seeds | Cause | Fix |
|---|---|---|---|
| Stateless checks | 6 of 60 | A reply with a higher ballot of the receiver itself, which openraft adopts while it still leads or campaigns | It is replaced by a higher ballot of the peer. This needs no corruption: a rolled-back disk can forget a campaign that only an unpolled peer saw. |
| | | A wrong `prev_log_id` truncates committed entries | Refused, as `Diverged` |
| Those two | 6 of 300 | A snapshot with a wrong last entry; and the next row | A checksum over the whole snapshot |
| The checksum | 12 or more of 600 | openraft remembers a `leader_commit` beyond its log, and applies up to that index in the next term | It is limited to the request's last entry |
| All | 0 of 3,000 (675,410 messages) | | |
| Later changes, with debug assertions | 1 of 600 (seed 580) | A wrong `prev_log_id` truncates an acknowledged entry of the current leader, which that leader then commits | Refused, as `Diverged`; then 0 of 2,000 |

I took five of the six failures in the third row for false snapshots, and the checksum did not remove them. No run allocated much or looped.

The fuzzer shows that replicas survive, not that the history stays right: a plausible lie is outside Raft's model.

## A false ID below the leader's own entry

The last fix compared each ID only with the leader's newest entry, by order. A follower with (T-1, 5) and (T, 6) accepted a `prev_log_id` of (T, 5), which is in order, and
truncated both. Now an ID must equal the held one wherever the prefix is known: up to a held commit, the leader's own entry, or an older entry that this boot has acknowledged to it.
The third case was not in the report. `peer_messages.rs` sends these requests directly, since the fuzzer had found the first in one of 600 seeds.

A later run of 600 seeds stopped at a snapshot whose last ID contradicted the receiver's commit. A corrupted ballot had forked the shard, so its checksum was right. Snapshots now get the same check.
