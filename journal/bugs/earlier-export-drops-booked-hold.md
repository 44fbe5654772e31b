# An earlier export counted neither a hold nor its loan

CLAIM6, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A sole agent went back from following to an hour-old export, and a rival was approved beside the booked loan.

**Cause.** One book closed a hold for all books.

**Fix.** A booked claim keeps its funding and the `as_of` of the first book with its loan. It counts beside an earlier book that lacks the loan.

**Test.** `booked_hold_counts_beside_an_earlier_book_only`, and the model with `hold-booked-for-every-book.patch`.

**A book that is over a week old**, under a larger `max_age_seconds`, still had neither. An agent now stores the latest booking of the claims that it has removed, and gives no vote from an earlier book.
Keeping the claims for `max_age_seconds` would not do, since a bank raises that setting when it needs the old export. Test: `book_from_before_the_booking_of_a_removed_hold_gives_no_vote`, which fails without the check.

**That time was lost with `data/holds`**, and an added agent never had it. The shards' register now has the bank's latest booking, before any copy of its claim can be removed. A book gives no vote if it precedes that booking
and is over a week old. A bank's newest export never precedes a booking, so monthly exports still work. The replicas learn the `as_of` of a book that ends a hold; an entry's version already showed them when one did.
Tests: `book_from_before_the_booking_of_a_removed_hold_gives_no_vote_after_the_loss_of_the_file`, which was an expected failure, and `booking_outlasts_the_file_of_an_agent_that_is_down_at_its_removal`.

**Cost.** A booked claim stays in the borrower index for a week, the default `max_age_seconds` of a book.
