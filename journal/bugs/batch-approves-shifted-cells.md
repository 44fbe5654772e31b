# TOOL1: `bulwark batch` approved a loan on 480 cents for `480,000`

**Found by** an independent model tester.

**Symptom.** A row with an unquoted `480,000` and an empty optional last cell was read as a payment of 480 and the reference `000`, and the command exited with 0.

**Cause.** Surplus cells were refused only if they were not empty, and missing ones never.

**Fix.** A row has as many cells as the header, unless the last column is required: a shift then moves a value out of the columns, which was always refused. Short rows are refused too, since in such a file a shifted row has the header's length.

**Test.** `error_names_the_line_and_the_column`.

**Cost.** A file that omits empty optional cells at the end of a row is now refused.

## A row that also omits a cell

**Found by** another independent model tester. With `480,000` and without its optional last cell, a row has the header's length, and was approved on 480 cents again.

**Fix.** No count of cells can show that, so the digits decide: two unquoted cells of a comma-separated file are refused if they read as one grouped number and one of them is an amount.

**Test.** `split_amount_is_refused_in_a_row_that_omits_a_cell`. On processes, the row was approved before, and is refused now.

**Cost.** A true amount below $10 before a cell of three digits needs quotes. An unquoted decimal comma, as in `4800,50` before an omitted `reference`, equals a correct row, and stays undetected.

A later independent model tester passed that check with a no-break space, a leading zero and a suffix such as `kr`. It now ignores what precedes the first group and follows the second. The same test has those rows.
That also refused a correct amount before a cell such as `550e8400`, and still passed `480,00` and a space after the comma.

## Two rules

Every row has the header's cell count, whichever column is last. And two unquoted cells are refused if all of their text reads as one amount: digits, the comma, a group or a fraction of two digits, and at most a currency without digits. That replaces the rules for prefixes and suffixes.

`48000,17` is also a payment and a row number. It passes if the file has an integer of another length in that column, and is refused otherwise. In such a file, a row that has both a decimal comma and no reference equals a correct one. So does a fraction of one digit. Both stay open as a trade-off: refusing them would refuse every file with unquoted row numbers after an amount. The expected failure is `decimal_comma_among_row_numbers_is_refused`.

The first version took any text without digits for a currency, and an independent model tester showed that it refused one in 920 hexadecimal references. After a fraction, a currency is now a symbol, or up to three letters after a space or `00`.

**Tests.** Further rows in `split_amount_is_refused_in_a_row_that_omits_a_cell`, and `numeric_references_are_no_parts_of_amounts`.

**Cost.** A trailing delimiter needs one in the header too. References such as `01`, or only of two digits, need quotes after a positive amount.
