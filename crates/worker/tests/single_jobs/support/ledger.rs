//! Serves the groups from the ledger's own state machine, without replication, disks or admission.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_ledger::{
    command::{Command, CommandResult},
    state::{Event, LeaseCursors, LoggedJob, Parameters},
    testing::TestLog,
};
use bulwark_messages::ledger_api::{
    GroupRecord, GroupRequest, GroupResponse, JobState, PolledLeases, ReleaseReason,
};
use bulwark_types::{
    ids::{Digest, GroupId, JobId, SeedTableId, WorkerId},
    job::{InputLocation, Job, SignedResult},
    wire::WIRE_VERSION,
};
use bulwark_worker::LedgerCall;

use super::WALL_ORIGIN;

pub struct Ledger {
    pub log: TestLog,
    /// Each with the time of its decision.
    pub results: BTreeMap<JobId, (SignedResult, Duration)>,
    pub releases: Vec<ReleaseReason>,
    pub report_count: u64,
    pub fetch_count: u64,
    pub responses: Vec<(WorkerId, LedgerCall, GroupResponse)>,
    /// A fetch of inputs that are not here gets no response.
    pub inputs: BTreeMap<Digest, Arc<Job>>,
    /// Returns whether the response to a poll is delivered.
    pub lease_filter: Box<dyn FnMut(&PolledLeases) -> bool>,
    cursors: LeaseCursors,
    /// Each waiting poll with its arrival time.
    polls: Vec<(WorkerId, LedgerCall, GroupRequest, Duration)>,
}

impl Ledger {
    pub fn new() -> Self {
        let mut log = TestLog {
            now: WALL_ORIGIN,
            ..TestLog::default()
        };
        // As on a leader, tokens follow the time, so a restored state repeats none.
        let parameters = Parameters {
            version: WIRE_VERSION,
            tokens_per_ms: 1024,
            ..Parameters::INITIAL
        };
        log.append_entry(0, &[Command::SetParameters(parameters)]);
        Self {
            log,
            results: BTreeMap::new(),
            releases: Vec::new(),
            report_count: 0,
            fetch_count: 0,
            responses: Vec::new(),
            inputs: BTreeMap::new(),
            lease_filter: Box::new(|_| true),
            cursors: LeaseCursors::default(),
            polls: Vec::new(),
        }
    }

    pub fn get_record(&self, group: GroupId) -> GroupRecord {
        self.log.state.build_group_record(group)
    }

    pub fn list_table_ids(&self) -> BTreeMap<GroupId, SeedTableId> {
        (self.log.state.list_group_statuses(self.log.now))
            .filter_map(|status| Some((status.group, status.health.seed_table_id?)))
            .collect()
    }

    pub fn count_leases(&self) -> u64 {
        self.log.state.get_totals().lease_count
    }

    pub fn append_entry(&mut self, now: Duration, commands: &[Command]) -> Option<CommandResult> {
        self.log.now = WALL_ORIGIN.add_ms(now.as_millis() as u64);
        let result = self.log.append_entry(0, commands).pop();
        for event in &self.log.events {
            if let Event::Terminal(entry) = event
                && let JobState::Completed { result, .. } = &entry.record.state
            {
                (self.results).insert(entry.record.header.job_id, (result.clone(), now));
            }
        }
        result
    }

    /// Logs `job` with `group` as its only candidate.
    pub fn submit_job(&mut self, now: Duration, group: GroupId, job: Job) {
        let mut manifest = job.build_manifest();
        let inputs = InputLocation {
            digest: manifest.compute_digest(),
            holder_mask: 0b111,
        };
        manifest.header.candidates = vec![group];
        let mut submission = self.log.build_submission(job.clone());
        submission.job = LoggedJob::new(&manifest, Some(inputs)).into();
        self.inputs.insert(inputs.digest, job.into());
        let result = self.append_entry(now, &[Command::Submit(submission)]);
        assert_eq!(result, Some(CommandResult::Admitted));
    }

    pub fn handle_request(
        &mut self,
        now: Duration,
        worker: WorkerId,
        call: LedgerCall,
        request: GroupRequest,
    ) {
        let group = worker.group;
        let command = match request {
            GroupRequest::PollLeases { .. } => {
                return self.polls.push((worker, call, request, now));
            }
            GroupRequest::GetGroup => {
                let response = GroupResponse::Group(self.get_record(group));
                return self.responses.push((worker, call, response));
            }
            GroupRequest::FetchInputs(inputs) => {
                self.fetch_count += 1;
                let response = (self.inputs.get(&inputs.digest)).map(|job| {
                    (
                        worker,
                        call,
                        GroupResponse::Inputs(inputs.digest, job.clone()),
                    )
                });
                return self.responses.extend(response);
            }
            GroupRequest::PollBatchLeases { .. } | GroupRequest::SubmitShares(_) => return,
            GroupRequest::RegisterKey(key) => Command::RegisterKey { group, key },
            GroupRequest::ClaimCoordinator {
                previous_term,
                incarnation,
            } => Command::ClaimCoordinator {
                worker,
                previous_term,
                incarnation,
            },
            GroupRequest::Report(report) => {
                self.report_count += 1;
                self.releases
                    .extend(report.releases.iter().map(|entry| entry.1));
                Command::Report { worker, report }
            }
        };
        let response = match self.append_entry(now, &[command]).unwrap() {
            CommandResult::Group(record) => GroupResponse::Group(*record),
            CommandResult::Reported {
                lost_tokens,
                live_rows,
            } => GroupResponse::Reported {
                lost_tokens,
                live_rows,
            },
            result => panic!("{result:?} is no response to a worker"),
        };
        self.responses.push((worker, call, response));
    }

    /// Appends the ticks that the state needs, and answers the polls that have leases or have timed out.
    pub fn handle_time(&mut self, now: Duration) {
        let time = WALL_ORIGIN.add_ms(now.as_millis() as u64);
        while (self.log.state.get_tick_time()).is_some_and(|tick_time| tick_time <= time) {
            self.append_entry(now, &[]);
        }
        let state = &self.log.state;
        self.polls
            .retain(|&(worker, call, ref request, start_time)| {
                let GroupRequest::PollLeases {
                    term,
                    after_token,
                    wait_ms,
                } = *request
                else {
                    unreachable!("only polls wait")
                };
                let response = if state.get_group_term(worker.group) == term {
                    let polled =
                        (self.cursors).take_leases(state, worker.group, after_token, wait_ms);
                    if polled.leases.is_empty()
                        && now < start_time + Duration::from_millis(wait_ms.into())
                    {
                        return true;
                    }
                    if !(self.lease_filter)(&polled) {
                        return false;
                    }
                    GroupResponse::Leases(polled)
                } else {
                    GroupResponse::Group(state.build_group_record(worker.group))
                };
                self.responses.push((worker, call, response));
                false
            });
    }
}
