# Third review of changed tests

A model that wrote none of the changes read the code, tests, mutations, manual and bug entries that changed from cbfbf599 to 9be7abca. It built and ran nothing, so every measurement is the authors'.
It read no golden files, and `state-of-known-bugs.md` and the changelog only in part. It read the repairs too.

No test that passed at 28eb9ef9 got a mark or was removed in this range, and `guarantees.md` is unchanged. The 14 tests of that release that are gone are in the [first](review-of-changed-tests.md) and [second](second-review-of-changed-tests.md) reviews.

## Findings

| Finding | Kind | State |
|---|---|---|
| A failover still dropped a booked hold if the book had a stored `as_of`, or the server no replay time. An independent model tester showed the same on processes. | Wrong approval | Repaired in 1477b78a. A repaid loan's hold can now count again, which is a known issue. |
| Since 1477b78a, a funding lacks a stopped shard's lead until that shard is back. So an agent without the hold's age can fund it after its end, also if the clocks stepped back before the hold. The known issue named only a step during its life. | Wrong funding | **Not repaired** at 9be7abca. `get_latest_time` could also use the extrapolated ledger time, less the gaps. |
| `time_that_an_agent_has_counted_in_a_gap_outlasts_its_file` passed at cbfbf599, and was deleted with its mutation | Weaker test | Restored as an expected failure. **The behavior stays worse.** |
| The manual no longer exempts `--not-rolled-back` from the wait for all agents, and that bug was listed as having no fix | Weaker sentence | Listed as [open, without an attempt](bugs/lossless-recovery-keeps-bank-missing.md). **The sentence stays weaker.** 28eb9ef9 did not have it. |
| The promise for issued keys ended in "apart from a known issue" | Weaker promise | Restored |
| After a queue, a bank whose calls stall is left out after up to 10 s, and the manual promises 4.5 s | Regression | A known issue with an expected failure. **Not fixed.** |
| One table's earlier export beside a still earlier one was only in the manual | A bug as a limit | A known issue with an expected failure. No option was built. |
| The decimal comma of `bulwark batch`, and a client's row count, were said to have no fix. A refusal fixes each, and also refuses correct files. | Wrong argument | Both are described as trade-offs |
| `4800,50kr` was refused, and passes since c89fc3a7 | Weaker check | Named in the known issue |
| The scheduler's model reports exact path delays that no load raises, unlike the probes of a saturated host | Favorable model | Stated, and compared on processes. The model is unchanged. |
| The late jobs after a loss of capacity rose from 3 to 5% in the known issues | Wider bound | Compared: seed 303 went from 3.1 to 4.9%, and two others improved |
| The known issues had 9% late beside a starved machine, and [the eighth series](speed-runs.md#eighth-series-one-shard) 17.6% | Outdated figure | **Not corrected** at 9be7abca. Whether the scheduler has regressed there is **not settled**. |
| The test of a caller's byte limit has no hold in its longest submission | Incomplete test | Stated. The limit is unchanged. |

One finding was wrong: the scheduler's default `shard_count` of 0 acts like 1.
The review missed the other regressions of the holds' ages, which [an independent model tester found](bugs/gap-revives-expired-holds.md), and that of the record's new member.

## Changed tests

| Test | Result |
|---|---|
| Five unit tests of `ExpiryClock`, and `an_extrapolation_ends_while_the_shard_is_silent` | Removed with their functions. `expiries.rs` checks the outcomes. |
| `hold_counts_through_a_stop_of_its_shard_…` | Its successor requires the hold's end within a second of its time to live, which is stricter |
| `hold_ends_in_time_while_its_shard_is_stopped`, `fence_covers_no_other_borrower_…`, two PostgreSQL tests, and the cold shard beside slow disks | Unmarked, and at least as strict. The last one relies on the model's exact path delays. |
| `switch_that_is_killed_after_its_renames_can_be_repeated` | Unmarked with **another workload**: it omits the command's last step instead of renaming the file. That is closer to a kill, and it has two more assertions. |
| The key filter's test | Twice the keys for twice the bytes, with the same limit on false matches |
| The simulator's `is_on_majority` | It also searches each disk's durable files, and still needs three disks. Unsynced writes do not count. |
| `KNOWN_MISSES` | Five entries are gone, and no remaining bound rose. The seven new ones are of new runs, and each has a bound. |
| The mutations | 105 commands use `--workspace`, with the same filters. The rewritten patches plant the same bugs. `hold-funding-ignores-lead` has a successor. |
| The new expected failures | Each names its bug in the message. `bank_contributes_during_a_reload` accepts any error during the reload, and requires the right balance before and after. |

## The proof step for a hung disk

The step holds against `compute_floor`, the probe's handler and the incarnations' file. A poll counts an answer without the stored incarnation only beside three with it. Every answer's trailer is merged before a floor is taken, and a boot promises nothing before its floor.
Rule 1 compares stored ballots, so a ballot that only a hung replica's memory has can only raise a floor.

The step's wording assumed that the next boot polls the superseded index. It now argues from the two polled peers that have stored the incarnation.
The proof does not treat a sequence in which each of those three loses its file, recovers, and crashes before it has stored the incarnation again.

## The ages of holds

Each age is a lower bound as long as no process's monotonic clock goes back. An agent that is resumed from an earlier snapshot of its memory would create claims that its siblings take for old. The guarantees already forbid rolling back a running virtual machine.

After this review, the funding during a stop was [narrowed](bugs/gap-revives-expired-holds.md), and the figure for a starved machine corrected. The reviewer has read neither.
