# A second agent kept a book whose header was corrected

Found by an independent model tester.

## How it showed

An export named the wrong column `monthly_payment_cents`. After `book switch` at the first agent to the same rows under a corrected header, the second agent approved the debtor at the third check.

## Cause

The digest of a book covered the bytes of its rows, but not their meaning.

## Fix

The digest includes the indexes of the ID and amount columns.

## Test

`digest_depends_on_which_columns_have_the_amounts`.

## Cost

None: no release has stored a digest.
