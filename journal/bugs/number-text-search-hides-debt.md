# A search in the text of a number hid debt

**Found by** an independent model tester.

**Symptom.** With integer columns, the debtor `012345678` was approved under `concat_ws(',', ssn, co_ssn) LIKE '%' || $1 || '%'`, under
`coalesce(ssn, co_ssn)::text LIKE $1`, and under `$1 IN (SELECT unnest(holders)::text)`.

**Cause.** [Such a search was refused](numeric-column-as-text-hides-debt.md) only if it cast the column itself. Before PostgreSQL 17, a plan omits the
left operand of `IN`.

**Fix.** A search is refused if a numeric column is anywhere within a cast to text, or within `array_to_string`, `concat`, `concat_ws`, `format` or `to_char`.
If the query's text has `$1 IN (SELECT`, and such a subquery returns the text of a number, the ID is also looked up without its zeros.

**Tests.** `test_search_in_any_text_of_a_number_is_refused`, and a case of `test_text_of_a_numeric_column_hides_no_debt`.

**Cost.** A search in text that also has an unrelated number, as in `concat(ssn, loan_id) LIKE ...`, is refused.

**What remains.** A plan names no column for `to_jsonb(loans) ->> 'ssn' = $1`, so that still hides the debt.
`test_number_in_the_json_of_a_row_hides_no_debt` is expected to fail.
