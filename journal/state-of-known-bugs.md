# The state of each known bug of 28eb9ef9

Two lists described that release. Independent model testers showed the bugs LEDGER1 to TOOL10 on its binary, and a model compiled the rows KL1 to KU20 from the project's own records. Some bugs are in both.
Bugs that were found later are in [the index of bugs](bugs/README.md), and those that are still open in [Known issues](../docs/known-issues.md).

| State | Meaning |
|---|---|
| fixed | The named test covers the fix, and has no mark. |
| open | All or part of the bug remains. "(xfail)" marks its expected failure. |
| no fix | The linked entry argues that what remains cannot be fixed without breaking another promise. |
| stated limit | A fix needs a feature: protection against cheating parties, or pseudonyms for applicants. |
| partly examined, not examined | An unexplained observation or an untried lead |

A script checked that each named test is in the source, and that it is marked as an expected failure exactly where this table says so. The tests were not run for this table, and the results of runs are those of the linked entries.

| ID | Bug | State | Evidence |
|---|---|---|---|
| LEDGER1 | Retention deleted imported jobs with undelivered callbacks | fixed | `imported_job_is_retained_until_its_imported_callback_is_delivered`. [Entry](bugs/removal-deletes-job-with-undelivered-callback.md). |
| LEDGER2 | An interrupted catch-up forgot a key | fixed | `a_reused_key_names_its_newest_job_after_a_transfer_a_replay_and_a_transfer`. [Entry](bugs/interrupted-catch-up-forgets-a-key.md). |
| LEDGER3 | An ended epoch acknowledged jobs | fixed | `replicas_whose_record_has_ended_their_epoch_serve_nothing`. [Entry](bugs/ended-epoch-acknowledges-jobs.md). |
| LEDGER4 | A rollback's restarted survivor was overwritten | open | Fixed for certified entries: `a_restarted_survivor_of_a_rollback_keeps_its_log`. The last 100 ms remain: `a_restarted_survivor_of_a_rollback_keeps_its_last_entry` (xfail). [Entry](bugs/restarted-survivor-overwritten.md). |
| LEDGER5 | A repeated restore reused an epoch | fixed | `each_consent_permits_one_restore_in_its_own_directory`. [Entry](bugs/repeated-restore-restarts-epoch.md). |
| LEDGER6 | A power loss dropped the terminal store | fixed | `test_power_loss_keeps_jobs_holds_budgets_and_keys`. [Entry](bugs/power-loss-drops-terminal-store.md). |
| LEDGER7 | A clock step deleted jobs and holds | fixed | `a_step_of_the_clocks_ends_no_retention`, `step_of_the_clocks_ends_no_hold_and_delays_no_later_one`. The fix has [open bugs of its own](bugs/gap-revives-expired-holds.md). [Entry](bugs/clock-step-deletes-jobs-and-holds.md). |
| LEDGER8 | A restored heir lost the removed shard without notice | fixed | The loss now needs `--abandon-shard`: `heir_that_lacks_a_removed_shard_reports_its_jobs_as_lost`. [Entry](bugs/restored-heir-loses-removed-shard.md). |
| LEDGER9 | A retired shard's recovery discarded its import | fixed | `removal_brings_back_no_job_that_a_recovery_of_the_retired_shard_has_lost`. [Entry](bugs/retired-shard-recovery-discards-import.md). |
| LEDGER10 | A recovery from intact logs lost live jobs | fixed | `a_recovery_from_intact_logs_gives_each_live_job_its_verdict`. A bank whose agent has restarted needs `--not-rolled-back`. [Entry](bugs/intact-recovery-loses-live-jobs.md). |
| LEDGER11 | A success and an expiry after a rollback | no fix | Fixed while a witness runs: `a_leader_checks_each_entry_that_a_worker_names`. Without one, the shard equals one that stopped earlier: `a_rollback_without_a_running_witness_gives_no_second_result` (xfail). [Entry](bugs/rollback-gives-success-and-expiry.md). |
| LEDGER12 | A backup of a lost timeline was usable | fixed | `a_backup_with_entries_that_a_rollback_has_lost_is_abandoned`. [Entry](bugs/rolled-back-backup-not-abandoned.md). |
| LEDGER13 | A request was charged after its 422 | fixed | `conflict_after_an_unknown_outcome_is_not_a_4xx`. [Entry](bugs/conflict-is-charged-later.md). |
| LEDGER14 | A deposed leader returned a deleted job | fixed | `a_leader_without_a_majority_returns_no_terminal_job`. [Entry](bugs/deposed-leader-returns-deleted-job.md). |
| LEDGER15 | An early removal stalled the heir | fixed | `heir_imports_the_shard_if_only_its_leader_has_installed_a_premature_removal`. [Entry](bugs/early-removal-stalls-heir.md). |
| LEDGER16 | A loss report was never withdrawn | fixed | `a_shard_can_be_sealed_once_every_report_is_withdrawn`. [Entry](bugs/loss-report-never-withdrawn.md). |
| LEDGER17 | A forced removal lost group keys | fixed | `premature_removal_loses_jobs_only_with_the_approval_of_the_heirs_operators`. [Entry](bugs/forced-removal-loses-group-keys.md). |
| LEDGER18 | A lost identity file stopped a replica | fixed | `a_replica_that_has_lost_its_identity_file_rebuilds_itself`. [Entry](bugs/missing-identity-file-stops-replica.md). |
| CLAIM1 | A followed book ended a top-up's hold early | fixed | `followed_book_has_a_funded_loan_only_from_its_stored_as_of`. [Entry](bugs/followed-book-ends-hold-early.md). |
| CLAIM2 | A fenced agent approved under a funded hold | fixed | `agent_that_has_missed_a_funding_refuses_a_check_under_that_hold`. [Entry](bugs/fenced-agent-checks-under-funded-hold.md). |
| CLAIM3 | A delayed deletion removed the next hold | fixed | `test_delayed_copy_of_a_deletion_leaves_the_next_hold`. No fix for a caller that sends no `revision`: `delayed_deletion_without_a_revision_leaves_the_next_hold` (xfail). [Entry](bugs/late-delete-releases-new-hold.md). |
| CLAIM4 | A removed template hid a hold | fixed | `hold_counts_after_the_template_of_its_spelling_is_removed`. [Entry](bugs/removed-template-hides-hold.md). |
| CLAIM5 | Another borrower's loan ended a hold | fixed | `funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces`. [Entry](bugs/other-borrowers-loan-ends-hold.md). |
| CLAIM6 | An earlier export had neither hold nor loan | fixed | `booked_hold_counts_beside_an_earlier_book_only`. [Entry](bugs/earlier-export-drops-booked-hold.md). |
| CLAIM7 | An emptied hold file lost holds | fixed | `file_that_has_lost_its_start_is_completed_from_the_shards`. [Entry](bugs/emptied-hold-file-loses-holds.md). |
| CLAIM8 | An inquiry-only bank's holds did not count | fixed | `bank_with_a_hold_cannot_declare_that_it_has_no_book`. [Entry](bugs/inquiry-only-bank-drops-holds.md). |
| CLAIM9 | A funding near the expiry left a gap | fixed | `funding_near_the_expiry_fails_unless_the_hold_has_never_stopped_counting`. [Entry](bugs/funding-near-expiry-leaves-gap.md). |
| CLAIM10 | A repeat revived a declined claim | fixed | `repeat_of_a_saved_check_places_no_claim`. [Entry](bugs/repeat-revives-declined-claim.md). |
| CLAIM11 | The same during a failover | fixed | `end_of_a_job_releases_the_other_claims_of_its_request`. [Entry](bugs/repeat-revives-declined-claim.md). |
| CLAIM12 | A funding and a deletion both succeeded | fixed | `funding_and_deletion_at_two_agents_never_both_succeed`. [Entry](bugs/funding-and-deletion-both-succeed.md). |
| CLAIM13 | A padded `loan_id` counted twice | fixed | `funded_loan_is_found_in_any_encoding_and_with_any_padding`. [Entry](bugs/padded-loan-id-counts-twice.md). |
| CLAIM14 | A funding kept a declined increase | fixed | `funding_waits_only_for_a_check_that_would_enlarge_the_hold`. [Entry](bugs/funding-keeps-declined-increase.md). |
| CLAIM15 | A returning agent revived a deleted hold | fixed | `closure_is_stored_until_a_week_after_every_agent_and_shard_has_it`. No fix if an old backup replaces every copy: `backup_of_any_age_revives_no_removed_hold_if_the_file_is_lost_with_the_shard` (xfail). [Entry](bugs/returning-agent-revives-closed-hold.md). |
| CLAIM16 | An export showed a decline too early | fixed | `export_shows_a_decline_only_once_its_claim_is_released`. [Entry](bugs/export-shows-decline-early.md). |
| CLAIM17 | A claim outlasted its declined retry | fixed | `end_of_a_job_releases_the_other_claims_of_its_request`. [Entry](bugs/claim-outlasts-retry-after-recovery.md). |
| CLAIM18 | A refused claim counted at a cut sibling | fixed | `refusal_that_a_sibling_can_lack_is_an_error`. [Entry](bugs/refused-claim-counts-at-cut-sibling.md). |
| CLAIM19 | A lost file revived a declined claim | open | Narrowed: `agent_without_its_file_gets_a_removed_jobs_decline_from_its_sibling`. It remains if no agent runs until retention removes the job: `decline_that_no_agent_reads_before_the_removal_of_its_job_ends_its_claim` (xfail). [Entry](bugs/lost-file-revives-declined-claim.md). |
| CLAIM20 | Slow disks kept agents fenced | fixed | `slow_disks_never_leave_a_bank_without_a_vote`. [Entry](bugs/slow-disk-keeps-agents-fenced.md). |
| CLAIM21 | A one-way cut refused holds | fixed | `agent_that_its_sibling_cannot_call_stays_fenced`. [Entry](bugs/slow-disk-keeps-agents-fenced.md). |
| CLAIM22 | A restart forgot a fence | fixed | `fence_outlasts_a_restart_during_a_shard_outage`. [Entry](bugs/restart-forgets-hold-fence.md). |
| CLAIM23 | Expiries stalled a shard at midnight | fixed | `one_log_entry_deletes_a_bounded_number_of_expired_entries`. [Entry](bugs/deleted-holds-stall-shard.md). |
| SOURCE1 | Short IDs were padded with zeros | fixed | `short_form_of_an_id_is_not_padded_into_another_id`. [Entry](bugs/short-id-is-zero-padded.md). |
| SOURCE2 | Open sessions logged a replaced column | fixed | `book_equals_its_view_after_random_migrations_and_writes`. [Entry](bugs/postgresql-trigger-reads-former-column.md). |
| SOURCE3 | A database from a template went unnoticed | fixed | `book_equals_its_view_after_random_migrations_and_writes`. [Entry](bugs/postgresql-database-created-again.md). |
| SOURCE4 | A default argument read the clock | fixed | `view_that_changes_without_a_write_is_not_followed`. [Entry](bugs/postgresql-default-argument-reads-clock.md). |
| SOURCE5 | A function had its own time zone | fixed | `view_that_changes_without_a_write_is_not_followed`. [Entry](bugs/postgresql-function-time-zone.md). |
| SOURCE6 | A virtual column's expression changed | fixed | `book_equals_its_view_after_random_migrations_and_writes`, on PostgreSQL 18 only. [Entry](bugs/postgresql-virtual-column-expression.md). |
| SOURCE7 | An unopened export was not reported | fixed | `successor_that_cannot_be_opened_marks_the_last_book_as_replaced_also_after_a_restart`. [Entry](bugs/unopened-book-is-not-reported.md). |
| SOURCE8 | An agent without a source ignored a switch | fixed | `agent_without_a_source_contributes_only_while_the_newest_book_is_empty`. [Entry](bugs/agent-without-source-ignores-switch.md). |
| SOURCE9 | An `as_of` column hid replaced rows | fixed | `replaced_loans_need_a_confirmation_whatever_the_other_columns_have`. [Entry](bugs/as-of-column-hides-replaced-rows.md). |
| SOURCE10 | A non-ASCII column counted as unnamed | fixed | `declaration_covers_no_column_with_another_name`. [Entry](bugs/column-name-counts-as-unnamed.md). |
| SOURCE11 | A wrong unit in one `UNION` branch | open | Narrowed: `union_that_reaches_an_amount_in_any_way_is_refused_only_with_a_wrong_unit`, `branch_beside_an_equal_fallback_has_its_own_means`. Some equal fallbacks remain: `wrong_unit_that_an_earlier_operand_repeats_is_refused` (xfail), `wrong_unit_of_text_beside_an_equal_fallback_is_refused` (xfail). [Entry](bugs/postgresql-unit-of-one-branch.md). |
| SOURCE12 | A numeric ID was cast to text | fixed | `numeric_id_column_is_refused_if_a_lost_zero_names_another_borrower`. [Entry](bugs/postgresql-numeric-id-cast-to-text.md). |
| SOURCE13 | Two revisions read two borrowers | fixed | `id_that_another_revision_can_read_as_another_borrower_is_refused`. [Entry](bugs/two-revisions-read-two-borrowers.md). |
| SOURCE14 | A round ID failed nearby IDs | no fix | Fixed for three significant digits: `id_that_can_be_scientific_notation_is_unreadable_and_fails_no_other_borrower`. A correct ID with six equals a rounded one: `correct_id_with_six_significant_digits_fails_no_nearby_id` (xfail). [Entry](bugs/round-id-fails-nearby-ids.md). |
| SOURCE15 | A hung host blocked a snapshot | fixed | `host_that_hangs_during_a_snapshot_is_left_for_the_promoted_one`. [Entry](bugs/postgresql-host-hangs-during-snapshot.md). |
| SOURCE16 | A quadratic snapshot | fixed | `snapshot_does_not_scan_a_table_for_each_loan`. [Entry](bugs/postgresql-quadratic-snapshot.md). |
| SOURCE17 | A grouped join made reads lag | fixed | `read_does_not_group_a_table_for_each_loan`. [Entry](bugs/postgresql-grouped-join-reads.md). |
| SOURCE18 | A row without `loan_id` forced snapshots | fixed | `row_without_a_loan_id_outside_the_view_needs_no_snapshot`. [Entry](bugs/postgresql-null-loan-id-forces-reload.md). |
| SOURCE19 | One bad amount refused the book | fixed | `invalid_amount_fails_only_its_borrower`. [Entry](bugs/postgresql-bad-amount-refuses-book.md). |
| SOURCE20 | Fractional postings forced reloads | fixed | `fraction_of_a_cent_fails_only_its_holders_and_needs_no_snapshot`. [Entry](bugs/postgresql-fraction-forces-reload.md). |
| SOURCE21 | A lagging standby displaced a newer book | fixed | `lagging_standby_displaces_no_newer_book`. [Entry](bugs/postgresql-lagging-standby.md). |
| SOURCE22 | An overwritten file stayed refused | fixed | `former_rows_under_the_as_of_of_an_unfinished_overwrite_are_not_used`. [Entry](bugs/half-overwritten-book-takes-new-as-of.md). |
| SOURCE23 | A host's second address was not tried | fixed | `silent_first_address_fails_no_health_check`. [Entry](bugs/postgresql-second-address.md). |
| SOURCE24 | A serializable default barred standbys | fixed | `serializable_default_does_not_bar_a_standby`. [Entry](bugs/postgresql-serializable-standby.md). |
| SOURCE25 | A superuser's reinstallation broke reads | fixed | `superuser_can_run_the_owners_script_again`. [Entry](bugs/postgresql-reinstall-by-superuser.md). |
| SOURCE26 | Pruning stalled logical replication | fixed | `logical_replica_prunes_by_an_index_and_adds_no_changes_of_its_own`. [Entry](bugs/postgresql-pruning-stalls-replication.md). |
| SOURCE27 | `book check` passed failing books | fixed | `borrowers_whose_checks_fail_for_a_rounded_id_are_counted`. [Entry](bugs/book-check-passes-failing-books.md). |
| DEPLOY1 | A repeated upgrade omitted a lender | fixed | `record_from_before_the_topologys_revision_is_never_continued`. [Entry](bugs/second-adoption-omits-lender.md). |
| DEPLOY2 | The upgrade forgot the newest book | fixed | `adopted_shard_admits_no_book_until_every_agent_has_reported_its_own`. [Entry](bugs/upgrade-forgets-newest-book.md). |
| DEPLOY3 | `rotate switch` overwrote the CA's key | fixed | `adoption_during_a_ca_rotation_lists_both_keys`. [Entry](bugs/switch-overwrites-ca-key.md). |
| DEPLOY4 | `adopt` undid a retirement | fixed | `repeated_adoption_moves_no_key_to_a_retired_shard`. [Entry](bugs/repeated-adoption-undoes-retirement.md). |
| DEPLOY5 | `resync` kept the former CA | fixed | `resync_during_a_rotation_still_ends_the_former_ca`. [Entry](bugs/switch-overwrites-ca-key.md). |
| DEPLOY6 | `resync` readmitted a retired key | fixed | `resync_learns_the_keys_that_the_lost_revisions_have_retired`. [Entry](bugs/resync-readmits-retired-key.md). |
| DEPLOY7 | A failed reload kept a revoked token | fixed | `failed_reload_is_a_fault_and_is_repeated_without_a_change`. [Entry](bugs/failed-reload-keeps-revoked-token.md). |
| DEPLOY8 | `resync` asked a removed bank | fixed | `resync_keeps_the_date_of_a_removal_that_no_branch_contradicts`. [Entry](bugs/resync-asks-removed-bank.md). |
| DEPLOY9 | An interrupted authority command was stuck | fixed | `tests/test_authority.py` kills each command at each sync. [Entry](bugs/interrupted-authority-command.md). |
| DEPLOY10 | `install` accepted a fork under systemd | fixed | `install_refuses_a_fork_of_the_record_in_the_directory_of_the_last_start`. [Entry](bugs/commands-miss-overridden-data-directory.md). |
| DEPLOY11 | `restore` used the wrong directory | fixed | `each_consent_permits_one_restore_in_its_own_directory`. [Entry](bugs/restore-into-wrong-directory.md). |
| DEPLOY12 | `--status` accepted a stopped agent | fixed | `bank_is_activated_only_while_its_agent_runs_with_every_policy`. [Entry](bugs/status-accepts-stopped-agent.md). |
| DEPLOY13 | `--status` ignored missing policies | fixed | `added_shard_gets_slots_only_with_every_policy`. [Entry](bugs/status-ignores-policies-of-joining-processes.md). |
| DEPLOY14 | A rebalance made banks missing | open | `bank_has_no_outage_while_its_agent_learns_of_a_rebalance`. One incomplete check in 1,600 on one busy core showed twice, was not traced, and has no expected failure. [Entry](bugs/rebalance-makes-healthy-banks-missing.md). |
| DEPLOY15 | Two runbooks failed as printed | fixed | `resync_after_a_switch_needs_the_newest_ca_key_and_nothing_else`, `each_consent_permits_one_restore_in_its_own_directory`. [Entry](bugs/second-recovery-refuses-same-copy.md). |
| BUDGET1 | A damaged row was logged | fixed | `damaged_book_puts_no_id_and_no_amount_in_any_message_or_file`. [Entry](bugs/damaged-row-is-logged.md). |
| BUDGET2 | Changed templates restored budgets | open | Narrowed: `borrower_has_one_budget_through_every_change_of_templates`. Similar IDs remain: `concurrent_jobs_beside_a_similar_id_share_one_budget` (xfail). [Entry](bugs/changed-budget-key-voids-fence.md). |
| BUDGET3 | A rebuilt index restored queries | fixed | `rebuilt_index_keeps_the_level_that_later_charges_have_added_to`. [Entry](bugs/rebuilt-journal-restores-queries.md). |
| BUDGET4 | Late retries doubled the burst | fixed | `late_retries_and_new_jobs_share_one_burst`. [Entry](bugs/late-retries-double-the-burst.md). |
| BUDGET5 | The baseline had unkeyed hashes | fixed | `stored_sketches_depend_on_the_root_secret`. [Entry](bugs/baseline-has-unkeyed-hashes.md). |
| BUDGET6 | A refusal's time showed many loans | fixed | `repeated_refusals_read_no_position_and_a_restored_unit_does`. One free sample remains. [Entry](bugs/refusal-time-shows-loans.md). |
| BUDGET7 | The audit export omitted segments | fixed | `export_names_each_segment_that_neither_the_archive_nor_the_directory_has`. [Entry](bugs/export-omits-segments.md). |
| BUDGET8 | A refused request had no audit line | fixed | `deferred_row_has_its_audit_line_without_a_second_request`. [Entry](bugs/deferred-request-has-no-audit-line.md). |
| BUDGET9 | An unreadable index kept a bank missing | fixed | `unreadable_index_file_is_rebuilt`. [Entry](bugs/unreadable-index-keeps-bank-missing.md). |
| BUDGET10 | A deleted head exhausted budgets | fixed | `deleted_head_returns_so_that_a_torn_tail_is_no_loss`. [Entry](bugs/deleted-head-exhausts-budgets.md). |
| BUDGET11 | An unstarted process cut budgets | fixed | `added_agent_takes_no_share_and_needs_no_shard_before_its_first_start`. [Entry](bugs/unstarted-process-cuts-budget.md). |
| BUDGET12 | A refused check kept its unit | fixed | `charge_names_its_request_until_it_pays_for_a_conflicting_one`. [Entry](bugs/conflicting-request-keeps-unit.md). |
| BUDGET13 | `Retry-After` was absent or early | fixed | `overlapping_repeats_each_get_their_retry_delay`. [Entry](bugs/wrong-retry-after-of-budget.md). |
| STALL1 | Two policy sizes hung the leader | fixed | `small_saved_row_passes_a_large_one_that_no_group_can_take`. [Entry](bugs/mixed-sizes-hang-the-leader.md). |
| STALL2 | A stalled log reader stopped the shard | fixed | `test_process_serves_while_the_reader_of_its_log_stalls`. [Entry](bugs/stalled-log-reader-stops-shard.md). |
| STALL3 | A hung disk kept the callback lease | fixed | `test_sibling_delivers_while_the_holders_disk_hangs`. [Entry](bugs/hung-disk-keeps-callback-lease.md). |
| STALL4 | A hung replica blocked restarts | fixed | `four_replicas_restart_beside_one_with_a_hung_disk`. [Entry](bugs/hung-disk-is-never-excluded.md). |
| STALL5 | Corrected clocks froze the shard | fixed | `time_runs_on_after_wrong_clocks_are_corrected_and_then_meets_them`. [Entry](bugs/corrected-clocks-freeze-shard.md). |
| STALL6 | Pending checks made a shard seem down | fixed | `checks_that_would_fill_the_link_to_the_leader_get_429`. [Entry](bugs/pending-checks-fill-link.md). |
| STALL7 | A hung hold file left the agent ready | fixed | `write_that_hangs_is_a_fault_until_it_ends`. [Entry](bugs/hung-hold-file-leaves-agent-ready.md). |
| STALL8 | A slow spare kept a member unseated | fixed | `recovered_member_takes_the_seat_of_a_guest_that_stalls`. [Entry](bugs/slow-spare-keeps-member-unseated.md). |
| STALL9 | Formerly slow members blocked an eviction | fixed | `third_slow_member_loses_its_seat_to_a_recovered_one`. Its script failed once on busy cores, which was not traced. [Entry](bugs/former-slow-members-block-eviction.md). |
| STALL10 | A policy holder's restart expired checks | fixed | `restart_of_the_third_member_with_a_policy_costs_a_job_one_lease`. [Entry](bugs/restart-of-third-policy-holder.md). |
| STALL11 | Jobs stayed at a group that could not finish | fixed | `group_without_three_connected_members_lets_its_rows_lapse_and_is_unavailable`. [Entry](bugs/jobs-stay-at-group-that-cannot-finish.md). |
| STALL12 | Small remainders displaced the pool | fixed | `remainders_that_fit_only_a_small_policy_displace_no_pool`. [Entry](bugs/small-remainders-displace-pool.md). |
| STALL13 | A group restarts during a bank's outage | open | `test_saved_job_is_complete_after_the_loss_of_its_group_and_of_an_agent` (xfail). [Entry](bugs/group-restart-during-bank-outage.md). |
| LOAD1 | A cold shard with slow disks refuses checks | open | The lasting refusals are fixed: `rows_without_enough_time_block_no_later_row_of_their_bank`, `cold_shard_refuses_nothing_at_the_peak_beside_slow_disks`. Some of the first seconds remain: `cold_shard_with_very_slow_disks_refuses_nothing` (xfail). [Entry](bugs/cold-shard-with-slow-disks.md). |
| LOAD2 | A resumed burst shut other banks out | fixed | `burst_that_resumes_after_an_outage_leaves_room_for_another_bank`. [Entry](bugs/resumed-burst-bypasses-fair-queue.md). |
| LOAD3 | One slow agent machine degrades the shard | open | No running bank is named missing: `agent_that_runs_for_an_eighth_of_the_time_completes_every_check`. Refusals remain: `test_starved_agent_causes_no_refusal` (xfail). [Entry](bugs/running-banks-named-missing.md). |
| LOAD4 | One bank's slow disk refused other banks | fixed | `slow_disk_causes_no_refusal_and_omits_its_bank_only_from_the_checks_that_it_is_late_for`. [Entry](bugs/slow-disk-refuses-other-banks.md). |
| LOAD5 | A cold start with two agents refused checks | fixed | `cold_shard_refuses_nothing_at_the_peak_beside_a_slow_bank`. It was rerun on one shard of separate machines, and not on 400 workers. [Entry](bugs/cold-shard-with-slow-disks.md). |
| LOAD6 | A burst with long timeouts was refused | fixed | `burst_with_a_long_timeout_outlasts_a_short_pause_of_the_workers`. [Entry](bugs/short-forecast-refuses-long-timeouts.md). |
| LOAD7 | A repeat inherited a refusal | fixed | `test_repeat_gets_its_own_time_for_a_slow_bank`. [Entry](bugs/repeat-inherits-timeout.md). |
| LOAD8 | A review drained its group | fixed | `background_rows_keep_the_reserve_of_their_only_group`. [Entry](bugs/review-drains-its-only-group.md). |
| LOAD9 | A backlog costs small banks their checks | open | `backlog_with_long_timeouts_costs_a_small_bank_nothing` passes. Busy hosts remain: `backlog_on_busy_hosts_costs_a_small_bank_nothing` (xfail). [Entry](bugs/backlog-refuses-short-timeouts.md). |
| LOAD10 | An idle shard refuses short timeouts | open | `test_idle_shard_admits_checks_with_a_short_timeout` (xfail). [Entry](bugs/backlog-refuses-short-timeouts.md). |
| TOOL1 | `batch` approved on shifted cells | open | Narrowed: `split_amount_is_refused_in_a_row_that_omits_a_cell`. A decimal comma that looks like a row number stays, as a trade-off: `decimal_comma_among_row_numbers_is_refused` (xfail). [Entry](bugs/batch-approves-shifted-cells.md). |
| TOOL2 | `batch` dropped rows and results | fixed | `error_names_the_line_and_the_column`, `test_rerun_keeps_every_result_and_repeats_an_incomplete_one`. [Entry](bugs/batch-drops-rows-and-results.md). |
| TOOL3 | `batch` gave up on rows | fixed | `test_rerun_keeps_every_result_and_repeats_an_incomplete_one`. [Entry](bugs/batch-gives-up-on-rows.md). |
| TOOL4 | `batch` aborted on a closed pipe | fixed | `test_closed_output_pipe_does_not_abort_the_command`. [Entry](bugs/batch-aborts-on-closed-pipe.md). |
| TOOL5 | New callbacks waited after a stall | fixed | `new_callbacks_overtake_those_of_a_stall`. [Entry](bugs/new-callbacks-wait-after-stall.md). |
| TOOL6 | Verifiers accepted a repeated member | fixed | `repeated_member_is_found_at_any_depth`, `test_altered_member_raises_no_other_error`. [Entry](bugs/verifiers-accept-or-raise.md). |
| TOOL7 | No metric counted an outage's 503s | fixed | `test_agent_that_starts_during_an_outage_counts_its_refusals`. [Entry](bugs/outage-503-is-not-counted.md). |
| TOOL8 | The dashboard ignored a dead archive | fixed | The banner no longer claims to cover archives: `test_new_dashboard_names_its_period_and_fits_a_narrow_screen`. [Entry](bugs/dashboard-claims-too-much.md). |
| TOOL9 | The dashboard mislabelled its period | fixed | `test_new_dashboard_names_its_period_and_fits_a_narrow_screen`. [Entry](bugs/dashboard-claims-too-much.md). |
| TOOL10 | The dashboard's banner and narrow layout | fixed | `test_banner_stays_unchanged_during_an_outage`. [Entry](bugs/dashboard-claims-too-much.md). |
| KL1 | Every recovery lost the live jobs | fixed | See LEDGER10. |
| KL2 | A backup lacks later jobs | no fix | No surviving process has those jobs. `recoveries_among_random_changes_lose_only_what_they_announce` asserts the announced loss. [Entry](bugs/copy-lacks-later-jobs.md). |
| KL3 | Three rolled-back disks lose jobs | no fix | The shard equals one that stopped earlier, so only a witness can show the loss: `a_loss_by_three_rolled_back_disks_shows_to_a_witness_and_a_survivor`. [Entry](bugs/copy-lacks-later-jobs.md). |
| KL4 | A removed shard's jobs were lost | open | The restored heir is LEDGER8, which is fixed. An early `remove-shard --force` still loses the jobs once three operators install it, which `premature_removal_loses_jobs_only_with_the_approval_of_the_heirs_operators` asserts. `forced_removal_of_an_intact_shard_loses_no_job` (xfail). [Entry](contradictions.md). |
| KL5 | An older hold file misses a hold after a recovery | no fix | Every running process has the state of a history without that hold: `older_file_gives_no_vote_without_a_hold_after_the_recovery_of_the_sole_shard` (xfail). [Entry](bugs/single-copy-misses-hold.md). |
| KL6 | A lost root secret makes jobs unreadable | no fix | Only that secret unmasks the verdicts, which P6 requires. `jobs_of_a_lost_root_secret_are_listed_as_unreadable` asserts it. No new attempt. [Entry](root-secret-evidence.md). |
| KL7 | The audit export named no gap after a lost `data/` | open | Narrowed: `export_of_a_sole_agent_names_the_loss_of_its_data_directory`. One case of an heir remains: `rollback_that_only_an_heir_shows_outlasts_its_import` (xfail). [Entry](bugs/lost-directory-hides-audit-gap.md). |
| KL8 | A damaged last frame went unnoticed | fixed | `power_loss_and_damage_to_the_last_answered_frame_lose_nothing`. [Entry](bugs/damaged-last-frame-is-undetected.md). |
| KL9 | A rolled-back authority's slot move cannot be abandoned | open | `resync_joins_two_branches_that_have_each_moved_slots` (xfail). Three lost key files have no fix, since two shares must not sign. [Entry](bugs/taken-slot-move-cannot-be-abandoned.md). |
| KW1 | Two results after a rollback | no fix | See LEDGER11. |
| KW2 | A sibling uses the former book after a plain rename | no fix | It cannot tell a paused agent with a new file from one without: `second_agent_approves_no_debtor_after_a_plain_rename_at_the_first` (xfail). [Entry](hidden-debt-third-attempts.md). |
| KW3 | An older hold file while two outages swap | no fix | As KL5: `older_file_gives_no_vote_without_a_hold_while_the_outages_of_two_shards_swap` (xfail). [Entry](bugs/single-copy-misses-hold.md). |
| KW4 | A branch's wrong unit, and a cast ID | open | The cast is SOURCE12, which is fixed. The unit is SOURCE11. |
| KW5 | A fault that the control relation shares | no fix | The database and its log equal a correct one: `half_loaded_table_that_the_control_relation_reads_too_is_refused` (xfail). [Entry](hidden-debt-third-attempts.md). |
| KW6 | A damaged index, and a drill | no fix | Fixed for written rows: `loan_that_a_damaged_partial_index_lacks_counts_at_once`. No fix for `unchanged_row_that_a_damaged_index_lacks_counts_at_once` (xfail) and `standby_that_is_promoted_while_its_unreachable_primary_books_loans_is_not_used` (xfail). [Entry](bugs/postgresql-damaged-index.md). |
| KW7 | A faulty export with matching totals | no fix | It equals a correct book: `export_that_omits_a_loan_from_its_rows_and_its_totals_is_refused` (xfail). [Entry](hidden-debt-third-attempts.md). |
| KW8 | An ID that became another valid one | no fix | It equals a correct book: `id_that_is_mistyped_into_another_valid_one_is_refused` (xfail). [Entry](hidden-debt-third-attempts.md). |
| KW9 | A truncated plain book | no fix | It equals a correct book: `plain_book_that_is_cut_at_a_line_end_is_refused` (xfail). [Entry](hidden-debt-third-attempts.md). |
| KW10 | A paused agent's claim outlasted a recovery | fixed | See CLAIM17. |
| KW11 | A claim from an outage outlasted a recovery | fixed | See CLAIM17. |
| KW12 | A refused claim at a cut sibling | fixed | See CLAIM18. |
| KW13 | A declined claim after a lost file | open | See CLAIM19. |
| KW14 | Running banks were named missing | open | Fixed for a slow machine: `agent_that_runs_for_an_eighth_of_the_time_completes_every_check`, and mostly for a [full uplink](bugs/full-uplink-makes-bank-missing.md). What remains: `bank_whose_full_link_stalls_its_votes_at_once_is_never_missing` (xfail). [Entry](bugs/running-banks-named-missing.md). |
| KW15 | A group restarts during a bank's outage | open | See STALL13. |
| KW16 | A round ID failed nearby IDs | no fix | See SOURCE14. |
| KW17 | An early release's abandoned backup was usable | fixed | `a_backup_from_before_a_restore_of_an_early_release_is_refused`. [Entry](bugs/backup-before-early-restore.md). |
| KW18 | The fee and the decision's time are unsigned | open | `document_with_another_fee_does_not_verify` (xfail). True time has no fix without correct clocks. [Entry](bugs/unsigned-fee-and-time.md). |
| KS1 | A worker can cheat | stated limit | [Limits](../docs/concepts/limits.md#trust). [Entry](mpc-cheating-workers.md). |
| KS2 | Verdicts locate a payment | open | It needs a new protocol. `default_budget_locates_a_payment_within_185_dollars` measures it, and the manual now has the grid's figures. No expected failure. [Entry](agent-query-budget.md). |
| KS3 | Attempts open verdicts beyond the budget | open | `burst_has_no_more_attempts_than_units` (xfail). [Entry](bugs/attempts-exceed-budget.md). |
| KS4 | Banks see applicants' IDs | stated limit | [Limits](../docs/concepts/limits.md#privacy) |
| KS5 | The authority can substitute keys | open | `bank_installs_no_worker_keys_that_the_authority_has_generated` (xfail). [Entry](bugs/authority-substitutes-worker-keys.md). |
| KS6 | A refunded job yields its verdict | open | `expired_job_shows_no_verdict_to_a_submitter_that_operates_a_member` (xfail). [Entry](verdict-after-commit.md). |
| KS7 | A later thief reads stored requests | open | `root_secret_that_is_stolen_after_two_rotations_opens_no_earlier_request` (xfail). [Entry](bugs/stored-request-outlasts-its-job.md). |
| KS8 | A coordinator can fail a valid job | stated limit | `members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered` (xfail). [Entry](bugs/members-sign-unfounded-rejection.md). |
| KS9 | A worker can give a wrong seed | stated limit | `repair_accepts_no_wrong_master_seed_while_the_third_holder_is_down` (xfail). [Entry](bugs/repaired-seed-unbound.md). |
| KS10 | A lost `data/` restores queries | open | `loss_of_the_data_directory_restores_no_query` (xfail). [Entry](bugs/budget-store-deletion-restores-budgets.md). |
| KS11 | The first root secret stays useful | open | `retired_first_secret_derives_no_digest_of_a_later_job` (xfail). [Entry](bugs/first-root-secret-stays-useful.md). |
| KS12 | False range proofs and false holds | stated limit | [Threat model](../docs/concepts/threat-model.md#a-contributor) |
| KS13 | Verdicts across an outage | stated limit | [Threat model](../docs/concepts/threat-model.md#a-submitter) |
| KS14 | Three colluding operators | stated limit | [Limits](../docs/concepts/limits.md#trust) |
| KS15 | A cloned worker reuses triples | stated limit | [P10](../docs/concepts/guarantees.md#p10-triples-and-nonces-are-used-once) |
| KS16 | A false loss report removes fees | no fix | Nothing can refute such a report: `false_report_removes_no_fee_of_a_job_that_was_live_across_an_outage` (xfail). [Entry](bugs/false-loss-report-gets-refunds.md). |
| KS17 | Eight clients filled a relay link | fixed | `many_clients_leave_room_on_the_link_for_another`. [Entry](bugs/eight-clients-fill-relay-link.md). |
| KS18 | The authority accepted a truncated root secret | fixed | `a_secret_that_the_previous_release_rotated_needs_its_former_lines`. [Entry](bugs/former-root-secret-line-unchecked.md). |
| KH1 | An excluded replica completes no majority | no fix | Counting it loses writes if two disks roll back: `an_excluded_replica_completes_a_majority` (xfail). [Entry](bugs/excluded-replica-blocks-majority.md). |
| KH2 | A restarted majority waits for the rest | no fix | Four replicas cannot exclude that the fifth and two rolled-back disks held a write. `four_replicas_serve_after_a_restart_of_all_five` (xfail). [Entry](bugs/excluded-replica-blocks-majority.md). |
| KH3 | A cold shard with slow disks | open | See LOAD1. |
| KH4 | Refusals after dropped connections | open | Shortened: `lost_connections_to_other_banks_reopen_gradually_and_refute_no_keys`. No expected failure, since it takes about 100 agents. [Entry](bugs/handshake-storm-sustains-itself.md). |
| KH5 | A sole agent's damaged journal exhausts budgets | open | `damaged_journal_of_a_sole_agent_leaves_unused_budgets` (xfail). [Entry](bugs/lost-charges-refuse-unused-budgets.md). |
| KH6 | No approval while a bank is missing | no fix | P11 requires it, since that bank may hold the debt. `bank_reports_its_own_outage_and_a_second_outage_is_424` asserts it. No new attempt. [Entry](consortium-checks.md). |
| KH7 | A stopped shard's keys get 503 | no fix | That shard may have the key's job. Issued keys avoid it: `issued_keys_avoid_a_paused_shard`. No new attempt. [Entry](shard-outage.md). |
| KH8 | A large fence stops the sibling | open | `fence_of_very_many_budgets_stops_no_other_borrower` (xfail). [Entry](bugs/one-agent-stops-its-sibling.md). |
| KH9 | After a sole shard's recovery, a bank needs all agents | open | The silent agent may have approved a hold in the lost entries. That has no fix. [A lossless recovery](bugs/lossless-recovery-keeps-bank-missing.md) waits too, and has no attempt. `bank_contributes_after_the_recovery_of_the_sole_shard_while_an_agent_is_down` (xfail). [Entry](leads-holds.md#outages-that-stay). |
| KH10 | A new or fenced agent waits for every shard | open | No fix with two shards. A design for three or more was rejected unbuilt. `agent_without_its_file_contributes_while_one_of_three_shards_is_down` (xfail). [Entry](leads-holds.md#outages-that-stay). |
| KH11 | A client was cut from the leader for 10 minutes | fixed | `leadership_moves_after_every_new_cut_of_one_client`. [Entry](bugs/unreachable-leader-keeps-leading.md). |
| KH12 | A shard waits for three agreeing clocks | no fix | It could otherwise break P3. `a_shard_whose_clocks_all_step_waits_until_three_agree` asserts it. No new attempt. [Entry](ledger-time-needs-three-clocks.md). |
| KH13 | A bank that lacks a new key gets 503 | open | `checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent` (xfail). [Entry](bugs/early-replacement-refuses-checks.md). |
| KH14 | A removal without deactivation gives 503 | open | `agent_that_installs_a_removal_before_the_replicas_accepts_checks` (xfail). [Entry](bugs/bank-removal-signs-input-invalid.md). |
| KH15 | An unwritable seen-entry file stops an agent's results | no fix | Without that write, a rollback could give a second result. A sibling now takes over: `test_sibling_delivers_while_the_holders_disk_hangs`. [Entry](bugs/seen-entry-lock-stops-agent.md). |
| KH16 | A shard's table of holds fills | no fix | Removing a declined claim early would show its verdict to the replicas. `declined_claim_takes_no_space_in_a_table_for_its_time_to_live` (xfail). [Entry](leads-holds.md). |
| KH17 | A PostgreSQL reload takes over 15 s | open | `bank_contributes_during_a_reload` (xfail). [Entry](bugs/postgresql-reload-makes-bank-missing.md). |
| KD1 | One slow agent machine degrades the shard | open | See LOAD3. |
| KD2 | A cold shard beside a slow agent | open | See LOAD3. |
| KD3 | Checks expire on a starved host | open | `test_admitted_jobs_meet_the_default_timeout_on_a_saturated_host` (xfail). [Entry](bugs/starved-host-misses-deadlines.md). |
| KD4 | Checks expire on full ledger links | open | `test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links` (xfail). [Entry](bugs/full-ledger-links-expire-checks.md). |
| KD5 | Checks expire on full worker links | open | The evictions are fixed: `uniformly_full_links_evict_nobody`. Expiries remain: `test_admitted_jobs_meet_the_default_timeout_on_full_worker_links` (xfail). [Entry](bugs/slow-worker-links-expire-jobs.md). |
| KD6 | A lossy member keeps its seat | open | `lossier_members_of_a_lossy_network_are_replaced_and_return` (xfail). [Entry](bugs/lossy-member-keeps-seat.md). |
| KD7 | A loss of capacity makes jobs late | open | `admitted_jobs_survive_a_loss_of_capacity` passes with its seed. Another fails: `admitted_jobs_survive_a_loss_of_capacity_with_any_seed` (xfail). [Entry](bugs/capacity-loss-expires-jobs.md). |
| KD8 | Issued keys miss 99% after a shard's outage | open | No attempt, no rerun and no expected failure. [Entry](shard-outage.md). |
| KD9 | Three lost leases expire a job | open | `job_is_leased_after_three_losses_of_triples` (xfail). [Entry](bugs/job-uses-up-its-leases.md). |
| KD10 | A saturated leader blamed healthy banks | fixed | `delay_that_all_banks_share_blames_none_of_them`. [Entry](bugs/saturated-leader-blames-banks.md). |
| KD11 | A bank gets a fifth of its own full link | open | `bank_with_a_slow_link_is_limited_to_what_it_carries` (xfail). [Entry](admission-latency-and-queue.md#not-solved). |
| KD12 | Goodput fell under overload on 400 workers | open | The scheduler was replaced, and 12,000/s offered gave 7,150 to 8,070/s. The two loads were not compared again. No expected failure. [Entry](speed-runs.md). |
| KD13 | A slow bank cost throughput unnoticed | fixed | `slow_bank_costs_latency_and_no_goodput`. [Entry](admission-latency-and-queue.md#causes-instead-of-thresholds). |
| KD14 | Refusals below the capacity | open | The model's three cases pass with their seed, as in `nothing_is_refused_near_the_capacity`. Other seeds miss: `failover_refuses_nothing_at_the_peak_with_any_seed` (xfail). [Entry](admission-latency-and-queue.md#seeds-that-nothing-was-tuned-on). |
| KD15 | Late 429s at the start of an overload | open | `overload_of_a_slow_shard_on_a_slow_network_is_refused` (xfail), `overload_of_a_fast_shard_with_two_agents_is_refused` (xfail). [Entry](admission-latency-and-queue.md#not-solved). |
| KD16 | A busy agent's pause failed checks | fixed | `saturated_agent_that_is_paused_after_slow_heartbeats_fails_no_later_check`, in the model only. [Entry](bugs/saturated-agent-stops.md). |
| KD17 | A suspended agent shortens deadlines | open | Shortened to one round trip: `test_suspended_agent_shortens_no_deadline` (xfail). [Entry](bugs/suspended-agent-shortens-deadlines.md). |
| KD18 | Packet loss changes the leader | open | `a_lossy_leader_does_not_return_with_any_seed` passes. Elections remain: `a_uniform_loss_causes_no_election_with_any_seed` (xfail). [Entry](bugs/replication-tests-fail-with-other-seeds.md). |
| KD19 | Two faults during rollouts | fixed | `a_check_stops_waiting_for_a_stopped_bank_that_the_replicas_remove`. The replaced worker's wait is required, since its peers must refuse an unknown identity. [Entry](leads-rollouts.md#the-two-leads-that-were-left-kd19). |
| KD20 | `budget_exhausted` with a unit left | open | `agent_has_the_whole_budget_while_its_sibling_and_a_shard_are_down` (xfail). [Entry](bugs/lost-charges-refuse-unused-budgets.md). |
| KD21 | Holds cost capacity and latency | open | The fixes raised the latency. No attempt, and no expected failure: it is a benchmark's figure. [Entry](hold-changes.md#cost). |
| KD22 | Reviews leave capacity unused | open | `review_gets_the_spare_capacity` (xfail). [Entry](admission-latency-and-queue.md#not-solved). |
| KO1 | Variable latency slows a callback backlog | open | Narrowed: `variable_latency_does_not_shrink_the_window`. Wider variation remains: `widely_variable_latency_does_not_shrink_the_window` (xfail). [Entry](bugs/variable-latency-throttles-backlog.md). |
| KO2 | A stopped sibling ignored a pause | fixed | `pause_reaches_a_sibling_that_was_stopped`. [Entry](bugs/restart-forgets-retry-after.md). |
| KO3 | A slow callback repeats | open | `callback_that_is_answered_15_seconds_after_a_sigterm_does_not_repeat` (xfail), `slow_callback_beside_a_rejected_one_does_not_repeat` (xfail). [Entry](bugs/sigterm-repeats-callbacks.md). |
| KO4 | A removal dropped a redelivery | fixed | `redelivery_from_after_the_import_outlasts_the_removal`. [Entry](bugs/removal-drops-redelivery.md). |
| KO5 | Lost leases cost units of budget | open | `lost_leases_cost_no_further_unit` (xfail). [Entry](bugs/attempts-exceed-budget.md). |
| KO6 | Nine conflicting requests cost a unit | open | `charge_covers_no_deadline_between_those_of_its_contributions` (xfail). [Entry](agent-journal.md). |
| KO7 | An invalid token entry kept revoked tokens | fixed | `invalid_file_revokes_the_tokens_that_it_lacks_and_no_others`. [Entry](bugs/failed-reload-keeps-revoked-token.md). |
| KO8 | A removal leaves lookups and drops counters | open | The lookups are fixed: `keys_of_a_removed_shard_need_no_heir_that_has_none_of_its_jobs`. The counters remain: `count_of_successes_outlasts_the_removal_of_a_shard` (xfail). [Entry](bugs/removal-leaves-lookups-and-drops-counters.md). |
| KO9 | Latency targets are missed | open | The peak's p99 fell to 0.5 to 0.7 s, against 350 ms. The losses of a leader and a site were not measured again. No expected failure: these are benchmarks' figures. [Entry](speed-runs.md). |
| KO10 | Capacity targets are missed | open | All three runs on 400 workers now exceed 6,000/s. A check costs 4.6 CPU-ms outside the workers, against 3. MTU 1,500 was not measured again. No expected failure: these are benchmarks' figures. [Entry](speed-runs.md). |
| KU1 | Gaps of the last independent check | partly examined | Independent model testers have since covered PostgreSQL, upgrades, rotations, changes of banks and full tables of holds, and found many of the bugs above. No one recorded run has all of these. [Entry](check-of-d71265b5.md). |
| KU2 | No power loss on real processes | partly examined | Injecting one found LEDGER6. `test_power_loss_keeps_jobs_holds_budgets_and_keys` runs in CI. The promise check still injects no full disk. |
| KU3 | Gaps of the runs on separate machines | partly examined | The pauses ran on 400 workers. The shipped query budget and the loss of a group did not. [Entry](speed-runs.md). |
| KU4 | Untested combinations of removals, archives and backups | not examined | Nothing is recorded. |
| KU5 | One job without a verdict after two replicas' loss | not examined | It was not traced. `verdict_follows_the_loss_of_the_leader_and_a_follower` is in CI. |
| KU6 | Two leads in the ledger | partly examined | The outdated index rows were real, and are LEDGER2. Nothing is recorded on the discarded callbacks. |
| KU7 | The scheduler's suite passed only with one seed | partly examined | Confirmed: other seeds still miss. Each exemption is now a bounded expected failure, and `stuck_jobs_with_long_timeouts_cause_no_refusal_while_they_are_live` is ported. [Entry](admission-latency-and-queue.md#seeds-that-nothing-was-tuned-on). |
| KU8 | Refusals in the cell `coordinator.outbound` | not examined | It was not traced. |
| KU9 | The workers' memory rose in the soak | partly examined | A former guest keeps generators, which may be the cause: `former_guest_keeps_no_generator` (xfail). The soak was not repeated. [Entry](leads-workers.md#leads-of-28eb9ef9). |
| KU10 | Too few simulated seeds | partly examined | Retention and witnesses are now simulated, for 300 seeds. Forked records, adoption and 10,000 seeds are not. [Entry](cluster-simulation.md). |
| KU11 | One lost CI failure of the client suite | not examined | Nothing was done. |
| KU12 | Expiries in the seeded rollouts | not examined | Nothing was done, and the test is still ignored in CI. [Entry](leads-rollouts.md). |
| KU13 | Varying losses after dropped connections | partly examined | One cause was found, the [handshakes](bugs/handshake-storm-sustains-itself.md) of KH4. Those runs were not traced. |
| KU14 | Slow seconds without a fault | not examined | Those runs were not traced. Later ones show that [every check waits for the slowest agent](where-the-time-goes.md). |
| KU15 | Weakened checks of books and of P8 | fixed | Both are as strict as before. [Entry](restored-tests.md). |
| KU16 | A rare race of a claim and a recovery | partly examined | Testers found [a further case](bugs/refused-claim-returns-after-recovery.md), which is fixed. The holds' seeded model now has recoveries. |
| KU17 | Second agents' CPU time | partly examined | Their [latency](two-agents-latency.md) was measured and reduced. Their CPU time under contention was not profiled. |
| KU18 | `retained_index` passed the purge point | not examined | Nothing was done. |
| KU19 | A restarted worker refuses a live job's former key | not examined | Nothing was done. [Entry](bugs/replaced-agent-fails-valid-checks.md). |
| KU20 | The TLS record layer has had no fuzzer | not examined | Nothing was done. |
