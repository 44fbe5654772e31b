//! Sealed inputs: a bank's values, shared for each candidate and encrypted to each worker.
//!
//! A temporary X25519 key of the agent, which the bank certifies with an Ed25519 signature, agrees
//! on three keys with each worker's sealing key. Both sides cache them, so an input costs no
//! public-key operation. One key encrypts the worker's shares of an application with AES-256-GCM, and
//! one its seeds of a position. The third computes the worker's MAC of the whole input, including the
//! other workers' ciphertexts.
//!
//! An operator holds its own worker's keys, and could replace that worker's shares. That breaks
//! every other member's MAC, and any three members include one whose keys two operators lack.

mod envelope;
mod position;
mod sealer;
mod share_keys;
#[cfg(test)]
mod tests;
mod unsealer;

pub use self::{
    position::trim_lease,
    sealer::{SealError, Sealer},
    unsealer::{InputShares, UnsealError, Unsealer},
};

/// Amounts in a position.
pub const VALUE_COUNT: usize = bulwark_mpc::range_proof::AMOUNT_COUNT;
