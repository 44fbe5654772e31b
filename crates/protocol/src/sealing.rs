//! Sealed inputs: a bank's values, shared for each candidate, encrypted to each worker and signed.
//!
//! A [`SealedInput`] is an encoded envelope followed by the bank's Ed25519 signature. Each share is
//! encrypted with AES-256-GCM under a key agreed between a temporary X25519 key of the agent and
//! the worker's sealing key. Both sides cache that key, so a share costs no public-key operation.
//!
//! The bank certifies its temporary key, so a share that decrypts comes from that bank or from the
//! recipient's own operator. The envelope's signature excludes the latter; one member checks it.

mod sealer;
mod unsealer;

use aws_lc_rs::{
    aead::{AES_256_GCM, LessSafeKey, NONCE_LEN, UnboundKey},
    agreement::{self, X25519},
};
use bulwark_mpc::field::Fp;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

pub use self::{
    sealer::{SealError, Sealer},
    unsealer::{InputShares, UnsealError, Unsealer, verify_signatures},
};
use crate::{
    GROUP_SIZE,
    ids::{BankId, Digest, PublicKey, WorkerId},
    job::JobHeader,
    keys::AgreementKey,
    verdict::MaskShare,
    wire,
};

/// Amounts in an application or a position.
pub const VALUE_COUNT: usize = 3;

const ENVELOPE_VERSION: u8 = 1;
const SIGNATURE_LENGTH: usize = 64;

/// Which of a job's inputs an envelope is.
#[derive(Clone, Copy, Serialize)]
enum Source {
    Application(BankId),
    Position(BankId),
}

impl Source {
    fn get_bank(self) -> BankId {
        let (Self::Application(bank) | Self::Position(bank)) = self;
        bank
    }

    /// Returns the digest that binds the signature and every ciphertext to the job and the source.
    fn compute_binding(self, header: &JobHeader) -> [u8; 32] {
        blake3::derive_key("bulwark v1 input binding", &wire::encode(&(self, header)))
    }
}

#[derive(Serialize, Deserialize)]
struct Envelope {
    version: u8,
    sender_key: PublicKey,
    /// The bank's signature of `sender_key`.
    key_signature: Bytes,
    /// Random, and the same for every recipient, since each recipient has its own key.
    nonce: [u8; NONCE_LEN],
    /// In the order of the header's candidates.
    candidates: Vec<CandidateShares>,
}

#[derive(Serialize, Deserialize)]
struct CandidateShares {
    /// For each attempt, the digests of the five salted mask shares. Empty in a position.
    mask_digests: Vec<[Digest; GROUP_SIZE]>,
    /// An encrypted [`MemberShares`] for each member.
    ciphertexts: [Bytes; GROUP_SIZE],
}

impl CandidateShares {
    /// Returns the associated data of each ciphertext, which also authenticates `mask_digests`.
    fn compute_associated_data(&self, binding: &[u8; 32]) -> [u8; 32] {
        blake3::derive_key(
            "bulwark v1 share context",
            &wire::encode(&(binding, &self.mask_digests)),
        )
    }
}

#[derive(Serialize, Deserialize, ZeroizeOnDrop)]
struct MemberShares {
    /// Fixed-width, so that the length of a ciphertext is independent of the shares.
    values: [[u8; 8]; VALUE_COUNT],
    /// The salt and the share of each attempt's mask. Empty in a position.
    masks: Vec<([u8; 16], [u8; 8])>,
}

impl MemberShares {
    fn get_values(&self) -> [Fp; VALUE_COUNT] {
        self.values.map(|bytes| Fp::new(u64::from_le_bytes(bytes)))
    }

    fn get_mask(&self, attempt: u8) -> Option<MaskShare> {
        let &(salt, share) = self.masks.get(usize::from(attempt))?;
        Some(MaskShare {
            salt,
            share: Fp::new(u64::from_le_bytes(share)),
        })
    }
}

fn build_signed_message(binding: &[u8; 32], envelope: &[u8]) -> [u8; 32] {
    blake3::keyed_hash(binding, envelope).into()
}

fn build_key_message(sender_key: &PublicKey) -> [u8; 32] {
    blake3::derive_key("bulwark v1 sender key", &sender_key.0)
}

/// The public context of one share key.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize)]
struct KeyContext {
    bank: BankId,
    sender_key: PublicKey,
    worker: WorkerId,
    sealing_key: PublicKey,
}

impl KeyContext {
    /// Returns `None` if `peer_key` has small order.
    fn agree_on_key(&self, own_key: &AgreementKey, peer_key: &PublicKey) -> Option<LessSafeKey> {
        let peer_key = agreement::UnparsedPublicKey::new(&X25519, &peer_key.0);
        agreement::agree(&own_key.private_key, peer_key, (), |shared_secret| {
            let material = Zeroizing::new([shared_secret, &wire::encode(self)].concat());
            let key = Zeroizing::new(blake3::derive_key("bulwark v1 share key", &material));
            UnboundKey::new(&AES_256_GCM, &*key)
                .map(LessSafeKey::new)
                .map_err(drop)
        })
        .ok()
    }
}
