# A numeric column that was compared as text hid the debt of IDs with leading zeros

**Found by** an independent model tester.

**Symptom.** Under `[0-9]{9}`, with `borrower::text = $1` on a `bigint` column, the debtor `012345671` was approved.

**Cause.** The text of a number has no leading zeros, and a probe without one does not show that.

**Fix.** If a plan casts a numeric column to text in a condition that has the probe's ID, each ID is also looked up without its leading zeros.

**Second fix.** Another model tester showed approvals with `borrower::text = replace($1, '-', '')`, `concat`, `to_char`, `coalesce` and arrays. Now a text constant
with the probe's digits counts as its ID, and every numeric column in that comparison as converted. Leading zeros can span punctuation.

**Rejected.** Doing so for every query. One that searches a list for `$1`, or splits it at an offset, would find another borrower.

**Test.** `test_text_of_a_numeric_column_hides_no_debt` and `test_text_of_a_number_hides_no_debt_of_an_id_with_hyphens`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** One more run of such a query for such an ID. If a text column has other debt under the padded ID, the job fails.

**Third fix.** A model tester got approvals with `$1` in a subquery, a list, `md5` or `left($1, 9)`, and another borrower's debt with
`to_char(number, 'FM000') LIKE $1 || '%'`. Columns that `unnest` or a subquery renames were missed too. Now only an equality adds the spelling, with any value that can come from the ID.
A search in a number's unpadded text is refused. The plans for a shortened probe ID, with and without a leading zero, show whether the query removes zeros itself or selects characters
by their position, which is refused. So is a join of a text column of IDs with a number's text, which has no row under either spelling.
`test_part_of_an_id_is_compared_with_the_text_of_a_number` and `test_join_of_padded_ids_with_the_text_of_a_number_is_refused` show these.
Such queries are also refused if no ID has a leading zero, and each such equality costs up to two plans for each probe in a health check.

**What remains.** No plan shows a cast inside an opaque function, a JSON number, or a text column that has already lost its zeros. A probe with a leading zero does.
A join of other keys than the ID can rightly tell `0123` from 123: `test_condition_that_equals_a_right_one_is_refused[padded_join_key]` is expected to fail.
