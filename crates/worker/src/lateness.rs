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

/// By seat, the time for which the king of a batch has lacked its contribution to some level. That
/// covers the seat's CPU and both directions of its link.
type Waits = [Duration; GROUP_SIZE];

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
}

impl BatchWaits {
    pub(crate) fn record_guest_message(&mut self, guest_seat: u8) {
        self.heard_guests.insert(guest_seat);
    }

    /// Records what `generator` waits for from `now` on.
    pub(crate) fn observe_generator(&mut self, now: Duration, generator: &Generator) {
        self.add_elapsed_time(now);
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
    pub(crate) fn find_late_seats(
        &mut self,
        now: Duration,
        round_trip: Duration,
        margin: Duration,
    ) -> MemberSet {
        self.add_elapsed_time(now);
        let waits: Waits = std::array::from_fn(|seat| {
            (self.running.values()).fold(self.last_finished[seat], |max, entry| {
                max.max(entry.0[seat])
            })
        });
        let mut sorted = waits;
        sorted.sort_unstable();
        let quorum_wait = sorted[GROUP_QUORUM - 1].max(round_trip * LEVEL_COUNT as u32);
        MemberSet::ALL.filter(|seat| is_late(waits[usize::from(seat)], quorum_wait, margin))
    }

    fn add_elapsed_time(&mut self, now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        // Keys flow to higher seats, so the lowest seat that has never contributed may block the others.
        // A guest may lack only another member's keys. That member alone then reports it.
        let unkeyed_seats = MemberSet::ALL - self.keyed_seats;
        let blocked_seats =
            (unkeyed_seats & self.heard_guests) | unkeyed_seats.iter().skip(1).collect();
        for (waits, awaited_seats) in self.running.values_mut() {
            for seat in (*awaited_seats - blocked_seats).iter() {
                waits[usize::from(seat)] += elapsed;
            }
        }
    }
}
