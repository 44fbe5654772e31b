//! The coordinator's control of preprocessing: who has a seat, and when a batch starts.
//!
//! An unseated member returns through a *trial*: a second epoch that makes real blocks beside the
//! main one. Each has its own window, so a member that is still slow does not hold production back.

use std::time::Duration;

use bulwark_types::{
    GROUP_SIZE,
    ids::{EpochId, WorkerId},
};

use super::{
    assessment::Assessment,
    epoch::RunningEpoch,
    guests::{Guests, Search},
    pacer::Pacer,
    slow_members::SlowMembers,
};
use crate::{
    MemberSet,
    block_store::MAX_EPOCH_COUNT,
    context::Context,
    liveness::Liveness,
    message::{EpochPlan, Seat},
    seats::get_epoch_slot,
};

/// Each consecutive stall doubles the batch timeout, up to this many times.
const MAX_STALL_DOUBLING_COUNT: u32 = 2;
/// Assumed until a batch has been timed.
const INITIAL_BATCH_DURATION: Duration = Duration::from_millis(20);
/// The round trips that a batch may add to a timeout: four levels, each with messages that take
/// several round trips on a new connection.
const BATCH_ROUND_TRIP_COUNT: u32 = 16;
/// A late seat is slow once a batch is this old.
const MAX_BATCH_AGE: Duration = Duration::from_secs(1);
/// The round trips in which a seat's new connections finish their handshakes and TCP slow start, level
/// by level, and the batches that waited meanwhile finish.
const WARM_UP_ROUND_TRIP_COUNT: u32 = 64;

/// Returns for how long after an epoch's first batch only a stall makes a seat slow.
fn get_warm_up_duration(liveness: &Liveness) -> Duration {
    liveness.get_quorum_round_trip() * WARM_UP_ROUND_TRIP_COUNT
}

pub(super) struct Committee {
    next_epoch: EpochId,
    main: Option<RunningEpoch>,
    /// The members of `main`, and one more.
    trial: Option<RunningEpoch>,
    pub(super) guests: Guests,
    pub(super) pacer: Pacer,
    pub(super) slow_members: SlowMembers,
    /// The main epochs that have stalled since the last finished batch.
    stall_count: u32,
    /// Since when [`Self::is_generating`] has been false.
    outage_start_time: Option<Duration>,
    /// The mean [`RunningEpoch::measure_time_per_batch`] of the finished batches.
    batch_duration: Duration,
}

impl Committee {
    pub(super) fn new(term: u64, slow_members: SlowMembers) -> Self {
        Self {
            next_epoch: EpochId { term, sequence: 0 },
            main: None,
            trial: None,
            guests: Guests::default(),
            pacer: Pacer::default(),
            slow_members,
            stall_count: 0,
            outage_start_time: None,
            batch_duration: INITIAL_BATCH_DURATION,
        }
    }

    /// Returns the members that have a seat in the main epoch.
    pub(super) fn get_members(&self) -> Option<MemberSet> {
        self.main.as_ref().map(|epoch| epoch.members)
    }

    /// Returns the members that have a seat in the epoch `id`, if that is running.
    pub(super) fn get_epoch_members(&self, id: EpochId) -> Option<MemberSet> {
        (self.main.iter().chain(&self.trial))
            .find_map(|epoch| (epoch.plan.epoch == id).then_some(epoch.members))
    }

    pub(super) fn is_running(&self, id: EpochId) -> bool {
        self.get_epoch_members(id).is_some()
    }

    /// Returns whether one running epoch has all of `members`.
    pub(super) fn has_seats_for(&self, members: MemberSet) -> bool {
        (self.main.iter().chain(&self.trial)).any(|epoch| (members - epoch.members).is_empty())
    }

    /// Returns for each slot the first epoch that has not ended.
    pub(super) fn list_first_epochs(&self) -> [EpochId; 2] {
        [false, true].map(|slot| {
            let mut epochs = (self.main.iter().chain(&self.trial)).map(|epoch| epoch.plan.epoch);
            (epochs.find(|&epoch| get_epoch_slot(epoch) == slot)).unwrap_or(self.next_epoch)
        })
    }

    pub(super) fn list_guests(&self) -> Vec<WorkerId> {
        (self.main.iter())
            .flat_map(|epoch| epoch.plan.list_guests())
            .collect()
    }

    /// Returns the blocks that the main epoch has made.
    pub(super) fn count_finished_blocks(&self) -> u64 {
        (self.main.as_ref()).map_or(0, RunningEpoch::count_finished_blocks)
    }

    fn is_generating(&self) -> bool {
        (self.main.as_ref())
            .is_some_and(|epoch| self.stall_count == 0 || epoch.count_running_batches() == 0)
    }

    /// Returns for how long generation has been failing, beyond the time that a batch takes on this network.
    pub(super) fn measure_outage(&self, now: Duration, liveness: &Liveness) -> Duration {
        self.outage_start_time.map_or(Duration::ZERO, |time| {
            (now - time).saturating_sub(liveness.get_quorum_round_trip() * BATCH_ROUND_TRIP_COUNT)
        })
    }

    /// Returns the rate of generation. An unfinished batch lowers it as soon as it is slower than the mean.
    pub(super) fn get_blocks_per_second(&self, now: Duration) -> u64 {
        (self.main.as_ref().filter(|_| self.is_generating())).map_or(0, |epoch| {
            let duration = self.batch_duration.max(epoch.measure_time_per_batch(now));
            let seconds = duration.max(Duration::from_micros(100)).as_secs_f64();
            (f64::from(epoch.plan.batch_block_count) / seconds) as u64
        })
    }

    pub(super) fn record_activity(&mut self, context: &Context, sender: WorkerId, id: EpochId) {
        self.guests.record_activity(context, sender);
        for epoch in self.main.iter_mut().chain(&mut self.trial) {
            if epoch.plan.epoch == id {
                epoch.activity_time = context.get_now();
            }
        }
    }

    /// Ends the epochs if the topology no longer allows a committee.
    pub(super) fn check_topology(&mut self, context: &Context) {
        if (self.main.iter().chain(&self.trial))
            .any(|epoch| !epoch.plan.is_valid(&context.topology))
        {
            self.end_epochs("the topology has changed");
        }
    }

    /// Ends an epoch that cannot continue, starts one if there is none, and replaces one whose
    /// committee can be improved.
    pub(super) fn update_epochs(&mut self, context: &mut Context, liveness: &Liveness) {
        self.guests.update_timeouts(context, liveness);
        let stall_timeout = liveness.get_extra_timeout()
            + liveness.find_shared_queue_time()
            + liveness.get_quorum_round_trip() * BATCH_ROUND_TRIP_COUNT
            + context.config.batch_timeout * (1 << self.stall_count.min(MAX_STALL_DOUBLING_COUNT));
        let late_members = self.check_main(context, liveness, stall_timeout)
            | self.check_trial(context, liveness, stall_timeout);
        // Members and the ledger drop their oldest epoch, which failed trials would make the main one.
        let is_outdated = |epoch: &RunningEpoch| {
            (self.next_epoch.sequence - epoch.plan.epoch.sequence) as usize >= MAX_EPOCH_COUNT
        };
        if self.trial.is_none() && self.main.as_ref().is_some_and(is_outdated) {
            self.end_epochs("too many trials have followed it");
        }
        let (members, slow_members) = (self.get_members(), self.slow_members.get_members());
        (self.slow_members).update_members(
            context,
            liveness,
            members.unwrap_or_default(),
            late_members,
        );
        // A stall without a known cause is blamed on the guests, and a slow member is such a cause.
        if !(self.slow_members.get_members() - slow_members).is_empty() {
            self.guests.clear_penalties();
        }
        match members {
            // Its view of the others is unreliable, and its successor is about to start an epoch.
            _ if liveness.get_slow_members().contains(context.id.member) => {}
            Some(members) => self.improve_committee(context, liveness, members),
            None => self.form_committee(context, liveness),
        }
        if self.main.is_some() {
            let epochs = self.main.iter().chain(&self.trial);
            (self.guests).set_seated(epochs.flat_map(|epoch| epoch.plan.list_guests()).collect());
        }
        self.guests.send_requests_to_seated(context);
    }

    fn end_epochs(&mut self, reason: &str) {
        tracing::info!(reason, "ended the epoch");
        (self.main, self.trial) = (None, None);
        self.guests.end_search();
    }

    /// Follows the main epoch. Returns the members, and penalizes the guests, that are late while
    /// the production is below the demand.
    fn check_main(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        stall_timeout: Duration,
    ) -> MemberSet {
        let Some(epoch) = &mut self.main else {
            return MemberSet::default();
        };
        let now = context.get_now();
        while let Some(duration) = epoch.pop_finished_batch(now, liveness) {
            self.batch_duration = (self.batch_duration * 15 + duration) / 16;
            self.stall_count = 0;
        }
        let is_stalled = epoch.check_stall(context, stall_timeout);
        // If batches stall with another guest too, the member's end of the link is the likelier fault.
        // Overdue batches show no such thing: under overload every guest is late.
        let suspects = match is_stalled && self.guests.has_replaced_guest() {
            true => epoch.members,
            false => epoch.members & self.slow_members.get_members(),
        };
        let late_seats = epoch.find_late_seats(liveness, context.id.member, suspects);
        if let Some(reason) = epoch.find_absence(liveness, &self.guests) {
            // A member that was late and then fell silent is slow, and a new epoch would forget that.
            let members = epoch.members;
            self.end_epochs(reason);
            return (late_seats & members).filter(|member| !liveness.is_heard_by(members, member));
        }
        let is_warm = epoch.is_warm(now, get_warm_up_duration(liveness));
        let guest_seats = MemberSet::ALL - epoch.members;
        let slow_seats = match is_stalled && late_seats.is_empty() {
            true => guest_seats,
            // A guest starts on new connections, and its replacement may be no faster.
            false => late_seats.filter(|seat| {
                let max_age = MAX_BATCH_AGE * (1 + u32::from(guest_seats.contains(seat)));
                is_stalled || (is_warm && epoch.is_overdue(now, max_age))
            }),
        };
        for seat in (slow_seats & guest_seats).iter() {
            (self.guests).penalize_guest(context, epoch.plan.seats[usize::from(seat)].worker);
        }
        if is_stalled {
            self.stall_count += 1;
            context.counters.stalled_epoch_count += 1;
            self.end_epochs("a batch has stalled");
        }
        slow_seats - guest_seats
    }

    /// Makes a trial that keeps up the main epoch. Returns the member of one that has failed.
    fn check_trial(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        stall_timeout: Duration,
    ) -> MemberSet {
        let (Some(main), Some(trial)) = (&self.main, &mut self.trial) else {
            return MemberSet::default();
        };
        let (now, member) = (context.get_now(), trial.members - main.members);
        while trial.pop_finished_batch(now, liveness).is_some() {}
        let warm_up_duration = get_warm_up_duration(liveness);
        // Under load, a seat that carries most of its traffic needs time to build up a queue.
        let duration = context.config.readmission_delay * (1 + u32::from(!self.pacer.is_idle(now)))
            + warm_up_duration;
        let has_ended = context.clock.check_timer(trial.start_time + duration);
        let is_overdue = trial.is_overdue(now, MAX_BATCH_AGE);
        let late_seats = trial.find_late_seats(liveness, context.id.member, member);
        let is_late = !(late_seats & member).is_empty()
            && (has_ended || (is_overdue && trial.is_warm(now, warm_up_duration)));
        // A trial is evidence only about the boots that it has seated.
        let has_failed = !trial.has_restarted_member(liveness)
            && (is_late
                || trial.check_stall(context, stall_timeout)
                || !(self.slow_members.get_penalized(now, liveness) & member).is_empty()
                || !(member - liveness.get_live_members()).is_empty());
        if has_failed || trial.find_absence(liveness, &self.guests).is_some() {
            tracing::info!(?member, has_failed, "ended a trial");
            self.trial = None;
        } else if has_ended && !is_overdue {
            tracing::info!(?member, has_failed, "ended a trial");
            self.main = self.trial.take();
        }
        member.filter(|_| has_failed)
    }

    fn find_fast_clique(&self, context: &Context, liveness: &Liveness) -> MemberSet {
        let fast_members = MemberSet::ALL
            - self.slow_members.get_members()
            - liveness.get_recent_suspects(context);
        liveness.find_clique(context.id.member, fast_members)
    }

    /// Starts an epoch without the slow and the recently suspected members, or with them if no guests are found.
    /// After a stall, a seat goes to the member or guest that was found slow least recently.
    fn form_committee(&mut self, context: &mut Context, liveness: &Liveness) {
        let (own_member, fast_clique) =
            (context.id.member, self.find_fast_clique(context, liveness));
        let search = (self.slow_members)
            .find_oldest_penalty(liveness.find_clique(own_member, MemberSet::ALL))
            .filter(|_| self.stall_count > 0)
            .map_or(Search::Fill, |(end_time, _)| Search::FillBefore(end_time));
        self.main = self.create_epoch(context, liveness, fast_clique, search, None);
        if self.main.is_none()
            && (!fast_clique.is_quorum() || self.guests.is_search_exhausted(context))
        {
            let clique = liveness.find_clique(own_member, MemberSet::ALL);
            self.main = self.create_epoch(context, liveness, clique, Search::Fill, None);
        }
    }

    /// Starts a trial for an unseated member, or else replaces slow members and guests. The epoch of
    /// `members` continues until the next one has its guests.
    fn improve_committee(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        members: MemberSet,
    ) {
        let slot = (self.main.as_ref()).map(|epoch| get_epoch_slot(epoch.plan.epoch));
        let candidates = MemberSet::ALL
            - members
            - self.slow_members.get_penalized(context.get_now(), liveness)
            - liveness.get_recent_suspects(context);
        let trial_members = (candidates.iter())
            .map(|member| members | MemberSet::from_member(member))
            .find(|&members| self.trial.is_none() && liveness.is_clique(members));
        let seated_fast_members = members - self.slow_members.get_members();
        let fast_members = Some(seated_fast_members)
            .filter(|members| members.is_quorum() && members.contains(context.id.member))
            .unwrap_or(members);
        // No guest can replace one of three members, and a trial would run at the slow one's speed.
        if !seated_fast_members.is_quorum()
            && let clique = self.find_fast_clique(context, liveness)
            && clique.len() >= members.len()
            && (clique - self.slow_members.get_members()).is_quorum()
        {
            if let Some(epoch) = self.create_epoch(context, liveness, clique, Search::Fill, slot) {
                (self.main, self.trial) = (Some(epoch), None);
            }
        } else if let Some(members) = trial_members {
            let slot = slot.map(|slot| !slot);
            self.trial = self.create_epoch(context, liveness, members, Search::Fill, slot);
        } else if fast_members == members && !self.guests.can_improve() {
            self.guests.end_search();
        } else if let Some(epoch) =
            self.create_epoch(context, liveness, fast_members, Search::Improve, slot)
        {
            (self.main, self.trial) = (Some(epoch), None);
        }
    }

    /// Returns an epoch in `slot`, or `None` if `members` are no quorum or still lack guests.
    fn create_epoch(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        members: MemberSet,
        search: Search,
        slot: Option<bool>,
    ) -> Option<RunningEpoch> {
        if !members.is_quorum() {
            return None;
        }
        let topology = context.topology.clone();
        let group = topology.groups.get(&context.id.group)?;
        let operators = members
            .iter()
            .map(|member| group.members[usize::from(member)].operator)
            .collect();
        let mut guests =
            self.guests
                .find_guests(context, GROUP_SIZE - members.len(), operators, search)?;
        let seats = MemberSet::ALL.iter().map(|member| {
            let (worker, incarnation) = match members.contains(member) {
                true => (
                    WorkerId {
                        member,
                        ..context.id
                    },
                    liveness.get_heartbeat(member).incarnation,
                ),
                false => guests.pop()?,
            };
            Some(Seat {
                worker,
                incarnation,
                point: group.get_evaluation_point(topology.get_worker(worker)?.operator),
            })
        });
        if slot.is_some_and(|slot| slot != get_epoch_slot(self.next_epoch)) {
            self.next_epoch.sequence += 1;
        }
        let plan = EpochPlan {
            group: context.id.group,
            epoch: self.next_epoch,
            recovery_id: context.recovery_id,
            seats: seats.collect::<Option<Vec<_>>>()?.try_into().ok()?,
            batch_block_count: context.config.batch_block_count,
        };
        let guests: Vec<_> = plan.list_guests().collect();
        tracing::info!(epoch = ?plan.epoch, ?members, ?guests, "started an epoch");
        self.guests.end_search();
        self.next_epoch.sequence += 1;
        context.counters.epoch_count += 1;
        Some(RunningEpoch::new(context.get_now(), plan, members))
    }

    /// Starts the batches that the pool lacks, as fast as the pacer allows. The trial gets them first.
    ///
    /// The `unsigned_block_count` blocks that leases still use are replaced only if the stock is at risk.
    pub(super) fn start_batches(
        &mut self,
        context: &mut Context,
        assessment: &Assessment,
        unsigned_block_count: u64,
    ) {
        let running_count: u64 = (self.main.iter().chain(&self.trial))
            .map(RunningEpoch::count_running_batches)
            .sum();
        let (config, is_idle) = (&context.config, self.pacer.is_idle(context.get_now()));
        let batch_block_count = u64::from(config.batch_block_count);
        let is_low = assessment.count_blocks() < config.pool_block_count / 3;
        let is_at_risk = is_low || !assessment.is_redundant;
        let refill_window = if is_low && !is_idle {
            // Generation bounds the group, so no seat may wait for another. New connections start slowly.
            config.refill_batch_count + self.count_finished_blocks() / batch_block_count
        } else if is_at_risk || is_idle {
            config.refill_batch_count
        } else {
            1
        };
        let deferred_count = unsigned_block_count * u64::from(!is_at_risk);
        let paced_count = (self.pacer.take_credit(deferred_count, batch_block_count))
            .max(refill_window.saturating_sub(running_count));
        let mut count = (assessment
            .missing_block_count
            .saturating_sub(deferred_count))
        .div_ceil(batch_block_count)
        .saturating_sub(running_count)
        .min(paced_count);
        for (epoch, window) in [
            (&mut self.trial, context.config.refill_batch_count),
            (&mut self.main, context.config.max_batch_count),
        ] {
            if let Some(epoch) = epoch
                && !assessment.suspended_epochs.contains(&epoch.plan.epoch)
            {
                let new_count = count.min(window.saturating_sub(epoch.count_running_batches()));
                epoch.start_batches(context, new_count);
                count -= new_count;
            }
        }
        self.outage_start_time =
            (!self.is_generating()).then(|| self.outage_start_time.unwrap_or(context.get_now()));
    }
}
