# Tests that changed with the work on shards

| Former test | Successor | Change |
|---|---|---|
| `agent_stays_ready_while_one_of_two_shards_is_down` (expected to fail) | `banks_keep_lending_while_the_previous_owner_of_every_slot_is_down` | It checks every agent's `/readyz` after that agent has found the shard down, and after a restart, instead of waiting 30 s for a fault. |
| `only_the_first_cursor_adopts_any_recovery_id` | `only_a_shard_that_the_cursor_has_never_read_may_have_any_recovery_id` | It has the same three cursors, and checks the comparison instead of the parsed field. |
| `a_recovery_stays_valid_after_the_rotation_of_a_founders_key` (EPOCH1, expected to fail) | `disks_of_a_former_epoch_rejoin_after_a_founder_was_replaced` | The former test required that a retired key still verifies. The new one checks the promise on real processes: both replicas rejoin, and the shard survives a founder's restart. |
| The refusal to back up a running replica, in `check_restore` | `archive_that_joins_under_load_and_faults_restores_every_job_after_the_loss_of_all_disks` | That is now allowed. The successor backs up running processes under load, and restores from two such backups. |

The transport's list of allowed connections has one more: a replica may open the `ledger` channel to another shard, so that a heir can import a retired one. The ledger answers its `Export` only if the logged record names it as the heir.
