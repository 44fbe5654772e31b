# An agent stayed ready for 10 s while its book's loader hung

**Found by** the fault matrix's cells `agent.hung-sync.book-baseline` and `agent.hung-sync.newest-book`.

**Symptom.** After a new book, the sync of either file hung. The bank was missing from every verdict at once, and `/readyz` answered `ready` for another 10 s.

**Cause.** The health check waits as long as a lookup does, and only its result was reported.

**Fix.** A source also has a fault while its health check has taken over 2 s, the time after which a bank is left out.

**Test.** `source_has_a_fault_while_it_answers_later_than_a_bank_is_awaited`, which tests a new function, and both cells, which failed without the fix.

**Cost.** An agent is also not ready during a load of over 2 s after a plain rename, in which it contributes to nothing either.
