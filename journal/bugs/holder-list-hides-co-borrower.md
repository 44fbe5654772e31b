# An undeclared list of account holders hid a joint debtor

Found by an independent model tester.

## How it showed

A column `holders` had `b-2` for a single account, and `"b-1,b-5"` for a joint one, as `string_agg` writes it. The book was accepted, and `b-5` was approved in 3 of 3 checks.

## Cause

[The search for IDs in undeclared columns](csv-losses-approve.md) split cells only at `;` and `|`.

## Fix

A cell also refuses the book if it lists the row's ID and further IDs, with any separators or words between them. Splitting every cell at those would take dates and decimals for numeric IDs.

The first fix knew five separators. A second model tester got the joint debtor approved with a JSON array, with `and`, and with one ID on each line.

The second fix split `b–1,b–2` at its en dashes, so a third model tester got the joint debtor approved again. It also took the time `10:30` for two IDs,
and refused a correct book. A cell is now also split without the characters that can be part of an ID, and a time of day is no list.

The third fix missed lists that start or end with a word, such as `b-1 and b-2 (joint)`, and JSON objects. One rule now replaces the rules for lists:
every word of a cell is tested as an ID, and a date or a time of day is one word. A number below 100,000, or an ID without a digit, occurs in ordinary
text too, so it counts only as the whole cell or together with the row's own ID.

That rule lost three cases, which a model tester found by reading: an ID that ends in punctuation (`A123456(7),B123456(8)`), IDs that a dash joins, and
it took the minutes and seconds of `2024-01-05T09:10:30` for IDs. A word now extends over the punctuation that encloses the row's own ID, a cell is also
split at its dashes, and a timestamp is one word.

Another model tester got the holder approved with `JOINT-200000001`, `cust.no.200000001` and Japanese text without spaces. A word is now also split before its
first and after its last part with a digit, and at letters without case. That keeps decimals, timestamps, IBANs and UUIDs whole. A loan number such as
`LN-200000001` cannot be told from a holder, so its column needs `ignored_columns`, unless the number has the row's own ID.

## Test

`further_id_that_is_attached_to_a_word_must_be_declared`,
`further_id_within_any_text_must_be_declared`, `column_that_lists_all_holders_must_be_declared` and `holder_list_is_not_split_within_an_id_or_a_time_of_day`.

## Cost

Some load time for undeclared cells of several words, which was not measured. More columns of free text need `ignored_columns`. `10 of 30` in the row of
borrower 10 refuses a book that has borrower 30: only a list of words in each language could tell it from `10 or 30`, and in Dutch it means that.

## What remains

A deployed book declares every column, so all of this concerns plain books alone. `see 2024` can refer to a year or to a joint holder, and `12-3` to a loan of borrower 12 or to two borrowers.
Refusing both would refuse every undeclared address or note under a format of short numbers.

The refusal of `LN-200000001` and `10 of 30` was looked at again, and has no sound fix: the file of a bank with that joint holder has the same bytes
(`plain_book_whose_note_can_name_a_holder_is_read_only_with_a_declaration`). Failing only the checks of the ID in the cell would hide no debt either. But a column of loan numbers would then
fail checks of unrelated borrowers long after the load, where one refusal names the column and the setting, and plain books are to keep their refusals.
