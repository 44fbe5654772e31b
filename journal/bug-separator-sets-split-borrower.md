# Spaces, and separators that are optional only together, split a borrower

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{2}\.[0-9]{3}\.[0-9]{3}-[0-9K]|[0-9]{8}-[0-9K]`, `15480010-3` was approved although a CSV book had the debtor `15.480.010-3`.
So was `C-123 456` beside `C-123456` under `C-[0-9]{3} ?[0-9]{3}`, and `146 454 101` beside `146-454-101` under a pattern with `[- ]`.

**Cause.** [Separators were removed one at a time](bug-equivalent-spellings-miss-debt.md), and a space was not a separator.

**Fix.** Every set of separators that delimit no field is tried, however the pattern is written. A space is a separator, and becomes punctuation if the
pattern allows both. A CSV book fails the check if the two spellings have different canonical forms. A budget continues from the key of b509b2b.

**Rejected.** Removing all spaces first would give `B-1234 56` the debt of `B-123456` under `B-[0-9]{4,6}( [0-9]{2})?`. Treating `[-.]` like `[- ]` would
merge IDs that b509b2b documents as two borrowers.

**Test.** `spaces_and_sets_of_optional_separators_do_not_change_the_borrower`.

**Cost.** Up to 1,024 matches for an ID with many separators; a set comes from its last ten. A fixed-length pattern needs fewer matches than before.
Under such a pattern a PostgreSQL table with the separators is unavailable, as it is under `\.?`, until the query ignores them.

**What remains.** A separator that can move delimits fields, so `X-12-3456` and `X-123456` are two borrowers under `X-[0-9]{2,3}-?[0-9]{3,4}`, as the manual
says. One key for both would also cover `X-123-456`, which PostgreSQL would give the debt of either.
`optional_hyphen_that_can_move_does_not_change_the_borrower` is expected to fail. Refusing every ID with such a separator was not tried.
