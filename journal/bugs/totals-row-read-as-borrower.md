# A totals row became a borrower's debt

BOOK26, found by an independent model tester.

## How it showed

With the columns `branch,borrower_id`, the row `Total,1500,...` gave borrower 1500 the whole bank's debt.

## Cause

Only the ID cell was searched for a label.

## Fix

A row with an ID and a label of totals in an undeclared column refuses the book. Applying `footer_prefixes` to rows with amounts was rejected: a
prefix could then hide a debtor.

## Tests

`totals_row_with_a_number_in_its_id_cell_is_no_borrower`.

## Cost

A column with a value such as the company name `Total` must be in `ignored_columns`.
