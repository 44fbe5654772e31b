//! FROST's second round and aggregation (RFC 9591, sections 5.2 and 5.3).
//!
//! The hash functions and the Lagrange coefficients are the library's. The hashes' inputs are
//! built here, so that all commitments are compressed with one field inversion.

use std::collections::BTreeMap;

use bulwark_protocol::keys::is_valid_signature;
use bytes::Bytes;
use curve25519_dalek::{
    EdwardsPoint, Scalar,
    traits::{IsIdentity, VartimeMultiscalarMul},
};
use frost_ed25519::{Ciphersuite, Ed25519Sha512, Error, GroupError, Identifier};
use serde::{Deserialize, Serialize};

use crate::{Commitment, KeyShare, Nonces, SigningError, convert_scalar, get_identifier};

/// One signer's share of a signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignatureShare([u8; 32]);

/// One message and one set of signers with their commitments, under one group key.
pub struct SigningSession {
    message: Vec<u8>,
    points: BTreeMap<Identifier, [EdwardsPoint; 2]>,
    binding_factors: BTreeMap<Identifier, Scalar>,
    group_commitment: [u8; 32],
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
        let points: Vec<EdwardsPoint> = decoded.values().flatten().copied().collect();
        if points.iter().any(IsIdentity::is_identity) {
            return Err(Error::from(GroupError::InvalidIdentityElement).into());
        }
        let encodings = EdwardsPoint::compress_batch_alloc(&points);
        let mut list = Vec::new();
        for (signer, pair) in decoded.keys().zip(encodings.chunks(2)) {
            list.extend([&signer.serialize()[..], &pair[0].0, &pair[1].0].concat());
        }
        let public_key = &key_share.get_group_key().public_key.0[..];
        let prefix = [
            public_key,
            &Ed25519Sha512::H4(message),
            &Ed25519Sha512::H5(&list),
        ]
        .concat();
        let binding_factors: BTreeMap<Identifier, Scalar> = (decoded.keys())
            .map(|signer| {
                (
                    *signer,
                    convert_scalar(Ed25519Sha512::H1(
                        &[&prefix[..], &signer.serialize()].concat(),
                    )),
                )
            })
            .collect();
        let hiding_sum: EdwardsPoint = decoded.values().map(|pair| pair[0]).sum();
        // Variable time is safe: the commitments and the binding factors are public.
        let binding_sum = EdwardsPoint::vartime_multiscalar_mul(
            binding_factors.values(),
            decoded.values().map(|pair| pair[1]),
        );
        Ok(Self {
            message: message.to_vec(),
            points: decoded,
            binding_factors,
            group_commitment: (hiding_sum + binding_sum).compress().0,
        })
    }

    /// Signs with `nonces`, whose commitment the session must list for the share's member.
    pub fn sign(
        &self,
        key_share: &KeyShare,
        nonces: Nonces,
    ) -> Result<SignatureShare, SigningError> {
        let secret = &key_share.secret;
        if self.points.get(secret.identifier()) != Some(&nonces.points) {
            return Err(Error::IncorrectCommitment.into());
        }
        let lagrange_coefficient = key_share
            .get_lagrange_coefficient(self.binding_factors.keys())
            .ok_or(Error::IncorrectNumberOfCommitments)?;
        let public_key = &key_share.get_group_key().public_key.0[..];
        let challenge =
            Ed25519Sha512::H2(&[&self.group_commitment, public_key, &self.message].concat());
        let share = *nonces.hiding
            + *nonces.binding * self.binding_factors[secret.identifier()]
            + lagrange_coefficient * convert_scalar(secret.signing_share().to_scalar() * challenge);
        Ok(SignatureShare(share.to_bytes()))
    }

    /// Combines the `shares` of all signing members into a verified Ed25519 signature.
    pub fn aggregate(
        &self,
        key_share: &KeyShare,
        shares: &[(u8, SignatureShare)],
    ) -> Result<Bytes, SigningError> {
        let response: Scalar = (shares.iter())
            .map(|(_, share)| Scalar::from_bytes_mod_order(share.0))
            .sum();
        let signature = [self.group_commitment, response.to_bytes()].concat();
        let public_key = &key_share.get_group_key().public_key;
        if !is_valid_signature(public_key, &self.message, &signature) {
            return Err(Error::InvalidSignature.into());
        }
        Ok(signature.into())
    }
}

#[cfg(test)]
mod tests;
