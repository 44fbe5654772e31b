//! Requests to a ledger shard, and its responses.
//!
//! The caller's bank or group is never a field: the ledger takes it from the TLS identity. Every
//! request is idempotent, so a client repeats it until it has a response.

use std::{
    collections::BTreeMap,
    ops::{AddAssign, Range},
    sync::Arc,
};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use crate::lease_api::ReleaseReason;
use crate::{
    batch_api::{CheckSubmission, CheckTiming},
    contribution_failure::ContributionFailure,
    heartbeat::{AgentReport, Heartbeat, HeartbeatResponse, SubmissionCounts},
    lease_api::{BatchReport, LeaseShares},
    worker_keys::{ShardConfiguration, WorkerKeys},
};
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchInput, CommittedLease, RowSet},
    book::{BookReport, BookStatus},
    hold_table::{HoldPage, HoldSync},
    ids::{
        AgentId, BankId, Digest, EpochId, FencingToken, GroupId, JobId, NodeId, PublicKey,
        SeedTableId, ShardId, WorkerId,
    },
    job::{BlockRange, JobHeader, Outcome, SignedResult},
    record::{LogPosition, RecordId},
    sibling_register::{SiblingRegister, SiblingWrite},
    time::Timestamp,
};

/// A request to one replica.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LedgerRequest {
    /// Answered by any replica with [`LedgerResponse::Leader`], once it knows the leader of a term
    /// above `known_term` or after `wait_ms`.
    WatchLeader {
        /// The newest Raft term whose leader the caller knows.
        known_term: u64,
        /// The longest wait.
        wait_ms: u32,
        /// The newest entry that the caller has seen. A worker's tells a replica of a rollback before it leads.
        seen_entry: Option<CommittedEntry>,
    },
    /// A request of an agent to the leader, which first logs the named record or a successor of it.
    /// Answered with [`LedgerResponse::RecordMismatch`] if it has neither.
    Bank(RecordId, BankRequest),
    /// Like `Bank`, with what the agent has seen. Answered with [`LedgerResponse::Witnessed`] or [`LedgerResponse::EntryLost`].
    Witnessed(SeenEntries, RecordId, BankRequest),
    /// Answered by any replica with [`LedgerResponse::Record`].
    ExchangeRecords(RecordOffer),
    /// A request of a worker to the leader.
    Group(GroupRequest),
    /// A worker's keys and policies. Answered with [`LedgerResponse::KeysRecorded`].
    ReportKeys(Arc<WorkerKeys>),
    /// Answered by any replica with [`LedgerResponse::VoterStatus`].
    GetVoterStatus,
    /// A member's request for an input that it lacks. Answered by any replica with [`LedgerResponse::Input`].
    FetchInput {
        /// The agent that sealed the input.
        agent: AgentId,
        /// The input's digest.
        digest: Digest,
    },
    /// A replica of this retired shard's heir asks for the next page. Answered with [`LedgerResponse::Exported`].
    Export(ExportCursor),
    /// A request of an agent or a worker that a follower passes on. Answered with the leader's response.
    Relay {
        /// The replica that the caller cannot reach.
        leader: u8,
        /// Any other encoded request.
        request: Bytes,
        /// How long the caller waits for the response.
        timeout_ms: u32,
    },
    /// Like `Group`, with the newest entry that the worker has seen. Answered with [`LedgerResponse::WitnessedGroup`].
    WitnessedGroup(Option<CommittedEntry>, GroupRequest),
}

/// What an agent knows of a shard's log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct SeenEntries {
    /// The newest committed entry of each epoch, in order.
    pub newest_entries: Vec<CommittedEntry>,
    /// For how long the process has had those in memory. Earlier ones are from a file, which can be lost or outdated.
    pub uptime_ms: u64,
}

/// How much of a retired shard its heir has imported.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExportCursor {
    /// The retired shard's. With another one, the export starts again.
    pub recovery_id: u64,
    /// The next page.
    pub position: ExportPosition,
}

/// The pages of an export, in their order. Each names the lowest bank or number that it can have.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum ExportPosition {
    /// The list of histories.
    #[default]
    Start,
    /// A bank's holds and registers.
    Registers {
        /// The bank.
        bank: BankId,
        /// The number of a hold's entry.
        entry_number: u64,
    },
    /// A bank's totals in one history.
    Totals {
        /// The bank.
        bank: BankId,
        /// The history's lowest sequence number.
        base: u64,
    },
    /// The terminal entries from this sequence number on.
    Entries(u64),
}

/// A replica's response.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum LedgerResponse {
    /// The leader that the replica knows.
    Leader(Option<LeaderHint>),
    /// The replica does not lead, and the request had no effect.
    NotLeader(Option<LeaderHint>),
    /// The replica lost its leadership during the request, which may still take effect.
    OutcomeUnknown,
    /// The request is malformed or not authorized, and had no effect.
    Rejected(String),
    /// The leader lacks the caller's cluster record, and the request had no effect.
    RecordMismatch,
    /// The response to [`LedgerRequest::ExchangeRecords`].
    Record(RecordOffer),
    /// The response to a [`BankRequest`].
    Bank(BankResponse),
    /// Like `Bank`, with an entry up to which the log has all that the response shows.
    Witnessed(CommittedEntry, BankResponse),
    /// The shard lacks this entry of its epoch, and the request had no effect.
    EntryLost(CommittedEntry),
    /// The response to a [`GroupRequest`].
    Group(GroupResponse),
    /// Like `Group`, with an entry up to which the log has all that the response shows.
    WitnessedGroup(CommittedEntry, GroupResponse),
    /// The response to [`LedgerRequest::ReportKeys`].
    KeysRecorded,
    /// Whether the replica has recovered, and so counts toward the shard's majority.
    VoterStatus(bool),
    /// `None` if the agent does not answer, or no longer has the input.
    Input(Option<BatchInput>),
    /// The command that imports one page, in the ledger's stored format.
    Exported(Bytes),
}

/// The sender's newest cluster record.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RecordOffer {
    /// Its ID.
    pub id: RecordId,
    /// Its JSON, if the recipient is known to be behind.
    pub record: Option<String>,
}

/// An entry that a shard has committed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CommittedEntry {
    /// Its position.
    pub position: LogPosition,
    /// Its ledger time, or that of its predecessor.
    pub time: Timestamp,
}

/// The leader of one Raft term.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderHint {
    /// The number of the shard's declared recoveries. Terms are ordered within one epoch.
    #[serde(default)]
    pub epoch: u32,
    /// The Raft term.
    pub term: u64,
    /// The leader's index in the shard.
    pub replica: u8,
}

/// What an agent asks of the leader.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BankRequest {
    /// Reads the job of an idempotency key, linearizably. Answered with `Job`, `NotFound` or `Moved`.
    FindSubmission {
        /// The key's ID in this shard.
        submission_id: JobId,
        /// The revision of the key's last move that the caller knows.
        route_revision: u64,
    },
    /// Reads a job, linearizably. Answered with `Job` or `NotFound`.
    GetJob {
        /// The job's ID.
        job_id: JobId,
        /// How long to wait for the terminal state.
        wait_ms: u32,
    },
    /// Answered with `Directory`.
    GetDirectory,
    /// Reports the digests and names of the policies that the bank has approved. Answered with `Done`.
    ReportPolicies(Vec<(Digest, String)>),
    /// Answered with `GroupKeys`.
    GetGroupKeys,
    /// Reads the bank's outbox. Answered with `Callbacks`.
    PollCallbacks(CallbackPoll),
    /// Takes, renews or releases the lease on the bank's callbacks. Answered with `CallbackRole`.
    ClaimCallbacks(CallbackClaim),
    /// Removes delivered callbacks from the outbox. Answered with `Done`.
    AcknowledgeCallbacks(Vec<CallbackId>),
    /// Enqueues a terminal job's callback again. Answered with `Job` or `NotFound`.
    Redeliver(JobId),
    /// Reads the bank's fee totals, linearizably. Answered with `Account`.
    GetAccount,
    /// Reads how far back the absence of a job of this shard, which can be an imported one, is proof, linearizably.
    /// Answered with `HistoryBounds`.
    GetHistoryBounds(ShardId),
    /// Applies a write to the register of the caller's bank, if there is one and it is not outdated.
    /// Answered with `SiblingRegister`, linearizably.
    SwapSiblingRegister(Option<SiblingWrite>),
    /// Asks, linearizably, whether the caller's contributions to another bank's jobs can have been
    /// evaluated. Answered with `ContributionUses`, in the order of `spans`.
    CheckContributions {
        /// The jobs' submitter.
        submitter: BankId,
        /// At most [`MAX_CONTRIBUTION_SPAN_COUNT`] jobs.
        spans: Vec<ContributionSpan>,
    },
    /// Answered with `Heartbeat`, on which the agent sends the next one at once.
    Heartbeat(Heartbeat),
    /// Answered with `ShardSummary`, linearizably.
    GetShardSummary,
    /// Reports the caller's setting. The ledger discards the outbox of a bank whose agents all poll.
    /// Answered with `HasWebhook`.
    ReportWebhook(WebhookSetting),
    /// Answered with `Configuration`, or with `Done` if that would have `known_digest`.
    GetConfiguration {
        /// The digest of the configuration that the caller has.
        known_digest: Option<Digest>,
    },
    /// Lists the bank's terminal jobs in the order of their decision, and examines a bounded number of
    /// entries. Answered with `JobBatch`.
    ScanJobs(JobScan),
    /// Records the newest book that the caller knows of. Answered with `BookStatus`, linearizably.
    ExchangeBook {
        /// What the caller knows.
        report: Box<BookReport>,
        /// The answer waits for up to [`BOOK_POLL_WAIT_MS`] while it would be this one.
        known_status: Option<Box<BookStatus>>,
    },
    /// Answered with `DirectoryWithReports`.
    GetDirectoryWithReports,
    /// Collects the inputs of a check, and saves its job. Answered with `Job`, `Conflict` or `Moved`, or, after a
    /// linearizable read has found no job of its key, with `Overloaded`, `ContributorFailed` or `Unavailable`.
    SubmitCheck(Arc<CheckSubmission>),
    /// Writes and reads the bank's table of holds. Answered with `Holds`.
    SyncHolds(Box<HoldSync>),
    /// Asks where the leader's last slow row of this submission ID waited. Answered with `CheckTiming`, from memory.
    GetCheckTiming(JobId),
    /// Sums the fees of the jobs that `ScanJobs` lists. Answered with `FeeSums`.
    SumFees(FeeQuery),
    /// Reads the history of a removed shard, for which this one answers.
    ReadImported(ShardId, HistoryRequest),
}

/// The requests that read one shard's history. Each is answered like the [`BankRequest`] of its name.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(missing_docs, reason = "`BankRequest` describes the variants")]
pub enum HistoryRequest {
    GetShardSummary,
    GetAccount,
    ScanJobs(JobScan),
    SumFees(FeeQuery),
}

impl From<HistoryRequest> for BankRequest {
    fn from(request: HistoryRequest) -> Self {
        match request {
            HistoryRequest::GetShardSummary => Self::GetShardSummary,
            HistoryRequest::GetAccount => Self::GetAccount,
            HistoryRequest::ScanJobs(scan) => Self::ScanJobs(scan),
            HistoryRequest::SumFees(query) => Self::SumFees(query),
        }
    }
}

/// Selects the terminal jobs of a statement.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct FeeQuery {
    /// When they were decided.
    pub period: Range<Timestamp>,
    /// 0, or the `next_sequence` of the previous response.
    pub first_sequence: u64,
}

/// The result of a [`FeeQuery`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct FeeSums {
    /// By the start of each UTC day that has a job.
    pub days: BTreeMap<Timestamp, Account>,
    /// Set if `days` lacks the jobs from this sequence number on.
    pub next_sequence: Option<u64>,
}

/// Selects terminal jobs of the caller's bank.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct JobScan {
    /// Only jobs with a higher sequence number are returned.
    pub after_sequence: u64,
    /// Only jobs decided at or after this time are returned.
    pub decided_from: Timestamp,
    /// Only jobs whose reference has this digest are returned.
    pub reference_digest: Option<Digest>,
    /// The most jobs to return.
    pub max_count: u32,
}

/// The result of a [`JobScan`]. Redeliveries have sequence numbers too, so it can have no job.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct JobBatch {
    /// Terminal jobs with their sequence numbers.
    pub jobs: Vec<(u64, JobRecord)>,
    /// `jobs` has every selected job up to this sequence number.
    pub scanned_sequence: u64,
    /// A lower bound on the decision time of any further job, or `None` if there is none.
    pub next_time: Option<Timestamp>,
}

/// Most spans in one [`BankRequest::CheckContributions`].
pub const MAX_CONTRIBUTION_SPAN_COUNT: usize = 32;

/// All contributions of one bank that one unit of its query budget paid for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ContributionSpan {
    /// The job's ID.
    pub job_id: JobId,
    /// No contribution existed before this ledger time, and none has an earlier deadline.
    pub since: Timestamp,
    /// No contribution has a later deadline.
    pub last_deadline: Timestamp,
    /// The `attempt` of the rows that the contributions were for.
    pub attempt: u8,
    /// Set if all those rows had one `request_digest`. Another request can have the same key and deadline.
    pub request_tag: Option<RequestTag>,
    /// That of their batches, unless an earlier release has charged them.
    pub recovery_id: Option<u64>,
}

/// The start of a `request_digest`. A collision only withholds a refund.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Serialize, Deserialize)]
pub struct RequestTag(pub [u8; 4]);

impl From<Digest> for RequestTag {
    fn from(request_digest: Digest) -> Self {
        Self(std::array::from_fn(|index| request_digest.0[index]))
    }
}

/// All that a contributor learns about a [`ContributionSpan`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ContributionUse {
    /// `last_deadline` has not passed. The answer depends on no job, unless the ID's key has moved.
    Pending,
    /// The bank counted in no lease of this attempt, and never will.
    Unused,
    /// It counted in such a lease, or the shard's history since the span's start is incomplete.
    PossiblyUsed,
    /// This attempt ended the job in `input_out_of_range`, so it opened no verdict.
    OutOfRange,
}

/// The period for which a shard knows every job.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryBounds {
    /// Retention and forced recoveries have removed no job that was admitted from this time on.
    pub complete_since: Timestamp,
    /// How long a terminal job is retained. `None` is forever.
    pub retention_ms: Option<u64>,
}

/// What a reader of a bank's whole history must know of each shard.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct ShardSummary {
    /// The revision of the logged slot table's last move.
    pub slot_revision: u64,
    /// Changes with every forced recovery and restore, and is 0 before the first.
    pub recovery_id: u64,
}

/// The leader's response to an agent.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum BankResponse {
    /// The saved job. After the job's cut-off it is always terminal.
    Job(JobRecord),
    /// The bank has no job with this ID.
    NotFound,
    /// A recovery has lost the outcome of this job. It replaces `Job` and `Conflict`.
    OutcomeLost(JobId),
    /// A job with this ID has another `request_digest`.
    Conflict,
    /// The job was not saved, because it could not finish in time.
    Overloaded {
        /// When a retry is likely to be admitted.
        retry_after_ms: u32,
    },
    /// The shard's groups.
    Directory(Box<Directory>),
    /// The public key of every group that the shard has ever had.
    GroupKeys(Vec<(GroupId, PublicKey)>),
    /// Undelivered callbacks.
    Callbacks(CallbackPage),
    /// The response to `ClaimCallbacks`.
    CallbackRole(CallbackRole),
    /// The bank's fee totals in this shard.
    Account(Account),
    /// The period for which the shard knows every job.
    HistoryBounds(HistoryBounds),
    /// Which agents of the caller's bank contribute without which.
    SiblingRegister(SiblingRegister),
    /// What became of each span.
    ContributionUses(Vec<ContributionUse>),
    /// The request took effect.
    Done,
    /// The late agents.
    Heartbeat(HeartbeatResponse),
    /// The key has moved since `route_revision`, so the request had no effect, and no repetition will have one.
    Moved,
    /// The response to `GetShardSummary`.
    ShardSummary(ShardSummary),
    /// Whether an agent of the bank has had a webhook that it has not disabled.
    HasWebhook(bool),
    /// The shard's settings, and its members' keys for the caller's bank.
    Configuration(Arc<ShardConfiguration>),
    /// The response to `ScanJobs`.
    JobBatch(JobBatch),
    /// The shard's record of the books of the caller's bank.
    BookStatus(BookStatus),
    /// The directory, and the agents' reports that its `submissions` include.
    DirectoryWithReports(Box<Directory>, Vec<(AgentId, AgentReport)>),
    /// The job was not saved, since this bank has not contributed and may not be missing.
    ContributorFailed(BankId, ContributionFailure),
    /// The job was not saved, for a transient cause such as a change of keys, policy files or books.
    Unavailable(String),
    /// The response to `SyncHolds`.
    Holds(Box<HoldPage>),
    /// `None` if the row was not slow, or this leader does not remember it.
    CheckTiming(Option<CheckTiming>),
    /// The response to `SumFees`.
    FeeSums(FeeSums),
}

/// Identifies a callback of one bank, even after a forced recovery has reused its sequence number.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CallbackId {
    /// The index among the bank's callbacks, from 1.
    pub sequence: u64,
    /// The ledger time at which it entered the outbox.
    pub enqueued_at: Timestamp,
}

/// What an agent's configuration says about callbacks.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum WebhookSetting {
    /// It has a `callback_url`.
    Present,
    /// It has none, which is an omission if the agent has had one.
    Absent,
    /// It has none, and sets `discard_callbacks`.
    Disabled,
}

/// How long an agent holds the lease on its bank's callbacks after each claim.
pub const CALLBACK_LEASE_MS: u32 = 500;
/// The longest wait of a [`BankRequest::ExchangeBook`] for a change.
pub const BOOK_POLL_WAIT_MS: u32 = 1000;

/// The state of one agent of a bank that has several.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub struct CallbackClaim {
    /// Whether the agent is delivering callbacks now.
    pub is_delivering: bool,
    /// False releases the lease: the agent shuts down, or its attempts fail.
    pub is_able: bool,
    /// How long to wait for the end of another agent's lease.
    pub wait_ms: u32,
    /// Identifies the agent's `callback_url`.
    pub url_hash: u64,
    /// The rest of the pause that this endpoint has asked for, or 0.
    pub pause_ms: u32,
}

/// What a [`CallbackClaim`] lets an agent do.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum CallbackRole {
    /// It delivers.
    Holder,
    /// It delivers what the holder, whose attempts fail too, leaves in the outbox.
    Fallback,
    /// It leaves the callbacks to the holder.
    Standby,
}

/// Asks for the newest undelivered callbacks in a range.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CallbackPoll {
    /// The epoch of the caller's previous page. The poll does not wait in another epoch.
    pub epoch: Option<Timestamp>,
    /// The sequence numbers to read.
    pub sequences: Range<u64>,
    /// The most callbacks to return.
    pub max_count: u32,
    /// How long to wait for the first callback.
    pub wait_ms: u32,
    /// Makes the response continue the previous one. See [`crate::callback_cursor`].
    pub number: Option<u64>,
}

/// A part of an outbox.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct CallbackPage<T = JobRecord> {
    /// Changes with the leader and after an outage. Within one epoch no sequence number is reused.
    pub epoch: Timestamp,
    /// The assigned sequence numbers of which the page has every undelivered callback.
    pub sequences: Range<u64>,
    /// The callbacks, in ascending order.
    pub callbacks: Vec<(CallbackId, T)>,
}

/// A job's header, fee and state.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobRecord {
    /// The job's header.
    pub header: JobHeader,
    /// The fee: held while the job is live, charged for a success and refunded otherwise.
    pub fee_cents: u64,
    /// The job's state.
    pub state: JobState,
}

/// The state of a job. A result that is not yet certified shows as `Leased`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum JobState {
    /// Waits for a group.
    Queued,
    /// A group evaluates it.
    Leased,
    /// Ended with a signed success or failure.
    Completed {
        /// The ledger time at which a majority was known to hold the result.
        decided_at: Timestamp,
        /// The result.
        result: SignedResult,
    },
    /// Ended without a result.
    Expired {
        /// The ledger time of the expiry.
        decided_at: Timestamp,
    },
}

impl JobState {
    /// Returns whether the job has ended with a verdict, for which its fee is charged.
    pub fn is_success(&self) -> bool {
        matches!(self, Self::Completed { result, .. } if !matches!(result.outcome, Outcome::Failed(_)))
    }
}

/// A bank's fee totals.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    /// Live jobs.
    pub held_count: u64,
    /// Succeeded jobs.
    pub charged_count: u64,
    /// Failed and expired jobs.
    pub refunded_count: u64,
    /// Fees of live jobs.
    pub held_cents: u64,
    /// Fees of succeeded jobs.
    pub charged_cents: u64,
    /// Fees of failed and expired jobs.
    pub refunded_cents: u64,
}

impl Account {
    /// Counts a terminal job.
    pub fn settle_fee(&mut self, fee_cents: u64, is_charged: bool) {
        if is_charged {
            self.charged_count += 1;
            self.charged_cents += fee_cents;
        } else {
            self.refunded_count += 1;
            self.refunded_cents += fee_cents;
        }
    }
}

impl AddAssign for Account {
    fn add_assign(&mut self, other: Self) {
        self.held_count += other.held_count;
        self.charged_count += other.charged_count;
        self.refunded_count += other.refunded_count;
        self.held_cents += other.held_cents;
        self.charged_cents += other.charged_cents;
        self.refunded_cents += other.refunded_cents;
    }
}

/// The leader's view of its shard. Not linearizable.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Directory {
    /// Ledger time when the response was built. Agents derive deadlines from it.
    pub ledger_time: Timestamp,
    /// At `ledger_time`. Holds expire by it.
    #[serde(default)]
    pub expiry_clock: bulwark_types::expiry_clock::ExpiryClock,
    /// The leader.
    pub leader: LeaderHint,
    /// Bit `i` is set if replica `i` is a caught-up voter. 0 until a new leader has asked its peers.
    pub voter_mask: u8,
    /// The sum of what all agents have reported in the leader's term.
    #[serde(default)]
    pub submissions: SubmissionCounts,
    /// The shard's members and spares that have stopped polling the leader.
    #[serde(default)]
    pub silent_workers: Vec<WorkerId>,
    /// The shard's totals.
    pub totals: ShardTotals,
    /// Every group that has registered its key.
    pub groups: Vec<GroupStatus>,
    /// Every policy of which a version is in force, by name.
    pub policies: BTreeMap<String, PolicyStatus>,
    /// The shard retains no job that it admitted under an earlier revision of the slot table.
    #[serde(default)]
    pub min_slot_revision: u64,
    /// The retired shards whose jobs this one has, or is importing.
    #[serde(default)]
    pub imports: BTreeMap<ShardId, ImportStatus>,
}

/// What a shard has of a retired one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ImportStatus {
    /// Whether it has all of that shard, as of `source_epoch`.
    pub is_complete: bool,
    /// The epoch of the shard that has exported it. A later recovery of that shard outdates the import.
    pub source_epoch: u32,
    /// Its retained terminal entries.
    pub entry_count: u64,
}

/// One policy as the leader sees it.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct PolicyStatus {
    /// The version in force. It never decreases.
    pub version: u32,
    /// For each version that the leader has and the authority can activate, the banks that have not reported its approval.
    pub awaited_banks: BTreeMap<u32, Vec<BankId>>,
    /// For each version in `digests`, the running members of groups that lack its file.
    pub awaited_workers: BTreeMap<u32, Vec<NodeId>>,
    /// The digests of the leader's files, from the version in force on.
    pub digests: BTreeMap<u32, Digest>,
}

/// Counters over the life of a shard.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardTotals {
    /// Admitted jobs.
    pub admitted_count: u64,
    /// Succeeded jobs.
    pub succeeded_count: u64,
    /// Failed jobs.
    pub failed_count: u64,
    /// Expired jobs.
    pub expired_count: u64,
    /// In a [`Directory`], the `overloaded_count` of its `submissions`. 0 in the replicated state.
    pub refused_count: u64,
    /// Granted leases.
    pub lease_count: u64,
    /// Blocks in all granted leases.
    pub leased_block_count: u64,
    /// Blocks that the jobs with a signed result needed.
    pub completed_block_count: u64,
    /// Element `i` counts the successes decided less than `2^i` ms after admission, and in no earlier element.
    pub latency_histogram: [u64; 17],
}

/// One group as the leader sees it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupStatus {
    /// The group.
    pub group: GroupId,
    /// The key that verifies its receipts.
    #[serde(default)]
    pub public_key: PublicKey,
    /// Whether the group's coordinator reports regularly, with a quorum of members.
    pub is_available: bool,
    /// The coordinator's index in the group.
    pub coordinator: u8,
    /// Offered blocks that no lease has taken.
    pub stock_block_count: u64,
    /// Jobs that the group is evaluating.
    pub leased_count: u32,
    /// Jobs of the group that wait for another lease.
    pub queued_count: u32,
    /// The coordinator's newest report.
    pub health: GroupHealth,
}

/// What a coordinator reports about its group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupHealth {
    /// Which members are live.
    pub live_members: [bool; GROUP_SIZE],
    /// The guests of the current committee.
    pub guests: Vec<WorkerId>,
    /// Blocks per second that the committee generates while its pool is not full.
    pub production_blocks_per_second: u64,
    /// Blocks that this coordinator dropped unused. In a [`GroupStatus`], the sum over all coordinators.
    pub discarded_block_count: u64,
    /// The seed table that every live member has stored.
    pub seed_table_id: Option<SeedTableId>,
}

/// What a worker asks of the ledger.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most requests are reports")]
pub enum GroupRequest {
    /// Reads the group's key and coordinator, linearizably. Answered with `Group`.
    GetGroup,
    /// Votes for the group's key. A group without one gets the first that three members have sent.
    /// Answered with `Group`.
    RegisterKey(GroupKey),
    /// Makes the caller the coordinator under term `previous_term + 1`, if the group's term is
    /// `previous_term`. Withdraws the offer and extends the live leases. Answered with `Group`.
    ClaimCoordinator {
        /// The term to replace.
        previous_term: u64,
        /// The caller's random boot ID, by which it recognizes its own claim.
        incarnation: u64,
    },
    /// The coordinator's offer, renewals and results. Answered with `Reported`, or with `Group`
    /// if `term` is not the group's term (the completions still count).
    Report(GroupReport),
    /// Waits for live leases with a token above `after_token`. Answered with `BatchLeases`, or with `Group` if
    /// `term` is not the group's term.
    PollBatchLeases {
        /// The coordinator's term.
        term: u64,
        /// The highest token that the coordinator has received in this term, or 0.
        after_token: FencingToken,
        /// The longest wait.
        wait_ms: u32,
    },
    /// A member's signature shares, of any plan. Answered with `SharesReceived`.
    SubmitShares(LeaseShares),
}

/// The ledger's response to a worker.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum GroupResponse {
    /// The group's replicated state.
    Group(GroupRecord),
    /// The report is committed.
    Reported {
        /// For each batch lease that the report names, the rows that still need a result.
        live_rows: Vec<(FencingToken, RowSet)>,
    },
    /// Committed batch leases, with the rows that still need a result. Those include lapsed rows.
    BatchLeases(PolledLeases),
    /// The leader has the shares. Nothing is committed yet.
    SharesReceived,
}

/// The response to one of several polls. A coordinator that lacks the previous one polls with a `wait_ms` of 0.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct PolledLeases {
    /// As in [`GroupRecord`].
    pub recovery_id: u64,
    /// The last token of the previous response, and at least the poll's `after_token`.
    pub previous_token: FencingToken,
    /// The live leases above `previous_token`, in token order.
    pub leases: Vec<CommittedLease>,
}

/// A group's threshold public key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupKey {
    /// The Ed25519 key that verifies the group's receipts.
    pub public_key: PublicKey,
    /// The serialized FROST public key package, with each member's verifying share.
    pub public_key_package: Bytes,
}

/// The replicated state of one group.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupRecord {
    /// Changes with each forced recovery or restore, which can lose leases.
    pub recovery_id: u64,
    /// The group's key, once registered. It never changes.
    pub key: Option<GroupKey>,
    /// The coordinator's term; 0 before the first claim.
    pub term: u64,
    /// The coordinator's index in the group.
    pub coordinator: u8,
    /// The `incarnation` of the coordinator's claim.
    pub incarnation: u64,
    /// For each recent epoch, the index after its last leased block.
    pub leased_ends: Vec<(EpochId, u64)>,
    /// No block of an epoch older than this one is ever leased again.
    pub oldest_epoch: EpochId,
    /// The leases that `PollBatchLeases` returns.
    pub live_batch_leases: Vec<(FencingToken, BlockRange)>,
}

/// One message of a coordinator to the ledger. The ledger applies the completions first and the offer last.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupReport {
    /// The coordinator's term.
    pub term: u64,
    /// Increases within a term. An offer and health replace only those of a lower sequence number.
    pub sequence: u64,
    /// Results, releases and renewals.
    pub batches: BatchReport,
    /// The standing offer.
    pub offer: Offer,
    /// The group's health.
    pub health: GroupHealth,
}

/// Stock against which the leader grants leases, until it is replaced or becomes stale.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Offer {
    /// At most [`MAX_OFFER_RANGE_COUNT`] ranges, the preferred one first. A lease takes the lowest
    /// blocks above the epoch's leased end from the first range that has enough.
    pub ranges: Vec<BlockRange>,
    /// The most live leases that the group accepts. It is 0 while no three signers hear each other.
    pub max_lease_count: u32,
    /// At most [`MAX_MEMBER_MASK_COUNT`] sets of three members, which the leader uses in turn for
    /// first plans. Without any, it takes the first three live members.
    pub member_masks: Vec<u8>,
    /// The stock up to which the coordinator refills, or 0 if that is unknown.
    pub max_pool_block_count: u64,
}

/// The number of sets of three members of a group.
pub const MAX_MEMBER_MASK_COUNT: usize = 10;
/// Most ranges in one [`Offer`].
pub const MAX_OFFER_RANGE_COUNT: usize = 8;
/// How long a lease lasts after its grant or renewal, at least. The leader adds the network's delay.
pub const LEASE_DURATION_MS: u64 = 800;
/// A fencing token is at least this multiple of the ledger time of its grant.
/// It is far above the leases that a shard can grant in one millisecond.
pub const TOKENS_PER_MS: u32 = 1024;
/// The longest interval between the reports of a coordinator.
pub const REPORT_INTERVAL_MS: u64 = 200;
/// The most elements of a list in a request or a response, and the highest `max_lease_count`.
pub const MAX_BATCH_COUNT: usize = 4096;
