# Process tests on batches

**Problem.** Batches replace the submission path, and must keep every promise. So every process test ran on them before the former path was deleted.
At d5fcc067, 220 of 228 Rust tests passed unchanged. Seven observed a mechanism that batches lack, and one found a bug.

## Tests of a cluster

| Former test | What it observed | Successor |
|---|---|---|
| `inputs::inputs_survive_the_loss_of_two_replicas_that_had_them` | Input copies | `collecting_again::verdict_follows_the_loss_of_two_followers` |
| `inputs::inputs_survive_the_loss_of_the_leader_and_of_another_replica_that_had_them` | Input copies | `collecting_again::verdict_follows_the_loss_of_the_leader_and_a_follower` |
| `inputs::inputs_survive_sigkill_of_every_process` | | `collecting_again::verdict_follows_sigkill_of_every_process` |
| `agents::retry_that_reaches_the_second_agent_costs_no_second_unit` | The retry of a saved job reaches contributors | The same name. It retries a check that another bank refuses. |
| `leaks::storage_and_logs_hold_no_input`, `test_inputs_of_a_retried_job_survive_the_loss_of_two_replicas` | The scan reads `inputs/` | The same names. The scan must read `raft/`, which has the encrypted requests. |
| `agents::failover_gives_no_more_queries_than_the_budget_and_at_least_one` | The submitter's counter of bypassed agents | It reads the replicas' counter. |
| `seed_tables::positions_have_no_seeds_also_after_a_restart_with_a_lost_table` | 482 bytes for each candidate | The same name, with the 581 bytes of an input of one row |
| `revisions::checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent` | A known bug's 424 | The bug remains, as a 503, which the test also counts. |
| `consortium::bank_that_no_agent_can_connect_to_is_missing_and_not_ready` | | Renamed to `bank_that_no_replica_can_connect_to_is_missing_and_not_ready` |
| The matrix cell `agent.cut-link.agent` | The agent at the link's other end submitted nothing | Stricter: its checks count too. |
| `agent.slow-link.agent`, `coordinator.slow-link.follower` | Links that carried inputs. The fault now has no effect. | `agent.slow-link.member` and `agent.cut-link.member`, on the links that carry them now |
| `leader.slow-link.coordinator` | 256 kbit/s, which no longer delays a packet | 32 kbit/s |

The tests in `collecting_again` also lose a whole group, need a contributor's debt in the verdict, and check that the budget has lost exactly one unit for each attempt.

## Tests of one agent

Those of the contributor are in [another entry](test-successors-contributions.md). A successor without a path is in `agent/tests/protocol.rs`, and `sequencing` is in `crates/sequencer/tests`.

| Former test | Successor |
|---|---|
| `contributor_does_not_receive_the_reference` | A `BatchRow` has no reference. `leader_receives_neither_the_borrower_id_nor_the_reference_in_plaintext` |
| `job_without_a_credit_asks_no_contributor_and_its_retry_returns_the_saved_job`, `saved_job_is_returned_although_its_contributor_refuses_or_is_silent` | `idempotency::retry_returns_its_job_while_new_checks_are_refused` on a cluster, and `refusal_of_the_agent_itself_follows_a_lookup_of_the_key` |
| `job_that_waits_for_a_late_bank_leaves_its_credit_to_the_next_job`, and the same for an unreachable bank | `budget::jobs_that_wait_for_a_paused_bank_leave_room_for_the_others` on a cluster; `sequencing`: `bank_that_dies_under_load_causes_no_refusal` |
| `job_that_meets_a_backlog_is_submitted_again` | A check waits in the leader's queue: `admission/tests/scheduler` |
| `unusable_contribution_is_424_and_nothing_is_submitted` | `failure_of_a_contributor_is_a_short_424_with_its_bank_and_reason`; `sequencing`: `malformed_vote_fails_only_the_rows_that_ask_its_bank` |
| `refused_candidate_is_replaced_from_a_new_directory` | `rejected_check_is_submitted_once_more_after_a_new_directory`; `sequencing`: `rows_avoid_the_groups_that_a_bank_cannot_use` |
| `joined_request_does_not_inherit_a_refusal_whose_read_predates_it` | `repeat_does_not_inherit_a_refusal_whose_read_predates_it` |
| `contributor_refuses_every_invalid_header`, for a sender that is not the submitter | `collection.rs`: `other_bank_gets_no_position_and_holds_no_callback` |
| `operated_candidate_is_accepted_only_alone_and_while_no_other_group_is_available`, `candidates::own_group_is_a_candidate_only_alone_and_while_no_other_is_available` | `sequencing`: `submitter_gets_its_own_group_only_while_no_other_is_available`, `submitter_cannot_reach_its_own_group_by_refusing_the_others` |
| `candidates::submitter_with_a_member_in_every_group_gets_no_statement_through_an_unknown_one` | `sequencing`: `submitter_cannot_omit_a_bank_by_refusing_the_groups_that_it_can_use` |
| The other tests of `candidates`: load, and groups that are unavailable, draining or not started | The leader chooses by real stock: `admission/tests/scheduler`, and `membership` on a cluster |
| `routing::first_agent_is_preferred_unless_it_is_bypassed_or_late`, `distant_bank_is_not_asked_twice`, `delay_is_shared_until_half_of_the_other_banks_have_answered` | `sequencing`: `silent_agent_is_hedged_and_then_bypassed_until_its_sibling_is_silent`, `delay_that_all_banks_share_adds_no_call` |
| `late_agents::bank_is_late_only_if_few_are_and_its_delay_explains_the_wait` | `sequencing`: `timeout_at_a_saturated_agent_is_an_overload`, `agent_that_is_the_bottleneck_causes_refusals_and_neither_failures_nor_incomplete_checks` |
| `batch_schedule::only_large_jobs_of_a_busy_consortium_wait_and_all_for_the_same_instant` | `admission/tests/scheduler`: `idle_leader_forms_a_batch_at_once_and_the_next_after_the_interval` |
| `late_agent_gets_a_probe_without_a_request`, `reachability::delay_omits_the_last_round_trip_and_ends_with_any_contact` | [No probes](bugs/unreachable-bank.md#with-batches): `reachability::outage_needs_consecutive_samples_and_ends_with_any_connection` |

## The checkers

That of `bench` needed no change. The promise checker had to allow for a job that is collected again. Its first version accepted a book or an outage from any time until `decided_at`, for every job.
A second model's review found that looser than P1, and the budget check wrong in both directions. Now:

- A later book or outage is accepted only if the receipt's `attempt` is above 0, or if the job met a fault that can release a lease unopened.
- Each attempt counts as a unit. A check that gets a verdict after earlier attempts have used the budget is a violation, and a refusal after them is none.
- An `attempt` above 2 is a violation, and so is a missing audit line of a bank that counted only in a later lease.

The scenario `retention` timed out on both paths. It edited each `topology.json`, which has set no retention since the signed record. It now runs `authority configure`.

## Bugs found

| Test | With batches |
|---|---|
| `budget::jobs_that_wait_for_a_paused_bank_leave_room_for_the_others` | Some checks that wait for a paused bank got 429, and not 424. |
| `test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links` | 368 of 415 and 321 of 390 admitted jobs were on time, against P8's 99%. |
| The dashboard's `test_an_outage_is_reported_and_its_checks_do_not_become_recent` | It once counted four 503s twice. By reading, on either path: an agent repeats the counts of a heartbeat whose response it has not read, as when a pause outlasts the call's timeout. A report now has an ID, and a leader counts it once. Another run found the agent gone, which was no crash: the shell that had started the test ended while `bulwark up` was stopped, so the kernel sent the orphaned process group SIGHUP. |
| The matrix cell `agent.large-packets` | 21 of 271 offered checks were on time, and most others got 424. |
