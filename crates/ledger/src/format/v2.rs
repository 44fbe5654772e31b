//! Format version 2, which commit 1cbca2c released. **The stored fields are frozen.**

use bulwark_messages::ledger_api;
use bulwark_types::{ids, job, policy, subject};
use bytes::Bytes;

use super::convert::{FromStored, define_stored_types};
use crate::{command, state};

define_stored_types! {
    read_only;

    struct EpochId = ids::EpochId { term: u64, sequence: u32 };
    struct WorkerId = ids::WorkerId { group: u16, member: u8 };

    struct PolicyId = policy::PolicyId { name: String, version: u32 };
    struct JobSubject = subject::JobSubject {
        policy: PolicyId,
        borrower_commitment: [u8; 32],
        application_commitment: [u8; 32],
        consortium_wide: bool,
        missing_contributors: Vec<u16>,
    } defaults { options_commitment: None };
    struct JobHeader = job::JobHeader {
        job_id: [u8; 16],
        submitter: u16,
        request_digest: [u8; 32],
        policy_digest: [u8; 32],
        deadline: u64,
        contributors: Vec<u16>,
        candidates: Vec<u16>,
        subject: Option<JobSubject>,
    } defaults { document_revision: 0, reference: None };
    struct Job = job::Job {
        header: JobHeader,
        block_count: u64,
        application: Bytes,
        contributions: Vec<Bytes>,
    };
    struct BlockRange = job::BlockRange { epoch: EpochId, start: u64, end: u64 };
    enum FailureReason = job::FailureReason { InputInvalid, InputOutOfRange };
    enum Outcome = job::Outcome {
        Succeeded { masked_verdict: u64, mask_commitment: [u8; 32] },
        Failed(reason: FailureReason),
    };
    struct SignedResult = job::SignedResult { group: u16, attempt: u8, outcome: Outcome, signature: Bytes } defaults { verdict_nonce: None };

    enum JobState = ledger_api::JobState {
        Queued,
        Leased,
        Completed { decided_at: u64, result: SignedResult },
        Expired { decided_at: u64 },
    };
    struct JobRecord = ledger_api::JobRecord { header: JobHeader, fee_cents: u64, state: JobState };
    struct Account = ledger_api::Account {
        held_count: u64, charged_count: u64, refunded_count: u64,
        held_cents: u64, charged_cents: u64, refunded_cents: u64,
    };
    struct ShardTotals = ledger_api::ShardTotals {
        admitted_count: u64, succeeded_count: u64, failed_count: u64, expired_count: u64,
        refused_count: u64, lease_count: u64, leased_block_count: u64, completed_block_count: u64,
        latency_histogram: [u64; 17],
    };
    struct GroupKey = ledger_api::GroupKey { public_key: [u8; 32], public_key_package: Bytes };
    struct GroupHealth = ledger_api::GroupHealth {
        live_members: [bool; 5],
        guests: Vec<WorkerId>,
        production_blocks_per_second: u64,
        discarded_block_count: u64,
    } defaults { seed_table_id: None };
    enum ReleaseReason = ledger_api::ReleaseReason { TriplesLost, Unsupported };
    struct Offer = ledger_api::Offer { ranges: Vec<BlockRange>, max_lease_count: u32 } defaults { member_masks: Vec::new(), max_pool_block_count: 0 };
    struct GroupReport = command::LoggedReport {
        term: u64,
        sequence: u64,
        completions: Vec<(u64, SignedResult)>,
        releases: Vec<(u64, ReleaseReason)>,
        renewals: Vec<u64>,
        offer: Offer,
        health: GroupHealth,
    } defaults { batches: Default::default() };

    struct Submission = command::Submission { job: Job, fee_cents: u64, cutoff: u64, checked_sequence: u64 }
        defaults { route_revision: 0, book_check: command::BookCheck::Claims(Vec::new()) };
    enum Command = command::Command {
        Submit(submission: Submission),
        AcknowledgeCallbacks { bank: u16, sequences: Vec<u64> },
        Redeliver(record: JobRecord),
        RegisterKey { group: u16, key: GroupKey },
        ClaimCoordinator { worker: WorkerId, previous_term: u64, incarnation: u64 },
        Report { worker: WorkerId, report: GroupReport },
        Prune { first_sequence: u64, first_bank_sequences: Vec<(u16, u64)>, limit: u64 },
        SetParameters(parameters: Parameters),
        SetPolicy { name: String, previous_version: Option<u32>, policy: PolicyInForce },
        RecordForcedRecoveries(ids: Vec<u64>),
    };

    struct TerminalEntry = state::TerminalEntry {
        sequence: u64,
        bank_sequence: u64,
        appended_at: u64,
        is_redelivery: bool,
        has_no_opened_verdict: bool,
        record: JobRecord,
    } defaults { counted_banks: Vec::new() };

    struct Parameters = state::Parameters {
        lease_duration_ms: u64, offer_lifetime_ms: u64, outage_threshold_ms: u64,
        preference_margin: u32, max_attempt_count: u8, max_skipped_count: u32,
        max_epoch_count: u32, max_outbox_range_count: u32, recent_key_count: u32, tokens_per_ms: u32,
        deferral_threshold_ms: u64, reserved_percent: u8,
    } defaults { version: state::Parameters::INITIAL.version };
    struct PolicyInForce = state::PolicyInForce { version: u32, grace_version: u32, grace_end: u64 };
    struct JobKey = state::JobKey { bank: u16, job_id: [u8; 16] };
    struct Grant = state::job::Grant { token: u64, group: u16, attempt: u8, granted_at: u64 };
    struct LiveJob = state::job::LiveJob {
        job: Job,
        fee_cents: u64,
        admitted_at: u64,
        cutoff: u64,
        attempt_counts: [u8; 2],
        grant: Option<Grant>,
        result: Option<SignedResult>,
    } defaults { batch: None, admission_revision: 0 };
    struct LiveLease = state::group::LiveLease {
        key: JobKey, attempt: u8, blocks: BlockRange, challenge: [u8; 32], expires_at: u64,
    };
    struct QueuedJob = state::group::QueuedJob { block_count: u64, share: u64 };
    struct Group = state::group::Group {
        key: Option<GroupKey>,
        term: u64,
        coordinator: u8,
        incarnation: u64,
        leased_ends: Vec<(EpochId, u64)>,
        oldest_epoch: EpochId,
        leases: Vec<(u64, LiveLease)>,
        queue: Vec<((u64, JobKey), QueuedJob)>,
        queued_shares: u64,
        queued_block_shares: u64,
        offer: Offer,
        report_sequence: Option<u64>,
        reported_at: u64,
        peak_block_count: u64,
        health: GroupHealth,
        earlier_discarded_block_count: u64,
    } defaults {
        batch_leases: Default::default(), newest_batch_token: Default::default(),
        reserved_ends: Default::default(), reservation_term: 0,
    };
    struct Bank = state::bank::Bank {
        account: Account, live_bytes: u64, pruned_count: u64, entry_count: u64, outbox: Vec<(u64, u64)>,
    } defaults {
        sibling_register: Default::default(),
        holds: Default::default(), fee_blocks: Default::default(),
        webhooks: Default::default(),
        lost_sequences: Default::default(),
        lost_entry_time: None,
        former_decisions: Vec::new(),
        withdrawn_sequences: Default::default(),
        book: bulwark_types::book::BookRecord::default(),
        redeliveries: Default::default(),
    };
    struct LedgerState = state::LedgerState {
        index: u64,
        time: u64,
        seed: [u8; 32],
        entry_times: Vec<(u64, u64)>,
        suspended_at: u64,
        resumed_at: u64,
        jobs: Vec<(JobKey, LiveJob)>,
        cutoffs: Vec<(u64, JobKey)>,
        newest_tokens: Vec<(u64, JobKey)>,
        provisional: Vec<(u64, JobKey)>,
        groups: Vec<(u16, Group)>,
        banks: Vec<(u16, Bank)>,
        live_bytes: u64,
        max_timeout_ms: u64,
        first_sequence: u64,
        next_sequence: u64,
        recent_keys: Vec<JobKey>,
        totals: ShardTotals,
        skipped_token_count: u64,
        parameters: Parameters,
        policies: Vec<(String, PolicyInForce)>,
        complete_since: u64,
        forced_recovery_ids: Vec<u64>,
    } defaults {
        record: None,
        forwarding_rules: Vec::new(),
        live_aliases: Default::default(),
        recent_aliases: std::collections::VecDeque::new(),
        resumed_decisions: std::collections::VecDeque::new(),
        uncertified_decisions: std::collections::VecDeque::new(),
        rule_copies: Default::default(),
        slot_changes: Vec::new(),
        term_gaps: Vec::new(),
        imports: Default::default(),
        is_sealed: false,
        lost_since: None, loss_reports: Default::default(), worker_reports: Default::default(), kept_until: None, unwitnessed_periods: Default::default(), expiry_clock: Default::default(),
    };
}

impl FromStored<Job> for state::LoggedJob {
    fn from_stored(stored: Job) -> Self {
        Self::new(&job::Job::from_stored(stored), None)
    }
}
