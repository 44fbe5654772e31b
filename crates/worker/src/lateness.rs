//! The rule by which a member finds a seat late, and its application to batches.
//!
//! `docs/internals/slow-members.md` describes what follows from it.

use std::{collections::BTreeMap, time::Duration};

use bulwark_mpc::preprocessing::{Generator, LEVEL_COUNT};
use bulwark_types::{GROUP_QUORUM, GROUP_SIZE};

use crate::MemberSet;

/// Returns whether a seat that takes `delay` to answer is late, if a quorum takes `quorum_delay`.
///
/// Whatever delays a quorum, such as the whole network or the observer's own CPU, makes nobody late.
pub(crate) fn is_late(delay: Duration, quorum_delay: Duration, margin: Duration) -> bool {
    delay > quorum_delay * 2 + margin
}

/// What the king of one batch has waited for.
#[derive(Default)]
struct Waits {
    /// By seat, the time for which it has lacked the contribution to some level. That covers the seat's
    /// CPU and both directions of its link.
    seats: [Duration; GROUP_SIZE],
    /// The time for which it has lacked those of a quorum.
    quorum: Duration,
    /// The bytes of any batch that it has received during `quorum`.
    byte_count: usize,
}

impl Waits {
    /// Returns the time in which the king receives `batch_byte_count` bytes while no single seat holds it back.
    fn estimate_time_per_batch(&self, batch_byte_count: usize) -> Duration {
        // A quorum's first messages have about half of them, and may be partly here.
        let byte_count = self.byte_count.max(batch_byte_count / 2);
        (self.quorum).mul_f64(batch_byte_count as f64 / byte_count.max(1) as f64)
    }
}

fn lacks_quorum(awaited_seats: MemberSet) -> bool {
    !(MemberSet::ALL - awaited_seats).is_quorum()
}

/// The waits of the batches that this member leads in one epoch.
#[derive(Default)]
pub(crate) struct BatchWaits {
    /// By index, with the seats that are awaited since `update_time`.
    running: BTreeMap<u64, (Waits, MemberSet)>,
    last_finished: Waits,
    /// The seats that have contributed, and so have the epoch's keys.
    keyed_seats: MemberSet,
    /// The guests that have sent their keys, or acknowledged this member's.
    heard_guests: MemberSet,
    update_time: Duration,
    /// The unfinished batches of all kings.
    batch_count: usize,
    /// The mean bytes that a seat receives for one of them.
    batch_byte_count: usize,
    /// [`Self::estimate_queue_time`] at the newest message. It does not grow while the epoch is silent.
    pub(crate) proven_queue_time: Duration,
}

impl BatchWaits {
    pub(crate) fn record_guest_message(&mut self, guest_seat: u8) {
        self.heard_guests.insert(guest_seat);
    }

    pub(crate) fn record_payload(&mut self, now: Duration, byte_count: usize) {
        self.add_elapsed_time(now);
        for (waits, awaited_seats) in self.running.values_mut() {
            waits.byte_count += byte_count * usize::from(lacks_quorum(*awaited_seats));
        }
        self.proven_queue_time = self.estimate_queue_time();
    }

    /// Records what `generator` waits for from `now` on.
    pub(crate) fn observe_generator(&mut self, now: Duration, generator: &Generator) {
        self.add_elapsed_time(now);
        self.batch_count = generator.count_running_batches();
        self.batch_byte_count = generator.count_received_bytes_per_batch();
        let mut previous = std::mem::take(&mut self.running);
        for (index, is_awaited) in generator.list_awaited_seats() {
            let awaited_seats = MemberSet::ALL.filter(|seat| is_awaited[usize::from(seat)]);
            self.keyed_seats = self.keyed_seats | (MemberSet::ALL - awaited_seats);
            let (waits, _) = previous.remove(&index).unwrap_or_default();
            self.running.insert(index, (waits, awaited_seats));
        }
        if let Some((_, (waits, _))) = previous.pop_last() {
            self.last_finished = waits;
        }
    }

    /// Returns the seats that are late, by their longest wait in the last finished batch and the running ones.
    ///
    /// Where all links are full, the whole queue can form at any of them. So a late seat must also take longer
    /// than this member's own link would for all unfinished batches.
    pub(crate) fn find_late_seats(
        &mut self,
        now: Duration,
        round_trip: Duration,
        margin: Duration,
    ) -> MemberSet {
        self.add_elapsed_time(now);
        let waits: [_; GROUP_SIZE] =
            std::array::from_fn(|seat| self.find_longest(|waits| waits.seats[seat]));
        let mut sorted = waits;
        sorted.sort_unstable();
        let quorum_wait = sorted[GROUP_QUORUM - 1].max(round_trip * LEVEL_COUNT as u32);
        let queue_time = self.estimate_queue_time();
        MemberSet::ALL.filter(|seat| {
            let wait = waits[usize::from(seat)];
            is_late(wait, quorum_wait, margin) && wait > queue_time
        })
    }

    /// Returns the time in which this member's link would carry all unfinished batches.
    fn estimate_queue_time(&self) -> Duration {
        self.find_longest(|waits| waits.estimate_time_per_batch(self.batch_byte_count))
            * self.batch_count as u32
    }

    /// Returns the maximum over the last finished batch and the running ones.
    fn find_longest(&self, get_duration: impl Fn(&Waits) -> Duration) -> Duration {
        (self.running.values().map(|entry| get_duration(&entry.0)))
            .fold(get_duration(&self.last_finished), Duration::max)
    }

    fn add_elapsed_time(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        // Keys flow to higher seats, so the lowest seat that has never contributed may block the others.
        // A guest may lack only another member's keys. That member alone then reports it.
        let unkeyed_seats = MemberSet::ALL - self.keyed_seats;
        let blocked_seats =
            (unkeyed_seats & self.heard_guests) | unkeyed_seats.iter().skip(1).collect();
        for (waits, awaited_seats) in self.running.values_mut() {
            let awaited_seats = *awaited_seats - blocked_seats;
            for seat in awaited_seats.iter() {
                waits.seats[usize::from(seat)] += elapsed;
            }
            waits.quorum += elapsed * u32::from(lacks_quorum(awaited_seats));
        }
    }
}
