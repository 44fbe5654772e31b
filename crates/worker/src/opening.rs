//! Combines three members' shares of one round.

use bulwark_mpc::{
    field,
    shamir::{self, Polynomial},
};
use bulwark_protocol::GROUP_QUORUM;
use bulwark_signing::Commitment;
use bytes::Bytes;

use crate::message::{Opening, RoundShares};

impl RoundShares {
    /// Returns the commitments of `entries`, which only the shares of the last round have.
    pub(crate) fn list_commitments(
        entries: [(u8, &Self); GROUP_QUORUM],
    ) -> Option<[(u8, Commitment); GROUP_QUORUM]> {
        let [first, second, third] =
            entries.map(|(member, shares)| Some((member, shares.commitment?)));
        Some([first?, second?, third?])
    }
}

impl Opening {
    /// Opens a round from `(member, encoded shares)` pairs. Returns `None` if the shares are malformed.
    pub(crate) fn from_shares(
        entries: [(u8, &Bytes); GROUP_QUORUM],
        is_output: bool,
    ) -> Option<Self> {
        let [first, second, third] = entries.map(|(member, shares)| {
            Some((usize::from(member), field::decode_elements(shares).ok()?))
        });
        let columns = [first?, second?, third?];
        let columns = columns
            .each_ref()
            .map(|(member, shares)| (*member, shares.as_slice()));
        let values = shamir::reconstruct(columns).ok()?;
        if !is_output {
            return Some(Self::Values(field::encode_elements(&values)));
        }
        let interpolate = |index: usize| {
            Polynomial::interpolate(columns.map(|(member, shares)| (member, shares[index]))).ok()
        };
        (0..values.len())
            .map(interpolate)
            .collect::<Option<_>>()
            .map(Self::Polynomials)
    }
}
