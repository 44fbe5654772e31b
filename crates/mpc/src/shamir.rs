//! Degree-2 Shamir sharing among the five members of a group. Member `m` has the point `m + 1`.

use std::array::from_fn;
use std::sync::LazyLock;

use serde::{Deserialize, Serialize};

use crate::field::{Fp, decode_elements, sum_products};
use crate::simd::vectorize;

/// The number of members in a group.
pub const MEMBER_COUNT: usize = 5;

/// The number of shares that determine a secret.
pub const QUORUM_SIZE: usize = 3;

/// Why shares cannot be combined.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ShamirError {
    /// A member index is repeated or out of range.
    #[error("member indexes {0:?} are not distinct and below 5")]
    Members([usize; QUORUM_SIZE]),
    /// The members' share vectors differ in length.
    #[error("share vectors have different lengths {0:?}")]
    Lengths([usize; QUORUM_SIZE]),
}

/// Returns the evaluation point of the member with index `member`.
pub const fn get_member_point(member: usize) -> Fp {
    Fp::new(member as u64 + 1)
}

/// Shares `secret` with the given linear and quadratic `coefficients`, which must be uniform.
pub fn share(secret: Fp, coefficients: [Fp; 2]) -> [Fp; MEMBER_COUNT] {
    let polynomial = Polynomial([secret, coefficients[0], coefficients[1]]);
    from_fn(|member| polynomial.get_share(member))
}

/// Reconstructs a vector of secrets from three `(member index, shares)` pairs.
pub fn reconstruct(shares: [(usize, &[Fp]); QUORUM_SIZE]) -> Result<Vec<Fp>, ShamirError> {
    let weights = get_basis(shares.map(|(member, _)| member))?.map(|basis| basis.get_secret());
    let [first, second, third] = shares.map(|(_, elements)| elements);
    if first.len() != second.len() || first.len() != third.len() {
        return Err(ShamirError::Lengths([
            first.len(),
            second.len(),
            third.len(),
        ]));
    }
    let mut secrets = vec![Fp::ZERO; first.len()];
    vectorize(
        #[inline(always)]
        || {
            for (((secret, a), b), c) in secrets.iter_mut().zip(first).zip(second).zip(third) {
                *secret = Fp::new(sum_products([
                    (a.value(), weights[0].value()),
                    (b.value(), weights[1].value()),
                    (c.value(), weights[2].value()),
                ]));
            }
        },
    );
    Ok(secrets)
}

/// Reconstructs a vector of secrets from one member's `own` shares and the encoded shares of two `peers`.
/// Returns `None` if those are malformed, or the members are not distinct.
pub fn open_shares(
    own: (usize, &[Fp]),
    peers: [(usize, &[u8]); QUORUM_SIZE - 1],
) -> Option<Vec<Fp>> {
    let [first, second] = peers.map(|(_, bytes)| decode_elements(bytes).ok());
    reconstruct([own, (peers[0].0, &first?), (peers[1].0, &second?)]).ok()
}

/// A polynomial of degree at most 2, as its coefficients from the constant term up.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Polynomial(pub [Fp; QUORUM_SIZE]);

impl Polynomial {
    /// Interpolates three `(member index, share)` pairs.
    pub fn interpolate(shares: [(usize, Fp); QUORUM_SIZE]) -> Result<Self, ShamirError> {
        let basis = get_basis(shares.map(|(member, _)| member))?;
        Ok(Self(from_fn(|degree| {
            basis
                .iter()
                .zip(shares)
                .map(|(basis, (_, share))| basis.0[degree] * share)
                .sum()
        })))
    }

    /// Returns the value at `point`.
    pub fn evaluate(&self, point: Fp) -> Fp {
        (self.0[2] * point + self.0[1]) * point + self.0[0]
    }

    /// Returns the share of the member with index `member`.
    pub fn get_share(&self, member: usize) -> Fp {
        self.evaluate(get_member_point(member))
    }

    /// Returns the value at zero.
    pub fn get_secret(&self) -> Fp {
        self.0[0]
    }
}

type Basis = [Polynomial; QUORUM_SIZE];

/// Returns the Lagrange basis polynomials of the points of `members`.
fn get_basis(members: [usize; QUORUM_SIZE]) -> Result<Basis, ShamirError> {
    /// An inversion takes longer than reconstructing a few hundred secrets.
    static BASES: LazyLock<[[[Option<Basis>; MEMBER_COUNT]; MEMBER_COUNT]; MEMBER_COUNT]> =
        LazyLock::new(|| from_fn(|a| from_fn(|b| from_fn(|c| compute_basis([a, b, c])))));
    let [a, b, c] = members;
    let basis = (BASES.get(a)).and_then(|bases| *bases.get(b)?.get(c)?);
    basis.ok_or(ShamirError::Members(members))
}

fn compute_basis(members: [usize; QUORUM_SIZE]) -> Option<Basis> {
    let [a, b, c] = members.map(get_member_point);
    let inverse = ((a - b) * (b - c) * (c - a)).invert()?;
    Some([(b, c), (c, a), (a, b)].map(|(root, other_root)| {
        let scale = (other_root - root) * inverse;
        Polynomial([
            root * other_root * scale,
            -(root + other_root) * scale,
            scale,
        ])
    }))
}
