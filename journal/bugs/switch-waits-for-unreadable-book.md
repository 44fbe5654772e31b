# `book switch` waited for a file that the agent could not open

BOOK42, found by an independent model tester.

## How it showed

After 120 s the command asked whether the agent was running.

## Cause

The agent took a file that it could not open for an absent one.

## Fix

It reports and logs the error, under the version that `stat` gives.

## Tests

`staged_file_that_cannot_be_opened_is_reported`.

## Cost

None.
