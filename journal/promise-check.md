# The independent promise check

## Problem

The harness, the simulators and the service were written together, so they can share a wrong assumption. A model that had
written none of them listed the promises, wrote a second recorder and checker (`tests/promises`, in Python), and read the
critical code. When it began, the harness's fault scenarios reported no violation.

## Design

| Choice | Alternative | Why |
|---|---|---|
| Only `bulwark up`, `cluster.json`, HTTP and signals | Reuse the harness's process control or the Python client | Shared code shares bugs. Writing the mask derivation from `docs/reference/api.md` also tested that page. |
| Per-job rules on intervals | A general linearizability search | A job's state only moves forward, so a violation is a lower state in a read that began after a higher one was seen. Account totals are bounded the same way. |
| Concurrent fault sequences for the shard, each group, the agents and the webhooks | One fault at a time | The harness already does the latter. Every sequence waits for `/readyz`, which keeps it within two damaged disks. |
| Retry every unanswered key at the end | Allow unknown jobs in the export | Then exported jobs must equal acknowledged jobs, which tests that a 4xx saved nothing. |
| Read the history under several leaders | Read it once | Only the leader's store is visible, so a follower's damage is otherwise silent. |
| Nine random 34-bit amounts as canaries | Search for every amount | Thousands of small amounts would match by chance. |
| 65% of applications at a limit or one cent below | Random applications | These rarely test a comparison's boundary. |

## Findings

| Finding | Found by | Evidence | Fix |
|---|---|---|---|
| Opening round 0 from three unaccepted shares let two kings get round-1 shares for two values under one triple (P6, P10) | The simulator's strict check; reviewed after that check had been relaxed | Seed 254 had round-1 shares under two polynomials | `20cdb27` |
| One replica without its job index's `current` file rejoined and, as leader, answered 404 for acknowledged jobs (P1, P7) | Reading | `test_replica_that_lost_its_job_index_denies_no_job` failed | `316a0b3` |
| A replica could deadlock at any status change: a `watch` guard lived to the end of a statement that took another lock | Forced elections | Four replicas hung in three minutes, and one shard lost its quorum | `316a0b3` |
| A replica without `terminal/version` exited at every boot | Seed 2 | `File exists` was not classified as corruption | `316a0b3` |
| A key reused after pruning opened the same verdict mask twice (P6) | Reading | Two masked verdicts differed by exactly 7 | `a68d0f7` |
| A group had no stock for 60 s after two lost key files and a restart (P8) | Seeds 1 and 3, just after the simulator | Overlapping repairs restarted each other | `2ae667c` |
| The default budget of 20 checks did not protect a position | Reading | 20 checks found a payment to the cent and a balance within $1.28, since each check answers two independent comparisons | Default of 5 |
| One corrupt file of the query budget kept the whole agent from starting | Seed 1 | Reads and callbacks stopped too | `0716e0f` |
| A submitter could claim any `block_count` under an unknown policy digest, and so drain or block both candidates (P8) | Reading | Not run | `316a0b3` |

After `316a0b3`, a sweep deleted, emptied, halved and bit-flipped each current file of one replica's terminal store, and removed
each directory. In all 113 cases the replica came back and denied no job; in two it first exited once on a checksum.

## Wrong guesses and blind spots

- Most of the reading went into the deadline, nonces and fencing, and found nothing there.
- Suspected: Raft's `ForwardToLeader` for an entry that was appended and then truncated, which would turn an unknown outcome
  into a 429. The library has a separate error for that, and the proposer maps it correctly.
- The first review of the merged round 0 (`c82d70a`) concluded that it was safe, because round 0 is linear. That was wrong: it
  considered one king, and not what members send in round 1. No black-box check can see this bug.
- The audit first kept two replicas paused until its reads ended. In one run the new leader then found a corrupt file and
  restarted, and correctly waited for a majority that the checker withheld. Ending every pause after 5 s (`cecb240`) was
  weaker: it excused any stall with two replicas paused. Pauses now end early only if a replica has restarted (`23b37ef`), which a
  reader who had not written it found stricter.
- The first schedule restarted replicas so often that none took a snapshot, so it corrupted only empty stores. Restarts now
  begin after 30 s.
- A random file and a random damage rarely hit the one pair that matters. The missing index was found by reading. The deadlock
  was found by accident, by a sweep over all files whose way to make the damaged replica lead forced hundreds of elections. The
  `elections` phase comes from that.
- Elections prefer the highest index, so the audit usually sees three or four of the five replicas as leader.
- The checker deletes an agent's `query-budget/` one second after a start with a corrupt file, as the agent's log advises. That is an
  operator's action, not a recovery by the service.

## Second reading

Another model, which had written none of the code or the checker, read the all-to-all openings (`d19e1e6`) against inconsistent
shares, two colluding kings and arbitrary loss and delay. It found no leak. The argument is by reading only:

- Round 0 is opened from five fitting consistency shares, from three answers under the king's polynomial, or from a member's own
  shares and two peers' under its polynomial. The last two need three acceptances. A member accepts once, and has no blocks after
  losing its session, so the polynomial is unique.
- The challenge is drawn after sealing, so the members on that polynomial hold consistent inputs, and any three open the same values.
- The evaluator refuses the verdict's shares until it has applied a validity of zero, whoever opened it.
- The king reconstructs the verdict. A signer checks only that its polynomial passes through the signer's own share.

It also read the commits up to `84251f8` that changed a fault test's limits, timing or workload.

| Commit | Change | Judgement |
|---|---|---|
| `c82d70a` | `coordinator_takes_over_from_a_stalled_king`: 200 to 250 ms, and the pause 1 ms earlier | Weaker. The former limit fails at 207 ms, since the second king waits for the 200 ms suspicion. `f26c0fc` fixed the king and restored the test. |
| `c82d70a` | No dropout in round 0 | Weaker once `20cdb27` brought the acceptance round back. `f26c0fc` added a test. |
| `671a762` | The burst's capacity is the goodput of the first overloaded step | A collapse under overload lowered the target. `84251f8` takes the best step. |
| `cecb240` | The audit's pauses end after 5 s | Weaker, and replaced |
| `a515f85` | Round 0 may differ between polynomials | Weaker, and reverted by `a19321d` |
| `eefef64` | The worker tests' deadline goes from 3 s to 60 s | Their latency limits stay, and `dropouts.rs` still passed with 3 s, which `f26c0fc` restored |
| `fbad0ef` to `e2c43a9` | `deadline_race`: slow disks instead of paused workers, with delays and a rate that were tuned five times | The targets are unchanged |

## Runs on a loaded machine

All runs lasted 90 s at 20 checks per second, on 32 cores shared with other work. The load average never fell to the number of
cores, so **no run judged P8's 99%**. A phase in which no job is on time fails at any load. These are the runs after the ledger's fixes.

| Commit | Seed | Jobs | Load average in `one_down` | On time of offered, `one_down` | On time of admitted, `burst` | Result |
|---|---|---|---|---|---|---|
| `e7daa60` | 2 | 1,627 | 104 | 367 of 367 | 25 of 80 | Passed |
| `e7daa60` | 4 | 1,211 | 104 | 351 of 351 | 3 of 108 | Passed |
| `e7daa60` | 5 | 1,577 | 138 | 248 of 338 | 160 of 160 | Passed |
| `e7daa60` | 6 | 1,340 | 138 | 294 of 356 | 143 of 143 | Passed |
| `320a2c4` | 7 | 1,154 | 147 | 166 of 337 | 6 of 63 | Passed |
| `320a2c4` | 1 | 1,442 | 237 | 0 of 348 | 143 of 143 | P8 failed in `one_down` |
| `320a2c4` | 3 | 1,637 | 246 | 61 of 345 | 258 of 258 | P8 failed in `two_down`, with 0 of 20 |
| `320a2c4` | 1, repeated | 1,551 | 122 | 348 of 348 | 201 of 201 | Passed |

None of them broke another promise or gave a wrong verdict. Two earlier runs, at a load average of about 190, failed P8 in the
same way. In one of them, members kept suspecting each other and ending epochs, while admission still accepted jobs that then expired.
CPU starvation is the likely cause of these misses and of the late bursts, but only a run on an idle machine can show that.

## Runs on an idle machine

Commit `84251f8`, release build, with the stricter audit. Seeds 1 and 3, which had failed P8 above, ran once each, side by side,
for 90 s at 20 checks per second. The load average stayed below 4 on 32 cores, so P8's 99% was judged. Both passed every check.

| | Seed 1 | Seed 3 |
|---|---|---|
| Requests, callbacks, fault events | 8,689, 2,851, 112 | 8,845, 2,848, 106 |
| Jobs: succeeded, failed, expired | 2,081, 26, 22 | 2,113, 35, 20 |
| On time of offered, `one_down` | 348 of 348 | 345 of 345 |
| The same, `two_down` | 88 of 88 | 89 of 89 |
| The same, `recovered` | 83 of 83 | 96 of 96 |
| The same, `burst` | 400 of 400 | 400 of 400 |
| On time of admitted, `elections` (not judged) | 253 of 256 | 253 of 256 |
| The same, `random_faults` (not judged) | 813 of 827 | 856 of 869 |
| Replicas that led during the audit | 4 | 4 |

The code changed between the two sets of runs too, so they do not isolate the effect of the load. The burst was admitted in full,
so on an idle machine it does not test refusal under overload; the `burst` scenario of `benchmarks/scenarios.py` does.

## Third reading

A model that had written none of the code read the changes from `4893e76` to `19880b7`.

| New or changed promise | Checked from the outside |
|---|---|
| No crash gives a query back, and crashes take at most one of five | `--scenario budget`. SIGKILL keeps the page cache, so a power loss is left to the agent's own tests. |
| A failed leader stops writes for at most 500 ms, now with adaptive timeouts | `--scenario failover`. It had only been measured, in the simulator and by `bulwark bench`. |
| A leader with a stalled disk, or one that cannot receive, is replaced | No: signals cannot cause either. The simulator has both. |
| A saturated host refuses jobs instead of expiring them | No: it takes hundreds of workers. P8's text no longer asks for spare CPU, but this check still judges it only with some. |
| Stored data of 0.1.0 opens after a full stop | No: it needs a second binary. |

The budget scenario names one contributor in each check. With several, the refusal of one would hide that another has lost its count.

### Findings

| Finding | Evidence | Fix |
|---|---|---|
| A running replica remembered commits that it had only heard of. If `force-recovery` then lost one, it refused the new leader as `Diverged`, and a shard of three replicas stayed down. No further data was lost. | By reading. `a_forced_recovery_replaces_a_commit_that_a_survivor_lacks` timed out; no earlier simulation lost a write on purpose. | `e740dc7` |
| A corrupted `prev_log_id` could still truncate an acknowledged entry | [Fuzzing](consensus-fuzzing.md) seed 580. I blamed the fix above, but it failed without that too. | `8c8a04a` |

The other changes to consensus keep the recovery proof, by reading:

- `disown_vote` only raises a ballot, and openraft counts a vote by its `vote_granted`, not by the ballot alone. The invented ballot is like a floor's.
- Deferred followers and the earlier first election change timing only. A campaign still needs a recovered replica, and no read relies on a lease.
- A handover uses the transfer that `shutdown` used, and the voters' epochs are checked as in any election.
- Compaction purges no further than the snapshot.

### Changed tests

| Change | Judgement |
|---|---|
| A simulated command that never reached `propose` counts as refused, not unknown | As strict. The old count was the client's error: the replica had stopped and never saw the command. A refusal is also checked never to be applied, and any command that reached `propose` counts as before. |
| Saturation: from at most 2 elections in 30 s to none from 3 s to 23 s | Stricter after 3 s, but weaker in all: the start had no limit, and 7 s were gone. `47f0e3e` requires both limits over 30 s, and the 20 seeds pass. |
| `random_faults` draws a sixth link mask | Needed for the new message kind. It shifts every seed's later draws, and removes no fault. |
| The Python budget test first resets the contributor's store | Needed, since an earlier test's crash now charges the reservation. Its assertions are unchanged. |
| Forged signatures became altered ciphertexts | The signatures are gone. New tests alter every field, and try all ten members. |

Two elections are not a bound of the system. Of 100 seeds, 87 had none, 10 had one, 2 had two, and seed 71 had three. The last came at 2.6 s, and
in those 13 seeds the longest write outage was 1,047 ms. The documents promise no number.

### Runs

Release builds, 20 checks per second, 32 cores. Each seed ran each scenario once, and every run passed every check. `19880b7` has neither fix above,
`bff575b` the first, and `124a8a9` both. Seed 11 ran at a load average of up to 48, so its failover time and most of P8 were not judged.
The others ran at 11 or less, so **both were judged**.

| | Seed 11 | Seed 12 | Seed 13 | Seed 14 | Seed 15 |
|---|---|---|---|---|---|
| Commit | `19880b7` | `bff575b` | `bff575b` | `124a8a9` | `124a8a9` |
| `faults`, 90 s: requests, fault events | 9,005, 109 | 8,623, 103 | 8,510, 109 | 8,414, 114 | 9,037, 114 |
| Jobs: succeeded, failed, expired | 2,127, 28, 32 | 1,981, 31, 45 | 2,099, 24, 52 | 2,087, 22, 23 | 2,128, 25, 20 |
| On time of offered, `one_down` | 364 of 364 | 349 of 349 | 339 of 339 | 369 of 369 | 365 of 365 |
| The same, `two_down`, `recovered` and `burst` | 590 of 590 | 568 of 568 | 609 of 609 | 571 of 571 | 562 of 562 |
| On time of admitted, `elections` (not judged) | 248 of 252 | 231 of 238 | 236 of 244 | 244 of 251 | 237 of 240 |
| The same, `random_faults` (not judged) | 725 of 740 | 717 of 744 | 859 of 874 | 826 of 840 | 813 of 825 |
| `failover`, 30 s: jobs (all on time), failed leaders | 632, 10 | 568, 9 | 591, 9 | 604, 9 | 601, 9 |
| Longest wait for a 202 | 284 ms | 305 ms | 256 ms | 305 ms | 278 ms |
| `budget`, 30 s: jobs, agent restarts | 295, 63 | 306, 61 | 310, 64 | 334, 60 | 271, 61 |
| Refusals for the budget | 305 | 294 | 290 | 266 | 329 |

In `elections`, 97.6% of admitted jobs were on time, against 98.8% in the two runs at `84251f8`. The seeds differ, so this does not show a regression, nor exclude one.
