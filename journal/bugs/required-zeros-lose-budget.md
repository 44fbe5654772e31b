# Declaring a format lost the budget of an ID with required zeros

A regression from the fix of BOOK13, found by an independent model tester who compared the ID code with that of b509b2b.

**Symptom.** Under `[0-9]{2}\.[0-9]{3}\.[0-9]{3}-[0-9K]`, the canonical form of `05.990.049-K` lost its zero. A budget continues from the bucket of
that form, which was then not the one without a format.

**Cause.** Required zeros were counted by a function that returns none if more digit groups follow.

**Fix.** They are counted from the search key's first digit.

**Test.** `format_keeps_required_zeros_in_the_canonical_form`, in `crates/protocol/src/borrower_id/key.rs`.

**Cost.** None.
