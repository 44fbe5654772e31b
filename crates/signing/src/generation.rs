//! One member's part in one session of distributed key generation.
//!
//! A member sends its whole state to each peer, on every change and on a timer, so messages may be
//! lost, repeated or reordered.

use std::collections::{BTreeMap, btree_map::Entry};

use bulwark_protocol::{GROUP_QUORUM, GROUP_SIZE, ids::Digest, keys::compute_sha256};
use frost_ed25519::{
    Identifier,
    keys::dkg::{self, round1, round2},
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::{FrostRng, KeyShare, SigningError, get_identifier};

const PEER_COUNT: usize = GROUP_SIZE - 1;

/// The sender's state, as one recipient may see it.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
pub(crate) struct GenerationMessage {
    pub(crate) session_id: u64,
    round1_package: Vec<u8>,
    round2_package: Option<Vec<u8>>,
    /// The digest of the public key package for which the sender has a share on disk.
    #[zeroize(skip)]
    stored_key_digest: Option<Digest>,
}

pub(crate) struct Generation {
    pub(crate) session_id: u64,
    member: u8,
    own_round1_package: Vec<u8>,
    round1_secret: Option<round1::SecretPackage>,
    round1_packages: BTreeMap<Identifier, round1::Package>,
    round2_secret: Option<round2::SecretPackage>,
    own_round2_packages: BTreeMap<Identifier, round2::Package>,
    round2_packages: BTreeMap<Identifier, round2::Package>,
    /// The result, until the manager takes it.
    pub(crate) share: Option<KeyShare>,
    key_digest: Option<Digest>,
    peer_key_digests: BTreeMap<u8, Digest>,
}

impl Generation {
    pub(crate) fn new(
        session_id: u64,
        member: u8,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SigningError> {
        let (secret, package) = dkg::part1(
            get_identifier(member)?,
            GROUP_SIZE as u16,
            GROUP_QUORUM as u16,
            FrostRng(rng),
        )?;
        Ok(Self {
            session_id,
            member,
            own_round1_package: package.serialize()?,
            round1_secret: Some(secret),
            round1_packages: BTreeMap::new(),
            round2_secret: None,
            own_round2_packages: BTreeMap::new(),
            round2_packages: BTreeMap::new(),
            share: None,
            key_digest: None,
            peer_key_digests: BTreeMap::new(),
        })
    }

    pub(crate) fn build_message(&self, peer: u8) -> Result<GenerationMessage, SigningError> {
        let round2_package = self.own_round2_packages.get(&get_identifier(peer)?);
        Ok(GenerationMessage {
            session_id: self.session_id,
            round1_package: self.own_round1_package.clone(),
            round2_package: round2_package.map(round2::Package::serialize).transpose()?,
            stored_key_digest: self.key_digest,
        })
    }

    /// Returns whether this member's messages have changed.
    pub(crate) fn handle_message(
        &mut self,
        peer: u8,
        message: &GenerationMessage,
    ) -> Result<bool, SigningError> {
        let identifier = get_identifier(peer)?;
        if let Entry::Vacant(entry) = self.round1_packages.entry(identifier) {
            entry.insert(round1::Package::deserialize(&message.round1_package)?);
        }
        if let Some(package) = &message.round2_package {
            self.round2_packages
                .insert(identifier, round2::Package::deserialize(package)?);
        }
        if let Some(digest) = message.stored_key_digest {
            self.peer_key_digests.insert(peer, digest);
        }

        let mut has_changed = false;
        if let Some(secret) = self
            .round1_secret
            .take_if(|_| self.round1_packages.len() == PEER_COUNT)
        {
            let (secret, packages) = dkg::part2(secret, &self.round1_packages)?;
            (self.round2_secret, self.own_round2_packages) = (Some(secret), packages);
            has_changed = true;
        }
        if let Some(secret) = self
            .round2_secret
            .take_if(|_| self.round2_packages.len() == PEER_COUNT)
        {
            let (secret, public) =
                dkg::part3(&secret, &self.round1_packages, &self.round2_packages)?;
            let share = KeyShare::new(self.member, secret, public)?;
            self.key_digest = Some(compute_sha256(&share.get_group_key().public_key_package));
            self.share = Some(share);
            has_changed = true;
        }
        Ok(has_changed)
    }

    /// Returns whether all four peers have stored a share of the same key as this member's.
    pub(crate) fn is_confirmed(&self) -> bool {
        self.peer_key_digests
            .values()
            .filter(|&&digest| Some(digest) == self.key_digest)
            .count()
            == PEER_COUNT
    }
}
