# The shard simulator

## Problem

The hardest promises span components: a lease expires while its completion is in flight, during an election, while a
member's key is under repair. Real-process fault runs reach few such interleavings and cannot replay one.

## A model of the log, or the real replicas

The plan was the ledger's pure state machine behind a model of the replicated log. But admission, linearizable reads, the
wait after the cut-off and the idempotency check live in the request handling around that state machine, and a model would
have had to reimplement them. The replica takes its network, disk, clock and executor as arguments, so the simulator runs
five whole replicas instead. The model was never built. The scheduler and the disk of the replication simulator moved to
`crates/simulation-runtime` for both to use.

| Build | CPU per seed (about 90 jobs, 16 virtual seconds, 28,000 messages) |
|---|---|
| Development | 1.8 s, of which openraft's debug validation is over 13% and AES 21% |
| `--profile simulation` | 1.0 s |

The cryptography is real, which makes a seed ten times dearer than one of the replication simulator. In return a wrong
transcript shows as a wrong verdict, and a reused mask shows in the opened values.

## What it found

**A message storm in key share repair** (fixed in 2ae667c). A helper joined a repair session on receiving another helper's
delta, and kept one session per target. With two sessions in flight, which any delay over the 250 ms retry interval causes,
each delta of one evicted the other and produced two more deltas. Seven of the first 100 seeds of one build were affected.
Six of them never failed: they ran for minutes and took 13 GB, since virtual time advanced while the message count doubled.
The busy-loop check looked only at one instant. A run now also fails at 400,000 messages. An earlier build had passed seeds
0 to 99, and I did not find out why, so 100 seeds are too few to say much.

**A privacy bug in a speed-up** (7 of about 520 seeds). c82d70a merged round 0 into the consistency round to save a round
trip. An inconsistent share then let two successive kings open round 0 to different values, which failed the check of one
opening per round. I judged the check too strict, since round 0 is linear and the difference is the sender's own error, and
relaxed it (a515f85). That was wrong, as two separate model reviews showed: honest members answer round 1 under each of the two
openings with the same triples, and two colluding kings can subtract the results without ever sending a second opening of
round 1. The strict check is back, and round 0 now opens early only if all five consistency shares fit. The lesson: judge a
second opening by what members answer to it, not by what it contains.

Fuzzing the handlers with 195,000 corrupted messages that still decode (600 seeds) found no panic.

## What the planted bugs found

Seven of eight were caught at once. `no-fencing` survived 100 seeds. It needs a completion that the ledger did not get,
then an expired lease, then a new lease, and the old completion arriving in the tens of milliseconds before the new one.
My fault for it delayed one worker's reports, but the group replaces such a coordinator before the lease expires. Two changes
together made it fail: the fault now cuts off the whole group, and the network redelivers old completions at the moment a job
is leased again. I did not measure them separately.

`reused-triple-offset` (a worker ignores the offset of a correct range) leaves every lease and every verdict right, so no
check of ranges can see it. It is caught from the values: two inputs under one mask differ by less than 2^34, which two
independent pairs of field elements do with probability 2^-52.

## Long runs

| Commit | Seeds | Failures |
|---|---|---|
| d4664a1 (a king opens every round) | The first 8,000 or so; the run was ended when the protocol changed | 0 |
| 1f533b6 (all-to-all openings) | 1,050 to 2,549: 100,819 successes, 17,026 signed failures, 4,435 expiries, 41 million messages | 0 |

## Full runs

Seeds 0 to 9,999 passed on e99bcfb, in the release profile, 25 on each of 400 machines. Seeds 0 to 3,999 had passed on 9ea71d2.

## Planted bugs for the traps of batches

| Trap | Patches in `tests/mutations` |
|---|---|
| One range of triples meets two sets of inputs | `rebind-blocks`, `lease-id-without-digest`, `count-both-agents-votes`, `shared-row-blocks` |
| A range starts without a reservation, or a new leader leases it again | `start-unreserved-blocks`, `lease-former-reservation` |
| A validity is opened before the commit | `gate-only-verdict`, `open-before-commit`, `announce-uncommitted-lease` |
| One unusable row fails its batch, or passes | `unusable-row-fails-batch`, `ignore-position-flag` |
| A refused row counts as zero | `refused-row-as-zero`, `lease-refused-row` |
| Seeds repeat, or an input serves another batch | `constant-input-nonce`, `unbound-batch-id` |
| Collecting again gives a free verdict, or reuses a mask | `repeat-opened-attempt`, `reused-attempt`, `free-second-attempt`, `constant-verdict-nonce` |
| The leader invents or changes a row | `unchecked-row-borrower`, `unbound-row-policy`, `unchecked-batch-mac`, `unchecked-application-commitment` |
| A refusal without a linearizable read, or a refund while the lease can commit | `refuse-without-read`, `refund-before-commit` |

Two patches survived 100 random seeds at first. `refuse-without-read` needs a deposed leader that refuses at once, so it now has a directed test. The former `reused-triple-range` changed only
the state's record of leased blocks, which the leader's own record masks. It now changes the leader's, which decides an early start.

## Runs on batches

At 5a8c2238, 1,999 of seeds 0 to 1,999 passed. Seed 642 [expired an invalid job](bugs/missing-blocks-expire-invalid-job.md), which is fixed. Mixed seeds 3,200 to 3,299 passed. Seed 3206 had once expired a job on the
former path; its draws are now different, so that expiry stays undiagnosed. Nine seeds of `--pauses` consumed 1.004 times the triples that they needed.
