# Successors of the PostgreSQL tests

The agent no longer runs a query for each borrower ([the design](postgresql-mirror.md)). The former tests were in `clients/python/tests`, and are named here without `test_`.
A successor of the form `module::name` is in `crates/positions/tests/postgresql`; one that starts with `test_` is in `clients/python/tests/test_postgresql.py`.

## test_postgresql.py

| Former tests | Successor or reason |
|---|---|
| `rows_add_up_and_the_borrower_id_stays_a_parameter` | `test_verdict_follows_each_commit_and_an_outage`, `changes::insert_update_and_delete_count_at_once_and_the_server_sees_no_borrower` |
| `credit_balance_is_zero_debt_and_offsets_nothing`, `fault_of_one_borrower_fails_only_that_job` | `contract::invalid_amount_fails_only_its_borrower`. Changed: a credit needs `allow_credit_balances`. A row that raises an error, or makes a total `NaN`, now refuses the book, since a `COPY` cannot skip it. The limit of 10,000 rows for a borrower is gone. |
| `unusable_position_costs_budget`, `text_of_the_server_reaches_no_log_and_no_readiness` | Kept. The failed cast is in `contract::text_of_the_server_that_can_quote_a_row_is_in_no_error`. |
| `invalid_query_is_refused`, `valid_query_is_accepted`, `agent_does_not_start_without_a_probe_and_a_unit` | `contract::invalid_relation_is_refused_with_its_remedy`, `contract::invalid_settings_name_what_to_add` |
| `decimal_amounts_are_read_in_the_declared_unit`, `float_is_read_with_the_precision_of_its_type` | `contract::amounts_are_read_in_the_unit_of_their_column`. Changed: `real` is refused, and `money` is read. |
| `probe_confirms_the_scale_of_every_column`, `probe_of_each_branch_confirms_its_scale`, `variable_rate_balance_of_an_unconfirmed_unit_is_not_used` | `hidden_debt::view_that_merges_drops_or_repeats_loans_is_refused`, `hidden_debt::faulty_batch_job_is_refused_by_the_totals_of_its_source`. `contract::unit_that_is_wrong_in_both_views_is_refused`. Weaker: a unit that is wrong in only one branch of both views may not move the mean enough, where that branch's probe showed it. |
| `number_that_the_column_cannot_hold_is_no_customer`, `lookup_uses_the_index`, and both tests of `parameters.rs` | No ID reaches the server. `hidden_debt::id_in_any_type_and_spelling_has_its_debt` has the types. |
| `row_security_is_refused_until_the_role_bypasses_it` | The same name in `hidden_debt` |
| `row_security_that_the_server_does_not_report_hides_the_probe`, `function_that_hides_only_other_rows_is_refused`, `function_that_reads_a_table_in_a_condition_is_opaque`, `sum_in_a_function_or_behind_a_foreign_table_is_refused` | `hidden_debt::function_that_hides_rows_needs_independent_totals`, `snapshots::foreign_table_needs_the_totals_of_its_original` |
| `probe_detects_missing_debt_in_the_same_lookup` | `reloads::half_loaded_table_is_refused_at_once`, `reloads::emptied_table_is_refused_with_any_totals` |
| `table_that_is_refilled_during_a_lookup_is_not_empty` | `reloads::snapshot_that_waits_for_a_truncated_partition_has_its_rows`, `reloads::read_that_waits_for_a_truncated_table_deletes_no_loan`. Behind a function or a foreign table, independent totals are required. |
| `overdue_lookup_is_repeated` | `connections::closed_or_stalled_connection_fails_no_lookup` |
| `query_that_is_slow_for_everyone_costs_no_budget`, `overloaded_source_blames_no_borrower`, `lookup_that_is_as_slow_as_the_probes_is_not_repeated` | No delay can be a borrower's. `connections::lookups_of_a_locked_table_share_the_connections`; every `assert_refused` asks for a customer and for another ID. |
| `sum_within_a_loan_can_be_allowed`, `query_that_merges_equal_loans_needs_their_id`, `except_without_all_is_refused`, both `distinct_in_…`, and the five on `UNION` branches and their probes | `hidden_debt::view_that_merges_drops_or_repeats_loans_is_refused`. The result is compared with totals, so the form of the SQL no longer matters. |
| `check_database_reports_what_an_agent_would` | `contract::check_database_reports_what_an_agent_would_and_writes_nothing`, `test_commands_lead_from_a_query_to_a_usable_source` |

## test_postgresql_inspection.py and the SQL cases of test_borrower_id_format.py

| Former tests | Successor or reason |
|---|---|
| Those that refuse a `LIMIT`, an aggregate, a `DISTINCT`, a grouping, a recursion or a `UNION` | `hidden_debt::view_that_merges_drops_or_repeats_loans_is_refused` |
| Those that refuse a join or a search with a number's text | `hidden_debt::condition_or_join_that_excludes_loans_is_refused` |
| Those on the type, the padding or the spellings of `$1` | `hidden_debt::id_in_any_type_and_spelling_has_its_debt` |
| `numeric_column_of_a_table_has_ids_of_both_lengths` | `contract::numeric_id_column_is_refused_if_a_lost_zero_names_another_borrower`. Weaker: a view that casts the number to text has the rows of a right book of the shorter ID. The former query gave that debt to both IDs. |
| Those on opaque functions | `hidden_debt::function_that_hides_rows_needs_independent_totals`, `changes::table_without_a_key_is_followed_by_snapshots`. Changed: the mode `follow` also refuses a harmless function without an SQL body. |
| Those that require the inspection to accept a right query, including its expected failures, and those on probes | There is no inspection and no probe. Each case in `hidden_debt` has a right view that is accepted. |
| `source_needs_a_declared_format`, `probes_follow_a_change_of_the_format` | `contract::book_follows_a_change_of_the_id_schemes` |

## test_postgresql_limits.py

| Former tests | Successor or reason |
|---|---|
| `faulty_table_that_equals_a_right_one_is_refused` (expected failure) | `hidden_debt::faulty_batch_job_is_refused_by_the_totals_of_its_source`; what remains is `hidden_debt::faults_that_the_totals_share_equal_right_books`. |
| `condition_that_equals_a_right_one_is_refused`, `number_in_the_json_of_a_row_hides_no_debt` (expected failures) | `hidden_debt::condition_or_join_that_excludes_loans_is_refused`, `hidden_debt::id_in_any_type_and_spelling_has_its_debt` |
| `drill_that_equals_a_failover_is_refused` (expected failure) | A limit: `failover::primary_that_ran_unreachable_throughout_a_promotion_is_not_ignored`, `failover::as_of_of_the_booking_system_bounds_a_drill` |
| `immutable_function_of_the_id_alone_is_opaque` | `hidden_debt::function_that_hides_rows_needs_independent_totals` |

## test_postgresql_connections.py, test_postgresql_currency.py, test_postgresql_reloads.py and test_postgresql_submitters.py

A test that is not listed has the same name, or nearly, in `connections`, `tls` or `failover`.

| Former tests | Successor or reason |
|---|---|
| `url_with_ca_file_and_unix_socket` | `tls::url_works_with_ca_file_and_without_one_on_loopback`. Most other tests connect through a Unix socket. |
| `untrusted_certificate_is_not_queried` | `tls::certificates_of_the_postgresql_manual_are_verified` |
| The three `pgbouncer_…`, `statements_are_not_compiled` | `connections::pooler_in_transaction_mode_keeps_no_state_and_gets_no_cancel_request` |
| `locked_table_keeps_the_connection_limit`, `retries_of_one_bank_fail_no_check_of_another` | `connections::lookups_of_a_locked_table_share_the_connections` |
| `query_that_outlasts_its_statement_timeout_is_cancelled` | `connections::abandoned_snapshot_leaves_no_backend`. A followed view can have no PL/pgSQL function that ignores a timeout. |
| `query_within_the_time_limit_passes_the_health_check` | The health check runs none of the bank's SQL. |
| `host_that_falls_silent_fails_over_to_its_standby`, `host_with_a_locked_table_is_bypassed` | Changed: the mode `follow` never reads a standby, which can lack loans. `failover::silent_primary_fails_over_to_its_promoted_standby`, `snapshots::book_outlasts_its_server_until_its_maximum_age`, `reloads::read_that_waits_for_a_truncated_table_deletes_no_loan` |
| `target_session_attrs_follows_a_promotion`, `silent_standby_is_bypassed_although_it_is_preferred` | `snapshots::target_session_attrs_selects_the_host`, `failover::only_listed_standby_is_not_used_after_its_promotion` |
| `standby_is_used_only_with_a_recent_commit` | `snapshots::disconnected_standby_expires_although_its_upstream_streams` |
| `lag_query_replaces_the_replay_functions`, `lag_query_must_return_one_number`, `materialized_view_needs_a_lag_query` | `snapshots::stored_as_of_replaces_the_replay_time`, `contract::invalid_relation_is_refused_with_its_remedy`, `snapshots::materialized_view_needs_a_stored_as_of` |
| `logical_replica_is_no_fallback_without_a_lag_query` | `snapshots::unsubscribed_partition_of_a_logical_replica_is_refused` |
| `lag_query_does_not_decide_between_a_restarted_primary_and_its_copy` | `failover::former_primary_is_never_used_again` |
| `address_can_balance_copies_that_have_a_lag_query` | `snapshots::unrelated_servers_need_snapshots_with_a_stored_as_of`. Changed: list the copies. A snapshot that reaches another server than the health check did is repeated. |
| `table_that_is_emptied_during_a_lookup_is_detected`, both `partition_that_is_…` | `reloads`, and `load` for the races |
| `reloads_a_restart_and_a_failover_behind_pgbouncer` | `test_reloads_a_crash_and_a_failover_behind_pgbouncer`, both tests of `load` |
| `response_time_of_a_retry_shows_no_customer`, and the tests of `agent/src/contributor/lookups.rs` with their expected failure | Nothing is padded or limited, since no statement depends on the borrower: `changes::insert_update_and_delete_count_at_once_and_the_server_sees_no_borrower` |
