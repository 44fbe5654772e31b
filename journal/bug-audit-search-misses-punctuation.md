# LEAK26: an audit search misses checks under another punctuation

**Found by** a model's review of the code.

**Symptom.** Without an ID format, a check of `b_9` uses the budget of `b-9`, and a search for the digest of `b-9` does not find it.

**Cause.** The audit digest is that of the canonical ID, which keeps this punctuation. The budget's key does not.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `audit_search_finds_a_check_under_another_punctuation` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.
