# A row without a loan_id caused a snapshot

SOURCE18, found by an independent model tester.

**How it showed.** Two applications a second, which had no loan number yet and were not in the view, kept a bank missing.

**Cause.** The trigger logged any NULL key as the need for a snapshot.

**Fix.** It is logged as what it is. The read then asks whether the relation has a row without a `loan_id`, and only such a row discards the book. That also holds for a join that leads to one.

**Test.** `keys::row_without_a_loan_id_outside_the_view_needs_no_snapshot`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** One more lookup in a read that has such a change.
