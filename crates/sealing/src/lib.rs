//! Sealed inputs: a bank's values, shared for one group and encrypted to each of its members.
//!
//! A bank's key and a worker's sealing key, both in the topology, agree on the symmetric keys of that
//! pair. Both sides cache them, so an input costs no public-key operation. Each input has a random
//! nonce, and a MAC for each member that covers all that its group reads.
//!
//! An operator holds its own worker's keys, and could replace that worker's shares. That breaks
//! every other member's MAC, and any three members include one whose keys two operators lack.

mod batch_input;
mod borrower_cipher;
mod envelope;
mod evaluation;
mod request_cipher;
mod row_application;
mod row_plaintext;
mod sealer;
mod seed_exchange;
mod seed_prefix;
mod seed_table;
mod share_keys;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod unsealer;

pub use self::{
    borrower_cipher::{BorrowerCipher, BorrowerPlaintext},
    evaluation::{
        Circuits, LeaseEvaluation, MemberContext, RoundMessage, RoundShares, RowError, RowState,
    },
    request_cipher::{RequestSecrets, decrypt_request, decrypt_row_request, encrypt_request},
    row_plaintext::DecryptError,
    sealer::{SealError, Sealer},
    seed_exchange::{SeedExchange, SeedMessage},
    seed_table::{SeedTables, compute_table_id},
    unsealer::{UnsealError, Unsealer},
};

/// Amounts in a position.
pub const VALUE_COUNT: usize = bulwark_mpc::batch_proof::VALUE_COUNT;
