# Spaces, and separators that are optional only together, split a borrower

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{2}\.[0-9]{3}\.[0-9]{3}-[0-9K]|[0-9]{8}-[0-9K]`, `15480010-3` was approved although a CSV book had the debtor `15.480.010-3`.
So was `C-123 456` beside `C-123456` under `C-[0-9]{3} ?[0-9]{3}`, and `146 454 101` beside `146-454-101` under a pattern with `[- ]`.

**Cause.** [Separators were removed one at a time](equivalent-spellings-miss-debt.md), and a space was not a separator.

**Fix.** Every set of separators that delimit no field is tried, however the pattern is written. A space is a separator, and becomes punctuation if the
pattern allows both. A CSV book fails the check if the two spellings have different canonical forms. A budget continues from the key of b509b2b.

**Rejected.** Removing all spaces first would give `B-1234 56` the debt of `B-123456` under `B-[0-9]{4,6}( [0-9]{2})?`. Treating `[-.]` like `[- ]` would
merge IDs that b509b2b documents as two borrowers.

**Test.** `spaces_and_sets_of_optional_separators_do_not_change_the_borrower`.

**Cost.** Up to 1,024 matches for an ID with many separators; a set comes from its last ten. A fixed-length pattern needs fewer matches than before.
Under such a pattern a PostgreSQL table with the separators is unavailable, as it is under `\.?`, until the query ignores them.

## Separators that can move, and choices

**Symptom.** `X-12-3456` missed the debt of `X-123456` under `X-[0-9]{2,3}-?[0-9]{3,4}`, as did `X-1234` that of `X.1234` under `X[-.][0-9]{4}`.

**Fix.** Search keys are unchanged. A lookup also asks for each [ambiguous ID](../../docs/banks/borrower-ids.md), and fails if one has debt; the contributor
logs the cause. Those IDs result from inserting, then replacing, then removing separators, so `X-12-3456` and `X-123-456` stay two borrowers. `X-123456`
abbreviates both, and gets 422.

**Rejected.**
- One key would give `X-123-456` the debt of `X-12-3456`.
- Refusing all but one choice would stop a consortium that consistently uses another.
- Editing the reduced ID instead of the request's missed 583 pairs in the exhaustive test, since the reduction can remove a separator that is required.

**Tests.** `each_spelling_has_the_key_of_the_request_or_of_an_ambiguous_id` is exhaustive over 25 patterns. `debt_of_an_ambiguous_id_is_neither_missed_nor_merged`
exists for CSV books and for PostgreSQL. A comparison with 94ab1ff over 581 patterns and 6,662 texts found no change in a search key or a canonical form.

**Cost.** Two borrowers whose IDs differ only so fail each other's checks. PostgreSQL runs the query once more for each ambiguous ID, and is unavailable if the query
raises an error for one. Listing them takes about 5 µs for `b-123456`, 0.8 ms under `CHE[-. ][0-9]{3}[-. ]?[0-9]{3}[-. ]?[0-9]{3}`, and 0.3 s under a pattern with two
choices and seven optional ones. A query that ignores the separators still has one budget for each such ID.

**What remains.** Separators are inserted and removed one at a time, which misses those that can move and are optional only together.
`set_of_separators_that_can_move_hides_no_spelling` is expected to fail.
