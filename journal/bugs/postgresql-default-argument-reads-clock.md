# A default argument read the clock

SOURCE4, found by an independent model tester.

**How it showed.** A view called a function whose omitted argument was `DEFAULT now()`. A loan that started later stayed hidden until the next snapshot.

**Cause.** Only bodies and views were inspected, and a caller's stored tree lacks an omitted argument.

**Fix.** The defaults of a function are inspected if any call omits an argument. Unknown kinds of objects and types now refuse the relation too: see [the design](../postgresql-recognized-objects.md).

**Test.** `migrations::book_equals_its_view_after_random_migrations_and_writes`, `keys::view_that_changes_without_a_write_is_not_followed`. The seeded test failed at this step with only this fix reverted.

**Cost.** Such a relation needs snapshots alone. A default that no call uses is still accepted.
