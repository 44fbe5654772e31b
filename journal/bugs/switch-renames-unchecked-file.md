# `book switch` renamed a file that nobody had validated

BOOK43, found by an independent model tester.

## How it showed

An export that arrived while the command was paused before its rename came into force.

## Cause

The command checked a version, and then renamed a path.

## Fix

It renames the file to `PATH.switching`, checks it there, and renames it over `PATH` or back. A hard link was rejected, since `protected_hardlinks`
forbids one to another user's file.

## Tests

`switch_renames_no_other_file_than_the_validated_one`.

## Cost

A crash between the two renames leaves the current book in force, and the new one at `PATH.switching`.
