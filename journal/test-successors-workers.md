# The worker's tests on batch leases

The tests of leases of single jobs, last in `crates/worker/tests/single_jobs/`, went with that path. The file of the same name in `crates/worker/tests/` uses batch leases. A test keeps its name, seeds and limits unless it is listed here.

| Former test | Successor | Difference |
|---|---|---|
| `lease_takes_nine_hops_with_any_three_members_and_ten_without_seed_tables` | `lease_takes_one_hop_for_its_start_each_round_and_its_shares` | No consistency round |
| `plans_with_inconsistent_shares_open_one_transcript`, `verdict_is_right_despite_inconsistent_shares_outside_the_plan` | `member_with_inconsistent_shares_sends_none_and_the_verdict_is_right` | Each member checks the sharing alone |
| `only_shares_under_the_accepted_polynomial_open_a_round` | The same, and `only_shares_of_the_same_lease_digest_open_a_round` | |
| `wrong_share_of_an_active_member_opens_no_verdict` | Same name | Ends in `input_invalid`, not `input_out_of_range` |
| `negative_amount_is_out_of_range` | Same name | The sealer flags the amount. False proofs are tested in `crates/mpc/tests/batch_proof.rs`. |
| `outcome_is_signed_only_for_the_lease_that_was_evaluated` | Same name | The other lease gets no share at all |
| `worker_of_another_group_gets_no_shares` | `worker_of_another_group_gets_no_shares_or_inputs` | |
| `input_of_an_unknown_bank_is_released_as_unsupported`, `unknown_policy_and_wrong_block_count_are_released_as_unsupported` | `unknown_bank_unknown_policy_and_wrong_block_count_are_released_as_unsupported` | The members' topology lacks the submitter |
| `coordinator_refuses_inputs_with_another_digest` | `member_refuses_a_fetched_input_with_another_digest` | |
| `coordinator_that_cannot_fetch_inputs_is_replaced` | `member_that_no_agent_reaches_delays_no_job` | 25 ms instead of 1,200, and no new term |
| `job_whose_holders_are_silent_keeps_its_attempts_and_blocks_no_other` | `job_whose_agent_is_silent_keeps_its_attempts_and_blocks_no_other` | The silent bank does not vote either. One that keeps voting without inputs uses up the job's six leases. |
| `jobs_whose_inputs_are_lost_leave_the_lease_slots_to_other_jobs` | `jobs_whose_inputs_are_lost_leave_the_group_to_other_jobs` | Batch leases have no slots |
| `a_long_lease_lapses_while_its_inputs_are_missing` | `a_long_lease_is_released_without_an_attempt_while_its_inputs_are_missing` | |
| `no_block_from_before_a_recovery_is_used_after_it` | Same name | A message with only commitments to nonces may name such blocks |
| `restart_of_each_member_once_the_previous_is_ready_keeps_the_stock`, and others that outrun the stock | Same names | The test's leader queues a batch until the group has stock |
