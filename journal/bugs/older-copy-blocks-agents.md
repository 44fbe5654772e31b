# `cp -p` of an older file at one agent took all of a bank's agents out

An incomplete fix of [copies that preserve their times](preserved-times-block-agents.md), found by an independent model tester.

**Symptom.** One agent's book was overwritten in place by an old export, or by the current one with an earlier time than its sibling's copy. Both agents stayed
unready. After a rename of the same file, the sibling stayed ready.

**Cause.** The stamp of the unfinished file exceeds that of the newest book, and nothing withdrew it.

**Fix.** If the finished file is older than the newest book, its agent announces that book again, with the unfinished file's times. It does not if its stamp
had replaced that of another agent's unaccepted file.

**Test.** `copy_that_ends_with_an_older_time_restores_the_newest_book`.

**Cost.** None. If the agent restarts during the copy, the current book still needs a `touch`.
