# Successors of the tests of forwarding rules and of inferred policy versions

## `crates/bulwark/tests/cluster`

| Test at 1ae7cd0 | Successor or reason |
|---|---|
| `growth`, `policies`, `rollouts`, `revisions::an_agent_that_lacks_the_leader_is_missing_from_a_new_group_and_shard`, and the `growth` scenario of `tests/promises` | Each runs `authority rebalance` or `authority activate-policy` where it waited for the automatic change. In `rollouts`, the added shard gets slots once the late operator has its revision, as before. |
| `a_shard_that_is_restored_without_its_forwarding_rule_gives_no_key_a_second_job` | `a_shard_that_is_restored_from_before_a_slot_move_gives_no_key_a_second_job` |
| `a_restored_leader_whose_topology_lacks_the_added_shard_gives_no_key_a_second_job`, `a_late_replica_with_the_added_shard_restores_the_forwarding_rule` | They had four outdated topologies. `a_restored_shard_whose_topologies_all_lack_the_added_shard_takes_no_key_for_free` has five, and now passes unmarked. |
| `a_shard_that_has_recovered_without_a_replica_serves_while_another_is_added` | Passes unmarked |
| `a_shard_that_starts_during_a_rollout_takes_the_version_in_force` | Checks the version of jobs in both shards, and no longer the status |
| `restore_from_before_a_rollout_needs_no_record_of_an_agent` | Passes unmarked. The only running agent has lost its whole data directory. |

## `crates/ledger/tests`

| Test at 1ae7cd0 | Successor or reason |
|---|---|
| `a_restored_job_does_not_hide_the_later_job_of_its_key` | The test of that name in `cluster/growth.rs`, with a real backup and retention, and `a_recovered_previous_owner_hides_no_later_job_of_a_key` |
| `a_second_restore_gives_no_key_a_second_fee` | That restore is refused: `only_a_declared_recovery_changes_the_recovery_id_and_none_returns_to_an_abandoned_timeline` |
| `a_restored_shard_infers_a_rule_without_a_copy_from_the_jobs_of_its_target` | No rule is inferred. `cluster/adoption.rs` and `cluster/released.rs` adopt and restore a cluster that 1ae7cd0 has grown. |
| `a_recovering_replica_names_no_policy_version` | The request is gone. A new replica reads the record: `new_replica_and_worker_join_only_with_the_version_in_force`, `restore_from_before_a_rollout_serves_checks_while_a_bank_is_down`. |
| `version_comes_into_force_with_the_last_approval_and_never_decreases` | `version_comes_into_force_with_the_record_and_not_with_the_approvals`, `a_replaced_policy_version_is_admitted_while_a_collection_can_be_in_progress` |
| `running_agent_without_a_report_is_awaited` | Checks `awaited_banks`, since no report changes the version |
| `rollout_that_no_recovery_has_lost_awaits_a_bank_that_is_down`, `first_rollout_after_a_restore_awaits_a_bank_that_is_down_throughout`, `rollout_that_spans_a_restore_awaits_a_bank_that_is_down_throughout`, `restore_from_before_a_policy_puts_no_unapproved_version_in_force` | Neither a report nor a restore puts a version in force: `version_comes_into_force_with_the_record_and_not_with_the_approvals`, and the next row's test, whose shard has a later file. `rollout_fails_no_check_and_an_agent_without_the_version_decides_nothing` checks that the command awaits each bank. |
| `three_witnesses_restore_a_lost_version_without_a_grace_period`, `rollout_after_a_restore_has_a_grace_period_if_another_shard_completes_it_first`, `restored_shard_admits_no_replaced_version_before_the_first_reports` | `restored_shard_admits_no_replaced_version_and_gives_the_next_rollout_its_grace_period` |
| `first_forwarding_rule_is_final_and_its_earlier_jobs_count_until_they_are_pruned` | `a_replayed_forwarding_rule_refuses_its_keys_until_the_first_record`, `a_moved_key_is_admitted_only_after_its_return_and_under_that_revision`, `jobs_from_before_a_slot_move_count_until_they_are_pruned` |
| `a_moved_entry_is_emitted_once_and_still_precedes_its_forwarding_rule` | `..._its_slot_move` |

## Others

| Test at 1ae7cd0 | Successor or reason |
|---|---|
| `keys_spread_in_proportion_to_groups_whichever_shard_is_ready_first` | `rebalancing_adds_and_removes_shards_in_proportion_to_their_weights` |
| `lost_rules_keep_their_order_and_omit_superseded_copies`, `inferred_rules_keep_the_order_in_which_they_were_logged` | `an_adopted_table_gives_each_key_the_path_of_the_forwarding_rules` |
| `forwarded_id_and_rule_matching_never_change` | `moved_id_and_rule_matching_never_change` |
| The transport's list of accepted connections | A replica of another shard is now refused |
| The simulator's `--growth` | The same faults, keys and retries, under records. Each attempt is a consortium-wide job with its own ID. That an agent without the shard is awaited moved to `two_shards_join_under_load_and_faults_and_every_key_keeps_its_job`. |
| The mutations `admit-forwarded-key`, `skip-earlier-shard`, `admit-replaced-policy`, `ignore-policy-in-force` | The same bugs, planted in the new code |
| The agent's `highest_version_survives_a_restart_and_a_changed_digit_is_ignored` | Its file is gone, since the record has the version in force: `restore_from_before_a_rollout_needs_no_record_of_an_agent` |
