# Ordinary forms of a book failed their borrower

BOOK38 and the CSV part of BOOK39, found by an independent model tester.

## How it showed

Db2's `+00040000000.` was unreadable, and so was `4,500` if only the `Total` row showed that commas group digits. A zero-width space in one of a
borrower's rows made a second spelling.

## Cause

A final point was no known form, the evidence of the totals was dropped, and spellings were compared with their invisible characters.

## Fix

All three are read.

## Tests

`db2_decimals_and_digit_groups_of_the_totals_are_read` and `invisible_character_is_no_other_spelling`.

## Cost

None.

## Double-byte encodings

An unquoted Shift_JIS name whose second byte is a pipe refused a pipe-delimited book. The same bytes are a Windows-1252 letter and a delimiter, so no
default reads both. The error now asks for `encoding`, with which the file is decoded first: `unquoted_name_in_shift_jis_is_read_between_pipes`.
