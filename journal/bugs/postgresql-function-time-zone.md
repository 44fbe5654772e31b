# A function's own midnight caused no reload

SOURCE5, found by an independent model tester.

**How it showed.** A function with `SET TimeZone` read `current_date`. A loan that started at that zone's midnight stayed hidden until the next snapshot.

**Cause.** The fingerprint has the date of the agent's session, and nothing looked at a function's `SET` clauses.

**Fix.** Each `SET` clause must be of a known setting, and `TimeZone` is known only if the relation does not read the date ([the design](../postgresql-recognized-objects.md)).

**Test.** `migrations::book_equals_its_view_after_random_migrations_and_writes`, `keys::view_that_changes_without_a_write_is_not_followed`. The seeded test failed at this step with only this fix reverted.

**Cost.** Such a bank sets the time zone for the agent's role instead.
