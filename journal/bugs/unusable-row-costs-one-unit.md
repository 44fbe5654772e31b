# S26: a check that fails as `input_out_of_range` costs a unit of budget

**Found by** a model's review of the changed tests. A limit: see `agent-journal.md`.

**Symptom.** A check fails on an unusable row, and the bank repairs the row. The submitter then gets four verdicts for that borrower. Release b509b2b gave all five.

**Cause.** The fix of [LEAK19](unusable-row-shows-customer.md) keeps one unit for all such failures, since a failure shows that a bank knows the borrower.

**Why it stays.** A refund would make that disclosure free again. No rule meets both promises, and a lost query is the smaller harm.
