# A database from a template went unnoticed

SOURCE3, found by an independent model tester.

**How it showed.** After `DROP DATABASE` and `CREATE DATABASE ... TEMPLATE`, the agent kept the dropped database's book, and approved a debtor.

**Cause.** The fingerprint had the database's name. A copy has the same OIDs, file nodes and `xmin` values, and a cursor is a snapshot of the whole server.

**Fix.** The fingerprint has the OID and the `xmin` of the database's own row, and the role's stored defaults, which an open connection does not follow. A cursor that is ahead of the server needs a snapshot.

**Test.** `migrations::book_equals_its_view_after_random_migrations_and_writes`, `migrations::new_default_of_the_role_counts_although_the_connection_has_the_former`, `installation::cursor_ahead_of_the_server_needs_a_snapshot`. The seeded test failed at this step with only this fix reverted.

**Cost.** `ALTER DATABASE`, or a `GRANT` on the database, causes one reload.
