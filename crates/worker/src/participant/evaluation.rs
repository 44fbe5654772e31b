//! A member's evaluation of one lease, which accepts one polynomial and one transcript.

use bulwark_mpc::{Evaluator, field, shamir::Polynomial};
use bulwark_protocol::{
    ids::Digest,
    job::{FailureReason, Outcome},
};

use crate::message::{Abstention, FirstShares, Opening, Transcript};

pub(super) struct Evaluation {
    pub(super) evaluator: Evaluator,
    pub(super) round_count: usize,
    pub(super) first_shares: FirstShares,
    pub(super) mask_commitment: Digest,
    pub(super) polynomial: Option<Polynomial>,
}

impl Evaluation {
    pub(super) fn is_last_round(&self, round: usize) -> bool {
        round + 1 == self.round_count
    }

    /// Applies the new openings, compares the repeated ones, and returns the round after them.
    pub(super) fn apply_transcript(
        &mut self,
        member: u8,
        transcript: Transcript,
    ) -> Result<usize, Abstention> {
        let polynomial = *self.polynomial.get_or_insert(transcript.polynomial);
        if polynomial != transcript.polynomial
            || polynomial.get_share(member.into()) != self.first_shares.consistency_share
        {
            return Err(Abstention::InvalidInput);
        }
        let mut round = usize::from(transcript.first_round);
        for opening in transcript.openings {
            self.apply_opening(member, round, opening).ok_or_else(|| {
                tracing::error!(
                    round,
                    "refused an opening that contradicts this member's transcript or shares"
                );
                Abstention::ContradictoryTranscript
            })?;
            round += 1;
        }
        Ok(round)
    }

    fn apply_opening(&mut self, member: u8, round: usize, opening: Opening) -> Option<()> {
        if round > self.evaluator.get_round() || round >= self.round_count {
            return None;
        }
        let values = match (opening, self.evaluator.is_output_round(round)) {
            (Opening::Values(bytes), false) => field::decode_elements(&bytes).ok()?,
            (Opening::Polynomials(polynomials), true) => {
                let shares = polynomials
                    .iter()
                    .map(|polynomial| polynomial.get_share(member.into()));
                shares
                    .eq(self.evaluator.get_shares(round).ok()?)
                    .then(|| polynomials.iter().map(Polynomial::get_secret).collect())?
            }
            _ => return None,
        };
        match self.evaluator.get_openings().get(round) {
            Some(accepted_values) => (*accepted_values == values).then_some(()),
            None => self.evaluator.apply_opening(values).ok(),
        }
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
