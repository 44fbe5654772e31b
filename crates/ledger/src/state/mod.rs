//! The pure state machine of one shard. Its only inputs are log entries.
//!
//! The state holds live jobs only. It emits each terminal job as a numbered [`TerminalEntry`] and
//! never reads one back, so applying an entry needs no I/O.

pub(crate) mod bank;
pub(crate) mod batch_job;
mod batch_leases;
mod books;
pub mod command;
mod exports;
mod fee_blocks;
mod forwarding;
mod grants;
pub(crate) mod group;
mod holds;
pub(crate) mod imports;
pub(crate) mod job;
mod lease_assigner;
mod lease_cursors;
pub(crate) mod leased_rows;
mod leases;
mod life_cycle;
mod parameters;
mod policies;
mod queries;
pub(crate) mod range_set;
mod record;
pub(crate) mod recovery;
mod reservation_sizer;
mod retention;
pub(crate) mod rollback;
mod share_collector;
pub(crate) mod slots;
mod terminal_entry;

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    sync::Arc,
};

use bulwark_consensus::AppliedEntry;
use bulwark_messages::ledger_api::ShardTotals;
use bulwark_types::{
    expiry_clock::ExpiryClock,
    ids::{AgentId, BankId, FencingToken, GroupId, ShardId},
    record::{ClusterRecord, LoggedFacts},
    slot_table::ForwardingRule,
    time::Timestamp,
};

use self::{
    bank::Bank,
    group::Group,
    imports::Imports,
    job::LiveJob,
    recovery::{Decision, ResumedDecision},
    rollback::{LossReport, TermGap},
    slots::SlotChange,
};
pub use self::{
    batch_leases::CollectableJob,
    command::{NewJob, RowRefusal},
    forwarding::RuleCopy,
    holds::ClaimRefusal,
    imports::ImportPage,
    job::JobKey,
    job::LoggedJob,
    lease_assigner::{
        AssignedLease, Assignment, GroupCapacity, LeaseAssigner, LeaseRequest, LeaseSettings,
        ReadyRow,
    },
    lease_cursors::LeaseCursors,
    parameters::Parameters,
    policies::PolicyInForce,
    record::LoggedRecord,
    share_collector::ShareCollector,
    terminal_entry::TerminalEntry,
};
use crate::command::{Command, CommandResult};

/// The longest interval between entries while a lease is live. The leader appends ticks to keep it.
pub const LEASE_TICK_INTERVAL_MS: u64 = 100;

/// The replicated state of one shard.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct LedgerState {
    /// The index, time and seed of the newest entry.
    pub(crate) index: u64,
    pub(crate) time: Timestamp,
    pub(crate) seed: [u8; 32],
    /// The index and time of the newest certified entry, and of all later entries.
    pub(crate) entry_times: VecDeque<(u64, Timestamp)>,
    /// The start and the end of the newest outage or change of leader.
    pub(crate) suspended_at: Timestamp,
    pub(crate) resumed_at: Timestamp,
    /// The newest and the longest changes of leader, from version 6 on.
    pub(crate) term_gaps: Vec<TermGap>,
    /// The earliest `lost_since` of this epoch's [`Command::RecordLostEntry`] without an agent.
    pub(crate) lost_since: Option<Timestamp>,
    pub(crate) loss_reports: BTreeMap<AgentId, LossReport>,
    /// The `time` of this epoch's [`Command::RecordWorkerReport`] by its `lost_since`.
    pub(crate) worker_reports: BTreeMap<Timestamp, Timestamp>,
    /// The jobs admitted by this time were live when the epoch began, and it has kept them.
    pub(crate) kept_until: Option<Timestamp>,
    /// For each bank whose kept jobs await [`Command::ResolveKeptJobs`], the start of the oldest, and the end of the copy.
    pub(crate) unwitnessed_periods: BTreeMap<BankId, (Timestamp, Timestamp)>,
    pub(crate) jobs: BTreeMap<JobKey, LiveJob>,
    pub(crate) cutoffs: BTreeSet<(Timestamp, JobKey)>,
    /// The newest token of each job that has been leased and has no result.
    pub(crate) newest_tokens: BTreeMap<FencingToken, JobKey>,
    /// Jobs with an uncertified result, and the index of the entry that holds it.
    pub(crate) provisional: VecDeque<(u64, JobKey)>,
    /// The decisions of the entries after the newest certified one, from version 5 on.
    pub(crate) uncertified_decisions: VecDeque<Decision>,
    /// This epoch's decisions of jobs that were live across an outage or a change of leader, from version 6 on.
    pub(crate) resumed_decisions: VecDeque<ResumedDecision>,
    pub(crate) groups: BTreeMap<GroupId, Group>,
    pub(crate) banks: BTreeMap<BankId, Bank>,
    pub(crate) live_bytes: u64,
    /// The longest time from any job's admission to its deadline.
    pub(crate) max_timeout_ms: u64,
    /// The retained terminal entries are `first_sequence..next_sequence`.
    pub(crate) first_sequence: u64,
    pub(crate) next_sequence: u64,
    /// The keys of the newest terminal entries.
    pub(crate) recent_keys: VecDeque<JobKey>,
    /// The key of each live job by its [`JobKey::find_alias`].
    pub(crate) live_aliases: BTreeMap<JobKey, JobKey>,
    /// The aliases of the entries in `recent_keys`, with their sequence numbers.
    pub(crate) recent_aliases: VecDeque<(u64, JobKey)>,
    pub(crate) totals: ShardTotals,
    /// The newest fencing token less the number of leases.
    pub(crate) skipped_token_count: u64,
    pub(crate) parameters: Parameters,
    pub(crate) policies: BTreeMap<String, PolicyInForce>,
    /// Retention and forced recoveries have removed no job that was admitted from this time on.
    pub(crate) complete_since: Timestamp,
    pub(crate) forced_recovery_ids: BTreeSet<u64>,
    pub(crate) slot_changes: Vec<SlotChange>,
    /// What 1ae7cd0 or an earlier release logged: this shard's rules, and each earlier shard's for this one.
    pub(crate) forwarding_rules: Vec<ForwardingRule>,
    pub(crate) rule_copies: BTreeMap<ShardId, RuleCopy>,
    pub(crate) record: Option<Arc<LoggedRecord>>,
    pub(crate) imports: Imports,
    pub(crate) is_sealed: bool,
    /// As of the last [`Command::RecordElapsedTime`], from version 7 on.
    pub(crate) expiry_clock: ExpiryClock,
}

/// A change that the state's owner acts on.
#[derive(Debug, Clone, PartialEq)]
pub enum Event {
    /// An entry for the terminal store. It is also the next callback of its bank.
    Terminal(Arc<TerminalEntry>),
    /// A group has a new batch lease.
    BatchLeased(GroupId),
    /// A row has a provisional result.
    RowFinished {
        /// The signing group.
        group: GroupId,
        /// The row's blocks.
        block_count: u64,
        /// The ledger time since its lease's entry.
        duration_ms: u64,
    },
    /// A lease ended without a result or a release.
    LeaseExpired(GroupId),
    /// A group has a new coordinator term.
    CoordinatorChanged(GroupId),
}

impl LedgerState {
    /// Applies `entry`, whose decoded commands are `commands`, appends its effects to `events`, and
    /// returns the result of each command.
    pub fn apply_decoded_entry(
        &mut self,
        entry: &AppliedEntry,
        commands: Vec<Command>,
        events: &mut Vec<Event>,
    ) -> Vec<CommandResult> {
        if entry.is_first_of_term && self.parameters.version >= 6 {
            self.term_gaps.push(TermGap {
                last_index: self.index,
                start: self.time,
                end: Timestamp(entry.time_ms),
            });
            if self.parameters.version >= 7 {
                self.trim_term_gaps();
            }
        }
        self.index = entry.index;
        self.time = Timestamp(entry.time_ms);
        self.seed = entry.seed;
        if self.is_at_epoch_start() {
            self.record_epoch_time();
        }
        let commit_index = entry.certification.commit_index;
        let former_commit_time = self.entry_times.front().map(|entry| entry.1);
        let certified_time = self.record_entry_time(commit_index);
        let is_outage =
            self.time.get_ms_since(certified_time) > self.parameters.outage_threshold_ms;
        if entry.is_first_of_term || is_outage {
            (self.suspended_at, self.resumed_at) = (certified_time, self.time);
            self.trim_resumed_decisions();
            let expires_at = self.compute_lease_expiry();
            for group in self.groups.values_mut() {
                group.extend_leases(expires_at);
            }
        }
        if entry.is_first_of_term {
            (self.groups.values_mut()).for_each(Group::discard_reserved_blocks);
        }
        if let Some(recovery) = entry.recovery {
            self.replay_recovery(recovery, former_commit_time);
        }
        (self.uncertified_decisions).retain(|decision| decision.index > commit_index);
        self.certify_results(commit_index, events);
        self.expire_jobs(events);
        self.record_slot_change_ends();
        self.expire_leases(events);
        self.expire_rows(events);
        self.expire_holds();
        (commands.into_iter())
            .map(|command| self.apply_command(command, events))
            .collect()
    }

    /// Records the current entry, and returns the time of the newest entry up to `commit_index`.
    fn record_entry_time(&mut self, commit_index: u64) -> Timestamp {
        while (self.entry_times.get(1)).is_some_and(|&(index, _)| index <= commit_index) {
            self.entry_times.pop_front();
        }
        let certified_time = self.entry_times.front().map_or(self.time, |entry| entry.1);
        self.entry_times.push_back((self.index, self.time));
        certified_time
    }

    /// Like [`Self::get_logged_facts`], after the `commands` that follow this state. Those that change a
    /// fact depend on no other command, and not on ledger time.
    pub(crate) fn replay_logged_facts(mut self, commands: Vec<Command>) -> LoggedFacts {
        for command in commands {
            match command {
                Command::Submit(_) => self.totals.admitted_count += 1,
                Command::GrantLease(command) => {
                    self.totals.admitted_count += command.new_jobs.iter().flatten().count() as u64
                }
                Command::RegisterKey { .. }
                | Command::SetPolicy { .. }
                | Command::RecordForcedRecoveries(_)
                | Command::AddForwardingRule(_)
                | Command::RestoreForwardingRules { .. }
                | Command::StoreRuleCopy { .. } => {
                    drop(self.apply_command(command, &mut Vec::new()))
                }
                _ => {}
            }
        }
        self.get_logged_facts()
    }

    /// Like [`Self::list_imported_shards`], after the `commands` that follow this state, and then `record`.
    pub(crate) fn replay_imports(
        mut self,
        commands: Vec<Command>,
        record: &ClusterRecord,
    ) -> BTreeSet<ShardId> {
        for command in commands {
            if let Command::Import(_) | Command::AbandonImport { .. } | Command::SetRecord(_) =
                command
            {
                self.apply_command(command, &mut Vec::new());
            }
        }
        self.discard_outdated_imports(record);
        self.list_imported_shards().collect()
    }

    fn apply_command(&mut self, command: Command, events: &mut Vec<Event>) -> CommandResult {
        match command {
            _ if self.is_sealed && exports::is_refused_when_sealed(&command) => CommandResult::Done,
            Command::Seal => {
                self.seal(events);
                CommandResult::Done
            }
            Command::Import(page) => {
                self.import_page(page, events);
                CommandResult::Done
            }
            Command::AbandonImport { origin, heir } => {
                self.abandon_import(origin, heir);
                CommandResult::Done
            }
            Command::Submit(submission) => self.submit_job(submission),
            Command::GrantLease(command) => self.grant_batch_lease(&command, events),
            Command::CompleteRows { group, completions } => {
                self.complete_rows(group, &completions, events);
                CommandResult::Done
            }
            Command::AcknowledgeCallbacks { bank, sequences } => {
                if let Some(bank) = self.banks.get_mut(&bank) {
                    bank.acknowledge_callbacks(sequences, &self.parameters);
                }
                CommandResult::Done
            }
            Command::SetWebhook {
                bank,
                agent_index,
                has_webhook,
            } => {
                let bank = self.banks.entry(bank).or_default();
                bank.webhooks.insert(agent_index, has_webhook);
                CommandResult::Done
            }
            Command::ReportBook {
                bank,
                report,
                agent_index,
                required_agent_count,
            } => {
                let record = self.compute_book_record(
                    bank,
                    report,
                    agent_index,
                    required_agent_count,
                    self.time,
                );
                self.banks.entry(bank).or_default().book = record;
                CommandResult::Done
            }
            Command::SwapSiblingRegister {
                bank,
                agent_index,
                write,
            } => {
                (self.banks.entry(bank).or_default().sibling_register)
                    .apply_write(agent_index, write);
                CommandResult::Done
            }
            Command::WriteHolds {
                bank,
                register,
                entries,
            } => {
                self.write_holds(bank, &register, &entries);
                CommandResult::Done
            }
            Command::DiscardCallbacks { bank, end_sequence } => {
                (self.banks.entry(bank).or_default()).discard_callbacks(end_sequence);
                CommandResult::Done
            }
            Command::Redeliver(record) => {
                self.append_terminal_entry(record, None, events);
                CommandResult::Done
            }
            Command::RedeliverEntry {
                record,
                original_sequence,
            } => self.redeliver_entry(record, original_sequence, events),
            Command::RegisterKey { group, key } => {
                self.groups.entry(group).or_default().key.get_or_insert(key);
                CommandResult::Group(self.build_group_record(group).into())
            }
            Command::ClaimCoordinator {
                worker,
                previous_term,
                incarnation,
            } => {
                let expires_at = self.compute_lease_expiry();
                let min_term = self.get_min_coordinator_term();
                let group = self.groups.entry(worker.group).or_default();
                if group.term == previous_term {
                    group.start_term(min_term, worker.member, incarnation, expires_at);
                    events.push(Event::CoordinatorChanged(worker.group));
                }
                CommandResult::Group(self.build_group_record(worker.group).into())
            }
            Command::Report { worker, report } => self.apply_report(worker, report, events),
            Command::Prune {
                first_sequence,
                first_bank_sequences,
                limit,
            } => {
                self.complete_since = self.complete_since.max(limit);
                self.first_sequence = first_sequence.clamp(self.first_sequence, self.next_sequence);
                for (bank, sequence) in first_bank_sequences {
                    let sequence = sequence.min(self.find_import_retention_end(bank, sequence));
                    if let Some(bank) = self.find_bank_mut(bank, sequence) {
                        bank.prune_entries(sequence);
                    }
                }
                CommandResult::Done
            }
            Command::ExpireEntries {
                bank,
                mut sequences,
            } => {
                let first_sequence = sequences.first().copied().unwrap_or(0);
                let end = self.find_import_retention_end(bank, first_sequence);
                sequences.retain(|&sequence| sequence < end);
                if let Some(bank) = self.find_bank_mut(bank, first_sequence) {
                    bank.expire_entries(sequences);
                }
                CommandResult::Done
            }
            Command::MoveEntries {
                first_sequence,
                entries,
            } => {
                self.move_entries(first_sequence, entries, events);
                CommandResult::Done
            }
            Command::StartEpoch {
                recovery_id,
                keeps_live_jobs,
                needs_witnesses,
            } => {
                self.start_epoch(recovery_id, keeps_live_jobs, needs_witnesses, events);
                CommandResult::Done
            }
            Command::ResolveKeptJobs { bank, is_witnessed } => {
                self.resolve_kept_jobs(bank, is_witnessed, events);
                CommandResult::Done
            }
            Command::RecordLostEntry {
                bank,
                agent_index,
                time,
                lost_since,
            } => {
                self.record_lost_entry(bank, agent_index, LossReport { time, lost_since });
                CommandResult::Done
            }
            Command::RecordWorkerReport { time, lost_since } => {
                self.worker_reports.entry(lost_since).or_insert(time);
                CommandResult::Done
            }
            Command::WithdrawLostEntry(agent) => {
                self.loss_reports.remove(&agent);
                CommandResult::Done
            }
            Command::LoseFormerOutcomes { bank, time } => {
                self.lose_former_outcomes(bank, time, events);
                CommandResult::Done
            }
            Command::RecordForcedRecoveries(ids) => {
                ids.into_iter().for_each(|id| self.record_recovery(id));
                CommandResult::Done
            }
            Command::SetPolicy {
                name,
                previous_version,
                policy,
            } => {
                self.set_policy(name, previous_version, policy);
                CommandResult::Done
            }
            Command::AddForwardingRule(rule) => {
                self.add_forwarding_rule(rule);
                CommandResult::Done
            }
            Command::StoreRuleCopy { source, copy } => {
                self.store_rule_copy(source, copy);
                CommandResult::Done
            }
            Command::RestoreForwardingRules { rules, .. } => {
                (rules.into_iter()).for_each(|rule| self.add_forwarding_rule(rule));
                CommandResult::Done
            }
            Command::RecordElapsedTime(interval) => {
                self.expiry_clock.add_interval(interval);
                CommandResult::Done
            }
            Command::SetSettings(_) => CommandResult::Done,
            Command::SetRecord(record) => {
                self.set_record(record);
                CommandResult::Done
            }
            Command::SetParameters(mut parameters) => {
                // The version can have risen since the leader chose `parameters`.
                if self.parameters.version >= 5 {
                    parameters.version = parameters.version.max(self.parameters.version);
                }
                if self.parameters.version < 7 && parameters.version >= 7 {
                    self.expiry_clock = ExpiryClock::new(self.time);
                }
                self.parameters = parameters;
                CommandResult::Done
            }
        }
    }
}
