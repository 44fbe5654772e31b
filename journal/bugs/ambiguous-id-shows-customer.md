# An ambiguous ID showed a customer after the budget was exhausted

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{1,2}-[0-9]{1,4}-[0-9]{1,6}`, `8-123-456` had `budget_exhausted`. `08-123-456` and each other padding still gave `input_out_of_range`
if that borrower had debt, and `approved` otherwise. An audit search for the borrower did not find those checks.

**Cause.** A lookup reads the positions of the ambiguous IDs, but only the request's own bucket was consulted.

**Fix.** The levels of the ambiguous IDs' buckets count towards `max_query_count`. No stored key or level changes, so a rebuild from the audit log gives the same
result. `/v1/borrower-digest` also returns their search digests.

**Test.** `ambiguous_ids_share_one_budget_and_retries_stay_free`.

**Cost.** Up to 128 more reads of the store for each decision. Two borrowers with ambiguous IDs share a budget. An unused charge is refunded only during a
request for its own ID.

**What remains.** Ambiguity is not transitive, and for a field without a maximum length not symmetric. Under `[0-9]+-[0-9]+`, `01-23` and `1-023` both read
the position and the bucket of `1-23`, but not each other's bucket, and an audit search for `1-23` finds neither.
`ids_that_look_up_one_position_count_each_others_queries` is expected to fail.
