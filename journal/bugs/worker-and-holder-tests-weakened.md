# TEST3: two tests no longer checked a verdict or killed the leader

**Found by** a model's review of the tests.

**Symptom.** With inconsistent shares outside the first plan, no test checked the verdict's value. The test of two lost holders of inputs could miss the leader.

**Cause.** Both were adapted when a lease came to be evaluated, and its inputs held, by three members.

**Fix.** Two added tests, which pass: `verdict_is_right_despite_inconsistent_shares_outside_the_plan` and
`inputs_survive_the_loss_of_the_leader_and_of_another_replica_that_had_them`. The bound for a stalled member stays at 350 ms, since a second plan starts only after a timeout.

**Cost.** None.
