# A book in dollars with long decimals was read as cents

BOOK15, found by an independent model tester.

## How it showed

190 of 200 rows were like `800010.3725`. The book was accepted, and debtors with whole amounts were approved on a hundredth of their debt.

## Cause

Only one or two decimals at the end of a cell counted as decimals.

## Fix

Every unreadable amount with a digit after a point or a comma counts, and so does `120.500` unless the book shows that points group digits.

## Tests

`decimals_of_any_length_show_the_unit_of_whole_amounts`.

## Cost

A book in which over a tenth of the rows, and at least five, have such amounts is refused, instead of failing only those borrowers.
