//! Key generation and signing in memory, for tests, simulators and benchmarks.

use std::collections::BTreeMap;

use bulwark_types::GROUP_SIZE;
use rand::CryptoRng;

use crate::{
    BatchCommitment, BatchNonces, BatchSigner, KeyShare, PartialSignature, SigningError,
    generation::Generation, list_peers,
};

/// Runs distributed key generation among five members, and returns their shares by member index.
pub fn generate_key_shares(rng: &mut impl CryptoRng) -> Result<Vec<KeyShare>, SigningError> {
    let members = 0..GROUP_SIZE as u8;
    let mut generations = members
        .clone()
        .map(|member| Generation::new(0, member, None, rng))
        .collect::<Result<Vec<_>, _>>()?;
    while generations
        .iter()
        .any(|generation| generation.share.is_none())
    {
        for sender in members.clone() {
            for recipient in list_peers(sender) {
                let message = generations[usize::from(sender)].build_message(recipient)?;
                generations[usize::from(recipient)].handle_message(sender, &message)?;
            }
        }
    }
    Ok(generations
        .into_iter()
        .filter_map(|generation| generation.share)
        .collect())
}

/// Returns the part of the member of `key` in the signature of `message`, under the first pair of `nonces`.
/// `commitments` has that of each signer, by member index.
pub fn sign_message(
    (member, key): (u8, &KeyShare),
    nonces: BatchNonces,
    commitments: &[(u8, BatchCommitment)],
    message: &[u8],
) -> Result<PartialSignature, SigningError> {
    let peers =
        (commitments.iter().filter(|entry| entry.0 != member)).map(|entry| (entry.0, &entry.1));
    Ok(BatchSigner::new(key, nonces, peers)?.sign_messages(&BTreeMap::from([(0, message)]))[&0])
}
