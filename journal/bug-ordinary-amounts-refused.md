# Two ordinary forms of amounts failed their borrower

BOOK38 (c) and the CSV part of BOOK39, found by an independent model tester.

## How it showed

Db2's `+00040000000.` was unreadable, and so was `4,500` if only the `Total` row showed that commas group digits.

## Cause

A final point was no known form, and the evidence of the totals was dropped.

## Fix

Both are read.

## Tests

`db2_decimals_and_digit_groups_of_the_totals_are_read`.

## Cost

None.
