//! A worker's seats in committees: in its own group's, and as a guest in other groups'.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bulwark_mpc::{
    field::Fp,
    preprocessing::{Generator, GeneratorConfig, GeneratorError},
};
use bulwark_protocol::{
    GROUP_QUORUM, GROUP_SIZE,
    ids::{GroupId, WorkerId},
    topology::Topology,
};

use crate::{
    Message,
    block_store::BlockStore,
    context::Context,
    message::{EpochPlan, Generation, GuestStatus},
};

/// A guest duty ends this long after the last invitation.
const DUTY_TIMEOUT: Duration = Duration::from_secs(1);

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
                let is_valid = topology.groups[&seat.worker.group].shard == group.shard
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

/// The newest epoch of one group in which this worker has had a seat.
struct SeatState {
    plan: Arc<EpochPlan>,
    /// `None` after an error.
    generator: Option<Generator>,
    batch_count: u64,
}

#[derive(Default)]
pub(crate) struct Seats {
    /// An entry is only ever replaced by a newer epoch, so no epoch gets two sets of keys.
    states: BTreeMap<GroupId, SeatState>,
    /// When each guest duty ends.
    duty_end_times: BTreeMap<GroupId, Duration>,
}

impl Seats {
    pub(crate) fn count_duties(&self, context: &Context) -> usize {
        self.duty_end_times
            .values()
            .filter(|&&end_time| end_time > context.get_now())
            .count()
    }

    pub(crate) fn handle_invitation(
        &mut self,
        context: &mut Context,
        sender: WorkerId,
        is_seated: bool,
        is_coordinator: bool,
        is_leaving: bool,
    ) {
        let now = context.get_now();
        self.duty_end_times.retain(|_, end_time| *end_time > now);
        let other_count = self
            .duty_end_times
            .keys()
            .filter(|&&group| group != sender.group)
            .count();
        let is_accepted = other_count < context.config.max_guest_duty_count && !is_leaving;
        if is_accepted && is_seated {
            self.duty_end_times.insert(sender.group, now + DUTY_TIMEOUT);
        }
        let load = is_accepted.then_some(other_count as u8 + u8::from(is_coordinator));
        context.send(
            sender,
            Message::GuestStatus(GuestStatus {
                incarnation: context.incarnation,
                load,
            }),
        );
    }

    /// Returns whether the group's own stock has changed.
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
        let is_newer = self
            .states
            .get(&plan.group)
            .is_none_or(|state| state.plan.epoch < plan.epoch);
        if is_newer
            && plan.seats[own_seat].incarnation == context.incarnation
            && plan.is_valid(&context.topology)
        {
            let config = GeneratorConfig {
                seat: own_seat,
                points: plan.seats.map(|seat| Fp::new(seat.point)),
                batch_block_count: plan.batch_block_count as usize,
            };
            let generator = Generator::new(config, &mut context.rng).ok();
            if is_member && generator.is_some() {
                store.add_epoch(plan.epoch, plan.batch_block_count);
            }
            self.states.insert(
                plan.group,
                SeatState {
                    plan: plan.clone(),
                    generator,
                    batch_count: 0,
                },
            );
        }
        let Some(state) = self
            .states
            .get_mut(&plan.group)
            .filter(|state| state.plan == *plan)
        else {
            return false;
        };
        match state.run_generator(context, store, sender_seat, message) {
            Ok(has_finished_batch) => is_member && has_finished_batch,
            Err(error) => {
                tracing::warn!(group = %state.plan.group, %error, "left the epoch");
                state.generator = None;
                false
            }
        }
    }
}

impl SeatState {
    /// Returns whether a batch has finished.
    fn run_generator(
        &mut self,
        context: &mut Context,
        store: &mut BlockStore,
        sender_seat: usize,
        message: Generation,
    ) -> Result<bool, GeneratorError> {
        let Some(generator) = &mut self.generator else {
            return Ok(false);
        };
        while self.batch_count < message.batch_count {
            generator.start_batch(self.batch_count)?;
            self.batch_count += 1;
        }
        if !message.payload.is_empty() {
            generator.handle_message(sender_seat, message.payload)?;
        }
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
            has_finished_batch = true;
            if self.plan.group == context.id.group {
                context.counters.generated_block_count += batch.get_block_count() as u64;
                store.insert_batch(self.plan.epoch, index, batch);
            } else {
                context.counters.guest_block_count += batch.get_block_count() as u64;
            }
        }
        Ok(has_finished_batch)
    }
}
