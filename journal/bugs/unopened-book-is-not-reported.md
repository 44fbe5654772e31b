# A new book that could not be opened was not reported (SOURCE7)

**Found by** an independent model tester.

**Symptom.** After an export with mode 000 was renamed over one agent's book, its sibling approved debtors from the former book for good.

**Cause.** The loader derived the replaced book from the last file that it had read, and a failed open reads none. An agent that was restarted then exited, and reported nothing either.

**Fix.** Whenever there is no usable book, any other file at the path than the last accepted one replaces that book. An agent starts with a file that it cannot open, and is not ready.

**Cost.** None beyond that of any refused file: the bank is missing until an agent has a valid book. A deleted file still replaces nothing.

**Test.** `successor_that_cannot_be_opened_marks_the_last_book_as_replaced_also_after_a_restart`. I saw the new test fail with the fix disabled.
