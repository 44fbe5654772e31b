//! The coordinator's account of the group's blocks: what to offer, to generate and to drop.

use std::{cmp::Reverse, collections::BTreeMap, time::Duration};

use bulwark_messages::ledger_api::{GroupRecord, MAX_OFFER_RANGE_COUNT};
use bulwark_types::{GROUP_QUORUM, GROUP_SIZE, ids::EpochId, job::BlockRange};

use super::{assessment::Assessment, committee::Committee};
use crate::{MemberSet, context::Context, liveness::Liveness, message::Holding};

/// Stock with this many live holders survives one more dropout. More holders rank no higher, so
/// that the older stock is used up instead of discarded.
const SAFE_HOLDER_COUNT: usize = GROUP_QUORUM + 1;

#[derive(Default)]
struct Epoch {
    /// The highest index that three members have ever confirmed as their end.
    confirmed_end: u64,
    /// Set by a withdrawal. Until then the ledger may lease the blocks from an earlier offer.
    drop_time: Option<Duration>,
    /// Whether a lease has failed for lack of holders, as when only three members can read a job's inputs.
    has_lost_lease: bool,
}

/// The unleased blocks of one epoch.
struct Remainder {
    range: BlockRange,
    holders: MemberSet,
    /// Includes the blocks whose holders are absent now.
    confirmed_block_count: u64,
}

impl Remainder {
    fn count_blocks(&self) -> u64 {
        self.range.end.saturating_sub(self.range.start)
    }
}

#[derive(Default)]
pub(super) struct Stock {
    /// The epochs that any member has reported.
    epochs: BTreeMap<EpochId, Epoch>,
    /// The index after the last block of any lease that a member has heard of. Offers start there.
    leased_ends: BTreeMap<EpochId, u64>,
    /// Likewise for the leases that the ledger has shown this coordinator. Members hear of a lease before
    /// that, and floors at `leased_ends` would make its standbys drop its blocks.
    committed_ends: BTreeMap<EpochId, u64>,
    oldest_epoch: EpochId,
    /// The size of the smallest job so far. A shorter remainder of an ended epoch is useless.
    min_job_block_count: Option<u64>,
    pub(super) discarded_block_count: u64,
}

impl Stock {
    pub(super) fn record_group(&mut self, record: &GroupRecord) {
        for &(epoch, end) in &record.leased_ends {
            self.raise_committed_end(epoch, end);
        }
        self.oldest_epoch = self.oldest_epoch.max(record.oldest_epoch);
        for ends in [&mut self.leased_ends, &mut self.committed_ends] {
            ends.retain(|epoch, _| *epoch >= self.oldest_epoch || self.epochs.contains_key(epoch));
        }
    }

    /// Takes a polled lease of `range`, whose smallest job needs `block_count` blocks.
    pub(super) fn record_lease(&mut self, range: BlockRange, block_count: u64) {
        self.raise_committed_end(range.epoch, range.end);
        self.min_job_block_count = Some(
            self.min_job_block_count
                .map_or(block_count, |count| count.min(block_count)),
        );
    }

    /// Takes a lease that has failed because a live member lacks the blocks of `epoch`. The job's next
    /// lease must not fail in the same way.
    pub(super) fn record_lost_lease(&mut self, epoch: EpochId) {
        (self.epochs.entry(epoch)).and_modify(|epoch| epoch.has_lost_lease = true);
    }

    fn raise_committed_end(&mut self, epoch: EpochId, end: u64) {
        self.raise_leased_end(epoch, end);
        let committed_end = self.committed_ends.entry(epoch).or_default();
        *committed_end = end.max(*committed_end);
    }

    fn raise_leased_end(&mut self, epoch: EpochId, end: u64) {
        let leased_end = self.leased_ends.entry(epoch).or_default();
        *leased_end = end.max(*leased_end);
    }

    pub(super) fn get_leased_end(&self, epoch: EpochId) -> u64 {
        self.leased_ends.get(&epoch).copied().unwrap_or(0)
    }

    /// Returns the blocks of the leases that members have started, and that no poll has returned yet.
    pub(super) fn count_uncommitted_blocks(&self) -> u64 {
        (self
            .epochs
            .iter()
            .filter(|entry| entry.1.drop_time.is_none()))
        .map(|(id, _)| self.get_leased_end(*id) - self.committed_ends.get(id).unwrap_or(&0))
        .sum()
    }

    /// Returns for each epoch the first block that `live_ranges` or a future lease can need.
    pub(super) fn list_floors(
        &self,
        now: Duration,
        live_ranges: impl Iterator<Item = BlockRange> + Clone,
    ) -> Vec<(EpochId, u64)> {
        let get_floor = |(&id, epoch): (&EpochId, &Epoch)| {
            let is_dropped = epoch.drop_time.is_some_and(|time| now >= time);
            let limit = if is_dropped {
                u64::MAX
            } else {
                self.committed_ends.get(&id).copied().unwrap_or(0)
            };
            (
                id,
                live_ranges
                    .clone()
                    .filter(|range| range.epoch == id)
                    .map(|range| range.start)
                    .fold(limit, u64::min),
            )
        };
        self.epochs.iter().map(get_floor).collect()
    }

    /// Ranks the stock, and withdraws what better stock has replaced.
    ///
    /// A slow member counts as no holder, so that three others can finish every lease.
    pub(super) fn assess(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        committee: &Committee,
    ) -> Assessment {
        let pool_size = context.config.pool_block_count;
        let members = match liveness.get_staying_members() - liveness.get_slow_members() {
            fast_members if fast_members.is_quorum() => fast_members,
            _ => liveness.get_staying_members(),
        };
        let mut remainders = self.list_remainders(context, liveness, members);
        let safe_count = SAFE_HOLDER_COUNT.min(members.len());
        let is_current = |remainder: &Remainder| committee.is_running(remainder.range.epoch);
        let lacks_member = |remainder: &Remainder| {
            let seated_members = committee.get_epoch_members(remainder.range.epoch);
            !(members - seated_members.unwrap_or(remainder.holders)).is_empty()
        };
        let mut needs_all_members = false;
        for remainder in &remainders {
            (self.epochs.entry(remainder.range.epoch)).and_modify(|epoch| {
                epoch.has_lost_lease &= lacks_member(remainder);
                needs_all_members |= epoch.has_lost_lease;
            });
        }
        // While an epoch makes stock that all members hold, leases wait for that.
        let is_suspending = needs_all_members && committee.has_seats_for(members);
        let suspended_remainders = Vec::from_iter(
            remainders.extract_if(.., |remainder| is_suspending && lacks_member(remainder)),
        );
        remainders.sort_by_key(|remainder| {
            let is_demoted = self.epochs[&remainder.range.epoch].has_lost_lease;
            (Reverse(remainder.holders.len().min(safe_count)), is_demoted)
        });

        let sum_blocks = |predicate: &dyn Fn(&Remainder) -> bool| -> u64 {
            remainders
                .iter()
                .filter(|remainder| predicate(remainder))
                .map(Remainder::count_blocks)
                .sum()
        };
        let seated_members = committee.get_members().unwrap_or(members) & members;
        let safe_total =
            sum_blocks(&|remainder| remainder.holders.len() >= safe_count || is_current(remainder));
        let complete_total = sum_blocks(&|remainder| {
            (seated_members - remainder.holders).is_empty() || is_current(remainder)
        });
        // A quarter of the pool must be held by every seated member, so that one that restarted is useful again.
        let missing_block_count = pool_size
            .saturating_sub(safe_total)
            .max((pool_size / 4).saturating_sub(complete_total));

        // After one more dropout, slow members may have to finish the leases.
        let staying_members = liveness.get_staying_members();
        let redundant_total = sum_blocks(&|remainder| {
            let BlockRange { epoch, start, .. } = remainder.range;
            let holders =
                staying_members.filter(|member| liveness.get_held_end(member, epoch) > start);
            holders.len() >= SAFE_HOLDER_COUNT.min(staying_members.len()) || is_current(remainder)
        });
        let mut assessment = Assessment {
            ranges: Vec::new(),
            missing_block_count,
            suspended_epochs: Vec::from_iter(
                (suspended_remainders.iter()).map(|remainder| remainder.range.epoch),
            ),
            is_redundant: redundant_total >= sum_blocks(&|_| true).min(pool_size * 3 / 4),
        };
        if safe_total >= pool_size && !suspended_remainders.iter().any(is_current) {
            (suspended_remainders.iter())
                .for_each(|remainder| self.withdraw_epoch(context, remainder));
        }
        let (mut kept_total, mut kept_remainders) = (0, Vec::new());
        for remainder in &remainders {
            let is_replaced = remainder.holders.len() < safe_count && safe_total >= pool_size;
            let is_excess = kept_total >= 2 * pool_size;
            let is_useless =
                remainder.confirmed_block_count < self.min_job_block_count.unwrap_or(1);
            let is_obsolete = remainder.range.epoch < self.oldest_epoch;
            if !is_current(remainder) {
                if members.is_quorum() && (is_replaced || is_excess || is_useless || is_obsolete) {
                    self.withdraw_epoch(context, remainder);
                    continue;
                }
                kept_total += remainder.count_blocks();
                kept_remainders.extend((remainder.count_blocks() > 0).then_some(remainder));
            }
            if remainder.count_blocks() > 0 {
                assessment.ranges.push(remainder.range);
            }
        }
        // The main epoch and a trial need a range each. The smallest remainders give way.
        kept_remainders.sort_by_key(|remainder| Reverse(remainder.count_blocks()));
        for remainder in kept_remainders.into_iter().skip(MAX_OFFER_RANGE_COUNT - 2) {
            self.withdraw_epoch(context, remainder);
            assessment.ranges.retain(|&range| range != remainder.range);
        }
        assessment
    }

    /// Returns the remainders that are not withdrawn, from the oldest epoch to the newest.
    fn list_remainders(
        &mut self,
        context: &Context,
        liveness: &Liveness,
        members: MemberSet,
    ) -> Vec<Remainder> {
        let list_reported = || {
            MemberSet::ALL
                .iter()
                .flat_map(|member| &liveness.get_heartbeat(member).stock)
        };
        self.epochs
            .retain(|id, _| list_reported().any(|holding| holding.range.epoch == *id));
        for &Holding { range, recovery_id } in list_reported() {
            let epoch = self.epochs.entry(range.epoch).or_default();
            if recovery_id != context.recovery_id {
                epoch.drop_time.get_or_insert(context.get_now());
            }
            // This covers lost leases until the ledger has logged its recovery.
            self.raise_leased_end(range.epoch, range.start);
        }
        let open_epochs = self
            .epochs
            .iter_mut()
            .filter(|(_, epoch)| epoch.drop_time.is_none());
        open_epochs
            .map(|(&id, epoch)| {
                let start = self.leased_ends.get(&id).copied().unwrap_or(0);
                let mut ends = [0; GROUP_SIZE];
                for member in members.iter() {
                    ends[usize::from(member)] = liveness.get_held_end(member, id);
                }
                let holders = members.filter(|member| ends[usize::from(member)] > start);
                ends.sort_unstable();
                let end = ends[GROUP_SIZE - GROUP_QUORUM];
                epoch.confirmed_end = epoch.confirmed_end.max(end);
                Remainder {
                    range: BlockRange {
                        epoch: id,
                        start,
                        end,
                    },
                    holders,
                    confirmed_block_count: epoch.confirmed_end.saturating_sub(start),
                }
            })
            .collect()
    }

    fn withdraw_epoch(&mut self, context: &mut Context, remainder: &Remainder) {
        if let Some(epoch) = self.epochs.get_mut(&remainder.range.epoch) {
            epoch.drop_time = Some(context.get_now() + context.config.ledger_timeout);
            self.discarded_block_count += remainder.confirmed_block_count;
            context.counters.discarded_block_count += remainder.confirmed_block_count;
        }
    }
}
