# A truncated book that ended in `Killed` was accepted

BOOK31, found by an independent model tester.

## How it showed

A book without totals ended in `9000Killed`, and the debtors of the lost rows were approved.

## Cause

A cell counted as words only with a space or a colon.

## Fix

A single word of four or more letters counts too, unless the cell is a placeholder such as `NULL`.

## Tests

`single_word_in_an_amount_of_the_last_row_refuses_the_book`.

## Cost

A last row with an amount such as `unknown` refuses the book, as the manual said.
