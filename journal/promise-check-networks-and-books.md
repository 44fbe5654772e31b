# The promise check after slow members, exclusion and P11

## Problem

Consensus, the transport, the workers, the ledger and the agent all changed after `a3fc69a`, and P11 is new. A model that had written
none of it listed what the design and `docs/` now promise, extended `tests/promises`, and ran it and both simulators. The result is
model-reviewed. [The first check](promise-check.md) has the recorder's design.

## Design

| Promise | Choice | Alternative, and why not |
|---|---|---|
| P8 with slow nodes | SIGSTOP for 90 ms of every 100 ms | The harness's preloaded library would share code with what is checked. So slow links are left to `bulwark bench` and the simulator. |
| P11 | Record each change of a book as an interval. A verdict must equal the formula over some choice of books that were valid during a submission of the job. Every change redraws all rows. | The first version allowed any book from a key's first submission to its 202. With retries 20 s later that was weaker, and the product over six banks did not finish in a minute. |
| Missing banks | At most a tenth, none from a list, each with a recorded outage, and the formula over the rest | |
| Forced recovery | Remove the erased phase from the history, and apply every check to the rest | Allowing any job to vanish would excuse the loss of the older ones |
| Retention | A job may vanish only after its retention, its deadline and its accepted callback | |
| Refunds | A 424 or 429 stops justifying a `budget_exhausted` 2 s after its deadline | Reading the agent's metric would trust the agent |

To see that the P11 check can fail on a real cluster, one run wrote its books without control totals, so that truncations at a line's end were
undetectable, as documented. It reported 16 wrong results in 210 jobs, at least two of them signed approvals.

## Findings

### A replica exited without a message

`test_short_run_with_random_faults_keeps_promises` failed once at `e998198`. Only that replica's log was kept. It showed that the replica
had been the leader when the audit paused it, and had written nothing since.

| Guess | Evidence against |
|---|---|
| Out of memory, or a segmentation fault | The kernel counted no OOM kill and logged no fault. It did log a planted one. |
| A full disk, which also loses the error's log line | The log ended on a whole line, 437 bytes into a block |
| The silent `abort()` of AWS-LC's jitter entropy | It reads the jitter at first use, 10 s earlier, and then after 2^24 seeds |
| `run_maintenance` returning `Ok` | A stop logs the status `Stopped` |
| A signal to a reused process ID | Not excluded, and not needed to explain it |

The checker did not record exit statuses, so that came first. Then two clusters at `e998198` had their leaders paused 693 times. Each lost
exactly one replica, in the same second, to **SIGHUP**: the replica that was stopped when the shell command that had started both runs in the
background ended. A stopped `sleep` in such a command dies in the same way, and a running one does not. So the cause is outside Bulwark.
The original run recorded no signal, so it is matched by its symptoms. Run fault tests in the foreground. The checker now names the signal.

### Three running replicas that do not serve

In `slow`, seed 1, the audit paused replica 0 for over a second, resumed it, saw `/readyz` succeed, and paused two others 70 ms later. Replica 0
was still excluded, and the shard served nothing for the 60 s until the run ended. `docs/internals/replication.md` states this cost of the exclusion,
and `a3fc69a` did not have it. No data is at risk. Counting the replica earlier would break rule 3's proof, so the service is unchanged, and
the limit is now under P8 in `docs/concepts/guarantees.md`.

The audit assumed that any three replicas serve. Before each round it now waits until all five have applied the highest index. Its pauses and
timeouts are unchanged. An operator has no better signal: `/readyz` succeeds, and `bulwark_ledger_has_excluded_replica` shows only a full exclusion.

### Valid books that failed a check

In `books`, seed 5 at `a335a38`, one check got `source_unavailable` although the file was valid throughout. After two renames without a load
between them, the file had the inode of the loaded book. The agent took that for a write in place and waited 0.5 s, and a third rename in that
time failed the lookup. A file's identity now includes its creation time, and a rename during the wait starts the load again. Each has a unit test
that failed before.

### A corrupt `book-baseline.json` stops a bank's contributions

In `faults`, seed 23 at `a335a38`, a flipped bit in that file made the agent refuse its book, which had no control totals, and the run ended after
60 s without `/readyz`. The refusal is intended, and the log gives the remedy, but `docs/banks/csv-books.md` did not mention it. It does now, and the checker
confirms the book after it corrupts an agent's file, as it already resets the query budget. That is an operator's action, not a recovery by the service.

### A corrupted snapshot made a replica panic

The replication fuzzer failed at `f2d335e`, within seeds 0 to 499: a snapshot's last log ID had a higher term than a committed entry at the same
index. `778abe0` had fixed that meanwhile, and seeds 0 to 2,999 pass at `6b5c2e7`.

### One check was stricter than the promise

A job that expires without a lease now gets its unit of budget back. So the budget check no longer counts an expired job that no client saw leased.

## Runs

All on 32 shared cores, with a load average of 0.6 to 6 per core, at 20 checks per second. Seeds 1 and 21 ran at `f2d335e`, and the others at `6b5c2e7`.

| Scenario | Seeds | Jobs | Fault events | Result |
|---|---|---|---|---|
| `faults` | 21, 22 | 3,694 | 181 | Passed |
| `slow` | 1, 2, 3 | 1,679 | 9 | Seed 1 stopped in the audit, as above. 1,514 of 1,514 checks under a throttle were on time. |
| `exclusion` | 1, 2 | 1,172 | 30 | Passed |
| `forced-recovery` | 1, 2, 3 | 1,321 | 15 | Passed |
| `retention` | 1, 2 | 1,165 | 8 | Passed |
| `budget` | 2 | 311 | 61 | Passed |
| `refunds` | 1, 2 | 596 | 91 | Passed |
| `failover` | 2 | 604 | 8 | Passed. The longest wait for a 202 was 105 ms. |
| `books` | 1, 2, 3 | 994 | 509 | Passed |
| `consortium` | 2, 3 | 1,016 | 13 | Passed. 610 of 610 checks with one bank dead or paused were on time. |

Seed 3 ran with the timed checks enforced at any load. So did three runs at `a335a38`, with range proofs: `consortium` passed with seed 5, and the
other two are findings above. Both passed with the same seeds after their fixes.

| Simulator | Commit | Seeds | Failed |
|---|---|---|---|
| Shard, random faults | `f2d335e` | 0 to 599 | 0 |
| Shard, random faults | `6b5c2e7` | 1,000 to 1,799 | 0 |
| Shard, `--fuzz` | `f2d335e` | 0 to 199 | 0 |
| Shard, `--slow` | `f2d335e` | 0 to 159 | 0 |
| Replication, `random_faults` | `f2d335e` | 0 to 1,499 | 0 |
| Replication, `random_faults` | `6b5c2e7` | 1,500 to 2,999 | 0 |
| Replication, `random_absences` | `f2d335e` | 0 to 999 | 0 |
| Replication, `random_absences` | `6b5c2e7` | 1,000 to 1,999 | 0 |
| Replication, `fuzzing` | `6b5c2e7` | 0 to 2,999 | 0 |

## Not checked

- Slow or lossy links, PostgreSQL sources and spellings of IDs have only their authors' tests.
- P12 is not built.

## After the last fixes

On 3077482, ten scenarios with the new seeds 31 and 32 had 12,685 jobs, 941 fault events and no violation, with the timed checks enforced.

A model that did not write them reviewed the three changes to existing checks. The confirmation of a book and the budget's refunds follow intended changes, and are as strict. The audit's wait for readmission is not: it
avoids a case that a3fc69a served and this build does not, in which two replicas stop just after an excluded one has returned. That loss of availability is open.
