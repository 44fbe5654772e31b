# One round ID failed the checks of 500 million others (SOURCE14, KW16)

**Found by** an independent model tester.

**Symptom.** A correct book with the customer `100000000000` passed `book check`. Every ID up to `100499999999` then got a signed failure that names no bank.

**Cause.** A check fails if the book has its ID rounded to three digits, as `1.00E+11` is.

| Option | Decision |
|---|---|
| Trust a round ID if the other rows are not rounded | Rejected. The same bytes are a book in which one row, or one small system, has passed through a spreadsheet. That would turn a failure into an approval of a debtor. |
| Count the row for the nearby IDs | Rejected: wrong declines, and millions of budgets for reading one row. |
| The ID is unreadable, like the text `1.00E+11` | Chosen for three digits. `book check` and `book switch` fail and name the row and `has_exact_ids`, and no check gets a false failure. |
| The same for six digits | Rejected: one of a million valid IDs has that form, so a new customer could stop all lending. Such a row fails a millionth of all IDs. |

**Cost.** A correct book with such an ID is refused until its bank sets `has_exact_ids`. What remains: a row like `100001000000` fails the million IDs around it without that setting. `book check` now fails if the book has any of them.

**Test.** `id_that_can_be_scientific_notation_is_unreadable_and_fails_no_other_borrower`. It replaces one case of `id_that_a_numeric_type_has_changed_hides_no_debt`. I saw the new test fail with the fix disabled.
