# A zeroed sector in a UTF-16 book was not detected

BOOK32, found by an independent model tester.

## How it showed

The debtors of four lost rows were approved.

## Cause

The search for 512 zero bytes ran after decoding, which halves them.

## Fix

A UTF-16 book is searched for 256.

## Tests

`unwritten_sector_refuses_a_utf16_book`.

## Cost

None.
