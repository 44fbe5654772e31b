# Successors of the tests of contributions

No test was removed. These replace the contributor's tests in `crates/agent/tests/{budget,protocol}.rs` once requests between agents are deleted. Successors without a path are in `crates/contributor/tests/contributions/`.

| Test | Successor or reason |
|---|---|
| `contributor_refuses_every_invalid_header`, `contribution_for_a_later_day_is_refused` | `invalid_row_is_refused_and_recorded_and_delays_no_other`, `invalid_batch_costs_no_budget`, `row_with_another_submitter_than_its_ciphertext_gets_no_position`, and `agent/tests/collection.rs` |
| `retries_cost_nothing_until_the_ledger_may_have_forgotten_the_job` | `retries_cost_neither_a_unit_nor_a_call_until_the_ledger_may_have_forgotten_the_job` |
| `only_the_proof_that_a_job_was_never_leased_returns_its_unit` | `only_the_proof_that_an_attempt_was_never_leased_returns_its_unit` |
| `charge_that_waits_for_the_ledger_is_no_delay_of_the_agent` | `refund_delays_neither_a_new_row_nor_another_refund_nor_the_heartbeats` |
| `operated_candidate_is_accepted_only_alone_and_while_no_other_group_is_available` | The leader chooses the group. |

Two tests changed, since a fence now covers single budgets. In both, the fenced agent still gives no query of the fenced budget.

| Test | Change |
|---|---|
| `fenced_emptied_outdated_or_damaged_agent_catches_up_before_it_contributes` | The fenced case expects `Exhausted`, not `CatchingUp`. |
| `lost_disk_restores_no_query_and_a_crash_takes_none_while_a_sibling_has_the_journal` | The fenced agent is ready, and must give exactly its share of another budget. The fenced budget's reason is `budget_exhausted`, not `storage_failed`. |

A model that wrote neither change has reviewed both. Each still requires zero queries of the fenced budget, before and after the sibling returns. The first test still requires
the exact denial, and the second adds an exact count for another budget. `fence_of_very_many_budgets_is_an_outage_and_ends_with_the_catch_up` has the former expectations of
`CatchingUp` and of an unready agent. The model's assertion that an unused budget keeps its size is skipped only in the new variant with a damaged journal.

Each batch states the ledger's history, so `Denial::NeedsHistory` is gone, and with it one assertion of `retry_is_free_only_while_the_ledger_remembers_every_job_with_its_id`.
The journal's tests had used the former path's requests, without a recovery ID. With a batch's, two tests of the import failed: a retry across the upgrade cost a second unit. That is fixed, and both are unchanged.

`lost_disk_restores_no_query_and_a_crash_takes_none_while_a_sibling_has_the_journal` failed once, by a fault of its own. It waited for the emptied agent with `wait_until_ready`, which accepts a degraded process,
and so killed the sibling about 20 ms after resuming it, before any exchange. The agent rightly refused. The test now waits for a 200 from `/readyz`, and also asserts the reason of the next refusal.
