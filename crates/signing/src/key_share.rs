//! One member's share of a group key.

use std::{collections::BTreeSet, fmt, iter, mem};

use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::ids::PublicKey;
use curve25519_dalek::Scalar;
use frost_ed25519::{
    Identifier,
    keys::{KeyPackage, PublicKeyPackage, VerifyingShare},
};
use serde::{Deserialize, Serialize};

use crate::{SigningError, get_identifier, list_peers};

/// A broken session leaves one on the members that completed it.
const MAX_PENDING_SHARE_COUNT: usize = 16;

/// Names one sharing of a key. Only shares of one version can sign together.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct ShareVersion {
    /// The topology's `key_generation` that the refresh was for, or 0.
    pub(crate) generation: u32,
    /// Of the public key package, so it also confirms that the members received equal commitments.
    digest: [u8; 16],
}

/// One member's share of a group key.
#[derive(Clone)]
pub struct KeyShare {
    pub(crate) secret: KeyPackage,
    pub(crate) public: PublicKeyPackage,
    pub(crate) version: ShareVersion,
    /// The member's shares of higher versions, which other members may lack or may already use.
    pub(crate) pending_shares: Vec<KeyShare>,
    group_key: GroupKey,
    /// For each set of three signers that includes this member. Each costs a scalar inversion.
    lagrange_coefficients: Vec<(BTreeSet<Identifier>, Scalar)>,
}

impl fmt::Debug for KeyShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "KeyShare({})", self.group_key.public_key)
    }
}

impl KeyShare {
    /// Checks that `secret` is the share of `member` that `public` lists.
    pub(crate) fn new(
        member: u8,
        generation: u32,
        secret: KeyPackage,
        public: PublicKeyPackage,
    ) -> Result<Self, SigningError> {
        let verifying_share = VerifyingShare::from(*secret.signing_share());
        if public.verifying_shares().get(&get_identifier(member)?) != Some(&verifying_share) {
            return Err(SigningError::WrongShare);
        }
        let public_key = public
            .verifying_key()
            .serialize()?
            .try_into()
            .map_err(|_| SigningError::WrongShare)?;
        let group_key = GroupKey {
            public_key: PublicKey(public_key),
            public_key_package: public.serialize()?.into(),
        };
        let hash = blake3::hash(&group_key.public_key_package);
        let digest = std::array::from_fn(|index| hash.as_bytes()[index]);
        Ok(Self {
            secret,
            public,
            version: ShareVersion { generation, digest },
            pending_shares: Vec::new(),
            group_key,
            lagrange_coefficients: compute_lagrange_coefficients(member)?,
        })
    }

    /// Returns the group's public key.
    pub fn get_group_key(&self) -> &GroupKey {
        &self.group_key
    }

    /// Returns the `key_generation` of the last refresh, or 0.
    pub fn get_generation(&self) -> u32 {
        self.version.generation
    }

    pub(crate) fn has_same_key(&self, other: &Self) -> bool {
        self.group_key.public_key == other.group_key.public_key
    }

    /// Iterates over this share and the pending ones.
    pub(crate) fn list_versions(&self) -> impl Iterator<Item = &Self> {
        iter::once(self).chain(&self.pending_shares)
    }

    pub(crate) fn find_version(&self, version: ShareVersion) -> Option<&Self> {
        self.list_versions().find(|share| share.version == version)
    }

    pub(crate) fn add_pending_share(&mut self, share: Self) {
        if self.pending_shares.len() == MAX_PENDING_SHARE_COUNT {
            self.pending_shares.remove(0);
        }
        self.pending_shares.push(share);
    }

    /// Replaces this share with `share`, and erases all lower versions.
    pub(crate) fn activate_share(&mut self, share: Self) {
        let mut previous = mem::replace(self, share);
        let mut shares = mem::take(&mut previous.pending_shares);
        shares.push(previous);
        shares.retain(|share| share.version > self.version);
        self.pending_shares = shares;
    }

    /// Returns `None` unless `signers` are this member and two others, in ascending order.
    pub(crate) fn get_lagrange_coefficient<'a>(
        &self,
        signers: impl Iterator<Item = &'a Identifier> + Clone,
    ) -> Option<Scalar> {
        (self.lagrange_coefficients.iter())
            .find(|(set, _)| set.iter().eq(signers.clone()))
            .map(|(_, coefficient)| *coefficient)
    }
}

fn compute_lagrange_coefficients(
    member: u8,
) -> Result<Vec<(BTreeSet<Identifier>, Scalar)>, SigningError> {
    let identifier = get_identifier(member)?;
    let mut coefficients = Vec::new();
    for first in list_peers(member) {
        for second in list_peers(member).filter(|&second| second > first) {
            let signers = [identifier, get_identifier(first)?, get_identifier(second)?].into();
            let coefficient = frost_core::compute_lagrange_coefficient(&signers, None, identifier)?;
            coefficients.push((signers, coefficient));
        }
    }
    Ok(coefficients)
}
