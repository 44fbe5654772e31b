# Second review of changed tests

A model that wrote none of the changes read the changed, removed and newly marked tests and the changed checkers from d71265b5 to e67632f1, and the three changes that [the first review](review-of-changed-tests.md) lacked.
It built and ran nothing, so every measurement is the authors'. It read new tests only as successors, and no golden files. The tables describe e67632f1, before any repair.

## Weaker

| Test or promise | Commit | Result | Smallest repair |
|---|---|---|---|
| [The guarantees](../docs/concepts/guarantees.md) | 18977d60 | **Weaker than at 28eb9ef9.** Three things remove a job instead of two. P11 has eight opt-outs instead of three. `book switch`, a condition of one row of P11, now qualifies every promise under crashes. The behavior is not new. | Restore the three sentences, and list the cases as known issues |
| `test_killed_command_takes_effect_wholly_or_not_at_all` | b221ce8f | Its successor covers 22 commands instead of 5. **Weaker** for rotations: after a killed step it runs `renew` and not the next step, so a lost next CA key can pass. | Run the change's remaining steps |
| `an_extrapolation_ends_while_the_shard_is_silent` | 46a24789, 80e63f3d | **Removed** with the limit of 4 s, which then returned without it. The tests of a stopped shard accept any limit below about 20 s. | Test `ClockReading::build_clock` with the former values |
| `lost_connections_to_other_banks_reopen_gradually_…` | 4a8fab8e | Stricter on the rate. **Weaker** on the end: only three links must reopen, instead of all. | Restore `assert_eq!(listeners.len(), 0)` |
| `KNOWN_MISSES` | 67a177be | **Seven bounds rose** after 15333598 had set them, the most from 7.6 to 11% refused or late. They are of runs that 28eb9ef9 lacked, and had no bound at d71265b5. Three entries are gone. | Fix the misses, and restore the bounds |

## Changed requirements or workloads

| Test | Commit | Result |
|---|---|---|
| Two `correct_…_privilege…` tests of `units.rs`, and two cases of `joined_union_that_supplies_no_whole_balance_…` | 04001a06 | Removed: the role needs `SELECT` on the branches' tables, and each amount from a `UNION` is checked. Books that were accepted are now refused. None of these tests was in 28eb9ef9, and three expected failures now pass. |
| `leadership_moves_after_every_new_cut_of_one_client` | cc447b25 | It lost its mark by **a changed workload**: the follower cannot relay either. The former case still gets no handover, and relies on the relay. Rounds and timeouts are unchanged. |
| Two tests of `shard/relay.rs` | cc447b25 | They revoke a key instead of raising the revision. The same assertions, and one more. |
| `a_replica_with_a_hung_disk_is_excluded_…` | 3d12b4ef | Such a replica is no longer excluded. The successor restarts two to four replicas, with 18 seeds instead of 6. |
| The replication simulator's start of a replica | 3d12b4ef | It now accepts a failure on a full disk, and no other. The former check was wrong. |
| `pause_reaches_a_sibling_that_was_stopped` | dab58907 | Unmarked, with a pause of 15 s instead of 300 s, which exceeded the wait's timeout. It proves nothing if the sibling needs over 15 s to start. |
| `hold_counts_through_a_stop_of_its_shard_…` | 46a24789, 80e63f3d | The same assertions during the stop. After it, the hold must have ended. |
| The fault matrix's readiness check | 972d4ddd | New. Its author raised the grace period from 5 to 8 s before the commit, after one cell had missed. The existing cells keep their limits. |

## As strict, or stricter

| Test | Commit | Result |
|---|---|---|
| The journal's damage tests | adccb616 | New offsets. Runs of zeros are sampled at an eighth of the density, in a file of eight times the size. |
| The holds' privacy tests and life-cycle model | 46a24789 | They mask the ciphertext of outcomes, and still compare its length. Every run now stores outcomes, so the run with retention was a duplicate. |
| `periodic_snapshot_corrects_…`, `write_to_a_former_table_…`, `followed_book_does_not_return_…` | 6e63d015, b589ebe1 | The first uses the damage that remains undetected. The second lost its note with the note's cause. The third has more cases. |
| `version_2_keeps_…`, the batch's `error_names_the_line_…`, the transport's `wan_tests` | d259310e, 07414720, f4fd1e91 | The same assertions, with another setup |
| `job_is_leased_after_three_losses_of_triples` | 681290ed | Moved to batch leases, and marked as at 28eb9ef9 |
| The promise check, and `fatal_sync.c` | 972d4ddd, a943d1bc, a7f7c173 | More cases. A killed process loses no unsynced write. |
| The recovery tests, and the simulator's `--retention` | cc447b25, 7bfb265a | Stricter. `--mixed` keeps its random draws. |

No test that passed at 28eb9ef9 got a mark in this range. The marks that the first review allowed on admission tests of that release remain on some, with bounded misses.

## The first review

| Finding or change | State |
|---|---|
| `KNOWN_MISSES`, `overload_of_a_fast_shard_…`, the saturated host, `bank_that_dies_…`, `rows_that_finish_together_…` | Repaired in 15333598 and 67a177be. No bound exceeds its value at 28eb9ef9. |
| `check_rejection` | Repaired in 7bfb265a |
| `damage_to_a_last_frame_without_a_copy_is_a_gap` | Asserts the gap since adccb616 |
| The lossy leader's seeds | Its author records a pass of 174 to 999. The default range stays `174..180`. |
| The two limits that are wider by design | They needed no repair |
| The rollback tests' further check, 5e297f7b | **A changed workload,** with the same assertions. The former one had a race. The case that it avoids is a known issue, whose expected failure restarts the workers instead. |
| The lost job's repeat, 87e1d8da | Stricter: it requires the rejection, and keeps its assertion for a new request |
| The new entry of `known_misses.rs`, 22a75ee2 | It exempted late jobs without a bound. 67a177be removed it, and the run meets its limit. |

## State

The three sentences of the guarantees and the three tests have since been repaired as proposed, without a further reader. The seven raised bounds remain.
No second model has read the changes after e67632f1, or the fault matrix's readiness check, whose start moved from 5 s to 8 s after a cell had missed it.
