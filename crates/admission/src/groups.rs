//! How many more rows the shard and each of its groups can take.
//!
//! Invariant: a group's rows in flight fit in its stock. By Little's law, those of a group and those of the shard
//! also fit in a *window*: the measured rate times the target delay. The shard's window covers every shared
//! resource, such as the agents, the leader, its links or a common host.

use bulwark_types::{batch::MAX_ROW_COUNT, ids::GroupId, time::Timestamp};

use crate::{
    constants::{
        BACKGROUND_DELAY_FACTOR, BACKGROUND_QUEUE_MS, BACKGROUND_STOCK_FRACTION, BASE_DELAY_FACTOR,
        CONGESTED_BATCH_MS, CONGESTED_DELIVERY_MS, CONGESTED_QUEUE_MS, FSYNC_COUNT, GENERATION_MS,
        GENERATION_STOCK_FRACTION, INITIAL_GROUP_ROW_COUNT, MARGIN_FACTOR, MAX_BASE_DELAY_MS,
        MAX_FOREGROUND_DELAY_FACTOR, MAX_GROUP_GROWTH_FACTOR, MAX_GROWTH_FACTOR, MAX_TARGET_MS,
        QUEUE_MS, RECOVERY_QUEUE_MS, STALL_MS, TAKEOVER_LEASE_MS, TAKEOVER_REQUIRED_MS,
    },
    estimates::StageRate,
    pipeline::{Pipeline, compute_target_ms},
};

/// What the ledger knows of a group that is available, or expected to be so again soon.
#[derive(Debug, Clone, Copy)]
pub struct GroupSupply {
    /// The group.
    pub group: GroupId,
    /// Whether it can get a lease now.
    pub is_available: bool,
    /// The offered blocks that no lease or proposal has taken.
    pub stock_block_count: u64,
    /// Its full stock.
    pub peak_block_count: u64,
    /// Its reported rate of generation, which is only an upper bound.
    pub production_blocks_per_second: u64,
    /// The leased or proposed rows without a result.
    pub leased_row_count: u64,
    /// Their blocks.
    pub leased_block_count: u64,
    /// Its results.
    pub rate: StageRate,
}

impl GroupSupply {
    /// Returns the fraction of the full stock that `block_count` blocks lack.
    fn measure_shortfall(&self, block_count: u64) -> f64 {
        (1.0 - block_count as f64 / self.peak_block_count.max(1) as f64).max(0.0)
    }

    /// Returns whether the group has, or will have, `block_count` blocks.
    pub(super) fn can_supply(&self, block_count: u64) -> bool {
        self.stock_block_count >= block_count || self.production_blocks_per_second > 0
    }
}

/// What a longer delay is taken for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LoadState {
    /// The shard has lately met this demand, so a delay is a passing fault or that of the network.
    Steady,
    /// It has not, so a delay is a queue.
    Rising,
    /// Rows have lately been refused for the backlog.
    Overloaded,
}

/// The shortest recent times outside the groups.
#[derive(Clone, Copy)]
pub struct Delays {
    pub collection_ms: f64,
    pub commit_ms: f64,
    /// The longest instead.
    pub peak_commit_ms: f64,
    /// Whether commits wait in a queue.
    pub has_commit_queue: bool,
    /// Whether even the shortest ones do.
    pub has_standing_commit_queue: bool,
    /// Whether even the shortest collections do. The log has its own connections, so commits can bypass that queue.
    pub has_collection_queue: bool,
    /// Whether the leader has just taken over a shard that gets far more than it finishes.
    pub has_inherited_overload: bool,
}

impl Delays {
    fn limit_times(self, max_ms: f64) -> Self {
        Self {
            collection_ms: self.collection_ms.min(max_ms),
            commit_ms: self.commit_ms.min(max_ms),
            peak_commit_ms: self.peak_commit_ms.min(max_ms),
            ..self
        }
    }
}

/// A limit on the rows in flight.
#[derive(Clone, Copy, Default)]
pub struct Window {
    row_count: u64,
    pub block_count: u64,
    /// This many rows fit whatever their size.
    min_row_count: f64,
    max_block_count: f64,
}

impl Window {
    fn add_rows(&mut self, row_count: u64, block_count: u64) {
        self.row_count += row_count;
        self.block_count += block_count;
    }

    pub fn can_take_rows(&self, row_count: u64, block_count: u64) -> bool {
        (self.row_count + row_count) as f64 <= self.min_row_count
            || (self.block_count + block_count) as f64 <= self.max_block_count
    }

    /// Returns the limit in rows of the mean size of those in flight.
    pub fn estimate_max_rows(&self) -> f64 {
        (self.max_block_count * self.row_count as f64 / self.block_count.max(1) as f64)
            .max(self.min_row_count)
    }

    /// Returns the blocks that must finish before another row fits.
    pub fn count_excess_blocks(&self) -> f64 {
        match self.row_count as f64 <= self.min_row_count {
            true => 0.0,
            false => (self.block_count as f64 - self.max_block_count).max(0.0),
        }
    }

    /// Returns the used fraction.
    pub fn measure_usage(&self) -> f64 {
        (self.row_count as f64 / self.min_row_count)
            .min(self.block_count as f64 / self.max_block_count.max(1.0))
            .min(1.0)
    }
}

/// A group during one poll, with the rows that the scheduler has added to its leased ones.
pub struct GroupLoad {
    pub supply: GroupSupply,
    pub window: Window,
    pub free_block_count: u64,
    /// The time that a row needs between its lease and its cut-off.
    pub required_ms: f64,
    /// The same with a margin, for a row that has no batch yet.
    safe_ms: f64,
}

impl GroupLoad {
    pub fn measure_utilization(&self) -> f64 {
        self.window.measure_usage().max(self.measure_stock_usage())
    }

    /// Returns the used fraction of the full stock.
    pub fn measure_stock_usage(&self) -> f64 {
        self.supply.measure_shortfall(self.free_block_count)
    }
}

/// The shard during one poll.
pub struct ShardLoad {
    pub groups: Vec<GroupLoad>,
    pub window: Window,
    pub state: LoadState,
    /// Whether rows are refused although the stock is ample and nothing is saturated, so that only the windows limit.
    pub is_recovering: bool,
    pub delays: Delays,
    /// The blocks per millisecond that the groups have finished in the last seconds.
    pub lasting_throughput: f64,
    /// Those that they will finish next.
    pub expected_throughput: f64,
    /// A batch takes no further row once it has more blocks.
    pub max_batch_block_count: f64,
    base_ms: f64,
    /// The time that even the fastest recent rows took beyond the base delay.
    pub queue_ms: f64,
    /// The time that a row needs between the start of its collection and its cut-off, in any group.
    required_ms: f64,
}

/// Returns the mean fraction of their full stocks that `supplies` lack.
fn measure_mean_shortfall(supplies: &[GroupSupply]) -> f64 {
    let shortfalls =
        (supplies.iter()).map(|supply| supply.measure_shortfall(supply.stock_block_count));
    shortfalls.sum::<f64>() / supplies.len().max(1) as f64
}

/// Returns what the generation of `supplies` may add to the delay of a lease.
pub fn estimate_generation_ms(supplies: &[GroupSupply]) -> f64 {
    GENERATION_MS * (measure_mean_shortfall(supplies) / GENERATION_STOCK_FRACTION).min(1.0)
}

/// Returns `delay_ms`, with a margin on the part that is a queue.
fn add_margin(delay_ms: f64, base_ms: f64) -> f64 {
    delay_ms + (MARGIN_FACTOR - 1.0) * (delay_ms - base_ms).max(0.0)
}

impl ShardLoad {
    pub fn new(
        supplies: &[GroupSupply],
        pipeline: &Pipeline,
        state: LoadState,
        delays: Delays,
        now: Timestamp,
    ) -> Self {
        let base_ms = pipeline.get_base_delay_ms(now);
        let delay_ms = pipeline.measure_delay_ms(now);
        let vote_ms = f64::from(state != LoadState::Steady) * pipeline.compute_vote_allowance_ms();
        let is_recovering = state == LoadState::Overloaded
            && pipeline.capacity.has_room(now)
            && !delays.has_standing_commit_queue
            && delay_ms < compute_target_ms(base_ms) + vote_ms
            && measure_mean_shortfall(supplies) < 0.5;
        // A stage that seems longer than the whole delay has had no sample since a stall.
        let max_stage_ms =
            match (is_recovering || pipeline.capacity.has_recent_stall(now)) && base_ms > 0.0 {
                true => delay_ms.max(base_ms),
                false => f64::INFINITY,
            };
        let delays = delays.limit_times(max_stage_ms);
        let extra_ms = match state {
            LoadState::Steady => delays.collection_ms + FSYNC_COUNT * delays.commit_ms,
            LoadState::Rising => 0.0,
            LoadState::Overloaded if is_recovering => RECOVERY_QUEUE_MS,
            // The window need not grow.
            LoadState::Overloaded => (MARGIN_FACTOR - BASE_DELAY_FACTOR) * base_ms,
        };
        // A full link delays collections as much as commits. Beyond that, rows wait for disks and load nothing.
        let disk_ms = match state {
            LoadState::Steady => {
                FSYNC_COUNT * (delays.commit_ms - MARGIN_FACTOR * delays.collection_ms).max(0.0)
            }
            _ => 0.0,
        };
        let mut target_ms = (compute_target_ms(base_ms) + extra_ms + pipeline.generation_ms)
            .min(MAX_TARGET_MS + disk_ms);
        // On a full link, the certification and the callback each wait as long as a commit.
        let mut delivery_ms = match state {
            LoadState::Steady => 0.0,
            _ => 2.0 * (delays.peak_commit_ms - delays.commit_ms).max(0.0),
        };
        let is_congested = match state {
            LoadState::Steady => false,
            LoadState::Rising => delays.has_commit_queue,
            LoadState::Overloaded => {
                !is_recovering && (delays.has_commit_queue || delays.has_collection_queue)
            }
        };
        if is_congested && (state == LoadState::Overloaded || delay_ms > MAX_BASE_DELAY_MS) {
            target_ms = target_ms.min(base_ms + CONGESTED_QUEUE_MS);
            delivery_ms += CONGESTED_DELIVERY_MS;
        }
        target_ms = (target_ms + vote_ms).min(MAX_TARGET_MS + disk_ms);
        let (mut throughput, mut growth_factor) = (pipeline.measure_throughput(now), 1.0);
        if is_recovering {
            throughput = throughput.max(pipeline.capacity.get_throughput(now));
            growth_factor = (target_ms / delay_ms.max(1.0)).clamp(1.0, MAX_GROWTH_FACTOR);
        }
        // A new leader has no base delay yet, and its groups' service rates have decayed during the election.
        let inherited_ms = f64::from(state == LoadState::Steady && base_ms == 0.0) * STALL_MS;
        let build_group = |&supply: &GroupSupply| {
            let mut duration_ms = supply.rate.compute_duration_ms(now);
            // No window causes such a duration. Only a new lease shows whether the stall has ended.
            if supply.leased_row_count == 0 {
                if duration_ms > MAX_TARGET_MS {
                    duration_ms = base_ms;
                }
                duration_ms = duration_ms.min(max_stage_ms);
            }
            let mut service_rate = supply.rate.compute_service_rate(now);
            if is_recovering && duration_ms < 0.5 * target_ms {
                let share = throughput / supplies.len() as f64;
                service_rate = share.clamp(service_rate, MAX_GROUP_GROWTH_FACTOR * service_rate);
            }
            let safe_ms =
                add_margin(duration_ms, base_ms) + MARGIN_FACTOR * delays.commit_ms + delivery_ms;
            GroupLoad {
                supply,
                window: Window {
                    row_count: supply.leased_row_count,
                    block_count: supply.leased_block_count,
                    min_row_count: match duration_ms > target_ms || state == LoadState::Overloaded {
                        true => 1.0,
                        false => INITIAL_GROUP_ROW_COUNT,
                    },
                    max_block_count: (target_ms * service_rate)
                        .max(inherited_ms * supply.rate.compute_lasting_throughput(now)),
                },
                free_block_count: supply.stock_block_count,
                safe_ms,
                // Discarding a collected row wastes its banks' work, and a stall says nothing of the next lease.
                required_ms: match state {
                    LoadState::Overloaded => safe_ms,
                    _ => duration_ms.min(target_ms) + MARGIN_FACTOR * delays.commit_ms,
                }
                .max(f64::from(delays.has_inherited_overload) * TAKEOVER_LEASE_MS),
            }
        };
        let lasting_throughput = (supplies.iter())
            .map(|supply| supply.rate.compute_lasting_throughput(now))
            .sum();
        let mut window = Window {
            min_row_count: INITIAL_GROUP_ROW_COUNT * supplies.len() as f64,
            max_block_count: target_ms * throughput,
            ..Window::default()
        };
        if state == LoadState::Steady {
            window.max_block_count =
                (window.max_block_count).max(STALL_MS.max(target_ms) * lasting_throughput);
        } else if delay_ms > target_ms || state == LoadState::Overloaded {
            window.min_row_count = 1.0;
        }
        (supplies.iter())
            .for_each(|supply| window.add_rows(supply.leased_row_count, supply.leased_block_count));
        let expected_throughput = (growth_factor * throughput).max(lasting_throughput);
        Self {
            groups: supplies.iter().map(build_group).collect(),
            window,
            state,
            is_recovering,
            delays,
            lasting_throughput,
            expected_throughput,
            max_batch_block_count: match is_congested {
                true => CONGESTED_BATCH_MS * expected_throughput,
                false => f64::INFINITY,
            },
            base_ms,
            queue_ms: (pipeline.get_recent_delay_ms(now) - base_ms).max(0.0),
            required_ms: (add_margin(delay_ms, base_ms) + delays.commit_ms + delivery_ms).max(
                f64::from(delays.has_inherited_overload && delays.has_commit_queue)
                    * TAKEOVER_REQUIRED_MS,
            ),
        }
    }

    /// Returns the index of `group`, if it can lease a row of `block_count` blocks now or later.
    pub fn find_group(&self, group: GroupId, block_count: u64) -> Option<usize> {
        self.groups.iter().position(|GroupLoad { supply, .. }| {
            supply.group == group && supply.is_available && supply.can_supply(block_count)
        })
    }

    pub fn can_take_rows(&self, group_index: usize, row_count: u64, block_count: u64) -> bool {
        let group = &self.groups[group_index];
        group.supply.is_available
            && block_count <= group.free_block_count
            && group.window.can_take_rows(row_count, block_count)
            && self.window.can_take_rows(row_count, block_count)
    }

    /// Returns the size of the largest batch that leaves neither the group, its generation nor the shard idle.
    pub fn count_full_batch_rows(&self, group_index: usize, row_block_count: u64) -> u64 {
        let (group, row_block_count) = (&self.groups[group_index], row_block_count.max(1) as f64);
        let count_rows = |window: &Window, fraction: f64| {
            (fraction * window.max_block_count / row_block_count).max(window.min_row_count)
        };
        let row_count = (0.75 * group.supply.peak_block_count as f64 / row_block_count)
            .min(count_rows(&group.window, 0.9))
            .min(count_rows(&self.window, 0.5));
        (row_count as u64).clamp(1, MAX_ROW_COUNT as u64)
    }

    /// Returns the blocks that may be in flight with background rows, at a measured `throughput`.
    pub fn compute_background_window(&self, foreground_ms: f64, throughput: f64) -> f64 {
        let add_queue = |delay_ms: f64| BACKGROUND_DELAY_FACTOR * delay_ms + BACKGROUND_QUEUE_MS;
        let target_ms = (add_queue(foreground_ms).min(MAX_FOREGROUND_DELAY_FACTOR * foreground_ms))
            .max(add_queue(self.base_ms));
        // An idle shard takes a row, since only a result gives it a throughput.
        (target_ms * throughput).max(1.0)
    }

    /// Returns the free blocks above the reserves for live rows, in the groups for which `is_permitted` holds.
    pub fn count_spare_stock(&self, is_permitted: impl Fn(GroupId) -> bool) -> f64 {
        let count_blocks = |group: &GroupLoad| {
            let reserve = (1.0 - BACKGROUND_STOCK_FRACTION) * group.supply.peak_block_count as f64;
            (group.free_block_count as f64 - reserve).max(0.0)
        };
        let groups = self
            .groups
            .iter()
            .filter(|group| group.supply.is_available && is_permitted(group.supply.group));
        groups.map(count_blocks).sum()
    }

    pub fn count_free_blocks(&self) -> u64 {
        (self.groups.iter()).fold(0, |sum, group| sum.saturating_add(group.free_block_count))
    }

    /// Returns the mean of the groups' used fractions of their stocks.
    pub fn measure_stock_usage(&self) -> f64 {
        let usages = self.groups.iter().map(GroupLoad::measure_stock_usage);
        usages.sum::<f64>() / self.groups.len().max(1) as f64
    }

    pub fn add_rows(&mut self, group_index: usize, row_count: u64, block_count: u64) {
        let group = &mut self.groups[group_index];
        group.free_block_count = group.free_block_count.saturating_sub(block_count);
        group.window.add_rows(row_count, block_count);
        self.window.add_rows(row_count, block_count);
    }

    /// Returns the time that a row needs between the start of its collection for a group and its cut-off.
    pub fn compute_required_ms(&self, group_index: usize) -> f64 {
        // Only a result corrects an outdated delay, so an idle shard takes a row that may have a chance.
        if self.window.row_count == 0 && !self.is_recovering {
            return self.base_ms;
        }
        // A longer collection is that of suspended rows, whose bank may since be known to be down.
        let outside_ms = self.delays.collection_ms.min(QUEUE_MS)
            + self.delays.commit_ms
            + f64::from(self.is_recovering) * RECOVERY_QUEUE_MS;
        (self.required_ms).max(self.groups[group_index].safe_ms + outside_ms)
    }
}
