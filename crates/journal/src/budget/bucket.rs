//! One budget: a leaky bucket that remembers its newest charges.
//!
//! The level is computed from the charges, so a refund gives the level as if its charge had never been
//! made. Merging is idempotent and never drops a charge that the result does not count, so siblings can
//! exchange buckets any number of times.

use std::{
    cmp::max_by_key,
    collections::{BTreeMap, BTreeSet},
};

use bulwark_messages::ledger_api::{ContributionSpan, HistoryBounds, RequestTag};
use bulwark_types::{ids::JobId, time::Timestamp};
use serde::{Deserialize, Serialize};

use super::level::{COUNT_TOLERANCE, Capacity, Cost, Level, Limits};

/// Charges per bucket that can be retried for free, or refunded. It bounds a bucket's size.
const MAX_CHARGE_COUNT: usize = 32;
/// Further deadlines of one charge are stored as a range.
const MAX_DEADLINE_COUNT: usize = 8;

/// In the order in which one state replaces another.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd, Serialize, Deserialize)]
#[serde(from = "StoredChargeState", into = "StoredChargeState")]
pub enum ChargeState {
    /// The ledger has not yet said whether the job was leased. With the tag that all of its requests had, if any.
    Refundable(Option<RequestTag>),
    /// Only time restores the unit.
    Final,
    /// The ledger has proved that no contribution opened a verdict.
    Refunded,
    /// Counts this many queries: an imported level, or 0 if the job's unit is counted elsewhere.
    Carried(f64),
}

/// The order of the variants is the stored format.
#[derive(Serialize, Deserialize)]
enum StoredChargeState {
    Refundable,
    Final,
    Refunded,
    Carried(f64),
    RefundableRequest(RequestTag),
}

impl From<ChargeState> for StoredChargeState {
    fn from(state: ChargeState) -> Self {
        match state {
            ChargeState::Refundable(tag) => tag.map_or(Self::Refundable, Self::RefundableRequest),
            ChargeState::Final => Self::Final,
            ChargeState::Refunded => Self::Refunded,
            ChargeState::Carried(count) => Self::Carried(count),
        }
    }
}

impl From<StoredChargeState> for ChargeState {
    fn from(state: StoredChargeState) -> Self {
        match state {
            StoredChargeState::Refundable => Self::Refundable(None),
            StoredChargeState::RefundableRequest(tag) => Self::Refundable(Some(tag)),
            StoredChargeState::Final => Self::Final,
            StoredChargeState::Refunded => Self::Refunded,
            StoredChargeState::Carried(count) => Self::Carried(count),
        }
    }
}

/// One agent's contributions to one attempt of a job. Only that agent adds deadlines; any agent can settle it.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub struct Charge {
    /// A Lamport timestamp.
    pub(crate) sequence: u64,
    /// The agent's index.
    pub(crate) origin: u8,
    /// The job's submission ID.
    pub job_id: JobId,
    /// The ledger time before which no contribution to the job existed.
    pub since: Timestamp,
    /// The deadline of the job's first request. Charges cost one unit if they have this, `job_id`, `attempt`
    /// and `recovery_id` in common.
    pub(crate) unit_deadline: Timestamp,
    pub(crate) attempt: u8,
    /// `None` for a charge of an earlier release. Only a complete history then shows that no recovery has followed.
    pub(crate) recovery_id: Option<u64>,
    /// The deadlines of the contributions: ranges, in milliseconds after `since`.
    pub(crate) deadline_ranges: Vec<(u64, u64)>,
    /// The number of requests that the charge has paid for.
    pub(crate) request_count: u32,
    /// The lower bound on the bucket's level, at the budget time of the charge's newest deadline.
    pub(crate) floor: Level,
    pub(crate) state: ChargeState,
    pub(crate) cost: Cost,
}

impl Charge {
    /// Lists what the ledger must prove unused for a refund, besides a history that is complete from `since`.
    pub fn list_spans(&self) -> impl Iterator<Item = ContributionSpan> {
        (self.deadline_ranges.iter()).map(|&(first_ms, last_ms)| ContributionSpan {
            job_id: self.job_id,
            since: self.since.add_ms(first_ms),
            last_deadline: self.since.add_ms(last_ms),
            attempt: self.attempt,
            recovery_id: self.recovery_id,
            request_tag: match self.state {
                ChargeState::Refundable(tag) => tag,
                _ => None,
            },
        })
    }

    /// Returns the latest deadline of a contribution.
    pub fn get_last_deadline(&self) -> Timestamp {
        (self.list_spans().map(|span| span.last_deadline).max()).unwrap_or_default()
    }

    /// Returns a charge without a job that adds `query_count` queries at the time of `floor`.
    pub(crate) fn build_carried(sequence: u64, origin: u8, floor: Level, query_count: f64) -> Self {
        Self {
            sequence,
            origin,
            job_id: JobId::default(),
            since: Timestamp::default(),
            unit_deadline: Timestamp::default(),
            attempt: 0,
            recovery_id: None,
            deadline_ranges: Vec::new(),
            request_count: 0,
            floor,
            state: ChargeState::Carried(query_count),
            cost: Cost::UNIT,
        }
    }

    fn get_id(&self) -> (u64, u8, JobId) {
        (self.sequence, self.origin, self.job_id)
    }

    fn has_unit(&self) -> bool {
        self.state <= ChargeState::Final
    }

    fn shares_unit(&self, other: &Self) -> bool {
        (self.unit_deadline, self.job_id) == (other.unit_deadline, other.job_id)
            && (self.attempt, self.recovery_id) == (other.attempt, other.recovery_id)
            && self.has_unit()
            && other.has_unit()
    }

    fn has_deadline(&self, deadline: Timestamp) -> bool {
        self.list_spans().any(|span| span.last_deadline == deadline)
    }

    fn add_deadline(&mut self, deadline: Timestamp) {
        self.request_count += 1;
        if self.has_deadline(deadline) {
            return;
        }
        let offset_ms = deadline.get_ms_since(self.since);
        match self.deadline_ranges.get_mut(MAX_DEADLINE_COUNT - 1) {
            Some(range) => *range = (range.0.min(offset_ms), range.1.max(offset_ms)),
            None => self.deadline_ranges.push((offset_ms, offset_ms)),
        }
    }

    /// Returns whether the ledger will evaluate at most one job with this charge's contributions and
    /// one with `deadline`: it has forgotten no such job, and retains any until all deadlines.
    fn covers_retry(&self, deadline: Timestamp, history: HistoryBounds) -> bool {
        let retained_until = self.since.add_ms(history.retention_ms.unwrap_or(u64::MAX));
        (history.complete_since..=deadline).contains(&self.since)
            && deadline.max(self.get_last_deadline()) <= retained_until
    }

    fn add_to_level(&self, level: Level, capacity: Capacity) -> Level {
        let query_count = match self.state {
            ChargeState::Refundable(_) | ChargeState::Final => self.cost.count_units(),
            ChargeState::Carried(count) if count > 0.0 => count,
            ChargeState::Carried(_) | ChargeState::Refunded => return level,
        };
        let mut level = level.raise_to(self.floor, capacity);
        level.query_count += query_count;
        level
    }
}

/// A request for a contribution, as the budget sees it.
#[derive(Debug, Clone, Copy)]
pub struct JobRequest {
    /// An ID under which the shard admits at most one job.
    pub job_id: JobId,
    /// Tells the request from a conflicting one with the same `job_id`.
    pub request_tag: RequestTag,
    /// The job's deadline, in ledger time.
    pub deadline: Timestamp,
    /// The job's earlier leases that may have opened a verdict.
    pub attempt: u8,
    /// The recovery ID of the job's shard. After a recovery, an attempt can be leased again.
    pub recovery_id: u64,
    /// No job with this contribution is leased before this ledger time.
    pub since: Timestamp,
    /// What the job's shard has stated during this request.
    pub history: HistoryBounds,
}

/// Why a budget has not taken a request.
#[derive(Debug, Clone, PartialEq)]
pub enum Denial {
    /// No unit is left, unless the ledger proves that one of these jobs was never leased.
    Exhausted(Vec<Charge>),
    /// No budget has a unit, through no query of this submitter.
    NoUnits,
    /// The agent may lack charges that a sibling has.
    CatchingUp,
}

/// The charges of one agent that have left `Bucket::charges`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
struct FoldedCharges {
    last_sequence: u64,
    /// Their level in a bucket of the agent's share.
    share_level: Level,
}

/// The budget of one submitter for one borrower.
#[derive(Debug, Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Bucket {
    /// The level of all `folded` charges.
    base: Level,
    /// By the agent's index.
    folded: BTreeMap<u8, FoldedCharges>,
    /// In the order of their IDs.
    pub charges: Vec<Charge>,
}

impl From<Vec<Charge>> for Bucket {
    fn from(charges: Vec<Charge>) -> Self {
        Self {
            charges,
            ..Self::default()
        }
    }
}

impl Bucket {
    /// Returns the queries that count at `time`, of the folded charges and those that `is_counted` accepts.
    pub fn count_selected(
        &self,
        time: Timestamp,
        limits: Limits,
        is_counted: impl Fn(&Charge) -> bool,
    ) -> f64 {
        let mut charges: Vec<&Charge> = Vec::new();
        for charge in self.charges.iter().filter(|charge| is_counted(charge)) {
            match charges.iter_mut().find(|other| other.shares_unit(charge)) {
                Some(other) => *other = max_by_key(charge, *other, |charge| charge.floor.time),
                None => charges.push(charge),
            }
        }
        // An imported level can be dated after `time`. It comes first, so that nothing drains until then.
        charges.sort_by_key(|charge| (charge.floor.time <= time, charge.floor.time));
        let capacity = limits.get_capacity();
        (charges.iter())
            .fold(self.base, |level, charge| {
                charge.add_to_level(level, capacity)
            })
            .drain_until(time, capacity)
            .query_count
    }

    /// Returns the queries that count at `time`, apart from the journal's floor.
    pub fn count_queries(&self, time: Timestamp, limits: Limits) -> f64 {
        self.count_selected(time, limits, |_| true)
    }

    fn add_to_share_level(level: Level, charge: &Charge, limits: Limits) -> Level {
        let mut level = charge.add_to_level(level, limits.compute_share(charge.origin));
        // An agent that answers for its siblings exceeds its share for any length of time.
        level.query_count = (level.query_count).min(limits.get_capacity().query_count + 1.0);
        level
    }

    /// Returns the level at `time` of the charges of `origin` up to `last_sequence`, in a bucket of its share.
    pub fn count_share(
        &self,
        origin: u8,
        last_sequence: u64,
        time: Timestamp,
        limits: Limits,
    ) -> f64 {
        let folded = self.folded.get(&origin).copied().unwrap_or_default();
        (self.charges.iter())
            .filter(|charge| charge.origin == origin && charge.sequence <= last_sequence)
            .fold(folded.share_level, |level, charge| {
                Self::add_to_share_level(level, charge, limits)
            })
            .drain_until(time, limits.compute_share(origin))
            .query_count
    }

    /// Returns whether this agent's share holds its charges up to `last_sequence`, and whatever its
    /// siblings have used beyond their shares.
    pub fn is_within_share(&self, last_sequence: u64, time: Timestamp, limits: Limits) -> bool {
        let count_excess = |index| {
            let share = limits.compute_share(index).query_count;
            (self.count_share(index, u64::MAX, time, limits) - share).max(0.0)
        };
        let own_count = self.count_share(limits.agent_index, last_sequence, time, limits);
        (limits.compute_share(limits.agent_index))
            .can_hold(own_count + limits.list_siblings().map(count_excess).sum::<f64>())
    }

    /// Returns whether an empty bucket would allow more at `time`.
    pub fn is_live(&self, time: Timestamp, limits: Limits) -> bool {
        let has_share_level = |index| self.count_share(index, u64::MAX, time, limits) > 0.0;
        self.count_queries(time, limits) > 0.0
            || (limits.agent_count > 1 && (0..limits.agent_count).any(has_share_level))
    }

    /// Returns the charge whose unit also pays for `request`. It is this agent's, if it has one.
    fn find_covering_charge(
        &self,
        request: &JobRequest,
        time: Timestamp,
        limits: Limits,
    ) -> Option<&Charge> {
        let (agent_index, window_ms) =
            (limits.agent_index, 1000 * u64::from(limits.window_seconds));
        let charges = self.charges.iter().filter(|charge| {
            charge.job_id == request.job_id
                && charge.attempt == request.attempt
                && charge
                    .recovery_id
                    .is_none_or(|id| id == request.recovery_id)
                && charge.state != ChargeState::Refunded
                && !charge.deadline_ranges.is_empty()
                && time.get_ms_since(charge.floor.time) < window_ms
                && self.count_queries(time, limits) > 0.0
        });
        // The ledger never forgets a job before its deadline.
        let is_covering = |charge: &&Charge| {
            (charge.has_deadline(request.deadline) && charge.recovery_id.is_some())
                || charge.covers_retry(request.deadline, request.history)
        };
        let get_preference = |charge: &&Charge| {
            (
                charge.has_deadline(request.deadline),
                charge.origin == agent_index,
            )
        };
        charges.filter(is_covering).max_by_key(get_preference)
    }

    /// Returns whether the job of `charge` has paid for an earlier attempt. An acknowledged job must get its
    /// verdict, so `charge` may then exceed the capacity, and the excess delays later units.
    ///
    /// A recovery can keep the job, so the earlier charge can have another `recovery_id`. Each earlier charge
    /// permits an attempt under only one `recovery_id`, so that recoveries do not raise the burst.
    pub fn has_earlier_attempt(&self, charge: &Charge) -> bool {
        let collect_recovery_ids = |attempt| {
            let charges = self.charges.iter().filter(|other| {
                (other.job_id, other.attempt) == (charge.job_id, attempt)
                    && other.state != ChargeState::Refunded
                    && (attempt == charge.attempt
                        || other.list_spans().any(|span| {
                            (span.since..=span.last_deadline).contains(&charge.unit_deadline)
                        }))
            });
            BTreeSet::from_iter(charges.map(|other| other.recovery_id))
        };
        (0..charge.attempt).any(|attempt| {
            let mut other_ids = collect_recovery_ids(charge.attempt);
            other_ids.retain(|&id| id.is_some() && id != charge.recovery_id);
            other_ids.len() < collect_recovery_ids(attempt).len()
        })
    }

    /// Returns the new or extended charge that pays for `request`. A new one gets `sequence`. `floor` is
    /// the current lower bound on the level.
    pub fn build_charge(
        &self,
        request: &JobRequest,
        cost: Cost,
        sequence: u64,
        floor: Level,
        limits: Limits,
    ) -> Result<Charge, Denial> {
        let mut charge = Charge {
            job_id: request.job_id,
            since: request.since.min(request.deadline),
            unit_deadline: request.deadline,
            attempt: request.attempt,
            recovery_id: Some(request.recovery_id),
            state: ChargeState::Refundable(Some(request.request_tag)),
            cost,
            ..Charge::build_carried(sequence, limits.agent_index, floor, 0.0)
        };
        let covering_charge = self.find_covering_charge(request, floor.time, limits);
        match covering_charge {
            Some(own) if own.origin == limits.agent_index => charge = own.clone(),
            Some(other) => {
                (charge.since, charge.floor) = (other.since, other.floor);
                (charge.unit_deadline, charge.recovery_id) =
                    (other.unit_deadline, other.recovery_id);
                if !other.has_unit() {
                    charge.state = ChargeState::Carried(0.0);
                }
            }
            None => {
                let query_count = self
                    .count_queries(floor.time, limits)
                    .max(floor.query_count);
                if !limits
                    .get_capacity()
                    .can_hold(query_count + cost.count_units())
                    && !self.has_earlier_attempt(&charge)
                {
                    return Err(Denial::Exhausted(self.list_refundable_charges()));
                }
            }
        }
        charge.add_deadline(request.deadline);
        if let ChargeState::Refundable(tag) = &mut charge.state {
            tag.take_if(|tag| *tag != request.request_tag);
        }
        // A new deadline is a new chance of the job's one verdict, so its unit moves to the present.
        if covering_charge
            .is_some_and(|other| other.has_unit() && !other.has_deadline(request.deadline))
        {
            charge.floor = floor;
            let mut bucket = self.clone();
            bucket.merge_charge(&charge, limits);
            let query_count = bucket.count_queries(floor.time, limits);
            if !limits.get_capacity().can_hold(query_count)
                && query_count > self.count_queries(floor.time, limits) + COUNT_TOLERANCE
                && !self.has_earlier_attempt(&charge)
            {
                return Err(Denial::Exhausted(self.list_refundable_charges()));
            }
        }
        Ok(charge)
    }

    pub fn list_refundable_charges(&self) -> Vec<Charge> {
        (self
            .charges
            .iter()
            .filter(|charge| matches!(charge.state, ChargeState::Refundable(_)))
            .cloned())
        .collect()
    }

    /// Returns whether every charge that `other` has folded is folded here too.
    fn has_folded_all(&self, other: &Self) -> bool {
        (other.folded.iter()).all(|(&origin, other)| self.has_folded(origin, other.last_sequence))
    }

    fn has_folded(&self, origin: u8, sequence: u64) -> bool {
        (self.folded.get(&origin)).is_some_and(|folded| sequence <= folded.last_sequence)
    }

    fn merge_folded(&mut self, other: &Self, limits: Limits) {
        let is_superseded = other.has_folded_all(self);
        for (&origin, &folded) in &other.folded {
            if !self.has_folded(origin, folded.last_sequence) {
                self.folded.insert(origin, folded);
            }
        }
        (self.charges).retain(|charge| !other.has_folded(charge.origin, charge.sequence));
        let time = self.base.time.max(other.base.time);
        // A share drains more slowly than the bucket, so the sum of the shares is an upper bound.
        let share_counts = self.folded.iter().map(|(&origin, folded)| {
            (folded
                .share_level
                .drain_until(time, limits.compute_share(origin)))
            .query_count
        });
        let capacity = limits.get_capacity();
        let query_count = (share_counts.sum::<f64>()).min(capacity.query_count);
        self.base = match is_superseded {
            true => other.base,
            // Later attempts can have raised either base above the capacity.
            false => (Level { query_count, time }.raise_to(self.base, capacity))
                .raise_to(other.base, capacity),
        };
    }

    fn fold_oldest_charge(&mut self, limits: Limits) {
        let mut charge = self.charges.remove(0);
        for other in &mut self.charges {
            if other.shares_unit(&charge) {
                charge.floor = max_by_key(other.floor, charge.floor, |floor| floor.time);
                other.state = ChargeState::Carried(0.0);
            }
        }
        self.base = charge.add_to_level(self.base, limits.get_capacity());
        let folded = self.folded.entry(charge.origin).or_default();
        folded.last_sequence = charge.sequence;
        folded.share_level = Self::add_to_share_level(folded.share_level, &charge, limits);
    }

    /// Adds what `other` has and this bucket lacks, and returns whether there was any. A settlement does
    /// not apply to a charge that has paid for another request since.
    pub fn merge_bucket(&mut self, other: &Self, limits: Limits) -> bool {
        let mut has_changed = !self.has_folded_all(other);
        if has_changed {
            self.merge_folded(other, limits);
        }
        for charge in &other.charges {
            has_changed |= self.merge_charge(charge, limits);
        }
        has_changed
    }

    /// Like [`Self::merge_bucket`], for one charge.
    pub fn merge_charge(&mut self, charge: &Charge, limits: Limits) -> bool {
        let get_progress = |charge: &Charge| (charge.request_count, charge.state);
        match self
            .charges
            .binary_search_by_key(&charge.get_id(), Charge::get_id)
        {
            Ok(index) if get_progress(charge) > get_progress(&self.charges[index]) => {
                let former = &self.charges[index];
                let floor = match former.deadline_ranges == charge.deadline_ranges {
                    true => former.floor,
                    false => max_by_key(former.floor, charge.floor, |floor| floor.time),
                };
                self.charges[index] = Charge {
                    floor,
                    ..charge.clone()
                };
            }
            Err(index) if !self.has_folded(charge.origin, charge.sequence) => {
                self.charges.insert(index, charge.clone());
                if self.charges.len() > MAX_CHARGE_COUNT {
                    self.fold_oldest_charge(limits);
                }
            }
            _ => return false,
        }
        true
    }

    /// Raises the bucket to the `level` that it had before it lost older charges. The newest charge gets them as
    /// its floor, so they count once if a sibling returns them. Returns whether that is a change.
    pub fn restore_level(&mut self, level: Level, limits: Limits) -> bool {
        if level.query_count <= self.count_queries(level.time, limits) + COUNT_TOLERANCE {
            return false;
        }
        let charges = self.charges.iter_mut().filter(|charge| charge.has_unit());
        let Some(charge) = charges.max_by_key(|charge| charge.floor.time) else {
            return false;
        };
        charge.floor = Level {
            query_count: (level.query_count - charge.cost.count_units()).max(0.0),
            time: level.time,
        };
        true
    }

    /// Converts the bucket to a budget clock that is `offset_ms` ahead.
    pub fn shift_time(&mut self, offset_ms: i64) {
        (self
            .folded
            .values_mut()
            .map(|folded| &mut folded.share_level))
        .chain(self.charges.iter_mut().map(|charge| &mut charge.floor))
        .chain([&mut self.base])
        .for_each(|level| level.shift_time(offset_ms));
    }
}
