# The repeat of a `book switch` that was killed after its renames failed

**Found by** an independent model tester.

**Symptom.** The repeat exited with 1, since the staged file was gone. The new book was in use, but nothing had synced the directory or waited for the siblings.

**Cause.** The command could not tell that state from an export that has written no file, for which it must fail.

**Fix.** `PATH.pending` names the staged file from before the renames until the command ends, with any result. Without a staged file, a switch continues if `PATH` is still that file.

**Test.** `switch_that_is_killed_after_its_renames_can_be_repeated` was an expected failure. It imitated the kill by a plain rename, which leaves no marker, and now omits the command's last step instead. The tester's script fails without the fix, and passes with it.

**Cost.** Three more syncs in each switch. If a killed switch is never repeated and the next export writes no file, the next switch completes the killed one and exits with 0, as it already did after a kill between the renames.
