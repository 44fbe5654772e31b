# A join with the ID of a `WITH` query hid debt

Found by an independent model tester.

**Symptom.** `WITH holder AS MATERIALIZED (... WHERE ssn = $1) ... JOIN holder ON cards.tax_number::text = holder.ssn` was accepted, and approved the debtor `012345678`. So did a `WITH` query that two branches share.

**Cause.** The check of joins knew `customers.ssn` as a column of IDs, but not `holder.ssn`.

**Fix.** It follows a subquery's column to the outputs that have a column of that name, or to all outputs if none has.

**Test.** `test_join_is_checked_through_a_with_query`, in `clients/python/tests/test_postgresql_inspection.py`.

**Cost.** If a subquery returns the ID and a renamed key, a text comparison of that key can be taken for one of the ID, and refused. Keep the key's name.

**Open.** A plan omits the names of a subquery's outputs, so in `SELECT code AS client_code, ssn AS code` the wrong one is followed, and the join is accepted: `test_join_of_an_id_with_the_name_of_another_column_is_refused`, an expected failure. Following all outputs would refuse correct joins by a customer number, and was not tried.

**A further tester** approved the debtor with `coalesce(number, 0)::text = ssn`, `to_char` and `CAST($1 AS text) IN (SELECT ...)`. Joins now count every conversion of a number,
and the cast is recognized. A subquery that returns `$1` itself is still not followed, which is a second case of the expected failure above. The cost has one too:
`test_with_query_can_rename_a_key_beside_the_id`.

**The next tester** found that this refuses a correct key such as `concat_ws('-', branch, ssn)`, which b509b2b served: `test_join_key_can_combine_a_number_with_the_id` is expected to fail.
The change stays, since it ends approvals of debtors. Still accepted, with no fix tried: `coalesce(number::text, '0') = ssn`, whose constant counts as padding
(`test_default_of_zero_is_no_padding`), and without a test, `$1::varchar(9) IN (SELECT unnest(numbers)::text)`.
