# An agent kept an unlinked book behind a bind mount

BOOK19, found by an independent model tester.

## How it showed

With `path` mounted as one file, a rename over the mount's source left the agent ready on the former book for up to seven days.

## Cause

The mount pins the former inode. Two equal readings of a file without links were accepted.

## Fix

A path that is a mount point is refused from the start, since a former book that is kept under another name still has a link. Kernels before 5.8 do
not report that, so a file that stays unlinked is refused too.

## Tests

`unlinked_book_is_refused` and `mount_point_is_refused`.

## Cost

A container must mount the book's directory.
