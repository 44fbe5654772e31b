//! One leader with two groups, each of which has a coordinator and offers stock.

use std::{ops::Range, sync::Arc};

use bulwark_ledger::{
    command::{Command, CommandResult, LeaseCommand, RowRefusal},
    state::{
        Assignment, Event, GroupCapacity, JobKey, LeaseAssigner, LeaseRequest, LoggedRecord,
        Parameters, TerminalEntry,
    },
    testing::{JOB_BLOCK_COUNT, TestLog, build_completion, build_report, build_row, wrap_report},
};
use bulwark_messages::{
    lease_api::{ReleaseReason, RowRelease},
    ledger_api::{GroupKey, GroupReport},
};
use bulwark_types::{
    batch::{BatchLease, BatchRow},
    ids::{BankId, GroupId, PublicKey},
    record::ClusterRecord,
    testing::{build_first_record, generate_topology, revise_record},
    wire::WIRE_VERSION,
};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;

pub const BANK: BankId = BankId(0);
pub const GROUPS: [GroupId; 2] = [GroupId(0), GroupId(1)];
pub const STOCK_BLOCK_COUNT: u64 = 200 * JOB_BLOCK_COUNT;

pub fn get_key(row: &BatchRow) -> JobKey {
    JobKey {
        bank: row.submitter,
        job_id: row.job_id,
    }
}

pub struct Scenario {
    pub log: TestLog,
    pub assigner: LeaseAssigner,
    pub term: u64,
}

impl Scenario {
    pub fn new() -> Self {
        let mut scenario = Self {
            log: TestLog::default(),
            assigner: LeaseAssigner::default(),
            term: 1,
        };
        scenario.apply_command(Command::SetParameters(Parameters {
            version: WIRE_VERSION,
            deferral_threshold_ms: 4000,
            ..Parameters::INITIAL
        }));
        for group in GROUPS {
            let key = GroupKey {
                public_key: PublicKey([group.0 as u8; 32]),
                public_key_package: Default::default(),
            };
            scenario.apply_command(Command::RegisterKey { group, key });
            scenario.apply_command(scenario.log.build_claim(group));
            scenario.send_report(group, |_| {});
        }
        scenario
    }

    pub fn apply_command(&mut self, command: Command) -> CommandResult {
        self.log.append_entry(1, &[command]).remove(0)
    }

    /// Starts the next Raft term, whose first entry is still to come.
    pub fn change_leader(&mut self) {
        (self.term, self.log.is_new_term) = (self.term + 1, true);
    }

    pub fn send_report(
        &mut self,
        group: GroupId,
        edit: impl FnOnce(&mut GroupReport),
    ) -> CommandResult {
        let term = self.log.state.get_group_term(group);
        let mut report = build_report(term, self.log.index, STOCK_BLOCK_COUNT, 8);
        edit(&mut report);
        self.apply_command(wrap_report(group, report))
    }

    /// Appends an entry every 100 ms, and reports of both groups that renew nothing.
    pub fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms / 100 {
            self.log.append_entry(98, &[]);
            for group in GROUPS {
                self.send_report(group, |_| {});
            }
        }
    }

    /// Logs the next revision of the record, with `change` and `lender_count` asked banks.
    pub fn log_record(&mut self, lender_count: u16, change: impl FnOnce(&mut ClusterRecord)) {
        let previous = self.log.state.get_record().cloned().unwrap_or_else(|| {
            build_first_record(&generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).0)
        });
        self.apply_command(Command::SetRecord(Arc::new(LoggedRecord {
            record: revise_record(&previous, change),
            approved_revision: 0,
            asked_banks: (0..lender_count).map(BankId).collect(),
        })));
    }

    pub fn build_rows(&self, numbers: Range<u64>, timeout_ms: u64) -> Vec<BatchRow> {
        let deadline = self.log.now.add_ms(timeout_ms);
        Vec::from_iter(numbers.map(|number| build_row(number, BANK, deadline)))
    }

    /// Gives each collectable job of `rows` its next attempt.
    pub fn build_request(&self, group: GroupId, rows: &[BatchRow]) -> LeaseRequest {
        let mut request = self.log.build_lease_request(group, rows);
        request.header.id.term = self.term;
        for row in &mut request.header.rows {
            let job = self.log.state.get_collectable_job(get_key(row));
            row.attempt = job.map_or(row.attempt, |job| job.attempt);
        }
        request
    }

    pub fn assign_leases(&mut self, request: LeaseRequest) -> Assignment {
        (self.assigner).assign_leases(&self.log.state, request, self.log.build_lease_settings())
    }

    /// Returns the one command of `request`, none of whose rows the leader may refuse.
    pub fn assign_lease(&mut self, request: LeaseRequest) -> LeaseCommand {
        let mut assignment = self.assign_leases(request);
        assert_eq!(
            (assignment.refusals, assignment.proposals.len()),
            (Vec::new(), 1)
        );
        assignment.proposals.remove(0).command
    }

    pub fn commit_lease(&mut self, command: &LeaseCommand) -> Vec<Result<(), RowRefusal>> {
        match self.apply_command(Command::GrantLease(command.clone())) {
            CommandResult::Granted(results) => {
                results.into_iter().map(|result| result.map(drop)).collect()
            }
            result => panic!("expected Granted, got {result:?}"),
        }
    }

    pub fn grant_request(&mut self, request: LeaseRequest) -> Arc<BatchLease> {
        let command = self.assign_lease(request);
        assert_eq!(
            self.commit_lease(&command),
            vec![Ok(()); command.new_jobs.len()]
        );
        command.lease
    }

    pub fn lease_rows(&mut self, group: GroupId, rows: &[BatchRow]) -> Arc<BatchLease> {
        self.grant_request(self.build_request(group, rows))
    }

    pub fn release_lease(&mut self, lease: &BatchLease, has_no_opened_verdict: bool) {
        self.send_report(lease.header.group, |report| {
            report.batches.releases.push(RowRelease {
                token: lease.token,
                rows: lease.rows,
                reason: ReleaseReason::TriplesLost,
                has_no_opened_verdict,
            })
        });
    }

    pub fn complete_row(&mut self, lease: &BatchLease, row_index: usize) {
        self.apply_command(Command::CompleteRows {
            group: lease.header.group,
            completions: vec![build_completion(lease, row_index)],
        });
    }

    /// Lists the jobs that the newest entry has ended.
    pub fn list_terminal_entries(&self) -> Vec<Arc<TerminalEntry>> {
        Vec::from_iter(self.log.events.iter().filter_map(|event| match event {
            Event::Terminal(entry) => Some(entry.clone()),
            _ => None,
        }))
    }

    pub fn append_tick(&mut self, delay_ms: u64) -> Vec<Arc<TerminalEntry>> {
        self.log.append_entry(delay_ms, &[]);
        self.list_terminal_entries()
    }

    pub fn list_collectable_jobs(&self) -> Vec<JobKey> {
        self.log.state.list_collectable_jobs().collect()
    }

    pub fn get_capacity(&mut self, group: GroupId) -> GroupCapacity {
        let (state, now) = (&self.log.state, self.log.now);
        self.assigner.enter_term(state, self.term);
        (self.assigner.list_capacities(state, now)).remove(group.0.into())
    }
}
