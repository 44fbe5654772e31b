# LEAK19: an unusable row shows a customer at no cost

**Found by** a model's review of the code.

**Symptom.** Without an ID format, a check of `b_9` fails as `input_out_of_range` only if a contributor knows `b-9`. The fee and the unit of budget return.

**Cause.** An unusable row or an ambiguous ID fails the job so that it cannot approve a debtor, and a failed job is refunded.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `unusable_row_shows_no_customer_for_free` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.
