//! The rules of one budget: a leaky bucket that remembers its newest jobs. No I/O and no clock.

use bulwark_messages::ledger_api::{ContributionSpan, HistoryBounds, MAX_CONTRIBUTION_SPAN_COUNT};
use bulwark_types::{ids::JobId, time::Timestamp};
use serde::{Deserialize, Serialize};

use crate::config::QueryBudgetConfig;

/// Jobs per bucket that can be retried for free, or refunded. It bounds a bucket's size.
pub const MAX_CHARGE_COUNT: usize = MAX_CONTRIBUTION_SPAN_COUNT;

/// The queries that count at one budget time.
#[derive(Debug, Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "LevelV2", into = "LevelV2")]
pub struct Level {
    pub query_count: f64,
    pub time: Timestamp,
}

/// The stored form of a [`Level`]. Its field order is the format.
#[derive(Serialize, Deserialize)]
pub struct LevelV2 {
    /// `None` is zero, in one byte.
    query_count: Option<f64>,
    time_ms: u64,
}

impl From<Level> for LevelV2 {
    fn from(level: Level) -> Self {
        Self {
            query_count: (level.query_count != 0.0).then_some(level.query_count),
            time_ms: level.time.0,
        }
    }
}

impl From<LevelV2> for Level {
    fn from(level: LevelV2) -> Self {
        Self {
            query_count: level.query_count.unwrap_or(0.0),
            time: Timestamp(level.time_ms),
        }
    }
}

impl Level {
    /// Returns the level at `time`. It does not rise if `time` is earlier.
    pub fn drain_until(self, time: Timestamp, config: QueryBudgetConfig) -> Self {
        let elapsed_seconds = time.get_ms_since(self.time) as f64 / 1000.0;
        let window_count = elapsed_seconds / f64::from(config.window_seconds);
        let restored_count = window_count * f64::from(config.max_query_count);
        Self {
            query_count: (self.query_count - restored_count).max(0.0),
            time: time.max(self.time),
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ChargeState {
    /// The ledger has not been asked whether the job was leased.
    Refundable,
    /// Only time restores the unit.
    Final,
    /// Final, and part of the bucket's `base`.
    InBase,
}

/// The unit that one job costs.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct JobCharge {
    pub job_id: JobId,
    /// The ledger time before which no contribution to the job existed.
    pub since: Timestamp,
    /// No contribution to the job has an earlier deadline.
    pub first_deadline: Timestamp,
    /// The latest deadline of a contribution to the job, in ledger time.
    pub last_deadline: Timestamp,
    /// The store's floor at the budget time of the charge.
    pub floor: Level,
    pub state: ChargeState,
}

/// A charge as it was when the ledger or another agent was asked about it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct RefundableCharge {
    pub span: ContributionSpan,
    pub first_deadline: Timestamp,
}

impl JobCharge {
    fn to_refundable(self) -> Option<RefundableCharge> {
        (self.state == ChargeState::Refundable).then_some(RefundableCharge {
            span: ContributionSpan {
                job_id: self.job_id,
                since: self.since,
                last_deadline: self.last_deadline,
            },
            first_deadline: self.first_deadline,
        })
    }

    /// Extends this charge to `span`, if the ledger evaluates at most one job with the contributions
    /// of both. Returns whether it did.
    fn adopt_span(&mut self, span: ContributionSpan, history: HistoryBounds) -> bool {
        let merged = Self {
            since: self.since.min(span.since),
            first_deadline: self.first_deadline.min(span.since),
            last_deadline: self.last_deadline.max(span.last_deadline),
            ..*self
        };
        // With one last deadline, each agent has made sure that the ledger retains the job until then.
        let is_adopted = self.job_id == span.job_id
            && (self.last_deadline == span.last_deadline
                || merged.covers_retry(span.last_deadline, history));
        if is_adopted {
            *self = merged;
        }
        is_adopted
    }

    fn add_to_level(&self, level: Level, config: QueryBudgetConfig) -> Level {
        if self.state == ChargeState::InBase {
            return level;
        }
        let level = level.drain_until(self.floor.time, config);
        Level {
            query_count: level.query_count.max(self.floor.query_count) + 1.0,
            ..level
        }
    }

    /// Returns whether the ledger will evaluate at most one job with this charge's contributions and
    /// one with `deadline`: it has forgotten no such job, and retains any until all deadlines.
    fn covers_retry(&self, deadline: Timestamp, history: HistoryBounds) -> bool {
        let retained_until = self.since.add_ms(history.retention_ms.unwrap_or(u64::MAX));
        history.complete_since <= self.since && deadline.max(self.last_deadline) <= retained_until
    }
}

/// A request for a contribution, as the budget sees it.
#[derive(Debug, Clone, Copy)]
pub struct JobRequest {
    pub job_id: JobId,
    pub deadline: Timestamp,
    /// No job with this contribution is admitted before this ledger time.
    pub since: Timestamp,
    /// What the job's shard has stated during this request.
    pub history: Option<HistoryBounds>,
}

/// Why a bucket has not taken a request.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Denial {
    /// The job was charged with another deadline, so the request must have `history`.
    NeedsHistory,
    /// No unit is left, unless the ledger proves that one of these jobs was never leased.
    Exhausted(Vec<RefundableCharge>),
    /// No unit is left, through no query of this submitter: the share is 0, or the floor fills it.
    NoShare,
}

/// The budget of one submitter for one borrower. Its level is computed from `base` and `charges`, so
/// removing a charge gives the level as if it had never been made, however much has drained since.
#[derive(Debug, Clone, Default, PartialEq)]
pub struct Bucket {
    pub base: Level,
    /// The oldest first.
    pub charges: Vec<JobCharge>,
}

impl Bucket {
    /// Returns the queries that count at budget time `time`, apart from the store's floor.
    pub fn count_queries(&self, time: Timestamp, config: QueryBudgetConfig) -> f64 {
        (self.charges.iter())
            .fold(self.base, |level, charge| {
                charge.add_to_level(level, config)
            })
            .drain_until(time, config)
            .query_count
    }

    /// Counts the job of `request` unless it is a free retry, and returns the queries that count then.
    /// `floor` is the current lower bound on every bucket's level. `ambiguous_count` queries of other
    /// buckets count towards `max_query_count`, but not towards this bucket's level.
    pub fn charge_job(
        &mut self,
        request: &JobRequest,
        ambiguous_count: f64,
        floor: Level,
        config: QueryBudgetConfig,
    ) -> Result<f64, Denial> {
        let own_count = self.count_queries(floor.time, config);
        if own_count == 0.0 {
            *self = Self::default();
        }
        let query_count = own_count.max(floor.query_count);
        let charges = self.charges.iter_mut().rev();
        for charge in charges.filter(|charge| charge.job_id == request.job_id) {
            // The ledger never forgets a job before its deadline.
            if request.deadline == charge.last_deadline {
                return Ok(query_count);
            }
            let history = request.history.ok_or(Denial::NeedsHistory)?;
            if request.deadline >= charge.since && charge.covers_retry(request.deadline, history) {
                charge.first_deadline = charge.first_deadline.min(request.deadline);
                charge.last_deadline = charge.last_deadline.max(request.deadline);
                return Ok(query_count);
            }
        }
        if query_count + ambiguous_count + 1.0 > f64::from(config.max_query_count) {
            return Err(match own_count == 0.0 {
                true => Denial::NoShare,
                false => Denial::Exhausted(self.list_refundable_charges()),
            });
        }
        self.charges.push(JobCharge {
            job_id: request.job_id,
            since: request.since.min(request.deadline),
            first_deadline: request.deadline,
            last_deadline: request.deadline,
            floor,
            state: ChargeState::Refundable,
        });
        self.limit_charges(config);
        Ok(query_count + 1.0)
    }

    fn limit_charges(&mut self, config: QueryBudgetConfig) {
        let excess_count = self.charges.len().saturating_sub(MAX_CHARGE_COUNT);
        for charge in self.charges.drain(..excess_count) {
            self.base = charge.add_to_level(self.base, config);
        }
    }

    pub fn list_refundable_charges(&self) -> Vec<RefundableCharge> {
        (self
            .charges
            .iter()
            .filter_map(|charge| charge.to_refundable()))
        .collect()
    }

    /// Applies the ledger's answer about `asked`, and returns whether a unit was refunded. The answer
    /// does not apply to a charge whose deadlines a retry has extended meanwhile.
    pub fn settle_charge(&mut self, asked: RefundableCharge, is_unused: bool) -> bool {
        let Some(index) =
            (self.charges.iter()).position(|charge| charge.to_refundable() == Some(asked))
        else {
            return false;
        };
        match is_unused {
            true => drop(self.charges.remove(index)),
            false => self.charges[index].state = ChargeState::Final,
        }
        is_unused
    }

    /// Makes this bucket's charges also cover those of another agent's `spans` that have the same job,
    /// and returns these. Each comes with the bounds of its shard.
    pub fn adopt_charges(
        &mut self,
        spans: &[(ContributionSpan, HistoryBounds)],
        time: Timestamp,
        config: QueryBudgetConfig,
    ) -> Vec<ContributionSpan> {
        // The excess is from before the budget was split, so it must keep counting in the other share.
        if self.count_queries(time, config) > f64::from(config.max_query_count) {
            return Vec::new();
        }
        (spans.iter())
            .filter(|&&(span, history)| {
                (self.charges.iter_mut()).any(|charge| charge.adopt_span(span, history))
            })
            .map(|&(span, _)| span)
            .collect()
    }

    /// Adds the queries and jobs of `other`, a bucket of the same borrower. All become final.
    pub fn merge_bucket(&mut self, other: Self, time: Timestamp, config: QueryBudgetConfig) {
        let query_count = self.count_queries(time, config) + other.count_queries(time, config);
        self.base = Level { query_count, time };
        self.charges.extend(other.charges);
        for charge in &mut self.charges {
            charge.state = ChargeState::InBase;
        }
        self.limit_charges(config);
    }
}
