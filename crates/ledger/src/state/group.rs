//! One group's key, coordinator, offer, leased ranges and queue.

use std::collections::BTreeMap;

use bulwark_messages::ledger_api::{GroupHealth, GroupKey, Offer};
use bulwark_types::{
    GROUP_QUORUM,
    batch::RowSet,
    ids::{Digest, EpochId, FencingToken},
    job::BlockRange,
    time::Timestamp,
};

use super::{JobKey, Parameters, batch_job::RowGrant, leased_rows::LeasedRows};

#[derive(Debug, Clone, PartialEq)]
pub(crate) struct LiveLease {
    pub key: JobKey,
    pub attempt: u8,
    pub blocks: BlockRange,
    pub challenge: Digest,
    pub expires_at: Timestamp,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub(crate) struct QueuedJob {
    pub block_count: u64,
    /// The group's expected part of the job, in units of 1 / [`bulwark_types::MAX_CANDIDATE_COUNT`].
    pub share: u64,
}

#[derive(Debug, Clone, Default, PartialEq)]
pub(crate) struct Group {
    pub key: Option<GroupKey>,
    pub term: u64,
    pub coordinator: u8,
    pub incarnation: u64,
    pub leased_ends: BTreeMap<EpochId, u64>,
    /// The leader of the Raft term `reservation_term` may have started any block below these indexes.
    pub reserved_ends: BTreeMap<EpochId, u64>,
    pub reservation_term: u64,
    pub oldest_epoch: EpochId,
    pub leases: BTreeMap<FencingToken, LiveLease>,
    pub batch_leases: BTreeMap<FencingToken, LeasedRows>,
    pub newest_batch_token: FencingToken,
    /// The queued jobs that this group can lease, by cut-off.
    pub queue: BTreeMap<(Timestamp, JobKey), QueuedJob>,
    /// The sums of `share` and of `share * block_count` over `queue`.
    pub queued_shares: u64,
    pub queued_block_shares: u64,
    /// The newest offer, which is withdrawn while `report_sequence` is `None`.
    pub offer: Offer,
    pub report_sequence: Option<u64>,
    pub reported_at: Timestamp,
    /// The largest range that the group has offered, but at most its present pool.
    pub peak_block_count: u64,
    pub health: GroupHealth,
    /// The blocks that earlier coordinators discarded.
    pub earlier_discarded_block_count: u64,
}

impl Group {
    /// Of a job's candidates, the one with the lowest rank gets the lease. `position` is among them.
    pub fn rank_candidate(&self, position: usize, parameters: &Parameters) -> usize {
        self.leases.len() + position * parameters.preference_margin as usize
    }

    pub fn start_term(
        &mut self,
        min_term: u64,
        coordinator: u8,
        incarnation: u64,
        leases_expire_at: Timestamp,
    ) {
        self.term = min_term.max(self.term + 1);
        self.coordinator = coordinator;
        self.incarnation = incarnation;
        self.report_sequence = None;
        self.earlier_discarded_block_count = self.build_health().discarded_block_count;
        self.health.discarded_block_count = 0;
        // The new coordinator can continue the evaluations, which costs no attempt.
        (self.batch_leases.values_mut()).for_each(|rows| rows.lapsed_rows = RowSet::default());
        self.extend_leases(leases_expire_at);
    }

    pub fn enqueue_job(&mut self, position: (Timestamp, JobKey), job: QueuedJob) {
        self.queue.insert(position, job);
        self.queued_shares += job.share;
        self.queued_block_shares += job.share * job.block_count;
    }

    pub fn dequeue_job(&mut self, position: (Timestamp, JobKey)) {
        if let Some(job) = self.queue.remove(&position) {
            self.queued_shares -= job.share;
            self.queued_block_shares -= job.share * job.block_count;
        }
    }

    pub fn extend_leases(&mut self, expires_at: Timestamp) {
        for lease in self.leases.values_mut() {
            lease.expires_at = expires_at;
        }
        for rows in self.batch_leases.values_mut() {
            rows.renew_rows(rows.get_running_rows(), expires_at);
        }
    }

    /// Fences the row of `grant`, and forgets a lease with its last row.
    pub fn remove_row(&mut self, grant: RowGrant) {
        if let Some(rows) = self.batch_leases.get_mut(&grant.token) {
            rows.live_rows = rows.live_rows - RowSet::from_iter([grant.row_index.into()]);
            if rows.live_rows.is_empty() {
                self.batch_leases.remove(&grant.token);
            }
        }
    }

    pub fn has_leases(&self) -> bool {
        !self.leases.is_empty() || !self.batch_leases.is_empty()
    }

    /// Returns the number of rows that `select_rows` finds in the batch leases.
    pub fn count_rows(&self, select_rows: fn(&LeasedRows) -> RowSet) -> usize {
        (self
            .batch_leases
            .values()
            .map(|rows| select_rows(rows).len()))
        .sum()
    }

    pub fn has_quorum(&self) -> bool {
        let live_members = self.health.live_members.iter().filter(|&&is_live| is_live);
        live_members.count() >= GROUP_QUORUM
    }

    /// Replaces the offer and the health if `sequence` is new.
    pub fn replace_offer(
        &mut self,
        sequence: u64,
        offer: Offer,
        health: GroupHealth,
        now: Timestamp,
    ) {
        if Some(sequence) <= self.report_sequence {
            return;
        }
        (self.report_sequence, self.reported_at) = (Some(sequence), now);
        (self.offer, self.health) = (offer, health);
        let sizes = self.list_unleased().map(|range| range.end - range.start);
        self.peak_block_count = sizes.fold(self.peak_block_count, u64::max);
        if self.offer.max_pool_block_count > 0 {
            self.peak_block_count = self.peak_block_count.min(self.offer.max_pool_block_count);
        }
    }

    pub fn is_offer_fresh(&self, now: Timestamp, parameters: &Parameters) -> bool {
        self.report_sequence.is_some()
            && now.get_ms_since(self.reported_at) < parameters.offer_lifetime_ms
    }

    pub fn has_free_slot(&self, now: Timestamp, parameters: &Parameters) -> bool {
        self.is_offer_fresh(now, parameters)
            && self.leases.len() < self.offer.max_lease_count as usize
    }

    /// Iterates over the nonempty parts of the offer that no lease has overlapped.
    pub fn list_unleased(&self) -> impl Iterator<Item = BlockRange> {
        (self.offer.ranges.iter())
            .filter(|range| range.epoch >= self.oldest_epoch && range.epoch.term <= self.term)
            .map(|range| BlockRange {
                start: (range.start).max(*self.leased_ends.get(&range.epoch).unwrap_or(&0)),
                ..*range
            })
            .filter(|range| range.start < range.end)
    }

    /// Like [`Self::list_unleased`], without the blocks below each epoch's entry in `ends`.
    pub fn list_unleased_from(
        &self,
        ends: &BTreeMap<EpochId, u64>,
    ) -> impl Iterator<Item = BlockRange> {
        (self.list_unleased())
            .map(|range| BlockRange {
                start: (range.start).max(*ends.get(&range.epoch).unwrap_or(&0)),
                ..range
            })
            .filter(|range| range.start < range.end)
    }

    /// Returns the range that a lease of `block_count` blocks would take now.
    pub fn find_blocks(
        &self,
        block_count: u64,
        now: Timestamp,
        parameters: &Parameters,
    ) -> Option<BlockRange> {
        self.list_unleased_from(&self.reserved_ends)
            .find(|range| range.end - range.start >= block_count)
            .filter(|_| self.has_free_slot(now, parameters))
            .map(|range| BlockRange {
                end: range.start + block_count,
                ..range
            })
    }

    /// Returns whether a deferrable job of `block_count` blocks leaves `reserved_percent` of the slots
    /// and of the stock. An idle group has no reserve, so that a small pool delays no job.
    pub fn has_spare_capacity(&self, block_count: u64, reserved_percent: u8) -> bool {
        let get_reserve = |total: u64| total.saturating_mul(reserved_percent.into()) / 100;
        let slot_count = u64::from(self.offer.max_lease_count);
        self.leases.is_empty()
            || (self.leases.len() as u64 + get_reserve(slot_count) < slot_count
                && self.count_stock() >= get_reserve(self.peak_block_count) + block_count)
    }

    pub fn count_stock(&self) -> u64 {
        (self.list_unleased()).fold(0, |sum, range| sum.saturating_add(range.end - range.start))
    }

    /// Returns whether the group can evaluate by its last report, and has stock or makes some.
    pub fn accepts_leases(&self) -> bool {
        self.has_quorum()
            && self.offer.max_lease_count > 0
            && (self.health.production_blocks_per_second > 0 || self.count_stock() > 0)
    }

    /// Returns whether no lease can have overlapped `blocks`.
    pub fn is_unleased(&self, blocks: BlockRange) -> bool {
        blocks.epoch >= self.oldest_epoch
            && blocks.epoch.term <= self.term
            && blocks.start >= *self.leased_ends.get(&blocks.epoch).unwrap_or(&0)
    }

    pub fn raise_leased_end(&mut self, epoch: EpochId, end: u64, parameters: &Parameters) {
        self.leased_ends.insert(epoch, end);
        while self.leased_ends.len() > parameters.max_epoch_count as usize {
            self.leased_ends.pop_first();
            self.oldest_epoch = *self.leased_ends.keys().next().expect("epochs remain");
        }
    }

    pub fn reserve_blocks(&mut self, raft_term: u64, epoch: EpochId, end: u64) {
        (self.reserved_ends).retain(|&epoch, _| epoch >= self.oldest_epoch);
        let reserved_end = self.reserved_ends.entry(epoch).or_default();
        (*reserved_end, self.reservation_term) = (end.max(*reserved_end), raft_term);
    }

    /// Returns whether the leader of `raft_term` may start `blocks` before it logs their lease.
    pub fn is_reserved(&self, raft_term: u64, blocks: BlockRange) -> bool {
        self.reservation_term == raft_term
            && self.reserved_ends.get(&blocks.epoch) >= Some(&blocks.end)
    }

    /// The former leader may have started these blocks in leases that the log lacks.
    pub fn discard_reserved_blocks(&mut self) {
        let stock_block_count = self.count_stock();
        for (epoch, reserved_end) in std::mem::take(&mut self.reserved_ends) {
            (self.leased_ends.entry(epoch)).and_modify(|end| *end = reserved_end.max(*end));
        }
        self.earlier_discarded_block_count = (self.earlier_discarded_block_count)
            .saturating_add(stock_block_count - self.count_stock());
    }

    pub fn insert_lease(&mut self, token: FencingToken, lease: LiveLease, parameters: &Parameters) {
        self.raise_leased_end(lease.blocks.epoch, lease.blocks.end, parameters);
        self.leases.insert(token, lease);
    }

    pub fn build_health(&self) -> GroupHealth {
        GroupHealth {
            discarded_block_count: (self.health.discarded_block_count)
                .saturating_add(self.earlier_discarded_block_count),
            ..self.health.clone()
        }
    }
}
