# One bad amount refused the whole book

SOURCE19, found by an independent model tester.

**How it showed.** One `NaN`, or one joint loan with a fraction of a cent, made the bank missing from every check.

**Cause.** The server summed `NaN` into the control total. The agent subtracted an unusable amount once for each holder from a total that has the loan once.

**Fix.** Both sides count an amount that is no finite number below 10^19 cents as 0. Unusable amounts are summed over the rows and over the loans, as the book's own are.

**Test.** `contract::invalid_amount_fails_only_its_borrower`, `contract::fraction_of_a_cent_fails_only_its_holders_and_needs_no_snapshot`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** The server evaluates one more condition for each `numeric` amount of a snapshot. A stored total that is itself `NaN` still refuses the book, since it shows nothing.
