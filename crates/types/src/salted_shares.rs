//! Sharings that a key determines, and the digests with which each member checks its own shares.
//!
//! Whoever has the key and the values derives all five digests. If the members that evaluated a job
//! each matched one of them, then they evaluated those values.

use aws_lc_rs::hmac;
use bulwark_mpc::{field::Fp, shamir};
use bulwark_programs::loan::LOAN_AMOUNT_COUNT;
use zeroize::{Zeroize, Zeroizing};

use crate::{GROUP_SIZE, ids::Digest, ids::compute_sha256};

const SALT_LENGTH: usize = 16;

/// One member's shares of `N` values, with the salt that hides them in their digest.
#[derive(Zeroize)]
pub struct SaltedShares<const N: usize> {
    salt: [u8; SALT_LENGTH],
    /// One share of each value.
    pub shares: [Fp; N],
}

/// The shares of all members, by member index.
pub type SaltedSharing<const N: usize> = Zeroizing<[SaltedShares<N>; GROUP_SIZE]>;

/// Reads the first `N` 8-byte little-endian words of `bytes`, each cut to 61 bits and reduced.
pub fn read_elements<const N: usize>(bytes: &[u8]) -> [Fp; N] {
    let (words, _) = bytes.as_chunks();
    std::array::from_fn(|index| Fp::new(u64::from_le_bytes(words[index]) & Fp::MODULUS))
}

/// Appends each of `elements` as 8 bytes, little-endian.
pub fn append_elements(buffer: &mut Vec<u8>, elements: &[Fp]) {
    buffer.extend(
        elements
            .iter()
            .flat_map(|element| element.value().to_le_bytes()),
    );
}

/// Returns the SHA-256 of the concatenated `digests`.
pub fn combine_digests(digests: impl IntoIterator<Item = Digest>) -> Digest {
    compute_sha256(Vec::from_iter(digests.into_iter().map(|digest| digest.0)).as_flattened())
}

/// Evaluates `polynomials`, whose constant terms come first. The salt of member `m` is the start of
/// `derive_block(m + 1)`.
pub(crate) fn share_with_salts<const N: usize>(
    polynomials: &[[Fp; 3]; N],
    derive_block: impl Fn(u8) -> hmac::Tag,
) -> SaltedSharing<N> {
    let sharings = Zeroizing::new(
        polynomials.map(|[value, linear, quadratic]| shamir::share(value, [linear, quadratic])),
    );
    Zeroizing::new(std::array::from_fn(|member| {
        let block = derive_block(member as u8 + 1);
        SaltedShares {
            salt: std::array::from_fn(|index| block.as_ref()[index]),
            shares: sharings.each_ref().map(|sharing| sharing[member]),
        }
    }))
}

impl<const N: usize> SaltedShares<N> {
    /// Bytes that [`Self::append_to`] appends.
    pub const ENCODED_LENGTH: usize = SALT_LENGTH + N * size_of::<u64>();

    /// Appends the salt, then the shares.
    pub fn append_to(&self, buffer: &mut Vec<u8>) {
        buffer.extend_from_slice(&self.salt);
        append_elements(buffer, &self.shares);
    }

    /// Decodes the start of `bytes`, and returns `None` unless its digest is `expected_digest`.
    pub fn decode(bytes: &[u8], expected_digest: Digest) -> Option<Zeroizing<Self>> {
        let (&salt, shares) = bytes.get(..Self::ENCODED_LENGTH)?.split_first_chunk()?;
        let shares = read_elements(shares);
        Some(Zeroizing::new(Self { salt, shares }))
            .filter(|decoded| decoded.compute_digest() == expected_digest)
    }

    /// Returns the SHA-256 of the salt and the shares, without those of a payoff if all three are zero.
    ///
    /// So an application without a payoff has the digests of revision 2. Three members with such a digest
    /// prove that there is none, since a polynomial of degree 2 with three roots is zero.
    pub fn compute_digest(&self) -> Digest {
        let mut bytes = Zeroizing::new(Vec::with_capacity(Self::ENCODED_LENGTH));
        self.append_to(&mut bytes);
        if (self.shares.iter().skip(LOAN_AMOUNT_COUNT)).all(|&share| share == Fp::ZERO) {
            bytes.truncate(SaltedShares::<LOAN_AMOUNT_COUNT>::ENCODED_LENGTH);
        }
        compute_sha256(&bytes)
    }
}
