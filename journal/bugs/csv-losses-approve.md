# Cut, unfinished and shrinking CSV books approved debtors

BOOK1, found by an independent model tester.

## How it showed

Under default settings, eight cases gave a signed, complete approval of a debtor: a first book, a small book or a large one cut at a line end; an
unfinished file at a start, after `chmod` or at a switch; ten losses of 7%; and a debtor in a column `spouse_id`.

## Cause

Control totals were optional, and heuristics stood in for them. Any change of attributes counted as the end of a write. Co-borrower columns were found
by ten English words.

## Fix

A book needs control totals and a row count, unless the bank sets `require_totals = false`. Trial clusters write that, also into existing directories.
The error names the missing line, and `book check --config` shows it before an upgrade.

An undeclared column refuses the book if any of its cells is another ID than its row's: one in the declared format or, without a format, one of the ID
column. A majority rule was rejected, since such a column is mostly empty or filler. Without a format the file is read twice; keeping a hash of every
cell would take more memory than the index.

A later change time ends a write only if the file was closed and was not seen unfinished with the same length and modification time, or if that time
went back.

## Tests

`default_settings_require_totals_and_a_row_count`, `cut_overwritten_or_reordered_book_never_has_less_debt_under_default_settings`,
`column_with_ids_must_be_declared_whatever_its_name` and `change_of_permissions_does_not_finish_a_file`.

## Cost

Every deployed CSV bank must add two lines to its export, or opt out, before it upgrades. Under a numeric format, columns such as a loan number must
be listed in `ignored_columns`. Undeclared columns cost load time.

## What remains

With `require_totals = false`, the first 930 rows of a book of 1,000 are the same bytes as a whole book of 930. Without a format, a column of
co-borrowers who have no row looks like a column of loan numbers.
