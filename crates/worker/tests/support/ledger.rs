//! Serves the groups from the ledger's own state machine, without replication, disks or admission.

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::Duration,
};

use bulwark_ledger::{
    command::{Command, CommandResult, LeaseCommand},
    state::{
        Event, LeaseAssigner, LeaseCursors, LeaseRequest, LeaseSettings, Parameters, ReadyRow,
        RowRefusal, ShareCollector,
    },
    testing::TestLog,
};
use bulwark_messages::{
    batch_api::MemberMessage,
    lease_api::RowRelease,
    ledger_api::{GroupRecord, GroupRequest, GroupResponse, JobState, PolledLeases, ReleaseReason},
};
use bulwark_types::{
    batch::{BatchInput, BatchLease, HashedInput, RowSet},
    ids::{Digest, GroupId, JobId, NodeId, ReplicaId, SeedTableId, ShardId, WorkerId},
    job::{JobHeader, SignedResult},
    time::Timestamp,
    wire::WIRE_VERSION,
};
use bulwark_worker::{MemberSet, message::LeaseId};

pub const LEADER: NodeId = NodeId::Ledger(ReplicaId {
    shard: ShardId(0),
    replica: 0,
});

/// Sealed rows. The ledger replaces the lease's token, blocks, challenge and members.
#[derive(Clone)]
pub struct Batch {
    pub lease: BatchLease,
    /// For each of the lease's references.
    pub inputs: Vec<HashedInput>,
}

impl Batch {
    pub fn replace_input(&mut self, index: usize, input: HashedInput) {
        self.lease.inputs[index].digest = input.get_digest();
        self.inputs[index] = input;
    }

    /// Has the bank of input `index` change its bytes before it sends it and votes.
    pub fn alter_input(&mut self, index: usize, alter_bytes: impl FnOnce(&mut Vec<u8>)) {
        let mut bytes = self.inputs[index].get_input().0.to_vec();
        alter_bytes(&mut bytes);
        self.replace_input(index, HashedInput::new(BatchInput(bytes.into())));
    }
}

/// `C` identifies a call.
pub struct Ledger<C> {
    pub log: TestLog,
    /// Each with the time of its decision, and its job's final header.
    pub results: BTreeMap<JobId, (SignedResult, Duration, JobHeader)>,
    pub releases: Vec<RowRelease>,
    pub report_count: u64,
    /// The results that coordinators have reported.
    pub completion_count: usize,
    pub responses: Vec<(WorkerId, C, GroupResponse)>,
    /// Each with its sender and its recipient.
    pub member_messages: Vec<(NodeId, WorkerId, MemberMessage)>,
    /// The batches that wait for stock.
    pub queued_batches: Vec<Batch>,
    /// Whether some rows of a batch start before the group has stock for all.
    pub splits_batches: bool,
    /// The time from a lease's `Start` to its commit.
    pub commit_delay: Duration,
    /// Each with the time of its commit.
    pub proposals: VecDeque<(Duration, LeaseCommand)>,
    /// By lease digest.
    pub admitted_rows: BTreeMap<Digest, RowSet>,
    pub newest_lease: Option<Arc<BatchLease>>,
    /// Replaces the coordinator's suggestions.
    pub first_members: Option<MemberSet>,
    /// Returns whether the response to a poll is delivered.
    pub lease_filter: LeaseFilter,
    origin: Timestamp,
    assigner: LeaseAssigner,
    shares: ShareCollector,
    cursors: LeaseCursors,
    batch_count: usize,
    /// Each waiting poll with its arrival time.
    polls: Vec<(WorkerId, C, GroupRequest, Duration)>,
}

pub type LeaseFilter = Box<dyn FnMut(&PolledLeases) -> bool>;

impl<C> Ledger<C> {
    /// Ledger time is `origin` plus each method's `now`.
    pub fn new(origin: Timestamp) -> Self {
        let mut log = TestLog {
            now: origin,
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
            completion_count: 0,
            responses: Vec::new(),
            member_messages: Vec::new(),
            queued_batches: Vec::new(),
            splits_batches: true,
            commit_delay: Duration::ZERO,
            proposals: VecDeque::new(),
            admitted_rows: BTreeMap::new(),
            newest_lease: None,
            first_members: None,
            lease_filter: Box::new(|_| true),
            origin,
            assigner: LeaseAssigner::default(),
            shares: ShareCollector::default(),
            cursors: LeaseCursors::default(),
            batch_count: 0,
            polls: Vec::new(),
        }
    }

    /// Replaces the leader with one that has `log`.
    pub fn restore_log(&mut self, log: TestLog) {
        (self.log, self.assigner) = (log, LeaseAssigner::default());
        self.proposals.clear();
        self.queued_batches.clear();
    }

    pub fn get_record(&self, group: GroupId) -> GroupRecord {
        self.log.state.build_group_record(group)
    }

    pub fn list_table_ids(&self) -> BTreeMap<GroupId, SeedTableId> {
        (self.log.state.list_group_statuses(self.log.now))
            .filter_map(|status| Some((status.group, status.health.seed_table_id?)))
            .collect()
    }

    pub fn list_release_reasons(&self) -> Vec<ReleaseReason> {
        self.releases.iter().map(|release| release.reason).collect()
    }

    /// Counts each leased row.
    pub fn count_leases(&self) -> u64 {
        self.log.state.get_totals().lease_count
    }

    fn get_time(&self, now: Duration) -> Timestamp {
        self.origin.add_ms(now.as_millis() as u64)
    }

    pub fn append_entry(&mut self, now: Duration, commands: &[Command]) -> Option<CommandResult> {
        self.log.now = self.get_time(now);
        let result = self.log.append_entry(0, commands).pop();
        for event in &self.log.events {
            if let Event::Terminal(entry) = event
                && let JobState::Completed { result, .. } = &entry.record.state
            {
                let header = entry.record.header.clone();
                (self.results).insert(header.job_id, (result.clone(), now, header));
            }
        }
        result
    }

    fn send_to_members(&mut self, sender: NodeId, lease: &BatchLease, message: MemberMessage) {
        for member in MemberSet::from_mask(lease.member_mask).iter() {
            let group = lease.header.group;
            (self.member_messages).push((sender, WorkerId { group, member }, message.clone()));
        }
    }

    /// Starts the rows of `batch` for which its group has stock, and queues the others.
    pub fn propose_batch(&mut self, now: Duration, mut batch: Batch) {
        let (state, time, lease) = (&self.log.state, self.get_time(now), &mut batch.lease);
        let min_row_count = if self.splits_batches {
            1
        } else {
            lease.rows.len()
        };
        let min_block_count = lease.header.policies[0].block_count * min_row_count as u64;
        let Some(capacity) =
            (self.assigner.list_capacities(state, time).into_iter()).find(|capacity| {
                capacity.group == lease.header.group
                    && capacity.is_available
                    && capacity.stock_block_count >= min_block_count
            })
        else {
            if lease.header.rows.iter().any(|row| row.deadline > time) {
                self.queued_batches.push(batch);
            }
            return;
        };
        self.batch_count += 1;
        let suggested_mask = capacity.member_masks[self.batch_count % capacity.member_masks.len()];
        lease.member_mask = self
            .first_members
            .map_or(suggested_mask, MemberSet::to_mask);
        let build_row = |row_index| ReadyRow {
            row_index,
            application: lease.applications[row_index],
            new_job: self.log.build_new_job(&lease.header.rows[row_index]),
        };
        let request = LeaseRequest {
            header: lease.header.clone(),
            member_mask: lease.member_mask,
            inputs: lease.inputs.iter().map(|&input| (input, None)).collect(),
            rows: lease.rows.iter().map(build_row).collect(),
        };
        let settings = LeaseSettings {
            now: time,
            report_time: time,
            fee_cents: 1,
            clock_skew_bound_ms: 100,
            seed: [1; 32],
        };
        let assignment = self.assigner.assign_leases(state, request, settings);
        let inputs = lease.inputs.iter().zip(&batch.inputs);
        for (reference, input) in inputs.filter(|_| !assignment.proposals.is_empty()) {
            let (lifetime_ms, input) = (3000, input.get_input().clone());
            self.send_to_members(
                NodeId::Agent(reference.agent),
                lease,
                MemberMessage::Input { lifetime_ms, input },
            );
        }
        for proposal in assignment.proposals {
            let (lease, admitted_rows) = (proposal.command.lease.clone(), None);
            self.newest_lease = Some(lease.clone());
            self.send_to_members(
                LEADER,
                &proposal.command.lease,
                MemberMessage::Start {
                    lease,
                    admitted_rows,
                },
            );
            (self.proposals).push_back((now + self.commit_delay, proposal.command));
        }
        lease.rows = (assignment.refusals.into_iter())
            .filter_map(|(row_index, refusal)| {
                (refusal == RowRefusal::NoStock).then_some(row_index)
            })
            .collect();
        if !lease.rows.is_empty() {
            self.queued_batches.push(batch);
        }
        self.commit_proposals(now);
    }

    fn commit_proposals(&mut self, now: Duration) {
        while let Some((_, command)) = self.proposals.pop_front_if(|entry| entry.0 <= now) {
            let lease = command.lease.clone();
            let Some(CommandResult::Granted(results)) =
                self.append_entry(now, &[Command::GrantLease(command)])
            else {
                panic!("GrantLease has another result");
            };
            let admitted_rows = (lease.rows.iter().zip(results))
                .filter_map(|(row_index, result)| result.is_ok().then_some(row_index))
                .collect();
            let LeaseId { token, digest } = LeaseId::new(&lease);
            self.admitted_rows.insert(digest, admitted_rows);
            self.send_to_members(
                LEADER,
                &lease,
                MemberMessage::Commit {
                    token,
                    lease_digest: digest,
                    admitted_rows,
                },
            );
        }
    }

    pub fn handle_request(
        &mut self,
        now: Duration,
        worker: WorkerId,
        call: C,
        request: GroupRequest,
    ) {
        let group = worker.group;
        let command = match request {
            GroupRequest::PollBatchLeases { .. } => {
                return self.polls.push((worker, call, request, now));
            }
            GroupRequest::GetGroup => {
                let response = GroupResponse::Group(self.get_record(group));
                return self.responses.push((worker, call, response));
            }
            GroupRequest::SubmitShares(shares) => {
                let completions = self.shares.add_shares(&self.log.state, worker, shares);
                self.append_entry(now, &[Command::CompleteRows { group, completions }]);
                return (self.responses).push((worker, call, GroupResponse::SharesReceived));
            }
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
                self.completion_count += report.batches.completions.len();
                for release in &report.batches.releases {
                    if !self.releases.contains(release) {
                        self.releases.push(*release);
                    }
                }
                Command::Report {
                    worker,
                    report: report.into(),
                }
            }
        };
        let response = match self.append_entry(now, &[command]) {
            Some(CommandResult::Group(record)) => GroupResponse::Group(*record),
            Some(CommandResult::Reported { live_rows }) => GroupResponse::Reported { live_rows },
            result => panic!("{result:?} is no response to a worker"),
        };
        self.responses.push((worker, call, response));
    }

    /// Appends the entries that are due, and answers the polls that have leases or have timed out.
    pub fn handle_time(&mut self, now: Duration) {
        while (self.log.state.get_tick_time()).is_some_and(|time| time <= self.get_time(now)) {
            self.append_entry(now, &[]);
        }
        self.commit_proposals(now);
        for batch in std::mem::take(&mut self.queued_batches) {
            self.propose_batch(now, batch);
        }
        let state = &self.log.state;
        for (worker, call, request, start_time) in std::mem::take(&mut self.polls) {
            let GroupRequest::PollBatchLeases {
                term,
                after_token,
                wait_ms,
            } = request
            else {
                unreachable!("only polls wait")
            };
            let response = if state.get_group_term(worker.group) == term {
                let polled =
                    (self.cursors).take_batch_leases(state, worker.group, after_token, wait_ms);
                if polled.leases.is_empty()
                    && now < start_time + Duration::from_millis(wait_ms.into())
                {
                    self.polls.push((worker, call, request, start_time));
                    continue;
                }
                if !(self.lease_filter)(&polled) {
                    continue;
                }
                GroupResponse::BatchLeases(polled)
            } else {
                GroupResponse::Group(state.build_group_record(worker.group))
            };
            self.responses.push((worker, call, response));
        }
    }
}
