//! The symmetric keys between one bank and one worker.

use aws_lc_rs::constant_time::verify_slices_are_equal;
use serde::Serialize;
use zeroize::Zeroizing;

use super::envelope::{Binding, Nonce};
use bulwark_types::{
    ids::{BankId, Digest, PublicKey, WorkerId},
    keys::{AgreementKey, convert_verifying_key},
    wire,
};

/// A forger gets one guess for each job.
pub(crate) const MAC_LENGTH: usize = 12;
/// Zeros at the end of a plaintext, which tell an input for other keys from an altered one. The MAC
/// alone decides whether it is used.
pub(crate) const KEY_CHECK_LENGTH: usize = 4;

/// The two parties of one [`ShareKeys`], with their keys in the topology.
#[derive(Serialize)]
pub(crate) struct KeyContext {
    pub(crate) bank: BankId,
    pub(crate) verifying_key: PublicKey,
    pub(crate) worker: WorkerId,
    pub(crate) sealing_key: PublicKey,
}

impl KeyContext {
    /// Returns `None` if the worker's key has small order.
    pub(crate) fn agree_as_bank(&self, bank_key: &AgreementKey) -> Option<ShareKeys> {
        Some(self.derive_keys(&*bank_key.agree_on_secret(&self.sealing_key)?))
    }

    /// Returns `None` if the bank's key is not on the curve, or has small order.
    pub(crate) fn agree_as_worker(&self, worker_key: &AgreementKey) -> Option<ShareKeys> {
        let bank_key = convert_verifying_key(&self.verifying_key)?;
        Some(self.derive_keys(&*worker_key.agree_on_secret(&bank_key)?))
    }

    fn derive_keys(&self, shared_secret: &[u8; 32]) -> ShareKeys {
        let material = Zeroizing::new([shared_secret, &wire::encode(self)[..]].concat());
        let derive_key = |context| Zeroizing::new(blake3::derive_key(context, &material));
        ShareKeys {
            pad_key: derive_key("bulwark v4 input pad key"),
            mac_key: derive_key("bulwark v4 input mac key"),
            table_key: derive_key("bulwark v4 seed table key"),
        }
    }
}

pub(crate) struct ShareKeys {
    pad_key: Zeroizing<[u8; 32]>,
    mac_key: Zeroizing<[u8; 32]>,
    table_key: Zeroizing<[u8; 32]>,
}

pub(crate) fn apply_xor(bytes: &mut [u8], other_bytes: &[u8]) {
    for (byte, other_byte) in bytes.iter_mut().zip(other_bytes) {
        *byte ^= other_byte;
    }
}

impl ShareKeys {
    /// Returns the output of keyed BLAKE3 over `binding` and `nonce`.
    pub(crate) fn derive_pad<const LENGTH: usize>(
        &self,
        binding: &Binding,
        nonce: &Nonce,
    ) -> Zeroizing<[u8; LENGTH]> {
        let mut pad = Zeroizing::new([0; LENGTH]);
        let mut hasher = blake3::Hasher::new_keyed(&self.pad_key);
        (hasher.update(&binding.0).update(nonce).finalize_xof()).fill(&mut *pad);
        pad
    }

    /// Returns the worker's own master seed `index` in the table with `table_digest`.
    pub(crate) fn derive_master_seed(&self, table_digest: &Digest, index: usize) -> [u8; 32] {
        let input = [&table_digest.0[..], &[index as u8]].concat();
        blake3::keyed_hash(&self.table_key, &input).into()
    }

    /// Compares `mac` with [`Self::compute_mac`] in constant time.
    pub(crate) fn is_valid_mac(&self, body_digest: &Digest, mac: &[u8]) -> bool {
        verify_slices_are_equal(&self.compute_mac(body_digest), mac).is_ok()
    }

    /// Returns the start of keyed BLAKE3 over `body_digest`, which covers the binding.
    pub(crate) fn compute_mac(&self, body_digest: &Digest) -> [u8; MAC_LENGTH] {
        let hash = blake3::keyed_hash(&self.mac_key, &body_digest.0);
        std::array::from_fn(|index| hash.as_bytes()[index])
    }
}
