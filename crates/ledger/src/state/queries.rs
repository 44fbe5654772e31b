//! Reads of the state.

use std::{cell::LazyCell, collections::BTreeMap, collections::HashSet, ops::Range};

use bulwark_messages::ledger_api::{Account, GroupRecord, GroupStatus, JobRecord, ShardTotals};
use bulwark_types::{
    expiry_clock::ExpiryClock,
    ids::{BankId, FencingToken, GroupId, PublicKey},
    sibling_register::SiblingRegister,
    time::Timestamp,
};

use super::{
    JobKey, LEASE_TICK_INTERVAL_MS, LedgerState, Parameters, group::Group, leased_rows::LeasedRows,
};
use crate::command::LoggedReport;

impl LedgerState {
    /// Returns the ledger time of the newest entry.
    pub fn get_time(&self) -> Timestamp {
        self.time
    }

    /// Returns the parameters with which the next entry is applied.
    pub fn get_parameters(&self) -> Parameters {
        self.parameters
    }

    /// Returns when the newest outage of the ledger or change of its leader ended.
    pub fn get_resumption_time(&self) -> Timestamp {
        self.resumed_at
    }

    /// Returns the ledger time from which the state needs an entry, if it needs one.
    pub fn get_tick_time(&self) -> Option<Timestamp> {
        let has_uncertified_decision = !self.uncertified_decisions.is_empty();
        let Some(&(cutoff, _)) = self.cutoffs.first() else {
            return has_uncertified_decision.then_some(self.time);
        };
        Some(if !self.provisional.is_empty() {
            self.time
        } else if has_uncertified_decision || self.groups.values().any(Group::has_leases) {
            cutoff.min(self.time.add_ms(LEASE_TICK_INTERVAL_MS))
        } else {
            cutoff
        })
    }

    /// Returns the log index of the newest result that waits for an entry that certifies it.
    pub fn get_provisional_index(&self) -> Option<u64> {
        self.provisional.back().map(|&(index, _)| index)
    }

    /// Returns the shard's totals, in which `refused_count` is 0.
    pub fn get_totals(&self) -> &ShardTotals {
        &self.totals
    }

    /// Returns the number of live jobs.
    pub fn count_live_jobs(&self) -> usize {
        self.jobs.len()
    }

    /// Returns the memory that all live jobs occupy, and the part of it that is `bank`'s.
    pub fn measure_live_bytes(&self, bank: BankId) -> (u64, u64) {
        let bank_bytes = self.banks.get(&bank).map_or(0, |bank| bank.live_bytes);
        (self.live_bytes, bank_bytes)
    }

    /// Returns whether job `key` is admitted and not terminal.
    pub fn is_live(&self, key: JobKey) -> bool {
        self.jobs.contains_key(&key) || self.live_aliases.contains_key(&key)
    }

    /// Returns whether job `key` is not live, and is known to have no entry from `checked_sequence` on.
    pub fn is_absent_since(&self, key: JobKey, checked_sequence: u64) -> bool {
        let unchecked_count = self.next_sequence.saturating_sub(checked_sequence) as usize;
        let mut unchecked_keys = self.recent_keys.iter().rev().take(unchecked_count);
        let mut unchecked_aliases =
            (self.recent_aliases.iter().rev()).take_while(|entry| entry.0 >= checked_sequence);
        !self.is_live(key)
            && unchecked_count <= self.recent_keys.len()
            && unchecked_keys.all(|&recent| recent != key)
            && unchecked_aliases.all(|entry| entry.1 != key)
    }

    /// Raises the `checked_sequence` of each key that is known to have no entry from there on, so that
    /// [`Self::is_absent_since`] holds for it however many other jobs end.
    pub fn advance_checked_sequences<'a>(
        &self,
        checks: impl IntoIterator<Item = (JobKey, &'a mut u64)>,
    ) {
        let first_sequence = self.next_sequence - self.recent_keys.len() as u64;
        let aliases = self.recent_aliases.iter().map(|entry| &entry.1);
        let recent_keys =
            LazyCell::new(|| HashSet::<_>::from_iter(self.recent_keys.iter().chain(aliases)));
        for (key, checked_sequence) in checks {
            if (first_sequence..self.next_sequence).contains(checked_sequence)
                && !recent_keys.contains(&key)
            {
                *checked_sequence = self.next_sequence;
            }
        }
    }

    /// Returns the record and the cut-off of job `key`, if it is live.
    pub fn get_live_job(&self, key: JobKey) -> Option<(JobRecord, Timestamp)> {
        let job = self.jobs.get(self.live_aliases.get(&key).unwrap_or(&key))?;
        Some((job.build_record(job.get_visible_state()), job.cutoff))
    }

    /// Returns the sequence numbers of the retained terminal entries.
    pub fn get_retained_sequences(&self) -> Range<u64> {
        self.first_sequence..self.next_sequence
    }

    /// Returns the clock by which retention and holds end. Before version 7, all ledger time counts as elapsed.
    pub fn get_expiry_clock(&self) -> ExpiryClock {
        match self.parameters.version {
            ..7 => ExpiryClock::new(self.time),
            _ => self.expiry_clock.clone(),
        }
    }

    /// Returns the time before which entries are older than `retention_ms`.
    pub fn get_prune_limit(&self, retention_ms: u64) -> Timestamp {
        self.get_expiry_clock().find_time_before(retention_ms)
    }

    /// Returns the prune limit and the present for the history with `base`. An import's times are those of another
    /// shard, which has not followed the steps of this one's clocks.
    pub fn get_retention_times(&self, base: u64, retention_ms: u64) -> (Timestamp, Timestamp) {
        let limit = self.get_prune_limit(retention_ms);
        if base == 0 {
            return (limit, self.time);
        }
        let now = self.get_expiry_clock().get_deletion_time();
        (limit.min(now.subtract_ms(retention_ms)), now)
    }

    /// Returns the time by which the entries of holds are deleted.
    pub fn get_expiry_time(&self) -> Timestamp {
        self.get_expiry_clock().get_deletion_time()
    }

    /// Returns the bank sequence numbers of the retained terminal entries of `bank`.
    pub fn get_bank_sequences(&self, bank: BankId) -> Range<u64> {
        self.get_history_sequences(bank, 0)
    }

    /// Iterates over the banks that have submitted a job or reported a webhook setting.
    pub fn list_banks(&self) -> impl Iterator<Item = BankId> {
        self.banks.keys().copied()
    }

    /// Returns the fee totals of `bank`.
    pub fn get_account(&self, bank: BankId) -> Account {
        self.get_history_account(bank, 0)
    }

    /// Returns which agents of `bank` contribute without which.
    pub fn get_sibling_register(&self, bank: BankId) -> SiblingRegister {
        let stored = self.banks.get(&bank).map(|bank| &bank.sibling_register);
        let mut register = stored.cloned().unwrap_or_default();
        // The import has added nothing for a bank that the retired shard did not know.
        register.retired_shards.extend(self.list_imported_shards());
        register
    }

    /// Iterates over those of the bank sequence numbers `sequences` that are in the outbox of `bank`.
    pub fn list_callbacks(
        &self,
        bank: BankId,
        sequences: Range<u64>,
    ) -> impl DoubleEndedIterator<Item = u64> {
        (self.banks.get(&bank).into_iter())
            .flat_map(move |bank| bank.outbox.list_within(sequences.clone()))
    }

    /// Returns, by the index of each agent of `bank` that has reported, whether it delivers callbacks.
    pub fn get_webhooks(&self, bank: BankId) -> BTreeMap<u8, bool> {
        (self.banks.get(&bank)).map_or_else(BTreeMap::new, |bank| bank.webhooks.clone())
    }

    /// Returns the number of callbacks in all outboxes.
    pub fn count_callbacks(&self) -> u64 {
        (self.banks.values().map(|bank| bank.outbox.count_values())).sum()
    }

    /// Iterates over the registered group keys.
    pub fn list_group_keys(&self) -> impl Iterator<Item = (GroupId, PublicKey)> {
        (self.groups.iter()).filter_map(|(&id, group)| Some((id, group.key.as_ref()?.public_key)))
    }

    /// Returns the coordinator term of `group`.
    pub fn get_group_term(&self, group: GroupId) -> u64 {
        self.groups.get(&group).map_or(0, |group| group.term)
    }

    /// Returns the replicated state of `group`.
    pub fn build_group_record(&self, group: GroupId) -> GroupRecord {
        let record =
            (self.groups.get(&group)).map_or_else(GroupRecord::default, |group| GroupRecord {
                recovery_id: 0,
                key: group.key.clone(),
                term: group.term,
                coordinator: group.coordinator,
                incarnation: group.incarnation,
                leased_ends: group.leased_ends.clone().into_iter().collect(),
                oldest_epoch: group.oldest_epoch,
                live_batch_leases: Vec::new(),
            });
        GroupRecord {
            recovery_id: self.get_recovery_id(),
            live_batch_leases: (self.list_batch_leases(group, FencingToken::default()))
                .map(|committed| (committed.lease.token, committed.lease.blocks))
                .collect(),
            ..record
        }
    }

    /// Returns a value that changes with each forced recovery or restore.
    pub fn get_recovery_id(&self) -> u64 {
        (self.forced_recovery_ids.iter()).fold(0, |sum, id| sum ^ id)
    }

    /// Returns the key that verifies the receipts of `group`.
    pub fn get_group_key(&self, group: GroupId) -> Option<PublicKey> {
        Some(self.groups.get(&group)?.key.as_ref()?.public_key)
    }

    /// Returns whether `group` has a live lease or a queued job.
    pub fn has_jobs(&self, group: GroupId) -> bool {
        (self.groups.get(&group)).is_some_and(|group| group.has_leases() || !group.queue.is_empty())
    }

    /// Returns whether `group` has no lease, and `report` only repeats its offer.
    pub fn is_offer_unchanged(&self, group: GroupId, report: &LoggedReport) -> bool {
        (self.groups.get(&group)).is_some_and(|group| {
            !group.has_leases()
                && self.is_group_available(group, self.time)
                && group.offer.ranges == report.offer.ranges
        })
    }

    /// Returns whether a job with `cutoff` can wait for spare capacity at ledger time `now`.
    pub fn is_deferrable(&self, cutoff: Timestamp, now: Timestamp) -> bool {
        cutoff.get_ms_since(now) > self.parameters.deferral_threshold_ms
    }

    /// Iterates over the groups that have registered a key, as of ledger time `now`.
    pub fn list_group_statuses(&self, now: Timestamp) -> impl Iterator<Item = GroupStatus> {
        let registered = self
            .groups
            .iter()
            .filter_map(|(&id, group)| Some((id, group, group.key.as_ref()?)));
        registered.map(move |(id, group, key)| {
            let stock_block_count = group.count_stock();
            GroupStatus {
                group: id,
                public_key: key.public_key,
                is_available: group.accepts_leases()
                    && self.measure_silence_ms(group, now) < self.parameters.offer_lifetime_ms,
                coordinator: group.coordinator,
                stock_block_count,
                leased_count: (group.leases.len() + group.count_rows(LeasedRows::get_running_rows))
                    as u32,
                queued_count: (group.queue.len() + group.count_rows(LeasedRows::get_stalled_rows))
                    as u32,
                health: group.build_health(),
            }
        })
    }

    /// Returns the time since the newest offer of `group`, or since the ledger resumed if the group was
    /// reporting before the outage.
    pub(super) fn measure_silence_ms(&self, group: &Group, now: Timestamp) -> u64 {
        let reported_at = group.reported_at;
        if self.suspended_at.get_ms_since(reported_at) < self.parameters.offer_lifetime_ms {
            now.get_ms_since(reported_at.max(self.resumed_at))
        } else {
            now.get_ms_since(reported_at)
        }
    }

    /// Returns whether `group` can get a batch lease at ledger time `now`, if it has the blocks.
    pub(super) fn is_group_available(&self, group: &Group, now: Timestamp) -> bool {
        let silence_ms = self.measure_silence_ms(group, now);
        group.report_sequence.is_some()
            && group.accepts_leases()
            && silence_ms < self.parameters.offer_lifetime_ms
    }
}
