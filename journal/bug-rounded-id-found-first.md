# An exact row hid a rounded one

BOOK27, found by an independent model tester.

## How it showed

In a book whose IDs a spreadsheet had rounded, a debtor with one exact row was approved on that row alone.

## Cause

Rounding was tested only for an ID without a row.

## Fix

It is tested for every ID that rounding would change.

## Tests

`exact_row_does_not_hide_a_rounded_one`.

## Cost

None.

## What remains

A request for `4000000000000020` still gets the rows with that ID, which may be another borrower's. It can be declined wrongly, never approved. The
file is the same as one whose IDs really end in zeros, which `declared_ids_can_end_in_zeros` requires to be read.

`id_that_ends_in_zero_gets_no_rounded_row_of_another_borrower` shows that, and is expected to fail.
