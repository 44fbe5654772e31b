# A joined UNION hid a wrong unit (SOURCE11)

**Found by** an independent model tester.

**Symptom.** The view was `accounts JOIN (mortgages UNION ALL business_loans) USING (id)`, with the business loans in dollars in both views. The book was accepted, and a debtor was approved. Release 28eb9ef9 does the same.

**Cause.** Only a `UNION` through which `loan_id` passes gave branches.

**Fix.** The balance is traced through the stored trees too, and the operands that supply it divide the branch of its `loan_id`. Under an outer join every operand returns every loan, so a loan is of the first that gives it a positive balance.
Taking every `UNION` that is joined by `loan_id` was rejected: one of holders would refuse a bank whose companies borrow ten times more than its persons.

**Tests.** `wrong_unit_in_a_union_that_supplies_no_loan_id_is_refused` was the expected failure, and now has four shapes. `joined_branch_that_gets_a_wrong_unit_after_the_snapshot_is_refused_at_once` covers reads. Both fail without the fix.
`joined_union_that_supplies_no_whole_balance_needs_no_means` and `correct_joined_union_needs_no_privilege_on_its_tables` cover correct books.

**Replaced.** The trace ended at an aggregate, a subquery, and an expression with columns of different origins. It now [passes through all of them](postgresql-unit-of-one-branch.md#one-invariant-for-every-shape), and the two tests of correct books have successors there.

**Cost.** That of [any branches of one table](branches-of-one-table-share-a-mean.md), including the means of a product whose loans are over ten times smaller or larger.
