//! The format of the key file: a version byte, the encoded shares, and the BLAKE3 hash of both.
//! Every version ends with that hash, which tells a newer file from a damaged one.

use bulwark_types::wire;
use frost_ed25519::keys::{KeyPackage, PublicKeyPackage};
use zeroize::Zeroizing;

use crate::{KeyShare, SigningError};

pub(crate) const KEY_FILE_VERSION: u8 = 2;
/// Its entries have no generation.
const FIRST_KEY_FILE_VERSION: u8 = 1;

/// A generation, a secret package and a public package. A key's active share precedes its pending ones.
type Entry = (u32, Vec<u8>, Vec<u8>);

pub(crate) fn encode_key_file(shares: &[KeyShare]) -> Result<Zeroizing<Vec<u8>>, SigningError> {
    let mut entries = Zeroizing::new(Vec::<Entry>::new());
    for share in shares.iter().flat_map(KeyShare::list_versions) {
        entries.push((
            share.version.generation,
            share.secret.serialize()?,
            share.get_group_key().public_key_package.to_vec(),
        ));
    }
    let body = Zeroizing::new(Vec::from(wire::encode(&(KEY_FILE_VERSION, &*entries))));
    Ok(Zeroizing::new(
        [&body[..], blake3::hash(&body).as_bytes()].concat(),
    ))
}

/// Returns the format version and the encoded entries of `file`.
fn open_key_file(file: &[u8]) -> Result<(u8, &[u8]), SigningError> {
    let Some((&[version, ref entries @ ..], checksum)) =
        file.split_last_chunk::<{ blake3::OUT_LEN }>()
    else {
        return Err(SigningError::CorruptKeyFile);
    };
    let is_intact = |&version: &u8| {
        blake3::Hasher::new()
            .update(&[version])
            .update(entries)
            .finalize()
            == *checksum
    };
    let known_versions = FIRST_KEY_FILE_VERSION..=KEY_FILE_VERSION;
    // Shares that are intact are never given up for repair, even if only the version byte is wrong.
    match known_versions.clone().chain([version]).find(is_intact) {
        None => Err(SigningError::CorruptKeyFile),
        Some(intact_version) if known_versions.contains(&intact_version) => {
            Ok((intact_version, entries))
        }
        Some(_) => Err(SigningError::UnsupportedKeyFile(version)),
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
    let entries: Zeroizing<Vec<Entry>> = Zeroizing::new(match open_key_file(file)? {
        (FIRST_KEY_FILE_VERSION, bytes) => (wire::decode::<Vec<_>>(bytes)?.into_iter())
            .map(|(secret, public)| (0, secret, public))
            .collect(),
        (_, bytes) => wire::decode(bytes)?,
    });
    let mut shares: Vec<KeyShare> = Vec::new();
    for (generation, secret, public) in entries.iter() {
        let share = KeyShare::new(
            member,
            *generation,
            KeyPackage::deserialize(secret)?,
            PublicKeyPackage::deserialize(public)?,
        )?;
        match shares.last_mut() {
            Some(active) if active.has_same_key(&share) => active.pending_shares.push(share),
            _ => shares.push(share),
        }
    }
    Ok(shares)
}
