# A wrong unit in one branch hid debt

SOURCE11 (KW4), found by an independent model tester.

**How it showed.** Both views united mortgages in cents with a tenth as many business loans in dollars. A debtor of $400,000 was approved.

**Cause.** Only the mean of the whole book was compared with `expected_mean_cents`.

**Fix.** The table that supplies a branch's `loan_id` is known from the lineage. A snapshot samples up to 8 MB of its IDs, each read updates their amounts, and each branch's means are compared with its own expected ones. A branch with under ten amounts has no stable mean, and one whose `loan_id` has no lineage has no known table, so neither is checked.

**Test.** The three tests of `units`. Seen to fail with the mirror of 28eb9ef9.

**Cost.** A bank whose products differ tenfold must add `expected_mean_cents_by_table`: small loans and a wrong unit are the same rows. With snapshots alone, the role needs `SELECT` on the columns of the IDs.

## One invariant for every shape

Independent model testers broke the samples twice: with [branches of one table](branches-of-one-table-share-a-mean.md), [a joined `UNION`](joined-union-hides-unit.md) and [a small branch](small-branch-misses-sample.md). Each patch left a shape open, because whatever the agent did not recognize was accepted.
Reading them showed two more: a large branch whose sampled loans are all replaced, and a `UNION` below two views of one name.

**Fix.** Each positive amount of the book counts in exactly one mean, after a snapshot and after each read. Otherwise the book is refused.

- The branches follow from the three amounts, and not from `loan_id`. The trace passes through every expression, aggregate, subquery and materialized view.
- A snapshot reads each branch whole, and each read takes the changed loans from each branch, by the read's own strategy.
- An amount counts for the first branch that alone comes closest to it. That covers co-borrowers, outer joins, sums and `least`. What no branch returns has a mean of its own.
- A missing privilege, over 64 branches, a `UNION` in a function and an outdated copy of the views' text refuse the book.

This deleted the page samples, the second samples, the table's own branch, the operands in the lineage, and the fallback to one mean.

| Option | Why not (none was built) |
|---|---|
| Refuse every joined or summed `UNION` | A sum of draws and repayments is an ordinary view |
| A sample by the hash of `loan_id` | Under an outer join, or among co-borrowers, a small branch's own loans still miss it |
| Accept what cannot be checked if the totals are independent | A job can store totals of the same wrong rows |

**Tests.** The three expected failures of `units` pass. `union_that_reaches_an_amount_in_any_way_is_refused_only_with_a_wrong_unit` has 13 shapes, each with a right and a wrong unit. It replaces two cases of `joined_union_that_supplies_no_whole_balance_needs_no_means`, which accepted a book with the rows of a wrong unit.
Two tests that expected a note for a missing privilege now expect the refusal.

**Cost.** A `UNION` book is read twice, and takes 20 to 40 more bytes a loan. For two branches of 2 million loans, a snapshot took 9.3 to 11.6 s instead of 3.0 to 4.6 s without the check, in three alternating runs of a development build on four oversubscribed cores. No function had over 6% of the profile. It was not measured on idle cores. A read of one changed loan took 2 ms with 2 branches, 5 ms with 16 and 25 ms with 64, and a connection's first read up to 0.5 s.
A summed `UNION` of principal and fees needs means for the fees once ten loans have more fees than principal. A changed `UNION` view needs the change log's SQL again. A wrong unit in the smaller term of a sum equals a fee, and stays a limit.

**An independent model tester's two finds in that fix.**

- Under `coalesce(u.balance, loans.balance)`, every branch returned the loans without a row in the `UNION`. They went to the first, diluted its mean, and a debtor was approved. Each `UNION` now also has a branch without any of its rows, which wins ties: `amounts_from_outside_a_joined_union_do_not_count_for_its_branches`.
- A correct view that divides by a count over a `UNION` was refused, since a branch alone divided by zero. In a branch's text, such a division is now NULL. It is a further shape of the test above. Another error still refuses the book, and names the remedy.

## A third tester's finds

- **Fixed.** Beside an outer-joined `UNION` of fees, every loan without a fee took the means of `#0`, and not those stated for its product. That approved mortgages in dollars, and refused a correct book.
  A branch that omits some `UNION`s now defaults to the means of the first whole branch with its other operands. The test is `stated_means_of_a_branch_apply_to_its_loans_without_a_row_in_another_union`.
- **Open, and not attempted.** If the fallback of a `coalesce` has the same amount as the `UNION`, the branch without the `UNION` wins every tie, and all products share its mean.
  The expected failure is `wrong_unit_of_a_branch_whose_fallback_has_the_same_amounts_is_refused`.
- **Open, without a test.** A correct view is refused if it has `div` by a `UNION`'s count, or a sum of six `UNION`s.
