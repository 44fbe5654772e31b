# A damaged index hid a changed loan

KW6, a known limit, from an independent model tester's list.

**How it showed.** An index lacked a loan. A read of its change found no row, so the loan looked deleted until the next snapshot.

**Cause.** The log had the same entry for a row that was written and one that was removed.

**Fix.** The log tells them apart. A `loan_id` that was written and not removed must be in its table, so each read looks it up there, and a miss causes a snapshot.

**Test.** `changes::loan_that_a_damaged_index_lacks_counts_at_once`. `changes::periodic_snapshot_corrects_what_a_damaged_index_hides` now has a partial index. Seen to fail with the mirror of 28eb9ef9.

**Cost.** One more index lookup for each changed loan. Until `REINDEX`, each change of such a loan is a reload.

**What remains.** The lookup needs a complete index on `loan_id`, and no entry names an unchanged row of a joined table. Only a scan finds those. A drill still equals a failover: the agent reads the same bytes in both.
