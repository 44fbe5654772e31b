# An undeclared list of account holders hid a joint debtor

Found by an independent model tester.

## How it showed

A column `holders` had `b-2` for a single account, and `"b-1,b-5"` for a joint one, as `string_agg` writes it. The book was accepted, and `b-5` was approved in 3 of 3 checks.

## Cause

[The search for IDs in undeclared columns](bug-csv-losses-approve.md) split cells only at `;` and `|`.

## Fix

A cell also refuses the book if it lists the row's ID and further IDs, with any separators or words between them. Splitting every cell at those would take dates and decimals for numeric IDs.

The first fix knew five separators. A second model tester got the joint debtor approved with a JSON array, with `and`, and with one ID on each line.

The second fix split `b–1,b–2` at its en dashes, so a third model tester got the joint debtor approved again. It also took the time `10:30` for two IDs,
and refused a correct book. A cell is now also split without the characters that can be part of an ID, and a time of day is no list.

## Test

`column_that_lists_all_holders_must_be_declared` and `holder_list_is_not_split_within_an_id_or_a_time_of_day`.

## Cost

Some load time for undeclared cells of several words, which was not measured. A column in which every list omits the row's ID, and no cell has a single further ID, is still missed.
So is one whose lists all start or end with a word, such as `b-1 and b-2 (joint)`.

**Open.** `holder_list_that_ends_with_a_word_must_be_declared` is expected to fail. No fix was tried for such lists, or for JSON objects.
