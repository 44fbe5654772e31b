# CLIENT18: with several agents, one job can cost two units of budget

**Found by** a model's review of the code.

**Symptom.** A desk retries a job after the contributor's first agent has stopped. Of five units, three remain.

**Cause.** Each agent charges its own store. The first adopts the second's charge for a bypassed request, but not for a retry that it never saw.

**Fix.** Not fixed yet, and no fix was tried.

**Test.** `retry_that_reaches_the_second_agent_costs_no_second_unit` in `crates/bulwark/tests/cluster/known_bugs/budget.rs` is expected to fail.
