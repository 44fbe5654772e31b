//! Decides which version of its share a member uses, from what its peers report to hold.
//!
//! A version becomes active only once all five members have stored it, and a member erases only
//! versions below its active one. So every member with an intact disk holds the highest version that
//! is active anywhere, and no session needs a commit or an abort.

use std::collections::BTreeMap;

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE};
use serde::{Deserialize, Serialize};

use crate::{KeyShare, key_share::ShareVersion};

/// The versions that a member has on disk, the active one first.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Holdings(Vec<ShareVersion>);

impl Holdings {
    pub(crate) fn new(share: Option<&KeyShare>) -> Self {
        let shares = share.into_iter().flat_map(KeyShare::list_versions);
        Self(shares.map(|share| share.version).collect())
    }
}

/// The latest report of each peer.
#[derive(Default)]
pub(crate) struct PeerHoldings(BTreeMap<u8, Holdings>);

impl PeerHoldings {
    pub(crate) fn insert(&mut self, peer: u8, holdings: Holdings) {
        self.0.insert(peer, holdings);
    }

    pub(crate) fn get_active_version(&self, peer: u8) -> Option<ShareVersion> {
        self.0.get(&peer)?.0.first().copied()
    }

    fn list_active_versions(&self) -> impl Iterator<Item = ShareVersion> {
        (self.0.keys()).filter_map(|&peer| self.get_active_version(peer))
    }

    pub(crate) fn list_holders(&self, version: ShareVersion) -> impl Iterator<Item = u8> {
        (self.0.iter())
            .filter(move |(_, holdings)| holdings.0.contains(&version))
            .map(|(&peer, _)| peer)
    }

    /// Returns whether three peers have only other versions, as after the rollback of a disk.
    pub(crate) fn is_unusable(&self, version: ShareVersion) -> bool {
        let holder_count = self.list_holders(version).count();
        self.list_active_versions().count() - holder_count >= GROUP_QUORUM
    }

    /// Returns whether all peers have stored `version`, which a peer that uses it has confirmed.
    pub(crate) fn can_activate(&self, version: ShareVersion) -> bool {
        self.list_holders(version).count() == GROUP_SIZE - 1
            || (self.list_active_versions().any(|active| active == version)
                && !self.is_unusable(version))
    }

    /// Returns the highest version that is in use, and that enough peers hold for a repair.
    pub(crate) fn find_repairable_version(&self) -> Option<ShareVersion> {
        (self.list_active_versions())
            .filter(|&version| self.list_holders(version).count() >= GROUP_QUORUM)
            .max()
    }
}
