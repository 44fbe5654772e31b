# Review of the tests that changed with batches

**Problem.** Deleting the former submission path removed or changed many tests. Each needs a successor for the same promise, and no fault test may get weaker. A model that wrote none of the changes reviewed them at cbfac889.

**Method.** A script listed the test functions and planted bugs at 1ae7cd0 (1,493), 8ce824c7 (1,765) and cbfac889 (1,811), and looked up each removed name in the journal. Of the 145 that went after 8ce824c7, 41 were not named
in full, and of the 314 that went before, 48. Outside admission, a row of `test-successors-*.md` covers those by their file or a short name, or the mechanism is gone. The diffs since 8ce824c7 of the suites below were then read.
The successors in sealing, the worker, the ledger's `shard` tests, the journal and PostgreSQL were matched by name only, and the simulator's lease checker was not read. Every planted bug's patch applies; none was run.

## Verdicts

| Change | Verdict |
|---|---|
| The simulator's capped link: long Raft messages no longer wait behind bulk data | Accepted. Raft has its own connections in production. Calls to agents now count as bulk data, which is stricter. |
| The failover's bounds on copies and prefetches are gone | Accepted. The mechanism is gone, and the bounds on latency, leases, refusals and expiries are unchanged. |
| `outages.rs` | Accepted. A submitter can no longer name a missing bank. The live bank is now cut off, and a job that must finish has to omit exactly the silent one. |
| The simulator's random faults | Stricter: agents fail too |
| The expected failure HANG29 in `slow.rs` accepts any panic with `P8: ` | Weaker. Another violation of P8 in that scenario would go unnoticed. |
| The fault matrix | Stricter: the agent at a cut link's other end submits too |
| `tests/test_load.py` | Unchanged since 1ae7cd0 |
| `tests/promises`: a later book or outage is accepted for a job that may have been collected again | Accepted, as P1 now reads. But any earlier fault of a worker or a replica in the run widens the period, so under random faults it ends at the decision for nearly every job. |
| `lost_disk_restores_no_query_…` waits for a 200 from `/readyz` | Accepted. The former wait accepted a degraded agent, and the test now also asserts the refusal's reason. |
| `docs/concepts/guarantees.md` against 1ae7cd0 | No promise is weaker, except by design: P1's collecting again and its budget units, lost outcomes after a recovery, and P11's two opt-outs. It named 11 tests that no longer existed, and b9c66d31 names their successors. |
| `admission/tests/overload` became `admission/tests/scheduler` | **Weaker**; see below |

## Admission

Nine scenarios that the credits passed had no run like them. The review ported seven to the scheduler's model (`changing_loads.rs`), with their loads and limits. At cbfac889 four of them failed:

| Scenario | Result | Limit |
|---|---|---|
| Checks after jobs with long timeouts were stuck for 60 s | All 196 refused | None |
| The other banks beside a new burst, on the leader's link | 3.2% refused | None |
| Goodput after a loss of two thirds of the capacity | 87% and 89% | 90% |
| 1.4 times the capacity of a shared host, at 35 ms | 0.59% late | 0.1% |

In the model, a stall of 3 to 10 s also caused refusals for 5 to 8 s after its end. On real processes, pausing the workers for 5 or 20 s caused none, and a stall of every replica's `fsync` for 5 s caused 3 s of them.

Two are not ported: the submitter's slow link, which the leader cannot see and `docs/internals/admission.md` lists as a limit, and stuck jobs while they are live.

`known_misses.rs` also exempts runs that had to pass before, such as a long failover (5% lost) and a slow bank (0.7%) on the slowest network. The former expected failures HANG25, HANG26 and HANG28 are among its entries, so
they are bounded and not fixed. The small shard's test allows 0.1% of late jobs instead of none, and the suite passes only with seed 1.

## Second review

Another model that wrote none of the changes repeated the list at 4eb3bea2: 444 tests and 6 planted bugs of 1ae7cd0 are gone. It read the bodies of the 444, without their helpers and parameter lists, and those of the successors that the journal names.
It matched the other successors by name, such as PostgreSQL's that have kept nearly the same one. [An entry of its own](test-successors-unnamed.md) has the 61 that were not named.

| Gap | Now |
|---|---|
| No test compared a member's shares with their digest, so its planted bug ran no test. **Reading had accepted the named successor;** only running the planted bug showed it. | `application_share_other_than_its_digest_is_invalid` is back, also for the mask |
| The test of an unreachable leader had a weaker successor, which hid that its bug was still open | [Fixed and restored](bugs/unreachable-leader-expires-jobs.md) |
| Two applications, book claims, outage statements, live jobs of an earlier release and wrong signers had no successor | [Each has one](test-successors-sealing.md). Every vote in the contributor's tests must also name its book. All passed at once. |
| The import of budgets shares types with the journal's own format, and its tests encoded some of them. No test had first deadlines or a former peak. | `bytes_of_1ae7cd0_keep_their_meaning` |
| The import of version 1 had one bucket, and not 2,500 | 20,000, with a failure after the first sync |
| The planted bug `expire-lost-job` no longer compiled | Refreshed |
| No planted bug logged the ciphertext that every bank can read, or dropped a book's claim | `log-encrypted-borrower`, `drop-book-claim` |

Two successors of PostgreSQL's tests remain weaker, as [their entry](test-successors-postgres.md) says: a wrong unit in one branch of both views, and a view that casts a numeric ID to text.

A planted bug proves nothing if its test fails for another reason. On a starved host `ignore-policy-in-force` counted as caught because the cluster did not start. Read the assertion that the script prints.

**The fault matrix** passed 46 of 47 cells at 4eb3bea2, with no violated promise. `coordinator.outbound` ran at a load average of 240 to 310: commits took up to 0.8 s, two jobs expired, and 157 checks got 429 within 15 s.
It then passed four times at a load average of 180, twice with the same seed. The host is the likely cause, but the refusals went on for some seconds in which admitted checks were quick, and **that is not explained.**

**Dead code.** A search for items without a user found four, one enum variant and three dependencies, which are deleted. `LedgerRequest::Bank` has no sender outside tests, and stays. The ten largest repeated passages are the ledger's frozen formats.
