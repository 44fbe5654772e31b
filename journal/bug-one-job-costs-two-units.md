# CLIENT18: with several agents, one job can cost two units of budget

**Found by** a model's review of the code.

**Symptom.** A desk retries a job after the contributor's first agent has stopped. Of five units, three remain.

**Cause.** Each agent charges its own store. The first adopts the second's charge for a bypassed request, but not for a retry that it never saw.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `retry_that_reaches_the_second_agent_costs_no_second_unit` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.

A second form made `second_agent_never_answers_from_a_replaced_book_and_a_rollout_fails_no_check` fail once under load. Both agents charged a job, and a retry
then raised the first agent's `last_deadline`, so `adopt_charges` no longer matched the second agent's span. Matching any span that lies within the charge was
rejected: at the end of retention it can give two verdicts for one unit. That test's helper no longer repeats a check that was saved.
