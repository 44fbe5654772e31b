# A followed book ended a funded top-up before its booking

CLAIM1, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A table that a nightly job fills had the credit line, with its former balance. The funding ended the hold within a second, and a rival was approved.

**Cause.** `as_of` was compared with the funding only for a book with a version. A followed book has none, even if its `as_of` is stored.

**Fix.** The mirror carries the stored `as_of` of the last verified control record into each lookup, under the lock of the rows.

**Test.** `followed_book_has_a_funded_loan_only_from_its_stored_as_of`.

**Cost.** With `compare_totals_at_snapshots_only` and a stored `as_of`, the hold counts beside its loan until the next snapshot.
