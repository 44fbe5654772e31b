//! The coordinator's control of preprocessing: who has a seat, and when a batch starts.

use std::{sync::Arc, time::Duration};

use bulwark_protocol::{
    GROUP_SIZE,
    ids::{EpochId, WorkerId},
};
use bytes::Bytes;

use super::{guests::Guests, stock::get_held_end};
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
    started_count: u64,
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
    stall_count: u32,
    /// The mean time from one finished batch to the next while any is running.
    batch_duration: Duration,
}

impl Committee {
    pub(super) fn new(term: u64) -> Self {
        Self {
            next_epoch: EpochId { term, sequence: 0 },
            running: None,
            guests: Guests::default(),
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

    pub(super) fn record_activity(&mut self, context: &Context, id: EpochId) {
        if let Some(epoch) = self.running.as_mut().filter(|epoch| epoch.plan.epoch == id) {
            epoch.activity_time = context.get_now();
        }
    }

    /// Ends the epoch if the topology no longer allows its committee.
    pub(super) fn check_topology(&mut self, context: &Context) {
        self.running
            .take_if(|epoch| !epoch.plan.is_valid(&context.topology));
    }

    /// Ends an epoch that cannot continue, and starts one if there is none.
    pub(super) fn update_epoch(&mut self, context: &mut Context, liveness: &Liveness) {
        let clique = liveness.find_clique(context.id.member);
        self.record_progress(context, liveness);
        if let Some(reason) = self.find_end_reason(context, liveness, clique) {
            tracing::info!(reason, "ended the epoch");
            self.running = None;
        }
        if self.running.is_none() && clique.is_quorum() {
            self.start_epoch(context, liveness, clique);
        }
        self.guests.invite_seated(context);
    }

    fn record_progress(&mut self, context: &Context, liveness: &Liveness) {
        let Some(epoch) = &mut self.running else {
            return;
        };
        let end = epoch
            .members
            .iter()
            .map(|member| get_held_end(liveness, member, epoch.plan.epoch))
            .min()
            .unwrap_or(0);
        let finished_count =
            (end / u64::from(epoch.plan.batch_block_count)).min(epoch.started_count);
        if finished_count > epoch.finished_count {
            let duration = (context.get_now() - epoch.progress_time)
                / (finished_count - epoch.finished_count) as u32;
            self.batch_duration = (self.batch_duration * 15 + duration) / 16;
            (epoch.finished_count, epoch.progress_time, self.stall_count) =
                (finished_count, context.get_now(), 0);
        }
    }

    fn find_end_reason(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        clique: MemberSet,
    ) -> Option<&'static str> {
        let epoch = self.running.as_ref()?;
        let now = context.get_now();
        for (member, seat) in (0..).zip(&epoch.plan.seats) {
            if epoch.members.contains(member) {
                if !clique.contains(member)
                    || liveness.get_heartbeat(member).incarnation != seat.incarnation
                {
                    return Some("a member is absent");
                }
            } else if self
                .guests
                .get_acceptance(context, seat.worker, get_guest_timeout(context, liveness))
                .is_none_or(|(incarnation, _)| incarnation != seat.incarnation)
            {
                return Some("a guest is absent");
            } else if clique.contains(member)
                && liveness
                    .get_heard_since(member)
                    .is_some_and(|time| now >= time + context.config.readmission_delay)
            {
                return Some("a member has returned");
            }
        }
        let timeout = liveness.get_extra_timeout()
            + context.config.batch_timeout * (1 << self.stall_count.min(MAX_STALL_DOUBLING_COUNT));
        if epoch.finished_count < epoch.started_count
            && context
                .clock
                .check_timer(epoch.progress_time.max(epoch.activity_time) + timeout)
        {
            self.stall_count += 1;
            context.counters.stalled_epoch_count += 1;
            self.guests.penalize_seated(context);
            return Some("a batch has stalled");
        }
        None
    }

    fn start_epoch(
        &mut self,
        context: &mut Context,
        liveness: &Liveness,
        members: MemberSet,
    ) -> Option<()> {
        let topology = context.topology.clone();
        let group = topology.groups.get(&context.id.group)?;
        let operators = members
            .iter()
            .map(|member| group.members[usize::from(member)].operator)
            .collect();
        let mut guests = self.guests.find_guests(
            context,
            GROUP_SIZE - members.len(),
            operators,
            get_guest_timeout(context, liveness),
        )?;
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
            started_count: 0,
            finished_count: 0,
            progress_time: context.get_now(),
            activity_time: context.get_now(),
        });
        Some(())
    }

    /// Starts batches until `missing_block_count` blocks are on their way or the window is full.
    pub(super) fn start_batches(&mut self, context: &mut Context, missing_block_count: u64) {
        let Some(epoch) = &mut self.running else {
            return;
        };
        let running_count = missing_block_count
            .div_ceil(epoch.plan.batch_block_count.into())
            .min(context.config.max_running_batch_count);
        let batch_count = epoch.finished_count + running_count;
        if batch_count <= epoch.started_count {
            return;
        }
        if epoch.started_count == epoch.finished_count {
            epoch.progress_time = context.get_now();
        }
        epoch.started_count = batch_count;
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

/// A guest's status takes a round trip, where a member's heartbeat takes half of one.
fn get_guest_timeout(context: &Context, liveness: &Liveness) -> Duration {
    liveness.get_timeout(context) + context.config.heartbeat_interval
}
