# Changed tests of sealing and the evaluator

Batches at first removed no test, and changed no assertion.

| Test | Change |
|---|---|
| `shares_replaced_under_two_members_keys_are_invalid_at_the_other_three` | It flips the same byte, whose offset now comes from `get_prefix_length` |
| The rank tests in `crates/mpc/src/privacy_tests.rs` | Their list of a block's masks and their span check moved to `testing::block_masks` and `testing::rank`, which the rank test of a batch also uses. The step of a mask is still the first that depends on it. |
| The comparison of instruction sets in `crates/mpc/src/preprocessing/tests.rs` | `list_levels` moved to `testing` |

## With the deletion of inputs for single jobs

`soundness`, `privacy` and `evaluation` are in `crates/sealing/tests/batch_sealing/`, and `batch_proof` is in `crates/mpc/tests/`. The tests of seed tables, root secrets, key shares and `loan_check.rs` keep their
names, and now use a batch's input, circuit and signer. The tests of documents moved from `sealed_job.rs` to `documents.rs`.

| Former test | Successor | Difference |
|---|---|---|
| `shares_replaced_under_two_members_keys_are_invalid_at_the_other_three` | Same name | With records, the degree proof fails at all five. That the weights depend on every byte is in `soundness::bank_that_alters_its_own_input_...`. |
| `application_share_other_than_its_digest_is_invalid` | Same name | It was missing for a while, since `soundness::altered_section_is_invalid_at_every_member` passes by the degree proof alone |
| `no_two_quorums_accept_different_applications`, and the expected failure `any_three_members_use_the_same_verdict_mask` | `soundness::share_of_an_amount_or_the_mask_off_its_polynomial_is_invalid_at_its_member` | It passes for the mask too |
| The expected failure `both_candidates_evaluate_the_same_application` | The ledger's `second_application_of_a_job_takes_another_attempt_and_only_its_result_counts` | A row has one group. Each attempt may have another application, and costs a unit. |
| `a_member_refuses_a_change_to_any_byte_...` (two), `a_position_of_any_other_length_is_refused_...` | `soundness::no_member_reads_an_input_with_a_flipped_bit_or_another_length`, and the worker's `any_altered_byte_of_a_contribution_is_invalid_except_in_one_mac` | |
| `an_application_has_range_proofs_of_its_amounts_that_are_no_positions`, `a_position_under_another_key_or_of_another_job_is_invalid_with_a_table_too` | `soundness::input_is_invalid_for_another_bank_kind_or_row`, `committed_amount_other_than_the_proven_one_fails_its_row` | |
| `a_trimmed_lease_gives_the_same_shares_to_its_group_only`, `contributions_cannot_be_replayed_or_altered` | `soundness::input_is_invalid_under_any_other_header` | Nothing is trimmed |
| `the_input_digest_is_the_same_for_all_members_and_changes_with_each_input` | `soundness::input_with_another_digest_than_the_lease_names_is_not_read` | The lease names each digest |
| `retries_have_one_length_and_repeat_no_correction`, `length_is_independent_of_the_amounts` | `privacy::inputs_for_one_header_have_one_length_and_repeat_no_correction` | |
| `no_seed_in_a_record_repeats_between_positions_and_candidates` | `no_seed_in_a_record_repeats_between_inputs` | |
| `every_lease_has_the_inputs_and_its_own_mask` | `privacy::every_sealing_of_a_row_has_another_mask_and_the_same_commitment` | |
| `contributions_outlast_a_missing_bank_only_if_it_is_declared` | `soundness::row_whose_inputs_do_not_fit_its_receipt_is_malformed`, `ciphertexts_serve_a_later_batch_with_a_missing_bank` | |
| `submitter_cannot_change_or_remove_the_book_claim_of_a_position`, `outage_statement_covers_one_bank_and_one_job` | The sequencer's `input_is_leased_with_the_book_claim_of_its_own_vote_whatever_the_submitter_claims` and `outage_omits_only_its_own_bank_and_only_from_the_rows_of_its_vote` | Both are now parts of a vote, which reaches the leader over TLS and never passes the submitter |
| `a_replaced_worker_reads_the_inputs_sealed_after_the_topology_change` | `jobs_are_readable_at_every_step_of_a_replacement` | |
| `a_share_under_another_banks_key_is_readable_by_no_member` | `a_position_under_another_banks_key_is_readable_by_no_member` | |
| `contributor_refuses_unknown_or_repeated_candidates` | `soundness::sealer_refuses_a_header_without_rows_or_for_a_group_of_another_shard` | |
| `application_other_than_the_committed_one_is_invalid_at_every_member` | `soundness::application_with_other_facts_than_the_lease_blocks_only_its_row` | |
| `no_worker_evaluates_a_live_released_job` | The ledger's `live_job_of_an_earlier_release_gets_no_lease_and_is_refunded` | No message takes such a job to a worker |
| `range_proof::tests` (five) | `batch_proof`: `proof_holds_and_flags_...`, `digits_that_pass_...`, `every_digit_has_a_weight_...`, `proof_fails_after_a_change_...`, `no_pair_learns_a_digit_...` | |
| `a_digit_that_is_solved_for_a_known_challenge_is_invalid` | `batch_proof::every_digit_has_a_weight_of_its_own_under_every_hash` | |
| `an_error_that_cancels_under_a_known_challenge_changes_its_coefficient` | Same name | The errors are two requirements |
| `shares_that_cancel_under_a_known_challenge_...`, `consistency_check_detects_any_share_off_the_polynomial` | `batch_proof::member_with_any_wrong_seed_fails_the_degree_proof` | No consistency round |
| The slopes and the consistency share in the rank tests of `crates/mpc/src/privacy_tests.rs` | `batch_proof::no_pair_learns_a_digit_...`, `privacy::fresh_masks_of_each_round_span_...` | The evaluator opens neither |
| `errors_of_proofs_and_of_the_application_do_not_cancel` | `errors_of_flags_and_of_the_application_do_not_cancel` | A proof's error is external to the circuit; `soundness::bank_that_alters_its_own_input_...` covers it |
| `signer::tests` (five) | `batch::tests` | Nothing names the signer of a wrong share, which was only logged. The worker has `job_succeeds_although_every_signature_share_of_one_member_is_wrong`. |
