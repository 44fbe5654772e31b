# LEAK20: replacing a damaged budget store restores every budget

**Found by** the promise check.

**Symptom.** The only remedy for damage is to delete `query-budget/`, after which every submitter has all its queries again. By reading, a power loss also drops
about 1 s of audit lines.

**Cause.** The store is not rebuilt from the audit log. A contribution within the reservation does not wait for a sync.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `replacement_of_the_budget_store_restores_no_query` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail. The power loss has no
test.
