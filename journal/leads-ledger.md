# Leads in the ledger of 28eb9ef9

Independent model testers read these in the code, or saw them once.

| Lead | Outcome | Test |
|---|---|---|
| LEDGER2 in an archive, and so in its backups | Confirmed from the code: an archive runs the same `Machine`, so it had the bug and has [the fix](bugs/interrupted-catch-up-forgets-a-key.md). Not run on an archive's process. | `a_reused_key_names_its_newest_job_after_a_transfer_a_replay_and_a_transfer` |
| The spliced replica of LEDGER5 as a later leader | No replica is spliced any more, since [no ballot repeats](bugs/repeated-restore-restarts-epoch.md) | `a_restarted_survivor_of_a_rollback_keeps_its_log` |
| One EIO from an fsync at a start sets an intact log aside | Confirmed and [fixed](bugs/power-loss-drops-terminal-store.md). The log's own loader treats only a failed read or checksum as damage. | `an_io_error_is_damage_only_in_a_read` |
| Redeliveries grow the replicated state while a webhook is down | Confirmed and fixed: a redelivery replaces the job's pending one. Each still appends a terminal entry, which stays on disk until that callback is delivered, like the bank's new jobs. | `imported_job_is_retained_by_one_pending_redelivery` |
| `term_gaps` grows without a limit | Confirmed and fixed: at most 16,384 stay. A snapshot's lineage still takes about 12 bytes for each election. | `term_gaps_are_bounded_and_keep_an_old_long_one` |
| The terminal store did not shrink under retention | Refuted as a leak. Entries go with whole tables, and a table of up to 8 MiB ends only when it is full. With 4,000 retained entries and 600,000 in all, the store varied between 6 and 25 MB, and fell about every 20 snapshots. A smaller store does not shrink. | `disk_space_does_not_grow_under_retention` |
| The leader encodes its whole snapshot for each page of an archive | Confirmed from the code, and [fixed](bugs/archive-page-encodes-snapshot.md) | `each_snapshot_is_encoded_once_for_all_pages` |
| Hold tables of 256 MiB are encoded and synced every 30 s | True by design: a full table costs each replica 9 MB/s of writes. The encoding and the write run outside the replication threads, and the copy of the state [shares its trees](holds.md). Not measured with a full table. | None |
