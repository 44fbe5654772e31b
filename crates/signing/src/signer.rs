//! The two FROST rounds. Commitments travel as bytes, and each process decodes each at most once.

use std::collections::BTreeMap;

use bytes::Bytes;
use frost_ed25519::{self as frost, SigningPackage, round1, round2};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};

use crate::{FrostRng, KeyShare, SigningError, get_identifier};

/// A signer's public commitment to one pair of nonces.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Commitment {
    hiding: [u8; 32],
    binding: [u8; 32],
}

impl Commitment {
    fn decode(&self) -> Result<round1::SigningCommitments, SigningError> {
        Ok(round1::SigningCommitments::new(
            round1::NonceCommitment::deserialize(&self.hiding)?,
            round1::NonceCommitment::deserialize(&self.binding)?,
        ))
    }
}

/// One pair of secret nonces. It cannot be cloned or serialized, and signing consumes it.
pub struct Nonces {
    secret: round1::SigningNonces,
    commitment: Commitment,
}

impl Nonces {
    /// Returns the commitment to send to the aggregator.
    pub fn get_commitment(&self) -> Commitment {
        self.commitment
    }
}

/// One signer's share of a signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureShare([u8; 32]);

fn to_array(encoding: Vec<u8>) -> [u8; 32] {
    encoding
        .try_into()
        .expect("Ed25519 scalars and points have 32 bytes")
}

impl KeyShare {
    /// Draws new nonces.
    pub fn generate_nonces(&self, rng: &mut impl CryptoRng) -> Nonces {
        let (secret, commitments) = round1::commit(self.secret.signing_share(), &mut FrostRng(rng));
        let encode = |commitment: &round1::NonceCommitment| {
            to_array(commitment.serialize().expect("a random nonce is not zero"))
        };
        let commitment = Commitment {
            hiding: encode(commitments.hiding()),
            binding: encode(commitments.binding()),
        };
        Nonces { secret, commitment }
    }
}

/// One message and one set of signers with their commitments.
pub struct SigningSession(SigningPackage);

impl SigningSession {
    /// Decodes the `commitments` of each signing member. A signer passes its `own_nonces`, which
    /// saves decoding its own commitment.
    pub fn new(
        message: &[u8],
        commitments: &[(u8, Commitment)],
        own_nonces: Option<&Nonces>,
    ) -> Result<Self, SigningError> {
        let mut decoded = BTreeMap::new();
        for (member, commitment) in commitments {
            let commitments = match own_nonces {
                Some(nonces) if nonces.commitment == *commitment => *nonces.secret.commitments(),
                _ => commitment.decode()?,
            };
            decoded.insert(get_identifier(*member)?, commitments);
        }
        Ok(Self(SigningPackage::new(decoded, message)))
    }

    /// Signs with `nonces`, whose commitment the session must list for the share's member.
    pub fn sign(
        &self,
        key_share: &KeyShare,
        nonces: Nonces,
    ) -> Result<SignatureShare, SigningError> {
        let share = round2::sign(&self.0, &nonces.secret, &key_share.secret)?;
        Ok(SignatureShare(to_array(share.serialize())))
    }

    /// Combines the `shares` of all signing members into a verified Ed25519 signature.
    pub fn aggregate(
        &self,
        key_share: &KeyShare,
        shares: &[(u8, SignatureShare)],
    ) -> Result<Bytes, SigningError> {
        let mut decoded = BTreeMap::new();
        for (member, share) in shares {
            decoded.insert(
                get_identifier(*member)?,
                round2::SignatureShare::deserialize(&share.0)?,
            );
        }
        Ok(frost::aggregate(&self.0, &decoded, &key_share.public)?
            .serialize()?
            .into())
    }
}
