# `book switch` replaced a book with an older one

BOOK20, found by an independent model tester.

## How it showed

A three-day-old `PATH.next` replaced a newer book, and its debtors were approved.

## Cause

Nothing compared the modification times of two books.

## Fix

The agent stores the times and the digest of the newest book in `newest-book.json` before it uses it. `book check --config`, `book switch` and the
agent refuse an older book with other rows. `touch` overrides that. `PATH.confirm` does not, since the older book may have had one; it applies only if
the stored time is in the future, which `touch` cannot pass.

## Tests

`older_book_replaces_no_newer_one_by_a_switch_a_rename_or_a_restart` and `stamp_from_a_wrong_clock_needs_a_confirmation_and_is_then_replaced`.

## Cost

A hash of each row, and one more synced file for each book. A deliberate return to an earlier export needs `touch`.
