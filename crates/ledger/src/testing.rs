//! Synthetic jobs and reports, and a log without replication, for tests and benchmarks.

mod batches;

use std::{
    ops::Bound,
    sync::{Arc, LazyLock},
};

use bulwark_consensus::{AppliedEntry, Certification, RecoveryMark};
use bulwark_messages::ledger_api::{
    BankRequest, CallbackPoll, GroupHealth, GroupReport, JobRecord, JobState, Offer,
};
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchRow, EncryptedRequest},
    ids::{BankId, Digest, EpochId, FencingToken, GroupId, JobId, WorkerId},
    job::{BlockRange, InputLocation, Job, JobHeader, Lease, Outcome, SealedInput, SignedResult},
    policy::{DEFAULT_POLICY_NAME, Policy, PolicyFile, PolicyId},
    subject::JobSubject,
    time::Timestamp,
    wire,
};
use bytes::Bytes;

pub use self::batches::{LENDER_COUNT, build_completion, build_row};
use crate::{
    command::{Command, CommandResult, LoggedReport, NewJob, Submission},
    peer::{PEER_REQUEST_TAG, PeerRequest, PeerResponse},
    state::{Event, JobKey, LedgerState, LoggedJob},
    store::TerminalEntry,
};

/// The `block_count` of [`build_job`].
pub const JOB_BLOCK_COUNT: u64 = 305;
/// The fee of [`TestLog::build_submission`].
pub const FEE_CENTS: u64 = 25;

/// Returns the `number`th job ID. Successive IDs are unordered, as real ones are.
pub fn build_job_id(number: u64) -> JobId {
    let mut job_id = JobId::default();
    let mut hasher = blake3::Hasher::new();
    hasher.update(&number.to_le_bytes());
    hasher.finalize_xof().fill(&mut job_id.0);
    job_id
}

/// Returns a job with five contributors, whose six inputs have `input_bytes` bytes each.
pub fn build_job(
    number: u64,
    submitter: BankId,
    candidates: &[GroupId],
    deadline: Timestamp,
    input_bytes: usize,
) -> Job {
    let input = SealedInput(vec![number as u8; input_bytes].into());
    Job {
        header: JobHeader {
            document_revision: bulwark_types::job::DOCUMENT_REVISION,
            reference: None,
            job_id: build_job_id(number),
            submitter,
            request_digest: Digest(blake3::hash(&number.to_be_bytes()).into()),
            policy_digest: Digest([1; 32]),
            deadline,
            contributors: (0..5).map(BankId).collect(),
            candidates: candidates.to_vec(),
            subject: Some(Box::new(JobSubject {
                policy: PolicyId {
                    name: DEFAULT_POLICY_NAME.to_owned(),
                    version: 1,
                },
                borrower_commitment: Digest(blake3::hash(&number.to_le_bytes()).into()),
                application_commitment: Digest(blake3::hash(&(!number).to_le_bytes()).into()),
                consortium_wide: false,
                missing_contributors: Vec::new(),
                options_commitment: None,
            })),
        },
        block_count: JOB_BLOCK_COUNT,
        contributions: vec![input.clone(); 5],
        application: input,
    }
}

/// Returns `job` under the default policy, so that it passes a replica's validation.
pub fn apply_default_policy(mut job: Job) -> Job {
    static POLICY: LazyLock<Policy> =
        LazyLock::new(|| Policy::new(PolicyFile::default()).expect("the default policy is valid"));
    job.header.policy_digest = POLICY.digest;
    if let Some(subject) = &mut job.header.subject {
        subject.policy = POLICY.get_id();
    }
    job.block_count = POLICY.count_blocks();
    job
}

/// Returns a success of `lease` whose signature is not valid.
pub fn build_result<J>(lease: &Lease<J>) -> SignedResult {
    SignedResult {
        group: lease.group,
        attempt: lease.attempt,
        outcome: Outcome::Succeeded {
            masked_verdict: lease.token.0,
            mask_commitment: lease.challenge,
        },
        signature: Bytes::from(lease.challenge.0.repeat(2)),
        verdict_nonce: None,
    }
}

/// Returns a success as entry `sequence` of a shard whose 60 banks submit in turn.
pub fn build_terminal_entry(sequence: u64) -> TerminalEntry {
    let decided_at = Timestamp(1_700_000_000_000 + sequence);
    let bank = BankId((sequence % 60) as u16);
    let job = build_job(
        sequence,
        bank,
        &[GroupId(0), GroupId(1)],
        decided_at.add_ms(2900),
        0,
    );
    let lease = Lease {
        token: FencingToken(sequence),
        group: GroupId(0),
        attempt: 0,
        blocks: BlockRange {
            epoch: EpochId::default(),
            start: 0,
            end: JOB_BLOCK_COUNT,
        },
        challenge: job.header.request_digest,
        admission_revision: 0,
        job,
    };
    TerminalEntry {
        sequence,
        bank_sequence: sequence / 60 + 1,
        appended_at: decided_at,
        is_redelivery: false,
        has_no_opened_verdict: false,
        counted_banks: Vec::new(),
        record: JobRecord {
            header: lease.job.header.clone(),
            fee_cents: FEE_CENTS,
            state: JobState::Completed {
                decided_at,
                result: build_result(&lease),
            },
        },
    }
}

/// Returns the report of a healthy group that offers blocks `0..end` of its term's first epoch.
pub fn build_report(term: u64, sequence: u64, end: u64, max_lease_count: u32) -> GroupReport {
    let epoch = EpochId { term, sequence: 0 };
    GroupReport {
        term,
        sequence,
        batches: Default::default(),
        offer: Offer {
            ranges: vec![BlockRange {
                epoch,
                start: 0,
                end,
            }],
            max_lease_count,
            ..Offer::default()
        },
        health: GroupHealth {
            live_members: [true; GROUP_SIZE],
            production_blocks_per_second: 1000 * JOB_BLOCK_COUNT,
            ..GroupHealth::default()
        },
    }
}

/// Returns a poll for the newest `max_count` callbacks from `first_sequence` on.
pub fn build_callback_poll(first_sequence: u64, max_count: u32, wait_ms: u32) -> BankRequest {
    BankRequest::PollCallbacks(CallbackPoll {
        epoch: None,
        sequences: first_sequence..u64::MAX,
        max_count,
        wait_ms,
        number: None,
    })
}

/// The lease of a single job, as releases up to 1ae7cd0 granted it.
pub type LoggedLease = Lease<Arc<LoggedJob>>;

impl LedgerState {
    /// Iterates over the live leases of single jobs of `group` above `after_token`, in token order.
    pub fn list_leases(
        &self,
        group: GroupId,
        after_token: FencingToken,
    ) -> impl Iterator<Item = LoggedLease> {
        let tokens = (Bound::Excluded(after_token), Bound::Unbounded);
        (self.groups.get(&group).into_iter())
            .flat_map(move |entry| entry.leases.range(tokens))
            .map(move |(&token, lease)| Lease {
                token,
                group,
                attempt: lease.attempt,
                blocks: lease.blocks,
                challenge: lease.challenge,
                admission_revision: self.jobs[&lease.key].admission_revision,
                job: self.jobs[&lease.key].job.clone(),
            })
    }
}

/// Applies entries to a [`LedgerState`] as one leader would append them.
#[derive(Clone)]
pub struct TestLog {
    /// The state after the newest entry.
    pub state: LedgerState,
    /// The events of the newest entry.
    pub events: Vec<Event>,
    /// The newest entry's index.
    pub index: u64,
    /// The next entry's time.
    pub now: Timestamp,
    /// The next entry certifies all but this many of its predecessors.
    pub commit_lag: u64,
    /// Whether the next entry starts a term.
    pub is_new_term: bool,
    /// The recovery that the next entry follows.
    pub recovery: Option<RecoveryMark>,
}

impl Default for TestLog {
    fn default() -> Self {
        Self {
            state: LedgerState::default(),
            events: Vec::new(),
            index: 0,
            now: Timestamp(1_800_000_000_000),
            commit_lag: 0,
            is_new_term: true,
            recovery: None,
        }
    }
}

impl TestLog {
    /// Applies one entry of `commands`, `delay_ms` after the previous one.
    pub fn append_entry(&mut self, delay_ms: u64, commands: &[Command]) -> Vec<CommandResult> {
        let entry = self.build_next_entry(delay_ms, commands);
        self.events.clear();
        (self.state.apply_entry(&entry, &mut self.events)).expect("encoded commands decode")
    }

    /// Appends the job of `record` as decided and delivered, `delay_ms` after the previous entry.
    pub fn append_decided_job(&mut self, delay_ms: u64, record: JobRecord) -> TerminalEntry {
        let (bank, fee_cents) = (record.header.submitter, record.fee_cents);
        let is_charged = record.state.is_success();
        // A redelivery numbers an entry as a terminal transition does.
        let sequences = vec![self.state.get_bank_sequences(bank).end];
        let acknowledgment = Command::AcknowledgeCallbacks { bank, sequences };
        self.append_entry(delay_ms, &[Command::Redeliver(record), acknowledgment]);
        let bank = self.state.banks.entry(bank).or_default();
        bank.account.settle_fee(fee_cents, is_charged);
        bank.add_block_fee(self.now, fee_cents, is_charged);
        let Some(Event::Terminal(entry)) = self.events.pop() else {
            panic!("a redelivery has emitted no entry");
        };
        TerminalEntry {
            is_redelivery: false,
            ..(*entry).clone()
        }
    }

    pub(crate) fn build_next_entry(&mut self, delay_ms: u64, commands: &[Command]) -> AppliedEntry {
        self.now = self.now.add_ms(delay_ms);
        let certification = Certification {
            commit_index: self.index.saturating_sub(self.commit_lag),
            time_ms: self.now.0,
        };
        self.index += 1;
        AppliedEntry {
            index: self.index,
            term: 1,
            is_first_of_term: std::mem::take(&mut self.is_new_term),
            recovery: self.recovery.take(),
            time_ms: self.now.0,
            seed: blake3::hash(&self.index.to_le_bytes()).into(),
            certification,
            commands: commands.iter().map(Command::encode).collect(),
        }
    }

    /// Returns the submission of a `job` that has no terminal entry, with a skew bound of 100 ms.
    pub fn build_submission(&self, job: Job) -> Submission {
        let inputs = InputLocation {
            digest: job.header.request_digest,
            holder_mask: 0b111,
        };
        Submission {
            book_check: crate::command::BookCheck::Claims(Vec::new()),
            fee_cents: FEE_CENTS,
            cutoff: job.header.deadline.subtract_ms(100),
            checked_sequence: self.state.get_retained_sequences().end,
            route_revision: 0,
            job: LoggedJob::new(&job, Some(inputs)).into(),
        }
    }

    /// Returns the facts with which `row` is admitted, or `None` if its job is live.
    pub fn build_new_job(&self, row: &BatchRow) -> Option<NewJob> {
        let (bank, job_id) = (row.submitter, row.job_id);
        (!self.state.is_live(JobKey { bank, job_id })).then(|| NewJob {
            claim: None,
            request: EncryptedRequest(Bytes::copy_from_slice(&job_id.0)),
            reference: None,
            has_callback: true,
            timeout_ms: row.deadline.get_ms_since(self.now) as u32,
            route_revision: 0,
            checked_sequence: self.state.get_retained_sequences().end,
        })
    }

    /// Returns the command by which a leader that has run since `start` records the present time.
    pub fn build_elapsed_time(&self, start: Timestamp) -> Command {
        Command::RecordElapsedTime(bulwark_types::expiry_clock::MeasuredInterval {
            start,
            end: self.now,
            lead_ms: 0,
        })
    }

    /// Returns the command by which member 0 takes the next coordinator term of `group`.
    pub fn build_claim(&self, group: GroupId) -> Command {
        Command::ClaimCoordinator {
            worker: WorkerId { group, member: 0 },
            previous_term: self.state.get_group_term(group),
            incarnation: self.index,
        }
    }
}

/// Returns the command of a report by member 0 of `group`.
pub fn wrap_report(group: GroupId, report: impl Into<LoggedReport>) -> Command {
    let (worker, report) = (WorkerId { group, member: 0 }, report.into());
    Command::Report { worker, report }
}

/// Returns whether `request`, of one replica to another, fetches terminal entries.
pub fn is_fetch_request(request: &[u8]) -> bool {
    matches!(request, [PEER_REQUEST_TAG, body @ ..] if matches!(wire::decode(body), Ok(PeerRequest::FetchEntries(_))))
}

/// Returns the `response` to a fetch as a peer with pages of `max_count` entries would send it.
pub fn shorten_fetched_page(response: &[u8], max_count: usize) -> Bytes {
    let mut response = wire::decode(response).expect("a replica's response decodes");
    if let PeerResponse::Entries(entries) = &mut response {
        entries.truncate(max_count);
    }
    wire::encode(&response)
}
