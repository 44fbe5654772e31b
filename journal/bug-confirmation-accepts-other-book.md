# The confirmation of a staged book put the refused one in force

Found by an independent model tester.

## How it showed

A refused book in dollars was at `PATH`, and its correction, with the same 400 rows, at `PATH.next`. Writing 400 to `PATH.confirm` made the agent
accept the book in dollars, and debtors were approved.

## Cause

A confirmation named only a row count.

## Fix

The error now asks for a fingerprint: the row count and 24 bits of the digest of the rows. Export jobs that write a bare row count keep working, but
the last count does not cover `PATH` while a newer book, which predates the confirmation, is staged.

## Tests

`confirmation_covers_only_one_of_two_books_with_the_same_row_count`.

## Cost

The error has the fingerprint instead of the count.

## What remains

A bare row count still confirms another book with that count that was written before the confirmation and arrives after it.

`bare_row_count_confirms_no_other_book_that_arrives_later` shows that, and is expected to fail.
