//! One member's part in one session of distributed key generation, or of a refresh, which
//! adds a jointly generated sharing of zero to the members' shares.
//!
//! A member sends its whole state to each peer, on every change and on a timer, so messages may be
//! lost, repeated or reordered.

use std::collections::{BTreeMap, btree_map::Entry};

use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, ids::Digest, ids::compute_sha256};
use frost_ed25519::{
    Identifier,
    keys::{
        dkg::{self, round1, round2},
        refresh,
    },
};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::ZeroizeOnDrop;

use crate::{FrostRng, KeyShare, SigningError, get_identifier, key_share::ShareVersion};

const PEER_COUNT: usize = GROUP_SIZE - 1;

/// The version that a refresh starts from, and the generation of its result.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RefreshStep {
    pub(crate) base_version: ShareVersion,
    pub(crate) generation: u32,
}

/// The sender's state, as one recipient may see it.
#[derive(Clone, Serialize, Deserialize, ZeroizeOnDrop)]
pub(crate) struct GenerationMessage {
    pub(crate) session_id: u64,
    #[zeroize(skip)]
    pub(crate) refresh_step: Option<RefreshStep>,
    round1_package: Vec<u8>,
    round2_package: Option<Vec<u8>>,
    /// The digest of the public key package for which the sender has a share on disk.
    #[zeroize(skip)]
    stored_key_digest: Option<Digest>,
}

pub(crate) struct Generation {
    pub(crate) session_id: u64,
    member: u8,
    /// The share that the session refreshes, and the generation of the result.
    base: Option<(KeyShare, u32)>,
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
        base: Option<(KeyShare, u32)>,
        rng: &mut impl CryptoRng,
    ) -> Result<Self, SigningError> {
        let run_part1 = match base {
            None => dkg::part1,
            Some(_) => refresh::refresh_dkg_part1,
        };
        let (secret, package) = run_part1(
            get_identifier(member)?,
            GROUP_SIZE as u16,
            GROUP_QUORUM as u16,
            FrostRng(rng),
        )?;
        Ok(Self {
            session_id,
            member,
            base,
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
            refresh_step: self.base.as_ref().map(|(share, generation)| RefreshStep {
                base_version: share.version,
                generation: *generation,
            }),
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
            let (secret, packages) = match self.base {
                None => dkg::part2(secret, &self.round1_packages)?,
                Some(_) => refresh::refresh_dkg_part2(secret, &self.round1_packages)?,
            };
            (self.round2_secret, self.own_round2_packages) = (Some(secret), packages);
            has_changed = true;
        }
        if let Some(secret) = self
            .round2_secret
            .take_if(|_| self.round2_packages.len() == PEER_COUNT)
        {
            let share = self.compute_share(&secret)?;
            self.key_digest = Some(compute_sha256(&share.get_group_key().public_key_package));
            self.share = Some(share);
            has_changed = true;
        }
        Ok(has_changed)
    }

    fn compute_share(&self, secret: &round2::SecretPackage) -> Result<KeyShare, SigningError> {
        let Some((base, generation)) = &self.base else {
            let (secret, public) =
                dkg::part3(secret, &self.round1_packages, &self.round2_packages)?;
            return KeyShare::new(self.member, 0, secret, public);
        };
        let (secret, public) = refresh::refresh_dkg_shares(
            secret,
            &self.round1_packages,
            &self.round2_packages,
            base.public.clone(),
            base.secret.clone(),
        )?;
        KeyShare::new(self.member, *generation, secret, public)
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
