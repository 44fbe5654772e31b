//! The symmetric keys between one temporary key of an agent and one worker.

use aws_lc_rs::{
    aead::{AES_256_GCM, Aad, LessSafeKey, NONCE_LEN, Nonce, UnboundKey},
    agreement::{self, X25519},
    constant_time::verify_slices_are_equal,
};
use serde::Serialize;
use zeroize::Zeroizing;

use super::envelope::MAC_LENGTH;
use crate::{
    ids::{BankId, Digest, PublicKey, WorkerId},
    keys::AgreementKey,
    wire,
};

/// Returns the message that a bank signs to certify `sender_key`.
pub(super) fn build_key_message(sender_key: &PublicKey) -> [u8; 32] {
    blake3::derive_key("bulwark v1 sender key", &sender_key.0)
}

/// The public context of one [`ShareKeys`].
#[derive(Serialize)]
pub(super) struct KeyContext {
    pub(super) bank: BankId,
    pub(super) sender_key: PublicKey,
    pub(super) worker: WorkerId,
    pub(super) sealing_key: PublicKey,
}

impl KeyContext {
    /// Returns `None` if `peer_key` has small order.
    pub(super) fn agree_on_keys(
        &self,
        own_key: &AgreementKey,
        peer_key: &PublicKey,
    ) -> Option<ShareKeys> {
        let peer_key = agreement::UnparsedPublicKey::new(&X25519, &peer_key.0);
        agreement::agree(&own_key.private_key, peer_key, (), |shared_secret| {
            let material = Zeroizing::new([shared_secret, &wire::encode(self)].concat());
            let derive_key = |context| Zeroizing::new(blake3::derive_key(context, &material));
            let encryption_key = derive_key("bulwark v2 share encryption key");
            let encryption_key = UnboundKey::new(&AES_256_GCM, &*encryption_key).map_err(drop)?;
            Ok(ShareKeys {
                encryption_key: LessSafeKey::new(encryption_key),
                pad_key: derive_key("bulwark v2 seed pad key"),
                mac_key: derive_key("bulwark v2 input mac key"),
            })
        })
        .ok()
    }
}

pub(super) struct ShareKeys {
    encryption_key: LessSafeKey,
    pad_key: Zeroizing<[u8; 32]>,
    mac_key: Zeroizing<[u8; 32]>,
}

impl ShareKeys {
    /// Encrypts `buffer[start..]` in place, and appends the tag.
    pub(super) fn encrypt_suffix(
        &self,
        nonce: [u8; NONCE_LEN],
        binding: &Digest,
        buffer: &mut Vec<u8>,
        start: usize,
    ) {
        let nonce = Nonce::assume_unique_for_key(nonce);
        let tag = self
            .encryption_key
            .seal_in_place_separate_tag(nonce, Aad::from(&binding.0), &mut buffer[start..])
            .expect("the shares are shorter than AES-GCM's limit");
        buffer.extend_from_slice(tag.as_ref());
    }

    /// Returns the plaintext, which overwrites `ciphertext`, or `None` if the tag is wrong.
    pub(super) fn decrypt_in_place<'a>(
        &self,
        nonce: [u8; NONCE_LEN],
        binding: &Digest,
        ciphertext: &'a mut [u8],
    ) -> Option<&'a mut [u8]> {
        let nonce = Nonce::assume_unique_for_key(nonce);
        (self.encryption_key)
            .open_in_place(nonce, Aad::from(&binding.0), ciphertext)
            .ok()
    }

    /// Fills `pad` with the output of keyed BLAKE3 over `binding` and `nonce`.
    pub(super) fn fill_pad(&self, nonce: [u8; NONCE_LEN], binding: &Digest, pad: &mut [u8]) {
        let mut hasher = blake3::Hasher::new_keyed(&self.pad_key);
        (hasher.update(&binding.0).update(&nonce).finalize_xof()).fill(pad);
    }

    /// Compares `mac` with [`Self::compute_mac`] in constant time.
    pub(super) fn is_valid_mac(
        &self,
        binding: &Digest,
        body_digest: &Digest,
        record: &[u8],
        mac: &[u8],
    ) -> bool {
        let expected_mac = self.compute_mac(binding, body_digest, record);
        verify_slices_are_equal(&expected_mac, mac).is_ok()
    }

    /// Returns the first 128 bits of keyed BLAKE3 over `binding`, the digest of the envelope's body and
    /// the member's `record` of a position, which a king separates from that body.
    pub(super) fn compute_mac(
        &self,
        binding: &Digest,
        body_digest: &Digest,
        record: &[u8],
    ) -> [u8; MAC_LENGTH] {
        let hash = blake3::keyed_hash(
            &self.mac_key,
            &[&binding.0, &body_digest.0, record].concat(),
        );
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
