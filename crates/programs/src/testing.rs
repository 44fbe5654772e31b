//! Inputs for tests and benchmarks that run all five members in one thread.

use bulwark_mpc::field::Fp;
use bulwark_mpc::shamir::MEMBER_COUNT;
use bulwark_mpc::testing::{append_proven_values, share_inputs};
use rand::RngCore;

use crate::loan::{LOAN_PROOF_COUNT, VERDICT_MASK_INDEX, list_proven_values};

/// Returns each member's inputs of a loan check. `values` has the application's amounts, the verdict
/// mask, and the three amounts of each position.
pub fn share_loan_inputs(values: &[Fp], rng: &mut impl RngCore) -> [Vec<Fp>; MEMBER_COUNT] {
    let (application, positions) = values.split_at(VERDICT_MASK_INDEX + 1);
    let mut input_shares = share_inputs(application, rng);
    let amounts = &application[..VERDICT_MASK_INDEX];
    let amounts =
        std::array::from_fn(|index| amounts.get(index).map_or(0, |amount| amount.value()));
    for values in list_proven_values(amounts)
        .into_iter()
        .take(LOAN_PROOF_COUNT)
    {
        append_proven_values(&mut input_shares, values.map(Fp::new), rng);
    }
    for amounts in positions.as_chunks().0 {
        append_proven_values(&mut input_shares, *amounts, rng);
    }
    input_shares
}
