//! Whether this agent has all of its bank's claims, and which siblings a claim can skip. No I/O and no clock.
//!
//! - An agent **joins** by writing a new epoch to **every** shard, and then reading all their entries.
//! - An agent is **fenced** once **every** shard refuses the votes of its epoch.
//! - A claim **covers** an epoch if that agent has it on disk or is fenced. Its shard admits it only while it
//!   covers each agent's newest epoch there.
//!
//! # Why no admitted vote lacks an admitted claim
//!
//! Take a vote of epoch `e` that is read after the claim's check was submitted. If the claim covers `e`, the
//! agent has it, or the vote is refused. Otherwise the claim's shard admitted it before the join wrote `e`
//! there, so the join has read it. No step depends on a timeout, and a restart with the same file needs no join.
//!
//! "Every shard" is the set in the register. An agent uses an added shard only once a shard of its join has
//! that addition and no fence. So a concurrent fence or join either sees the addition, or is seen. A shard leaves
//! the set in the log entry that gives another shard its table.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{
    hold_table::{AgentEpochs, HoldPage, HoldRegister, ShardHistory},
    ids::ShardId,
};
use serde::{Deserialize, Serialize};

/// A completed join. It is stored with the claims.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    epoch: u64,
    /// Where the agent may vote and store claims.
    histories: BTreeSet<ShardHistory>,
}

/// The newest page that ended a read of a shard.
struct Answer {
    recovery_id: u64,
    register: HoldRegister,
    request_number: u64,
    /// Whether its request raised this agent's sequence number, of which one write in each interval is immediate.
    has_raised_sequence: bool,
}

#[derive(Default)]
struct Shard {
    answer: Option<Answer>,
    is_silent: bool,
    /// A request with at least this number is needed.
    min_request_number: u64,
}

pub struct Membership {
    agent_index: u8,
    join: Option<Join>,
    /// The epoch of the join in progress.
    next_epoch: Option<u64>,
    /// The merge of the shards' registers.
    known: HoldRegister,
    /// The fences and the epoch that this agent writes.
    proposed: HoldRegister,
    /// For a sibling's index, the epoch to fence once all shards have answered a request with at least this number.
    requested_fences: BTreeMap<u8, (u64, u64)>,
    shards: BTreeMap<ShardId, Shard>,
    request_count: u64,
    /// The sequence number of the file.
    sequence: u64,
    /// Whether each shard that runs has had the chance to show that the file is an outdated copy.
    is_verified: bool,
    late_agent_mask: u8,
}

impl Membership {
    /// Starts with the `join` and the `sequence` of the file.
    pub fn new(agent_index: u8, join: Option<Join>, sequence: u64) -> Self {
        let histories = join.iter().flat_map(|join| &join.histories);
        Self {
            agent_index,
            shards: histories.map(|&(id, _)| (id, Shard::default())).collect(),
            join,
            next_epoch: None,
            known: HoldRegister::default(),
            proposed: HoldRegister::default(),
            requested_fences: BTreeMap::new(),
            request_count: 0,
            sequence,
            is_verified: false,
            late_agent_mask: 0,
        }
    }

    pub fn add_shard(&mut self, id: ShardId) {
        if !self.is_retired(id) {
            self.shards.entry(id).or_default();
        }
    }

    pub fn is_retired(&self, id: ShardId) -> bool {
        self.known.retired_shards.contains(&id)
    }

    pub fn list_shards(&self) -> impl Iterator<Item = ShardId> {
        self.shards.keys().copied()
    }

    pub fn list_silent_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.shards.iter()).filter_map(|(&id, shard)| shard.is_silent.then_some(id))
    }

    /// Iterates over the shards of the join. Every fence and every later join reaches them.
    pub fn list_joined_shards(&self) -> impl Iterator<Item = ShardId> {
        (self.list_shards()).filter(|&id| self.join.as_ref().is_some_and(|join| join.has_shard(id)))
    }

    fn get_answer(&self, id: ShardId) -> Option<&Answer> {
        self.shards.get(&id)?.answer.as_ref()
    }

    pub fn get_recovery_id(&self, id: ShardId) -> Option<u64> {
        Some(self.get_answer(id)?.recovery_id)
    }

    pub fn get_join(&self) -> Option<&Join> {
        self.join.as_ref()
    }

    /// Returns the agent's epoch, unless it is known to be fenced or may lack claims.
    pub fn get_epoch(&self) -> Option<u64> {
        let epoch = self.join.as_ref()?.epoch;
        (self.is_verified && self.known.admits_vote(self.agent_index, epoch)).then_some(epoch)
    }

    pub fn has_joined(&self, history: ShardHistory) -> bool {
        (self.join.as_ref()).is_some_and(|join| join.histories.contains(&history))
    }

    /// Returns the sequence number for a write of claims. It rises only while the file has all of them.
    pub fn find_next_sequence(&self) -> Option<u64> {
        let known = self.known.agents[usize::from(self.agent_index)];
        (self.get_epoch()).map(|_| self.sequence.max(known.sequence) + 1)
    }

    pub fn get_sequence(&self) -> u64 {
        self.sequence
    }

    pub fn record_durable_sequence(&mut self, sequence: u64) {
        self.sequence = sequence;
    }

    /// Returns what each shard must have, apart from this agent's sequence number.
    fn build_register(&self) -> HoldRegister {
        let mut register = self.known.clone();
        register.merge_register(&self.proposed);
        (register.agents.iter_mut()).for_each(|agent| agent.sequence = 0);
        let histories = (self.list_shards()).filter_map(|id| Some((id, self.get_recovery_id(id)?)));
        register.histories.extend(histories);
        if let Some(join) = self.join.as_ref().filter(|_| self.is_verified) {
            let own = &mut register.agents[usize::from(self.agent_index)];
            own.epoch = own.epoch.max(join.epoch);
            register.histories.extend(&join.histories);
        }
        register
    }

    fn get_own_sequence(&self, register: &HoldRegister) -> u64 {
        register.agents[usize::from(self.agent_index)].sequence
    }

    /// Returns the number and the register of the next request to a shard.
    pub fn start_request(&mut self) -> (u64, HoldRegister) {
        self.request_count += 1;
        let mut register = self.build_register();
        if self.get_epoch().is_some() {
            register.agents[usize::from(self.agent_index)].sequence = self.sequence;
        }
        (self.request_count, register)
    }

    /// Makes shard `id` need another request. Returns a number for [`Self::has_answered`].
    pub fn request_read(&mut self, id: ShardId) -> u64 {
        let number = self.request_count + 1;
        self.add_shard(id);
        (self.shards.entry(id)).and_modify(|shard| shard.min_request_number = number);
        number
    }

    pub fn has_answered(&self, id: ShardId, request_number: u64) -> bool {
        (self.get_answer(id)).is_some_and(|answer| answer.request_number >= request_number)
    }

    /// Returns whether shard `id` must be asked before its next periodic request.
    pub fn needs_request(&self, id: ShardId) -> bool {
        let Some(shard) = self.shards.get(&id) else {
            return true;
        };
        shard.answer.as_ref().is_none_or(|answer| {
            let has_new_sequence = self.get_epoch().is_some()
                && self.get_own_sequence(&answer.register) < self.sequence;
            answer.request_number < shard.min_request_number
                || !answer.register.includes_register(&self.build_register())
                || (has_new_sequence && !answer.has_raised_sequence)
        })
    }

    /// Records the `register` of any response.
    pub fn record_register(&mut self, register: &HoldRegister) {
        let own = register.agents[usize::from(self.agent_index)];
        let is_outdated = |join: &mut Join| own.epoch > join.epoch || own.sequence > self.sequence;
        if !self.is_verified && self.join.take_if(is_outdated).is_some() {
            tracing::warn!("the file of the holds is older than a shard's register shows");
        }
        self.known.merge_register(register);
        (register.histories.iter()).for_each(|&(id, _)| self.add_shard(id));
        (self.shards).retain(|id, _| !register.retired_shards.contains(id));
        if self.list_joined_shards().next().is_none() {
            self.join = None;
        }
        (self.next_epoch).take_if(|epoch| *epoch < own.min_epoch);
    }

    /// Records the response of shard `id` to the request with `request_number`, once its entries are merged.
    pub fn record_page(&mut self, id: ShardId, request_number: u64, page: &HoldPage) {
        self.record_register(&page.register);
        self.late_agent_mask = page.late_agent_mask;
        let has_raised_sequence = self.get_answer(id).is_some_and(|answer| {
            self.get_own_sequence(&answer.register) < self.get_own_sequence(&page.register)
        });
        let Some(shard) = self.shards.get_mut(&id) else {
            return;
        };
        shard.is_silent = false;
        if page.is_last {
            shard.answer = Some(Answer {
                recovery_id: page.cursor.recovery_id,
                register: page.register.clone(),
                request_number,
                has_raised_sequence,
            });
        }
        self.apply_answers();
    }

    pub fn record_silence(&mut self, id: ShardId) {
        (self.shards.entry(id)).and_modify(|shard| shard.is_silent = true);
        self.requested_fences.clear();
        self.apply_answers();
    }

    /// Returns whether every shard has the whole set of shards, and a register that `is_accepted` accepts.
    fn have_all_shards(&self, is_accepted: impl Fn(&HoldRegister) -> bool) -> bool {
        self.shards.iter().all(|(&id, shard)| {
            shard.answer.as_ref().is_some_and(|answer| {
                answer.register.histories == self.known.histories
                    && answer.register.retired_shards == self.known.retired_shards
                    && (self.known.histories).contains(&(id, answer.recovery_id))
                    && is_accepted(&answer.register)
            })
        })
    }

    fn apply_answers(&mut self) {
        let (own_index, mut shards) = (usize::from(self.agent_index), self.shards.values());
        let is_informed = |id| self.join.as_ref().is_none_or(|join| join.has_shard(id));
        let has_evidence =
            (self.list_shards()).any(|id| is_informed(id) && self.get_answer(id).is_some());
        self.is_verified |=
            has_evidence && shards.all(|shard| shard.answer.is_some() || shard.is_silent);
        if let Some(epoch) = self.next_epoch
            && self.have_all_shards(|register| register.agents[own_index].epoch >= epoch)
        {
            tracing::info!(epoch, "this agent has all of the bank's holds");
            let histories = self.known.histories.clone();
            (self.join, self.next_epoch) = (Some(Join { epoch, histories }), None);
        }
        let added = Vec::from_iter(self.list_shards().filter_map(|id| self.find_addition(id)));
        if let Some(join) = &mut self.join {
            join.histories.extend(added);
        }
        for (index, (epoch, number)) in std::mem::take(&mut self.requested_fences) {
            if self.list_shards().all(|id| self.has_answered(id, number)) {
                tracing::warn!(index, "fencing a sibling that has not stored a hold");
                let min_epoch = &mut self.proposed.agents[usize::from(index)].min_epoch;
                *min_epoch = (epoch + 1).max(*min_epoch);
            } else {
                self.requested_fences.insert(index, (epoch, number));
            }
        }
    }

    /// Returns the history of shard `id`, if it is new or recovered and the join can be extended to it.
    fn find_addition(&self, id: ShardId) -> Option<ShardHistory> {
        let (epoch, join, answer) = (self.get_epoch()?, self.join.as_ref()?, self.get_answer(id)?);
        let history = (id, answer.recovery_id);
        let has_history = |answer: &Answer| answer.register.histories.contains(&history);
        let others = || self.list_joined_shards().filter(|&other| other != id);
        let has_witness = others().any(|other| self.get_answer(other).is_some_and(has_history));
        // After the loss of several shards, the first one to be recovered must not wait for the others.
        let is_first_recovered =
            join.has_shard(id) && others().all(|other| self.shards[&other].is_silent);
        (!join.histories.contains(&history)
            && has_history(answer)
            && answer.register.agents[usize::from(self.agent_index)].epoch >= epoch
            && (has_witness || is_first_recovered))
            .then_some(history)
    }

    /// Returns whether the agent needs a join, has none in progress, and reaches every shard.
    pub fn can_start_join(&self) -> bool {
        let is_answering = |shard: &Shard| shard.answer.is_some() && !shard.is_silent;
        self.is_verified
            && self.get_epoch().or(self.next_epoch).is_none()
            && self.shards.values().all(is_answering)
    }

    /// Returns whether the agent needs a join, which must wait for a silent shard.
    pub fn is_join_blocked(&self) -> bool {
        self.is_verified && self.get_epoch().is_none() && self.list_silent_shards().next().is_some()
    }

    pub fn start_join(&mut self) {
        if self.can_start_join() {
            let own = self.build_register().agents[usize::from(self.agent_index)];
            let epoch = own.min_epoch.max(own.epoch + 1);
            self.proposed.agents[usize::from(self.agent_index)].epoch = epoch;
            self.next_epoch = Some(epoch);
        }
    }

    pub fn is_fenced(&self, index: u8) -> bool {
        let agent = self.known.agents[usize::from(index)];
        agent.epoch < agent.min_epoch
    }

    /// Iterates over the indexes of the siblings that have ever joined.
    pub fn list_siblings(&self) -> impl Iterator<Item = u8> {
        ((0..).zip(self.known.agents))
            .filter(|&(index, agent)| index != self.agent_index && agent.epoch > 0)
            .map(|(index, _)| index)
    }

    /// Lists the running siblings that a fenced agent must reach before it joins, or they would fence it again.
    /// Of two agents that have fenced each other, the one with the lower index joins.
    pub fn list_preceding_siblings(&self) -> impl Iterator<Item = u8> {
        self.list_siblings().filter(|&index| {
            self.late_agent_mask >> index & 1 == 0
                && (index < self.agent_index || !self.is_fenced(index))
        })
    }

    /// Returns the epochs that a claim covers if it is sent to the siblings from now on.
    pub fn get_known_epochs(&self) -> AgentEpochs {
        self.known.agents.map(|agent| agent.epoch)
    }

    /// Returns whether every shard refuses the votes of the sibling with `index` up to `epoch`.
    pub fn has_fenced(&self, index: u8, epoch: u64) -> bool {
        !self.known.admits_vote(index, epoch)
            && self.have_all_shards(|register| !register.admits_vote(index, epoch))
    }

    /// Fences `epoch` of the sibling with `index`, once all shards have answered again. A fence in only some
    /// shards would stop the sibling, and gain nothing. Returns whether this is a new request.
    pub fn request_fence(&mut self, index: u8, epoch: u64) -> bool {
        let is_new = self.get_epoch().is_some()
            && self.list_silent_shards().next().is_none()
            && self.proposed.admits_vote(index, epoch)
            && !self.requested_fences.contains_key(&index);
        if is_new {
            let number = self.request_count + 1;
            (self.shards.values_mut()).for_each(|shard| shard.min_request_number = number);
            self.requested_fences.insert(index, (epoch, number));
        }
        is_new
    }
}

impl Join {
    fn has_shard(&self, id: ShardId) -> bool {
        (self.histories.range((id, 0)..=(id, u64::MAX)).next()).is_some()
    }
}
