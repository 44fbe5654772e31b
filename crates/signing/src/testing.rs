//! Key generation in memory, for tests, simulators and benchmarks.

use bulwark_types::GROUP_SIZE;
use rand::CryptoRng;

use crate::{KeyShare, SigningError, generation::Generation, list_peers};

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
