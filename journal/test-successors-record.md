# Tests that the cluster record and explicit membership changed

| Released test | Successor, or reason |
|---|---|
| `shard_settings`: `a_bank_is_joining_until_it_runs_and_most_others_have_its_revision`, `restore_makes_no_member_of_a_bank_that_was_still_joining`, and the expected failure `entry_from_before_a_removal_does_not_count_after_a_replacement`. `ledger/shard/settings`: `earlier_entry_counts_for_a_rotated_or_replaced_key_and_not_for_a_returning_bank`, `report_of_a_known_bank_does_not_count_for_its_later_return`. | The inference is deleted: no report makes a bank a member. `activation::bank_joins_and_leaves_under_load_and_no_check_is_refused_or_incomplete`, `activation::returning_bank_is_not_asked_before_its_activation` |
| `ledger/shard/settings::restore_omits_no_bank_that_has_joined_since_the_backup`, `revisions::a_restore_keeps_a_member_bank_a_member_and_a_joining_bank_joining` | `revisions::a_restore_keeps_a_member_bank_a_member_and_an_added_bank_inactive` |
| `revisions::a_new_bank_is_missing_until_the_submitter_and_four_members_have_it`, `revisions::neither_the_submitter_nor_its_candidates_decide_whether_a_new_bank_is_missing` | Late workers: `a_bank_that_is_activated_early_is_missing_until_four_members_have_it`, `the_submitters_candidates_do_not_decide_whether_a_new_bank_is_missing`. Late agents: the first `activation` test, which allows no incomplete check. |
| `revisions::a_removed_bank_is_asked_until_one_replica_has_the_revision` | `a_removed_bank_is_asked_until_three_replicas_have_the_revision` |
| `absences::submitter_cannot_declare_a_joining_bank_missing` | `just_activated_bank_is_not_missing` |
| `membership::a_bank_joins_and_later_moves_its_agent_with_its_root_secret`, the users of `publish_new_bank`, the random rollouts of `revisions` and `rollouts` | The same assertions. They follow the new procedures, with `activate` and `deactivate`. |
| The `ledger/shard` tests that edited the topology's settings | The same assertions. They install a revision with its record. |
| `provisioning::unsafe_revisions_are_refused`, `released::released_authority_accepts_a_released_join_request`, `released::worker_stops_at_a_key_file_of_a_newer_release` | The same assertions. The stale bundle has its record, and a released directory is adopted first. |
| `revisions::checks_go_ahead_while_more_banks_are_added_than_may_be_missing` | `activation::banks_that_are_added_together_are_not_asked_before_their_activations`, which allows no incomplete check |
