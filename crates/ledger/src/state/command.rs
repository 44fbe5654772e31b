//! The commands in a shard's log.
//!
//! A command carries every setting and stored fact that its application needs, so all replicas
//! agree whatever topology each has loaded. The leader validates a command before it proposes it.

use std::sync::Arc;

use bulwark_messages::{
    lease_api::{BatchReport, ReleaseReason, RowCompletion},
    ledger_api::{GroupHealth, GroupKey, GroupRecord, GroupReport, JobRecord, Offer},
};
use bulwark_types::{
    batch::{BatchLease, EncryptedRequest, RowSet},
    book::{BookClaim, BookReport},
    hold_table::{ClaimWrite, HoldEntry, HoldRegister},
    ids::{AgentId, BankId, FencingToken, GroupId, ShardId, WorkerId},
    job::{JobHeader, SignedResult},
    reference::SealedReference,
    sibling_register::SiblingWrite,
    slot_table::ForwardingRule,
    time::Timestamp,
};

use crate::state::{
    ClaimRefusal, ImportPage, LoggedJob, LoggedRecord, Parameters, PolicyInForce, RuleCopy,
    TerminalEntry,
};

/// One change of a [`crate::state::LedgerState`].
#[derive(Debug, Clone)]
pub enum Command {
    /// Admits a job of its own lease, and holds its fee. Only replayed.
    Submit(Submission),
    /// Admits the new rows of a batch lease and holds their fees, and grants its saved rows again.
    GrantLease(LeaseCommand),
    /// Records provisional results, whose signatures the leader has verified.
    CompleteRows {
        /// The signing group.
        group: GroupId,
        /// The results.
        completions: Vec<RowCompletion>,
    },
    /// Replaces an agent's row in its bank's register, unless the write is outdated.
    SwapSiblingRegister {
        /// The register's owner.
        bank: BankId,
        /// The index of the agent that sent the write.
        agent_index: u8,
        /// The row, and the version that the agent has read.
        write: SiblingWrite,
    },
    /// Merges an agent's write into its bank's table of holds.
    WriteHolds {
        /// The table's owner.
        bank: BankId,
        /// What the agent knows or proposes.
        register: Box<HoldRegister>,
        /// Changed claims, and those that a recovery has lost.
        entries: Vec<HoldEntry>,
    },
    /// Removes callbacks from a bank's outbox.
    AcknowledgeCallbacks {
        /// The outbox's owner.
        bank: BankId,
        /// The callbacks' bank sequence numbers.
        sequences: Vec<u64>,
    },
    /// Enqueues the callback of a terminal job again. Only logs from before version 5 have it.
    Redeliver(JobRecord),
    /// Records a group's key unless it has one.
    RegisterKey {
        /// The key's owner.
        group: GroupId,
        /// The key.
        key: GroupKey,
    },
    /// Starts a coordinator term, if the group's term is `previous_term`.
    ClaimCoordinator {
        /// The new coordinator.
        worker: WorkerId,
        /// The term to replace.
        previous_term: u64,
        /// The worker's boot ID.
        incarnation: u64,
    },
    /// Applies a coordinator's report, whose signatures the leader has verified.
    Report {
        /// The reporting worker.
        worker: WorkerId,
        /// The report.
        report: LoggedReport,
    },
    /// Ends the retention of the oldest terminal entries.
    Prune {
        /// The first entry to keep.
        first_sequence: u64,
        /// The first entry to keep of each bank, by bank sequence number.
        first_bank_sequences: Vec<(BankId, u64)>,
        /// Every removed entry was appended before this time.
        limit: Timestamp,
    },
    /// Replaces the parameters with which later commands and entries are applied.
    SetParameters(Parameters),
    /// Puts a version of a policy in force, if `previous_version` is the one in force. Only replayed.
    SetPolicy {
        /// The policy's name.
        name: String,
        /// The version to replace, or `None` for the first.
        previous_version: Option<u32>,
        /// The new version.
        policy: PolicyInForce,
    },
    /// Records the IDs of replicas' forced recoveries. A new one may have lost any earlier job.
    RecordForcedRecoveries(Vec<u64>),
    /// The only command of the entry that a restore appends to its copy.
    StartEpoch {
        /// See [`bulwark_types::record::ClusterRecord::get_recovery_id`].
        recovery_id: u64,
        /// See [`bulwark_types::record::Recovery::keeps_live_jobs`].
        keeps_live_jobs: bool,
        /// See [`bulwark_types::record::Recovery::needs_witnesses`].
        needs_witnesses: bool,
    },
    /// Ends the wait of a bank's kept jobs for its agents. Only the first such command has an effect.
    ResolveKeptJobs {
        /// The jobs' submitter.
        bank: BankId,
        /// Whether its agents show that no other result of those jobs has left the service. Otherwise they are lost.
        is_witnessed: bool,
    },
    /// An agent has seen a committed entry that this log lacks.
    RecordLostEntry {
        /// The agent's bank.
        bank: BankId,
        /// The agent's index in the bank. Release 28eb9ef9 logged none, so only a recovery ends its reports.
        agent_index: Option<u8>,
        /// The entry's ledger time.
        time: Timestamp,
        /// The time of this log's last entry before the rollback.
        lost_since: Timestamp,
    },
    /// An agent no longer names the entry that it has reported as lost.
    WithdrawLostEntry(AgentId),
    /// Like `RecordLostEntry` for every bank, from a worker. A worker stores no entry, so only a recovery ends it.
    RecordWorkerReport {
        /// The entry's ledger time.
        time: Timestamp,
        /// The time of this log's last entry before the rollback.
        lost_since: Timestamp,
    },
    /// An agent has seen a committed entry of a former epoch that this log lacks. Loses the outcomes of
    /// its bank's jobs that were live at that entry's time, and that the log has decided or kept since.
    LoseFormerOutcomes {
        /// The agent's bank.
        bank: BankId,
        /// The entry's ledger time.
        time: Timestamp,
    },
    /// Admits no further job that the rule covers, unless a rule with its target exists. Only replayed.
    AddForwardingRule(ForwardingRule),
    /// Records whether an agent delivers callbacks.
    SetWebhook {
        /// The agent's bank.
        bank: BankId,
        /// The agent's index in the bank.
        agent_index: u8,
        /// False if the agent only polls.
        has_webhook: bool,
    },
    /// Removes undelivered callbacks from a bank's outbox.
    DiscardCallbacks {
        /// The outbox's owner.
        bank: BankId,
        /// The first bank sequence number to keep.
        end_sequence: u64,
    },
    /// Like `Redeliver`, and retains the job's own entry until the callback is delivered.
    RedeliverEntry {
        /// The job.
        record: JobRecord,
        /// The bank sequence number of its own entry.
        original_sequence: u64,
    },
    /// Records an earlier shard's rule for this one, unless a newer copy exists. Only replayed.
    StoreRuleCopy {
        /// The earlier shard.
        source: ShardId,
        /// The copy.
        copy: RuleCopy,
    },
    /// Adds the forwarding rules that a restore or a forced recovery has lost. Only replayed.
    RestoreForwardingRules {
        /// The recovery ID after which the later shards were asked.
        recovery_id: u64,
        /// The rules, in order.
        rules: Vec<ForwardingRule>,
    },
    /// Has no effect. Release 1ae7cd0 logged the settings of this revision.
    SetSettings(u64),
    /// Replaces the cluster record with a successor, or raises its approved revision.
    SetRecord(Arc<LoggedRecord>),
    /// Removes the oldest terminal entries, and appends again those that their banks still retain.
    MoveEntries {
        /// The first entry to keep in place.
        first_sequence: u64,
        /// The retained entries before it.
        entries: Vec<Arc<TerminalEntry>>,
    },
    /// Applies an agent's report to the record of its bank's books.
    ReportBook {
        /// The agent's bank.
        bank: BankId,
        /// The report.
        report: BookReport,
        /// The agent's index in the bank.
        agent_index: u8,
        /// How many agents' reports confirm the record.
        required_agent_count: u8,
    },
    /// Ends the retention of single entries that follow a retained one. It spares those that a callback needs.
    ExpireEntries {
        /// The entries' owner.
        bank: BankId,
        /// Their bank sequence numbers.
        sequences: Vec<u64>,
    },
    /// Advances the clock by which retention and holds end.
    RecordElapsedTime(bulwark_types::expiry_clock::MeasuredInterval),
    /// Makes the history and the registers of a retired shard final, unless a decision is not.
    Seal,
    /// Adds the next page of a sealed shard.
    Import(ImportPage),
    /// Records that the jobs of a removed shard are lost, unless its import is complete.
    AbandonImport {
        /// The removed shard.
        origin: ShardId,
        /// This shard.
        heir: ShardId,
    },
}

/// A [`GroupReport`], with the lists that it had up to release 1ae7cd0 for the leases of single jobs.
#[derive(Debug, Clone)]
pub struct LoggedReport {
    /// As in [`GroupReport`].
    pub term: u64,
    /// As in [`GroupReport`].
    pub sequence: u64,
    /// Signed results. Only replayed.
    pub completions: Vec<(FencingToken, SignedResult)>,
    /// Leases that the group could not finish. Only replayed.
    pub releases: Vec<(FencingToken, ReleaseReason)>,
    /// Leases to extend. Only replayed.
    pub renewals: Vec<FencingToken>,
    /// As in [`GroupReport`].
    pub batches: BatchReport,
    /// As in [`GroupReport`].
    pub offer: Offer,
    /// As in [`GroupReport`].
    pub health: GroupHealth,
}

impl From<GroupReport> for LoggedReport {
    fn from(report: GroupReport) -> Self {
        Self {
            term: report.term,
            sequence: report.sequence,
            completions: Vec::new(),
            releases: Vec::new(),
            renewals: Vec::new(),
            batches: report.batches,
            offer: report.offer,
            health: report.health,
        }
    }
}

/// A job, with the settings at its admission.
#[derive(Debug, Clone)]
pub struct Submission {
    /// The job.
    pub job: Arc<LoggedJob>,
    /// The fee to hold.
    pub fee_cents: u64,
    /// The deadline less the clock-skew bound.
    pub cutoff: Timestamp,
    /// The proposer found no retained entry of this job below this sequence number.
    pub checked_sequence: u64,
    /// The submitter has asked the key's previous owners up to this revision of the slot table.
    pub route_revision: u64,
    /// Shows that no contribution is from an outdated book.
    pub book_check: BookCheck,
}

/// A batch lease, with what the admission of its rows needs. The jobs' headers derive from the lease.
#[derive(Debug, Clone)]
pub struct LeaseCommand {
    /// The lease as the members get it.
    pub lease: Arc<BatchLease>,
    /// For each of the lease's rows. `None` for a saved job.
    pub new_jobs: Vec<Option<NewJob>>,
    /// For each of the lease's inputs.
    pub book_claims: Vec<Option<BookClaim>>,
    /// The fee to hold for each new job.
    pub fee_cents: u64,
    /// The time from a new job's cut-off to its deadline.
    pub clock_skew_bound_ms: u64,
    /// After the commit, the leader may start leases below this block of the epoch before it logs them.
    pub reserved_end: u64,
}

impl LeaseCommand {
    pub(crate) fn compute_cutoff(&self, header: &JobHeader) -> Timestamp {
        header.deadline.subtract_ms(self.clock_skew_bound_ms)
    }
}

/// The facts of a new job that its row lacks.
#[derive(Debug, Clone)]
pub struct NewJob {
    /// For collecting the job again.
    pub request: EncryptedRequest,
    /// The job's part of a hold.
    pub claim: Option<Arc<ClaimWrite>>,
    /// As in the job's header.
    pub reference: Option<Box<SealedReference>>,
    /// The request's timeout.
    pub timeout_ms: u32,
    /// Whether the job's terminal entry enters the bank's outbox.
    pub has_callback: bool,
    /// The submitter has asked the key's previous owners up to this revision of the slot table.
    pub route_revision: u64,
    /// The proposer found no retained entry of this job below this sequence number.
    pub checked_sequence: u64,
}

/// Why a row of a lease had no effect.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum RowRefusal {
    /// The new job exists, its key has moved or `checked_sequence` is too old. The proposer looks it up again.
    PossibleDuplicate,
    /// The shard's lenders have changed since the new job's validation.
    OtherLenders,
    /// The new job's cut-off has passed.
    PastCutoff,
    /// The new job's claim is refused.
    Claim(ClaimRefusal),
    /// The shard does not admit the books of these contributors, or has fenced their agents.
    OutdatedBooks(Vec<BankId>),
    /// The saved job needs no lease, or can get none with the row's `attempt`.
    NotCollectable,
    /// The group is unavailable, or lacks the blocks.
    NoStock,
    /// The row has no valid header or no application, or differs from its saved job.
    Malformed,
}

/// How the state machine checks the book claims of a job.
#[derive(Debug, Clone, PartialEq)]
pub enum BookCheck {
    /// The proposer has checked them against the state at this time, so they need not be logged. It
    /// fails if a contributor's record has changed since.
    PassedAt(Timestamp),
    /// The claim of each contributor.
    Claims(Vec<Option<BookClaim>>),
}

/// The result of one [`Command`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum CommandResult {
    /// The submitted job is saved.
    Admitted,
    /// The submission had no effect, because the job exists, its key has moved or `checked_sequence`
    /// is too old. The proposer looks the job up again.
    PossibleDuplicate,
    /// The submission had no effect, because the shard's lenders have changed since its validation.
    OtherLenders,
    /// The submission had no effect, because its cut-off has passed.
    PastCutoff,
    /// The submission had no effect, because its `book_check` fails. The proposer checks the claims again.
    BookChanged,
    /// The group's state after the command. For a report, its term is not current.
    Group(Box<GroupRecord>),
    /// The report is applied.
    Reported {
        /// For each batch lease that the report names, the rows that still need a result.
        live_rows: Vec<(FencingToken, RowSet)>,
    },
    /// For each row of the lease, its job under that lease.
    Granted(Vec<Result<Arc<LoggedJob>, RowRefusal>>),
    /// The command is applied.
    Done,
    /// The redelivery had no effect, because retention has removed the job.
    Pruned,
}
