# Successors of the tests of forced recoveries and restores

`declared-recovery.md` has the design. A test that is not listed has only had its commands replaced by those of `docs/operators/recovery.md`.

## `crates/consensus/tests`

| Test of 1ae7cd0 | Successor, or reason |
|---|---|
| `a_forced_recovery_waits_for_a_holder_that_pauses_after_the_command`, `..._that_boots_slowly`, `three_forced_empty_replicas_get_the_log_of_unforced_ones` | `a_new_epoch_waits_for_a_replica_with_its_copy`; a consent to a shorter copy is refused in `only_a_declared_recovery_changes_...` below |
| `a_replica_that_waits_for_a_lost_log_can_be_forced`, `a_second_command_gives_up_a_holder_that_failed_after_the_first` | `replicas_that_wait_for_a_lost_log_can_start_a_new_epoch` |
| `a_forced_recovery_after_an_unfinished_restore_reports_the_loss` | `a_recovery_of_an_unfinished_epoch_applies_both_first_entries` |
| `a_forced_recovery_under_a_surviving_leader_has_an_id_at_once`, `a_replica_that_pauses_in_its_forced_poll_starts_no_second_history`, `a_command_from_before_a_recovery_starts_no_second_history`, `a_replica_that_returns_from_an_abandoned_force_starts_no_history` | No replica can start an epoch. `random_histories_keep_every_invariant` has surviving leaders and late replicas, and checks the number of epochs. |
| `a_marker_forces_one_outage_only` | `two_founders_that_return_to_their_restored_disks_lose_nothing` |
| `a_restored_minority_starts_no_history` | `backups_on_a_minority_are_only_rolled_back_disks` |
| `a_running_majority_contradicts_a_foreign_disk_without_an_origin`, `a_disk_of_another_shard_is_fenced`, and the expected failure `a_foreign_disk_without_an_origin_replaces_no_log_when_all_replicas_restart` | `a_replica_of_another_cluster_is_fenced_and_replaces_no_log`, with and without snapshots; `a_replica_starts_only_with_its_own_identity_and_keeps_other_data` |
| `a_copy_completes_no_majority_before_the_first_snapshot` | Unchanged, and no longer an expected failure |
| `a_forced_recovery_replaces_a_commit_that_a_survivor_lacks`, `a_forced_majority_counts_its_excluded_member`, `stored_incarnations_cancel_no_forced_recovery` | `a_declared_recovery_replaces_...`, `a_new_epoch_counts_...`, `stored_incarnations_cancel_no_declared_recovery` |
| `a_forced_majority_recovers_without_the_others`, `only_a_running_replica_with_an_outage_can_be_forced` | `a_shard_with_missing_replicas_resumes_only_after_a_declared_recovery`, on real processes |
| `a_leader_of_an_earlier_release_fences_a_follower_only_after_its_own_commit`, `..._removes_no_entry_without_a_common_one` | No earlier release is a peer. `a_leader_that_contradicts_a_commit_fences_the_follower` keeps the fence. |
| Mutation `ignore-snapshot-lineage` | Caught by `a_loss_by_three_rolled_back_disks_shows_to_a_witness_and_a_survivor`, since a former epoch no longer reaches that check |

## `crates/ledger`

| Test of 1ae7cd0 | Successor, or reason |
|---|---|
| `a_directory_of_another_cluster_is_fenced_without_an_origin`, `a_snapshot_without_the_first_group_key_is_refused` | `released_ledger_data_is_refused_in_another_cluster`: such a replica does not start |
| `a_recovery_under_an_earlier_release_waits_for_no_added_shard` | No recovery waits for a shard. `recovery-id.v1` is not read: each release logged that ID before it showed it. |
| `a_restore_from_a_cut_off_leader_gives_no_second_result` | Expects `OutcomeLost` in place of `NotFound` |
| Tests in `contributions.rs` with `forced_recovery` in their names | The same, with `recovery` |

## `crates/bulwark/tests/cluster` and `tests/promises`

| Test of 1ae7cd0 | Successor, or reason |
|---|---|
| LOSS3, `ledger_data_of_an_earlier_release_is_refused_in_another_cluster`; the part of `data_of_another_shard_or_cluster_is_refused` without `identity.v1` | `released_ledger_data_is_refused_in_another_cluster` and `..._in_another_shard`, on data that the releases wrote |
| RESULT10, `forced_recovery_from_rolled_back_disks_expires_no_decided_job` | `rolled_back_disks_expire_no_decided_job_before_or_after_a_recovery`: the same faults and timeout, and also a restart of the agent and the callbacks |
| LOSS29, `recovery_of_an_unused_shard_leaves_the_recovery_id_unchanged` | It was wrong: `a_recovery_of_an_unused_shard_leaves_cursors_valid` requires the opposite of the same run, and no copy shows that its shard had no later job. `only_a_declared_recovery_changes_the_recovery_id_and_none_returns_to_an_abandoned_timeline` requires an unchanged ID after an abandoned recovery and after restarts, and a new one after each declared recovery. |
| `a_shard_with_missing_replicas_resumes_only_when_forced`, `forced_recovery_from_older_disks_loses_only_the_old_jobs`, `a_forced_recovery_does_not_apply_to_a_later_outage`, `jobs_that_a_forced_recovery_lost_...` | Renamed. The first lists the jobs before the crash, so that its decision is certified. |
| `a_replica_from_before_a_restore_is_fenced` | `a_replica_from_before_a_restore_keeps_its_files_and_joins_the_new_epoch` |
| `check_restore` in `backup.rs` | Expects 410 in place of 404 for the live job |
| `a_damaged_table_is_neither_backed_up_nor_restored` | `ledger consent` now refuses that backup, before any restore |
| `commands_leave_files_that_the_replica_can_use` | Without the marker of a forced recovery |
| The soak's `force_intact_majority` and `abandon_forced_replica` | `recover_intact_majority`, in which only live jobs may answer 410, and `abandon_recovery` |
