//! Verdicts, and the masks that hide them from the workers and the ledger.

use std::fmt;

use aws_lc_rs::hmac;
use bulwark_mpc::field::Fp;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::{
    ids::{Digest, GroupId},
    salted_shares::{
        SaltedShares, SaltedSharing, combine_digests, read_elements, share_with_salts,
    },
};

const MASK_LABEL: &[u8] = b"bulwark v1 verdict mask";
/// What a check with missing contributors adds to its three bits, so that it never reads as 7.
pub const INCOMPLETE_OFFSET: u64 = 8;

/// The answer to a loan check.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Verdict {
    /// The check is complete, and all three tests pass.
    pub approved: bool,
    /// Every bank that was asked contributed. The document of a job that release 0.1 stored omits it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub complete: Option<bool>,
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
    /// The unmasked value is not three bits, plus [`INCOMPLETE_OFFSET`] if the check is incomplete.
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

/// The mask of one lease.
#[derive(ZeroizeOnDrop)]
pub struct Mask {
    value: Fp,
    /// The members' shares of the mask.
    pub sharing: SaltedSharing<1>,
}

impl VerdictKey {
    /// Returns the key that consists of `bytes`.
    pub fn from_bytes(bytes: [u8; 32]) -> Self {
        Self(bytes)
    }

    /// Block `i` is HMAC-SHA256(key, label || group as u16 big-endian || attempt || i). Block 0
    /// holds the mask and the two coefficients, and the others the members' salts.
    pub fn derive_mask(&self, group: GroupId, attempt: u8) -> Mask {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.0);
        let derive_block = |index: u8| {
            hmac::sign(
                &key,
                &[MASK_LABEL, &group.0.to_be_bytes(), &[attempt, index]].concat(),
            )
        };
        let polynomial = read_elements(derive_block(0).as_ref());
        Mask {
            value: polynomial[0],
            sharing: share_with_salts(&[polynomial], derive_block),
        }
    }

    /// Checks all five shares of the lease's mask against `mask_commitment`, and removes the mask.
    ///
    /// `is_complete` is whether the job's `missing_contributors` is empty, if it has that member.
    pub fn unmask_verdict(
        &self,
        group: GroupId,
        attempt: u8,
        masked_verdict: u64,
        mask_commitment: Digest,
        is_complete: Option<bool>,
    ) -> Result<Verdict, UnmaskError> {
        let mask = self.derive_mask(group, attempt);
        if combine_digests(mask.sharing.iter().map(SaltedShares::compute_digest)) != mask_commitment
        {
            return Err(UnmaskError::WrongKey);
        }
        let offset = u64::from(is_complete == Some(false)) * INCOMPLETE_OFFSET;
        let value = (Fp::new(masked_verdict) - mask.value).value();
        match value.checked_sub(offset) {
            Some(bits @ 0..=7) => Ok(Verdict {
                approved: value == 7,
                complete: is_complete,
                dti_ok: bits & 1 != 0,
                exposure_ok: bits & 2 != 0,
                stress_ok: bits & 4 != 0,
            }),
            _ => Err(UnmaskError::NotAVerdict),
        }
    }
}
