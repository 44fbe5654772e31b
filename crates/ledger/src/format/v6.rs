//! Format version 6, the newest. It can change until a release has written it.

use bulwark_messages::{lease_api, ledger_api};
use bulwark_types::{
    batch, book, hold_table, ids, job, policy, record::SignedRecord, reference, sibling_register,
    slot_table, subject,
};
use bytes::Bytes;

use super::convert::{FromStored, ToStored, define_stored_types};
use crate::{command, state};

define_stored_types! {
    read_write;

    struct EpochId = ids::EpochId { term: u64, sequence: u32 };
    struct ExpiryClock = bulwark_types::expiry_clock::ExpiryClock { time: u64, lead_ms: u64, lost_ms: u64, gaps: Vec<(u64, u64)> };
    struct MeasuredInterval = bulwark_types::expiry_clock::MeasuredInterval { start: u64, end: u64, lead_ms: u64 };
    struct WorkerId = ids::WorkerId { group: u16, member: u8 };

    enum SiblingMode = sibling_register::SiblingMode { Attached, Detached, Fenced };
    struct SiblingRow = sibling_register::SiblingRow { sequence: u64, modes: [SiblingMode; 8], fenced_keys: Vec<u8> };
    struct SiblingWrite = sibling_register::SiblingWrite { expected_version: u64, row: SiblingRow };
    struct SiblingRegister = sibling_register::SiblingRegister { version: u64, rows: Vec<(u8, SiblingRow)>, retired_shards: Vec<u16> };

    struct HoldAgent = hold_table::HoldAgent { epoch: u64, min_epoch: u64 };
    struct HoldRegister = hold_table::HoldRegister {
        agents: [HoldAgent; 8], histories: Vec<(u16, u64)>, retired_shards: Vec<u16>, restored_histories: Vec<(u16, u64)>, loss_accepted_at: u64,
        no_holds_revision: u64, latest_booking: u64,
    };
    struct HoldEntry = hold_table::HoldEntry { key: [u8; 16], version: u64, expires_at: u64, ciphertext: Bytes };
    struct ClaimWrite = hold_table::ClaimWrite { recovery_id: u64, covered_epochs: [u64; 8], entry: HoldEntry };
    struct HoldCursor = hold_table::HoldCursor { recovery_id: u64, entry_number: u64 };
    struct HoldTable = hold_table::HoldTable {
        register: HoldRegister,
        last_number: u64,
        fork: HoldCursor,
        byte_count: u64,
        entries: Vec<(u64, (u64, HoldEntry))>,
        numbers: Vec<([u8; 16], u64)>,
        expiries: Vec<(u64, u64)>,
    };

    struct PolicyId = policy::PolicyId { name: String, version: u32 };
    struct JobSubject = subject::JobSubject {
        policy: PolicyId,
        borrower_commitment: [u8; 32],
        application_commitment: [u8; 32],
        consortium_wide: bool,
        missing_contributors: Vec<u16>,
        options_commitment: Option<[u8; 32]>,
    };
    struct SealedReference = reference::SealedReference { digest: [u8; 32], ciphertext: Bytes };
    struct JobHeader = job::JobHeader {
        job_id: [u8; 16],
        submitter: u16,
        request_digest: [u8; 32],
        policy_digest: [u8; 32],
        deadline: u64,
        contributors: Vec<u16>,
        candidates: Vec<u16>,
        subject: Option<JobSubject>,
        document_revision: u8,
        reference: Option<SealedReference>,
    };
    struct InputLocation = job::InputLocation { digest: [u8; 32], holder_mask: u8 };
    struct LoggedJob = state::LoggedJob {
        header: JobHeader,
        block_count: u64,
        byte_count: u64,
        inputs: Option<InputLocation>,
    };
    struct BlockRange = job::BlockRange { epoch: EpochId, start: u64, end: u64 };
    enum FailureReason = job::FailureReason { InputInvalid, InputOutOfRange };
    enum Outcome = job::Outcome {
        Succeeded { masked_verdict: u64, mask_commitment: [u8; 32] },
        Failed(reason: FailureReason),
    };
    struct SignedResult = job::SignedResult {
        group: u16, attempt: u8, outcome: Outcome, signature: Bytes, verdict_nonce: Option<[u8; 16]>,
    };

    struct BatchId = batch::BatchId { shard: u16, recovery_id: u64, term: u64, sequence: u64 };
    struct BatchPolicy = batch::BatchPolicy { id: PolicyId, digest: [u8; 32], block_count: u64 };
    struct BatchRow = batch::BatchRow {
        job_id: [u8; 16],
        submitter: u16,
        request_digest: [u8; 32],
        deadline: u64,
        borrower_commitment: [u8; 32],
        policy_index: u8,
        named_contributors: Option<Vec<u16>>,
        attempt: u8,
    };
    struct BatchHeader = batch::BatchHeader {
        id: BatchId, group: u16, lenders: Vec<u16>, policies: Vec<BatchPolicy>, rows: Vec<BatchRow>,
    };
    struct AgentId = ids::AgentId { bank: u16, index: u8 };
    enum InputKind = batch::InputKind { Positions, Applications };
    struct InputReference = batch::InputReference {
        agent: AgentId, kind: InputKind, sealed_rows: u64, used_rows: u64, digest: [u8; 32], hold_epoch: u64,
    };
    struct ApplicationFacts = batch::ApplicationFacts { commitment: [u8; 32], options_commitment: [u8; 32], verdict_nonce: [u8; 16] };
    struct BatchLease = batch::BatchLease {
        token: u64,
        header: BatchHeader,
        rows: u64,
        blocks: BlockRange,
        challenge: [u8; 32],
        admission_revision: u64,
        member_mask: u8,
        inputs: Vec<InputReference>,
        applications: Vec<ApplicationFacts>,
    };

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
        seed_table_id: Option<u64>,
    };
    enum ReleaseReason = ledger_api::ReleaseReason { TriplesLost, Unsupported };
    struct Offer = ledger_api::Offer { ranges: Vec<BlockRange>, max_lease_count: u32, member_masks: Vec<u8>, max_pool_block_count: u64 };
    struct RowCompletion = lease_api::RowCompletion { token: u64, row_index: u8, outcome: Outcome, signature: Bytes };
    struct RowRelease = lease_api::RowRelease { token: u64, rows: u64, reason: ReleaseReason, has_no_opened_verdict: bool };
    struct BatchReport = lease_api::BatchReport {
        completions: Vec<RowCompletion>, releases: Vec<RowRelease>, renewals: Vec<(u64, u64)>,
    };
    struct GroupReport = command::LoggedReport {
        term: u64,
        sequence: u64,
        completions: Vec<(u64, SignedResult)>,
        releases: Vec<(u64, ReleaseReason)>,
        renewals: Vec<u64>,
        batches: BatchReport,
        offer: Offer,
        health: GroupHealth,
    };

    struct ForwardingRule = slot_table::ForwardingRule { target: u16, share_ppm: u32 };
    struct RuleCopy = state::RuleCopy { rule: ForwardingRule, index: u32, sent_at: (u64, u64) };
    struct LoggedRecord = state::LoggedRecord { record: SignedRecord, approved_revision: u64, asked_banks: Vec<u16> };
    struct BookClaim = book::BookClaim { as_of: u64, digest: [u8; 6] };
    struct NewestBook = book::NewestBook { claim: BookClaim, key_id: u32 };
    struct Timeline = book::Timeline { system_identifier: u64, number: u32 };
    struct TimelineTable = book::TimelineTable { entries: [(u64, Timeline); 8] };
    struct FollowerTable = book::FollowerTable { following_mask: u8, changed_at: [u64; 8], timelines: TimelineTable };
    struct BookReport = book::BookReport { newest: Option<NewestBook>, followers: FollowerTable, has_own_book: bool, relayed_history: Option<u64> };
    struct BookRecord = book::BookRecord {
        newest: Option<NewestBook>, followers: FollowerTable, recorded_at: u64,
        history: Option<u64>, first_reported_at: u64, agent_mask: u8, is_confirmed: bool,
    };
    enum BookCheck = command::BookCheck { PassedAt(time: u64), Claims(claims: Vec<Option<BookClaim>>) };
    struct Submission = command::Submission {
        job: LoggedJob, fee_cents: u64, cutoff: u64, checked_sequence: u64, route_revision: u64, book_check: BookCheck,
    };
    struct NewJob = command::NewJob {
        request: Bytes, reference: Option<SealedReference>, timeout_ms: u32, route_revision: u64, checked_sequence: u64,
        claim: Option<ClaimWrite>, has_callback: bool,
    };
    struct LeaseCommand = command::LeaseCommand {
        lease: BatchLease,
        new_jobs: Vec<Option<NewJob>>,
        book_claims: Vec<Option<BookClaim>>,
        fee_cents: u64,
        clock_skew_bound_ms: u64,
        reserved_end: u64,
    };
    enum Command = command::Command {
        Submit(submission: Submission),
        SwapSiblingRegister { bank: u16, agent_index: u8, write: SiblingWrite },
        AcknowledgeCallbacks { bank: u16, sequences: Vec<u64> },
        Redeliver(record: JobRecord),
        RegisterKey { group: u16, key: GroupKey },
        ClaimCoordinator { worker: WorkerId, previous_term: u64, incarnation: u64 },
        Report { worker: WorkerId, report: GroupReport },
        Prune { first_sequence: u64, first_bank_sequences: Vec<(u16, u64)>, limit: u64 },
        SetParameters(parameters: Parameters),
        SetPolicy { name: String, previous_version: Option<u32>, policy: PolicyInForce },
        RecordForcedRecoveries(ids: Vec<u64>),
        StartEpoch { recovery_id: u64, keeps_live_jobs: bool, needs_witnesses: bool },
        RecordLostEntry { bank: u16, agent_index: Option<u8>, time: u64, lost_since: u64 },
        AddForwardingRule(rule: ForwardingRule),
        SetWebhook { bank: u16, agent_index: u8, has_webhook: bool },
        DiscardCallbacks { bank: u16, end_sequence: u64 },
        RedeliverEntry { record: JobRecord, original_sequence: u64 },
        StoreRuleCopy { source: u16, copy: RuleCopy },
        RestoreForwardingRules { recovery_id: u64, rules: Vec<ForwardingRule> },
        SetRecord(record: LoggedRecord),
        MoveEntries { first_sequence: u64, entries: Vec<TerminalEntry> },
        ReportBook { bank: u16, report: BookReport, agent_index: u8, required_agent_count: u8 },
        ExpireEntries { bank: u16, sequences: Vec<u64> },
        LoseFormerOutcomes { bank: u16, time: u64 },
        GrantLease(command: LeaseCommand),
        CompleteRows { group: u16, completions: Vec<RowCompletion> },
        WriteHolds { bank: u16, register: HoldRegister, entries: Vec<HoldEntry> },
        Seal,
        Import(page: ImportPage),
        AbandonImport { origin: u16, heir: u16 },
        WithdrawLostEntry(agent: AgentId),
        RecordWorkerReport { time: u64, lost_since: u64 },
        RecordElapsedTime(interval: MeasuredInterval),
        ResolveKeptJobs { bank: u16, is_witnessed: bool },
    } without { SetSettings };

    struct TerminalEntry = state::TerminalEntry {
        sequence: u64,
        bank_sequence: u64,
        appended_at: u64,
        is_redelivery: bool,
        has_no_opened_verdict: bool,
        counted_banks: Vec<Vec<u16>>,
        record: JobRecord,
    };

    struct Parameters = state::Parameters {
        version: u8,
        lease_duration_ms: u64, offer_lifetime_ms: u64, outage_threshold_ms: u64,
        preference_margin: u32, max_attempt_count: u8, max_skipped_count: u32,
        max_epoch_count: u32, max_outbox_range_count: u32, recent_key_count: u32, tokens_per_ms: u32,
        deferral_threshold_ms: u64, reserved_percent: u8,
    };
    struct PolicyInForce = state::PolicyInForce { version: u32, grace_version: u32, grace_end: u64 };
    struct JobKey = state::JobKey { bank: u16, job_id: [u8; 16] };
    struct Grant = state::job::Grant { token: u64, group: u16, attempt: u8, granted_at: u64 };
    struct RowGrant = state::batch_job::RowGrant {
        group: u16, token: u64, row_index: u8, attempt: u8, verdict_nonce: [u8; 16], granted_at: u64,
    };
    struct BatchJob = state::batch_job::BatchJob {
        request: Bytes,
        timeout_ms: u32,
        grant: RowGrant,
        lease_count: u8,
        next_attempt: u8,
        counted_banks: Vec<Vec<u16>>,
        excluded_groups: Vec<u16>,
        has_callback: bool,
    };
    struct LeasedRows = state::leased_rows::LeasedRows {
        lease: BatchLease, live_rows: u64, lapsed_rows: u64, released_rows: u64, expiry_times: Vec<u64>,
    };
    struct LiveJob = state::job::LiveJob {
        job: LoggedJob,
        fee_cents: u64,
        admitted_at: u64,
        admission_revision: u64,
        cutoff: u64,
        attempt_counts: [u8; 2],
        grant: Option<Grant>,
        batch: Option<BatchJob>,
        result: Option<SignedResult>,
    };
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
        batch_leases: Vec<(u64, LeasedRows)>,
        newest_batch_token: u64,
        reserved_ends: Vec<(EpochId, u64)>,
        reservation_term: u64,
        queue: Vec<((u64, JobKey), QueuedJob)>,
        queued_shares: u64,
        queued_block_shares: u64,
        offer: Offer,
        report_sequence: Option<u64>,
        reported_at: u64,
        peak_block_count: u64,
        health: GroupHealth,
        earlier_discarded_block_count: u64,
    };
    struct FeeBlock = state::bank::FeeBlock { start: u64, end: u64, day_start: u64, fees: Account };
    struct Bank = state::bank::Bank {
        account: Account, live_bytes: u64, pruned_count: u64, entry_count: u64, outbox: Vec<(u64, u64)>,
        sibling_register: SiblingRegister,
        webhooks: Vec<(u8, bool)>,
        redeliveries: Vec<(u64, u64)>,
        withdrawn_sequences: Vec<u64>,
        lost_sequences: Vec<u64>,
        lost_entry_time: Option<u64>,
        former_decisions: Vec<ResumedDecision>,
        book: BookRecord,
        holds: HoldTable,
        fee_blocks: Vec<FeeBlock>,
    };
    enum ExportPosition = ledger_api::ExportPosition {
        Start, Registers { bank: u16, entry_number: u64 }, Totals { bank: u16, base: u64 }, Entries(sequence: u64),
    };
    struct ExportCursor = ledger_api::ExportCursor { recovery_id: u64, position: ExportPosition };
    struct ImportedHistory = state::imports::ImportedHistory {
        origin: u16, recovery_id: u64, source: u16, source_epoch: u32, is_complete: bool,
        callbacks: Vec<(u16, Vec<(u64, u64)>)>, banks: Vec<(u16, Bank)>,
    };
    struct OpenImport = state::imports::OpenImport { source: u16, cursor: ExportCursor, offset: u64 };
    struct Imports = state::imports::Imports {
        histories: Vec<(u64, ImportedHistory)>, last_base: u64, open_import: Option<OpenImport>, group_keys: Vec<(u16, [u8; 32])>,
        complete_since: u64,
    };
    enum PageContent = state::imports::PageContent {
        Start { histories: Vec<(u64, ImportedHistory)>, group_keys: Vec<(u16, [u8; 32])>, complete_since: u64, max_timeout_ms: u64 },
        Holds { bank: u16, entries: Vec<(u64, HoldEntry)> },
        Registers { bank: u16, holds: HoldRegister, siblings: SiblingRegister, webhooks: Vec<(u8, bool)> },
        Totals { bank: u16, base: u64, totals: Bank },
        Entries(entries: Vec<(TerminalEntry, bool)>),
        Nothing,
    };
    struct ImportPage = state::ImportPage {
        source: u16, source_epoch: u32, heir: u16, cursor: ExportCursor, next_position: Option<ExportPosition>, content: PageContent,
    };
    struct SlotChange = state::slots::SlotChange { revision: u64, last_cutoff: u64, end_sequence: Option<u64> };
    struct Decision = state::recovery::Decision {
        index: u64, decided_at: u64, bank: u16, bank_sequence: u64, fee_cents: u64, is_charged: bool,
    };
    struct ResumedDecision = state::recovery::ResumedDecision { admitted_at: u64, decision: Decision };
    struct LossReport = state::rollback::LossReport { time: u64, lost_since: u64 };
    struct TermGap = state::rollback::TermGap { last_index: u64, start: u64, end: u64 };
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
        forwarding_rules: Vec<ForwardingRule>,
        live_aliases: Vec<(JobKey, JobKey)>,
        recent_aliases: Vec<(u64, JobKey)>,
        uncertified_decisions: Vec<Decision>,
        resumed_decisions: Vec<ResumedDecision>,
        rule_copies: Vec<(u16, RuleCopy)>,
        slot_changes: Vec<SlotChange>,
        term_gaps: Vec<TermGap>,
        lost_since: Option<u64>,
        loss_reports: Vec<(AgentId, LossReport)>,
        worker_reports: Vec<(u64, u64)>,
        kept_until: Option<u64>,
        unwitnessed_periods: Vec<(u16, (u64, u64))>,
        record: Option<LoggedRecord>,
        imports: Imports,
        is_sealed: bool,
        expiry_clock: ExpiryClock,
    };
}
