# An unfinished book behind a new symbolic link counted as finished

Found by an independent model tester.

## How it showed

An exporter pointed `PATH` at a new file with `ln -sf`, and then wrote a book without totals to it. The debtors of unwritten rows were approved.

## Cause

The event of the link's rename was applied to the target's later version.

## Fix

A link's event finishes the target only if that was not written after the link's change time. Ignoring all events of links was rejected, since
pointing a link at a finished book is a common way to replace one.

## Tests

`new_symbolic_link_finishes_only_what_was_written_before_it`.

## Cost

None.

## What remains

A write in the same timer tick as the link cannot be told from one just before it.
