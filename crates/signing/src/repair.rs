//! Repair of one member's key share by three helpers, none of which learns it.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::GROUP_QUORUM;
use bytes::Bytes;
use frost_ed25519::{
    Ed25519Sha512,
    keys::{
        PublicKeyPackage,
        repairable::{self, Delta, Sigma},
    },
};
use rand::{CryptoRng, Rng, seq::SliceRandom};
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use crate::{
    FrostRng, KeyShare, SigningError, get_identifier, key_share::ShareVersion,
    versions::PeerHoldings,
};

/// One attempt to repair the share of `target`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepairSession {
    id: u64,
    pub(crate) target: u8,
    pub(crate) version: ShareVersion,
    pub(crate) helpers: [u8; GROUP_QUORUM],
}

/// The member that lacks its share.
pub(crate) struct RepairTarget {
    pub(crate) session: RepairSession,
    sigmas: BTreeMap<u8, Sigma>,
}

impl RepairTarget {
    /// Picks random helpers, so that repeated attempts avoid a member that is down. Returns `None`
    /// until three peers have reported one version.
    pub(crate) fn new(target: u8, peers: &PeerHoldings, rng: &mut impl CryptoRng) -> Option<Self> {
        let version = peers.find_repairable_version()?;
        let mut holders = Vec::from_iter(peers.list_holders(version));
        holders.shuffle(rng);
        Some(Self {
            session: RepairSession {
                id: rng.random(),
                target,
                version,
                helpers: *holders.first_chunk()?,
            },
            sigmas: BTreeMap::new(),
        })
    }

    /// Returns the share once all helpers have answered.
    pub(crate) fn handle_sigma(
        &mut self,
        helper: u8,
        sigma: &[u8],
        public_key_package: &[u8],
        key: &GroupKey,
    ) -> Result<Option<KeyShare>, SigningError> {
        self.sigmas.insert(helper, Sigma::deserialize(sigma)?);
        if self.sigmas.len() < GROUP_QUORUM {
            return Ok(None);
        }
        let public = PublicKeyPackage::deserialize(public_key_package)?;
        let sigmas: Vec<Sigma> = self.sigmas.values().copied().collect();
        let secret =
            repairable::repair_share_part3(&sigmas, get_identifier(self.session.target)?, &public)?;
        let RepairSession {
            target, version, ..
        } = self.session;
        let share = KeyShare::new(target, version.generation, secret, public)?;
        match (share.version, share.get_group_key().public_key) == (version, key.public_key) {
            true => Ok(Some(share)),
            false => Err(SigningError::WrongShare),
        }
    }
}

/// A member that helps to repair another's share.
pub(crate) struct RepairHelper {
    pub(crate) session: RepairSession,
    /// This member's delta for each of the session's helpers.
    pub(crate) own_deltas: Zeroizing<Vec<(u8, Vec<u8>)>>,
    /// That of the session's version. The ledger has only the first.
    pub(crate) public_key_package: Bytes,
    deltas: BTreeMap<u8, Delta>,
}

impl RepairHelper {
    pub(crate) fn new(
        session: RepairSession,
        share: &KeyShare,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SigningError> {
        let helpers = session
            .helpers
            .into_iter()
            .map(get_identifier)
            .collect::<Result<Vec<_>, _>>()?;
        let target = get_identifier(session.target)?;
        let deltas = repairable::repair_share_part1::<Ed25519Sha512, _>(
            &helpers,
            &share.secret,
            &mut FrostRng(rng),
            target,
        )?;
        let own_deltas = (session.helpers.into_iter().zip(&helpers))
            .map(|(helper, identifier)| (helper, deltas[identifier].serialize()))
            .collect();
        Ok(Self {
            session,
            own_deltas: Zeroizing::new(own_deltas),
            public_key_package: share.get_group_key().public_key_package.clone(),
            deltas: BTreeMap::new(),
        })
    }

    /// Returns the sigma for the target once every helper's delta has arrived.
    pub(crate) fn handle_delta(
        &mut self,
        helper: u8,
        delta: &[u8],
    ) -> Result<Option<Vec<u8>>, SigningError> {
        self.deltas.insert(helper, Delta::deserialize(delta)?);
        let deltas: Vec<Delta> = self.deltas.values().copied().collect();
        Ok((deltas.len() == GROUP_QUORUM)
            .then(|| repairable::repair_share_part2(&deltas).serialize()))
    }
}
