//! Secure computation among five parties with degree-2 Shamir sharing over `p = 2^61 - 1`.
//!
//! The crate has no sockets and no clock. `docs/mpc.md` has the protocol and its privacy argument.

pub mod field;
pub mod loan;
pub mod shamir;
mod simd;

/// The number of triples in one block of preprocessed material.
pub const BLOCK_TRIPLE_COUNT: u64 = 165;
