# The repeat of a `book switch` that was killed after its renames fails (open)

Found by an independent model tester.

**Symptom.** The repeat exits with 1, since the staged file is gone. The new book is in use, but nothing has synced the directory or waited for the siblings.

**Cause.** The command cannot tell that state from an export that has written no file, for which it must fail.

**Not fixed, for lack of time.** The switch could keep a marker until its last wait has ended.

**Test.** `switch_that_is_killed_after_its_renames_can_be_repeated`, an expected failure.
