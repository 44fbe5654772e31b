# LOSS11: a restore printed a later time than its contents

Found by an independent model tester.

**How it showed.** Jobs that were decided before the printed time read as 404, so banks did not reconcile them.

**Cause.** The time was the wall clock of the backup command, and the replica can have stopped long before.

**Fix.** Both commands print the ledger time of the last entry that the copy knows to be committed. It is computed from the log, so it is also right
for released backups.

**Tests.** `a_backup_reports_the_time_of_its_contents` backs up a replica that stopped in 2025.

**Cost.** None. `backup.json` is unchanged.
