//! A member's role as king, which opens the rounds of the leases that the coordinator assigns to it.

mod lease_run;
mod signing_queue;

use std::{collections::BTreeMap, sync::Arc};

use bulwark_protocol::{ids::FencingToken, job::Lease};
use bulwark_signing::{Commitment, KeyShare};

use self::{
    lease_run::{Environment, LeaseRun},
    signing_queue::SigningQueue,
};
use crate::{
    MemberSet, Message, WorkerConfig,
    adaptive_timeout::AdaptiveTimeout,
    context::Context,
    message::{Answer, Retention},
    participant::{MAX_SESSION_COUNT, Participant},
};

pub(crate) struct King {
    /// Assigned leases that have not started.
    new_leases: Vec<Arc<Lease>>,
    runs: BTreeMap<FencingToken, LeaseRun>,
    round_timeout: AdaptiveTimeout,
    signing_queue: SigningQueue,
}

impl King {
    pub(crate) fn new(config: &WorkerConfig) -> Self {
        Self {
            new_leases: Vec::new(),
            runs: BTreeMap::new(),
            signing_queue: SigningQueue::default(),
            round_timeout: AdaptiveTimeout::new(config.round_timeout_bounds.clone()),
        }
    }

    pub(crate) fn handle_assignment(&mut self, lease: Arc<Lease>) {
        if self.runs.len() + self.new_leases.len() < MAX_SESSION_COUNT {
            self.new_leases.push(lease);
        }
    }

    pub(crate) fn handle_answer(&mut self, member: u8, token: FencingToken, answer: Answer) {
        if let Some(run) = self.runs.get_mut(&token) {
            run.handle_answer(member, answer);
        }
    }

    pub(crate) fn handle_commitments(&mut self, member: u8, commitments: Vec<Commitment>) {
        self.signing_queue.add_commitments(member, commitments);
    }

    /// Abandons the leases that have ended.
    pub(crate) fn drop_runs(&mut self, retention: &Retention) {
        self.new_leases
            .retain(|lease| retention.is_live(lease.token));
        self.runs.retain(|&token, _| retention.is_live(token));
    }

    /// Abandons all leases, since a new coordinator assigns them again.
    pub(crate) fn drop_all_runs(&mut self) {
        self.new_leases.clear();
        self.runs.clear();
    }

    pub(crate) fn advance(
        &mut self,
        context: &mut Context,
        participant: &mut Participant,
        key: &KeyShare,
        live_members: MemberSet,
        coordinator: u8,
    ) {
        let mut environment = Environment {
            context,
            participant,
            round_timeout: &mut self.round_timeout,
            signing_queue: &mut self.signing_queue,
            key,
            live_members,
        };
        for lease in self.new_leases.drain(..) {
            self.runs
                .entry(lease.token)
                .or_insert_with(|| LeaseRun::start(&mut environment, lease));
        }
        self.runs.retain(|&token, run| {
            let Some(conclusion) = run.advance(&mut environment) else {
                return true;
            };
            environment
                .context
                .send_to_member(coordinator, Message::Conclusion(token, conclusion));
            false
        });
        let is_evaluating = self.runs.values().any(|run| !run.is_signing());
        self.signing_queue.flush_steps(context, is_evaluating);
        if !self.runs.is_empty() {
            self.signing_queue
                .request_commitments(context, live_members);
        }
    }
}
