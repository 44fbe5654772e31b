//! The limit on the blocks in flight, from the start of their batch to their results.
//!
//! The window is the shard's rate times a target delay (Little's law), so it covers whichever resource is short.
//! Invariant: a delay that does not follow the number of blocks in flight is latency, and raises the target. Only a
//! queue lowers the rate.

use std::mem;

use bulwark_types::time::Timestamp;

use crate::{
    constants::*,
    estimates::{Delay, compute_decay},
};

/// The blocks that were in flight when some rows started, and the time that those rows took.
#[derive(Clone, Copy, Default)]
pub struct Sample {
    block_count: f64,
    pub delay_ms: f64,
}

impl Sample {
    /// Returns whether `self` has under `max_ratio` of the load of `other`, and yet nearly its delay.
    fn shows_latency(&self, other: &Self, max_ratio: f64) -> bool {
        let load_ratio = self.block_count / other.block_count;
        load_ratio < max_ratio && self.delay_ms > other.delay_ms * load_ratio.cbrt()
    }
}

/// The state of the shard when a batch started.
#[derive(Clone, Copy)]
pub struct Flight {
    pub started_at: Timestamp,
    /// The blocks in flight, with its own.
    block_count: f64,
    is_alone: bool,
    bank_ms: f64,
    earlier_sample: Sample,
    earlier_peak_rate: f64,
    ended_block_count: u64,
}

/// What the target depends on, apart from the window's own samples.
#[derive(Clone, Copy, Default)]
pub struct Conditions {
    /// The queue that keeps the limiting resource busy.
    pub queue_ms: f64,
    /// What the confirmed delays of the network and the disks add up to in a flight.
    pub base_ms: f64,
    /// What the slowest bank, the replicas' disks and the groups' generation add to a flight.
    pub bank_ms: f64,
    pub disk_ms: f64,
    pub generation_ms: f64,
    /// Whether the banks offer no more than the shard has lately finished, so that a delay is a passing fault.
    pub is_steady: bool,
    /// For how long most banks' votes wait in a queue, or 0, and the most that a flight takes without it.
    pub shared_queue_ms: f64,
    pub round_trips_ms: f64,
    /// Whether commits wait in a queue too short to count as such, as on a link that is about to be full.
    pub has_commit_queue: bool,
}

/// Rates are in blocks per millisecond.
#[derive(Default)]
pub struct Window {
    pub conditions: Conditions,
    updated_at: Timestamp,
    sampled_at: Timestamp,
    /// The mean of the recent flights, and their weight.
    pub sample: Sample,
    sample_weight: f64,
    pub delay: Delay,
    /// The highest rate of a sample, or their mean while there is a queue. `peak_rate` is its highest recent value.
    pub rate: f64,
    peak_rate: f64,
    /// The blocks that have ended in about the last [`SMOOTHING_MS`]. `proven_rate` is its highest recent value.
    pub smoothed_rate: f64,
    pub proven_rate: f64,
    /// The same over [`MEMORY_MS`], and without decay.
    lasting_rate: f64,
    ended_block_count: u64,
    /// The part of the delay that is no queue, its lower bound, and until when a smaller window has confirmed it.
    latency_ms: f64,
    min_latency_ms: Option<f64>,
    confirmed_until: Timestamp,
    /// Since when the delay exceeds the target, and the sample with which a smaller load is compared.
    excess: Option<(Timestamp, Option<Sample>)>,
    queue_end: Timestamp,
    /// The same for a shared queue, which oscillates unless the batches keep close to its rate.
    shared_queue_end: Timestamp,
}

impl Window {
    /// Starts with what a former leader has proven.
    pub fn inherit_rate(&mut self, rate: f64, latency_ms: f64) {
        (self.rate, self.proven_rate, self.latency_ms) = (rate, rate, latency_ms);
    }

    pub fn advance_time(&mut self, conditions: Conditions, now: Timestamp) {
        self.conditions = conditions;
        if !conditions.is_steady {
            self.conditions.base_ms = conditions.base_ms.min(self.sample.delay_ms);
        }
        let elapsed_ms = now.get_ms_since(mem::replace(&mut self.updated_at, now));
        let decay = compute_decay(elapsed_ms, PROOF_MS);
        (self.rate, self.proven_rate) = (decay * self.rate, decay * self.proven_rate);
        self.peak_rate = (decay * self.peak_rate).max(self.rate);
        self.lasting_rate *= compute_decay(elapsed_ms, MEMORY_MS);
        self.smoothed_rate *= compute_decay(elapsed_ms, SMOOTHING_MS);
    }

    /// Starts a flight with `block_count` blocks in the shard. `is_alone` tells that they are too few for a queue.
    pub fn start_flight(&self, block_count: u64, is_alone: bool, now: Timestamp) -> Flight {
        Flight {
            started_at: now,
            block_count: block_count as f64,
            is_alone,
            bank_ms: self.conditions.bank_ms,
            earlier_sample: self.sample,
            earlier_peak_rate: self.peak_rate,
            ended_block_count: self.ended_block_count,
        }
    }

    /// Records that `block_count` blocks have ended, with or without a result.
    pub fn record_end(&mut self, block_count: u64) {
        self.ended_block_count += block_count;
        self.lasting_rate += block_count as f64 / MEMORY_MS;
        self.smoothed_rate += block_count as f64 / SMOOTHING_MS;
        self.proven_rate = self.proven_rate.max(self.smoothed_rate.min(self.rate));
    }

    /// Records the results of rows that were suspended. Many start together, so they show only what the groups can do.
    pub fn record_resumed_results(&mut self, block_count: u64) {
        self.record_end(block_count);
        self.rate = self.rate.max(self.lasting_rate);
    }

    /// Returns the blocks in flight that `flight` has waited for. One that overtakes the others proves no rate for them.
    fn count_awaited_blocks(&self, flight: &Flight) -> f64 {
        let ended_count = self.ended_block_count - flight.ended_block_count;
        flight.block_count.min(GROWTH_FACTOR * ended_count as f64)
    }

    /// Records results that a stall has delayed. They show no queue, and only a lower bound of the rate.
    pub fn record_stalled_results(&mut self, flight: &Flight, block_count: u64, now: Timestamp) {
        self.record_end(block_count);
        let flight_ms = now.get_ms_since(flight.started_at).max(1) as f64;
        self.rate = self.rate.max(self.count_awaited_blocks(flight) / flight_ms);
        if self.sample_weight == 0.0 {
            self.latency_ms = flight_ms;
        }
    }

    /// Records that `block_count` blocks of `flight` have their results. Returns whether their delay has proven to be latency.
    pub fn record_results(&mut self, flight: &Flight, block_count: u64, now: Timestamp) -> bool {
        self.record_end(block_count);
        let elapsed_ms = now.get_ms_since(mem::replace(&mut self.sampled_at, now));
        let flight_ms = now.get_ms_since(flight.started_at).max(1) as f64;
        self.delay.add_sample(flight_ms, now);
        let decay = compute_decay(elapsed_ms, flight_ms.max(2.0 * DELAY_SMOOTHING_MS) / 4.0);
        self.sample_weight = decay * self.sample_weight + block_count as f64;
        let weight = block_count as f64 / self.sample_weight;
        let awaited_count = self.count_awaited_blocks(flight);
        self.sample.block_count += weight * (awaited_count - self.sample.block_count);
        self.sample.delay_ms += weight * (flight_ms - self.sample.delay_ms);
        self.update_latency(flight, elapsed_ms, now);
        self.update_rate(
            awaited_count / flight_ms.max(self.sample.delay_ms),
            (self.conditions.bank_ms - flight.bank_ms).max(0.0),
            elapsed_ms,
        );
        self.compare_with_excess(flight, now)
    }

    /// Raises the latency if more blocks in flight have caused no longer delay, and detects a queue.
    fn update_latency(&mut self, flight: &Flight, elapsed_ms: u64, now: Timestamp) {
        let (sample, conditions) = (self.sample, self.conditions);
        let has_shared_queue = conditions.shared_queue_ms > 0.0;
        // The rows behind a shared queue end in bursts, which look like a higher rate.
        let is_growing = !has_shared_queue
            && !conditions.has_commit_queue
            && (self.shared_queue_end == Timestamp::default()
                || self.shared_queue_end.add_ms(MEMORY_MS as u64) <= now)
            && (flight.earlier_sample).shows_latency(&sample, GROWTH_LOAD_RATIO)
            && sample.block_count / sample.delay_ms > GROWTH_RATE_FACTOR * flight.earlier_peak_rate;
        if is_growing {
            self.latency_ms = (self.latency_ms).max(
                (flight.earlier_sample.delay_ms - conditions.bank_ms)
                    .min(GROWTH_FACTOR * conditions.queue_ms),
            );
        } else if self.has_queue() && self.confirmed_until <= now {
            // Only a smaller window shows whether the latency has ended.
            self.latency_ms *= compute_decay(elapsed_ms, LATENCY_MEMORY_MS);
        }
        // The first rows of a burst wait behind each other, so even the shortest flight can have had a queue.
        self.min_latency_ms =
            (has_shared_queue.then_some(conditions.round_trips_ms)).or(self.min_latency_ms);
        let min_ms = (self.delay.min_ms).min(self.min_latency_ms.unwrap_or(f64::INFINITY));
        self.latency_ms = self.latency_ms.min(sample.delay_ms).max(min_ms);
        let queue_ms = QUEUE_FRACTION * self.compute_saturated_ms();
        if has_shared_queue {
            self.shared_queue_end = now.add_ms(QUEUE_MEMORY_MS as u64);
        }
        if has_shared_queue
            || (sample.delay_ms > queue_ms
                && !is_growing
                && (flight.earlier_sample.block_count > 0.0))
        {
            self.queue_end =
                now.add_ms(QUEUE_MEMORY_MS.max(GROWTH_FACTOR * sample.delay_ms) as u64);
        } else if self.shared_queue_end <= now
            && sample.delay_ms.max(flight.earlier_sample.delay_ms) < QUEUE_FRACTION * queue_ms
        {
            self.queue_end = now;
        }
    }

    /// `flight_rate` is that of the last flight alone, which during a rise of the load is ahead of the mean.
    /// `new_bank_ms` is what the slowest bank has added to the target since, for which that flight had no room.
    fn update_rate(&mut self, flight_rate: f64, new_bank_ms: f64, elapsed_ms: u64) {
        let rate = self.sample.block_count / self.sample.delay_ms;
        let is_excess = self.sample.delay_ms > self.compute_target_ms();
        if !self.has_queue()
            || ((self.conditions.is_steady || new_bank_ms > self.conditions.queue_ms) && !is_excess)
        {
            self.rate = (self.rate.max(rate)).max(f64::from(!self.has_queue()) * flight_rate);
            return;
        }
        let is_rising = rate > self.rate && !self.has_shared_queue();
        let time_constant_ms = match is_excess || is_rising {
            true => MARGIN_FACTOR * DELAY_SMOOTHING_MS,
            false => SMOOTHING_MS,
        };
        let mean_rate = rate + compute_decay(elapsed_ms, time_constant_ms) * (self.rate - rate);
        let last_rate = (rate.max(flight_rate)).min(self.smoothed_rate * MARGIN_FACTOR);
        self.rate = mean_rate.max(last_rate / MIN_RATE_DIVISOR);
        let excess_rate =
            f64::from(!self.conditions.is_steady) * (self.proven_rate - self.rate).max(0.0);
        self.proven_rate -=
            (1.0 - compute_decay(elapsed_ms, MARGIN_FACTOR * SUPPLY_SMOOTHING_MS)) * excess_rate;
    }

    /// A delay above the target shrinks the window in each round. It is latency if that does not shorten it.
    fn compare_with_excess(&mut self, flight: &Flight, now: Timestamp) -> bool {
        let (sample, max_ratio) = (self.sample, 1.0 / GROWTH_FACTOR);
        if sample.delay_ms <= self.compute_target_ms() {
            self.excess = None;
            return false;
        }
        let (since, excess) = self.excess.get_or_insert((now, None));
        // An earlier flight has had only a part of the new delay.
        if flight.started_at < *since && !flight.is_alone {
            return false;
        }
        let excess = excess.get_or_insert(sample);
        let is_latency = flight.is_alone || sample.shows_latency(excess, max_ratio);
        if is_latency {
            (self.latency_ms, self.queue_end) = (sample.delay_ms, now);
            self.rate = sample.block_count / sample.delay_ms;
            self.confirmed_until = now.add_ms(PROOF_MS as u64 / 2);
        } else if sample.block_count < max_ratio * excess.block_count
            || sample.delay_ms > excess.delay_ms
        {
            *excess = sample;
        }
        is_latency
    }

    fn compute_saturated_ms(&self) -> f64 {
        let conditions = &self.conditions;
        // Rows that wait for the leader or its link do not wait for the generation.
        (GROWTH_FACTOR * self.latency_ms.max(conditions.base_ms)
            + conditions.queue_ms
            + f64::from(!self.has_shared_queue()) * conditions.generation_ms
            + f64::from(conditions.is_steady) * conditions.disk_ms)
            .min(self.compute_max_target_ms() + conditions.bank_ms)
    }

    fn compute_max_target_ms(&self) -> f64 {
        let conditions = &self.conditions;
        (MAX_TARGET_MS + 0.5 * conditions.round_trips_ms + conditions.disk_ms)
            .max(GROWTH_FACTOR * conditions.base_ms)
    }

    /// Returns the time in flight that the window allows.
    pub fn compute_target_ms(&self) -> f64 {
        let conditions = &self.conditions;
        let steady_ms = f64::from(conditions.is_steady)
            * (STEADY_QUEUE_FACTOR * conditions.queue_ms + conditions.disk_ms)
            - GROWTH_FACTOR * conditions.shared_queue_ms;
        (self.compute_saturated_ms().max(steady_ms)).min(self.compute_max_target_ms())
            + conditions.bank_ms
    }

    /// Returns the mean delay of the recent flights. Before the first it is the latency that a former leader or a stall has left.
    pub fn get_usual_ms(&self) -> f64 {
        match self.sample_weight == 0.0 {
            true => self.latency_ms,
            false => self.sample.delay_ms,
        }
    }

    /// Returns whether recent flights have waited in a queue. One drains for a moment when many end together.
    pub fn has_queue(&self) -> bool {
        self.updated_at < self.queue_end
    }

    fn has_shared_queue(&self) -> bool {
        self.updated_at < self.shared_queue_end
    }

    /// Returns the multiple of the predicted rate at which batches may start while there is a queue.
    pub fn compute_pacing_gain(&self) -> f64 {
        let gain = self.compute_target_ms() / self.sample.delay_ms.max(1.0);
        (f64::from(!self.has_shared_queue()) * gain).clamp(RATE_MARGIN_FACTOR, GROWTH_FACTOR)
    }

    /// Returns the rate that the shard can reach in its next round.
    pub fn predict_rate(&self) -> f64 {
        let growth_factor = match self.has_queue() || self.sample_weight == 0.0 {
            true => 1.0,
            false => (self.compute_target_ms() / self.sample.delay_ms.max(1.0)).max(1.0),
        };
        // A steady load has never shown the capacity.
        let steady_factor = GROWTH_FACTOR.powi(self.conditions.is_steady.into());
        steady_factor * (growth_factor * self.rate).max(self.proven_rate)
    }
}
