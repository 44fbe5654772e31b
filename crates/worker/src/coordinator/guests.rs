//! The coordinator's search for guests, and its watch over the seated ones.

use std::{collections::BTreeMap, time::Duration};

use bulwark_protocol::ids::{BankId, WorkerId};
use rand::seq::IteratorRandom;

use crate::{Message, context::Context, message::GuestStatus};

/// The candidates that one round of the search asks.
const PROBE_COUNT: usize = 4;
/// How long a search waits for an idle candidate before it takes a loaded one.
const IDLE_SEARCH_DURATION: Duration = Duration::from_millis(120);
/// How long the guests of a stalled epoch count as loaded.
const PENALTY_DURATION: Duration = Duration::from_secs(10);
/// Higher than any real load.
const PENALTY_LOAD: u8 = 100;

#[derive(Default)]
pub(super) struct Guests {
    /// The newest status of each worker that has answered, with its arrival time.
    statuses: BTreeMap<WorkerId, (GuestStatus, Duration)>,
    penalty_end_times: BTreeMap<WorkerId, Duration>,
    /// The guests of the newest epoch.
    seated: Vec<WorkerId>,
    search_start_time: Option<Duration>,
    next_probe_time: Duration,
    next_invitation_time: Duration,
}

impl Guests {
    pub(super) fn record_status(
        &mut self,
        context: &Context,
        worker: WorkerId,
        status: GuestStatus,
    ) {
        self.statuses.insert(worker, (status, context.get_now()));
    }

    /// Returns the incarnation and the load of `worker`, if it has accepted within `timeout`.
    pub(super) fn get_acceptance(
        &self,
        context: &Context,
        worker: WorkerId,
        timeout: Duration,
    ) -> Option<(u64, u8)> {
        let (status, _) = self
            .statuses
            .get(&worker)
            .filter(|(_, time)| context.get_now() < *time + timeout)?;
        Some((status.incarnation, status.load?))
    }

    /// Ends the search.
    pub(super) fn set_seated(&mut self, seated: Vec<WorkerId>) {
        (
            self.seated,
            self.search_start_time,
            self.next_invitation_time,
        ) = (seated, None, Duration::ZERO);
    }

    /// Makes the next search prefer other guests than the seated ones.
    pub(super) fn penalize_seated(&mut self, context: &Context) {
        for worker in self.seated.drain(..) {
            self.penalty_end_times
                .insert(worker, context.get_now() + PENALTY_DURATION);
        }
    }

    /// Repeats the invitations of the seated guests, whose responses show that they are live.
    pub(super) fn invite_seated(&mut self, context: &mut Context) {
        if !self.seated.is_empty()
            && context.clock.check_interval(
                &mut self.next_invitation_time,
                context.config.heartbeat_interval,
            )
        {
            for &worker in &self.seated {
                context.send(worker, Message::Invitation { is_seated: true });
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
        timeout: Duration,
    ) -> Option<Vec<(WorkerId, u64)>> {
        if count == 0 {
            return Some(Vec::new());
        }
        let now = context.get_now();
        let candidates = list_candidates(context, &operators);
        if context
            .clock
            .check_interval(&mut self.next_probe_time, context.config.heartbeat_interval)
        {
            for (worker, _) in candidates
                .iter()
                .choose_multiple(&mut context.rng, PROBE_COUNT)
            {
                context.send(*worker, Message::Invitation { is_seated: false });
            }
        }
        let accepts_loaded =
            now >= *self.search_start_time.get_or_insert(now) + IDLE_SEARCH_DURATION;
        let mut offers: Vec<_> = candidates
            .into_iter()
            .filter_map(|(worker, operator)| {
                let (incarnation, load) = self.get_acceptance(context, worker, timeout)?;
                let is_penalized = self
                    .penalty_end_times
                    .get(&worker)
                    .is_some_and(|&end_time| now < end_time);
                let load = if is_penalized {
                    PENALTY_LOAD
                } else if self.seated.contains(&worker) {
                    0
                } else {
                    load
                };
                (load == 0 || accepts_loaded).then_some((load, worker, operator, incarnation))
            })
            .collect();
        offers.sort_unstable();
        let mut guests = Vec::new();
        for (_, worker, operator, incarnation) in offers {
            if guests.len() < count && !operators.contains(&operator) {
                operators.push(operator);
                guests.push((worker, incarnation));
            }
        }
        (guests.len() == count).then_some(guests)
    }
}

/// Returns the workers of the shard's other groups whose operators are not in `operators`.
fn list_candidates(context: &Context, operators: &[BankId]) -> Vec<(WorkerId, BankId)> {
    let Some(own_group) = context.topology.groups.get(&context.id.group) else {
        return Vec::new();
    };
    (context.topology.list_shard_groups(own_group.shard))
        .filter(|(group, entry)| *group != context.id.group && !entry.is_draining)
        .flat_map(|(group, entry)| {
            (0..)
                .zip(&entry.members)
                .map(move |(member, worker)| (WorkerId { group, member }, worker.operator))
        })
        .filter(|(_, operator)| !operators.contains(operator))
        .collect()
}
