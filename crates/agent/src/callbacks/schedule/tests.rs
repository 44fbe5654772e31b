//! The schedule against an outbox and an endpoint in virtual time.

use std::collections::BTreeSet;

use bulwark_messages::callback_cursor::CallbackCursor;

use super::*;

const STEP: Duration = Duration::from_millis(10);

#[derive(Default)]
struct Outbox {
    epoch: Timestamp,
    callbacks: BTreeSet<CallbackId>,
    last_sequence: u64,
    cursor: CallbackCursor,
    /// The callbacks in all pages.
    read_count: usize,
}

impl Outbox {
    /// Returns `None` while the leader lets `poll` wait.
    fn answer_poll(
        &mut self,
        poll: &CallbackPoll,
        generation: Option<u64>,
    ) -> Option<CallbackPage<()>> {
        let end = poll.sequences.end.min(self.last_sequence + 1);
        let mut sequences = self.cursor.get_start(poll, generation).min(end)..end;
        let [start, end] = [sequences.start, sequences.end].map(|sequence| CallbackId {
            sequence,
            enqueued_at: Timestamp(0),
        });
        let newest = self.callbacks.range(start..end).rev().take(PAGE_SIZE);
        let mut callbacks = Vec::from_iter(newest.map(|&id| (id, ())));
        callbacks.reverse();
        if callbacks.len() == PAGE_SIZE {
            sequences.start = callbacks[0].0.sequence;
        }
        let is_ready = !callbacks.is_empty() || poll.wait_ms == 0 || poll.epoch != Some(self.epoch);
        if is_ready {
            self.cursor.record_response(generation, sequences.end);
            self.read_count += callbacks.len();
        }
        is_ready.then_some(CallbackPage {
            epoch: self.epoch,
            sequences,
            callbacks,
        })
    }
}

struct Simulation {
    schedule: Schedule<()>,
    start: Instant,
    now: Instant,
    outbox: Outbox,
    /// The time in which a poll reaches the leader. Its response takes no time.
    poll_delay: Duration,
    /// Each poll with the time at which it reaches the leader.
    polls: Vec<(Instant, CallbackPoll)>,
    /// The polls at the leader, each with its generation.
    waiting_polls: Vec<(CallbackPoll, Option<u64>)>,
    /// How many of the next pages do not reach the agent.
    lost_page_count: u32,
    /// The attempts that the endpoint finishes in one step, in arrival order.
    endpoint_capacity: usize,
    attempts: VecDeque<Callback<()>>,
    attempt_counts: BTreeMap<u64, u32>,
    /// The time from its enqueuing to its delivery, by sequence number.
    latencies_ms: BTreeMap<u64, u64>,
}

impl Simulation {
    fn new() -> Self {
        let now = Instant::now();
        Self {
            schedule: Schedule::new(now),
            start: now,
            now,
            outbox: Outbox::default(),
            poll_delay: Duration::ZERO,
            polls: Vec::new(),
            waiting_polls: Vec::new(),
            lost_page_count: 0,
            endpoint_capacity: usize::MAX,
            attempts: VecDeque::new(),
            attempt_counts: BTreeMap::new(),
            latencies_ms: BTreeMap::new(),
        }
    }

    fn get_time(&self) -> Timestamp {
        Timestamp((self.now - self.start).as_millis() as u64)
    }

    fn enqueue_callbacks(&mut self, count: u64) {
        for _ in 0..count {
            self.outbox.last_sequence += 1;
            self.outbox.callbacks.insert(CallbackId {
                sequence: self.outbox.last_sequence,
                enqueued_at: self.get_time(),
            });
        }
    }

    fn exchange_polls(&mut self) {
        while let Some(poll) = self.schedule.poll_read(self.now) {
            self.polls.push((self.now + self.poll_delay, poll));
        }
        for (_, poll) in (self.polls).extract_if(.., |(arrival, _)| *arrival <= self.now) {
            let generation = self.outbox.cursor.register_poll(&poll);
            self.waiting_polls.push((poll, generation));
        }
        self.waiting_polls.retain(|(poll, generation)| {
            let Some(page) = self.outbox.answer_poll(poll, *generation) else {
                return true;
            };
            (self.schedule).handle_page(poll, (self.lost_page_count == 0).then_some(page));
            self.lost_page_count = self.lost_page_count.saturating_sub(1);
            false
        });
    }

    fn run_steps(&mut self, step_count: u32, arrivals: u64, is_accepted: impl Fn(u64) -> bool) {
        for _ in 0..step_count {
            self.enqueue_callbacks(arrivals);
            self.exchange_polls();
            (self.attempts).extend(std::iter::from_fn(|| self.schedule.poll_attempt(self.now)));
            self.now += STEP;
            for _ in 0..self.attempts.len().min(self.endpoint_capacity) {
                let callback = self.attempts.pop_front().unwrap();
                let id = callback.id;
                *self.attempt_counts.entry(id.sequence).or_default() += 1;
                if is_accepted(id.sequence) {
                    assert!(self.outbox.callbacks.remove(&id), "delivered twice");
                    let latency_ms = self.get_time().get_ms_since(id.enqueued_at);
                    self.latencies_ms.insert(id.sequence, latency_ms);
                    self.schedule.handle_success(&callback, self.now);
                    self.schedule.handle_acknowledged(&[id]);
                } else {
                    self.schedule.handle_failure(callback, self.now);
                }
            }
        }
    }

    fn get_max_latency_ms(&self, first_sequence: u64) -> u64 {
        let latencies_ms = self.latencies_ms.range(first_sequence..);
        latencies_ms
            .map(|(_, &latency_ms)| latency_ms)
            .max()
            .unwrap()
    }
}

#[test]
fn rejected_callbacks_back_off_and_delay_no_other() {
    let mut simulation = Simulation::new();
    simulation.run_steps(6000, 1, |sequence| sequence > 500);
    assert!((simulation.outbox.callbacks.iter().map(|id| id.sequence)).eq(1..=500));
    assert!((simulation.attempt_counts.range(501..)).all(|(_, &count)| count == 1));
    assert!(simulation.attempt_counts.values().all(|&count| count < 20));
}

#[test]
fn outage_is_probed_slowly_and_its_backlog_drains_without_new_traffic() {
    let mut simulation = Simulation::new();
    simulation.run_steps(1000, 1, |_| false);
    simulation.run_steps(60_000, 0, |_| false);
    let attempt_count: u32 = simulation.attempt_counts.values().sum();
    assert!(attempt_count < 1000 + 6200, "{attempt_count}");
    simulation.run_steps(100, 0, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn backlog_larger_than_memory_is_read_again() {
    let mut simulation = Simulation::new();
    simulation.run_steps(1000, 40, |_| false);
    assert_eq!(simulation.outbox.callbacks.len(), 40_000);
    assert!(simulation.schedule.held.len() <= MAX_WAITING_COUNT + 2 * PAGE_SIZE);
    simulation.run_steps(2000, 0, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn new_callbacks_overtake_the_backlog_of_an_endpoint_or_of_an_agent() {
    for is_agent_running in [true, false] {
        let mut simulation = Simulation::new();
        match is_agent_running {
            true => simulation.run_steps(1750, 40, |_| false),
            false => simulation.enqueue_callbacks(70_000),
        }
        simulation.run_steps(1000, 1, |_| true);
        assert!(simulation.outbox.callbacks.len() > 1000);
        simulation.run_steps(2000, 1, |_| true);
        assert_eq!(simulation.outbox.callbacks.len(), 0);
        assert!(simulation.get_max_latency_ms(70_001) <= 20);
    }
}

#[test]
fn backlog_builds_no_long_queue_in_a_slow_endpoint() {
    let mut simulation = Simulation::new();
    simulation.endpoint_capacity = 1;
    simulation.enqueue_callbacks(2000);
    for _ in 0..300 {
        simulation.run_steps(9, 0, |_| true);
        simulation.run_steps(1, 1, |_| true);
    }
    assert_eq!(simulation.outbox.callbacks.len(), 0);
    assert!(simulation.get_max_latency_ms(2001) <= 250);
}

#[test]
fn no_callback_waits_for_a_poll_to_reach_a_distant_leader() {
    let mut simulation = Simulation::new();
    simulation.poll_delay = 7 * STEP;
    simulation.run_steps(20, 0, |_| true);
    simulation.run_steps(500, 1, |_| true);
    assert_eq!(simulation.get_max_latency_ms(1), 10);
}

#[test]
fn distant_leader_sends_each_callback_of_a_busy_bank_once() {
    let mut simulation = Simulation::new();
    simulation.poll_delay = 7 * STEP;
    simulation.run_steps(20, 0, |_| true);
    simulation.run_steps(500, 40, |_| true);
    assert_eq!(simulation.outbox.read_count, 20_000);
    assert_eq!(simulation.get_max_latency_ms(1), 10);
}

#[test]
fn lost_last_page_is_read_again_without_a_further_callback() {
    let mut simulation = Simulation::new();
    simulation.run_steps(5, 1, |_| true);
    simulation.lost_page_count = 1;
    simulation.run_steps(1, 3, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 3);
    simulation.run_steps(1, 0, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn poll_of_a_restarted_agent_loses_no_page_to_its_former_polls() {
    let mut simulation = Simulation::new();
    simulation.run_steps(2, 0, |_| true);
    let former_polls = std::mem::take(&mut simulation.waiting_polls);
    simulation.schedule = Schedule::new(simulation.now);
    simulation.run_steps(2, 0, |_| true);
    simulation.enqueue_callbacks(1);
    for (poll, generation) in former_polls {
        simulation.outbox.answer_poll(&poll, generation);
    }
    simulation.run_steps(1, 0, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn reused_sequence_numbers_are_delivered_after_a_forced_recovery() {
    // The agent reconnects before, or after, the new numbers have passed its cursor.
    for missed_count in [0, 500] {
        let mut simulation = Simulation::new();
        simulation.run_steps(300, 1, |_| true);
        simulation.outbox.last_sequence = 50;
        simulation.outbox.epoch = simulation.get_time();
        simulation.enqueue_callbacks(missed_count);
        simulation.run_steps(100, 1, |_| true);
        assert_eq!(simulation.outbox.callbacks.len(), 0);
    }
}

#[test]
fn callbacks_of_a_pause_are_all_delivered_and_delay_no_later_one() {
    let mut simulation = Simulation::new();
    simulation.endpoint_capacity = 4;
    for _ in 0..100 {
        simulation.enqueue_callbacks(10);
        simulation.exchange_polls();
        simulation.schedule.defer_new_callbacks();
    }
    simulation.run_steps(1000, 1, |_| true);
    assert_eq!(simulation.latencies_ms.range(..=1000).count(), 1000);
    assert!(simulation.get_max_latency_ms(1001) <= 200);
}

#[test]
fn backlog_drains_while_the_epoch_keeps_changing() {
    let mut simulation = Simulation::new();
    simulation.enqueue_callbacks(5000);
    for _ in 0..50 {
        simulation.outbox.epoch = simulation.get_time();
        simulation.run_steps(10, 1, |_| true);
    }
    assert_eq!(simulation.latencies_ms.range(..=5000).count(), 5000);
}

#[test]
fn failed_callbacks_that_a_restore_has_removed_are_dropped() {
    // Without a removal, the new epoch is only that of another leader.
    for kept_count in [0, 400, 1000] {
        let mut simulation = Simulation::new();
        simulation.run_steps(1000, 1, |_| false);
        simulation.run_steps(10, 0, |_| false);
        (simulation.outbox.callbacks).retain(|id| id.sequence <= kept_count);
        simulation.outbox.last_sequence = kept_count;
        simulation.outbox.epoch = simulation.get_time();
        let count_attempts =
            |simulation: &Simulation| simulation.attempt_counts.values().sum::<u32>();
        let earlier_count = count_attempts(&simulation);
        simulation.run_steps(100, 0, |_| false);
        assert!(
            count_attempts(&simulation) - earlier_count <= 11,
            "{kept_count}"
        );
        simulation.run_steps(500, 0, |_| true);
        let delivered = Vec::from_iter(simulation.latencies_ms.keys().copied());
        assert_eq!(delivered, Vec::from_iter(1..=kept_count));
        assert_eq!(simulation.schedule.count_waiting(), 0);
    }
}

#[test]
fn new_callbacks_overtake_those_of_a_stall() {
    let mut simulation = Simulation::new();
    simulation.endpoint_capacity = 0;
    simulation.run_steps(1500, 1, |_| true);
    simulation.endpoint_capacity = 2;
    let first_sequence = simulation.outbox.last_sequence + 1;
    simulation.run_steps(3000, 1, |_| true);
    let latency_ms = simulation.get_max_latency_ms(first_sequence);
    assert!(
        latency_ms < 1000,
        "a new callback has waited {latency_ms} ms"
    );
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn burst_of_many_pages_uses_every_attempt_for_new_callbacks() {
    let mut simulation = Simulation::new();
    simulation.run_steps(2, 0, |_| true);
    simulation.endpoint_capacity = 0;
    simulation.run_steps(12, MAX_NEW_ATTEMPT_COUNT as u64, |_| true);
    simulation.endpoint_capacity = usize::MAX;
    simulation.run_steps(12, 0, |_| true);
    assert_eq!(simulation.outbox.callbacks.len(), 0);
}

#[test]
fn single_failure_is_retried_at_once_beside_more_rejected_callbacks_than_fit_in_memory() {
    let mut simulation = Simulation::new();
    simulation.run_steps(425, 40, |_| false);
    let rejected_count = simulation.outbox.last_sequence;
    assert!(rejected_count > MAX_WAITING_COUNT as u64);
    simulation.run_steps(12_000, 1, |sequence| sequence > rejected_count);
    let failed_sequence = simulation.outbox.last_sequence + 1;
    simulation.run_steps(1, 1, |_| false);
    simulation.run_steps(100, 1, |sequence| sequence > rejected_count);
    assert!(simulation.latencies_ms.contains_key(&failed_sequence));
}
