# LEAK19: an unusable row shows a customer at no cost

**Found by** a model's review of the code.

**Symptom.** Without an ID format, a check of `b_9` fails as `input_out_of_range` only if a contributor knows `b-9`. The fee and the unit of budget return.

**Cause.** An unusable row or an ambiguous ID fails the job so that it cannot approve a debtor, and a failed job is refunded.

**Fix.** Of a budget's jobs that ended in `input_out_of_range`, the contributor [keeps the unit of one](unusable-row-exhausts-budget.md). A verdict costs the same and
shows more. Repeats show nothing new and are still refunded, so that an unusable row does not lock its borrower out. The fee still returns, as for every signed failure.

Keeping the unit only at the bank with the row was rejected: its `budget_exhausted` would name it.

**Test.** `unusable_amount_costs_one_unit_in_total_and_an_unreadable_book_none` in `crates/bulwark/tests/cluster/budget.rs`.

**Cost.** After such failures, a submitter has one query less for that borrower, at each bank that contributed. Release b509b2b promised to refund them all,
which contradicted its promise that a bank learns only what its budget's verdicts imply.

Both cannot hold. The check of an unusable row must not yield a verdict, and that of an unknown borrower must, so the submitter can always tell the two apart. If the first
failure were refunded, it would learn that without a verdict and without a unit. The lost refund is [an open bug](unusable-row-costs-one-unit.md).
