# An unused no-book statement took a lender out of the checks

Found by an independent model tester.

**Symptom.** A lender signed that it had no book, and resumed lending before the authority had used that. The authority published the statement later, and the bank's debtor was approved.

**Cause.** Only a change of role voids a statement, and the bank had stayed a lender. Its agent then reported the end of its holds, which lets the shards stop asking it, although it had a book.

**Fix.** An agent with a book never makes that report, so the shards keep asking the bank. Dating each repeated activation was rejected: a dishonest authority would omit it.

A second tester showed that a sibling without a book still made the report. An agent now asks its siblings first.
A third showed that one restart, pause or cut of the agent with the book then sufficed, since no answer counted as no book. Every sibling must now answer that it has none.
`authority activate --status` refuses such a bank for the fault that the activation would end, so it needs `--force`.

**Tests.** `end_of_holds_is_not_reported_by_an_agent_with_a_book_or_its_sibling`, which the mutation `hold-report-ignores-book` fails, `end_of_holds_is_not_reported_until_every_sibling_has_answered_without_a_book`, which fails without the last fix, and the testers' scripts.

**Cost.** A former lender is asked until all of its agents have run at the same time. An agent that is lost for good must be replaced first.
