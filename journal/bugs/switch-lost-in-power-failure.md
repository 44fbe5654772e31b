# A power failure brought back the former book

BOOK21, found by an independent model tester.

## How it showed

After a switch and a power failure, `PATH` was the former book again, and the agent approved the new book's debtors.

## Cause

The rename was not synced, and the agent could not recognize an older book.

## Fix

`book switch` syncs the file and its directory. The agent does not sync after a plain rename, since checks would wait for the exporter's dirty pages:
it [refuses the older book](switch-installs-older-book.md) if that returns.

## Tests

`older_book_replaces_no_newer_one_by_a_switch_a_rename_or_a_restart` covers the refusal. The sync needs a loop device, so only the reproduction with a
copied ext4 image covers it.

## Cost

Two syncs in `book switch`.
