# Review of the tests that the speed work changed

A model that wrote none of the changes read every changed, removed or newly marked test from a4e25f9b to 5030923f, and compared the admission suite with 28eb9ef9 too. It built and ran nothing, so every measurement below is the authors'. It did not review new tests, golden files or planted bugs. The tables describe 5030923f, before any repair.

## Weaker, or wrongly marked

| Test | Commit | Result | Smallest repair |
|---|---|---|---|
| The admission suite's `KNOWN_MISSES` | "Restore the scheduler's tests to their former limits"; "Replace the scheduler's load states by one window that measures latency" | **Weaker.** The 13 entries that remain of 27 have lost their bounds, so 100% refused beside a dead bank passes. Five now exceed their former bounds: a dead bank 2.08% (0.22) and 0.13% (0.016), in runs twice as long; p99 of refusals 1,853 ms (1,500) and 1,851 ms (1,400); a review 34.4% unused (32). An entry that no longer misses is not reported while another of its test does. | Keep the marks, and give each entry a bound again. Fix the five, or list them as regressions. |
| The simulator's `check_rejection` (P8) | "Reject a request that is older than its shard's recovery" | **Weaker.** It accepts the new reason for any request, at any time after a recovery has begun. A shard that then rejects every request satisfies this check. | Require that the request arrived before `recovery_end` |
| `test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host` | "State what remains of late checks on full links and a saturated host" | **Weaker** than its restored form: the minimum on time fell from 90% to 50%, after runs with 90 and 94%. At a4e25f9b and 28eb9ef9 it had none. | Remove `min_fraction=0.5` |
| `overload_of_a_fast_shard_is_refused` | The two commits of the first row | **Wrongly marked.** It passed at 28eb9ef9, and all its runs of that release now meet every limit. Only the added runs with two agents miss, at a limit that their predecessors of 1ae7cd0 did not have. | Move those runs to their own marked test |
| `bank_that_dies_under_load_causes_no_refusal` | "Leave a bank out only for a delay that no load can cause" | **Weaker.** The bound on calls covers 2 to 4 s instead of 0.5 to 2.5 s. Direct calls before 2 s have no bound. | Bound those too |
| `rows_that_finish_together_prove_their_cost_over_their_duration` | "Replace the scheduler's load states…" | **Weaker.** The rate may take 40 s instead of 10 s to fall to a twentieth. The time constant rose from 3 s to 10 s, which needs 30 s. | Use `3 * PROOF_MS`, and record the change |
| `a_lossy_leader_does_not_return_with_any_seed` | "Keep the leader under a load that fills any replica's link" | **Fewer seeds.** It lost its mark, and its range shrank from `174..1000` to `174..180`, for a bug of about one seed in 1,000. Three seeds that failed before are kept. | Run the former range once, and record the result |
| `test_damage_to_the_last_answered_frame_is_a_gap_after_a_power_loss` | "Sync the journal once before a vote" | Its successor is stricter for a frame with a copy. **Weaker** for one without: `damage_to_a_last_frame_without_a_copy_is_a_gap` checks the budgets, and not that the export reports a gap. | Assert the gap |
| `change_of_leader_costs_at_most_a_quarter_of_a_pool` | "Reserve up to a third of a pool" | **A wider limit, by design:** a third. Still an exact comparison. | None; a changed requirement |
| `silent_bank_gets_two_thirds_…`, `silent_bank_with_prompt_heartbeats_…` | "Leave a bank out only…" | **A wider limit, by design:** 2,333 ms instead of 2,000, and 46,666 instead of 40,000. Still exact. A new test keeps two thirds for a disconnected bank. | None; a changed requirement |

## As strict, or stricter

| Test | Commit | Result |
|---|---|---|
| The five other marked admission tests that passed at 28eb9ef9 | "Restore the scheduler's tests…" | Each had exemptions at 28eb9ef9, so its mark is allowed. It hides no miss outside the list. No requirement that 28eb9ef9 met is on the list, and 14 exemptions are gone. |
| The other admission tests, and the model | The same; "Replace the scheduler's load states…" | Stricter: runs of 30 s, two agents, no late job on the small shard, a limit on delayed leases, four marks removed. Seed and order of random draws are unchanged. The model's new majority signal has no jitter, which favours the scheduler, and the constants were tuned on seed 1. |
| Three unit tests of `Pipeline` and `RecentMinimum` | "Replace the scheduler's load states…" | Removed with their types. The new window has no unit test; the model's runs cover it. |
| Four unit tests of `absences.rs`, `late_timer_is_starvation_…` | "Leave a bank out only…" | Removed with their mechanism. `slow_banks.rs` checks the outcomes, except for an agent that is both saturated and disconnected. |
| `silent_agent_is_hedged_…` | "Stay with the agent that votes first, and hedge by the sibling's latency" | As strict for the new rule, with a shorter time and both directions |
| Two failover tests of `cluster/agents.rs` | "Let the tests of a failover start at either agent" | The same assertions |
| `count_contributions` of `released.rs` | "Count a job once if both of a bank's agents have audited it" | As strict for the budget: the number of verdicts and the 424 are still exact, and two lines at one agent still count twice |
| `unchanged_local_book_needs_no_thread_…` | "Let a test of a replaced book accept the new one, and record the fourth series" | As strict: the old book still fails it |
| `no_damage_to_a_file_…`, `torn_tail_…`, `damaged_frame_hides_…`, `damaged_journal_restores_no_query` | "Sync the journal once before a vote" | The same assertions. Only bytes deep inside runs of zeros are skipped. |
| The journal's seeded model | "Let siblings sync a charge at the same time" | Stricter: each seed also runs with overlapping syncs |
| `charge_covers_no_deadline_…`, `fence_of_very_many_budgets_…` | "Restore the weakened tests, and P8's former exception" | Rightly marked: they asserted their bugs. The parts that hold have passing tests. |
| The two tests of full links in `test_load.py`, the promise check, `new_copy_of_a_book_…`, the simulator's P5, and three narrowed marks | The same | Stricter |
| `assert_failed` of `consortium.rs` | "Show the scheduler each result when it arrives, and require 424 at once" | Stricter: no retry after a 429 |
| `a_uniform_loss_causes_no_election_with_any_seed` | "Keep the leader under a load…" | Marked as before. Its first seed is 309 instead of 99; the range, which has both, is unchanged. |
| `each_role_is_refused_on_every_other_roles_channel` | "Give the rounds of leases their own connections" | Stricter: one more caller and channel |
| `uniformly_full_links_evict_nobody`, `new_callbacks_overtake_those_of_a_stall`, two tests of `test_submissions.py`, and the `wrong_unit_…` tests of `units.rs` that lost their marks | Their fixes | Stricter |

## State

| Repair | State |
|---|---|
| `KNOWN_MISSES` | Each entry has a bound again, and one that no longer misses fails its test. The five that exceeded the bounds of 28eb9ef9 are within them, or gone. Later fixes raised seven bounds of runs that this release lacked: three p99s with two agents by up to 8%, and four cold starts on slow disks, by up to 3.4 points. |
| `overload_of_a_fast_shard_is_refused` | Unmarked. The runs with two agents have their own test. |
| The saturated host | Requires 90% again in every run |
| `bank_that_dies_under_load_causes_no_refusal` | At most 15 direct calls from 0.5 to 2 s. Release 28eb9ef9 allowed 16 on both paths until 2.5 s. |
| `rows_that_finish_together_…` | Uses `3 * PROOF_MS`, which is 30 s. A proven rate now lasts longer by design. |

The other repairs have not been made. Three later changes of tests had no second reader:
[the rollback tests' further check](bugs/tests-worker-saw-no-lost-entry.md), [the lost job's repeat](bugs/request-outlasts-recovery.md), and the new entry of `known_misses.rs`.

The simulator's `check_rejection` has since been repaired: the request must precede the recovery's end, or be older than the retention. `a_lossy_leader_does_not_return_with_any_seed` has passed its former range, seeds 174 to 999.
