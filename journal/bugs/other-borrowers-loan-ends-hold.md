# Another borrower's loan ended a funded hold

CLAIM5, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A funding whose `loan_id` was another borrower's ended the hold, and its correction got 404.

**Cause.** The book was asked only for the `loan_id`.

**Fix.** The loan must have a holder among the hold's applicants. A booking replaces only the funding that it has looked up, so a concurrent correction outranks it.

**Test.** `funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces`.

**Cost.** If the schemes refuse every spelling of the applicants, the `loan_id` decides alone, since the hold would never end.
