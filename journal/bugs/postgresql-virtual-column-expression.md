# A virtual column's new expression went unnoticed

SOURCE6, found by an independent model tester.

**How it showed.** On PostgreSQL 18, every loan kept its former payment after `SET EXPRESSION`, until the next snapshot.

**Cause.** That statement changes only `pg_attrdef`, which the fingerprint omitted.

**Fix.** The expression of each virtual column that the relation can read is inspected like a view, and its `pg_attrdef` row is in the fingerprint, also for partitions.

**Test.** `migrations::book_equals_its_view_after_random_migrations_and_writes`, which has that step only on version 18. With the seed 1, it failed at that step once the column's `xmin` and `pg_attrdef` row were both removed from the fingerprint.

**Cost.** One more catalog lookup in each read for each such column.
