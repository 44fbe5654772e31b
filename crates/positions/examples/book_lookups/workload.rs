//! A book whose positions can be computed, so that every answer is checked.
//!
//! Each borrower has two loans, and one loan in twenty has the next borrower as a second holder.

use std::sync::Arc;

use bulwark_types::{borrower_id::IdSchemes, topology::Topology};
use xxhash_rust::xxh3::xxh3_64;

const JOINT_LOAN_INTERVAL: u64 = 20;
const HOT_BORROWER_COUNT: u64 = 1000;

#[derive(Clone, Copy, clap::Args)]
pub struct Workload {
    /// Loans in the book.
    #[arg(long, global = true, default_value_t = 20_000_000)]
    pub loan_count: u64,
    /// Offered lookups per second.
    #[arg(long, global = true, default_value_t = 50_000)]
    pub rate: u32,
    /// The length of each run.
    #[arg(long, global = true, default_value_t = 10)]
    pub seconds: u64,
}

impl Workload {
    /// Returns a borrower: one in five is among the busiest, and half of the others have no loan.
    pub fn draw_borrower(self) -> u64 {
        match rand::random_ratio(1, 5) {
            true => rand::random_range(..HOT_BORROWER_COUNT),
            false => rand::random_range(..self.loan_count),
        }
    }

    pub fn compute_position(self, borrower: u64, generation: u64) -> [u64; 3] {
        let loans = (2 * borrower).saturating_sub(2)..self.loan_count.min(2 * borrower + 2);
        (loans.filter(|&loan| list_holders(loan).contains(&Some(borrower))))
            .map(|loan| compute_amounts(loan, generation))
            .fold([0; 3], add_amounts)
    }
}

pub fn add_amounts(a: [u64; 3], b: [u64; 3]) -> [u64; 3] {
    std::array::from_fn(|index| a[index] + b[index])
}

pub fn list_holders(loan: u64) -> [Option<u64>; 2] {
    [
        Some(loan / 2),
        loan.is_multiple_of(JOINT_LOAN_INTERVAL)
            .then_some(loan / 2 + 1),
    ]
}

/// Each `generation` of the book has other payments.
pub fn compute_amounts(loan: u64, generation: u64) -> [u64; 3] {
    let balance = xxh3_64(&loan.to_le_bytes()) % 40_000_000;
    [balance, balance * (loan % 2), balance / 150 + generation]
}

/// Returns nine digits. The factor is coprime to the modulus, so IDs are distinct and unordered.
pub fn format_borrower_id(borrower: u64) -> String {
    format!("{:09}", (borrower + 1) * 387_420_489 % 1_000_000_000)
}

pub fn build_schemes() -> IdSchemes {
    IdSchemes::from_templates(&["9{9}", "999-99-9999"]).expect("the templates are valid")
}

pub fn build_topology() -> Arc<Topology> {
    let mut topology = bulwark_sealing::testing::TestCluster::new(5, 1, &mut rand::rng()).topology;
    topology.settings.borrower_id_schemes = build_schemes();
    Arc::new(topology)
}
