# A restart of `up` dropped a bank's absent book

BOOK33, found by an independent model tester.

## How it showed

`up --positions` was repeated while a bank's file was absent. That bank had no debt from then on.

## Cause

The option overwrote any source with `none`.

## Fix

`up` fails and names the file if a bank that has a CSV source has none in the directory. It keeps a source of another kind.

## Tests

`a_configured_positions_file_that_is_gone_stops_the_start`.

## Cost

To empty a trial bank's book, write `Total,0,0,0` instead of deleting the file.
