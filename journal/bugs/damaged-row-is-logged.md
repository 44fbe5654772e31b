# A damaged row put its ID and amounts into the log (BUDGET1)

**Found by** an independent model tester.

**Symptom.** A row that a spreadsheet had saved in its first cell was quoted whole in the log, in `/readyz` and in the staging report.

**Cause.** Errors quoted the cell in the column `loan_id`, although their fault showed that the row's cells were not in their columns. The names of undeclared columns were quoted too, and a header that has lost its line break has a row's cells.

**Fix.** A fault of a CSV file is a `SafeText`, which can be built only from static text, numbers, settings and other errors without text. A string does not compile there. So a file's error has row numbers, and no `loan_id`.
Column names are quoted only if none of them can be a value. A database has no row numbers, so its errors keep a `LoanLabel`: one word that is no borrower ID, from a row with three amounts.

**Rejected.** Validating a file's `loan_id` in the same way. A mistyped borrower ID in an exchanged column, or one that has lost the delimiter before it, passes every test of a loan number.

**Cost.** Errors about a file no longer have the `loan_id`. Those about a database lack it if loan numbers fit an ID scheme. Three tests that asserted the quotation now assert the row.

**Tests.** `damaged_book_puts_no_id_and_no_amount_in_any_message_or_file` (600 seeded books) and `loan_id_that_can_be_the_text_of_other_cells_is_not_quoted`. I saw both fail with the fix disabled.
