# A padded `loan_id` counted its loan twice

CLAIM13, found by an independent model tester. The design is in [the order of a hold's changes](../hold-changes.md).

**How it showed.** A hold that was funded with trailing spaces was never replaced by its loan.

**Cause.** A CSV book trims its cells, and the funding was compared as it was.

**Fix.** The lookup tries the ID with and without its outer spaces, which also books the holds that are stored already.

**Test.** `funded_loan_needs_one_of_its_borrowers_and_no_outer_spaces`.

**Cost.** None.
