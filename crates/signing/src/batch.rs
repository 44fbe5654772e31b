//! FROST (RFC 9591, sections 5.1 and 5.2) for many messages of one set of signers.
//!
//! The library compresses each point with a field inversion of its own, and does all its work once the
//! message is known. Here the messages share each inversion, and whatever needs no message comes first.
//! Each message keeps its own nonces, binding factors and challenge, so each share is the RFC's. The hash
//! functions are the library's, and the tests compare every output with the library's.
//!
//! The RFC requires each commitment to lie in the prime-order subgroup, and testing that costs a scalar
//! multiplication. So a signer sends each point divided by the cofactor 8, and the receiver multiplies
//! by 8, which maps every curve point into the subgroup. Hashes and signatures use the multiplied points.
//!
//! Invariant: a pair of nonces signs at most one message.

use std::{collections::BTreeMap, sync::LazyLock};

use bulwark_types::{GROUP_QUORUM, ids::PublicKey};
use curve25519_dalek_5::{
    EdwardsPoint, Scalar,
    edwards::CompressedEdwardsY,
    traits::{Identity, VartimeMultiscalarMul},
};
use frost_core::round1::Nonce;
use frost_ed25519::{Ciphersuite, Ed25519Sha512, Error, GroupError};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use zeroize::{Zeroize, Zeroizing};

use crate::{FrostRng, KeyShare, SigningError, get_identifier, key_share::ShareVersion};

static COFACTOR_INVERSE: LazyLock<Scalar> = LazyLock::new(|| Scalar::from(8u8).invert());

fn convert_scalar(scalar: frost_core::Scalar<Ed25519Sha512>) -> Scalar {
    Scalar::from_bytes_mod_order(scalar.to_bytes())
}

/// A signer's public commitment to its pairs of nonces.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BatchCommitment {
    /// For each message, the hiding point and the binding point, each divided by the cofactor.
    pub points: Vec<[[u8; 32]; 2]>,
    /// The signer's active version. The signers use the highest of theirs.
    version: ShareVersion,
}

impl BatchCommitment {
    /// Returns points of the prime-order subgroup, two for each message.
    fn decode(&self) -> Result<Vec<EdwardsPoint>, Error> {
        (self.points.as_flattened().iter())
            .map(|&bytes| Some(CompressedEdwardsY(bytes).decompress()?.mul_by_cofactor()))
            .collect::<Option<_>>()
            .ok_or(GroupError::MalformedElement.into())
    }
}

/// One pair of secret nonces for each message. It cannot be cloned or serialized.
pub struct BatchNonces {
    /// The hiding nonce and the binding nonce, until they have signed.
    pairs: Zeroizing<Vec<Option<[Scalar; 2]>>>,
    /// The result of decoding the commitment.
    points: Vec<EdwardsPoint>,
    version: ShareVersion,
    /// The share of `version`, which a refresh may erase before these nonces sign.
    signing_share: Zeroizing<Scalar>,
}

impl KeyShare {
    /// Draws nonces for `message_count` messages, as `commit` of RFC 9591 does.
    pub fn generate_batch_nonces(
        &self,
        message_count: usize,
        rng: &mut impl CryptoRng,
    ) -> (BatchNonces, BatchCommitment) {
        let signing_share = self.secret.signing_share();
        let mut draw_nonce = || {
            let nonce = Nonce::<Ed25519Sha512>::new(signing_share, &mut FrostRng(rng));
            convert_scalar(nonce.to_scalar())
        };
        let pairs = Zeroizing::new(Vec::from_iter(
            (0..message_count).map(|_| Some([draw_nonce(), draw_nonce()])),
        ));
        let divided_points = Vec::from_iter(
            (pairs.iter().flatten().flatten())
                .map(|nonce| EdwardsPoint::mul_base(&Zeroizing::new(nonce * *COFACTOR_INVERSE))),
        );
        let encodings = EdwardsPoint::compress_batch_alloc(&divided_points);
        let commitment = BatchCommitment {
            points: Vec::from_iter(encodings.chunks(2).map(|pair| [pair[0].0, pair[1].0])),
            version: self.version,
        };
        let nonces = BatchNonces {
            pairs,
            points: Vec::from_iter(divided_points.iter().map(EdwardsPoint::mul_by_cofactor)),
            version: self.version,
            signing_share: Zeroizing::new(convert_scalar(signing_share.to_scalar())),
        };
        (nonces, commitment)
    }
}

/// One signer's part of one signature.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PartialSignature {
    /// The first half of the signature.
    pub group_commitment: [u8; 32],
    /// The sum of the three signers' shares is the second half.
    pub share: [u8; 32],
}

/// The three signers' commitments for one message.
struct CommitmentList {
    hiding_sum: EdwardsPoint,
    /// In the order of the signers' identifiers.
    binding_points: [EdwardsPoint; GROUP_QUORUM],
    /// `H5` of `encode_group_commitment_list`.
    hash: [u8; 64],
}

/// One of three signers, who has all their commitments.
pub struct BatchSigner {
    public_key: PublicKey,
    /// The signers' encoded identifiers, in ascending order.
    identifiers: Vec<Vec<u8>>,
    /// The index of this signer in `identifiers`.
    own_index: usize,
    /// The signing share times the Lagrange coefficient.
    weighted_share: Zeroizing<Scalar>,
    nonce_pairs: Zeroizing<Vec<Option<[Scalar; 2]>>>,
    lists: Vec<CommitmentList>,
}

impl BatchSigner {
    /// Takes this signer's `nonces`, and the commitments of the two other members, for as many messages.
    pub fn new<'a>(
        key_share: &KeyShare,
        nonces: BatchNonces,
        peer_commitments: impl IntoIterator<Item = (u8, &'a BatchCommitment)>,
    ) -> Result<Self, SigningError> {
        let (own_identifier, mut version) = (*key_share.secret.identifier(), nonces.version);
        let mut signers = BTreeMap::from([(own_identifier, nonces.points)]);
        for (member, commitment) in peer_commitments {
            version = version.max(commitment.version);
            if commitment.points.len() != nonces.pairs.len()
                || (signers.insert(get_identifier(member)?, commitment.decode()?)).is_some()
            {
                return Err(Error::IncorrectNumberOfCommitments.into());
            }
        }
        let lagrange_coefficient = (key_share.get_lagrange_coefficient(signers.keys()))
            .ok_or(Error::IncorrectNumberOfCommitments)?;
        let mut weighted_share = nonces.signing_share;
        if version != nonces.version {
            let share = (key_share.find_version(version))
                .ok_or(SigningError::MissingShareVersion(version.generation))?;
            *weighted_share = convert_scalar(share.secret.signing_share().to_scalar());
        }
        *weighted_share *= convert_scalar(lagrange_coefficient);

        let points = Vec::from_iter((0..nonces.pairs.len()).flat_map(|index| {
            (signers.values()).flat_map(move |points| [points[2 * index], points[2 * index + 1]])
        }));
        let encodings = EdwardsPoint::compress_batch_alloc(&points);
        if encodings.contains(&CompressedEdwardsY::identity()) {
            return Err(Error::from(GroupError::InvalidIdentityElement).into());
        }
        let identifiers = Vec::from_iter(signers.keys().map(|identifier| identifier.serialize()));
        let build_list = |(points, encodings): (&[EdwardsPoint], &[CompressedEdwardsY])| {
            let entries = (identifiers.iter().zip(encodings.chunks(2)))
                .flat_map(|(identifier, pair)| [&identifier[..], &pair[0].0, &pair[1].0]);
            CommitmentList {
                hiding_sum: points.iter().step_by(2).sum(),
                binding_points: std::array::from_fn(|signer| points[2 * signer + 1]),
                hash: Ed25519Sha512::H5(&Vec::from_iter(entries).concat()),
            }
        };
        let lists = (points.chunks(2 * GROUP_QUORUM))
            .zip(encodings.chunks(2 * GROUP_QUORUM))
            .map(build_list)
            .collect();
        Ok(Self {
            public_key: key_share.get_group_key().public_key,
            own_index: signers.range(..own_identifier).count(),
            identifiers,
            weighted_share,
            nonce_pairs: nonces.pairs,
            lists,
        })
    }

    /// Signs each of `messages` with the nonces of its index, and erases them. An index whose nonces have
    /// signed before, or do not exist, is missing from the result.
    pub fn sign_messages(
        &mut self,
        messages: &BTreeMap<usize, impl AsRef<[u8]>>,
    ) -> BTreeMap<usize, PartialSignature> {
        let messages = messages.range(..self.lists.len());
        let (own_factors, group_commitments): (Vec<_>, Vec<_>) = (messages.clone())
            .map(|(&index, message)| self.compute_group_commitment(index, message.as_ref()))
            .unzip();
        let encodings = EdwardsPoint::compress_batch_alloc(&group_commitments);
        (messages.zip(own_factors).zip(encodings))
            .filter_map(|(((&index, message), binding_factor), encoding)| {
                let [hiding, binding] = self.nonce_pairs[index].as_ref()?;
                let preimage = [&encoding.0, &self.public_key.0, message.as_ref()].concat();
                let challenge = convert_scalar(Ed25519Sha512::H2(&preimage));
                let share = hiding + binding * binding_factor + *self.weighted_share * challenge;
                self.nonce_pairs[index].zeroize();
                let signature = PartialSignature {
                    group_commitment: encoding.0,
                    share: share.to_bytes(),
                };
                Some((index, signature))
            })
            .collect()
    }

    /// Returns this signer's binding factor, and the group commitment.
    fn compute_group_commitment(&self, index: usize, message: &[u8]) -> (Scalar, EdwardsPoint) {
        let (list, message_hash) = (&self.lists[index], Ed25519Sha512::H4(message));
        let factors: [_; GROUP_QUORUM] = std::array::from_fn(|signer| {
            let identifier = &self.identifiers[signer][..];
            let preimage = [
                &self.public_key.0[..],
                &message_hash,
                &list.hash,
                identifier,
            ];
            convert_scalar(Ed25519Sha512::H1(&preimage.concat()))
        });
        // Variable time is safe: the commitments and the binding factors are public.
        let binding_sum = EdwardsPoint::vartime_multiscalar_mul(factors, list.binding_points);
        (factors[self.own_index], list.hiding_sum + binding_sum)
    }
}

#[cfg(test)]
mod tests;
