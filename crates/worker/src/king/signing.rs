//! A king's attempts to get one signature.

use bulwark_protocol::{
    GROUP_QUORUM,
    job::{Lease, Outcome, SignedResult},
    receipt::build_signing_input,
};
use bulwark_signing::{Commitment, KeyShare, SignatureShare, SigningSession};

use crate::{MemberSet, message::Signers, participant::Participant};

#[derive(Default)]
pub(super) struct Signing {
    signers: Option<Signers>,
    shares: Vec<(u8, Outcome, SignatureShare)>,
    /// The members that have let an attempt time out.
    stalled_signers: MemberSet,
}

impl Signing {
    /// Abandons the current attempt for a new one.
    pub(super) fn start_attempt(
        &mut self,
        commitments: [(u8, Commitment); GROUP_QUORUM],
    ) -> Signers {
        let attempt =
            (self.signers).map_or(Signers::PLANNED_ATTEMPT, |signers| signers.attempt) + 1;
        self.shares.clear();
        *self.signers.insert(Signers {
            attempt,
            commitments,
        })
    }

    /// Records the attempt that the planned peers have started, unless the king has started its own.
    pub(super) fn record_planned_attempt(&mut self, signers: Signers) {
        self.signers.get_or_insert(signers);
    }

    /// A share of the planned attempt can arrive before the king's own member has opened the last round.
    pub(super) fn record_share(
        &mut self,
        member: u8,
        attempt: u32,
        outcome: Outcome,
        share: SignatureShare,
    ) {
        let is_current =
            attempt == (self.signers).map_or(Signers::PLANNED_ATTEMPT, |signers| signers.attempt);
        if is_current && self.shares.iter().all(|entry| entry.0 != member) {
            self.shares.push((member, outcome, share));
        }
    }

    pub(super) fn record_timeout(&mut self) {
        let commitments = self.signers.iter().flat_map(|signers| signers.commitments);
        let signers: MemberSet = commitments.map(|entry| entry.0).collect();
        self.stalled_signers =
            self.stalled_signers | (signers - self.shares.iter().map(|entry| entry.0).collect());
    }

    /// Returns the first three `commitments` of `capable_members`. A signer that has stalled counts
    /// only if the others are too few, or have let the request for commitments time out too.
    pub(super) fn choose_signers(
        &self,
        commitments: &[(u8, Commitment)],
        capable_members: MemberSet,
        timeout_count: u32,
    ) -> Option<[(u8, Commitment); GROUP_QUORUM]> {
        let preferred_members = capable_members - self.stalled_signers;
        let members = if preferred_members.is_quorum() && timeout_count < 2 {
            preferred_members
        } else {
            capable_members
        };
        let mut chosen = commitments.iter().filter(|entry| members.contains(entry.0));
        Some([*chosen.next()?, *chosen.next()?, *chosen.next()?])
    }

    /// Returns the verified result once all signers have answered.
    pub(super) fn aggregate_shares(
        &mut self,
        lease: &Lease,
        participant: &mut Participant,
        key: &KeyShare,
    ) -> Option<SignedResult> {
        let signers = self.signers.filter(|_| self.shares.len() >= GROUP_QUORUM)?;
        let outcome = self.shares[0].1;
        let shares: Vec<_> = self
            .shares
            .drain(..)
            .map(|(member, _, share)| (member, share))
            .collect();
        let build_session = || {
            let message =
                build_signing_input(&lease.job.header, lease.group, lease.attempt, &outcome);
            SigningSession::new(key, message.as_bytes(), &signers.commitments, None)
        };
        let signature = (participant.take_signing_session(lease.token, outcome, &signers))
            .map_or_else(build_session, Ok)
            .and_then(|session| session.aggregate(key, &shares))
            .inspect_err(
                |error| tracing::warn!(token = %lease.token, %error, "signing will be repeated"),
            )
            .ok()?;
        Some(SignedResult {
            group: lease.group,
            attempt: lease.attempt,
            outcome,
            signature,
        })
    }
}
