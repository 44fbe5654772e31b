# A borrower ID was quoted as a column's name

LEAK5, found by an independent model tester.

## How it showed

A book whose lines end in U+0085 put a borrower ID in `/readyz` and the log.

## Cause

The whole file was one header record, and the error about a co-borrower column quoted its cell.

## Fix

The error gives the column's number. Every other error names only fixed or configured columns.

## Tests

`header_error_quotes_no_cell`.

## Cost

The operator looks the name up in the file.
