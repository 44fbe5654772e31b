//! A king's signing across leases: commitments fetched ahead, and requests that share a message.

use std::{collections::VecDeque, time::Duration};

use bulwark_protocol::{GROUP_SIZE, ids::FencingToken};
use bulwark_signing::Commitment;

use crate::{
    MemberSet, Message,
    context::Context,
    message::{COMMITMENT_BATCH_COUNT, Step},
};

/// The longest time for which a request to sign waits for those of other leases.
pub(super) const MAX_BATCH_DELAY: Duration = Duration::from_millis(10);
/// The number of requests to one member that are sent without further delay.
const MAX_BATCH_STEP_COUNT: usize = 8;
/// The time after which a request for commitments is repeated.
const REFILL_TIMEOUT: Duration = Duration::from_millis(250);

#[derive(Default)]
struct Signer {
    commitments: VecDeque<Commitment>,
    next_refill_time: Duration,
    steps: Vec<(FencingToken, Step)>,
}

#[derive(Default)]
pub(super) struct SigningQueue {
    signers: [Signer; GROUP_SIZE],
    flush_time: Option<Duration>,
}

impl SigningQueue {
    pub(super) fn add_commitments(&mut self, member: u8, commitments: Vec<Commitment>) {
        let signer = &mut self.signers[usize::from(member)];
        if signer.commitments.len() <= COMMITMENT_BATCH_COUNT {
            signer
                .commitments
                .extend(commitments.into_iter().take(COMMITMENT_BATCH_COUNT));
        }
        signer.next_refill_time = Duration::ZERO;
    }

    /// Drops the commitments of `members`, which may have restarted and lost the nonces.
    pub(super) fn drop_commitments(&mut self, members: MemberSet) {
        for member in members.iter() {
            self.signers[usize::from(member)].commitments.clear();
        }
    }

    /// Removes one commitment of each of `members`, if all have one.
    pub(super) fn take_commitments(&mut self, members: MemberSet) -> Option<Vec<(u8, Commitment)>> {
        let commitments = members
            .iter()
            .map(|member| {
                Some((
                    member,
                    *self.signers[usize::from(member)].commitments.front()?,
                ))
            })
            .collect::<Option<_>>()?;
        for member in members.iter() {
            self.signers[usize::from(member)].commitments.pop_front();
        }
        Some(commitments)
    }

    /// Asks those of `members` for commitments of which at most half a batch is left.
    pub(super) fn request_commitments(&mut self, context: &mut Context, members: MemberSet) {
        for member in members.iter() {
            let signer = &mut self.signers[usize::from(member)];
            if signer.commitments.len() <= COMMITMENT_BATCH_COUNT / 2
                && context.get_now() >= signer.next_refill_time
            {
                signer.next_refill_time = context.get_now() + REFILL_TIMEOUT;
                context.send_to_member(member, Message::CommitmentRequest);
            }
        }
    }

    pub(super) fn push_step(&mut self, now: Duration, member: u8, token: FencingToken, step: Step) {
        self.flush_time.get_or_insert(now + MAX_BATCH_DELAY);
        self.signers[usize::from(member)].steps.push((token, step));
    }

    /// Sends the requests if they are due, or if no other lease `is_evaluating` and could join them.
    pub(super) fn flush_steps(&mut self, context: &mut Context, is_evaluating: bool) {
        let Some(flush_time) = self.flush_time else {
            return;
        };
        let is_full = |signer: &Signer| signer.steps.len() >= MAX_BATCH_STEP_COUNT;
        if is_evaluating
            && !self.signers.iter().any(is_full)
            && !context.clock.check_timer(flush_time)
        {
            return;
        }
        self.flush_time = None;
        for (member, signer) in (0..).zip(&mut self.signers) {
            if !signer.steps.is_empty() {
                context.send_to_member(member, Message::Steps(std::mem::take(&mut signer.steps)));
            }
        }
    }
}
