# Totals missed the loss of rows without amounts

BOOK24, found by an independent model tester.

## How it showed

A book with totals below its header was cut before its last rows, whose amounts were empty. Their borrowers were approved instead of failing.

## Cause

Empty amounts add nothing to a sum. A row count that was one too high also passed, since a database client counts the `Total` row.

## Fix

`require_totals`, now the default, needs a row count too. Only a client's count below the rows, which a truncation removes, may include the `Total`
row.

## Tests

`default_settings_require_totals_and_a_row_count` and `row_count_covers_a_last_row_without_amounts`.

## Cost

A bank that had set `require_totals` must add whichever control it lacked. `TRL,N` must not count the `Total` row.
