//! Verdicts, and the masks that hide them from the workers and the ledger.

use std::fmt;

use aws_lc_rs::hmac;
use bulwark_mpc::{field::Fp, shamir};
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, ZeroizeOnDrop};

use crate::{
    GROUP_SIZE,
    ids::{Digest, GroupId},
    keys::compute_sha256,
};

const MASK_LABEL: &[u8] = b"bulwark v1 verdict mask";
const SALT_LENGTH: usize = 16;

/// The answer to a loan check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// All three checks pass.
    pub approved: bool,
    /// The debt-to-income ratio is within the limit.
    pub dti_ok: bool,
    /// The total balance is within the limit.
    pub exposure_ok: bool,
    /// Enough stress scenarios pass.
    pub stress_ok: bool,
}

/// A masked verdict does not open under a verdict key.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum UnmaskError {
    /// The group used another mask than the key derives.
    #[error("verdict_key does not match the receipt's mask_commitment")]
    WrongKey,
    /// The unmasked value is not three bits.
    #[error("the receipt's masked_verdict does not unmask to a verdict")]
    NotAVerdict,
}

/// The per-job key from which every verdict mask derives. Whoever has it and the receipt can
/// check the verdict.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop, Serialize, Deserialize)]
#[serde(transparent)]
pub struct VerdictKey(#[serde(with = "hex")] [u8; 32]);

impl fmt::Debug for VerdictKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("VerdictKey(..)")
    }
}

/// One member's share of a mask, with the salt that hides it in the commitment.
#[derive(Zeroize)]
pub(crate) struct MaskShare {
    salt: [u8; SALT_LENGTH],
    pub(crate) share: Fp,
}

impl MaskShare {
    pub(crate) const ENCODED_LENGTH: usize = SALT_LENGTH + size_of::<u64>();

    /// Returns the salt, then the share in little-endian order.
    pub(crate) fn encode(&self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        bytes[..SALT_LENGTH].copy_from_slice(&self.salt);
        bytes[SALT_LENGTH..].copy_from_slice(&self.share.value().to_le_bytes());
        bytes
    }

    pub(crate) fn decode(bytes: &[u8; Self::ENCODED_LENGTH]) -> Self {
        let share = std::array::from_fn(|index| bytes[SALT_LENGTH + index]);
        Self {
            salt: std::array::from_fn(|index| bytes[index]),
            share: Fp::new(u64::from_le_bytes(share)),
        }
    }

    pub(crate) fn compute_digest(&self) -> Digest {
        compute_sha256(&self.encode())
    }
}

/// The mask of one lease.
#[derive(ZeroizeOnDrop)]
pub(crate) struct Mask {
    value: Fp,
    pub(crate) shares: [MaskShare; GROUP_SIZE],
}

impl Mask {
    pub(crate) fn compute_share_digests(&self) -> [Digest; GROUP_SIZE] {
        self.shares.each_ref().map(MaskShare::compute_digest)
    }
}

pub(crate) fn compute_mask_commitment(share_digests: &[Digest; GROUP_SIZE]) -> Digest {
    compute_sha256(share_digests.map(|digest| digest.0).as_flattened())
}

impl VerdictKey {
    pub(crate) fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Block `i` is HMAC-SHA256(key, label || group as u16 big-endian || attempt || i). Block 0
    /// holds the mask and the two coefficients, each 8 bytes little-endian, cut to 61 bits and
    /// reduced. The first 16 bytes of block `m + 1` are the salt of member `m`.
    pub(crate) fn derive_mask(&self, group: GroupId, attempt: u8) -> Mask {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.0);
        let derive_block = |index: usize| {
            hmac::sign(
                &key,
                &[MASK_LABEL, &group.0.to_be_bytes(), &[attempt, index as u8]].concat(),
            )
        };
        let first_block = derive_block(0);
        let (words, _) = first_block.as_ref().as_chunks::<8>();
        let [value, linear, quadratic] =
            std::array::from_fn(|index| Fp::new(u64::from_le_bytes(words[index]) & Fp::MODULUS));
        let shares = shamir::share(value, [linear, quadratic]);
        let shares = std::array::from_fn(|member| {
            let block = derive_block(member + 1);
            MaskShare {
                salt: std::array::from_fn(|index| block.as_ref()[index]),
                share: shares[member],
            }
        });
        Mask { value, shares }
    }

    /// Checks all five shares of the lease's mask against `mask_commitment`, and removes the mask.
    pub fn unmask_verdict(
        &self,
        group: GroupId,
        attempt: u8,
        masked_verdict: u64,
        mask_commitment: Digest,
    ) -> Result<Verdict, UnmaskError> {
        let mask = self.derive_mask(group, attempt);
        if compute_mask_commitment(&mask.compute_share_digests()) != mask_commitment {
            return Err(UnmaskError::WrongKey);
        }
        match (Fp::new(masked_verdict) - mask.value).value() {
            bits @ 0..=7 => Ok(Verdict {
                approved: bits == 7,
                dti_ok: bits & 1 != 0,
                exposure_ok: bits & 2 != 0,
                stress_ok: bits & 4 != 0,
            }),
            _ => Err(UnmaskError::NotAVerdict),
        }
    }
}
