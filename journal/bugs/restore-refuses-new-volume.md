# `restore` refused a new volume, and ran under a running replica

**Found by** a model's review of `crates/ledger/src/backup.rs`.

| Symptom | Cause | Fix |
|---|---|---|
| `restore` and `backup` refused the root of a new volume | `lost+found` counted as content | It is ignored |
| `restore` filled the emptied directory of a running replica | The replica's lock was on the deleted `raft/` | Both also lock the data directory |
| A backup had the `corrupt-*` files | `raft/` was copied whole | They are skipped |
| The replica could not start during the verification of the copy | The lock was held to the end | It is released after the copy |

**Test.** `a_restored_shard_has_the_jobs_of_its_backup_and_reports_the_loss_of_the_others` in `crates/bulwark/tests/cluster/backup.rs` covers the first three.

**Cost.** None. The lock does not show a b509b2b replica, or one whose data directory was itself deleted or renamed.
