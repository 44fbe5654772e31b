//! The time that links and CPUs take, for the scenarios with slow links and slow members.
//!
//! The simulated policy is small, so preprocessing bytes are weighted to those of default jobs.

use std::{collections::BTreeMap, time::Duration};

use bulwark_simulation_runtime::{ProcessIndex, Random};

use crate::world::FIRST_WORKER_INDEX;

const PACKET_BYTE_COUNT: f64 = 1448.0;
/// The connections over which the transport spreads one channel of a lossy link.
const CONNECTION_COUNT: f64 = 8.0;
/// Linux's minimum, beyond one round trip.
const RETRANSMISSION_TIMEOUT: Duration = Duration::from_millis(200);
/// The queue of a capped link. Bulk data beyond it waits in its sender, where small messages pass it.
const MAX_LINK_QUEUE: Duration = Duration::from_millis(60);
/// Above every other request of an agent.
const MIN_INPUT_BYTE_COUNT: usize = 1000;
/// A message of this length between a replica and a client waits for its link as bulk data does. Raft has its own connections.
const MIN_LONG_MESSAGE_BYTE_COUNT: usize = 25_000;
/// The CPU time of sending or handling a message. A worker is a third busy at 25 jobs/s.
const MESSAGE_CPU_SECONDS: f64 = 50e-6;
const BYTE_CPU_SECONDS: f64 = 10e-9;

/// How one process is slower than the others.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Impairment {
    /// Milliseconds added to all that it sends.
    Delay(u64),
    /// Mbit/s, in each direction.
    Cap(f64),
    /// Like `Cap`, with fair queueing: small messages do not wait behind bulk data.
    FairCap(f64),
    /// The fraction of its outgoing packets that is lost.
    Loss(f64),
    /// The fraction of a core that it gets.
    Cpu(f64),
}

/// A queue in front of a link.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Queue {
    Outbound(ProcessIndex),
    Inbound(ProcessIndex),
    /// The congestion windows of the bulk channel from one process to another.
    Window(ProcessIndex, ProcessIndex),
}

pub struct PerformanceModel {
    round_trip: Duration,
    /// The fraction of all packets that is lost.
    loss: f64,
    /// The bytes of a default job's preprocessing over those of a simulated job's.
    bulk_weight: f64,
    pub impairments: BTreeMap<ProcessIndex, Impairment>,
    /// From this index on, a process's long messages are inputs, and count as bulk data. So do the calls
    /// that it gets, since a check of all banks would need many more.
    pub first_input_sender: ProcessIndex,
    queue_end_times: BTreeMap<Queue, Duration>,
    /// The weighted bytes that each process has sent.
    pub sent_byte_counts: BTreeMap<ProcessIndex, u64>,
}

impl PerformanceModel {
    pub fn new(round_trip: Duration, loss: f64, bulk_weight: f64) -> Self {
        Self {
            round_trip,
            loss,
            bulk_weight,
            impairments: BTreeMap::new(),
            first_input_sender: ProcessIndex::MAX,
            queue_end_times: BTreeMap::new(),
            sent_byte_counts: BTreeMap::new(),
        }
    }

    fn weigh_bytes(&self, byte_count: usize, is_bulk: bool) -> f64 {
        byte_count as f64 * if is_bulk { self.bulk_weight } else { 1.0 }
    }

    /// Returns how long `process` computes to send or to handle a message.
    pub fn compute_cpu_time(
        &self,
        process: ProcessIndex,
        byte_count: usize,
        is_bulk: bool,
    ) -> Duration {
        let seconds =
            MESSAGE_CPU_SECONDS + BYTE_CPU_SECONDS * self.weigh_bytes(byte_count, is_bulk);
        Duration::from_secs_f64(match self.impairments.get(&process) {
            Some(Impairment::Cpu(fraction)) => seconds / fraction,
            _ => seconds,
        })
    }

    /// Returns the time from `now` until a message is through `queue`, where it waits at most `max_wait`.
    fn pass_queue(
        &mut self,
        now: Duration,
        queue: Queue,
        seconds: f64,
        max_wait: Duration,
    ) -> Duration {
        let end_time = self.queue_end_times.entry(queue).or_default();
        let (wait, duration) = (
            end_time.saturating_sub(now),
            Duration::from_secs_f64(seconds),
        );
        *end_time = now + wait + duration;
        duration + wait.min(max_wait)
    }

    /// Returns the delay of a message. As with TCP, loss costs time and loses no message.
    pub fn draw_delay(
        &mut self,
        random: &Random,
        now: Duration,
        (from, to): (ProcessIndex, ProcessIndex),
        byte_count: usize,
        is_bulk: bool,
    ) -> Duration {
        let is_bulk =
            is_bulk || (from >= self.first_input_sender && byte_count >= MIN_INPUT_BYTE_COUNT);
        let (is_bulk, byte_count) = (
            is_bulk
                || ((from < FIRST_WORKER_INDEX) != (to < FIRST_WORKER_INDEX)
                    && byte_count >= MIN_LONG_MESSAGE_BYTE_COUNT),
            self.weigh_bytes(byte_count, is_bulk),
        );
        *self.sent_byte_counts.entry(from).or_default() += byte_count as u64;
        let (mut delay, mut loss) = (self.round_trip / 2, self.loss);
        match self.impairments.get(&from) {
            Some(&Impairment::Delay(delay_ms)) => delay += Duration::from_millis(delay_ms),
            Some(Impairment::Loss(fraction)) => loss += fraction,
            _ => {}
        }
        let mut transfer_time = Duration::ZERO;
        for (process, queue) in [(from, Queue::Outbound(from)), (to, Queue::Inbound(to))] {
            let (mbit_per_second, max_wait) = match self.impairments.get(&process) {
                Some(&Impairment::Cap(rate)) => (rate, MAX_LINK_QUEUE),
                Some(&Impairment::FairCap(rate)) => (rate, Duration::ZERO),
                _ => continue,
            };
            let max_wait = if is_bulk { Duration::MAX } else { max_wait };
            let seconds = byte_count * 8e-6 / mbit_per_second;
            transfer_time = transfer_time.max(self.pass_queue(now, queue, seconds, max_wait));
        }
        let packet_count = (byte_count / PACKET_BYTE_COUNT).ceil();
        if loss > 0.0 {
            if is_bulk {
                // The mean congestion window of Reno and of CUBIC at this loss (Mathis et al.).
                let window = CONNECTION_COUNT * (1.5 / loss).sqrt();
                let seconds = self.round_trip.as_secs_f64() * packet_count / window;
                let queue = Queue::Window(from, to);
                transfer_time =
                    transfer_time.max(self.pass_queue(now, queue, seconds, Duration::MAX));
            }
            // Later packets reveal the loss of any packet but the last.
            if random.draw_bool(loss) {
                delay += RETRANSMISSION_TIMEOUT + self.round_trip;
            } else if random.draw_bool(1.0 - (1.0 - loss).powf(packet_count - 1.0)) {
                delay += self.round_trip;
            }
        }
        delay + transfer_time
    }
}
