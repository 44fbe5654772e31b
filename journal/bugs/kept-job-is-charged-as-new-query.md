# A live job that a recovery keeps expires if it had its budget's last unit

**Found by** an independent model tester.

**Symptom.** A borrower's third check was leased when its shard was recovered from intact logs. The other bank answered its next attempt with `budget_exhausted`, and the job expired.

**Cause.** An attempt could exceed the limit only after an earlier one with the same recovery ID.

**Fix.** The earlier attempt can have any recovery ID. The leader states that ID, so this alone would allow an unbounded burst. Each earlier charge therefore permits an attempt under only one ID, and siblings check that again after their exchange. Every attempt still costs a unit.

**Test.** `job_that_a_recovery_keeps_exceeds_the_limit_once_for_each_attempt` and `race_with_two_recovery_ids_grants_a_later_attempt_at_most_once`, both seen to fail without the fix. The tester's script passes. The end of `same_row_costs_another_unit_after_each_recovery` asserted the refusal, and now asserts the bound.

**Second fix.** A job whose group released it unopened kept its attempt number, which a contributor cannot tell from the replay of a lost lease. A job whose last lease is from a former epoch now takes the next attempt, whether the release came before or after the recovery.
Test: `job_that_a_recovery_keeps_takes_a_later_attempt_after_an_unopened_release`. It costs the job one of its three attempts. It was not run on processes.

**What remains.** The attempt still repeats if it is the third, or if contributors had already voted for the next one under the former recovery ID, which the log does not show. Granting that repeat would raise the burst above three units for each job.
Always skipping to the third attempt would avoid the second case, and leave every kept job one lease. Both follow from the code, and were not run on processes. `job_that_a_recovery_keeps_can_repeat_an_attempt_that_was_never_leased` shows the contributor's refusal, and is expected to fail.
