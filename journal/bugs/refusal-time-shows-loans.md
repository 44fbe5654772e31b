# BUDGET6: the time of a free refusal shows a customer with many loans

**Found by** an independent model tester.

**Symptom.** A 424 was 0.5 ms slower for a borrower with 1,000 loans, and could be repeated without limit.

**Cause.** Every row was looked up before its budget was consulted.

**Fix.** Once a row of a budget has been looked up and not contributed, that budget's rows are looked up only after their charge. A submitter thus times one free lookup, beside those that it pays for.

Consulting the journal before every lookup would add a wait for the sync in progress to every check, and double the reads of the index. Storing each borrower's sums does not cover joint checks.

**Test.** `repeated_refusals_read_no_position_and_a_restored_unit_does` failed without the fix.

**Cost.** The batch with a budget's first contribution after a refusal reads the book twice. A restart, or 65,536 other refused budgets, allows one more free sample. A contribution that is refunded later is still looked up, which the shard's leader can time.
