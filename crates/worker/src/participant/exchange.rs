//! Steps that the three active members derive for themselves, in one hop instead of two.
//!
//! Each is the step that the king would have sent, so the same guards apply to both.

use std::collections::BTreeMap;

use bulwark_mpc::shamir::Polynomial;
use bulwark_protocol::GROUP_QUORUM;

use crate::{
    MemberSet,
    message::{FirstShares, Opening, Plan, RoundShares, Signers, Step, Transcript},
};

/// More rounds than any circuit has. Shares of later rounds are dropped.
const MAX_ROUND_COUNT: u8 = 16;

/// The round that this member waits to open.
pub(super) struct OpenRound {
    pub(super) king: u8,
    pub(super) peers: MemberSet,
    pub(super) own_shares: RoundShares,
}

/// The shares of the other members. They can arrive before the lease and before the king's step.
#[derive(Default)]
pub(super) struct Exchange {
    pub(super) round: Option<OpenRound>,
    /// By member.
    first_shares: BTreeMap<u8, FirstShares>,
    /// By round and member.
    peer_shares: BTreeMap<(u8, u8), RoundShares>,
}

impl Exchange {
    pub(super) fn insert_first_shares(&mut self, member: u8, shares: FirstShares) {
        self.first_shares.insert(member, shares);
    }

    pub(super) fn insert_shares(&mut self, member: u8, shares: RoundShares) {
        if shares.round < MAX_ROUND_COUNT {
            self.peer_shares.insert((shares.round, member), shares);
        }
    }

    /// Returns the king's first step under `plan`, once the members' first shares determine it.
    ///
    /// As with the king, it opens round 0 only if all five consistency shares lie on one polynomial.
    pub(super) fn derive_first_step(&self, plan: Plan) -> Option<Step> {
        let mut entries = (plan.peers.iter())
            .filter_map(|member| Some((member, self.first_shares.get(&member)?)));
        let entries = [entries.next()?, entries.next()?, entries.next()?];
        let points = entries.map(|(member, shares)| (member.into(), shares.consistency_share));
        let polynomial = Polynomial::interpolate(points).ok()?;
        let mut openings = Vec::new();
        if plan.has_all_holders {
            let consistent_members = MemberSet::ALL.filter(|member| {
                (self.first_shares.get(&member)).map(|shares| shares.consistency_share)
                    == Some(polynomial.get_share(member.into()))
            });
            if consistent_members != MemberSet::ALL {
                return None;
            }
            let columns = entries.map(|(member, shares)| (member, &shares.shares));
            openings.push(Opening::from_shares(columns, false)?);
        }
        Some(Step {
            transcript: Some(Transcript {
                polynomial,
                first_round: 0,
                openings,
            }),
            signers: None,
            peers: Some(plan.peers),
        })
    }

    /// Opens the round once both peers have sent shares under this member's polynomial, and returns
    /// the king with the step that follows. After the last round, that step signs.
    pub(super) fn open_round(&mut self, own_member: u8) -> Option<(u8, Step)> {
        let OpenRound {
            king,
            peers,
            ref own_shares,
        } = *self.round.as_ref()?;
        let RoundShares {
            polynomial,
            round,
            is_output,
            ..
        } = *own_shares;
        let mut entries = peers.iter().filter_map(|member| {
            let shares = match member == own_member {
                true => own_shares,
                false => self.peer_shares.get(&(round, member))?,
            };
            (shares.polynomial == polynomial).then_some((member, shares))
        });
        let entries: [_; GROUP_QUORUM] = [entries.next()?, entries.next()?, entries.next()?];
        let columns = entries.map(|(member, shares)| (member, &shares.shares));
        let opening = Opening::from_shares(columns, is_output)?;
        let signers = RoundShares::list_commitments(entries).map(|commitments| Signers {
            attempt: Signers::PLANNED_ATTEMPT,
            commitments,
        });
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
                signers,
                peers: Some(peers),
            },
        ))
    }
}
