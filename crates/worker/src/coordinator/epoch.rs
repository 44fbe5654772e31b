//! The coordinator's view of one running epoch: its committee and its unfinished batches.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bulwark_types::GROUP_SIZE;
use bytes::Bytes;

use super::guests::Guests;
use crate::{
    MemberSet, Message,
    context::Context,
    liveness::Liveness,
    message::{EpochPlan, Generation},
};

/// A seat that finishes a batch in this time carries 29 default jobs per second, and so its group's share.
const MAX_TIME_PER_BATCH: Duration = Duration::from_millis(165);

pub(super) struct RunningEpoch {
    pub(super) plan: Arc<EpochPlan>,
    pub(super) members: MemberSet,
    pub(super) start_time: Duration,
    first_batch_time: Option<Duration>,
    /// For each unfinished batch, when it was started and how many were running from then on.
    batch_starts: VecDeque<(Duration, u32)>,
    /// The batches that every seated member has finished.
    finished_count: u64,
    /// When the last batch finished, or generation resumed.
    progress_time: Duration,
    /// When the newest message of the epoch arrived.
    pub(super) activity_time: Duration,
}

impl RunningEpoch {
    pub(super) fn new(now: Duration, plan: EpochPlan, members: MemberSet) -> Self {
        Self {
            plan: Arc::new(plan),
            members,
            start_time: now,
            first_batch_time: None,
            batch_starts: VecDeque::new(),
            finished_count: 0,
            progress_time: now,
            activity_time: now,
        }
    }

    pub(super) fn count_running_batches(&self) -> u64 {
        self.batch_starts.len() as u64
    }

    pub(super) fn count_finished_blocks(&self) -> u64 {
        self.finished_count * u64::from(self.plan.batch_block_count)
    }

    /// Returns whether the first batch started at least `warm_up_duration` ago.
    pub(super) fn is_warm(&self, now: Duration, warm_up_duration: Duration) -> bool {
        (self.first_batch_time).is_some_and(|time| now >= time + warm_up_duration)
    }

    /// Returns the seated members that report `seat` late in this epoch's batches.
    fn list_reporters(&self, liveness: &Liveness, seat: u8) -> MemberSet {
        liveness.list_reporters(self.members, seat, |report| {
            let entry = (report.late_seats.iter()).find(|entry| entry.0 == self.plan.epoch);
            entry.map(|entry| entry.1).unwrap_or_default()
        })
    }

    /// Returns the seats that three seated members report late, or else one end of a link whose ends
    /// report each other. A guest sends no reports, so the member's end speaks for both.
    ///
    /// Nobody can tell which end is at fault. The choice prefers one of `suspects`, then more reports,
    /// then a guest, and then any member but `own_member`.
    pub(super) fn find_late_seats(
        &self,
        liveness: &Liveness,
        own_member: u8,
        suspects: MemberSet,
    ) -> MemberSet {
        let reporters: [_; GROUP_SIZE] =
            std::array::from_fn(|seat| self.list_reporters(liveness, seat as u8));
        let get_reporters = |seat: u8| reporters[usize::from(seat)];
        let late_seats = MemberSet::ALL.filter(|seat| get_reporters(seat).is_quorum());
        if !late_seats.is_empty() {
            return late_seats;
        }
        let is_guest = |seat| !self.members.contains(seat);
        let waits_for = |seat, other| is_guest(seat) || get_reporters(other).contains(seat);
        let link_ends = MemberSet::ALL.filter(|seat| {
            (MemberSet::ALL.iter()).any(|other| {
                !(is_guest(seat) && is_guest(other))
                    && waits_for(seat, other)
                    && waits_for(other, seat)
            })
        });
        let get_rank = |&seat: &u8| {
            (
                suspects.contains(seat),
                get_reporters(seat).len(),
                is_guest(seat),
                seat != own_member,
            )
        };
        link_ends.iter().max_by_key(get_rank).into_iter().collect()
    }

    /// Removes the oldest batch if every seated member has confirmed it. Returns its
    /// [`Self::measure_time_per_batch`].
    pub(super) fn pop_finished_batch(
        &mut self,
        now: Duration,
        liveness: &Liveness,
    ) -> Option<Duration> {
        let end = (self.finished_count + 1) * u64::from(self.plan.batch_block_count);
        let is_held = |member| liveness.get_held_end(member, self.plan.epoch) >= end;
        let duration = self.measure_time_per_batch(now);
        (self.batch_starts).pop_front_if(|_| self.members.iter().all(is_held))?;
        self.finished_count += 1;
        self.progress_time = now;
        Some(duration)
    }

    /// Returns the age of the oldest unfinished batch, divided by the batches that ran at its start. The
    /// time between two finished batches is no measure, since those that share a full link finish together.
    pub(super) fn measure_time_per_batch(&self, now: Duration) -> Duration {
        (self.batch_starts.front()).map_or(Duration::ZERO, |&(start_time, running_count)| {
            (now - start_time) / running_count
        })
    }

    pub(super) fn has_restarted_member(&self, liveness: &Liveness) -> bool {
        self.members.iter().any(|member| {
            liveness.get_heartbeat(member).incarnation
                != self.plan.seats[usize::from(member)].incarnation
        })
    }

    /// Returns why the epoch cannot continue, if a seat is absent or has restarted.
    pub(super) fn find_absence(
        &self,
        liveness: &Liveness,
        guests: &Guests,
    ) -> Option<&'static str> {
        let get_seat = |seat: u8| &self.plan.seats[usize::from(seat)];
        if !liveness.is_clique(self.members) || self.has_restarted_member(liveness) {
            return Some("a member is absent");
        }
        ((MemberSet::ALL - self.members).iter())
            .any(|seat| !guests.is_present(get_seat(seat)))
            .then_some("a guest is absent")
    }

    /// Returns whether the unfinished batches have been silent for `timeout`, as after a lost message.
    pub(super) fn check_stall(&self, context: &mut Context, timeout: Duration) -> bool {
        !self.batch_starts.is_empty()
            && (context.clock).check_timer(self.progress_time.max(self.activity_time) + timeout)
    }

    /// Returns whether a batch has been running for `max_age`, and for longer than its wait behind the
    /// earlier ones explains. Under overload the whole queue forms at the slowest of five healthy seats.
    pub(super) fn is_overdue(&self, now: Duration, max_age: Duration) -> bool {
        (self.batch_starts.front()).is_some_and(|&(start_time, running_count)| {
            now >= start_time + max_age.max(MAX_TIME_PER_BATCH * running_count)
        })
    }

    pub(super) fn start_batches(&mut self, context: &mut Context, count: u64) {
        if count == 0 {
            return;
        }
        self.first_batch_time.get_or_insert(context.get_now());
        if self.batch_starts.is_empty() {
            self.progress_time = context.get_now();
        }
        let running_count = self.count_running_batches() + count;
        (self.batch_starts).resize(
            running_count as usize,
            (context.get_now(), running_count as u32),
        );
        tracing::debug!(epoch = ?self.plan.epoch, running_count, "started batches");
        for seat in self.plan.seats {
            let message = Generation {
                plan: self.plan.clone(),
                batch_count: self.finished_count + running_count,
                payload: Bytes::new(),
            };
            context.send(seat.worker, Message::Generation(message));
        }
    }
}

#[cfg(test)]
mod tests {
    use bulwark_types::ids::{EpochId, GroupId, WorkerId};

    use super::*;
    use crate::message::Seat;

    #[test]
    fn batch_behind_a_full_window_is_overdue_only_below_a_groups_share_of_the_load() {
        let group = GroupId(0);
        let seat = Seat {
            worker: WorkerId { group, member: 0 },
            incarnation: 0,
            point: 1,
        };
        let plan = EpochPlan {
            group,
            epoch: EpochId::default(),
            recovery_id: 0,
            seats: [seat; 5],
            batch_block_count: 1408,
        };
        // A batch serves 4.8 jobs, so 16 batches in 1.9 s are 40 jobs per second, and in 3 s are 25.
        for (running_count, age_ms, expected) in [
            (3, 900, false),
            (3, 1000, true),
            (16, 1900, false),
            (16, 3000, true),
        ] {
            let mut epoch = RunningEpoch::new(Duration::ZERO, plan, MemberSet::ALL);
            epoch
                .batch_starts
                .push_back((Duration::ZERO, running_count));
            let is_overdue =
                epoch.is_overdue(Duration::from_millis(age_ms), Duration::from_secs(1));
            assert_eq!(is_overdue, expected);
            let age = Duration::from_millis(age_ms);
            assert_eq!(epoch.measure_time_per_batch(age), age / running_count);
        }
    }
}
