# Open sessions logged a replaced column

SOURCE2, found by an independent model tester.

**How it showed.** After a join column was replaced by renaming, a session that had written before kept logging the former column. Its drawdowns were hidden until the next snapshot.

**Cause.** The trigger read `(SELECT NEW.*)`, which PL/pgSQL expands to column numbers once for each session. The plan depended on no table, so no DDL discarded it.

**Fix.** The trigger reads each column by name, which is resolved for each row. A `regclass` constant makes the plan depend on the table, so a new type costs no snapshots either. The fingerprint has each used column's `xmin`, which shows a swap that was undone.

**Test.** `migrations::book_equals_its_view_after_random_migrations_and_writes`, `migrations::new_type_of_a_key_costs_an_open_session_no_further_snapshots`. The seeded test failed at this step with only this fix reverted.

**Cost.** The change log has format 3, and must be installed again. Any DDL on a used column, such as `SET NOT NULL`, causes one reload. With all changes of that format, an update of 41,000 rows took 62 to 66 µs a row instead of 38 to 58, in three alternating runs on one busy core.
