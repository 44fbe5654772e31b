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

A crash between the two renames leaves the new book at `PATH.switching`. A model tester found that the repeat then failed with "No such file". It now stages that file again first, unless another one is staged:
`switch_that_is_killed_between_its_renames_can_be_repeated`. That test was not run without the fix; a real command that strace killed at its second rename was, and failed.
