# A successor of 90 to 99 rows was not compared by its sums

BOOK28, found by an independent model tester.

## How it showed

After a book of 105 rows, one of 99 rows in dollars was accepted.

## Cause

Sums were computed only from 100 rows on.

## Fix

They are computed from 90 rows on. A smaller successor needs confirmation by its row count.

## Tests

`successor_with_fewer_than_100_rows_is_compared_by_its_sums`.

## Cost

The baseline has the sums of a book of 90 to 99 rows too.
