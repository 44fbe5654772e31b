//! The coordinator's search for guests, and its watch over the seated ones.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bulwark_types::ids::{BankId, WorkerId};
use rand::seq::IteratorRandom;

use super::slow_members::PENALTY_DURATION;
use crate::{
    Message,
    context::Context,
    liveness::Liveness,
    message::{GuestStatus, Seat},
};

/// The candidates that one round of the search asks.
const PROBE_COUNT: usize = 4;
/// How long a search waits for an idle candidate before it takes a loaded one.
const IDLE_SEARCH_DURATION: Duration = Duration::from_millis(120);
/// The round trips that a candidate's first answer adds to that: its connections are new.
const FIRST_ANSWER_ROUND_TRIP_COUNT: u32 = 6;
/// A search for a better guest asks at this interval once it has lasted as long.
const SLOW_PROBE_INTERVAL: Duration = Duration::from_millis(500);

/// What a search accepts.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Search {
    /// Seats are empty: the seated guests stay, and any worker is better than none.
    Fill,
    /// Like [`Self::Fill`], except for the workers whose penalties end after this time.
    FillBefore(Duration),
    /// The epoch can continue: only an idle worker replaces a slow member, or a slow or loaded guest.
    Improve,
}

/// Orders the candidates, the best first.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    is_slow: bool,
    load: u8,
    is_busy: bool,
}

#[derive(Default)]
pub(super) struct Guests {
    /// The newest status of each worker that has answered, with its arrival time.
    statuses: BTreeMap<WorkerId, (GuestStatus, Duration)>,
    penalty_end_times: BTreeMap<WorkerId, Duration>,
    /// The guests of the newest epochs.
    seated: BTreeSet<WorkerId>,
    search_start_time: Option<Duration>,
    next_probe_time: Duration,
    next_request_time: Duration,
    idle_search_duration: Duration,
}

impl Guests {
    pub(super) fn record_status(
        &mut self,
        context: &Context,
        worker: WorkerId,
        status: GuestStatus,
    ) {
        let previous = self.statuses.insert(worker, (status, context.get_now()));
        // A worker that runs twice would end each epoch at once.
        if previous.is_some_and(|(previous, _)| previous.incarnation != status.incarnation) {
            (self.penalty_end_times).insert(worker, context.get_now() + PENALTY_DURATION);
        }
    }

    /// Counts a message of a seated guest's generator as a sign of life.
    pub(super) fn record_activity(&mut self, context: &Context, worker: WorkerId) {
        if let Some((_, time)) = self.statuses.get_mut(&worker) {
            *time = context.get_now();
        }
    }

    /// Follows the measured round trip, and drops the statuses and penalties that have expired.
    pub(super) fn update_timeouts(&mut self, context: &Context, liveness: &Liveness) {
        let (now, round_trip) = (context.get_now(), liveness.get_quorum_round_trip());
        // A status depends on two messages, each of which may need a retransmission.
        let timeout =
            liveness.get_timeout(context) + context.config.heartbeat_interval + round_trip * 4;
        self.idle_search_duration =
            IDLE_SEARCH_DURATION + round_trip * FIRST_ANSWER_ROUND_TRIP_COUNT;
        self.statuses.retain(|_, (_, time)| now < *time + timeout);
        self.penalty_end_times.retain(|_, end_time| now < *end_time);
    }

    /// Returns the incarnation and the rank of `worker`, if it has recently accepted.
    fn get_acceptance(&self, worker: WorkerId) -> Option<(u64, Rank)> {
        let (status, _) = self.statuses.get(&worker)?;
        let rank = Rank {
            is_slow: status.is_slow || self.is_penalized(worker),
            load: status.load?,
            // A seated guest is busy with this group's work.
            is_busy: status.is_busy && !self.seated.contains(&worker),
        };
        Some((status.incarnation, rank))
    }

    pub(super) fn is_present(&self, seat: &Seat) -> bool {
        self.get_acceptance(seat.worker)
            .is_some_and(|(incarnation, _)| incarnation == seat.incarnation)
    }

    fn is_penalized(&self, worker: WorkerId) -> bool {
        self.penalty_end_times.contains_key(&worker)
    }

    /// Returns whether a guest has recently lost its seat for being slow.
    pub(super) fn has_replaced_guest(&self) -> bool {
        (self.penalty_end_times.keys()).any(|worker| !self.seated.contains(worker))
    }

    /// Returns whether an idle worker would be better than one of the seated guests.
    pub(super) fn can_improve(&self) -> bool {
        (self.seated.iter())
            .filter_map(|&worker| self.get_acceptance(worker))
            .any(|(_, rank)| rank != Rank::default())
    }

    /// Returns whether the running search has lasted long enough for every candidate to answer.
    pub(super) fn is_search_exhausted(&self, context: &Context) -> bool {
        self.search_start_time
            .is_some_and(|time| context.get_now() >= time + self.idle_search_duration * 2)
    }

    pub(super) fn end_search(&mut self) {
        (self.search_start_time, self.next_probe_time) = (None, Duration::ZERO);
    }

    pub(super) fn set_seated(&mut self, seated: BTreeSet<WorkerId>) {
        if seated != self.seated {
            (self.seated, self.next_request_time) = (seated, Duration::ZERO);
        }
    }

    /// Makes searches prefer other guests than `worker`.
    pub(super) fn penalize_guest(&mut self, context: &mut Context, worker: WorkerId) {
        let end_time = context.get_now() + PENALTY_DURATION;
        if self.penalty_end_times.insert(worker, end_time).is_none() {
            tracing::info!(?worker, "guest is slow");
            context.counters.slow_detection_count += 1;
        }
    }

    pub(super) fn clear_penalties(&mut self) {
        self.penalty_end_times.clear();
    }

    /// Repeats the requests to the seated guests, whose responses show that they are live.
    pub(super) fn send_requests_to_seated(&mut self, context: &mut Context) {
        if !self.seated.is_empty()
            && context.clock.check_interval(
                &mut self.next_request_time,
                context.config.heartbeat_interval,
            )
        {
            for &worker in &self.seated {
                context.send(worker, Message::GuestRequest { is_seated: true });
            }
        }
    }

    /// Returns `count` guests with their incarnations, whose operators differ from each other and
    /// from `operators`. Returns `None`, and continues the search, while too few have accepted.
    pub(super) fn find_guests(
        &mut self,
        context: &mut Context,
        count: usize,
        mut operators: Vec<BankId>,
        search: Search,
    ) -> Option<Vec<(WorkerId, u64)>> {
        if count == 0 {
            return Some(Vec::new());
        }
        let now = context.get_now();
        let search_duration = now - *self.search_start_time.get_or_insert(now);
        let interval = match search == Search::Improve && search_duration >= SLOW_PROBE_INTERVAL {
            true => SLOW_PROBE_INTERVAL,
            false => context.config.heartbeat_interval,
        };
        if (context.clock).check_interval(&mut self.next_probe_time, interval) {
            for (worker, _) in list_candidates(context, &operators)
                .into_iter()
                .choose_multiple(&mut context.rng, PROBE_COUNT)
            {
                context.send(worker, Message::GuestRequest { is_seated: false });
            }
        }
        let accepts_any = search != Search::Improve && search_duration >= self.idle_search_duration;
        let mut offers: Vec<_> = (self.statuses.iter())
            .filter_map(|(&worker, &(_, time))| {
                let (incarnation, rank) = self.get_acceptance(worker)?;
                if let Search::FillBefore(end_time) = search
                    && self.penalty_end_times.get(&worker) > Some(&end_time)
                {
                    return None;
                }
                let operator = context.topology.get_worker(worker)?.operator;
                let is_new = !self.seated.contains(&worker);
                let can_stay = !is_new && (search == Search::Improve || !rank.is_slow);
                (rank == Rank::default() || can_stay || accepts_any).then_some((
                    rank,
                    is_new,
                    time,
                    worker,
                    operator,
                    incarnation,
                ))
            })
            .collect();
        offers.sort_unstable();
        let mut guests = Vec::new();
        for (.., worker, operator, incarnation) in offers {
            if guests.len() < count && !operators.contains(&operator) {
                operators.push(operator);
                guests.push((worker, incarnation));
            }
        }
        let is_useful = search != Search::Improve
            || (guests.iter()).any(|(worker, _)| !self.seated.contains(worker));
        (guests.len() == count && is_useful).then_some(guests)
    }
}

/// Returns the shard's spares and workers of other groups whose operators are not in `operators`.
fn list_candidates(context: &Context, operators: &[BankId]) -> Vec<(WorkerId, BankId)> {
    (context.topology.list_guest_candidates(context.id.group))
        .map(|(worker, entry)| (worker, entry.operator))
        .filter(|(_, operator)| !operators.contains(operator))
        .collect()
}
