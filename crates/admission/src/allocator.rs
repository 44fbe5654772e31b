//! The leader's side: turns heartbeats and ended jobs into each agent's credits.

use std::{collections::BTreeMap, iter};

use bulwark_messages::heartbeat::{Credits, Demand, HEARTBEAT_INTERVAL_MS};
use bulwark_types::{
    ids::{AgentId, BankId},
    time::Timestamp,
};

use crate::{
    DEFAULT_JOB_COST, MARGIN_FACTOR, MEMORY_MS, TARGET_DELAY_MS,
    average::{RecentMean, compute_decay},
    compute_job_cost,
    fair_share::{Claim, compute_level},
    service_rate::ServiceRate,
    window::{Window, compute_credit_time_ms},
};

/// The shortest time between two divisions of the window, each of which visits every live job.
const UPDATE_INTERVAL_MS: u64 = 50;
/// A longer delay counts as this one, so that a few jobs with long timeouts do not decide the mean.
const MAX_SAMPLE_MS: f64 = 2.0 * TARGET_DELAY_MS;
/// The default timeout. A job with more time gets no longer backlog, which would take the others' credits.
const MAX_BACKLOG_MS: f64 = 3000.0;
/// The round trips from a job's admission to its result.
const ROUND_TRIPS_PER_JOB: f64 = 8.0;

/// A job that has reached its terminal state.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct EndedJob {
    /// Its submitter.
    pub bank: BankId,
    /// The blocks that it needed.
    pub block_count: u64,
    /// Its contributors.
    pub contributor_count: usize,
    /// The time since the ledger saved it.
    pub duration_ms: u64,
    /// Whether it expired, and so adds to the delay but not to the throughput.
    pub is_expired: bool,
    /// Whether it was saved with so much time that it had to wait for spare capacity.
    pub is_deferrable: bool,
}

/// The sums over a shard's groups.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Supply {
    /// The groups that report, with a quorum.
    pub group_count: u32,
    /// Their running leases.
    pub leased_count: u64,
    /// Their stock.
    pub stock_block_count: u64,
}

/// What the allocator reads of the ledger's state.
pub trait ShardLoad {
    /// Returns the sums of the groups' reports.
    fn measure_supply(&self, now: Timestamp) -> Supply;
    /// Iterates over the block count and the contributor count of each live job of `bank`.
    fn list_job_sizes(&self, bank: BankId) -> impl Iterator<Item = (u64, usize)>;
    /// Iterates over the cut-offs of all live jobs, in ascending order.
    fn list_cutoffs(&self) -> impl ExactSizeIterator<Item = Timestamp>;
}

/// The mean size of the jobs that were last seen live.
struct MeanJob {
    cost: f64,
    block_count: f64,
}

impl Default for MeanJob {
    fn default() -> Self {
        Self {
            cost: DEFAULT_JOB_COST,
            block_count: DEFAULT_JOB_COST / 2.0,
        }
    }
}

#[derive(Default)]
struct Bank {
    /// The heartbeats of the last [`MEMORY_MS`], by the agent's index.
    demands: BTreeMap<u8, (Demand, Timestamp)>,
    /// Its throughput over [`MEMORY_MS`], times the target delay.
    usage_cost: f64,
    /// Its offered cost per second over [`MEMORY_MS`].
    mean_offered_rate: f64,
    /// As of the last division.
    live_cost: f64,
    /// The shortest time between two heartbeats of an agent, beyond the leader's hold, since the shard
    /// last had no queue.
    min_round_trip_ms: Option<u64>,
}

impl Bank {
    fn sum_demands(&self, get_member: fn(&Demand) -> u32) -> f64 {
        (self.demands.values())
            .map(|(demand, _)| f64::from(get_member(demand)))
            .sum()
    }

    /// Adds `id` to the usage, which orders the banks that have none.
    fn build_claim(&self, id: BankId, credit_time_ms: f64) -> Claim {
        let offered_rate = self.sum_demands(|demand| demand.offered_cost_per_second);
        let queued_cost = self.sum_demands(|demand| demand.queued_cost);
        let in_flight_cost = self.live_cost + self.sum_demands(|demand| demand.held_cost);
        Claim {
            usage_cost: self.usage_cost + f64::from(id.0),
            demand_cost: in_flight_cost.max(offered_rate * credit_time_ms / 1000.0 + queued_cost),
        }
    }

    /// A delay above the target puts more of every bank's jobs in flight. Only the banks that offer
    /// clearly more than `share_cost` carries at the target must give way, so the others keep that rate.
    fn compute_limit(&self, share_cost: f64, delay_ms: f64) -> f64 {
        let offered_rate = self.sum_demands(|demand| demand.offered_cost_per_second);
        let demand_cost =
            offered_rate * TARGET_DELAY_MS / 1000.0 + self.sum_demands(|demand| demand.queued_cost);
        let excess_ratio = match demand_cost > MARGIN_FACTOR * share_cost {
            true => 0.0,
            false => (compute_credit_time_ms(delay_ms) / TARGET_DELAY_MS - 1.0).max(0.0),
        };
        share_cost + excess_ratio * share_cost
    }

    /// Returns the part of the bank's limit for agent `index`, in proportion to its demand.
    fn compute_agent_fraction(&self, index: u8, job_cost: f64) -> f64 {
        let get_weight = |(demand, _): &(Demand, Timestamp)| {
            f64::from(demand.offered_cost_per_second) + f64::from(demand.queued_cost) + job_cost
        };
        (self.demands.get(&index)).map_or(1.0, |entry| {
            get_weight(entry) / self.demands.values().map(get_weight).sum::<f64>()
        })
    }
}

/// Local to a replica, and never part of the replicated state. Every replica records the ended jobs,
/// so a new leader starts with the throughput.
#[derive(Default)]
pub struct Allocator {
    banks: BTreeMap<BankId, Bank>,
    window: Window,
    service_rate: ServiceRate,
    /// From a job's credit to the ledger's answer, and from its admission to its end.
    hold_ms: RecentMean,
    ledger_delay_ms: RecentMean,
    /// Like `ledger_delay_ms`, without the deferrable jobs, which the others overtake.
    urgent_delay_ms: RecentMean,
    /// Whether clearly more is offered than the shard has recently finished.
    is_load_unproven: bool,
    /// The part of the last [`MEMORY_MS`] in which the shard was congested.
    congested_fraction: f64,
    advanced_at: Timestamp,
    /// The results of the last division.
    mean_job: MeanJob,
    group_count: u32,
    /// The part of a live job's time that the unloaded network explains.
    network_delay_ms: f64,
    window_cost: f64,
    level_cost: f64,
    is_supply_short: bool,
    /// The demands over the window.
    demand_ratio: f64,
    divided_at: Timestamp,
}

impl Allocator {
    /// Records a job that ended at ledger time `now`.
    pub fn record_job(&mut self, job: EndedJob, now: Timestamp) {
        self.advance_time(now);
        let cost = compute_job_cost(job.block_count, job.contributor_count);
        // An older job has waited for an outage, and tells nothing of the present queue.
        if (job.duration_ms as f64) < MEMORY_MS {
            let delay_ms = MAX_SAMPLE_MS.min(job.duration_ms as f64);
            self.ledger_delay_ms.add_samples(1, delay_ms);
            if !job.is_deferrable {
                self.urgent_delay_ms.add_samples(1, delay_ms);
            }
        }
        self.banks.entry(job.bank).or_default().usage_cost +=
            f64::from(cost) * TARGET_DELAY_MS / MEMORY_MS;
        if !job.is_expired {
            self.window.record_result(cost, self.get_delay_ms());
            self.service_rate.record_result(cost, job.duration_ms, now);
        }
    }

    /// Records the `demand` of a heartbeat that has just arrived.
    pub fn record_demand(&mut self, agent: AgentId, demand: Demand, now: Timestamp) {
        self.advance_time(now);
        (self.hold_ms).add_samples(
            demand.released_count,
            MAX_SAMPLE_MS.min(demand.mean_hold_ms.into()),
        );
        let may_have_queue = self.may_have_queue();
        let bank = self.banks.entry(agent.bank).or_default();
        let round_trip_ms = (bank.demands.insert(agent.index, (demand, now)))
            .and_then(|(_, time)| now.get_ms_since(time).checked_sub(HEARTBEAT_INTERVAL_MS));
        bank.min_round_trip_ms = match (round_trip_ms, bank.min_round_trip_ms) {
            (Some(new_ms), Some(old_ms)) if may_have_queue => Some(new_ms.min(old_ms)),
            (new_ms, old_ms) => new_ms.or(old_ms),
        };
    }

    /// Returns the credits for the response to the heartbeat of `agent`.
    pub fn grant_credits(
        &mut self,
        agent: AgentId,
        shard: &impl ShardLoad,
        now: Timestamp,
    ) -> Credits {
        self.divide_window(shard, now);
        let (delay_ms, job_cost) = (self.get_delay_ms(), self.mean_job.cost);
        let reserved_time_ms = self
            .is_overloaded()
            .then(|| self.compute_reserved_time_ms(agent.bank));
        let bank = self.banks.entry(agent.bank).or_default();
        let share_cost = self.level_cost - bank.build_claim(agent.bank, 0.0).usage_cost;
        let limit_cost = bank.compute_limit(share_cost, delay_ms);
        let fraction = bank.compute_agent_fraction(agent.index, job_cost);
        Credits {
            available_cost: (fraction * (limit_cost - bank.live_cost)).ceil() as u32,
            limit_cost: (fraction * limit_cost).ceil() as u32,
            delay_ms: delay_ms as u32,
            reserved_time_ms,
        }
    }

    /// Returns whether a job of `bank` with `cutoff`, and each live job that it would overtake, can finish
    /// in two thirds of its time. `proposed_count` admitted jobs are not live yet.
    ///
    /// Each bank's credits include all of the spare window, so only this bounds a simultaneous burst.
    /// One window passes if results prove it: an idle shard's throughput is far below its capacity.
    /// Without any heartbeat there are no credits, and no window to exceed.
    pub fn check_backlog(
        &mut self,
        bank: BankId,
        cutoff: Timestamp,
        proposed_count: usize,
        shard: &impl ShardLoad,
        now: Timestamp,
    ) -> bool {
        if self.banks.values().all(|bank| bank.demands.is_empty()) {
            return true;
        }
        // A new leader gets jobs before it has granted credits.
        if now.get_ms_since(self.divided_at) as f64 >= MEMORY_MS {
            self.divide_window(shard, now);
        }
        self.advance_time(now);
        if !self.is_capacity_proven(bank, cutoff, proposed_count, shard, now) {
            return false;
        }
        let can_finish = |live_count: usize, cutoff: Timestamp| {
            let time_ms = MAX_BACKLOG_MS.min(cutoff.get_ms_since(now) as f64) / MARGIN_FACTOR;
            let job_cost = self.mean_job.cost;
            let max_cost = (self.window).predict_finished_cost(self.group_count, job_cost, time_ms);
            (live_count + proposed_count) as f64 * job_cost <= max_cost.max(self.window_cost)
        };
        let live_cutoffs = shard.list_cutoffs();
        can_finish(live_cutoffs.len(), cutoff)
            || (iter::once(cutoff).chain(live_cutoffs).enumerate())
                .all(|(count, live_cutoff)| can_finish(count, live_cutoff.max(cutoff)))
    }

    /// Returns whether the recent results prove that a job with `cutoff` can finish in two thirds of its
    /// time. A group runs its leases together, so the job overtakes only those with long timeouts.
    ///
    /// Under overload the large banks keep the backlog at that bound, so a `bank` within its share may
    /// use the last third too.
    fn is_capacity_proven(
        &self,
        bank: BankId,
        cutoff: Timestamp,
        proposed_count: usize,
        shard: &impl ShardLoad,
        now: Timestamp,
    ) -> bool {
        let max_cutoff = cutoff.max(now.add_ms(MAX_BACKLOG_MS as u64));
        let live_count = (shard.list_cutoffs().take_while(|&time| time <= max_cutoff)).count();
        let service_rate = self.service_rate.compute_rate(now);
        // After a loss of capacity, the peak throughput overstates the shares.
        let cost_per_second = self
            .window
            .get_cost_per_second()
            .min(MARGIN_FACTOR * 1000.0 * service_rate);
        let margin_factor =
            match self.is_overloaded() && self.is_within_share(bank, cost_per_second) {
                true => 1.0,
                false => MARGIN_FACTOR,
            };
        let proven_cost = self.window.compute_proven_cost(
            self.group_count,
            self.mean_job.cost,
            cutoff.get_ms_since(now) as f64 / margin_factor,
            self.network_delay_ms,
            self.is_overloaded(),
            service_rate,
        );
        (live_count + proposed_count) as f64 * self.mean_job.cost <= proven_cost
    }

    /// Returns the time that a job needs from now to its cut-off. It is 0 unless the shard is overloaded.
    pub fn get_required_ledger_time_ms(&self) -> u32 {
        match self.is_overloaded() {
            true => (MARGIN_FACTOR * self.urgent_delay_ms.get_value()) as u32,
            false => 0,
        }
    }

    /// Returns the size of the window in jobs of the current mean cost.
    pub fn get_window_job_count(&self) -> f64 {
        self.window_cost / self.mean_job.cost
    }

    /// Returns the mean time from a job's credit to its result.
    pub fn get_delay_ms(&self) -> f64 {
        self.hold_ms.get_value() + self.ledger_delay_ms.get_value()
    }

    /// In a lasting overload a long wait for a credit gains no throughput, and some jobs take far longer
    /// than the mean, as do those that wait for a batch of triples. A default job then waits for little
    /// more than one heartbeat. A bank within its share has no lasting queue: it waits only for the next
    /// batch, or for the end of a random burst.
    fn compute_reserved_time_ms(&self, bank: BankId) -> u32 {
        let delay_ms = self.get_delay_ms();
        if self.is_within_share(bank, self.window.get_cost_per_second()) {
            (MARGIN_FACTOR * delay_ms) as u32
        } else if self.is_supply_short || self.congested_fraction > 0.5 {
            (2.0 * TARGET_DELAY_MS.max(delay_ms)) as u32 + HEARTBEAT_INTERVAL_MS as u32
        } else {
            (2.0 * delay_ms) as u32
        }
    }

    /// Returns whether `cost_per_second` would suffice if no bank offered more than bank `id` does on average.
    /// Its queue counts too, since the mean lags at the start of an overload.
    fn is_within_share(&self, id: BankId, cost_per_second: f64) -> bool {
        self.banks.get(&id).is_some_and(|bank| {
            let queued_cost = bank.sum_demands(|demand| demand.queued_cost);
            let own_rate = bank.mean_offered_rate + queued_cost * 1000.0 / TARGET_DELAY_MS;
            let rates = self.banks.values().map(|other| {
                let rate = other.sum_demands(|demand| demand.offered_cost_per_second);
                rate.max(other.mean_offered_rate).min(own_rate)
            });
            rates.sum::<f64>() < cost_per_second
        })
    }

    fn may_have_queue(&self) -> bool {
        self.demand_ratio > 0.5 || self.is_load_unproven
    }

    fn is_congested(&self) -> bool {
        self.demand_ratio > 1.0 || self.get_delay_ms() > TARGET_DELAY_MS
    }

    /// The backlog of a failover is congestion too, but it is short and comes at a proven load.
    fn is_overloaded(&self) -> bool {
        self.is_congested() && (self.is_load_unproven || self.congested_fraction > 0.5)
    }

    /// Ages the estimates up to ledger time `now`.
    pub fn advance_time(&mut self, now: Timestamp) {
        if now.get_ms_since(self.advanced_at) < UPDATE_INTERVAL_MS {
            return;
        }
        let elapsed_ms = now.get_ms_since(std::mem::replace(&mut self.advanced_at, now)) as f64;
        let is_recent = |time: Timestamp| (now.get_ms_since(time) as f64) < MEMORY_MS;
        // A replica that no longer leads does not divide the window.
        if !is_recent(self.divided_at) {
            self.demand_ratio = 0.0;
        }
        let decay = compute_decay(elapsed_ms, MEMORY_MS);
        let congestion = f64::from(u8::from(self.is_congested()));
        self.congested_fraction = congestion + decay * (self.congested_fraction - congestion);
        self.window.advance_time(elapsed_ms, self.may_have_queue());
        if self.is_overloaded() && compute_credit_time_ms(self.get_delay_ms()) > TARGET_DELAY_MS {
            self.window.remove_headroom();
        }
        self.hold_ms.advance_time(elapsed_ms);
        self.ledger_delay_ms.advance_time(elapsed_ms);
        self.urgent_delay_ms.advance_time(elapsed_ms);
        let mut offered_rate = 0.0;
        for bank in self.banks.values_mut() {
            bank.usage_cost *= decay;
            bank.demands.retain(|_, &mut (_, time)| is_recent(time));
            let rate = bank.sum_demands(|demand| demand.offered_cost_per_second);
            bank.mean_offered_rate = rate + decay * (bank.mean_offered_rate - rate);
            offered_rate += rate;
        }
        self.is_load_unproven = offered_rate > MARGIN_FACTOR * self.window.get_cost_per_second();
    }

    fn measure_live_jobs(&mut self, shard: &impl ShardLoad) {
        let (mut job_count, mut cost, mut block_count) = (0.0, 0.0, 0.0);
        for (&id, bank) in &mut self.banks {
            bank.live_cost = 0.0;
            for (job_block_count, contributor_count) in shard.list_job_sizes(id) {
                bank.live_cost += f64::from(compute_job_cost(job_block_count, contributor_count));
                block_count += job_block_count as f64;
                job_count += 1.0;
            }
            cost += bank.live_cost;
        }
        if block_count > 0.0 {
            self.mean_job = MeanJob {
                cost: cost / job_count,
                block_count: block_count / job_count,
            };
        }
    }

    /// Uses the median bank. Without any measurement, the network may be arbitrarily slow.
    fn estimate_network_delay_ms(&self) -> f64 {
        let mut round_trips_ms = Vec::from_iter(
            self.banks
                .values()
                .filter_map(|bank| bank.min_round_trip_ms),
        );
        round_trips_ms.sort_unstable();
        (round_trips_ms.get(round_trips_ms.len() / 2)).map_or(f64::INFINITY, |&time_ms| {
            ROUND_TRIPS_PER_JOB * time_ms as f64
        })
    }

    fn divide_window(&mut self, shard: &impl ShardLoad, now: Timestamp) {
        self.advance_time(now);
        if now.get_ms_since(self.divided_at) < UPDATE_INTERVAL_MS {
            return;
        }
        self.divided_at = now;
        self.measure_live_jobs(shard);
        let (supply, job) = (shard.measure_supply(now), &self.mean_job);
        // A throughput that spends the stock ends with it, sooner than the delay would show. Generation
        // needs no queue of jobs to stay busy, so no job is admitted against triples that do not exist.
        let supplied_job_count =
            supply.stock_block_count as f64 / job.block_count + supply.leased_count as f64;
        self.group_count = supply.group_count;
        self.network_delay_ms = self.estimate_network_delay_ms();
        let size = self.window.compute_size(supply.group_count, job.cost);
        self.window_cost = size.min(supplied_job_count * job.cost);
        self.is_supply_short = self.window_cost < size;
        let credit_time_ms = compute_credit_time_ms(self.get_delay_ms());
        let claims = (self.banks.iter()).map(|(&id, bank)| bank.build_claim(id, credit_time_ms));
        let claims = Vec::from_iter(claims);
        let demand_cost: f64 = claims.iter().map(|claim| claim.demand_cost).sum();
        self.demand_ratio = demand_cost / self.window_cost.max(1.0);
        self.level_cost = compute_level(&claims, self.window_cost, job.cost);
    }
}
