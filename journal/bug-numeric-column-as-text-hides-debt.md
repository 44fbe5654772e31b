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

**What remains.** No plan shows a cast inside an opaque function, a JSON number, or a text column that has already lost its zeros. A probe with a leading zero does.
A column that `unnest` or a subquery that is not inlined renames is not recognized. A join of padded text with a number's text, as in `ssn = borrower::text`, has no row
under either spelling; the second test has it as an expected failure.
