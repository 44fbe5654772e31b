//! The exchange of one row's shares. Each round is opened once, from this member's shares and any two peers'.

use bulwark_mpc::{
    Evaluator,
    circuit::OpeningKind,
    field::{Fp, encode_elements},
    shamir,
};
use bulwark_types::GROUP_SIZE;
use bytes::Bytes;

use super::message::{Outbox, PeerShares, RoundShares, list_members};

/// More rounds than any circuit has. Shares of later rounds are dropped.
const MAX_ROUND_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Rounds {
    /// The other members of all plans so far.
    peer_mask: u8,
    /// By member.
    sent_round_counts: [usize; GROUP_SIZE],
    /// This member's encoded shares of the opened rounds and of the current one.
    own_shares: Vec<Bytes>,
    /// The last of `own_shares`, decoded.
    current_shares: Vec<Fp>,
    /// By round.
    peer_shares: Vec<PeerShares>,
    /// Whether any of `own_shares` is of more than masked values.
    pub(super) has_revealing_share: bool,
}

impl Rounds {
    /// Joins a plan. All that was sent to its members is repeated, since any of it may have been lost.
    pub(super) fn add_peers(&mut self, peer_mask: u8) {
        self.peer_mask |= peer_mask;
        for peer in list_members(peer_mask) {
            self.sent_round_counts[usize::from(peer)] = 0;
        }
    }

    pub(super) fn has_plan(&self) -> bool {
        self.peer_mask != 0
    }

    pub(super) fn insert_shares(&mut self, peer: u8, round: usize, shares: Bytes) {
        if (self.own_shares.len().saturating_sub(1)..MAX_ROUND_COUNT).contains(&round) {
            let round_count = self.peer_shares.len().max(round + 1);
            self.peer_shares
                .resize_with(round_count, PeerShares::default);
            self.peer_shares[round].insert(peer, shares);
        }
    }

    /// Produces this member's shares of the current round, and opens it. Returns `None` if it must wait.
    pub(super) fn open_round(
        &mut self,
        member: u8,
        evaluator: &mut Evaluator,
        is_admitted: bool,
    ) -> Option<()> {
        let round = evaluator.get_round();
        if round == self.own_shares.len() {
            let is_masked = evaluator.get_circuit().get_opening_kind(round) == OpeningKind::Masked;
            if !is_masked && !is_admitted {
                return None;
            }
            self.current_shares = evaluator.get_shares(round).ok()?;
            self.own_shares.push(encode_elements(&self.current_shares));
            self.has_revealing_share |= !is_masked;
        }
        let own_shares = (member.into(), &self.current_shares[..]);
        let peer_shares = self.peer_shares.get_mut(round)?;
        let values = peer_shares.open_with(|peers| shamir::open_shares(own_shares, peers))?;
        *peer_shares = PeerShares::default();
        evaluator.apply_opening(values).ok()
    }

    pub(super) fn send_shares(&mut self, row_index: u8, outbox: &mut Outbox) {
        for peer in list_members(self.peer_mask) {
            let sent_count = &mut self.sent_round_counts[usize::from(peer)];
            let unsent_shares = (0..).zip(&self.own_shares).skip(*sent_count);
            let rounds = unsent_shares.map(|(round, shares)| RoundShares {
                row_index,
                round,
                shares: shares.clone(),
            });
            outbox.get_message(peer).rounds.extend(rounds);
            *sent_count = self.own_shares.len();
        }
    }
}
