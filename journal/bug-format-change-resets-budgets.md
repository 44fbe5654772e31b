# LEAK11: changing the ID format restores query budgets

**Found by** an independent model tester.

**Symptom.** After `authority configure` makes a pattern's hyphens optional, a submitter with an exhausted budget gets a whole new one for the same ID.

**Cause.** A bucket's key is the ID under the current format. A bucket inherits only from the keys without a format.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `change_of_the_id_format_restores_no_query` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.
