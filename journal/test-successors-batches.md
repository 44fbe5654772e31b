# Process tests on batches

**Problem.** Batches replace the submission path, and must keep every promise. So every process test ran with `BULWARK_BATCHES=true`, at d5fcc067.
220 of 228 Rust tests passed unchanged. Seven observed a mechanism that batches lack, and one found a bug.

| Former test | What it observed | Successor |
|---|---|---|
| `inputs::inputs_survive_the_loss_of_two_replicas_that_had_them` | Input copies | `collecting_again::verdict_follows_the_loss_of_two_followers` |
| `inputs::inputs_survive_the_loss_of_the_leader_and_of_another_replica_that_had_them` | Input copies | `collecting_again::verdict_follows_the_loss_of_the_leader_and_a_follower` |
| `inputs::inputs_survive_sigkill_of_every_process`, which also passed | | `collecting_again::verdict_follows_sigkill_of_every_process` |
| `agents::retry_that_reaches_the_second_agent_costs_no_second_unit` | The retry of a saved job reaches contributors | The same name. It retries a check that another bank refuses. |
| `leaks::storage_and_logs_hold_no_input` | The scan finds job IDs in `inputs/` | The same name. It must find them in `raft/`, which has the encrypted requests. |
| `test_inputs_of_a_retried_job_survive_the_loss_of_two_replicas` | The scan reads `inputs/` | With batches, `raft/` |
| `agents::failover_gives_no_more_queries_than_the_budget_and_at_least_one` | The submitter's counter of bypassed agents | It adds the replicas' counter. |
| `seed_tables::positions_have_no_seeds_also_after_a_restart_with_a_lost_table` | 482 bytes for each candidate | None yet. It still fails with batches, also with the computed lengths 497 and 528. |
| `revisions::checks_go_ahead_at_the_last_bank_that_lacks_a_replaced_agent` | A known bug's 424 | The bug remains, as a 503, which the test also counts. |

The first five former tests still run, on the former path. Their successors always use batches. Those in `collecting_again` also lose a whole group, need a contributor's
debt in the verdict, and check that the budget has lost exactly one unit for each attempt.

**The checkers.** That of `bench` needed no change. With batches, the promise checker accepts a book or an outage from any time until the job's `decided_at`, since a lost lease is
collected again. Its check of budgets still counts one unit for each job, so it could report a correct refusal after a second attempt. No run has.

**Bugs found.**

| Test | With batches |
|---|---|
| `budget::jobs_that_wait_for_a_paused_bank_leave_room_for_the_others` | Some checks that wait for a paused bank got 429, and not 424. |
| `test_admitted_jobs_meet_the_default_timeout_on_full_ledger_links` | 368 of 415 and 321 of 390 admitted jobs were on time, against P8's 99%. |
| The matrix cell `agent.large-packets` | 21 of 271 offered checks were on time, and most others got 424. The former path was not run beside it. |
