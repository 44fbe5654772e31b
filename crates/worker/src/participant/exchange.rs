//! Rounds that the three active members open for themselves, in one hop instead of two.
//!
//! An opening becomes the step that the king would have sent, so the same guards apply to both.

use std::collections::BTreeMap;

use crate::{
    MemberSet,
    message::{Opening, RoundShares, Step, Transcript},
};

/// More rounds than any circuit has. Shares of later rounds are dropped.
const MAX_ROUND_COUNT: u8 = 16;

/// The round that this member waits to open.
pub(super) struct OpenRound {
    pub(super) king: u8,
    pub(super) peers: MemberSet,
    pub(super) own_shares: RoundShares,
}

#[derive(Default)]
pub(super) struct Exchange {
    pub(super) round: Option<OpenRound>,
    /// By round and member. They can arrive before the king's step.
    peer_shares: BTreeMap<(u8, u8), RoundShares>,
}

impl Exchange {
    pub(super) fn insert_shares(&mut self, member: u8, shares: RoundShares) {
        if shares.round < MAX_ROUND_COUNT {
            self.peer_shares.insert((shares.round, member), shares);
        }
    }

    /// Opens the round once two peers have sent shares under this member's polynomial, and returns
    /// the king with the step that follows.
    pub(super) fn open_round(&mut self, own_member: u8) -> Option<(u8, Step)> {
        let OpenRound {
            king,
            peers,
            ref own_shares,
        } = *self.round.as_ref()?;
        let RoundShares {
            polynomial, round, ..
        } = *own_shares;
        let mut entries = (self.peer_shares.range((round, 0)..=(round, u8::MAX)))
            .filter(|(_, shares)| shares.polynomial == polynomial)
            .map(|(&(_, member), shares)| (member, shares));
        let opening =
            Opening::from_shares([(own_member, own_shares), entries.next()?, entries.next()?])?;
        self.peer_shares.retain(|key, _| key.0 != round);
        let transcript = Transcript {
            polynomial,
            first_round: round,
            openings: vec![opening],
        };
        Some((
            king,
            Step {
                transcript: Some(transcript),
                signers: None,
                peers: Some(peers),
            },
        ))
    }
}
