# The 61 removed tests that no other entry named

Each is a test of 1ae7cd0, read beside its successor in the [second review](review-test-successors.md#second-review). Python tests are named without `test_`.

| Former tests | Successor or reason |
|---|---|
| `query_gets_the_id_in_the_declared_format` | No query gets an ID. `id_in_any_type_and_spelling_has_its_debt` |
| `spelling_that_the_server_converts_has_no_budget_of_its_own` | The server converts no request. `budget_belongs_to_a_submitter_and_a_borrower_in_any_spelling` |
| `stopped_server_fails_checks_until_it_is_back`, `silent_first_host_is_skipped`, `pgbouncer_in_transaction_mode` | `stopped_server_fails_lookups_until_it_is_back`, the same name, `pooler_in_transaction_mode_keeps_no_state_and_gets_no_cancel_request` |
| `no_setting_accepts_a_query_that_drops_loans`, `selection_of_rows_needs_a_declaration`, `maximum_within_a_summed_loan_needs_one_declaration`, `sum_in_a_having_clause_is_refused` | The settings are gone, and the rows must match totals: `view_that_merges_drops_or_repeats_loans_is_refused`, `condition_or_join_that_excludes_loans_is_refused` |
| `empty_partition_and_join_need_no_probe`, `function_that_is_inlined_or_unused_is_not_opaque`, `constant_row_count_or_recursion_without_a_merge_is_accepted` | They bounded false refusals of the probes and the inspection, which are gone |
| `small_demands_are_met_and_large_ones_split_the_rest`, `window_below_one_job_per_bank_goes_to_the_lowest_usages` | `bursts_cost_only_their_banks_and_get_equal_rates`, `small_bank_of_a_small_overloaded_shard_is_served` |
| `no_way_of_ending_a_submission_leaks_its_credit` | No credit exists. The leader's rows: `each_row_ends_once_and_only_faulty_banks_fail_or_delay_it` |
| `jobs_that_finish_together_prove_their_cost_over_their_duration` | `rows_that_finish_together_prove_their_cost_over_their_duration` |
| `overload_from_a_cold_start_keeps_goodput_deadlines_and_fair_shares`, `cold_shard_with_a_low_capacity_admits_no_more_than_it_finishes`, `window_follows_a_loss_of_capacity`, `nothing_is_refused_below_capacity`, `short_burst_with_a_long_timeout_waits_instead_of_being_refused`, `bank_with_a_slow_link_is_limited_to_what_it_carries` | `admission/tests/scheduler`. The [first review](review-test-successors.md#admission) found these weaker, and the second did not judge them again. |
| `equal_groups_get_equal_load_and_an_empty_group_gets_less`, `group_that_has_not_started_is_no_candidate`, `unavailable_and_draining_groups_are_passed_over` | `idle_leader_forms_a_batch_at_once_and_the_next_after_the_interval`, `submitter_gets_its_own_group_only_while_no_other_is_available`, `unavailable_group_gets_no_lease`. No test bounds the spread of the load; those of goodput need it. |
| `no_damage_to_a_table_without_links_restores_a_query`, `version_1_with_a_damaged_journal_restores_no_query` | `no_damage_to_a_table_or_a_manifest_restores_a_query_or_panics`, `damaged_store_restores_no_query` |
| `damaged_store_refuses_charges_until_it_is_deleted`, `crash_during_creation_leaves_no_partial_store` | `outdated_store_is_refused_until_it_is_deleted_and_the_audit_files_then_count`, `import_that_fails_after_its_first_sync_is_repeated_and_counts_each_query_once` |
| `search_under_a_permissive_pattern_is_bounded_and_finds_the_key` | No such pattern is searched. `expansions_have_the_separators_and_zeros_of_the_templates` |
| `short_padding_delays_no_other_lookup` | Nothing is padded. `input_leaves_before_the_sync_and_the_vote_after_it_whatever_the_book_has` |
| `jobs_that_a_forced_recovery_lost_keep_their_units_and_their_keys_cost_again`, `absence_is_proof_across_a_restart_and_none_across_a_forced_recovery` | The same names, without `forced_` |
| `a_leader_of_an_earlier_release_removes_no_entry_without_a_common_one` | `a_process_of_the_previous_release_is_refused_with_the_cause` |
| `a_damaged_segment_keeps_its_earlier_records_and_the_others_can_be_written_again`, `a_segment_of_another_version_is_refused`, `frame_encoding_is_unchanged`, `a_segment_is_closed_when_it_is_full_or_its_first_record_has_expired` | No replica stores an input |
| `a_full_quota_refuses_only_its_bank_until_a_segment_expires` | `bank_that_fills_its_memory_leaves_some_for_the_others`, `flood_of_one_bank_is_bounded_and_displaces_no_input_of_another` |
| `three_replicas_get_a_copy_and_an_outdated_one_gets_none`, `concurrent_jobs_of_one_agent_load_all_replicas_alike`, `a_failed_or_silent_replica_costs_only_the_first_job_and_is_used_again_once_it_answers`, `a_copy_that_the_leader_does_not_find_is_replaced`, `a_copy_whose_announcement_is_still_in_transit_is_not_replaced`, `a_replica_that_refuses_or_is_silent_is_not_sent_a_second_copy` | No copy is sent. For P1: `job_outlasts_the_successive_loss_of_every_disk` |
| `a_fetch_asks_one_holder_and_another_when_that_fails_or_lags` | `member_that_no_agent_reaches_delays_no_job` |
| `shares_that_cancel_under_a_known_challenge_change_their_coefficients` | `member_with_any_wrong_seed_fails_the_degree_proof` |
| `proof_holds_exactly_for_values_in_range`, `each_value_is_valid_exactly_up_to_the_maximum` | `proof_holds_and_flags_exactly_the_entries_out_of_range` |
| `each_digit_is_valid_exactly_in_its_range` | `digits_that_pass_give_values_up_to_the_maximum_and_flags_up_to_one` |
| `errors_of_two_digits_do_not_cancel`, `each_challenge_depends_on_all_earlier_values`, `proof_fails_after_a_change_to_any_corrections` | `every_digit_has_a_weight_of_its_own_under_every_hash`, `proof_fails_after_a_change_to_any_correction_even_under_the_same_weights` |
| `fresh_masks_span_the_effect_of_the_values_on_the_corrections` | `no_pair_learns_a_digit_unless_the_proof_is_opened_at_two_points` |
| `optional_hyphen_that_can_move_does_not_change_the_borrower` | Its pattern is refused: `pattern_that_can_split_or_merge_borrowers_is_refused_with_what_to_declare` |
| `a_member_refuses_a_change_to_any_byte_except_another_members_mac`, `a_member_refuses_a_change_to_any_byte_of_its_section_except_another_members_mac`, `a_position_of_any_other_length_is_refused_before_and_after_trimming` | `no_member_reads_an_input_with_a_flipped_bit_or_another_length`, `any_altered_byte_of_a_contribution_is_invalid_except_in_one_mac` |
| `commitments_shares_and_signatures_equal_those_of_the_library`, `a_signer_needs_three_distinct_members_and_its_own_commitment` | `shares_and_group_commitments_equal_those_of_the_library`, `a_signer_needs_two_other_members_with_as_many_nonces` |
| `aggregation_names_the_signer_of_a_wrong_share` | The name was only logged, and no longer is. `job_succeeds_although_every_signature_share_of_one_member_is_wrong` |
