//! Combines three members' shares of one round.

use bulwark_mpc::{
    field,
    shamir::{self, Polynomial},
};
use bulwark_protocol::GROUP_QUORUM;

use crate::message::{Opening, RoundShares};

impl Opening {
    /// Opens a round from `(member, shares)` pairs. Returns `None` if the shares are malformed.
    pub(crate) fn from_shares(entries: [(u8, &RoundShares); GROUP_QUORUM]) -> Option<Self> {
        let [first, second, third] = entries.map(|(member, shares)| {
            Some((
                usize::from(member),
                field::decode_elements(&shares.shares).ok()?,
            ))
        });
        let columns = [first?, second?, third?];
        let columns = columns
            .each_ref()
            .map(|(member, shares)| (*member, shares.as_slice()));
        let values = shamir::reconstruct(columns).ok()?;
        if !entries[0].1.is_output {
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
