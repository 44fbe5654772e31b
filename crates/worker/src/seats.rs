//! A worker's seats in committees: in its own group's, and as a guest in other groups'.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bulwark_mpc::{
    field::Fp,
    preprocessing::{Generator, GeneratorConfig, GeneratorError},
};
use bulwark_types::{
    GROUP_QUORUM, GROUP_SIZE,
    ids::{EpochId, GroupId, WorkerId},
    topology::Topology,
};
use bytes::Bytes;

use crate::{
    MemberSet, Message,
    block_store::BlockStore,
    context::Context,
    lateness::BatchWaits,
    message::{EpochPlan, Generation, GuestStatus},
    spare_batches::SpareBatches,
};

/// A guest seat ends this long after the last request.
const GUEST_SEAT_TIMEOUT: Duration = Duration::from_secs(1);
/// The oldest of the [`EarlyMessages`] are dropped beyond this size, which stalls their epoch.
const MAX_EARLY_MESSAGE_BYTES: usize = 32 << 20;

/// Returns the slot of `epoch`. A seat runs one epoch of a group in each of the two slots.
pub(crate) fn get_epoch_slot(epoch: EpochId) -> bool {
    epoch.sequence % 2 == 1
}

impl EpochPlan {
    /// Returns whether the committee is three or more members in their own seats and guests from
    /// the same shard, with five distinct operators, each at its one evaluation point in the group.
    pub(crate) fn is_valid(&self, topology: &Topology) -> bool {
        let Some(group) = topology.groups.get(&self.group) else {
            return false;
        };
        let operators: BTreeSet<_> = (0..)
            .zip(&self.seats)
            .filter_map(|(index, seat)| {
                let operator = topology.get_worker(seat.worker)?.operator;
                let is_valid = topology.get_worker_shard(seat.worker) == Some(group.shard)
                    && (seat.worker.group != self.group || seat.worker.member == index)
                    && seat.point == group.get_evaluation_point(operator);
                is_valid.then_some(operator)
            })
            .collect();
        operators.len() == GROUP_SIZE && GROUP_SIZE - self.list_guests().count() >= GROUP_QUORUM
    }

    pub(crate) fn list_guests(&self) -> impl Iterator<Item = WorkerId> {
        self.seats
            .iter()
            .map(|seat| seat.worker)
            .filter(|worker| worker.group != self.group)
    }

    fn find_seat(&self, worker: WorkerId) -> Option<usize> {
        self.seats.iter().position(|seat| seat.worker == worker)
    }
}

/// The newest epoch, of one group and slot, in which this worker has had a seat.
struct SeatState {
    plan: Arc<EpochPlan>,
    /// `None` after an error, and once the epoch has ended.
    generator: Option<Generator>,
    /// The batches that the coordinator has started.
    batch_count: u64,
    /// Those of them that this seat has started.
    started_count: u64,
    waits: BatchWaits,
    /// The members whose first message this worker has acknowledged as a guest.
    acknowledged_seats: MemberSet,
}

/// The messages of guests in epochs that no member of the group has named yet, with their senders.
#[derive(Default)]
struct EarlyMessages {
    messages: VecDeque<(WorkerId, Generation)>,
    byte_count: usize,
}

impl EarlyMessages {
    fn push_message(&mut self, sender: WorkerId, message: Generation) {
        let count_bytes = |message: &Generation| size_of::<EpochPlan>() + message.payload.len();
        self.byte_count += count_bytes(&message);
        self.messages.push_back((sender, message));
        while self.byte_count > MAX_EARLY_MESSAGE_BYTES
            && let Some((_, message)) = self.messages.pop_front()
        {
            self.byte_count -= count_bytes(&message);
        }
    }
}

#[derive(Default)]
pub(crate) struct Seats {
    pub(crate) spare_batches: SpareBatches,
    early_messages: EarlyMessages,
    /// An entry is only ever replaced by a newer epoch, so no epoch gets two sets of keys.
    states: BTreeMap<(GroupId, bool), SeatState>,
    /// From the first request of each guest seat until its end.
    guest_periods: BTreeMap<GroupId, Range<Duration>>,
}

impl Seats {
    pub(crate) fn count_guest_seats(&self, context: &Context) -> usize {
        (self.guest_periods.values())
            .filter(|period| period.end > context.get_now())
            .count()
    }

    /// Stops the epochs of `group` that are older than their slot's entry in `first_epochs`.
    pub(crate) fn stop_generators(&mut self, group: GroupId, first_epochs: [EpochId; 2]) {
        for (&(_, slot), state) in self.states.range_mut((group, false)..=(group, true)) {
            if state.plan.epoch < first_epochs[usize::from(slot)] {
                (state.generator, state.waits) = Default::default();
            }
        }
    }

    /// Returns the epochs of this member's own group that have late seats, each with those seats.
    pub(crate) fn list_late_seats(
        &mut self,
        context: &Context,
        round_trip: Duration,
        margin: Duration,
    ) -> Vec<(EpochId, MemberSet)> {
        let group = context.id.group;
        (self.states.range_mut((group, false)..=(group, true)))
            .map(|(_, state)| {
                let seats = (state.waits).find_late_seats(context.get_now(), round_trip, margin);
                (state.plan.epoch, seats)
            })
            .filter(|entry| !entry.1.is_empty())
            .collect()
    }

    /// Returns the time in which this member's link has lately carried the unfinished batches of its own group.
    pub(crate) fn get_queue_time(&self, group: GroupId) -> Duration {
        (self.states.range((group, false)..=(group, true)))
            .map(|(_, state)| state.waits.proven_queue_time)
            .sum()
    }

    /// Answers with `status`, whose load is that of this worker's roles in its own group.
    pub(crate) fn handle_guest_request(
        &mut self,
        context: &mut Context,
        sender: WorkerId,
        is_seated: bool,
        status: GuestStatus,
    ) {
        let now = context.get_now();
        self.guest_periods.retain(|_, period| period.end > now);
        // Of two groups that chose this worker at once, only the later one looks for another guest.
        let start_time = self
            .guest_periods
            .get(&sender.group)
            .map_or(now, |period| period.start);
        let earlier_count = (self.guest_periods.iter())
            .filter(|&(&group, period)| group != sender.group && period.start <= start_time)
            .count();
        let load = (status.load)
            .filter(|_| earlier_count < context.config.max_guest_seat_count)
            .map(|load| load + earlier_count as u8);
        if load.is_some() && is_seated {
            self.guest_periods
                .insert(sender.group, start_time..now + GUEST_SEAT_TIMEOUT);
        }
        context.send(sender, Message::GuestStatus(GuestStatus { load, ..status }));
    }

    pub(crate) fn has_unstarted_batch(&self) -> bool {
        self.states.values().any(SeatState::has_unstarted_batch)
    }

    /// Starts one batch that is due, if any. Returns whether the group's own stock has changed.
    pub(crate) fn start_next_batch(
        &mut self,
        context: &mut Context,
        store: &mut BlockStore,
    ) -> bool {
        (self
            .states
            .values_mut()
            .find(|state| state.has_unstarted_batch()))
        .is_some_and(|state| {
            let result = state.start_batch(&mut self.spare_batches);
            state.take_outputs(context, store, &mut self.spare_batches, result)
        })
    }

    /// Returns whether the group's own stock has changed. Only a member of a group starts an epoch of it.
    pub(crate) fn handle_generation(
        &mut self,
        context: &mut Context,
        store: &mut BlockStore,
        sender: WorkerId,
        message: Generation,
    ) -> bool {
        let plan = &message.plan;
        let (Some(sender_seat), Some(own_seat)) =
            (plan.find_seat(sender), plan.find_seat(context.id))
        else {
            return false;
        };
        let is_member = plan.group == context.id.group;
        let key = (plan.group, get_epoch_slot(plan.epoch));
        let is_newer = self
            .states
            .get(&key)
            .is_none_or(|state| state.plan.epoch < plan.epoch);
        let mut early_messages = EarlyMessages::default();
        if is_newer
            && plan.seats[own_seat].incarnation == context.incarnation
            && plan.is_valid(&context.topology)
        {
            if sender.group != plan.group {
                self.early_messages.push_message(sender, message);
                return false;
            }
            early_messages = std::mem::take(&mut self.early_messages);
            let config = GeneratorConfig {
                seat: own_seat,
                points: plan.seats.map(|seat| Fp::new(seat.point)),
                // A guest has its own group's work too.
                is_light: plan.seats.map(|seat| seat.worker.group != plan.group),
                batch_block_count: plan.batch_block_count as usize,
            };
            let generator = Generator::new(config, &mut context.rng).ok();
            if is_member && generator.is_some() {
                store.add_epoch(plan);
            }
            self.states.insert(
                key,
                SeatState {
                    plan: plan.clone(),
                    generator,
                    batch_count: 0,
                    started_count: 0,
                    waits: BatchWaits::default(),
                    acknowledged_seats: MemberSet::default(),
                },
            );
        }
        let Some(state) = self
            .states
            .get_mut(&key)
            .filter(|state| state.plan == *plan)
        else {
            return false;
        };
        let result = state.handle_message(context, sender_seat, message);
        let mut has_changed = state.take_outputs(context, store, &mut self.spare_batches, result);
        for (sender, message) in early_messages.messages {
            has_changed |= self.handle_generation(context, store, sender, message);
        }
        has_changed
    }
}

impl SeatState {
    fn has_unstarted_batch(&self) -> bool {
        self.generator.is_some() && self.started_count < self.batch_count
    }

    fn start_batch(&mut self, spare_batches: &mut SpareBatches) -> Result<(), GeneratorError> {
        let Some(generator) = &mut self.generator else {
            return Ok(());
        };
        if let Some(batch) = spare_batches.take_batch() {
            generator.recycle_batch(batch);
        }
        self.started_count += 1;
        generator.start_batch(self.started_count - 1)
    }

    fn handle_message(
        &mut self,
        context: &mut Context,
        sender_seat: usize,
        message: Generation,
    ) -> Result<(), GeneratorError> {
        let Some(generator) = &mut self.generator else {
            return Ok(());
        };
        self.batch_count = self.batch_count.max(message.batch_count);
        let (sender, seat) = (self.plan.seats[sender_seat].worker, sender_seat as u8);
        if sender.group != self.plan.group {
            self.waits.record_guest_message(seat);
        } else if context.id.group != self.plan.group && !self.acknowledged_seats.contains(seat) {
            self.acknowledged_seats.insert(seat);
            let acknowledgement = Generation {
                plan: self.plan.clone(),
                batch_count: self.batch_count,
                payload: Bytes::new(),
            };
            context.send(sender, Message::Generation(acknowledgement));
        }
        if !message.payload.is_empty() {
            self.waits
                .record_payload(context.get_now(), message.payload.len());
            generator.handle_message(sender_seat, message.payload)?;
        }
        Ok(())
    }

    /// Takes the `result` of a call of the generator. Returns whether the group's own stock has changed.
    fn take_outputs(
        &mut self,
        context: &mut Context,
        store: &mut BlockStore,
        spare_batches: &mut SpareBatches,
        result: Result<(), GeneratorError>,
    ) -> bool {
        if let Err(error) = result {
            tracing::warn!(group = %self.plan.group, %error, "left the epoch");
            self.generator = None;
        }
        let Some(generator) = &mut self.generator else {
            return false;
        };
        self.waits.observe_generator(context.get_now(), generator);
        while let Some((seat, payload)) = generator.poll_message() {
            let message = Generation {
                plan: self.plan.clone(),
                batch_count: self.batch_count,
                payload,
            };
            context.send(self.plan.seats[seat].worker, Message::Generation(message));
        }
        let mut has_finished_batch = false;
        while let Some((index, batch)) = generator.poll_batch() {
            if self.plan.group == context.id.group {
                has_finished_batch = true;
                context.counters.generated_block_count += batch.get_block_count() as u64;
                store.insert_batch(self.plan.epoch, index, batch);
            } else {
                context.counters.guest_block_count += batch.get_block_count() as u64;
                spare_batches.insert_batch(context.get_now(), batch);
            }
        }
        has_finished_batch
    }
}
