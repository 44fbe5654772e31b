//! The coordinator's control of preprocessing: who has a seat, and when a batch starts.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use bulwark_protocol::{
    GROUP_SIZE,
    ids::{EpochId, WorkerId},
};
use bytes::Bytes;

use super::{
    guests::{Guests, Search},
    pipeline::Pipeline,
    slow_members::SlowMembers,
    stock::get_held_end,
};
use crate::{
    MemberSet, Message,
    context::Context,
    liveness::Liveness,
    message::{EpochPlan, Generation, Seat},
};

/// Each consecutive stall doubles the batch timeout, up to this many times.
const MAX_STALL_DOUBLING_COUNT: u32 = 2;
/// Assumed until a batch has been timed.
const INITIAL_BATCH_DURATION: Duration = Duration::from_millis(20);

struct RunningEpoch {
    plan: Arc<EpochPlan>,
    members: MemberSet,
    start_time: Duration,
    /// When each unfinished batch was started.
    batch_start_times: VecDeque<Duration>,
    /// The batches that every seated member has finished.
    finished_count: u64,
    /// When the last batch finished, or generation resumed.
    progress_time: Duration,
    /// When the newest message of the epoch arrived.
    activity_time: Duration,
}

pub(super) struct Committee {
    next_epoch: EpochId,
    running: Option<RunningEpoch>,
    pub(super) guests: Guests,
    pub(super) pipeline: Pipeline,
    pub(super) slow_members: SlowMembers,
    stall_count: u32,
    /// The mean time from one finished batch to the next while any is running.
    batch_duration: Duration,
}

impl Committee {
    pub(super) fn new(term: u64, slow_members: SlowMembers) -> Self {
        Self {
            next_epoch: EpochId { term, sequence: 0 },
            running: None,
            guests: Guests::default(),
            pipeline: Pipeline::default(),
            slow_members,
            stall_count: 0,
            batch_duration: INITIAL_BATCH_DURATION,
        }
    }

    /// Returns the running epoch and the members that have a seat in it.
    pub(super) fn get_epoch(&self) -> Option<(EpochId, MemberSet)> {
        self.running
            .as_ref()
            .map(|epoch| (epoch.plan.epoch, epoch.members))
    }

    pub(super) fn list_guests(&self) -> Vec<WorkerId> {
        self.running
            .iter()
            .flat_map(|epoch| epoch.plan.list_guests())
            .collect()
    }

    pub(super) fn get_blocks_per_second(&self) -> u64 {
        let seconds = self
            .batch_duration
            .max(Duration::from_micros(100))
            .as_secs_f64();
        self.running.as_ref().map_or(0, |epoch| {
            (f64::from(epoch.plan.batch_block_count) / seconds) as u64
        })
    }

    pub(super) fn record_activity(&mut self, context: &Context, sender: WorkerId, id: EpochId) {
        self.guests.record_activity(context, sender);
        if let Some(epoch) = self.running.as_mut().filter(|epoch| epoch.plan.epoch == id) {
            epoch.activity_time = context.get_now();
        }
    }

    /// Ends the epoch if the topology no longer allows its committee.
    pub(super) fn check_topology(&mut self, context: &Context) {
        self.running
            .take_if(|epoch| !epoch.plan.is_valid(&context.topology));
    }

    /// Ends an epoch that cannot continue, starts one if there is none, and replaces one whose
    /// committee can be improved.
    pub(super) fn update_epoch(&mut self, context: &mut Context, liveness: &Liveness) {
        self.guests.update_timeouts(context, liveness);
        let live_count = liveness.get_live_members().len();
        (self.pipeline).set_min_round_trip(liveness.get_min_round_trip(live_count));
        let stragglers = self.find_stragglers(liveness);
        self.record_progress(context, liveness, stragglers);
        if let Some(reason) = self.find_absence(liveness) {
            self.end_epoch(reason);
        }
        let is_stalled = self.check_stall(context, liveness);
        let is_behind = is_stalled || self.is_behind(context);
        self.judge_seats(context, liveness, stragglers.filter(|_| is_behind));
        if is_stalled {
            self.stall_count += 1;
            context.counters.stalled_epoch_count += 1;
            if stragglers.is_empty() {
                for worker in self.list_guests() {
                    self.guests.penalize_guest(context, worker);
                }
            }
            self.end_epoch("a batch has stalled");
        }
        match self.get_epoch() {
            // Its view of the others is unreliable, and its successor is about to start an epoch.
            _ if liveness.get_slow_members().contains(context.id.member) => {}
            Some((_, members)) => self.improve_committee(context, liveness, members),
            None => self.form_committee(context, liveness),
        }
        self.guests.invite_seated(context);
    }

    fn end_epoch(&mut self, reason: &str) {
        tracing::info!(reason, "ended the epoch");
        self.running = None;
        self.guests.end_search();
    }

    /// Returns the seats for which most members wait.
    fn find_stragglers(&self, liveness: &Liveness) -> MemberSet {
        self.running.as_ref().map_or(MemberSet::default(), |epoch| {
            MemberSet::ALL.filter(|seat| {
                liveness.is_reported(epoch.members, seat, |report| report.straggling_seats)
            })
        })
    }

    fn record_progress(&mut self, context: &Context, liveness: &Liveness, stragglers: MemberSet) {
        let Some(epoch) = &mut self.running else {
            return;
        };
        let now = context.get_now();
        let end = (epoch.members.iter())
            .map(|member| get_held_end(liveness, member, epoch.plan.epoch))
            .min()
            .unwrap_or(0);
        let new_count = (end / u64::from(epoch.plan.batch_block_count))
            .saturating_sub(epoch.finished_count)
            .min(epoch.batch_start_times.len() as u64);
        if new_count == 0 {
            return;
        }
        // The window adapts to a straggler only after no guest has replaced it.
        let is_queueing = liveness
            .get_heartbeat(context.id.member)
            .measurements
            .is_saturated
            || stragglers
                .iter()
                .any(|seat| match epoch.members.contains(seat) {
                    true => !self.slow_members.get_members().contains(seat),
                    false => {
                        !(self.guests).is_penalized(epoch.plan.seats[usize::from(seat)].worker)
                    }
                });
        for start_time in epoch.batch_start_times.drain(..new_count as usize) {
            self.pipeline.record_latency(now - start_time, is_queueing);
        }
        let duration = (now - epoch.progress_time) / new_count as u32;
        self.batch_duration = (self.batch_duration * 15 + duration) / 16;
        epoch.finished_count += new_count;
        (epoch.progress_time, self.stall_count) = (now, 0);
    }

    fn find_absence(&self, liveness: &Liveness) -> Option<&'static str> {
        let epoch = self.running.as_ref()?;
        let is_restarted = |member: u8| {
            liveness.get_heartbeat(member).incarnation
                != epoch.plan.seats[usize::from(member)].incarnation
        };
        if !liveness.is_clique(epoch.members) || epoch.members.iter().any(is_restarted) {
            return Some("a member is absent");
        }
        (MemberSet::ALL - epoch.members)
            .iter()
            .any(|seat| !self.guests.is_present(&epoch.plan.seats[usize::from(seat)]))
            .then_some("a guest is absent")
    }

    /// Returns whether the unfinished batches have fallen silent, as they do after a lost message.
    fn check_stall(&self, context: &mut Context, liveness: &Liveness) -> bool {
        let timeout = liveness.get_extra_timeout()
            + self.pipeline.get_latency() * 2
            + context.config.batch_timeout * (1 << self.stall_count.min(MAX_STALL_DOUBLING_COUNT));
        self.running.as_ref().is_some_and(|epoch| {
            !epoch.batch_start_times.is_empty()
                && (context.clock)
                    .check_timer(epoch.progress_time.max(epoch.activity_time) + timeout)
        })
    }

    /// Returns whether the oldest unfinished batch shows that the production is below the demand.
    fn is_behind(&self, context: &Context) -> bool {
        self.running.as_ref().is_some_and(|epoch| {
            let max_age = self.pipeline.get_max_batch_age(&context.config);
            // The first batches start together, on new connections, while the old epoch's data drains.
            let warm_time =
                epoch.start_time + self.pipeline.get_cold_start_duration() + max_age / 2;
            // Guests load the shard's workers, and each new epoch costs stock. So beside a guest, a
            // further change needs production below half of the demand, or an empty pool.
            let is_tolerant = epoch.members != MemberSet::ALL
                && (!self.pipeline.is_stock_empty(&context.config)
                    || context.get_now() < warm_time + max_age * 4);
            let max_age = if is_tolerant { max_age * 2 } else { max_age };
            (epoch.batch_start_times.front())
                .is_some_and(|&start_time| context.get_now() >= start_time.max(warm_time) + max_age)
        })
    }

    /// Updates the verdicts on members and guests. `slow_seats` keep the production below the demand.
    fn judge_seats(&mut self, context: &mut Context, liveness: &Liveness, slow_seats: MemberSet) {
        let members = self.get_epoch().map(|epoch| epoch.1).unwrap_or_default();
        self.slow_members.update_verdicts(
            context,
            liveness,
            members,
            slow_seats & members,
            &self.pipeline,
        );
        if let Some(epoch) = &self.running {
            for seat in (slow_seats - members).iter() {
                let worker = epoch.plan.seats[usize::from(seat)].worker;
                if !self.guests.is_penalized(worker) {
                    tracing::info!(?worker, "guest is slow");
                    context.counters.slow_verdict_count += 1;
                    self.guests.penalize_guest(context, worker);
                }
            }
        }
    }

    /// Starts an epoch without the slow and the recently suspected members, or with them if no guests are found.
    fn form_committee(&mut self, context: &mut Context, liveness: &Liveness) {
        let own_member = context.id.member;
        let fast_members = MemberSet::ALL
            - self.slow_members.get_members()
            - liveness.get_recent_suspects(context);
        let fast_clique = liveness.find_clique(own_member, fast_members);
        if self
            .start_epoch(context, liveness, fast_clique, Search::Fill)
            .is_none()
            && (!fast_clique.is_quorum() || self.guests.is_search_exhausted(context))
        {
            let clique = liveness.find_clique(own_member, MemberSet::ALL);
            self.start_epoch(context, liveness, clique, Search::Fill);
        }
    }

    /// Seats the members that have passed their test, or else replaces slow members and guests. The
    /// epoch of `members` continues until the next one has its guests.
    fn improve_committee(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        members: MemberSet,
    ) {
        let returning_member = (self.slow_members.get_readmitted(context.get_now()) - members)
            .iter()
            .map(MemberSet::from_member)
            .find(|&member| liveness.is_clique(members | member));
        let fast_members =
            (members - self.slow_members.get_members()) | MemberSet::from_member(context.id.member);
        if let Some(member) = returning_member {
            self.start_epoch(context, liveness, members | member, Search::Fill);
        } else if fast_members != members && fast_members.is_quorum() {
            self.start_epoch(context, liveness, fast_members, Search::Improve);
        } else if self.guests.can_improve() {
            self.start_epoch(context, liveness, members, Search::Improve);
        } else {
            self.guests.end_search();
        }
    }

    /// Returns `None` if `members` are no quorum, or while the search for their guests continues.
    fn start_epoch(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        members: MemberSet,
        search: Search,
    ) -> Option<()> {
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
        let plan = EpochPlan {
            group: context.id.group,
            epoch: self.next_epoch,
            seats: seats.collect::<Option<Vec<_>>>()?.try_into().ok()?,
            batch_block_count: context.config.batch_block_count,
        };
        let guests: Vec<_> = plan.list_guests().collect();
        tracing::info!(epoch = ?plan.epoch, ?members, ?guests, "started an epoch");
        self.guests.set_seated(guests);
        self.next_epoch.sequence += 1;
        context.counters.epoch_count += 1;
        self.running = Some(RunningEpoch {
            plan: Arc::new(plan),
            members,
            start_time: context.get_now(),
            batch_start_times: VecDeque::new(),
            finished_count: 0,
            progress_time: context.get_now(),
            activity_time: context.get_now(),
        });
        Some(())
    }

    /// Starts batches until `missing_block_count` blocks are on their way or the window is full,
    /// as fast as the pacing allows.
    pub(super) fn start_batches(&mut self, context: &mut Context, missing_block_count: u64) {
        let Some(epoch) = &mut self.running else {
            return;
        };
        let batch_block_count = u64::from(epoch.plan.batch_block_count);
        let running_count = (missing_block_count.div_ceil(batch_block_count))
            .min(self.pipeline.get_window(&context.config));
        let missing_count = running_count.saturating_sub(epoch.batch_start_times.len() as u64);
        let new_count = self.pipeline.pace_batches(context, missing_count);
        if new_count == 0 {
            return;
        }
        let running_count = epoch.batch_start_times.len() as u64 + new_count;
        if epoch.batch_start_times.is_empty() {
            epoch.progress_time = context.get_now();
        }
        (epoch.batch_start_times).resize(running_count as usize, context.get_now());
        let batch_count = epoch.finished_count + running_count;
        let latency = self.pipeline.get_latency();
        tracing::debug!(
            running_count,
            missing_block_count,
            ?latency,
            "started batches"
        );
        for seat in epoch.plan.seats {
            context.send(
                seat.worker,
                Message::Generation(Generation {
                    plan: epoch.plan.clone(),
                    batch_count,
                    payload: Bytes::new(),
                }),
            );
        }
    }
}
