//! The agent's side: spends the credits of one shard, and queues or refuses the jobs beyond them.

use std::{
    collections::BTreeMap,
    mem::take,
    time::{Duration, Instant},
};

use bulwark_messages::heartbeat::{Credits, Demand, HEARTBEAT_INTERVAL_MS};

use crate::{
    DEFAULT_JOB_COST, MARGIN_FACTOR, SMOOTHING_MS, TARGET_DELAY_MS,
    average::{RecentMean, compute_decay},
    compute_max_wait, convert_to_u32,
    window::Window,
};

/// What the largest bank offers in one target delay at the design's peak. It is an agent's limit before
/// the first response, and the least for which it sizes its queue, since a limit grows with the load.
const ASSUMED_LIMIT_JOB_COUNT: f64 = 128.0;
/// The submissions that an agent starts without any proof of throughput: the headroom of a cold window.
const INITIAL_HELD_JOB_COUNT: u64 = 14;

/// A queued job. The queue is in the order of `expires_at`, so a short timeout overtakes a long one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Ticket {
    /// When the caller must pass the ticket to [`CreditAccount::cancel_ticket`].
    pub expires_at: Instant,
    number: u64,
}

/// The answer to a request for a credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum CreditDecision {
    /// The job holds a credit until [`CreditAccount::release_credit`].
    Granted,
    /// The job waits until [`CreditAccount::poll_granted`] returns it.
    Queued(Ticket),
    /// No credit is expected in time.
    Refused,
}

/// One agent's credits in one shard. `T` identifies a waiting job to the caller.
pub struct CreditAccount<T> {
    credits: Credits,
    held_cost: u64,
    /// Of the jobs that were saved since `credits` arrived. The next credits count those still live.
    saved_cost: u64,
    queue: BTreeMap<Ticket, (u32, T)>,
    queued_cost: u64,
    ticket_count: u64,
    /// Of this agent's submissions. The shard's mean delay does not show a queue in one agent's link.
    window: Window,
    hold_ms: RecentMean,
    offered_cost_per_second: f64,
    /// Of the newest job.
    job_cost: u32,
    reported_at: Option<Instant>,
    /// Since `reported_at`.
    offered_cost: u64,
    released_count: u32,
    hold_time: Duration,
}

impl<T> Default for CreditAccount<T> {
    fn default() -> Self {
        Self {
            credits: Credits {
                available_cost: (ASSUMED_LIMIT_JOB_COUNT * DEFAULT_JOB_COST) as u32,
                ..Credits::default()
            },
            held_cost: 0,
            saved_cost: 0,
            queue: BTreeMap::new(),
            queued_cost: 0,
            ticket_count: 0,
            window: Window::default(),
            hold_ms: RecentMean::default(),
            offered_cost_per_second: 0.0,
            job_cost: 0,
            reported_at: None,
            offered_cost: 0,
            released_count: 0,
            hold_time: Duration::ZERO,
        }
    }
}

fn convert_to_ms(duration: Duration) -> f64 {
    duration.as_secs_f64() * 1000.0
}

impl<T> CreditAccount<T> {
    /// Adds a new job of `cost` to the offered rate.
    pub fn record_arrival(&mut self, cost: u32) {
        self.offered_cost += u64::from(cost);
        self.job_cost = cost;
    }

    /// Asks for a credit for a job of `cost` that must end by `deadline`.
    pub fn request_credit(
        &mut self,
        cost: u32,
        deadline: Instant,
        now: Instant,
        waiter: T,
    ) -> CreditDecision {
        let remaining_time = deadline.saturating_duration_since(now);
        let shard_delay = Duration::from_millis(self.credits.delay_ms.into());
        if self.is_shard_overloaded() && remaining_time < shard_delay {
            return CreditDecision::Refused;
        }
        if self.has_credit() {
            self.held_cost += u64::from(cost);
            return CreditDecision::Granted;
        }
        // A job keeps three fifths of its time, and twice the delay of the bottleneck's queue.
        let reserved_time =
            Duration::from_millis(self.credits.reserved_time_ms.unwrap_or(0).into())
                .max(2 * self.find_own_delay().unwrap_or_default())
                .max(remaining_time - compute_max_wait(remaining_time));
        let max_wait = remaining_time.saturating_sub(reserved_time);
        self.ticket_count += 1;
        let ticket = Ticket {
            expires_at: now + max_wait,
            number: self.ticket_count,
        };
        // The limit turns over about once in each target delay.
        let limit_cost =
            f64::from(self.credits.limit_cost).max(ASSUMED_LIMIT_JOB_COUNT * f64::from(cost));
        let is_last = (self.queue.last_key_value()).is_some_and(|(last, _)| *last < ticket);
        let expected_wait_ms = TARGET_DELAY_MS * self.queued_cost as f64 / limit_cost;
        if is_last && expected_wait_ms > convert_to_ms(max_wait) {
            return CreditDecision::Refused;
        }
        self.queued_cost += u64::from(cost);
        self.queue.insert(ticket, (cost, waiter));
        CreditDecision::Queued(ticket)
    }

    /// Returns a queued job that now holds a credit. The caller repeats this after each
    /// [`Self::release_credit`] and [`Self::replace_credits`].
    pub fn poll_granted(&mut self) -> Option<T> {
        let (_, (cost, waiter)) = self.has_credit().then(|| self.queue.pop_first())??;
        self.queued_cost -= u64::from(cost);
        self.held_cost += u64::from(cost);
        Some(waiter)
    }

    /// Removes the job of `ticket` from the queue. Returns false if it has been granted a credit.
    pub fn cancel_ticket(&mut self, ticket: Ticket) -> bool {
        (self.queue.remove(&ticket))
            .map(|(cost, _)| self.queued_cost -= u64::from(cost))
            .is_some()
    }

    /// Ends a submission that has held a credit for `hold_time`. The cost of a saved job stays in flight.
    pub fn release_credit(&mut self, cost: u32, hold_time: Duration, is_saved: bool) {
        self.held_cost -= u64::from(cost);
        self.saved_cost += if is_saved { cost.into() } else { 0 };
        self.released_count += 1;
        self.hold_time += hold_time;
        self.hold_ms.add_samples(1, convert_to_ms(hold_time));
        self.window.record_result(cost, self.hold_ms.get_value());
    }

    /// Returns the demand for the next heartbeat, and restarts its counts.
    pub fn take_demand(&mut self, now: Instant) -> Demand {
        let elapsed_ms = (self.reported_at.replace(now))
            .map_or(HEARTBEAT_INTERVAL_MS as f64, |time| {
                convert_to_ms(now - time)
            })
            .max(1.0);
        let rate = take(&mut self.offered_cost) as f64 * 1000.0 / elapsed_ms;
        self.offered_cost_per_second +=
            (1.0 - compute_decay(elapsed_ms, SMOOTHING_MS)) * (rate - self.offered_cost_per_second);
        self.hold_ms.advance_time(elapsed_ms);
        self.window.advance_time(elapsed_ms, !self.queue.is_empty());
        let mean_hold_time = take(&mut self.hold_time) / self.released_count.max(1);
        Demand {
            held_cost: convert_to_u32(self.held_cost),
            queued_cost: convert_to_u32(self.queued_cost),
            offered_cost_per_second: self.offered_cost_per_second as u32,
            released_count: take(&mut self.released_count),
            mean_hold_ms: convert_to_ms(mean_hold_time) as u32,
        }
    }

    /// Applies the leader's response to a heartbeat.
    pub fn replace_credits(&mut self, credits: Credits) {
        (self.credits, self.saved_cost) = (credits, 0);
    }

    /// Returns whether the leader finds the shard overloaded.
    pub fn is_shard_overloaded(&self) -> bool {
        self.credits.reserved_time_ms.is_some()
    }

    /// Returns the time of this agent's submissions, if the shard's delay does not explain it.
    fn find_own_delay(&self) -> Option<Duration> {
        let hold_ms = self.hold_ms.get_value();
        (hold_ms > MARGIN_FACTOR * f64::from(self.credits.delay_ms))
            .then(|| Duration::from_millis(hold_ms as u64))
    }

    /// Every bank's credits include the whole spare window, so a burst also waits for this agent's own
    /// submissions to end. That takes no heartbeat, and bounds what many banks start at once.
    fn has_credit(&self) -> bool {
        let is_initial = self.held_cost < INITIAL_HELD_JOB_COUNT * u64::from(self.job_cost)
            && self.find_own_delay().is_none();
        self.held_cost + self.saved_cost < self.credits.available_cost.into()
            && (is_initial
                || (self.held_cost as f64) < self.window.compute_size(1, self.job_cost.into()))
    }
}
