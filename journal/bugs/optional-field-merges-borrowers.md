# An optional field made one borrower of two

A regression from [removing optional separators](equivalent-spellings-miss-debt.md), found by an independent model tester.

**Symptom.** Under `B-[0-9]{4,6}(-[0-9]{2})?`, the check of `B-1234-56` failed because a book had `B-123456`.

**Cause.** The ID matches without its second hyphen, and that hyphen cannot move, so both IDs had one search key.

**Fix.** A separator stays if the ID also matches without it and the field beside it, unless the pattern makes that character optional by itself.
Matching alone does not tell this from `A-[0-9]+-?[0-9]`, so the pattern's syntax tree decides.

**Test.** `optional_hyphen_beside_a_required_one_does_not_change_the_borrower`.

**Cost.** Up to three more matches for each separator that could be removed.
