//! FROST's second round and aggregation (RFC 9591, sections 5.2 and 5.3).
//!
//! The library's `sign` and `aggregate` each derive the group commitment, with curve-independent
//! arithmetic. A session derives it once, with `curve25519-dalek`'s vectorized multiplication. The
//! binding factors, the challenge and the Lagrange coefficients are the library's, and the tests
//! compare every output with the library's.

use std::collections::BTreeMap;

use bulwark_types::keys::is_valid_signature;
use bytes::Bytes;
use curve25519_dalek::{EdwardsPoint, Scalar, traits::VartimeMultiscalarMul};
use frost_ed25519::{
    self as frost, Ciphersuite, Ed25519ScalarField, Ed25519Sha512, Error, Field, Identifier,
    SigningPackage, round2,
};
use serde::{Deserialize, Serialize};

use crate::{Commitment, KeyShare, Nonces, SigningError, get_identifier, key_share::ShareVersion};

/// One signer's share of a signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureShare([u8; 32]);

/// One message and one set of signers with their commitments, under one group key.
pub struct SigningSession {
    package: SigningPackage,
    binding_factors: BTreeMap<Identifier, Scalar>,
    group_commitment: EdwardsPoint,
    /// All members stored it before any signer made it active.
    version: ShareVersion,
}

impl SigningSession {
    /// Decodes the `commitments` of each signing member, and derives the group commitment. A signer
    /// passes its `own_nonces`, which saves decoding its own commitment.
    pub fn new(
        key_share: &KeyShare,
        message: &[u8],
        commitments: &[(u8, Commitment)],
        own_nonces: Option<&Nonces>,
    ) -> Result<Self, SigningError> {
        let mut decoded = BTreeMap::new();
        for (member, commitment) in commitments {
            let points = match own_nonces {
                Some(nonces) if nonces.get_commitment() == *commitment => nonces.points,
                _ => commitment.decode()?,
            };
            decoded.insert(get_identifier(*member)?, points);
        }
        let package = SigningPackage::new(decoded, message);
        let binding_factors: BTreeMap<Identifier, Scalar> = package
            .binding_factor_preimages(key_share.public.verifying_key(), &[])?
            .into_iter()
            .map(|(signer, preimage)| (signer, Ed25519Sha512::H1(&preimage)))
            .collect();
        let points = package.signing_commitments().values();
        let hiding_sum: EdwardsPoint = points.clone().map(|pair| pair.hiding().value()).sum();
        // Variable time is safe: the commitments and the binding factors are public.
        let binding_sum = EdwardsPoint::vartime_multiscalar_mul(
            binding_factors.values(),
            points.map(|pair| pair.binding().value()),
        );
        Ok(Self {
            package,
            binding_factors,
            group_commitment: hiding_sum + binding_sum,
            version: (commitments.iter().map(|entry| entry.1.version).max())
                .ok_or(Error::IncorrectNumberOfCommitments)?,
        })
    }

    /// Signs with `nonces`, whose commitment the session must list for the share's member.
    pub fn sign(
        &self,
        key_share: &KeyShare,
        nonces: Nonces,
    ) -> Result<SignatureShare, SigningError> {
        let secret = &key_share.secret;
        if self.package.signing_commitment(secret.identifier()) != Some(nonces.points) {
            return Err(Error::IncorrectCommitment.into());
        }
        let lagrange_coefficient = key_share
            .get_lagrange_coefficient(self.binding_factors.keys())
            .ok_or(Error::IncorrectNumberOfCommitments)?;
        let challenge = Ed25519Sha512::challenge(
            &self.group_commitment,
            secret.verifying_key(),
            self.package.message(),
        )?;
        let signing_share = match self.version == nonces.get_commitment().version {
            true => *nonces.signing_share,
            false => (self.find_share(key_share)?.secret.signing_share()).to_scalar(),
        };
        let share = *nonces.hiding
            + *nonces.binding * self.binding_factors[secret.identifier()]
            + lagrange_coefficient * signing_share * challenge.to_scalar();
        Ok(SignatureShare(share.to_bytes()))
    }

    /// Combines the `shares` of all signing members into a verified Ed25519 signature.
    pub fn aggregate(
        &self,
        key_share: &KeyShare,
        shares: &[(u8, SignatureShare)],
    ) -> Result<Bytes, SigningError> {
        let response = shares
            .iter()
            .map(|(_, share)| Ed25519ScalarField::deserialize(&share.0).map_err(Error::from))
            .sum::<Result<Scalar, _>>()?;
        let signature = frost::Signature::new(self.group_commitment, response).serialize()?;
        let public_key = &key_share.get_group_key().public_key;
        if !is_valid_signature(public_key, self.package.message(), &signature) {
            self.verify_shares(key_share, shares)?;
            return Err(Error::InvalidSignature.into());
        }
        Ok(signature.into())
    }

    fn find_share<'a>(&self, key_share: &'a KeyShare) -> Result<&'a KeyShare, SigningError> {
        (key_share.find_version(self.version))
            .ok_or(SigningError::MissingShareVersion(self.version.generation))
    }

    /// Returns an error that names the signer of the first wrong share.
    fn verify_shares(
        &self,
        key_share: &KeyShare,
        shares: &[(u8, SignatureShare)],
    ) -> Result<(), SigningError> {
        let mut decoded = BTreeMap::new();
        for (member, share) in shares {
            decoded.insert(
                get_identifier(*member)?,
                round2::SignatureShare::deserialize(&share.0)?,
            );
        }
        frost::aggregate(&self.package, &decoded, &self.find_share(key_share)?.public)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests;
