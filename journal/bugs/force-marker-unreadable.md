# LOSS19: root's force marker put the replicas into a crash loop

**Found by** an independent model tester.

**Symptom.** After `sudo bulwark ledger force-recovery` under umask 027, each replica exited with `Permission denied`, again at every start.

**Cause.** The marker had the caller's owner and umask. `ledger restore` had the same fault, and also kept the modes of a read-only backup.

**Fix.** The marker gets mode 0644 before it is renamed into place. Restored files get mode 0600 and the owner of the data directory.

**Rejected.** Setting the mode in place: the replica can read the marker in between.

**Tests.** `commands_leave_files_that_the_replica_can_use` (`cluster/fencing.rs`). It checks the modes; the change of owner needs root, and is checked only then.

**Cost.** None.
