//! The loan check, on really generated blocks, against a plaintext evaluation.

use std::collections::HashSet;
use std::sync::Arc;

use bulwark_mpc::field::Fp;
use bulwark_mpc::testing::{
    LocalCommittee, finish_evaluation, generate_batches, open_round, reconstruct_round,
    start_evaluators,
};
use bulwark_mpc::{BLOCK_TRIPLE_COUNT, Evaluator, EvaluatorError, Outcome};
use bulwark_programs::loan::{self, LoanPolicy, MAX_AMOUNT, MAX_CONTRIBUTOR_COUNT, Scenario};
use bulwark_programs::testing::share_loan_inputs;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MASK: u64 = Fp::MODULUS - 3;
/// Among the inputs, the proven values follow the application's amounts and the mask.
const FIRST_PROVEN_INDEX: usize = loan::APPLICATION_AMOUNT_COUNT + 1;
const QUORUMS: [[usize; 3]; 10] = [
    [0, 1, 2],
    [0, 1, 3],
    [0, 1, 4],
    [0, 2, 3],
    [0, 2, 4],
    [0, 3, 4],
    [1, 2, 3],
    [1, 2, 4],
    [1, 3, 4],
    [2, 3, 4],
];

/// The application first (income, requested amount, payment), then each contributor's position.
type Amounts = [[u64; 3]];

fn evaluate_plaintext(policy: &LoanPolicy, amounts: &Amounts) -> Option<u64> {
    if amounts
        .as_flattened()
        .iter()
        .any(|amount| *amount >= 1 << 34)
    {
        return None;
    }
    let [income, requested, payment] = amounts[0].map(u128::from);
    let sum = |index: usize| {
        amounts[1..]
            .iter()
            .map(|position| u128::from(position[index]))
            .sum::<u128>()
    };
    let (balance, variable, payment) = (requested + sum(0), sum(1), payment + sum(2));
    let passes = |scenario: &&Scenario| {
        120_000 * payment + u128::from(scenario.rate_shock_bps) * variable
            <= 12 * u128::from(scenario.max_dti_bps) * income
    };
    let dti_ok = 10_000 * payment <= u128::from(policy.max_dti_bps) * income;
    let exposure_ok = balance <= u128::from(policy.max_exposure_months) * income;
    let stress_ok =
        policy.scenarios.iter().filter(passes).count() >= policy.min_passed_scenarios as usize;
    Some(u64::from(dti_ok) + 2 * u64::from(exposure_ok) + 4 * u64::from(stress_ok))
}

/// Returns the inputs of an application without a variable-rate amount.
fn get_inputs(amounts: &Amounts) -> Vec<Fp> {
    amounts[0]
        .iter()
        .chain(&[0, MASK])
        .chain(amounts[1..].as_flattened())
        .map(|amount| Fp::new(*amount))
        .collect()
}

/// Starts a check on a range that begins inside one batch and spans several.
fn start_check(policy: &LoanPolicy, amounts: &Amounts, rng: &mut ChaCha8Rng) -> [Evaluator; 5] {
    let circuit = Arc::new(loan::build_row_circuit(policy));
    let batch_block_count = rng.random_range(7..150);
    let offset = rng.random_range(0..batch_block_count);
    let mut committee = LocalCommittee::new(rng.random(), batch_block_count);
    let batch_count = (offset + circuit.get_block_count() as usize).div_ceil(batch_block_count);
    let batches: Vec<_> = (0..batch_count)
        .map(|_| committee.generate_batch())
        .collect();
    start_evaluators(
        &circuit,
        &share_loan_inputs(&get_inputs(amounts), rng),
        &batches,
        offset,
    )
}

/// Returns the verdict of `application` and one `position`.
fn evaluate_application(application: [u64; 4], position: [u64; 3]) -> Option<u64> {
    let circuit = Arc::new(loan::build_row_circuit(&build_small_policy()));
    let batches = [generate_batches(10, circuit.get_block_count() as usize)];
    let inputs = Vec::from_iter(
        [&application[..], &[MASK], &position]
            .concat()
            .into_iter()
            .map(Fp::new),
    );
    let input_shares = share_loan_inputs(&inputs, &mut ChaCha8Rng::seed_from_u64(10));
    let mut evaluators = start_evaluators(&circuit, &input_shares, &batches, 0);
    unmask_verdict(finish_evaluation(&mut evaluators, [0, 2, 4]))
}

fn unmask_verdict(outcome: Outcome) -> Option<u64> {
    match outcome {
        Outcome::Valid(outputs) => Some((outputs[0] - Fp::new(MASK)).value()),
        Outcome::Invalid => None,
    }
}

/// Asserts that a random quorum agrees with the plaintext evaluation, and returns the verdict.
fn assert_verdict(policy: &LoanPolicy, amounts: &Amounts, rng: &mut ChaCha8Rng) -> Option<u64> {
    let mut evaluators = start_check(policy, amounts, rng);
    let verdict = unmask_verdict(finish_evaluation(
        &mut evaluators,
        QUORUMS[rng.random_range(0..10)],
    ));
    assert_eq!(
        verdict,
        evaluate_plaintext(policy, amounts),
        "amounts {amounts:?}"
    );
    verdict
}

fn build_small_policy() -> LoanPolicy {
    let scenarios = [100, 200, 300].map(|rate_shock_bps| Scenario {
        rate_shock_bps,
        max_dti_bps: 5000,
    });
    LoanPolicy {
        min_passed_scenarios: 2,
        scenarios: scenarios.into(),
        ..loan::build_default_policy()
    }
}

#[test]
fn default_policy_consumes_just_over_50_000_triples() {
    let policy = loan::build_default_policy();
    assert_eq!(policy.validate(), Ok(()));
    assert_eq!(
        policy.scenarios.iter().collect::<HashSet<_>>().len(),
        policy.scenarios.len()
    );
    // The block that supplies only two masks does not count toward the workload.
    let sign_test_triple_count = (loan::count_blocks(&policy) - 1) * BLOCK_TRIPLE_COUNT;
    assert_eq!(sign_test_triple_count, 50_224);
    let circuit = loan::build_row_circuit(&policy);
    assert_eq!(circuit.get_block_count(), loan::count_blocks(&policy));
    assert_eq!(circuit.get_round_count(), 7);
}

#[test]
fn each_limit_passes_exactly_and_fails_one_cent_above() {
    let (policy, mut rng) = (build_small_policy(), ChaCha8Rng::seed_from_u64(1));
    // Each case is at the limit of the verdict bit given, and `index` is the amount to move.
    let cases: [(u64, usize, [[u64; 3]; 2]); 6] = [
        (1, 5, [[1_000_000, 0, 30_000], [0, 0, 400_000]]),
        (1, 2, [[1_000_000, 0, 30_000], [0, 0, 400_000]]),
        (2, 1, [[1_000_000, 10_000_000, 0], [50_000_000, 0, 0]]),
        (2, 3, [[1_000_000, 10_000_000, 0], [50_000_000, 0, 0]]),
        (4, 4, [[1_000_000, 0, 100_000], [0, 60_000_000, 300_000]]),
        (4, 5, [[1_000_000, 0, 100_000], [0, 60_000_000, 300_000]]),
    ];
    for (bit, index, at_limit) in cases {
        for (change, is_ok) in [(-1, true), (0, true), (1, false)] {
            let mut amounts = at_limit;
            amounts.as_flattened_mut()[index] =
                at_limit.as_flattened()[index].strict_add_signed(change);
            assert_eq!(
                assert_verdict(&policy, &amounts, &mut rng).map(|verdict| verdict & bit != 0),
                Some(is_ok)
            );
            // One more cent of income restores the limit, and one less breaks it.
            amounts = at_limit;
            amounts[0][0] = at_limit[0][0].strict_add_signed(-change);
            assert_eq!(
                assert_verdict(&policy, &amounts, &mut rng).map(|verdict| verdict & bit != 0),
                Some(is_ok)
            );
        }
    }
}

#[test]
fn variable_rate_amount_is_stressed_like_booked_debt() {
    // The second scenario allows 60,000,000 cents in all.
    for (applied_cents, booked_cents) in
        [(60_000_000, 0), (25_000_000, 35_000_000), (0, 60_000_000)]
    {
        for (excess_cents, is_ok) in [(0, true), (1, false)] {
            let application = [1_000_000, 61_000_000, 400_000, applied_cents + excess_cents];
            let verdict = evaluate_application(application, [booked_cents, booked_cents, 0]);
            assert_eq!(verdict.map(|verdict| verdict & 4 != 0), Some(is_ok));
        }
    }
}

#[test]
fn variable_rate_amount_is_valid_only_from_zero_to_the_requested_amount() {
    let half = Fp::MODULUS / 2;
    for requested in [0, 5, MAX_AMOUNT] {
        let is_valid = |amount| evaluate_application([5, requested, 5, amount], [5; 3]).is_some();
        assert!(is_valid(0) && is_valid(requested));
        for amount in [
            requested + 1,
            half,
            half + 1,
            half + requested + 1,
            half + requested + 2,
            Fp::MODULUS - 1,
        ] {
            assert!(
                !is_valid(amount),
                "requested {requested}, variable-rate {amount}"
            );
        }
    }
}

#[test]
fn zero_income_passes_only_without_debt() {
    let (policy, mut rng) = (loan::build_default_policy(), ChaCha8Rng::seed_from_u64(2));
    assert_eq!(
        assert_verdict(&policy, &[[0; 3], [0; 3]], &mut rng),
        Some(7)
    );
    assert_eq!(
        assert_verdict(&policy, &[[0; 3], [1; 3]], &mut rng),
        Some(0)
    );
}

#[test]
fn maximal_amounts_and_policies_do_not_overflow() {
    let mut rng = ChaCha8Rng::seed_from_u64(3);
    let maximum = loan::MAX_BASIS_POINTS;
    let build_policy = |max_dti_bps, max_exposure_months| LoanPolicy {
        max_dti_bps,
        max_exposure_months,
        min_passed_scenarios: 1,
        scenarios: vec![Scenario {
            rate_shock_bps: maximum,
            max_dti_bps,
        }],
    };
    for policy in [
        loan::build_default_policy(),
        build_policy(maximum, loan::MAX_EXPOSURE_MONTHS),
        build_policy(0, 0),
    ] {
        assert_eq!(policy.validate(), Ok(()));
        for (contributor_count, income, debt) in [
            (1, MAX_AMOUNT, MAX_AMOUNT),
            (MAX_CONTRIBUTOR_COUNT, MAX_AMOUNT, MAX_AMOUNT),
            (MAX_CONTRIBUTOR_COUNT, 0, MAX_AMOUNT),
            (MAX_CONTRIBUTOR_COUNT, MAX_AMOUNT, 0),
        ] {
            let mut amounts = vec![[debt; 3]; 1 + contributor_count];
            amounts[0][0] = income;
            assert!(assert_verdict(&policy, &amounts, &mut rng).is_some());
        }
    }
}

#[test]
fn thresholds_of_none_and_all_scenarios_work() {
    let mut rng = ChaCha8Rng::seed_from_u64(4);
    let amounts = [[1_000_000, 0, 100_000], [0, 60_000_000, 300_000]];
    for (scenario_count, min_passed_scenarios, expected) in
        [(0, 0, 7), (3, 0, 7), (2, 2, 7), (3, 3, 3)]
    {
        let mut policy = LoanPolicy {
            min_passed_scenarios,
            ..build_small_policy()
        };
        policy.scenarios.truncate(scenario_count);
        assert_eq!(assert_verdict(&policy, &amounts, &mut rng), Some(expected));
    }
}

#[test]
fn random_applications_give_every_verdict() {
    let (policy, mut rng) = (loan::build_default_policy(), ChaCha8Rng::seed_from_u64(5));
    let mut verdicts = HashSet::new();
    for index in 0..200 {
        // Only a borrower with little variable-rate debt passes `stress_ok` without `dti_ok`.
        let variable_rate_divisor = [2, 50][index % 2];
        let (income, count) = (
            rng.random_range(200_000..2_000_000),
            rng.random_range(1..=8),
        );
        let mut amounts = vec![[income, rng.random_range(0..20 * income), income * 4 / 10]];
        for _ in 0..count {
            let balance = rng.random_range(0..100 * income / count);
            amounts.push([
                balance,
                rng.random_range(0..=balance / variable_rate_divisor),
                rng.random_range(0..income / 16 / count),
            ]);
        }
        verdicts.insert(assert_verdict(&policy, &amounts, &mut rng));
    }
    assert_eq!(verdicts, (0..8).map(Some).collect());
}

#[test]
fn any_amount_out_of_range_is_invalid() {
    let (policy, mut rng) = (build_small_policy(), ChaCha8Rng::seed_from_u64(6));
    let half = Fp::MODULUS / 2;
    for amount in [
        MAX_AMOUNT + 1,
        half,
        half + 1,
        half + MAX_AMOUNT,
        half + MAX_AMOUNT + 1,
        Fp::MODULUS - 1,
    ] {
        for index in 0..9 {
            let mut amounts = [[5; 3]; 3];
            amounts.as_flattened_mut()[index] = amount;
            assert_eq!(assert_verdict(&policy, &amounts, &mut rng), None);
        }
    }
}

/// The totals are in range in every case, so only the range proofs reject these.
#[test]
fn validity_does_not_depend_on_the_amounts_of_other_banks() {
    let (policy, mut rng) = (build_small_policy(), ChaCha8Rng::seed_from_u64(11));
    for index in 0..3 {
        for (amount, other_amount) in [
            (Fp::MODULUS - 1, 1),
            (Fp::MODULUS - 1000, 1000),
            (Fp::MODULUS - MAX_AMOUNT, MAX_AMOUNT),
            (MAX_AMOUNT + 1, 0),
            // Two dishonest banks whose amounts wrap around together.
            (Fp::MODULUS / 2, Fp::MODULUS / 2 + 1),
        ] {
            let mut amounts = [[5; 3]; 4];
            (amounts[1][index], amounts[3][index]) = (amount, other_amount);
            assert_eq!(assert_verdict(&policy, &amounts, &mut rng), None);
        }
    }
}

#[test]
fn one_amount_out_of_range_among_the_most_contributors_is_invalid() {
    let (policy, mut rng) = (build_small_policy(), ChaCha8Rng::seed_from_u64(12));
    for index in [1, 2, 64, MAX_CONTRIBUTOR_COUNT] {
        let mut amounts = vec![[5; 3]; 1 + MAX_CONTRIBUTOR_COUNT];
        amounts[index][index % 3] = MAX_AMOUNT + 1;
        assert_eq!(assert_verdict(&policy, &amounts, &mut rng), None);
    }
}

/// Evaluates a check of two positions after adding `changes` to the sharings of the inputs.
fn evaluate_changed_inputs(application: [u64; 4], changes: &[(usize, i64)]) -> Outcome {
    let circuit = Arc::new(loan::build_row_circuit(&build_small_policy()));
    let batches = [generate_batches(13, circuit.get_block_count() as usize)];
    let inputs = Vec::from_iter(application.into_iter().chain([5; 7]).map(Fp::new));
    let mut input_shares = share_loan_inputs(&inputs, &mut ChaCha8Rng::seed_from_u64(13));
    for shares in &mut input_shares {
        for &(index, change) in changes {
            shares[index] += Fp::from_signed(change);
        }
    }
    let mut evaluators = start_evaluators(&circuit, &input_shares, &batches, 0);
    finish_evaluation(&mut evaluators, [1, 2, 3])
}

#[test]
fn errors_of_flags_and_of_the_application_do_not_cancel() {
    let flag_index = FIRST_PROVEN_INDEX + 3 * loan::APPLICATION_PROOF_COUNT + 3;
    let evaluate = |changes: &[(usize, i64)]| evaluate_changed_inputs([5, 5, 5, 0], changes);
    assert_ne!(evaluate(&[]), Outcome::Invalid);
    assert_eq!(evaluate(&[(flag_index, 1)]), Outcome::Invalid);
    for other in 0..loan::APPLICATION_AMOUNT_COUNT {
        assert_eq!(evaluate(&[(other, 1)]), Outcome::Invalid);
        assert_eq!(evaluate(&[(flag_index, 1), (other, -1)]), Outcome::Invalid);
        assert_eq!(evaluate(&[(flag_index, 1), (other, 1)]), Outcome::Invalid);
    }
}

/// Each case has valid proofs, and breaks only one equation.
#[test]
fn range_proofs_of_other_amounts_than_the_committed_ones_are_invalid() {
    let fixed_rate_index = FIRST_PROVEN_INDEX + 4;
    let cases: [&[(usize, i64)]; 5] = [
        &[(0, 1)],
        &[(1, 1), (fixed_rate_index, 1)],
        &[(2, 1)],
        &[(3, 1), (fixed_rate_index, -1)],
        &[(fixed_rate_index, 1)],
    ];
    assert_ne!(evaluate_changed_inputs([9, 7, 1, 3], &[]), Outcome::Invalid);
    for changes in cases {
        assert_eq!(
            evaluate_changed_inputs([9, 7, 1, 3], changes),
            Outcome::Invalid
        );
    }
}

/// Shifts each opened value before the validity by small, large and random errors. The true validity is
/// then zero for all valid amounts or for none. Only the masked error affects it.
#[test]
fn no_error_in_an_opening_makes_validity_depend_on_an_amount() {
    let rng = &mut ChaCha8Rng::seed_from_u64(14);
    let circuit = Arc::new(loan::build_row_circuit(&build_small_policy()));
    let batches = [generate_batches(14, circuit.get_block_count() as usize)];
    let all_shares = [
        [0; 8],
        [MAX_AMOUNT; 8],
        [9000, 700, 1, 30, 0, 1 << 33, 8, 77],
    ]
    .map(|inputs| share_loan_inputs(&inputs.map(Fp::new), rng));
    let is_valid = |input_shares, round, index: usize, error| {
        let mut evaluators = start_evaluators(&circuit, input_shares, &batches, 0);
        for current_round in 0..=5 {
            let mut values = reconstruct_round(&evaluators, [0, 1, 2]);
            if current_round == round {
                values[index] += error;
            }
            for evaluator in &mut evaluators[..3] {
                evaluator.apply_opening(values.clone()).unwrap();
            }
        }
        evaluators[0].get_outcome() != Some(Outcome::Invalid)
    };
    for error in [Fp::ONE, -Fp::ONE, -Fp::new(1 << 34), Fp::random(rng)] {
        let mut invalid_counts = [0; 5];
        for (round, invalid_count) in invalid_counts.iter_mut().enumerate() {
            for index in 0..circuit.get_opening_count(round) {
                let results =
                    (all_shares.each_ref()).map(|shares| is_valid(shares, round, index, error));
                assert_eq!(results, [results[0]; 3], "round {round}, index {index}");
                *invalid_count += usize::from(!results[0]);
            }
        }
        assert_eq!(invalid_counts, [0, 0, 0, 0, 1]);
    }
}

#[test]
fn invalid_inputs_never_release_a_verdict_share() {
    let amounts = [[5; 3], [Fp::MODULUS - 5, 5, 5]];
    let mut evaluators = start_check(
        &build_small_policy(),
        &amounts,
        &mut ChaCha8Rng::seed_from_u64(7),
    );
    assert_eq!(
        finish_evaluation(&mut evaluators, [0, 1, 2]),
        Outcome::Invalid
    );
    assert_eq!(
        evaluators[0].get_shares(6),
        Err(EvaluatorError::Finished(6))
    );
    assert_eq!(
        evaluators[0].apply_opening(vec![Fp::ONE]),
        Err(EvaluatorError::Finished(6))
    );
    assert_eq!(
        evaluators[4].get_shares(6),
        Err(EvaluatorError::NotReached {
            round: 6,
            current_round: 0
        })
    );
    assert!(evaluators[0].get_shares(5).is_ok());
}

#[test]
fn every_quorum_takes_over_from_every_round_with_the_same_transcript() {
    let policy = build_small_policy();
    let amounts = [[1_000_000, 70_000_000, 100_000], [0, 60_000_000, 300_000]];
    let start = || start_check(&policy, &amounts, &mut ChaCha8Rng::seed_from_u64(8));
    let mut reference = start();
    assert_eq!(
        unmask_verdict(finish_evaluation(&mut reference, [0, 1, 2])),
        Some(5)
    );
    for quorum in QUORUMS {
        for takeover_round in 0..7 {
            let mut evaluators = start();
            (0..takeover_round).for_each(|_| open_round(&mut evaluators, [0, 1, 2]));
            for standby in [3, 4] {
                for values in evaluators[0].get_openings().to_vec() {
                    evaluators[standby].apply_opening(values).unwrap();
                }
            }
            assert_eq!(
                evaluators[2].get_shares(takeover_round),
                reference[2].get_shares(takeover_round)
            );
            finish_evaluation(&mut evaluators, quorum);
            assert_eq!(
                evaluators[quorum[2]].get_openings(),
                reference[0].get_openings()
            );
        }
    }
}

#[test]
fn validation_names_the_field_over_its_limit() {
    let get_error = |change: fn(&mut LoanPolicy)| {
        let mut policy = build_small_policy();
        change(&mut policy);
        policy.validate().unwrap_err().field
    };
    assert_eq!(
        get_error(|policy| policy.max_dti_bps = 100_001),
        "max_dti_bps"
    );
    assert_eq!(
        get_error(|policy| policy.max_exposure_months = 12_001),
        "max_exposure_months"
    );
    assert_eq!(
        get_error(|policy| policy.min_passed_scenarios = 4),
        "min_passed_scenarios"
    );
    assert_eq!(
        get_error(|policy| policy.scenarios[1].rate_shock_bps = 100_001),
        "scenarios[1].rate_shock_bps"
    );
    assert_eq!(
        get_error(|policy| policy.scenarios[2].max_dti_bps = 100_001),
        "scenarios[2].max_dti_bps"
    );
    assert_eq!(
        get_error(|policy| policy.scenarios = policy.scenarios.repeat(700)),
        "scenarios.length"
    );
}
