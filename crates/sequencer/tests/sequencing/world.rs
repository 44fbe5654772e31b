//! A leader whose agents follow a script. Each lease is checked against the votes that the agents have sent.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_admission::{GroupSupply, StageRate};
use bulwark_messages::{
    agent_api::{ContributionFailure, ContributionFailureReason as Reason},
    batch_api::{
        BorrowerEnvelope, CheckSubmission, CollectionRequest, CollectionResponse, RowFailure, Vote,
    },
};
use bulwark_sequencer::{
    Action, AgentCall, AgentStatus, BankView, CallId, GroupFacts, GroupView, ReadyRows, Route, Row,
    RowError, Sequencer, ShardView,
};
use bulwark_types::{
    batch::{
        ApplicationFacts, BatchHeader, BatchId, BatchLease, EncryptedBorrower, EncryptedRequest,
        InputKind, RowSet, VerdictNonce, WrappedKey,
    },
    book::BookClaim,
    ids::{AgentId, BankId, Digest, GroupId, JobId, ShardId},
    job::{BlockRange, JobHeader},
    options::Priority,
    subject::{JobSubject, PolicyId},
    time::Timestamp,
    wire,
};

pub const START: Timestamp = Timestamp(1_800_000_000_000);
pub const LATENCY_MS: u64 = 20;
pub const TIMEOUT_MS: u32 = 3000;
pub const COLLECTION_MS: u64 = 2000;
/// For a bank that is connected.
pub const EXTENDED_COLLECTION_MS: u64 = 2333;
pub const SUBMITTER: BankId = BankId(0);
/// The bank to which most tests give a fault.
pub const LENDER: BankId = BankId(7);
/// Two banks may be missing.
pub const BANK_COUNT: u16 = 20;

pub fn build_cause(reason: Reason) -> ContributionFailure {
    ContributionFailure {
        reason,
        detail: "a cause".into(),
        retry_delay: None,
    }
}

/// One call, with the response that a script can change.
#[derive(Clone)]
pub struct Exchange {
    pub agent: AgentId,
    pub route: Route,
    pub kind: InputKind,
    pub header: BatchHeader,
    pub may_wait: bool,
    pub time_ms: u64,
    /// `None` if the agent is silent.
    pub latency_ms: Option<u64>,
    pub is_connected: bool,
    /// By the row's key.
    pub failures: BTreeMap<u32, RowFailure>,
    pub edit_vote: fn(&mut Vote),
}

impl Exchange {
    pub fn list_keys(&self) -> Vec<u32> {
        self.header
            .rows
            .iter()
            .map(|row| u32::from_le_bytes(*row.job_id.0.first_chunk().unwrap()))
            .collect()
    }

    pub fn asks_positions(&self, bank: BankId) -> bool {
        (self.agent.bank, self.kind) == (bank, InputKind::Positions)
    }

    pub fn fail_all_rows(&mut self, failure: RowFailure) {
        self.failures = self
            .list_keys()
            .into_iter()
            .map(|key| (key, failure.clone()))
            .collect();
    }
}

#[derive(Debug)]
pub struct Answer {
    pub time_ms: u64,
    /// The header of the leased job.
    pub result: Result<JobHeader, RowError>,
}

pub struct World {
    pub sequencer: Sequencer<u32>,
    pub view: ShardView,
    pub time_ms: u64,
    pub script: Box<dyn FnMut(&mut Exchange)>,
    /// Returns an agent's status at a time.
    pub get_status: Box<dyn Fn(AgentId, u64) -> AgentStatus>,
    pub exchanges: Vec<Exchange>,
    pub answers: BTreeMap<u32, Answer>,
    pub lease_count: usize,
    /// The book claims of the leased inputs.
    pub book_claims: Vec<(AgentId, BookClaim)>,
    /// The distinct buffers with which requests for positions have started.
    pub frames: BTreeMap<*const u8, bytes::Bytes>,
    responses: BTreeMap<(u64, usize), (CallId, Option<Vote>)>,
    leased_rows: BTreeSet<(BatchId, usize)>,
    row_count: u32,
}

/// Returns the status of an agent whose heartbeats have been missing for `delay_ms`.
pub fn build_status(delay_ms: u64) -> AgentStatus {
    AgentStatus {
        delay_ms: if delay_ms < 250 { 0 } else { delay_ms as u32 },
        is_saturated: false,
    }
}

fn build_digest(exchange_index: usize, key: u32) -> Digest {
    let mut digest = Digest::default();
    digest.0[..8].copy_from_slice(&exchange_index.to_le_bytes());
    digest.0[8..12].copy_from_slice(&key.to_le_bytes());
    digest
}

fn build_wrapped_key(key: u32, bank: BankId) -> WrappedKey {
    WrappedKey {
        key_id: key.to_le_bytes(),
        ciphertext: [bank.0 as u8; 16],
    }
}

impl World {
    /// No bank operates a member.
    pub fn new(agent_count: usize, group_count: u16) -> Self {
        let bank = BankView {
            agents: vec![AgentStatus::default(); agent_count],
            ..BankView::default()
        };
        let build_group = |index| GroupView {
            facts: GroupFacts {
                group: GroupId(index),
                is_available: true,
                is_draining: false,
                operators: [BankId(u16::MAX); 5],
                live_mask: 0b11111,
                all_banks_mask: 0b11111,
                policy_masks: [(Digest::default(), 0b11111)].into(),
            },
            member_masks: vec![0b00111, 0b11100],
        };
        Self {
            sequencer: Sequencer::new(BatchId {
                shard: ShardId(0),
                recovery_id: 0,
                term: 1,
                sequence: 0,
            }),
            view: ShardView {
                banks: (0..BANK_COUNT)
                    .map(|index| (BankId(index), bank.clone()))
                    .collect(),
                groups: (0..group_count).map(build_group).collect(),
                ..ShardView::default()
            },
            time_ms: 0,
            script: Box::new(|_| {}),
            get_status: Box::new(|_, _| AgentStatus::default()),
            exchanges: Vec::new(),
            answers: BTreeMap::new(),
            lease_count: 0,
            book_claims: Vec::new(),
            frames: BTreeMap::new(),
            responses: BTreeMap::new(),
            leased_rows: BTreeSet::new(),
            row_count: 0,
        }
    }

    /// Makes `banks` silent, with heartbeats that have been missing for `initial_delay_ms` at the start.
    pub fn pause_banks(&mut self, banks: &'static [BankId], initial_delay_ms: u64) {
        self.script = Box::new(|exchange| {
            if banks.contains(&exchange.agent.bank) {
                exchange.latency_ms = None;
            }
        });
        self.get_status = Box::new(move |agent, time_ms| {
            build_status(if banks.contains(&agent.bank) {
                initial_delay_ms + time_ms
            } else {
                0
            })
        });
    }

    pub fn get_time(&self) -> Timestamp {
        START.add_ms(self.time_ms)
    }

    /// Returns the next row. It is consortium-wide without `named_banks`.
    pub fn build_row(&self, submitter: BankId, named_banks: &[BankId], timeout_ms: u32) -> Row {
        let (key, deadline) = (self.row_count, self.get_time().add_ms(timeout_ms.into()));
        let contributors = match named_banks {
            [] => self.view.banks.keys().copied().collect(),
            banks => banks.to_vec(),
        };
        let submission = CheckSubmission {
            timeout_ms,
            route_revision: 0,
            claim: None,
            priority: Priority::Live,
            has_callback: true,
            borrower: BorrowerEnvelope {
                borrower: EncryptedBorrower(wire::encode(&key)),
                wrapped_keys: contributors
                    .iter()
                    .map(|&bank| build_wrapped_key(key, bank))
                    .collect(),
            },
            request: EncryptedRequest(wire::encode(&key)),
            header: JobHeader {
                job_id: JobId(u128::from(key).to_le_bytes()),
                submitter,
                request_digest: Digest::default(),
                policy_digest: Digest::default(),
                deadline,
                contributors,
                candidates: Vec::new(),
                subject: Some(Box::new(JobSubject {
                    policy: PolicyId {
                        name: "default".into(),
                        version: 1,
                    },
                    borrower_commitment: Digest::default(),
                    application_commitment: Digest::default(),
                    consortium_wide: named_banks.is_empty(),
                    missing_contributors: Vec::new(),
                    options_commitment: None,
                })),
                document_revision: 2,
                reference: None,
            },
        };
        Row {
            submission: submission.into(),
            agent_index: 0,
            block_count: 300,
            cutoff: deadline.subtract_ms(100),
            saved_job: None,
        }
    }

    /// Returns the row's key.
    pub fn add_row(&mut self, row: Row) -> u32 {
        self.sequencer.add_row(self.row_count, row, self.get_time());
        self.row_count += 1;
        self.row_count - 1
    }

    pub fn submit_check(&mut self) -> u32 {
        self.add_row(self.build_row(SUBMITTER, &[], TIMEOUT_MS))
    }

    /// Returns the duration and the result of one default check.
    pub fn run_check(&mut self) -> (u64, Result<JobHeader, RowError>) {
        self.run_row(self.build_row(SUBMITTER, &[], TIMEOUT_MS))
    }

    pub fn run_row(&mut self, row: Row) -> (u64, Result<JobHeader, RowError>) {
        let (start_ms, key) = (self.time_ms, self.add_row(row));
        self.run_until_answered();
        (
            self.answers[&key].time_ms - start_ms,
            self.answers[&key].result.clone(),
        )
    }

    pub fn run_until_answered(&mut self) {
        self.poll_sequencer();
        while self.answers.len() < self.row_count as usize {
            self.time_ms = self
                .find_next_time_ms()
                .expect("a pending row has a timeout");
            assert!(self.time_ms < 200_000, "a row does not end");
            self.poll_sequencer();
        }
    }

    pub fn run_until(&mut self, end_ms: u64) {
        self.poll_sequencer();
        while let Some(time_ms) = self
            .find_next_time_ms()
            .filter(|&time_ms| time_ms <= end_ms)
        {
            self.time_ms = time_ms;
            self.poll_sequencer();
        }
        self.time_ms = end_ms;
    }

    pub fn count_calls(&self, is_selected: impl Fn(&Exchange) -> bool) -> usize {
        self.exchanges
            .iter()
            .filter(|exchange| is_selected(exchange))
            .count()
    }

    fn find_next_time_ms(&self) -> Option<u64> {
        let timeout_ms = self
            .sequencer
            .get_next_timeout()
            .map(|time| time.get_ms_since(START));
        let response_ms = self.responses.keys().next().map(|&(time_ms, _)| time_ms);
        let time_ms = timeout_ms.into_iter().chain(response_ms).min()?;
        assert!(
            time_ms > self.time_ms,
            "the sequencer polls without a delay"
        );
        Some(time_ms)
    }

    fn poll_sequencer(&mut self) {
        let now = self.get_time();
        self.sequencer.record_wake_up(now);
        for (&bank, view) in &mut self.view.banks {
            for (index, status) in (0..).zip(&mut view.agents) {
                *status = (self.get_status)(AgentId { bank, index }, self.time_ms);
            }
        }
        self.sequencer.set_view(self.view.clone(), now);
        while let Some(entry) = self
            .responses
            .first_entry()
            .filter(|entry| entry.key().0 <= self.time_ms)
        {
            let (id, vote) = entry.remove();
            let response = vote.map(|vote| wire::encode(&CollectionResponse::Vote(vote)));
            self.sequencer.handle_response(id, response.as_deref(), now);
        }
        self.sequencer.poll_batches(now);
        let mut rate = StageRate::default();
        rate.record_result(1 << 20, 1, now);
        let supplies = Vec::from_iter(self.view.groups.iter().map(|view| GroupSupply {
            group: view.facts.group,
            is_available: view.facts.is_available,
            stock_block_count: 1 << 20,
            peak_block_count: 1 << 20,
            production_blocks_per_second: 1 << 20,
            leased_row_count: 0,
            leased_block_count: 0,
            rate,
        }));
        while self.sequencer.needs_scheduling(now) {
            self.sequencer.schedule_rows(&supplies, now);
        }
        for action in self.sequencer.take_actions() {
            match action {
                Action::Call(call) => self.answer_call(call),
                Action::Lease(rows) => self.check_lease(rows),
                Action::Fail(key, error) => self.record_answer(key, Err(error)),
            }
        }
    }

    fn record_answer(&mut self, key: u32, result: Result<JobHeader, RowError>) {
        let previous = self.answers.insert(
            key,
            Answer {
                time_ms: self.time_ms,
                result,
            },
        );
        assert!(previous.is_none(), "row {key} has ended twice");
    }

    fn answer_call(&mut self, call: AgentCall) {
        let request: CollectionRequest = wire::decode(&call.request.concat()).unwrap();
        let (kind, header, may_wait) = match &request {
            CollectionRequest::SealPositions(request, _) => {
                (InputKind::Positions, &request.header, request.may_wait)
            }
            CollectionRequest::SealApplications(request) => {
                (InputKind::Applications, &request.header, false)
            }
            other => panic!("unexpected request {other:?}"),
        };
        let mut exchange = Exchange {
            agent: call.agent,
            route: call.route,
            kind,
            header: header.clone(),
            may_wait,
            time_ms: self.time_ms,
            latency_ms: Some(if call.route == Route::Direct {
                LATENCY_MS
            } else {
                2 * LATENCY_MS
            }),
            is_connected: true,
            failures: BTreeMap::new(),
            edit_vote: |_| {},
        };
        (self.script)(&mut exchange);
        let (bank, exchange_index) = (call.agent.bank, self.exchanges.len());
        let mut vote = Vote {
            input_digest: None,
            reader_mask: 0b11111,
            book_claim: None,
            hold_epoch: 0,
            applications: Vec::new(),
            failures: Vec::new(),
        };
        for (index, (key, row)) in exchange
            .list_keys()
            .into_iter()
            .zip(&header.rows)
            .enumerate()
        {
            if let CollectionRequest::SealPositions(request, keys) = &request {
                assert!(
                    header.get_asked_banks(row).contains(&bank),
                    "{bank} sees a row that does not ask it"
                );
                assert_eq!(
                    (&request.borrowers[index].0, keys[index]),
                    (&wire::encode(&key), build_wrapped_key(key, bank))
                );
                self.frames
                    .insert(call.request[0].as_ptr(), call.request[0].clone());
            } else if let CollectionRequest::SealApplications(request) = &request {
                assert_eq!(
                    (row.submitter, &request.requests[index].0),
                    (bank, &wire::encode(&key))
                );
            }
            if let Some(failure) = exchange.failures.get(&key) {
                vote.failures
                    .push((RowSet::from_iter([index]), failure.clone()));
                continue;
            }
            vote.input_digest = Some(build_digest(exchange_index, 0));
            let facts = ApplicationFacts {
                commitment: build_digest(exchange_index, key),
                options_commitment: Digest([3; 32]),
                verdict_nonce: VerdictNonce([0; 16]),
            };
            vote.applications
                .extend((kind == InputKind::Applications).then_some(facts));
        }
        (exchange.edit_vote)(&mut vote);
        let latency_ms = exchange
            .latency_ms
            .filter(|&latency_ms| latency_ms < call.timeout_ms);
        let vote = (exchange.is_connected && latency_ms.is_some()).then_some(vote);
        (self.responses).insert(
            (
                self.time_ms + latency_ms.unwrap_or(call.timeout_ms),
                exchange_index,
            ),
            (call.id, vote),
        );
        self.exchanges.push(exchange);
    }

    /// Checks that each input was sealed for the header that the lease names, and counts only where its agent has agreed.
    fn check_lease(&mut self, ready: ReadyRows<u32>) {
        self.lease_count += 1;
        (self.book_claims).extend(
            ready
                .inputs
                .iter()
                .filter_map(|&(input, claim)| Some((input.agent, claim?))),
        );
        let lease = BatchLease {
            token: Default::default(),
            rows: ready.rows.iter().map(|row| row.0).collect(),
            blocks: BlockRange {
                epoch: Default::default(),
                start: 0,
                end: 0,
            },
            challenge: Digest::default(),
            admission_revision: 0,
            member_mask: ready.member_mask,
            inputs: ready.inputs.iter().map(|input| input.0).collect(),
            applications: ready.rows.iter().map(|row| row.2).collect(),
            header: ready.header,
        };
        for (index, key, application) in ready.rows {
            assert!(
                self.leased_rows.insert((lease.header.id, index)),
                "a sealed row is in two leases"
            );
            let mut commitments = Vec::new();
            for input in lease
                .inputs
                .iter()
                .filter(|input| input.used_rows.contains(index))
            {
                let exchange_index = usize::from_le_bytes(*input.digest.0.first_chunk().unwrap());
                let exchange = &self.exchanges[exchange_index];
                assert_eq!((exchange.agent, exchange.kind), (input.agent, input.kind));
                assert_eq!(exchange.header, lease.header.select_rows(input.sealed_rows));
                assert!(
                    input.sealed_rows.contains(index) && !exchange.failures.contains_key(&key),
                    "a failed row counts"
                );
                commitments.extend(
                    (input.kind == InputKind::Applications)
                        .then(|| build_digest(exchange_index, key)),
                );
            }
            assert_eq!(commitments, [application.commitment]);
            self.sequencer.remove_row(key);
            self.record_answer(
                key,
                Ok(lease
                    .build_job_header(index)
                    .expect("one input for each counted bank")),
            );
        }
    }
}

/// Returns the bank and the reason of a 424.
pub fn expect_contributor_error(result: Result<JobHeader, RowError>) -> (BankId, Reason) {
    match result {
        Err(RowError::Contributor(bank, failure)) => (bank, failure.reason),
        other => panic!("expected a contributor's failure, got {other:?}"),
    }
}

pub fn list_missing_banks(result: Result<JobHeader, RowError>) -> Vec<BankId> {
    result.unwrap().get_missing_contributors().to_vec()
}
