# Tests that went with the older wire versions

Wire version 6 is the only one, so no process of an earlier release can join a cluster.

| Test at 1ae7cd0 | Successor or reason |
|---|---|
| All of `crates/protocol` | Moved to `crates/types` and `crates/sealing`. Six mutations follow their files. |
| `tests/golden/wire-4`, `wire-5` | `wire-6`. `peers_use_their_newest_common_version_or_name_the_cause` is unchanged. |
| `format-v3.golden` | `format-v5.golden`: only version 5 is written. The logs in `tests/released` pin the readers of 1 to 4. |
| `rolling_upgrade_and_policy_rollout_fail_no_check` | `a_loaded_cluster_upgrades_with_one_short_stop_and_loses_nothing`. The refused downgrade is in the next row's test, and rollouts are in `cluster/policies.rs`. |
| `retries_are_free_at_a_contributor_of_the_previous_release`, `a_restore_with_a_replica_of_the_previous_release_gives_no_second_result`, `a_bank_is_added_while_the_replicas_run_the_previous_release` (known bug), `upgraded_replicas_refuse_the_foreign_log_of_a_replica_of_the_previous_release`, `a_restore_by_three_replicas_of_the_previous_release_expires_no_decided_job` (RESULT10) | Mixed clusters: `a_process_of_the_previous_release_is_refused_with_the_cause` |
| `queries_under_a_padded_id_count_after_the_upgrade` | `queries_under_another_spelling_count_after_the_upgrade`, since 1ae7cd0 refuses the padded ID. `released_budgets_and_audit_digests_match` still opens b509b2b's budgets, though not under a declared format. |
| `a_job_that_is_leased_before_its_key_is_retired_succeeds` | The same, without its case for wire version 4 |
| The tests of retired keys in `worker/tests/revisions.rs` | The same assertions. The retirement is now a logged record, and both jobs are sealed before it. |
| `a_restart_needs_the_former_lines_of_a_secret_that_the_previous_release_rotated` | The same name, with the record's fingerprint and an empty data directory |
| Helpers of `ledger/tests/shard` and `signing/tests/group_key.rs`; the simulator's corrupted requests | Three members register a key. `ScanJobs` replaces `ListJobs`, and no test waits for the rules' version. |

## Repairs after the first full run

| Test | Change |
|---|---|
| `a_root_secret_is_reloaded_only_if_it_keeps_the_former_versions_and_is_listed` | Its secret has no checksum. The restart is now refused, and succeeds once the record has the fingerprint. |
| `members_sign_no_rejection_of_inputs_that_they_can_read`, `members_sign_no_rejection_of_inputs_that_the_coordinator_has_altered` | The original `Start` is dropped. It had begun to arrive before the altered one, which hid the open bug LEAK22. |
