//! One member's share of a group key, and the format of the key file.

use std::{collections::BTreeSet, fmt};

use bulwark_protocol::{ids::PublicKey, ledger_api::GroupKey, wire};
use curve25519_dalek::Scalar;
use frost_ed25519::{
    Identifier,
    keys::{KeyPackage, PublicKeyPackage, VerifyingShare},
};
use zeroize::Zeroizing;

use crate::{SigningError, get_identifier, list_peers};

/// The key file is this byte, the encoded shares, and the BLAKE3 hash of both. Every version
/// ends with that hash, which tells a newer file from a damaged one.
pub(crate) const KEY_FILE_VERSION: u8 = 1;

/// One member's share of a group key.
#[derive(Clone)]
pub struct KeyShare {
    pub(crate) secret: KeyPackage,
    pub(crate) public: PublicKeyPackage,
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
        Ok(Self {
            secret,
            public,
            group_key,
            lagrange_coefficients: compute_lagrange_coefficients(member)?,
        })
    }

    /// Returns the group's public key.
    pub fn get_group_key(&self) -> &GroupKey {
        &self.group_key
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

pub(crate) fn encode_key_file(shares: &[KeyShare]) -> Result<Zeroizing<Vec<u8>>, SigningError> {
    let mut entries = Zeroizing::new(Vec::new());
    for share in shares {
        entries.push((
            share.secret.serialize()?,
            share.group_key.public_key_package.to_vec(),
        ));
    }
    let body = Zeroizing::new(Vec::from(wire::encode(&(KEY_FILE_VERSION, &*entries))));
    Ok(Zeroizing::new(
        [&body[..], blake3::hash(&body).as_bytes()].concat(),
    ))
}

/// Returns the encoded shares of `file`.
fn open_key_file(file: &[u8]) -> Result<&[u8], SigningError> {
    let Some(([version, entries @ ..], checksum)) = file.split_last_chunk::<{ blake3::OUT_LEN }>()
    else {
        return Err(SigningError::CorruptKeyFile);
    };
    let is_intact = |version: u8| {
        blake3::Hasher::new()
            .update(&[version])
            .update(entries)
            .finalize()
            == *checksum
    };
    // Shares that are intact are never given up for repair, even if only the version byte is wrong.
    match (is_intact(*version) || is_intact(KEY_FILE_VERSION), *version) {
        (false, _) => Err(SigningError::CorruptKeyFile),
        (true, KEY_FILE_VERSION) => Ok(entries),
        (true, version) => Err(SigningError::UnsupportedKeyFile(version)),
    }
}

/// Fails if `file` has an unknown format version, in which case repair must not overwrite it.
pub fn check_key_file_version(file: &[u8]) -> Result<(), SigningError> {
    match open_key_file(file) {
        Err(error @ SigningError::UnsupportedKeyFile(_)) => Err(error),
        _ => Ok(()),
    }
}

pub(crate) fn decode_key_file(member: u8, file: &[u8]) -> Result<Vec<KeyShare>, SigningError> {
    let entries = open_key_file(file)?;
    Zeroizing::new(wire::decode::<Vec<(Vec<u8>, Vec<u8>)>>(entries)?)
        .iter()
        .map(|(secret, public)| {
            KeyShare::new(
                member,
                KeyPackage::deserialize(secret)?,
                PublicKeyPackage::deserialize(public)?,
            )
        })
        .collect()
}
