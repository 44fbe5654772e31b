# `touch` had no effect behind a symbolic link

BOOK40, found by an independent model tester.

## How it showed

A book that was written in place stayed refused after `touch`, behind a link or in a replaced directory.

## Cause

The directory was watched once, and only for the link's name.

## Fix

Every look at the file renews the watches, of the path and of its target.

## Tests

`touch_finishes_a_file_behind_a_symbolic_link_or_in_a_replaced_directory`.

## Cost

A few system calls for each look that is not on the fast path of a local file.
