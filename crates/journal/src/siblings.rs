//! When an agent of a bank with several may send a contribution that it has charged. No I/O and no clock.
//!
//! Two agents are no quorum, so the shards arbitrate, through one compare-and-swap register for each bank.
//! Agent X *releases* a charge once one of these holds for each sibling Y:
//!
//! 1. *Confirmed*: an exchange that began after the charge gave Y all of X's journal, and X all of Y's.
//! 2. *Fenced*: **every** shard has applied X's `Fenced`, with the budget's keys, while Y was `Attached` to X there.
//! 3. *Detached*: **some** shard has applied X's `Detached` while Y had not fenced X there for that key, and
//!    X's fixed share holds its own charges and its siblings' excess over their shares.
//!
//! X returns to `Attached` only after Y has confirmed every charge that X released without it.
//!
//! # Why no budget is exceeded
//!
//! "Every shard" and "some shard" intersect, and each register is linearizable. So while X has fenced Y for a key,
//! Y releases nothing for it without X; and Y was `Attached`, so X has all that Y released before. For any two
//! released charges of X and Y, then, either one's agent counted the other when it decided, or both agents
//! were detached and stayed within their shares, which add up to the budget. No step depends on a timeout.
//!
//! If concurrent charges simply counted each other, a race for the last unit would refuse both. So a
//! charge counts only those with a lower Lamport timestamp: a higher one is decided later, or after an
//! exchange that shows it this one. The exception is a charge that was released unconfirmed, so each
//! exchange reports the highest such timestamp, and charges up to it always count.
//!
//! A shard leaves "every shard" once another register includes its final rows. An agent that reads such a
//! register gives up all of its grants, since they may have been incomplete.
//!
//! A row also has its agent's sequence number. An agent whose journal is below it has lost charges, and
//! neither charges nor confirms anything until it has exchanged with every sibling.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{
    MAX_AGENT_COUNT,
    ids::ShardId,
    sibling_register::{
        KeyFilter,
        SiblingMode::{self, Attached, Detached, Fenced},
        SiblingRegister, SiblingRow, SiblingWrite,
    },
};

use crate::budget::{Bucket, BudgetKeys, Level, Limits, Payment};

type Modes = [SiblingMode; MAX_AGENT_COUNT as usize];

/// A durable charge whose contribution must wait for [`Release::Granted`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Ticket {
    /// Identify the budget.
    pub keys: BudgetKeys,
    pub(crate) sequence: u64,
    pub(crate) payment: Payment,
}

/// The decision on a [`Ticket`]. A later wait needs more of the shards than an earlier one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Release {
    /// The contribution may leave.
    Granted,
    /// A sibling has taken the last unit first, or may have under a fence.
    Exhausted,
    /// A responsive sibling has yet to confirm the charge.
    AwaitsSibling,
    /// A sibling is unresponsive, and no shard has let this agent detach from it yet.
    AwaitsDetachment,
    /// The agent is detached and beyond its share, so it needs a confirmation or a fence.
    AwaitsFence {
        /// Whether an unused budget has a unit in the share.
        has_share: bool,
    },
}

struct Link {
    /// The sibling has every charge up to this sequence number.
    confirmed_sequence: Option<u64>,
    /// No charge with a higher sequence number was released without this sibling.
    unconfirmed_sequence: u64,
    /// No charge with a higher sequence number was released under a fence.
    fenced_sequence: u64,
    is_responsive: bool,
    /// Raised only when a charge needs it, since a detached agent that crashes cannot be fenced.
    requested_mode: SiblingMode,
    /// Whether the sibling itself had to catch up, in any exchange since this agent's start.
    was_catching_up: bool,
    /// Whether its last message said so.
    is_catching_up: bool,
    has_exchanged: bool,
    /// Whether this agent has ever read a row of the sibling. It attaches to no other, so no other can fence it.
    is_row_expected: bool,
}

struct ShardState {
    /// As last read.
    register: SiblingRegister,
    /// The modes that this shard lets the agent rely on.
    granted_modes: Modes,
    /// The keys of the write that granted them.
    granted_keys: KeyFilter,
    /// The write in progress, and the modes that it grants.
    pending_write: Option<(SiblingWrite, Modes)>,
    /// The highest sequence number that this agent's row can have, even after a write without an answer.
    max_row_sequence: u64,
}

pub struct Siblings {
    agent_index: u8,
    /// The journal's sequence number at this start.
    restored_sequence: u64,
    /// Whether a shard or all siblings have had the chance to show that the journal is outdated.
    is_verified: bool,
    /// Charges up to this sequence number count in every decision.
    priority_sequence: u64,
    links: BTreeMap<u8, Link>,
    /// The keys that have needed a fence, since no link requested one.
    requested_keys: KeyFilter,
    /// `None` until the shard has answered.
    shards: BTreeMap<ShardId, Option<ShardState>>,
    /// The shards whose last request has failed.
    failed_shards: BTreeSet<ShardId>,
    retired_shards: BTreeSet<ShardId>,
}

fn get_mode(register: &SiblingRegister, agent_index: u8, sibling_index: u8) -> Option<SiblingMode> {
    (register.rows.get(&agent_index)).map(|row| row.modes[usize::from(sibling_index)])
}

/// Returns the keys for which the agent with `agent_index` has fenced the one with `sibling_index`.
fn get_fenced_keys(
    register: &SiblingRegister,
    agent_index: u8,
    sibling_index: u8,
) -> Option<&KeyFilter> {
    let row = register.rows.get(&agent_index)?;
    (row.modes[usize::from(sibling_index)] == Fenced).then_some(&row.fenced_keys)
}

/// Which of an agent's lost charges its siblings can lack too.
pub enum Loss {
    Nothing,
    /// Those within its share, and any for these keys.
    Share(KeyFilter),
    Everything,
}

impl Siblings {
    pub fn new(limits: Limits, restored_sequence: u64) -> Self {
        Self {
            agent_index: limits.agent_index,
            restored_sequence,
            is_verified: limits.agent_count == 1,
            priority_sequence: 0,
            links: BTreeMap::new(),
            requested_keys: KeyFilter::default(),
            shards: BTreeMap::new(),
            failed_shards: BTreeSet::new(),
            retired_shards: BTreeSet::new(),
        }
    }

    /// Adds the missing siblings of `limits`. Each may lack any charge up to `sequence`.
    pub fn add_siblings(&mut self, limits: Limits, sequence: u64) {
        for index in limits.list_siblings() {
            self.links.entry(index).or_insert(Link {
                confirmed_sequence: None,
                unconfirmed_sequence: sequence,
                fenced_sequence: sequence,
                is_responsive: true,
                requested_mode: Attached,
                was_catching_up: false,
                is_catching_up: false,
                has_exchanged: false,
                is_row_expected: false,
            });
        }
    }

    /// Records that the journal has caught up at `sequence`. How it released its former charges is unknown.
    pub fn record_catch_up(&mut self, sequence: u64) {
        for link in self.links.values_mut() {
            (link.unconfirmed_sequence, link.fenced_sequence) = (sequence, sequence);
        }
    }

    /// Records that the sibling with `index` has had a row, so that a shard's restore explains the absence of its row.
    pub fn expect_row(&mut self, index: u8) {
        if let Some(link) = self.links.get_mut(&index) {
            link.is_row_expected = true;
        }
    }

    /// Returns whether `index` is that of a sibling of which this agent has never read a row.
    pub fn is_awaiting_first_row(&self, index: u8) -> bool {
        (self.links.get(&index)).is_some_and(|link| !link.is_row_expected)
    }

    /// Returns whether no shard has the row of a sibling that has had one. That row can have fenced every key.
    fn has_lost_row(&self, index: u8) -> bool {
        (self.links.get(&index)).is_some_and(|link| link.is_row_expected)
            && self.has_read_all_shards()
            && (self.list_registers()).all(|register| !register.rows.contains_key(&index))
    }

    pub fn add_shard(&mut self, shard: ShardId) {
        if !self.is_retired(shard) {
            self.shards.entry(shard).or_default();
        }
    }

    pub fn is_retired(&self, shard: ShardId) -> bool {
        self.retired_shards.contains(&shard)
    }

    fn retire_shard(&mut self, shard: ShardId) {
        self.failed_shards.remove(&shard);
        if self.retired_shards.insert(shard) && self.shards.remove(&shard).is_some() {
            for state in self.shards.values_mut().flatten() {
                (state.granted_modes, state.pending_write) = ([Attached; _], None);
            }
        }
    }

    pub fn is_verified(&self) -> bool {
        self.is_verified
    }

    /// Returns the highest sequence number of a charge that may have been released unconfirmed.
    pub fn get_unconfirmed_sequence(&self) -> u64 {
        (self
            .links
            .values()
            .map(|link| link.unconfirmed_sequence)
            .max())
        .unwrap_or(0)
    }

    /// Records what any message of the sibling with `index` says about it.
    pub fn record_message(&mut self, index: u8, unconfirmed_sequence: u64, is_catching_up: bool) {
        self.priority_sequence = self.priority_sequence.max(unconfirmed_sequence);
        if let Some(link) = self.links.get_mut(&index) {
            link.was_catching_up |= is_catching_up;
            link.is_catching_up = is_catching_up;
        }
    }

    /// Records a complete exchange, which began at `sent_sequence` and has ended at `sequence`.
    pub fn record_confirmation(&mut self, index: u8, sent_sequence: u64, sequence: u64) {
        if let Some(link) = self.links.get_mut(&index) {
            // An outdated journal gives its charges timestamps below those of released ones.
            if link.confirmed_sequence.is_none() {
                self.priority_sequence = self.priority_sequence.max(sequence);
            }
            link.has_exchanged = true;
            // Until it has caught up, a sibling may lack charges that it has released itself.
            if !link.is_catching_up {
                link.confirmed_sequence = link.confirmed_sequence.max(Some(sent_sequence));
            }
        }
        self.is_verified |= self.has_exchanged_with_all();
    }

    /// Records whether the sibling with `index` confirms charges in time. Returns whether that is a change.
    pub fn set_responsive(&mut self, index: u8, is_responsive: bool) -> bool {
        let Some(link) = self.links.get_mut(&index) else {
            return false;
        };
        let is_responsive = is_responsive && !link.is_catching_up;
        if is_responsive {
            link.requested_mode = Attached;
        }
        let was_responsive = std::mem::replace(&mut link.is_responsive, is_responsive);
        if (self.links.values()).all(|link| link.requested_mode != Fenced) {
            self.requested_keys = KeyFilter::default();
        }
        was_responsive != is_responsive
    }

    pub fn has_exchanged_with_all(&self) -> bool {
        (self.links.values()).all(|link| link.has_exchanged)
    }

    fn list_registers(&self) -> impl Iterator<Item = &SiblingRegister> {
        self.shards.values().flatten().map(|shard| &shard.register)
    }

    /// Returns the keys of this agent's fences in any shard.
    fn collect_own_fenced_keys(&self) -> KeyFilter {
        let mut keys = KeyFilter::default();
        let rows =
            (self.list_registers()).filter_map(|register| register.rows.get(&self.agent_index));
        rows.for_each(|row| keys.add_filter(&row.fenced_keys));
        keys
    }

    /// Bounds the charges that this agent released before its start and no sibling has. Returns `None`
    /// until every shard has answered. The agent writes no row while it catches up.
    pub fn bound_loss(&self) -> Option<Loss> {
        if self.links.is_empty() {
            return Some(Loss::Everything);
        }
        let is_attached = |&index: &u8| {
            (self.list_registers())
                .all(|register| get_mode(register, self.agent_index, index) == Some(Attached))
        };
        let keys = self.collect_own_fenced_keys();
        // This journal can have had the only copy of the charges of a sibling that had to catch up too.
        let loss = if self.links.values().any(|link| link.was_catching_up) {
            Loss::Everything
        } else if self.links.keys().any(is_attached) {
            Loss::Nothing
        } else if keys.is_saturated() {
            Loss::Everything
        } else {
            Loss::Share(keys)
        };
        self.has_read_all_shards().then_some(loss)
    }

    /// Returns whether no shard has a row of this agent.
    pub fn is_first_start(&self) -> bool {
        self.has_read_all_shards()
            && (self.list_registers())
                .all(|register| !register.rows.contains_key(&self.agent_index))
    }

    pub fn has_unresponsive_sibling(&self) -> bool {
        self.links.values().any(|link| !link.is_responsive)
    }

    /// Returns false if there is no sibling.
    pub fn are_all_responsive(&self) -> bool {
        let is_responsive = |link: &Link| link.is_responsive || link.is_catching_up;
        !self.links.is_empty() && self.links.values().all(is_responsive)
    }

    /// Returns whether each shard has answered or failed.
    pub fn has_tried_all_shards(&self) -> bool {
        !self.shards.is_empty()
            && (self.shards.iter())
                .all(|(shard, state)| state.is_some() || self.failed_shards.contains(shard))
    }

    pub fn has_read_all_shards(&self) -> bool {
        !self.shards.is_empty() && self.shards.values().all(Option::is_some)
    }

    /// Returns `None` if the agent has detached from the sibling with `index`, which has fenced it for `keys`.
    fn get_granted_mode(&self, index: u8, keys: &BudgetKeys) -> Option<SiblingMode> {
        let get_mode = |shard: &ShardState| match shard.granted_modes[usize::from(index)] {
            Attached => Some(Attached),
            Fenced if keys.is_in_fence(&shard.granted_keys) => Some(Fenced),
            _ => get_fenced_keys(&shard.register, index, self.agent_index)
                .is_none_or(|filter| !keys.is_fenced_by(filter))
                .then_some(Detached),
        };
        let modes = Vec::from_iter(
            (self.shards.values()).map(|shard| shard.as_ref().map_or(Some(Attached), get_mode)),
        );
        match (modes.iter().min(), modes.iter().max()) {
            (Some(Some(Fenced)), _) => Some(Fenced),
            (_, Some(Some(Detached | Fenced))) => Some(Detached),
            (Some(None), _) => None,
            _ => Some(Attached),
        }
    }

    /// Returns whether `register` lacks both this agent's row and a fence against it that another shard has, as a
    /// backup from before this agent does.
    fn may_have_lost_fence(&self, register: &SiblingRegister) -> bool {
        let has_lost_fence = |&index: &u8| {
            get_mode(register, index, self.agent_index).is_some_and(|mode| mode != Fenced)
                && (self.list_registers())
                    .any(|other| get_mode(other, index, self.agent_index) == Some(Fenced))
        };
        !register.rows.contains_key(&self.agent_index) && self.links.keys().any(has_lost_fence)
    }

    /// Returns whether, in every shard that has answered, the sibling with `index` has fenced this agent for
    /// keys that `is_selected` accepts. A shard that lacks that sibling's row, or may have lost a fence, grants
    /// nothing, so it does not count.
    fn has_fenced(&self, index: u8, is_selected: impl Fn(&KeyFilter) -> bool) -> bool {
        let filters = (self.list_registers())
            .filter(|register| {
                register.rows.contains_key(&index) && !self.may_have_lost_fence(register)
            })
            .map(|register| get_fenced_keys(register, index, self.agent_index));
        filters.map(|keys| keys.is_some_and(&is_selected)).min() == Some(true)
    }

    /// Returns whether an unresponsive sibling may have exhausted the budget of `keys`.
    pub fn is_key_fenced(&self, keys: &BudgetKeys) -> bool {
        (self.links.iter()).any(|(&index, link)| {
            !link.is_responsive && self.has_fenced(index, |filter| keys.is_fenced_by(filter))
        })
    }

    /// Returns a sibling that has fenced this agent for all keys. One that confirms charges counts only
    /// with `includes_responsive`.
    pub fn find_fencing_sibling(&self, includes_responsive: bool) -> Option<u8> {
        let has_fenced =
            |index| self.has_fenced(index, KeyFilter::is_saturated) || self.has_lost_row(index);
        let is_unresponsive =
            |link: &Link| !link.is_responsive || link.confirmed_sequence.is_none();
        (self.links.iter()).find_map(|(&index, link)| {
            ((includes_responsive || is_unresponsive(link)) && has_fenced(index)).then_some(index)
        })
    }

    /// Returns whether this agent and each sibling are attached to each other, as far as it has read.
    pub fn is_attached(&self) -> bool {
        let pairs = (self.links.keys())
            .flat_map(|&index| [(self.agent_index, index), (index, self.agent_index)]);
        (self.list_registers()).all(|register| {
            pairs
                .clone()
                .all(|(from, to)| get_mode(register, from, to) == Some(Attached))
        })
    }

    /// Decides on `ticket`, whose budget is `bucket`. `floor` has the budget time. `lost_count` is the part
    /// of this agent's share that its lost records take.
    pub fn decide_release(
        &mut self,
        ticket: &Ticket,
        bucket: &Bucket,
        floor: Level,
        lost_count: f64,
        limits: Limits,
    ) -> Release {
        // An older charge of this agent pays for a retry, so its `sequence` gives it no priority.
        let is_retry = ticket.payment.sequence != ticket.sequence;
        let last_sequence = if is_retry { u64::MAX } else { ticket.sequence };
        let priority_sequence = self.priority_sequence.max(self.get_unconfirmed_sequence());
        let last_id = (last_sequence, self.agent_index).max((priority_sequence, u8::MAX));
        let query_count = bucket.count_selected(floor.time, limits, |charge| {
            (charge.sequence, charge.origin) <= last_id
                // The excess of a later attempt takes no unit from an older charge.
                && !(charge.floor.time >= ticket.payment.charged_at
                    && bucket.has_earlier_attempt(charge))
        });
        // The exchange may have brought a sibling's floor. A retry's older charge need not have been released.
        let min_count = floor.query_count + ticket.payment.cost.count_units();
        // It may also have brought the same attempt under another recovery ID.
        let may_exceed_capacity = ticket.payment.may_exceed_capacity
            && (bucket.charges.iter())
                .find(|charge| {
                    (charge.origin, charge.sequence) == (self.agent_index, ticket.payment.sequence)
                })
                .is_none_or(|charge| bucket.has_earlier_attempt(charge));
        if !limits.get_capacity().can_hold(query_count.max(min_count)) && !may_exceed_capacity {
            return Release::Exhausted;
        }
        let links =
            (self.links.iter()).filter(|(_, link)| link.confirmed_sequence < Some(ticket.sequence));
        // While the sibling is responsive, a remaining grant is not used, so that it can be returned.
        let modes = links.map(|(&index, link)| match link.requested_mode {
            Attached => Some((index, Attached)),
            _ => Some((index, self.get_granted_mode(index, &ticket.keys)?)),
        });
        let Some(unconfirmed) = modes.collect::<Option<Vec<_>>>() else {
            return Release::Exhausted;
        };
        let release = match unconfirmed.iter().map(|&(_, mode)| mode).min() {
            Some(Attached) => {
                let mut release = Release::AwaitsSibling;
                for link in self.links.values_mut().filter(|link| !link.is_responsive) {
                    (link.requested_mode, release) =
                        (link.requested_mode.max(Detached), Release::AwaitsDetachment);
                }
                return release;
            }
            Some(Detached) if !bucket.is_within_share(last_id.0, floor.time, limits) => {
                ticket.keys.add_to_fence(&mut self.requested_keys);
                Release::AwaitsFence {
                    has_share: (limits.compute_share(self.agent_index))
                        .can_hold(lost_count + ticket.payment.cost.count_units()),
                }
            }
            _ => Release::Granted,
        };
        for (index, mode) in unconfirmed {
            let link = self
                .links
                .get_mut(&index)
                .expect("the index is that of a link");
            match release {
                Release::Granted => {
                    link.unconfirmed_sequence = link.unconfirmed_sequence.max(ticket.sequence);
                    if mode == Fenced {
                        link.fenced_sequence = link.unconfirmed_sequence;
                    }
                }
                _ => link.requested_mode = Fenced,
            }
        }
        release
    }

    /// Returns the mode for the sibling with `index` to write to `register`, and the mode that this grants.
    fn plan_mode(&self, register: &SiblingRegister, index: u8) -> (SiblingMode, SiblingMode) {
        // An added shard starts with the strictest mode of the others.
        let own_modes =
            (self.list_registers()).filter_map(|other| get_mode(other, self.agent_index, index));
        let mut current =
            (get_mode(register, self.agent_index, index).or(own_modes.max())).unwrap_or(Detached);
        let Some(link) = self.links.get(&index) else {
            return (current, Attached);
        };
        let has_row_elsewhere =
            (self.list_registers()).any(|other| other.rows.contains_key(&index));
        let sibling_mode = get_mode(register, index, self.agent_index);
        let mut requested = link.requested_mode;
        let is_sibling_detached = (self.list_registers())
            .any(|other| get_mode(other, index, self.agent_index) > Some(Attached));
        // A fence in only some shards would deny the sibling its share, and give this agent nothing.
        if is_sibling_detached || !self.failed_shards.is_empty() {
            if link.confirmed_sequence >= Some(link.fenced_sequence) {
                current = current.min(Detached);
            }
            requested = requested.min(current.max(Detached));
        }
        let granted = match (sibling_mode, requested) {
            (Some(Attached), requested) => requested,
            // A detachment without any key would only end the sibling's fence.
            (Some(Fenced), _) if register.rows[&index].fenced_keys.is_saturated() => Attached,
            (Some(Detached | Fenced), requested) => requested.min(Detached),
            // The sibling may not know this shard, and may have fenced this agent in the others.
            (None, _) if has_row_elsewhere || !self.has_read_all_shards() => Attached,
            (None, _) if self.has_lost_row(index) => Attached,
            // The sibling has never run, but an earlier release may have used its share.
            (None, requested) => requested.min(Detached),
        };
        let can_attach = link.requested_mode == Attached
            && sibling_mode.is_some()
            && link.confirmed_sequence >= Some(link.unconfirmed_sequence);
        (
            if can_attach {
                Attached
            } else {
                current.max(granted)
            },
            granted,
        )
    }

    /// Returns the write that `shard` needs, if any. `sequence` is durable, and is written by itself only
    /// with `records_sequence`. The caller has one request in progress for each shard.
    pub fn plan_write(
        &mut self,
        shard: ShardId,
        sequence: u64,
        records_sequence: bool,
    ) -> Option<SiblingWrite> {
        let register = &self.shards.get(&shard)?.as_ref()?.register;
        let current = register.rows.get(&self.agent_index).cloned();
        if current.is_none() && (!self.has_read_all_shards() || self.may_have_lost_fence(register))
        {
            return None;
        }
        let plans: [_; MAX_AGENT_COUNT as usize] =
            std::array::from_fn(|index| self.plan_mode(register, index as u8));
        let (modes, granted_modes) = (plans.map(|plan| plan.0), plans.map(|plan| plan.1));
        let mut fenced_keys = KeyFilter::default();
        if modes.contains(&Fenced) {
            fenced_keys = self.collect_own_fenced_keys();
        }
        // A key that is not granted would only take the sibling's share of it.
        if granted_modes.contains(&Fenced) && self.failed_shards.is_empty() {
            fenced_keys.add_filter(&self.requested_keys);
        }
        let write = SiblingWrite {
            expected_version: register.version,
            row: SiblingRow {
                sequence,
                modes,
                fenced_keys,
            },
        };
        let state = self.shards.get_mut(&shard)?.as_mut()?;
        // A grant ends before its return is sent, since that can be applied without an answer. For the
        // same reason a new grant always needs a write, which makes any delayed one outdated.
        state.granted_modes =
            std::array::from_fn(|index| state.granted_modes[index].min(granted_modes[index]));
        let is_needed = state.granted_modes != granted_modes
            || (granted_modes.contains(&Fenced) && state.granted_keys != write.row.fenced_keys)
            || current.is_none_or(|row| {
                row.modes != modes || (records_sequence && row.sequence != sequence)
            });
        if is_needed {
            state.max_row_sequence = state.max_row_sequence.max(sequence);
        }
        state.pending_write = is_needed.then(|| (write.clone(), granted_modes));
        is_needed.then_some(write)
    }

    pub fn record_shard_failure(&mut self, shard: ShardId) {
        if !self.is_retired(shard) {
            self.failed_shards.insert(shard);
        }
    }

    /// Records the `register` that `shard` had after the last planned write. Returns whether it shows
    /// that the journal is outdated.
    pub fn record_register(&mut self, shard: ShardId, register: SiblingRegister) -> bool {
        if self.is_retired(shard) {
            return false;
        }
        (register.rows.keys()).for_each(|&index| self.expect_row(index));
        // An heir has imported the rows that this agent has written to the retired shards since its start.
        let known_sequence = (register.retired_shards.iter())
            .filter_map(|retired| Some(self.shards.get(retired)?.as_ref()?.max_row_sequence))
            .fold(self.restored_sequence, u64::max);
        (register.retired_shards.iter()).for_each(|&retired| self.retire_shard(retired));
        let (previous, row) = (
            self.shards.remove(&shard).flatten(),
            register.rows.get(&self.agent_index),
        );
        let max_row_sequence = row.map_or(0, |row| row.sequence);
        let is_outdated = previous.is_none() && max_row_sequence > known_sequence;
        let mut granted_modes = [Attached; MAX_AGENT_COUNT as usize];
        let mut granted_keys = KeyFilter::default();
        if let Some(mut previous) = previous {
            if let Some((write, modes)) = previous.pending_write {
                let keys = write.row.fenced_keys.clone();
                previous.register.apply_write(self.agent_index, write);
                if previous.register == register {
                    (previous.granted_modes, previous.granted_keys) = (modes, keys);
                }
            }
            // A restored shard can have lost the row.
            if let Some(row) = row {
                granted_modes = std::array::from_fn(|index| {
                    previous.granted_modes[index].min(row.modes[index])
                });
                if previous.granted_keys == row.fenced_keys {
                    granted_keys = previous.granted_keys;
                }
            }
        }
        self.is_verified = true;
        self.failed_shards.remove(&shard);
        self.shards.insert(
            shard,
            Some(ShardState {
                register,
                granted_modes,
                granted_keys,
                pending_write: None,
                max_row_sequence,
            }),
        );
        is_outdated
    }
}
