# A join of two text columns was refused

A regression from [checking the text of numbers](numeric-column-as-text-hides-debt.md), found by an independent model tester.

**Symptom.** `customers.id = loans.customer_id` was refused with any settings if `loans.id` was numeric. So was a join with `to_char(number, 'FM099999999')`.

**Cause.** [Columns were matched by name](column-name-gives-other-borrowers-debt.md), and a format with nines did not count as padding.

**Fix.** Columns are resolved to their tables. A `to_char` format that starts with a zero counts as padding.

**Test.** `test_text_column_can_have_the_name_of_a_numeric_one`, in `clients/python/tests/test_postgresql_inspection.py`, and a case of `test_text_of_a_number_hides_no_debt_of_an_id_with_hyphens`.

**Cost.** None.

**What remains.** The tester also saw a refusal of `CASE WHEN balance > 0 THEN customer_id END = $1` beside a join. That was not attempted; write the two conditions with `AND`.
`test_conditional_id_beside_a_join_is_accepted` is expected to fail.
