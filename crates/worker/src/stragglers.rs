//! Finds the seat for which the batches that this member leads wait.
//!
//! A king needs the contribution of every other seat at every level. The time for which exactly one
//! is missing is that seat's delay, whether its CPU, its inbound link or its outbound link causes it.

use std::time::Duration;

use bulwark_mpc::preprocessing::Generator;
use bulwark_protocol::GROUP_SIZE;

use crate::MemberSet;

/// The waiting time over which old evidence decays by a factor of e. Idle time does not count.
const DECAY_SECONDS: f64 = 0.7;
/// A straggler causes at least this fraction of all waiting, and at least this much of it.
const MIN_WAIT_FRACTION: f64 = 0.5;
const MIN_WAIT_SECONDS: f64 = 0.1;

/// After this silence before an epoch's first batch, the lowest awaited seat is the cause: it deals
/// keys to all higher seats, which cannot contribute without them.
const KEY_TIMEOUT: Duration = Duration::from_millis(300);

#[derive(Default)]
pub(crate) struct Stragglers {
    has_finished_batch: bool,
    message_time: Duration,
    /// For each unfinished batch that this member leads, the seats whose contributions are missing.
    awaited_seats: Vec<MemberSet>,
    update_time: Duration,
    /// Decayed sums over the batches: of all waiting, and of waiting for one seat alone.
    total_seconds: f64,
    seat_seconds: [f64; GROUP_SIZE],
}

impl Stragglers {
    /// Notes what `generator` waits for from `now` on.
    pub(crate) fn observe_generator(&mut self, now: Duration, generator: &Generator) {
        self.add_waiting_time(now);
        self.message_time = now;
        self.awaited_seats.clear();
        self.awaited_seats.extend(
            (generator.list_awaited_seats())
                .map(|is_awaited| MemberSet::ALL.filter(|seat| is_awaited[usize::from(seat)])),
        );
    }

    pub(crate) fn record_finished_batch(&mut self) {
        self.has_finished_batch = true;
    }

    /// Returns the seats that cause most of the recent waiting.
    pub(crate) fn find_seats(&mut self, now: Duration) -> MemberSet {
        self.add_waiting_time(now);
        if !self.has_finished_batch && now >= self.message_time + KEY_TIMEOUT {
            for seats in &mut self.awaited_seats {
                *seats = seats.iter().take(1).collect();
            }
        }
        let min_seconds = MIN_WAIT_SECONDS.max(MIN_WAIT_FRACTION * self.total_seconds);
        MemberSet::ALL.filter(|seat| self.seat_seconds[usize::from(seat)] >= min_seconds)
    }

    fn add_waiting_time(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        if self.awaited_seats.is_empty() {
            return;
        }
        let decay = (-elapsed.as_secs_f64() / DECAY_SECONDS).exp();
        let seconds = DECAY_SECONDS * (1.0 - decay);
        self.total_seconds *= decay;
        self.seat_seconds = self.seat_seconds.map(|sum| sum * decay);
        for seats in &self.awaited_seats {
            self.total_seconds += seconds;
            for seat in seats.iter().filter(|_| seats.len() == 1) {
                self.seat_seconds[usize::from(seat)] += seconds;
            }
        }
    }
}
