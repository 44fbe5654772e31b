# Behind a WITH query, a column's name gives a borrower another's debt

It is what remained of [an earlier bug](column-name-gives-other-borrowers-debt.md), and was found by an independent model tester.

**Symptom.** A materialized `WITH` query returns `customers.number` (text), and `loans.number` (bigint) under another name. With `WHERE number = $1`, `00043069000100` is declined on the debt of `43069000100`.

**Cause.** A plan does not show which output of a subquery has which name. The column counts as numeric if any input of that name is, so the ID is also looked up without its leading zeros.

**Rejected fixes.** Both were judged from the code, and neither was built.
- To count a column as text if its comparison has no cast would miss `concat(number) AS number` inside the subquery, and approve a debtor.
- To refuse inputs of one name and both types would stop right queries whose IDs have a fixed length.

**Fix.** A column counts as text if its comparison has no cast and the subquery only copies columns of tables. Any other column that is not read directly
from a table can be numeric, so the ID is still looked up without its zeros. If that is a valid ID too, its debt fails the check instead of counting.

**Test.** `test_numeric_column_of_a_with_query_adds_no_spelling`, in `clients/python/tests/test_borrower_id_format.py`.

**Cost.** Under a format with several lengths, a `varchar` or numeric column of a subquery gives no verdict for such an ID. Compare `$1` inside the subquery.
