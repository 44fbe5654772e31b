# An undeclared list of account holders hid a joint debtor

Found by an independent model tester.

## How it showed

A column `holders` had `b-2` for a single account, and `"b-1,b-5"` for a joint one, as `string_agg` writes it. The book was accepted, and `b-5` was approved in 3 of 3 checks.

## Cause

[The search for IDs in undeclared columns](bug-csv-losses-approve.md) split cells only at `;` and `|`.

## Fix

A cell also refuses the book if it lists the row's ID and further IDs, with any separators or words between them. Splitting every cell at those would take dates and decimals for numeric IDs.

The first fix knew five separators. A second model tester got the joint debtor approved with a JSON array, with `and`, and with one ID on each line.

## Test

`column_that_lists_all_holders_must_be_declared`.

## Cost

Some load time for undeclared cells of several words, which was not measured. A column in which every list omits the row's ID, and no cell has a single further ID, is still missed.
