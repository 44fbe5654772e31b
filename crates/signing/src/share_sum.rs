//! Aggregation for a party that has no key share, and knows the group commitment from the signers.

use bytes::Bytes;
use curve25519_dalek::Scalar;

/// Returns the signature that consists of `group_commitment` and the sum of `shares`, or `None` if a
/// share is not a canonical scalar. The caller must verify it.
pub fn add_shares(group_commitment: [u8; 32], shares: &[[u8; 32]]) -> Option<Bytes> {
    let response: Scalar = (shares.iter())
        .map(|&share| Scalar::from_canonical_bytes(share).into_option())
        .sum::<Option<_>>()?;
    Some([group_commitment, response.to_bytes()].concat().into())
}
