//! Inputs for tests and benchmarks that run all five members in one thread.

use std::array;

use bulwark_mpc::batch_proof::{Prover, PublicProof, RandomShares, VALUE_COUNT};
use bulwark_mpc::field::Fp;
use bulwark_mpc::seeded_sharing::{SEED_COUNT, Seed, list_seed_indexes};
use bulwark_mpc::shamir::MEMBER_COUNT;
use bulwark_mpc::testing::share_inputs;
use rand::{Rng, RngCore};

use crate::loan::{APPLICATION_PROOF_COUNT, LOAN_AMOUNT_COUNT, RowInputs, list_proven_values};

/// Returns each member's inputs of a loan check without a payoff, from an honest range proof. `values` has
/// the loan's amounts, the verdict mask, and the three amounts of each position.
pub fn share_loan_inputs(values: &[Fp], rng: &mut impl RngCore) -> [Vec<Fp>; MEMBER_COUNT] {
    let (amounts, mask) = (&values[..LOAN_AMOUNT_COUNT], values[LOAN_AMOUNT_COUNT]);
    let amounts = array::from_fn(|index| amounts.get(index).copied().unwrap_or_default());
    let positions = values[LOAN_AMOUNT_COUNT + 1..].as_chunks::<VALUE_COUNT>().0;
    let mut entries = Vec::from(list_proven_values(amounts.map(Fp::value)));
    entries.extend(positions.iter().map(|position| position.map(Fp::value)));

    let (seeds, context, digit_hash): ([Seed; SEED_COUNT], _, _) = rng.random();
    let prover = Prover::new(&entries, &seeds, &context);
    let digits = prover.encode_digit_corrections();
    let coefficients = prover.encode_coefficient_corrections(&digit_hash);
    let proof = PublicProof::new(&digits, digit_hash, &coefficients);
    let (amount_shares, mask_shares) = (share_inputs(&amounts, rng), share_inputs(&[mask], rng));
    array::from_fn(|member| {
        let seeds = list_seed_indexes(member).map(|index| seeds[index]);
        let (shares, _) = RandomShares::expand(entries.len(), member, &seeds, &context)
            .apply_proof(&proof)
            .expect("the proof is well formed");
        let sum_positions = |column: usize| {
            (APPLICATION_PROOF_COUNT..entries.len())
                .map(|index| shares.get_entry(index).0[column])
                .sum()
        };
        let inputs = RowInputs {
            application: array::from_fn(|index| amount_shares[member][index]),
            mask: mask_shares[member][0],
            proven_values: array::from_fn(|index| shares.get_entry(index).0),
            position_sum: array::from_fn(sum_positions),
            flag_sum: (0..entries.len())
                .map(|index| shares.get_entry(index).1)
                .sum(),
        };
        inputs.to_vec()
    })
}
