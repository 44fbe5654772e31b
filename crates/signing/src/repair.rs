//! Repair of one member's key share by three helpers, none of which learns it.

use std::collections::BTreeMap;

use bulwark_protocol::{GROUP_QUORUM, ledger_api::GroupKey};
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

use crate::{FrostRng, KeyShare, SigningError, get_identifier, list_peers};

/// One attempt to repair the share of `target`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RepairSession {
    id: u64,
    pub(crate) target: u8,
    pub(crate) helpers: [u8; GROUP_QUORUM],
}

/// The member that lacks its share.
pub(crate) struct RepairTarget {
    pub(crate) session: RepairSession,
    sigmas: BTreeMap<u8, Sigma>,
}

impl RepairTarget {
    /// Picks random helpers, so that repeated attempts avoid a member that is down.
    pub(crate) fn new(target: u8, rng: &mut impl CryptoRng) -> Self {
        let mut peers: Vec<u8> = list_peers(target).collect();
        peers.shuffle(rng);
        let helpers = std::array::from_fn(|index| peers[index]);
        Self {
            session: RepairSession {
                id: rng.random(),
                target,
                helpers,
            },
            sigmas: BTreeMap::new(),
        }
    }

    /// Returns the share once all helpers have answered.
    pub(crate) fn handle_sigma(
        &mut self,
        helper: u8,
        sigma: &[u8],
        key: &GroupKey,
    ) -> Result<Option<KeyShare>, SigningError> {
        self.sigmas.insert(helper, Sigma::deserialize(sigma)?);
        if self.sigmas.len() < GROUP_QUORUM {
            return Ok(None);
        }
        let public = PublicKeyPackage::deserialize(&key.public_key_package)?;
        let sigmas: Vec<Sigma> = self.sigmas.values().copied().collect();
        let secret =
            repairable::repair_share_part3(&sigmas, get_identifier(self.session.target)?, &public)?;
        KeyShare::new(self.session.target, secret, public).map(Some)
    }
}

/// A member that helps to repair another's share.
pub(crate) struct RepairHelper {
    pub(crate) session: RepairSession,
    /// This member's delta for each of the session's helpers.
    pub(crate) own_deltas: Zeroizing<Vec<(u8, Vec<u8>)>>,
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
