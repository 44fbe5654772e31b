# Leads in replication and the terminal store

A model's review listed these suspicions at b509b2b without reproducing them.

| Lead | Outcome | Test |
|---|---|---|
| `fetched_sequence` survives a forced recovery | No longer: a snapshot with another recovery ID resets it, since [LOSS6](bugs/former-replica-keeps-lost-jobs.md) | `a_recovery_fetches_the_entries_of_an_unfinished_transfer_again` |
| A crash between deleting terminal entries and saving the snapshot leaves a gap | No longer: a snapshot deletes only what its predecessor had pruned | `an_undamaged_store_has_every_entry_of_its_snapshot` crashes there |
| A replica that starts before `ledger init` makes `init` refuse | Reproduced and [fixed](bugs/early-start-blocks-init.md) | `replicas_that_started_too_early_can_be_initialized` |
| A replica that is forced late starts a second history | Reproduced and [fixed](bugs/pending-force-starts-second-history.md) | `a_command_from_before_a_recovery_starts_no_second_history` |
| A leader with syncs of 340 ms stalls checks at each snapshot | Not reproduced in the log layer, where no gap between writes exceeded 100 ms. The terminal store was not tried on such a disk; its [stalled reads](bugs/leader-with-stalled-reads.md) cause a handover. | `the_snapshots_of_a_leader_with_a_slow_disk_delay_no_write` |
| `retained_index` passes Raft's purge point | It does, between the saving of a snapshot and Raft's notice of it. A temporary probe saw that 3 times in 80 seeds of `random_faults`, never on a leader, and all converged. The next purge corrects it, at most one snapshot interval later. Not changed. | None |
