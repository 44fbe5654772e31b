# Model review: batches on real processes

**Problem.** Batches replace the whole submission path, and their authors wrote their tests. A tester that wrote none of the code listed the promises of the brief and the manual,
recorded what clients sent and received while processes failed, and checked each record. The recorder shares no code with the service or with `tests/promises`, and is not in this repository.

**Result.** No record has a wrong verdict, a lost job, a second result, a wrong fee, an exceeded budget, an omitted hold, a leak, a panic or a hang. One verdict counted a released hold, and some outages exceed their targets.

## Promises and their checks

| Promise | Check |
|---|---|
| P1 | Every job that any response showed is found again, and is in the final export. No 202 arrives while three replicas' `fsync` is blocked. A job with over 15 s left at its 202 does not expire. |
| P2, P4 | All terminal documents of a job are equal. Each job has a delivered, correctly signed callback, and repeats have one body. |
| P3 | No result is decided after the cut-off, and no request after the deadline finds a live job or a held fee. |
| P5, P10 | The signature, the four commitments and the masked verdict are recomputed from `docs/reference/receipts.md`. No two signatures share a nonce. |
| P6 | No data directory or log has a borrower ID, a reference, a hold's ID, or two marker amounts in any of four encodings. A bank that was not asked has no audit line. No bank reads another's job. |
| P7 | No read, lookup, listing, feed or account is older than an earlier response. |
| P8 | Outcomes are counted for each fault. The host's load was 40 to 210 on 32 cores, so lateness was reviewed and failed no run. |
| P9 | Each account and statement is within the bounds of the jobs seen, and equal to them at the end. |
| P11 | Each verdict equals the formula over books that were current between the request and the decision, with payoffs, joint loans and the grid. A truncated book counts in none. |
| Idempotency | A key has one job. A 4xx saves none, a repeat gets it, and another body gets 422. |
| Budgets | No budget gives more verdicts than its limit, and none refuses with a unit left. Up to 120 budgets with failed attempts are used up after the faults. Nothing is contributed while the journal's `fsync` is blocked. |
| Audit log | Each contribution has a line for each applicant, also across emptied disks. Digests and borrowers are one to one. |
| Holds | Each verdict is between the holds that must count and those that may, through deletion, expiry, funding and booking. No two approvals omit each other. |

**Three verdict bits hide most wrong positions.** So each application passes a test exactly or fails it by one cent, and each new book changes every amount by up to 199 cents.

**The checker rejects planted errors.** It rejected each of 29 changes to a record, among them a bank that answers from its previous book, a position that is not rounded,
one verdict beyond a budget, a refusal with a unit left, a lost audit line, and a hold that counts after its deletion.

## Runs

Development builds ran for one to two minutes each, nearly all on two to four shared cores. A few banks and borrowers were far busier than the rest. Bursts of up to 300 checks mixed three or four policies,
named contributors, unusable positions, exhausted budgets, and timeouts from 200 ms to 45 s. Random faults killed, paused, throttled and cut off single processes, groups, shards and everything,
blocked or failed `fsync`, stepped clocks, and restarted processes with empty or older disks.

| Commit | Faults | Shards | Agents for each bank | Jobs | Results of a later lease |
|---|---|---|---|---|---|
| 09a62202 | Random, two runs | 1 | 1 | 5,822 | 17 |
| | Random | 2 | 2 | 3,130 | 0 |
| | Random, with a retention of 4 s | 1 | 2 | 2,143 | 9 |
| | Mostly groups and all workers | 1 | 1 | 2,302 | 134 |
| | Mostly agents, with racing budgets | 2 | 2 | 1,263 | 0 |
| | Lost leases, three runs | 1 | 1, 2 | 1,392 | 274 |
| b6fb3971 | A shard's outage, with issued keys | 2 | 2 | 923 | 0 |
| | Clocks and links, with 11 banks | 1 | 1 | 6,486 | 0 |
| f2b851fc | Racing holds, four runs | 1, 2 | 1, 2 | 13,418 | 27 |
| ed826a1e | Random, and lost leases, with joint checks and the grid | 1 | 1, 2 | 4,960 | 101 |
| | Thirteen faults in turn | 1 | 1 | 1,601 | 12 |
| | Mostly agents, with racing budgets on the grid | 2 | 2 | 1,319 | 0 |
| 59bc0b0e | Random | 1 | 1 | 5,401 | 7 |
| | Mostly agents, two runs | 2 | 2 | 7,224 | 0 |
| | A shard's outage, and links of the leader | 2, 1 | 2, 1 | 3,109 | 10 |

**Random faults rarely lose a lease**, since a job ends some tens of milliseconds after its 202. *Lost leases* therefore pauses all workers, saves jobs, and kills the workers during up to three other faults.

## Findings

None has a fix or a test yet.

| Finding | Evidence | Cause |
|---|---|---|
| A declined claim can count after its desk has read the result, against `docs/banks/holds.md`. That can only decline. | Once, at 59bc0b0e. A bank's two agents were cut from each other, and a read of its declined job took 250 ms. A check that arrived 40 ms later counted one hold too many. | Inferred: the release waits only for siblings that answer, and fences no other. |
| A bank that is cut from the leader alone gets 503 for 4.2 s. The target is 1.5 s. | Three of three cuts at 59bc0b0e | A follower relays the bank's contributions, but not its submissions, which wait for the handover. |
| After every connection is silently dropped, the next 202 can take over the target of 3 s. | 1.9, 3.4 and 3.5 s, with 2 to 6 expired jobs | Not investigated; the host was loaded. |
| Issued keys miss 99% from 2 s after a shard's outage. | In three outages at 59bc0b0e, 118 of 133 checks got a result, 10 got 429 and 5 got 503. A lighter run at b6fb3971 had no 429. | Each 503 is a contributor that needs the missing shard, as documented. Nine 429s were one burst at the other shard's only group. |

## Wrong guesses

- After a pause of all replicas, saved jobs of one group ended over 4 s while newer checks overtook them. That looked like a fault of the scheduler. The group's log then suspected a member
  that had no fault, and five repeats on more cores ended within 1.3 s of the pause, so the likely cause is a shortage of CPU time.
- Jobs seemed to expire without a fault. They were repeats with a long timeout, which keep the first request's 200 ms.
- In one run of the agents' scenario, a shard never returned. Its five replicas had exited after an injected `EIO`, and the recorder did not restart them. It now does, and the repeat recovered.
- Seven `budget_exhausted` answers came with a unit left. Those that were traced were during faults of a bank's agents, in which the manual promises only fixed shares.

## Not covered

- Power loss. A killed process keeps its unsynced writes, so only the blocked `fsync` tests the order of syncs and answers.
- Network delay, more than 11 banks, PostgreSQL, declared recoveries, slot moves, rotation, and dishonest processes. Most batches had one row, and a few percent over 16.
- A budget is not checked at a bank that lost a disk whose charges no sibling need have had. That is a known issue.
