# An exact row hid a rounded one

BOOK27, found by an independent model tester.

## How it showed

In a book whose IDs a spreadsheet had rounded, a debtor with one exact row was approved on that row alone.

## Cause

Rounding was tested only for an ID without a row.

## Fix

It is tested for every ID that rounding would change. A request for `4000000000000020` then still got rounded rows of other borrowers. The file is the same
as one whose IDs do end in zeros, so it is refused unless a check digit or `allow_trailing_zero_ids` shows that.

## Tests

`exact_row_does_not_hide_a_rounded_one` and `id_that_ends_in_zero_gets_no_rounded_row_of_another_borrower`.

## Cost

A bank whose long IDs nearly all end in zeros must set `allow_trailing_zero_ids`.
