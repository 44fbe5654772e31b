//! The encryption of everything that is stored: a random nonce, then a version byte and padded postcard under
//! AES-256-GCM. The key derives from the nonce and the version of the root secret that is in use.

use aws_lc_rs::aead::{AES_256_GCM, Aad, LessSafeKey, Nonce, UnboundKey};
use bulwark_types::{hold_table::HoldEntry, keys::RootSecret, time::Timestamp, wire};
use rand::{CryptoRng, Rng};
use serde::{Serialize, de::DeserializeOwned};
use zeroize::Zeroizing;

use crate::{
    claim::{Claim, ClaimState, NEVER},
    timing::DAY_MS,
};

const FORMAT_VERSION: u8 = 2;
/// A claim with IDs of usual lengths takes one block.
const PADDING_BLOCK_BYTES: usize = 160;

pub type KeyNonce = [u8; 16];

/// Iterates over the ciphers of `nonce`, from that of the version in use. Each encrypts one message.
fn list_ciphers(secret: &RootSecret, nonce: &KeyNonce) -> impl Iterator<Item = LessSafeKey> {
    (secret.list_version_keys("bulwark v6 hold key", nonce)).map(|key| {
        LessSafeKey::new(UnboundKey::new(&AES_256_GCM, &*key).expect("the key has 32 bytes"))
    })
}

fn build_zero_nonce() -> Nonce {
    Nonce::assume_unique_for_key(Default::default())
}

pub fn encrypt_value(secret: &RootSecret, nonce: KeyNonce, value: &impl Serialize) -> Vec<u8> {
    let mut buffer = postcard::to_stdvec(&(FORMAT_VERSION, value)).expect("postcard encodes it");
    buffer.resize(buffer.len().next_multiple_of(PADDING_BLOCK_BYTES), 0);
    let cipher = (list_ciphers(secret, &nonce).next()).expect("a secret has a version");
    let tag = (cipher.seal_in_place_separate_tag(build_zero_nonce(), Aad::empty(), &mut buffer))
        .expect("the value is shorter than AES-GCM's limit");
    [&nonce[..], &buffer, tag.as_ref()].concat()
}

/// Returns `None` unless a version of `secret` has encrypted `bytes` in this format, or as `V1` in format version 1.
pub fn decrypt_value<T: DeserializeOwned, V1: DeserializeOwned + Into<T>>(
    secret: &RootSecret,
    bytes: &[u8],
) -> Option<T> {
    let (nonce, ciphertext) = bytes.split_first_chunk()?;
    list_ciphers(secret, nonce).find_map(|cipher| {
        let mut buffer = Zeroizing::new(ciphertext.to_vec());
        let plaintext =
            (cipher.open_in_place(build_zero_nonce(), Aad::empty(), &mut buffer)).ok()?;
        match plaintext.split_first()? {
            (&FORMAT_VERSION, value) => postcard::from_bytes(value).ok(),
            (1, value) => postcard::from_bytes(value).ok().map(V1::into),
            _ => None,
        }
    })
}

/// Returns the entry of `claim` as its state has it: a copy, the admitted claim or a change. No key or time links
/// a change to the other two.
pub fn build_entry(secret: &RootSecret, claim: &Claim, rng: &mut impl CryptoRng) -> HoldEntry {
    let (version, expires_at) = match (&claim.state, claim.get_removal_time()) {
        // These replace the entry of a copy, and that of an admission.
        (ClaimState::Withdrawn | ClaimState::Approved | ClaimState::Declined, time) => (1, time),
        (_, time) if time == NEVER || !claim.is_changed() => (claim.version, time),
        (_, time) => (claim.version, Timestamp(time.0.next_multiple_of(DAY_MS))),
    };
    let is_copy = matches!(claim.state, ClaimState::Submitted | ClaimState::Withdrawn);
    let name = wire::encode(&(claim.id, claim.is_changed(), is_copy));
    let key = secret.derive_bytes("bulwark v6 hold entry", &name);
    HoldEntry {
        key: std::array::from_fn(|index| key[index]),
        version,
        expires_at,
        ciphertext: encrypt_value(secret, rng.random(), claim).into(),
    }
}
