//! The circuit of a refinance, on really generated blocks: its verdicts, its limits and what two members see.

use std::{array, sync::Arc};

use bulwark_mpc::{
    Evaluator, Outcome,
    circuit::{Circuit, OpeningKind},
    field::Fp,
    preprocessing::BlockBatch,
    shamir::get_member_point,
    testing::{
        block_masks::{BlockChange, BlockMask, change_blocks, draw_block_change, list_block_masks},
        finish_evaluation, generate_batches,
        rank::{find_unmasked_steps, list_pairs, share_hidden_one},
        share_inputs, start_evaluators,
    },
};
use bulwark_programs::loan::{
    self, APPLICATION_AMOUNT_COUNT, LoanPolicy, MAX_AMOUNT, MAX_BASIS_POINTS,
    MAX_CONTRIBUTOR_COUNT, MAX_EXPOSURE_MONTHS, RowInputs, Scenario,
};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const MASK: Fp = Fp::new(Fp::MODULUS - 3);

/// Income, requested amount, payment, variable-rate amount, and the payoff's balance, payment and variable-rate part.
type Amounts = [u64; APPLICATION_AMOUNT_COUNT];

fn build_policy(max_dti_bps: u32, max_exposure_months: u32, rate_shock_bps: u32) -> LoanPolicy {
    LoanPolicy {
        max_dti_bps,
        max_exposure_months,
        min_passed_scenarios: 1,
        scenarios: vec![Scenario {
            rate_shock_bps,
            max_dti_bps,
        }],
    }
}

fn evaluate_plaintext(policy: &LoanPolicy, amounts: Amounts, debt: [u64; 3]) -> u64 {
    let (amounts, debt) = (amounts.map(i128::from), debt.map(i128::from));
    let income = amounts[0];
    let balance = amounts[1] + debt[0] - amounts[4];
    let variable_rate_balance = amounts[3] + debt[1] - amounts[6];
    let payment = amounts[2] + debt[2] - amounts[5];
    let passed_scenarios = policy.scenarios.iter().filter(|scenario| {
        120_000 * payment + i128::from(scenario.rate_shock_bps) * variable_rate_balance
            <= 12 * i128::from(scenario.max_dti_bps) * income
    });
    u64::from(10_000 * payment <= i128::from(policy.max_dti_bps) * income)
        + 2 * u64::from(balance <= i128::from(policy.max_exposure_months) * income)
        + 4 * u64::from(passed_scenarios.count() >= policy.min_passed_scenarios as usize)
}

fn build_inputs(amounts: Amounts, debt: [u64; 3]) -> RowInputs<Fp> {
    RowInputs {
        application: amounts.map(Fp::new),
        mask: MASK,
        proven_values: loan::list_proven_values(amounts).map(|values| values.map(Fp::new)),
        position_sum: debt.map(Fp::new),
        flag_sum: Fp::ZERO,
    }
}

/// A policy's circuit, with blocks that only a test may use for several inputs.
struct Fixture {
    circuit: Arc<Circuit>,
    blocks: [Arc<BlockBatch>; 5],
}

impl Fixture {
    fn new(policy: &LoanPolicy) -> Self {
        let circuit = Arc::new(loan::build_row_circuit(policy));
        Self {
            blocks: generate_batches(1, circuit.get_block_count() as usize),
            circuit,
        }
    }

    fn start_members(&self, shares: &[Vec<Fp>; 5], blocks: [Arc<BlockBatch>; 5]) -> [Evaluator; 5] {
        start_evaluators(&self.circuit, shares, &[blocks], 0)
    }

    fn evaluate_inputs(&self, inputs: &RowInputs<Fp>) -> Option<u64> {
        let shares = share_inputs(&inputs.to_vec(), &mut ChaCha8Rng::seed_from_u64(2));
        let mut evaluators = self.start_members(&shares, self.blocks.clone());
        match finish_evaluation(&mut evaluators, [0, 2, 4]) {
            Outcome::Valid(outputs) => Some((outputs[0] - MASK).value()),
            Outcome::Invalid => None,
        }
    }
}

#[test]
fn payoff_adds_no_block_and_no_round() {
    let policy = loan::build_default_policy();
    let circuit = loan::build_row_circuit(&policy);
    assert_eq!(circuit.get_block_count(), 293);
    let last_round = circuit.get_round_count() - 1;
    assert_eq!(circuit.get_opening_kind(last_round), OpeningKind::Outputs);
    assert_eq!((last_round, circuit.get_opening_count(last_round)), (6, 1));
}

#[test]
fn each_payoff_restores_its_limit_to_the_cent() {
    let fixture = Fixture::new(&build_policy(5000, 60, 200));
    // With the payoff, each case is exactly at the limit of `bit`. `index` is the amount to move.
    for (bit, index, amounts, debt) in [
        (
            1,
            5,
            [1_000_000, 0, 300_000, 0, 0, 200_000, 0],
            [0, 0, 400_000],
        ),
        (
            2,
            4,
            [1_000_000, 40_000_000, 0, 0, 30_000_000, 0, 0],
            [50_000_000, 0, 0],
        ),
        (
            4,
            6,
            [1_000_000, 0, 100_000, 0, 50_000_000, 0, 20_000_000],
            [0, 80_000_000, 300_000],
        ),
        (
            4,
            5,
            [1_000_000, 0, 100_000, 0, 0, 50_000, 0],
            [0, 60_000_000, 350_000],
        ),
    ] {
        for (change, is_ok) in [(-1, false), (0, true), (1, true)] {
            let mut amounts: Amounts = amounts;
            amounts[index] = amounts[index].strict_add_signed(change);
            let verdict = fixture.evaluate_inputs(&build_inputs(amounts, debt));
            assert_eq!(
                verdict.map(|bits| bits & bit != 0),
                Some(is_ok),
                "{amounts:?}"
            );
        }
    }
}

/// Every corner of the ranges, so both the largest and the most negative operand of each sign test.
#[test]
fn extreme_amounts_and_policies_do_not_overflow() {
    for policy in [
        build_policy(MAX_BASIS_POINTS, MAX_EXPOSURE_MONTHS, MAX_BASIS_POINTS),
        build_policy(0, 0, MAX_BASIS_POINTS),
    ] {
        let fixture = Fixture::new(&policy);
        for corner in 0..16 {
            let [income, loan, payoff, debt] =
                array::from_fn(|bit| (corner >> bit & 1) * MAX_AMOUNT);
            let amounts = [income, loan, loan, loan, payoff, payoff, payoff];
            let debt = [MAX_CONTRIBUTOR_COUNT as u64 * debt; 3];
            assert_eq!(
                fixture.evaluate_inputs(&build_inputs(amounts, debt)),
                Some(evaluate_plaintext(&policy, amounts, debt)),
                "corner {corner}"
            );
        }
    }
}

/// For the two limits, the circuit and the test of the new loan together equal a clamped subtraction.
#[test]
fn random_refinances_match_the_plaintext_and_an_excess_offsets_no_new_loan() {
    let (policy, rng) = (
        build_policy(4300, 60, 300),
        &mut ChaCha8Rng::seed_from_u64(3),
    );
    let (fixture, mut refused_count) = (Fixture::new(&policy), 0);
    for _ in 0..200 {
        let mut draw_loan = || {
            let balance = rng.random_range(0..80_000_000);
            [
                balance,
                rng.random_range(0..=balance / 4),
                rng.random_range(0..500_000),
            ]
        };
        let [new, payoff, debt] = [draw_loan(), draw_loan(), draw_loan()];
        let amounts = [
            1_000_000, new[0], new[2], new[1], payoff[0], payoff[2], payoff[1],
        ];
        let verdict = fixture.evaluate_inputs(&build_inputs(amounts, debt));
        assert_eq!(verdict, Some(evaluate_plaintext(&policy, amounts, debt)));
        let new_loan = array::from_fn(|index| if index < 4 { amounts[index] } else { 0 });
        let is_accepted = policy.find_failed_test(amounts[0], new).is_none();
        assert_eq!(
            is_accepted,
            evaluate_plaintext(&policy, new_loan, [0; 3]) == 7
        );
        let rest = array::from_fn(|index| debt[index].saturating_sub(payoff[index]));
        let clamped_bits = evaluate_plaintext(&policy, new_loan, rest) & 3;
        assert!(!is_accepted || verdict.map(|bits| bits & 3) == Some(clamped_bits));
        refused_count += usize::from(!is_accepted);
    }
    assert!((20..180).contains(&refused_count), "{refused_count}");
}

#[test]
fn committed_payoff_other_than_the_proven_one_is_invalid() {
    let fixture = Fixture::new(&build_policy(4300, 60, 300));
    // Each change breaks one of the payoff's four equations.
    let changes: [fn(&mut RowInputs<Fp>); 4] = [
        |inputs| inputs.proven_values[2][0] += Fp::ONE,
        |inputs| inputs.proven_values[2][1] += Fp::ONE,
        |inputs| inputs.proven_values[2][2] += Fp::ONE,
        |inputs| inputs.proven_values[1][2] += Fp::ONE,
    ];
    let inputs = build_inputs([900, 70, 1, 30, 60, 5, 20], [5; 3]);
    assert_eq!(fixture.evaluate_inputs(&inputs), Some(7));
    for change in changes {
        let mut inputs = inputs;
        change(&mut inputs);
        assert_eq!(fixture.evaluate_inputs(&inputs), None);
    }
}

/// The rank test of the production circuit and evaluator. With the openings fixed, each share is affine in the
/// inputs and the blocks. A pair sees all five members' shares of every round, and has the same shares of a payoff
/// above the debt as of one below it.
#[test]
fn fresh_masks_of_each_round_span_the_effect_of_the_payoff_and_the_debt() {
    let fixture = Fixture::new(&build_policy(4300, 60, 300));
    let (circuit, rng) = (&fixture.circuit, &mut ChaCha8Rng::seed_from_u64(4));
    let block_count = circuit.get_block_count() as usize;
    let inputs = build_inputs([800_000, 320, 205, 9, 320, 240, 7], [500, 100, 300]);
    let other_inputs = build_inputs([800_000, 320, 205, 9, 9000, 8000, 7000], [3, 2, 1]);
    let shares = share_inputs(&inputs.to_vec(), rng);
    let mut evaluators = fixture.start_members(&shares, fixture.blocks.clone());
    finish_evaluation(&mut evaluators, [0, 1, 2]);
    let openings = evaluators[0].get_openings();
    for pair in list_pairs(5) {
        let hidden_one =
            share_hidden_one(array::from_fn(get_member_point), pair.map(get_member_point));
        let get_view = |new_inputs: RowInputs<Fp>, change: &BlockChange| {
            let shares = array::from_fn(|member| {
                let values = new_inputs.to_vec().into_iter().zip(inputs.to_vec());
                (shares[member].iter().zip(values))
                    .map(|(&share, (new, old))| share + (new - old) * hidden_one[member])
                    .collect()
            });
            let blocks = change_blocks(&fixture.blocks, block_count, change, pair);
            let mut view = vec![Vec::new(); openings.len()];
            for mut evaluator in fixture.start_members(&shares, blocks) {
                for (round, values) in openings.iter().enumerate() {
                    let mut shares = evaluator.get_shares(round).unwrap();
                    // The validity is the last value of its round, and is zero for both inputs.
                    if circuit.get_opening_kind(round) == OpeningKind::Validity {
                        shares.pop();
                    }
                    view[round].extend(shares);
                    evaluator.apply_opening(values.clone()).unwrap();
                }
            }
            view
        };
        let view = get_view(inputs, &BlockChange::new());
        let masks = list_block_masks(&fixture.blocks, block_count);
        let mut masked_views =
            Vec::from_iter(masks.iter().map(|(_, change)| get_view(inputs, change)));
        let other_mask = RowInputs {
            mask: MASK + Fp::ONE,
            ..inputs
        };
        masked_views.push(get_view(other_mask, &BlockChange::new()));
        let secret_view = get_view(other_inputs, &draw_block_change(block_count, rng));
        assert_eq!(
            find_unmasked_steps(&view, &masked_views, &secret_view),
            [0; 0],
            "pair {pair:?}"
        );

        // Without the sign tests' masks, the payoff alone shows in round 0.
        let payoff_only = RowInputs {
            position_sum: inputs.position_sum,
            ..other_inputs
        };
        let secret_view = get_view(payoff_only, &BlockChange::new());
        let other_views = (masks.iter().zip(masked_views))
            .filter_map(|((kind, _), view)| (*kind != BlockMask::Sign).then_some(view));
        assert!(
            find_unmasked_steps(&view, &Vec::from_iter(other_views), &secret_view).contains(&0)
        );
    }
}
