# Another borrower's loan ended a funded hold

CLAIM5, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A funding whose `loan_id` was another borrower's ended the hold, and its correction got 404.

**Cause.** The book was asked only for the `loan_id`.

**Fix.** The loan must have a holder among the hold's applicants. A booking replaces only the funding that it has looked up, so a concurrent correction outranks it.

**Test.** `funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces`.

**Cost.** If the schemes refuse every spelling of the applicants, the `loan_id` decides alone, since the hold would never end.

## An applicant of a former hold ended a funded hold

**How it showed.** An independent model tester booked the hold L-1 of `b-1` as the loan L-1, and then funded a new hold L-1 of `b-2` with that `loan_id`. The next book still had the loan under `b-1` only. The hold ended, and a rival approved `b-2`.

**Cause.** The lookup joined the applicants of all stored claims with the hold's ID and `loan_id`, including the booked claims of the former hold.

**Fix.** A booked claim shares applicants only with the claims of the same funding, which includes its time. That also holds for the second hold beside an earlier book, after its own booking.

**Tests.** `applicant_of_a_former_hold_with_its_id_and_loan_id_ends_no_funded_hold`, which fails without the fix, `loan_of_one_applicant_ends_every_claim_of_its_hold`, and the tester's script.
