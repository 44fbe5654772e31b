//! What the members of a plan send each other.

use std::fmt;

use bulwark_mpc::batch_proof::ProofValue;
use bulwark_types::GROUP_SIZE;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// One member's shares of the values that one round of one row opens.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundShares {
    /// The index in the batch.
    pub row_index: u8,
    /// The round of the row's circuit.
    pub round: u8,
    /// The result of [`bulwark_mpc::field::encode_elements`].
    pub shares: Bytes,
}

/// All that one member has new for one peer, in one lease. It may be lost, repeated or reordered.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundMessage {
    /// In the order of rows and rounds.
    pub rounds: Vec<RoundShares>,
    /// By index in the lease's inputs, the shares of the masked digits of the proofs that the peer checks.
    pub masked_digits: Vec<(u16, Bytes)>,
    /// By index in the lease's inputs, the public values of proofs.
    pub proof_values: Vec<(u16, ProofValue)>,
}

impl fmt::Debug for RoundMessage {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rounds = (self.rounds.iter()).map(|shares| (shares.row_index, shares.round));
        (formatter.debug_struct("RoundMessage"))
            .field("rounds", &Vec::from_iter(rounds))
            .field("masked_digit_count", &self.masked_digits.len())
            .field("proof_value_count", &self.proof_values.len())
            .finish()
    }
}

pub(super) fn list_members(member_mask: u8) -> impl Iterator<Item = u8> {
    (0..GROUP_SIZE as u8).filter(move |member| member_mask >> member & 1 == 1)
}

/// The next message for each member.
#[derive(Default)]
pub(super) struct Outbox([RoundMessage; GROUP_SIZE]);

impl Outbox {
    pub(super) fn get_message(&mut self, member: u8) -> &mut RoundMessage {
        &mut self.0[usize::from(member)]
    }

    pub(super) fn into_messages(self) -> Vec<(u8, RoundMessage)> {
        ((0..).zip(self.0))
            .filter(|(_, message)| *message != RoundMessage::default())
            .collect()
    }
}

/// The peers' encoded shares of one opening, by member.
#[derive(Default)]
pub(super) struct PeerShares([Option<Bytes>; GROUP_SIZE]);

impl PeerShares {
    pub(super) fn insert(&mut self, peer: u8, shares: Bytes) {
        self.0[usize::from(peer)] = Some(shares);
    }

    /// Returns the first result of `open` for the shares of two peers, so one malformed entry blocks nothing.
    pub(super) fn open_with<T>(
        &self,
        mut open: impl FnMut([(usize, &[u8]); 2]) -> Option<T>,
    ) -> Option<T> {
        let mut entries = (self.0.iter().enumerate())
            .filter_map(|(member, shares)| Some((member, shares.as_deref()?)));
        loop {
            let first = entries.next()?;
            if let Some(result) = entries.clone().find_map(|second| open([first, second])) {
                return Some(result);
            }
        }
    }
}
