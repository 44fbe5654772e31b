# The output of the documented export query was refused

Found by an independent model tester.

## How it showed

The query in docs/banks/csv-books.md gave a refused book through `psql -A` and `COPY` in text format, and whenever NULL was printed as a word. The error called the file truncated.

## Cause

A client's row count could include the `Total` row, but not the `TRL` row. A `TRL` row was a row count only if its other amounts were empty.

## Fix

A client's count may include both rows if an exact count matches too. The other amounts of a `TRL` row may be any text without a digit. `TRL,3,0,0` still refuses the book, since it is a well-formed row of a borrower.

## Test

`documented_query_is_read_as_database_clients_print_it`.

## Cost

None.
