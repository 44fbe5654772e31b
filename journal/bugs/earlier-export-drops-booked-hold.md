# An earlier export counted neither a hold nor its loan

CLAIM6, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A sole agent went back from following to an hour-old export, and a rival was approved beside the booked loan.

**Cause.** One book closed a hold for all books.

**Fix.** A booked claim keeps its funding and the `as_of` of the first book with its loan. It counts beside an earlier book that lacks the loan.

**Test.** `booked_hold_counts_beside_an_earlier_book_only`, and the model with `hold-booked-for-every-book.patch`.

**Cost.** A booked claim stays in the borrower index for a week, the default `max_age_seconds` of a book. A book that is older than that is not covered.
