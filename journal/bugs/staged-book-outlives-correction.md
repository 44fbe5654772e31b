# An agent answered from a staged book that had been corrected

BOOK22, found by an independent model tester.

## How it showed

`cp -p` overwrote a loaded `PATH.next` with a file of equal length and time, and a rename followed within a second. The agent used the uncorrected
rows.

## Cause

A rename sets the change time, which hides the write before it.

## Fix

The agent hashes the staged file, and uses its book after a rename only if the renamed file has that hash. inotify was rejected, since it misses
writes by another host or through another link. So was trusting the version that `book switch` saw, since the same write can follow its rename.

## Tests

`staged_book_is_not_used_after_a_correction_with_the_same_metadata`.

## Cost

Checks that arrive just after a switch wait for one sequential read of the file, without parsing.
