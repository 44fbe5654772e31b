# Successors of the tests of the budget store and the audit log

Successors without a path are in `crates/journal/tests/journal/`.

| Former test | Successor or reason |
|---|---|
| `budget_is_per_pair_counts_retries_once_and_is_exact_after_closing`, `charges_that_share_a_commit_count_at_once_and_after_a_restart` | `budget_is_per_pair_counts_retries_once_and_is_exact_after_any_stop`, `denied_row_does_not_affect_its_batch_and_a_refusal_costs_nothing` |
| `power_losses_cost_the_reservation_once_until_it_expires`, `power_loss_never_leaves_more_budget_than_the_answered_queries_do`, `unused_share_allows_a_query_after_a_crash_with_a_configured_reservation` | No reservation exists. The test above, `torn_tail_costs_no_query_and_is_no_gap`, and the cluster's `no_contribution_leaves_before_its_audit_line_is_synced` |
| `sync_of_a_reopened_store_does_not_confirm_an_earlier_charge`, `requests_during_a_sync_share_the_next_one_and_its_result` | A row and its sync are one step of one thread. |
| `uptime_restores_queries_across_a_restart_and_a_reboot_restores_none`, `lower_uptime_under_one_boot_id_restores_queries_from_then_on`, `rebuild_during_a_forward_clock_step_restores_no_query` | `uptime_restores_queries_across_a_restart_and_neither_a_reboot_nor_the_wall_clock_does`, `idle_uptime_outlasts_a_power_loss`. A rebuild reads the budget time from the log. |
| `version_1_opens_with_its_counts_whatever_the_wall_clock_shows`, `retry_is_free_only_while_the_ledger_remembers_every_job_with_its_id`, `refunds_leave_the_level_of_the_leased_jobs_alone`, `bucket_has_a_bounded_size_and_counts_the_jobs_that_it_drops`, `budget_continues_across_formats_and_stays_separate_within_one` | The same names, and `budget_continues_after_a_return_to_a_former_format` |
| `charge_covers_no_deadline_between_those_of_its_contributions` (expected to fail) | The same name, unmarked |
| `version_1_counts_of_a_spelling_move_to_the_canonical_id_once`, `budget_continues_from_a_former_bucket_without_a_peak_level` | `version_1_counts_of_a_spelling_count_once_for_the_canonical_id`, `budget_continues_from_an_inherited_or_former_bucket` |
| `refund_and_extended_deadline_outlast_a_power_loss`, `answer_about_a_later_first_deadline_refunds_nothing`, `answer_about_an_earlier_deadline_refunds_nothing` | `refund_outlasts_a_crash_and_does_not_apply_after_a_further_retry` |
| `compaction_removes_only_empty_buckets`, `memtable_is_flushed_during_a_compaction` | `merges_keep_every_live_budget_and_remove_the_restored_ones`. The second tested fjall's worker threads. |
| `stored_formats_keep_their_bytes` | `files_of_version_1_open_with_their_budgets_and_lines`, `version_2_keeps_its_counts_refunds_peaks_time_and_unreleased_reservation`, and the cluster's `released_budgets_and_audit_digests_match` |
| The eight tests of `budget/tests/damage.rs` | `no_damage_to_a_file_restores_a_query_or_silently_loses_a_line` for the journal, and for the import `damaged_store_restores_no_query`, `no_damage_to_a_table_or_a_manifest_restores_a_query_or_panics`, `no_wrong_sequence_number_in_the_journal_restores_a_query` and `chain_that_has_wrapped_around_is_not_taken_for_damage`. No store is created any more. |
| `measure_charges_after_a_crash` (ignored) | A benchmark: `examples/journal_rate.rs` |
| `new_store_counts_audited_contributions_and_is_exhausted_after_a_missing_file`, `only_the_longest_copy_of_a_file_counts_and_a_short_one_is_a_gap`, `records_from_a_rollback_are_a_gap` | `outdated_store_is_refused_until_it_is_deleted_and_the_audit_files_then_count`, `audit_line_without_a_search_digest_exhausts_every_budget`, `rebuilt_index_counts_a_missing_segment_only_within_the_window` |
| `outdated_copy_of_the_store_is_refused_until_it_is_deleted`, `copy_from_before_a_rebuild_is_refused` | `deleted_or_outdated_directory_exhausts_budgets_until_time_or_the_operator_restores_them` |
| `start_does_not_wait_for_a_rebuild` | The cluster's `bank_whose_budget_store_fails_or_hangs_is_missing_and_not_ready`, whose agent starts without a journal |
| `shares_add_up_to_the_budget_and_each_outlasts_a_crash`, `added_agent_gives_no_query_that_the_first_one_may_have_given`, `charge_is_adopted_only_for_the_same_job_and_within_the_share` | `siblings.rs` and `model.rs` |
| `neither_retries_nor_new_jobs_get_more_unpadded_lookups_than_the_budget`, and the five tests of `lookups.rs` | No source runs a query for one borrower, so there is no lookup to pad or to limit. |
| `full_files_are_compressed_without_losing_or_repeating_a_record`, `interrupted_compression_is_repeated_and_only_retention_removes_records`, `retention_keeps_new_records_during_and_after_a_backward_clock_step`, `records_start_on_their_own_line_in_the_file_of_their_date` | Segments are not compressed. `retention_keeps_budgets_and_the_newest_dates_across_clock_steps`, `export_has_the_members_of_version_2_after_the_lines_of_earlier_releases` |
| `record_after_the_removal_or_the_replacement_of_the_open_file_is_kept`, `record_between_the_copy_and_the_removal_of_the_open_file_is_kept`, `copy_of_the_data_directory_repeats_no_record` | `removed_open_segment_returns_with_all_of_its_lines`. No hard link exists. |
| `record_between_a_copy_before_midnight_and_a_removal_after_it_is_kept` (expected to fail) | `closed_segments_can_be_shipped_at_any_time_without_losing_a_line_or_a_charge`, `truncation_under_a_running_agent_is_reported_and_changes_no_budget` |

| Changed test | Change |
|---|---|
| Cluster tests and Python tests that read `audit/` or removed `query-budget/` | They run `bulwark journal export`, or remove `journal/index/`. The readiness fault of a failed disk is `journal`. |
| `failover_gives_no_more_queries_than_the_budget_and_at_least_one`, `an_added_agent_mints_no_query`, `retry_that_reaches_the_second_agent_costs_no_second_unit` | They expect the whole budget, without a copy of a store and without waiting for an adoption. |
| `bank_whose_running_agent_has_no_share_of_the_budget_is_missing` | The first agent now stops while it is detached; otherwise the second would get the whole budget. |
| `damaged_journal_restores_no_query` | It damages the only copy after a crash. The refusal is `budget_exhausted`, and `accept-loss` ends it. |
| `loss_of_the_root_secret_restores_no_query` | Unmarked. The agent is not ready, so the test waits for its fault. |
| `unusable_amount_costs_no_budget` (expected to fail) | Removed: `agent-journal.md` shows that no rule can pass it and keep the budget's promise. `unusable_amount_costs_one_unit_in_total_and_an_unreadable_book_none` stays. |
| `charge_that_waits_for_the_ledger_is_no_delay_of_the_agent` | It has no CSV book, which only got both requests past the former check before the lookup. |
| `upgraded_budget_store_contains_its_id_format` | It starts from the store that b509b2b wrote. |
| `test_crash_charges_the_reserved_queries_and_a_graceful_stop_does_not` | `test_neither_a_crash_nor_a_graceful_stop_charges_a_query` |
| `test_blocked_audit_write_does_not_block_the_api`, `test_blocked_budget_write_does_not_block_the_api` | `test_blocked_journal_write_does_not_block_the_api` |
| `tests/promises` | A crash of a sole agent no longer excuses a refusal. After a corrupt file, the operator runs `accept-loss` in place of deleting the store. |
| Mutations `unsynced-query-budget` and `unsplit-query-budget` | They remove the wait for the journal's sync, and the limit of a detached agent's share. |
