# While a rollback was reported, a sibling gave a lost job's key a second job

**Found by** an independent model tester. 28eb9ef9 has it too.

**Symptom.** A job was admitted and succeeded in entries that a rollback lost. Its agent reported that, and answered 503. The client retried at the sibling, which answered 404 and then admitted a second charged job.

**Cause.** A report stopped the siblings only if the log had a job of the bank that was live at the reported time. It cannot show a job that the lost entries admitted.

**Fix.** No agent of a bank gets an answer while a worker or one of the bank's agents reports a lost entry.

**Test.** `a_sibling_gets_no_answer_while_a_report_disputes_an_outcome`. It asserted that the sibling is served if no job was live, and now asserts the opposite.

**Cost.** An agent with a `seen-entry` file from a rehearsal also stops its siblings, until it starts without that file.
