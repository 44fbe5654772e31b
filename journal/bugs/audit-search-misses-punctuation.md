# LEAK26: an audit search misses checks under another punctuation

**Found by** a model's review of the code.

**Symptom.** Without an ID format, a check of `b_9` uses the budget of `b-9`, and a search for the digest of `b-9` does not find it.

**Cause.** The audit digest is that of the canonical ID, which keeps this punctuation. The budget's key does not.

**Fix.** Each line has a `search_digest`, the hash of the budget's key, and the endpoint adds it to `digests`. `borrower_digest` stays as it is, since
it must match the lines of earlier releases. Those lines cannot be converted, because they hold only hashes.

**Test.** `audit_search_finds_a_check_under_another_punctuation` in `crates/bulwark/tests/cluster/audit.rs`. As an expected failure it searched for
`borrower_digest` alone. It now searches for `digests`, as the manual does.

**Cost.** 83 more bytes for each line.
