# LEDGER12: a backup from a rollback's lost timeline counted as usable

**Found by** an independent model tester.

**Symptom.** All disks rolled back to a time before a routine backup, and the shard was recovered from the longest log. A later recovery accepted the routine backup, and retried keys had two charged jobs.

**Cause.** A copy counted as an ancestor of an epoch's end if its term and its index were no higher. A rolled-back log passes both.

**Fix.** A declared copy lists the intervals between its leaders' entries. A rollback's lost entries lie inside one, so a backup whose time does is abandoned. That needs no agent's report, and works for logs of 28eb9ef9.

**Tests.** `a_copy_with_entries_that_a_rollback_has_lost_is_refused` and `a_backup_with_entries_that_a_rollback_has_lost_is_abandoned`. The second was seen to fail on 28eb9ef9.

**Limit.** The list has the 64 longest intervals, and always that of a reported rollback. A declaration of 28eb9ef9 has none.

**Cost.** Up to 11 kB in the record for each recovery.
