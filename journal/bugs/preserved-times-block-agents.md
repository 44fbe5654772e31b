# `cp -p` over a book took all of a bank's agents out

A regression from [announcing unaccepted files](refused-book-leaves-sibling-in-use.md), found by an independent model tester.

**Symptom.** After `cp -p export.csv PATH` under load, both agents of a bank stayed unready until a `touch`.

**Cause.** The partial file was announced with the time of its last write. The finished file has the export's earlier time, and a stamp never decreases.

**Fix.** Until its writer has finished, a file is announced with the newest book's modification time and its own change time. That suspends the other
agents' books, and any copy of that book or of a later export exceeds it.

**Test.** `copy_that_preserves_its_times_suspends_the_former_book_only_until_it_ends`.

**Cost.** After a refused file that was written in place, any export that is newer than the accepted book restores an agent, even one older than that file.
