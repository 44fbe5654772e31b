# `book check` passed books that failed (SOURCE27)

**Found by** an independent model tester.

**Symptom.** It passed a book of consecutive 16-digit IDs, nine tenths of whose checks failed. While the agent had no usable book, it also passed an export that the agent then refused as older.

**Cause.** The command had its own copies of two decisions. It counted only the borrowers that the load marks, and the test of rounded IDs runs in a lookup. It compared `as_of` only if the agent had an accepted book.

**Fix.** It runs the lookup's test for every holder, and reports `ambiguous_borrower_count`. The agent stores the shards' last answers, and the command gives them to the agent's own `BookAgreement`.

**Cost.** The command reads the file once more. `data/book-status` has format version 2.

**Tests.** `borrowers_whose_checks_fail_for_a_rounded_id_are_counted` and `book_check_refuses_an_older_book_while_the_agent_has_none`. I did not run that with the fix disabled. The tester's reproduction now passes.
