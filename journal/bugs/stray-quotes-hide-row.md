# Two stray quotes hid a debtor's row

BOOK30, found by an independent model tester.

## How it showed

In a book without totals, quotes in the notes of two rows made one record of them, if the first had a quoted comma or an empty amount.

## Cause

The check split the record's lines without regard to quotes, and needed three valid amounts in two of them.

## Fix

It also examines the quoted cell itself, which then holds the end of one row and the start of the next: a cell for every column, with most amounts
valid or empty.

## Tests

`stray_quotes_hide_no_row`.

## Cost

None.
