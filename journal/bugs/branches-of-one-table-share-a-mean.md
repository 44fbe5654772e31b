# Two UNION branches of one table share a mean (SOURCE11, open)

**Found by** an independent model tester.

**Symptom.** Both branches selected from `accounts`, by product, and the 100 business loans of 1,100 lacked the factor 100 in both views. The book was accepted, and a debtor was approved. Release 28eb9ef9 does the same.

**Cause.** A loan is assigned to a branch by the table and the expression that supply its `loan_id`. The sample has that table's IDs without the branch's condition, so such branches are one.

**Not fixed,** for lack of time, and no fix was tried. One needs each branch's condition in its sample and in the change log, and a name for such a branch in `expected_mean_cents_by_table`.

**Test.** `wrong_unit_in_one_of_two_branches_of_one_table_is_refused`, an expected failure.
