# The confirmation of a staged book put the refused one in force

Found by an independent model tester.

## How it showed

A refused book in dollars was at `PATH`, and its correction, with the same 400 rows, at `PATH.next`. Writing 400 to `PATH.confirm` made the agent
accept the book in dollars, and debtors were approved.

## Cause

A confirmation named only a row count.

## Fix

A confirmation is a fingerprint: the row count and 24 bits of the digest of the rows. The error and `book check` state it.

A first fix still accepted a bare row count unless a newer book was staged. That confirmed another book that was written before the confirmation and
arrived after it. Comparing with the time of arrival would refuse every confirmed book after `book switch`, which renames it.

## Tests

`confirmation_covers_only_one_of_two_books_with_the_same_row_count` and `bare_row_count_confirms_no_other_book_that_arrives_later`.

## Cost

An export job that writes a row count must write the `fingerprint` of `book check` instead.
