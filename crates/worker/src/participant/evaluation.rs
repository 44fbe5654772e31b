//! A member's evaluation of one lease. It opens each round once, from its own shares and two peers'.
//!
//! Two different openings of one round would reveal a mask. Any three members open the same values if
//! their input shares lie on one polynomial. Unless the inputs' form guarantees that, a member first
//! accepts one consistency polynomial, and uses only the shares of peers that accepted the same.

use std::collections::BTreeMap;

use bulwark_mpc::{
    Evaluator, field,
    field::Fp,
    shamir::{self, Polynomial},
};
use bulwark_types::{
    ids::Digest,
    job::{FailureReason, Outcome},
};
use bytes::Bytes;

use crate::message::PeerShares;

/// More rounds than any circuit has. Shares of later rounds are dropped.
const MAX_ROUND_COUNT: usize = 16;

/// What the other members have sent, under any plan. It can arrive before the lease.
#[derive(Default)]
pub(super) struct Inbox {
    /// By member.
    consistency_shares: BTreeMap<u8, Fp>,
    /// By member, the polynomial that it has accepted.
    polynomials: BTreeMap<u8, Polynomial>,
    /// By round and member.
    shares: BTreeMap<(usize, u8), Bytes>,
}

impl Inbox {
    pub(super) fn insert_shares(&mut self, member: u8, message: PeerShares) {
        (self.consistency_shares).extend(message.consistency_share.map(|share| (member, share)));
        (self.polynomials).extend(message.polynomial.map(|polynomial| (member, polynomial)));
        let rounds = message.first_round.into()..MAX_ROUND_COUNT;
        (self.shares).extend(rounds.map(|round| (round, member)).zip(message.rounds));
    }
}

pub(super) struct Evaluation {
    evaluator: Evaluator,
    mask_commitment: Digest,
    /// `None` if the inputs are consistent by construction.
    pub(super) consistency_share: Option<Fp>,
    pub(super) polynomial: Option<Polynomial>,
    /// This member's encoded shares of the opened rounds and of the current one.
    pub(super) own_shares: Vec<Bytes>,
}

impl Evaluation {
    pub(super) fn new(evaluator: Evaluator, mask_commitment: Digest, is_consistent: bool) -> Self {
        Self {
            consistency_share: (!is_consistent).then(|| evaluator.get_consistency_share()),
            evaluator,
            mask_commitment,
            polynomial: None,
            own_shares: Vec::new(),
        }
    }

    /// Opens every round for which `inbox` has enough shares.
    pub(super) fn open_rounds(&mut self, own_member: u8, inbox: &mut Inbox) {
        if let (Some(own_share), None) = (self.consistency_share, self.polynomial) {
            let shares = Vec::from_iter(&inbox.consistency_shares);
            let [first, second, ..] = shares[..] else {
                return;
            };
            let points = [(&own_member, &own_share), first, second];
            let points = points.map(|(&member, &share)| (member.into(), share));
            let Ok(polynomial) = Polynomial::interpolate(points) else {
                return;
            };
            self.polynomial = Some(polynomial);
        }
        while self.open_round(own_member, inbox).is_some() {}
        (inbox.shares).retain(|key, _| key.0 >= self.evaluator.get_round());
    }

    fn open_round(&mut self, own_member: u8, inbox: &Inbox) -> Option<()> {
        let round = self.evaluator.get_round();
        if round == self.own_shares.len() {
            let shares = self.evaluator.get_shares(round).ok()?;
            self.own_shares.push(field::encode_elements(&shares));
        }
        let mut peer_shares = (inbox.shares.range((round, 0)..(round + 1, 0)))
            .map(|(&(_, member), shares)| (member, shares))
            .filter(|(member, _)| inbox.polynomials.get(member) == self.polynomial.as_ref());
        let own_shares = (own_member, &self.own_shares[round]);
        let [first, second, third] = [own_shares, peer_shares.next()?, peer_shares.next()?]
            .map(|(member, shares)| Some((member.into(), field::decode_elements(shares).ok()?)));
        let columns = [first?, second?, third?];
        let columns = (columns.each_ref()).map(|(member, shares)| (*member, shares.as_slice()));
        let values = shamir::reconstruct(columns).ok()?;
        self.evaluator.apply_opening(values).ok()
    }

    /// Returns whether a peer has accepted another polynomial, which proves the inputs inconsistent.
    pub(super) fn is_contradicted(&self, inbox: &Inbox) -> bool {
        (self.polynomial).is_some_and(|own| inbox.polynomials.values().any(|other| *other != own))
    }

    pub(super) fn get_outcome(&self) -> Option<Outcome> {
        Some(match self.evaluator.get_outcome()? {
            bulwark_mpc::Outcome::Invalid => Outcome::Failed(FailureReason::InputOutOfRange),
            bulwark_mpc::Outcome::Valid(outputs) => Outcome::Succeeded {
                masked_verdict: outputs.first()?.value(),
                mask_commitment: self.mask_commitment,
            },
        })
    }
}
