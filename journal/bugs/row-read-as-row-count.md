# A borrower's row was read as the row count

BOOK25, found by an independent model tester.

## How it showed

`57,,,,t` refused the book, or was dropped if its ID equalled the number of rows, and that borrower was approved.

## Cause

Any number beside words such as `t` and `s`, in any order, was a row count.

## Fix

A number that comes first needs `rows` or `records`. A number alone in the ID column of a complete or unterminated record is a borrower, unless `TRL`,
`trailer`, `EOF` or `count` precedes it.

## Tests

`borrower_without_amounts_is_no_row_count`.

## Cost

If the ID is the second column, a padded `T,200,,,` is no longer a row count. `T,200` and `TRL,200,,,` are.
