# LOSS14: a missing journal file lost later jobs

Found by an independent model tester.

**How it showed.** A replica without its empty `0.jnl` became ready, and later answered 404 for jobs whose keys had been used before.

**Cause.** fjall 3.1.14 restores its sequence counter only if the journal existed. New rows then ranked below old tombstones.

**Fix.** `check_database_files` reports a database without a journal as damaged.

**Tests.** `no_removed_or_truncated_file_hides_a_job` removes, empties, halves and zeroes each file.

**Cost.** Such a replica rebuilds a store that had lost no row.
