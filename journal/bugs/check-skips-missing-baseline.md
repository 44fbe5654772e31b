# `book check --config` silently omitted the comparison

BOOK44, found by an independent model tester.

## How it showed

Without the agent's `--data-directory`, the command accepted an export that lacked half of its rows.

## Cause

A missing baseline counted as a first book.

## Fix

The command says that it has not compared. It fails if the file would replace a book and the data directory is empty or absent.

## Tests

`book_check_does_not_skip_the_comparison_silently`.

## Cost

None.
