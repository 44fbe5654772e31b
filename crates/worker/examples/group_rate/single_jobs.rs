//! The ledger's part in leases of single jobs, for comparison.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_ledger::{
    command::Command,
    state::{LeaseCursors, LoggedJob},
};
use bulwark_messages::ledger_api::{GroupRequest, GroupResponse};
use bulwark_transport::Responder;
use bulwark_types::{
    ids::{Digest, FencingToken, WorkerId},
    job::{InputLocation, Job},
};

use crate::ledger::Ledger;

#[derive(Default)]
pub struct SingleJobs {
    inputs: BTreeMap<Digest, Arc<Job>>,
    cursors: LeaseCursors,
    /// Each waiting poll with its `after_token`, its `wait_ms` and its arrival time.
    polls: Vec<(WorkerId, Responder, FencingToken, u32, Duration)>,
}

impl SingleJobs {
    /// Stores the inputs of `job`, and returns the command that submits it.
    pub fn build_command(&mut self, ledger: &Ledger<Responder>, job: Job) -> Command {
        let manifest = job.build_manifest();
        let inputs = InputLocation {
            digest: manifest.compute_digest(),
            holder_mask: 0b111,
        };
        let mut submission = ledger.log.build_submission(job.clone());
        submission.job = LoggedJob::new(&manifest, Some(inputs)).into();
        self.inputs.insert(inputs.digest, job.into());
        Command::Submit(submission)
    }

    pub fn handle_request(
        &mut self,
        ledger: &mut Ledger<Responder>,
        now: Duration,
        worker: WorkerId,
        call: Responder,
        request: GroupRequest,
    ) {
        match request {
            GroupRequest::PollLeases {
                after_token,
                wait_ms,
                ..
            } => self.polls.push((worker, call, after_token, wait_ms, now)),
            GroupRequest::FetchInputs(InputLocation { digest, .. }) => {
                let response = GroupResponse::Inputs(digest, self.inputs[&digest].clone());
                ledger.responses.push((worker, call, response));
            }
            request => ledger.handle_request(now, worker, call, request),
        }
    }

    pub fn answer_polls(&mut self, ledger: &mut Ledger<Responder>, now: Duration) {
        for (worker, call, after_token, wait_ms, start_time) in std::mem::take(&mut self.polls) {
            let polled =
                (self.cursors).take_leases(&ledger.log.state, worker.group, after_token, wait_ms);
            if polled.leases.is_empty() && now < start_time + Duration::from_millis(wait_ms.into())
            {
                (self.polls).push((worker, call, after_token, wait_ms, start_time));
            } else {
                (ledger.responses).push((worker, call, GroupResponse::Leases(polled)));
            }
        }
    }
}
