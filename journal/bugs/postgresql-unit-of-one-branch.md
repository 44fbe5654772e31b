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
- **Fixed.** `div` or `mod` by a `UNION`'s count is now guarded like `/`.
- **A limit.** A sum of six `UNION`s has 729 branches, counting those in which a `UNION` has no rows, and each is a read of the relation. It stays refused, and the error and the manual now state that limit.

## A fallback with the same amounts

That tester also approved a debtor under `coalesce(serviced.balance, loans.last_balance)`, where the second column is a copy of the first.

**Cause.** Every branch returns the same amount for every loan, and so does the relation without the `UNION`. The rule that the latter wins ties took that as evidence that the `UNION` had supplied nothing. The opposite rule had let outside amounts dilute a branch. No rule on these rows can be right, since they are the same whether or not a loan has a row in the `UNION`.

**Fix.** The agent measures it. A *probe* is a branch whose operand has other numbers, and an amount that changes with them counts for that operand. One probe halves them, for `least`, and one adds 1%, for `greatest`. Both keep a zero, so a fee of 0 dilutes no branch.
A probe exists only if a table can supply the amount without the `UNION`, and runs only if the relation has rows without it.
It alters no column that is only counted or only an aggregate's sort key. The first version did under `count(fees.loan_id)`, and an independent model tester showed that the snapshot then scanned the operand for each loan: `plans::unit_check_keeps_the_index_on_a_key_that_is_also_an_input_of_an_amount`.

| Option | Why not (none was built) |
|---|---|
| Refuse a fallback column | It is an ordinary view, and two tests have correct ones |
| Refuse if the tied amounts have ten that are a hundredth of the mean | Every large book has ten small loans |
| Make the outer join an inner one | It misses a subquery, and drops loans under unrelated joins |
| Repeat the operand's rows, and count | A scalar subquery fails, and `DISTINCT` hides it |

**Tests.** The former expected failure `wrong_unit_of_a_branch_whose_fallback_has_the_same_amounts_is_refused`, and `branch_beside_an_equal_fallback_has_its_own_means`, with eight shapes. `union_that_every_loan_needs_is_not_read_with_other_numbers` guards inner joins.

**Cost.** Two more reads of the relation for each operand of an outer-joined `UNION`. A correct view of that kind needs its products' means, and is refused if 1% more overflows a type. Only numeric columns are altered, so an amount that a `UNION` supplies as text or JSON still counts for its equal fallback: no alteration of those is valid for every parser. The expected failure is `wrong_unit_of_text_beside_an_equal_fallback_is_refused`.

**What stays open.** An independent model tester then hid the unit in two more ways.

- The fallback is an earlier operand of the same `UNION`, under `DISTINCT ON`, and wins the tie. The expected failure is `wrong_unit_that_an_earlier_operand_repeats_is_refused`.
  Probes of all operands were not built. They would triple the reads of every plain `UNION`, and move each joint loan to its branch of co-borrowers, whose rows change too. Writing the fallback last avoids the bug.
- Under `CASE WHEN abs(s.balance - l.balance) < 100 THEN s.balance ELSE l.balance END`, both probes select the fallback. A smaller alteration would be lost in a view that rounds.

## A compared amount had no probe

Found by an independent model tester, as a regression of the repair for `count(fees.loan_id)`.

**Symptom.** A branch in dollars was accepted beside an equal fallback, and a debtor was approved, if a condition compared its amount by `=` or `IN`.

**Cause.** That repair altered no column of such a condition, and omitted a probe that had no other column.

**Fix.** That rule is deleted, so every numeric input of an amount is altered again. The argument of `count` and an aggregate's sort key are no inputs, since their unit does not affect the result.

**Tests.** Five more shapes in `branch_beside_an_equal_fallback_has_its_own_means`, and both testers' scripts. No independent tester has tried this fix.

**Open.** A probe still alters a join key from which an amount is computed, and can then scan its operand for each loan. That is an outage, and the attempt above to avoid it gave a wrong answer. The expected failure is `unit_check_keeps_the_index_on_a_key_from_which_an_amount_is_computed`.

## A probe altered keys, codes and divisors together with the amount

Found by an independent model tester. The first two forms were regressions of the fix above.

| Form | Symptom | Cause |
|---|---|---|
| `principal * (term - number)` in a subquery that selects by `number` | One booking made the bank missing | Halving merged two numbers, so the subquery returned two rows |
| `CASE currency WHEN 840 THEN balance END` | A debtor was approved | The altered code selected the fallback |
| `balance / exchange_rate` | The same | The two alterations cancelled |
| A whole row, as in `get_balance(serviced)` | The same | It had no input column, and so no probe |

**Fix.** Two inputs of an amount are never altered together. If an amount has several in one operand, each column has its own two probes.
So the agent need not know which is a key: a probe in which a scalar subquery returns several rows just ends, and the others still run. Any other error refuses the book as before.
The test expression of a `CASE` is a condition, and no input. A whole row beside a table's amount refuses the book.

| Option | Why not (none was built) |
|---|---|
| Alter a join key only if the amount has no other input | It would hide the unit of a compared `balance` in `balance + fee` with a fee of 0 |
| `LIMIT 1` in each scalar subquery of a probe | It changes plans, and the text does not mark those subqueries |
| Alter each column of a whole row | That includes the loan's key, which loses the index and moves rows to other loans |
| Alter each column alone in every view | An ordinary view with three amounts would need seven reads for each operand, instead of three |

**Tests.** `probe_that_merges_the_keys_of_a_subquery_refuses_only_a_wrong_unit`, `second_input_of_an_amount_hides_no_wrong_unit` and `whole_row_of_a_union_beside_a_fallback_is_refused`. Each failed without the fix.

**Cost.** Two reads for each input column of an outer-joined operand that gives an amount several inputs, instead of two in all. That was not timed. A correct view with such a whole row must name its columns, also under an inner join.

**Open.** A probe shows nothing if its alteration makes the view drop the row, since the fallback then gives the same amount.

- The tester's fifth form joins on `balance = (SELECT max(balance) ...)` over a second `UNION`. Altering that column alone still loses the row: `wrong_unit_of_an_amount_that_must_equal_another_copy_is_refused`.
- Columns share a probe if each is its amount's only input, and one can be a join key: `wrong_unit_beside_an_amount_from_a_join_key_is_refused`.

Altering the fallback instead of the operand might close both. It needs a rewrite of every table's reads, and was not built.

## Altering a column alone broke its relations

Found by an independent model tester, as two regressions of the fix above.

| Form | Symptom | Cause |
|---|---|---|
| A join on `balance = principal + interest` | A debtor was approved | Each probe broke the equation, and lost the row |
| A function or a domain over `original - repaid` | One repayment made the bank missing | Halving one column made the difference 0 or negative |

**Fix.** The joint probe runs again, with its former errors. The probes of single columns only add to it, so an invalid value or a function's own exception ends just that probe.

**Tests.** `equation_between_the_inputs_of_an_amount_hides_no_wrong_unit` and `probe_that_inverts_a_difference_refuses_no_correct_book`.

**Cost.** Two more reads of such an operand. A view whose inputs both cancel in the joint probe and fail alone hides a wrong unit, by reading.

A further tester showed both symptoms for columns that only the test of a simple `CASE` reads, which had stopped being inputs. They are inputs again: `equation_in_the_test_of_a_case_hides_no_wrong_unit`. No independent tester has tried that.

## The probes of single columns are slow (open)

An independent model tester found this regression. Six input columns give each operand 14 probes instead of 2, and each read of changes runs them all. On a busy host, that passed the lookup's timeout of 1.6 s with 12 operands and writes of 2,500 loans, where 848b9e0b took 0.7 to 1 s.
The probes stay, since the bug that they fix approved a debtor. Running them only in snapshots would approve such a debtor until the next one. Skipping the amounts that the joint probe has attributed might work, and was not built.
