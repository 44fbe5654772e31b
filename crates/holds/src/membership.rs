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
//! there, so the join has read it. No step depends on a timeout.
//!
//! # No single copy is trusted
//!
//! A file or a shard can return to an earlier state without a trace, so each is completed from the other copies.
//!
//! - Every start needs a join. While one shard is silent, the file's epoch is **resumed** instead: the agent writes
//!   the new epoch to all other shards, and reads them and its unfenced siblings. That suffices because each claim
//!   is in a second shard before its submission. Only if there is no third shard can a claim go without, while the
//!   second is silent. It is then on the disk of each unfenced agent.
//! - A recovered shard lacks claims and fences, and the heir of a shard that was given up lacks that one's claims.
//!   No join reads such a table until an agent that has every claim has **restored** it.
//!
//! "Every shard" is the set in the register. An agent uses an added shard only once a shard of its join has
//! that addition and no fence. So a concurrent fence or join either sees the addition, or is seen. A shard leaves
//! the set in the log entry that gives another shard its table.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{
    hold_table::{AgentEpochs, HoldPage, HoldRegister, ShardHistory},
    ids::ShardId,
    time::Timestamp,
};
use serde::{Deserialize, Serialize};

/// A completed join. It is stored with the claims.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Join {
    epoch: u64,
    /// Where the agent may vote and store claims.
    histories: BTreeSet<ShardHistory>,
    /// A retirement can unite a claim's two copies, so only a file that follows it can be resumed.
    retired_shards: BTreeSet<ShardId>,
}

/// The fences that every shard has had. They are stored with the claims, since a silent shard cannot repeat that.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CompleteFences {
    min_epochs: AgentEpochs,
    /// The register's histories at that time.
    histories: BTreeSet<ShardHistory>,
}

/// A history that began without all entries of its shard: after a recovery, or as an abandoned import.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct IncompleteHistory {
    pub origin: ShardHistory,
    /// Where its entries belong: `origin`, or the history of its heir.
    pub table: ShardHistory,
}

/// The newest page that ended a read of a shard.
struct Answer {
    recovery_id: u64,
    register: HoldRegister,
    request_number: u64,
    /// Those of the shard and of its imports.
    unrestored_histories: Vec<IncompleteHistory>,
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
    complete_fences: CompleteFences,
    /// The epoch of the join in progress.
    next_epoch: Option<u64>,
    /// The merge of the shards' registers.
    known: HoldRegister,
    /// What this agent adds to the register.
    proposed: HoldRegister,
    /// For a sibling's index, the epoch to fence once all shards have answered a request with at least this number.
    requested_fences: BTreeMap<u8, (u64, u64)>,
    shards: BTreeMap<ShardId, Shard>,
    request_count: u64,
    /// Whether this run of the agent has made or resumed `join`.
    is_verified: bool,
    /// Whether the last attempt to read the siblings' claims for a resumption has succeeded.
    has_sibling_claims: Option<bool>,
    late_agent_mask: u8,
}

impl Membership {
    /// Starts with the `join` and the `complete_fences` of the file.
    pub fn new(agent_index: u8, join: Option<Join>, complete_fences: CompleteFences) -> Self {
        let histories = join.iter().flat_map(|join| &join.histories);
        Self {
            agent_index,
            shards: histories.map(|&(id, _)| (id, Shard::default())).collect(),
            join,
            complete_fences,
            next_epoch: None,
            known: HoldRegister::default(),
            proposed: HoldRegister::default(),
            requested_fences: BTreeMap::new(),
            request_count: 0,
            is_verified: false,
            has_sibling_claims: None,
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

    /// Returns whether the shard of `history` is retired, and was recovered or given up after `history`.
    pub fn has_lost_history(&self, (id, recovery_id): ShardHistory) -> bool {
        let restored_histories = self.known.restored_histories.iter().copied();
        let unrestored_histories = self
            .list_unrestored_histories()
            .map(|history| history.origin);
        self.is_retired(id)
            && (restored_histories.chain(unrestored_histories))
                .any(|other| other.0 == id && other.1 != recovery_id)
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

    pub fn get_complete_fences(&self) -> &CompleteFences {
        &self.complete_fences
    }

    /// Returns a number that every join and every fence raises.
    pub fn get_generation(&self) -> u64 {
        (self.known.agents.iter()).fold(0, |sum, agent| {
            sum.saturating_add(agent.epoch)
                .saturating_add(agent.min_epoch)
        })
    }

    pub fn get_register(&self) -> &HoldRegister {
        &self.known
    }

    /// Returns whether a claim or a change may go to one shard alone while the others are silent.
    pub fn allows_single_copy(&self) -> bool {
        self.shards.len() <= 2
    }

    /// Returns the next shard after `id` that can store a copy of a claim now.
    pub fn find_copy_shard(&self, id: ShardId) -> Option<ShardId> {
        (self.list_joined_shards())
            .filter(|&other| other != id && !self.shards[&other].is_silent)
            .min_by_key(|other| other.0.wrapping_sub(id.0))
    }

    /// Iterates over the histories whose tables can lack claims.
    pub fn list_unrestored_histories(&self) -> impl Iterator<Item = IncompleteHistory> {
        (self.shards.values().flat_map(|shard| &shard.answer))
            .flat_map(|answer| answer.unrestored_histories.iter().copied())
    }

    pub fn record_restoration(&mut self, history: ShardHistory) {
        self.proposed.restored_histories.insert(history);
    }

    /// Returns the ledger time until which entries under a lost root secret are given up.
    pub fn get_accepted_loss_time(&self) -> Timestamp {
        (self.known.loss_accepted_at).max(self.proposed.loss_accepted_at)
    }

    pub fn accept_loss(&mut self, time: Timestamp) {
        self.proposed.loss_accepted_at = time.max(self.proposed.loss_accepted_at);
    }

    pub fn record_end_of_holds(&mut self, revision: u64) {
        self.proposed.no_holds_revision = revision.max(self.proposed.no_holds_revision);
    }

    pub fn get_latest_booking(&self) -> Timestamp {
        (self.known.latest_booking).max(self.proposed.latest_booking)
    }

    pub fn record_booking(&mut self, as_of: Timestamp) {
        self.proposed.latest_booking = as_of.max(self.proposed.latest_booking);
    }

    /// Returns what each shard must have.
    fn build_register(&self) -> HoldRegister {
        let mut register = self.known.clone();
        register.merge_register(&self.proposed);
        let histories = (self.list_shards()).filter_map(|id| Some((id, self.get_recovery_id(id)?)));
        register.histories.extend(histories);
        if let Some(join) = &self.join {
            let own = &mut register.agents[usize::from(self.agent_index)];
            own.epoch = own.epoch.max(join.epoch);
            register.histories.extend(&join.histories);
        }
        register
    }

    /// Returns the number and the register of the next request to a shard.
    pub fn start_request(&mut self) -> (u64, HoldRegister) {
        self.request_count += 1;
        (self.request_count, self.build_register())
    }

    /// Makes shard `id` need another request. Returns a number for [`Self::has_answered`].
    pub fn request_read(&mut self, id: ShardId) -> u64 {
        let number = self.request_count + 1;
        self.add_shard(id);
        (self.shards.entry(id)).and_modify(|shard| shard.min_request_number = number);
        number
    }

    /// Like [`Self::request_read`], for every shard.
    pub fn request_all_reads(&mut self) -> u64 {
        let number = self.request_count + 1;
        (self.shards.values_mut()).for_each(|shard| shard.min_request_number = number);
        number
    }

    pub fn have_all_answered(&self, request_number: u64) -> bool {
        (self.list_shards()).all(|id| self.has_answered(id, request_number))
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
            answer.request_number < shard.min_request_number
                || !answer.register.includes_register(&self.build_register())
        })
    }

    /// Records the `register` of any response.
    pub fn record_register(&mut self, register: &HoldRegister) {
        let own = register.agents[usize::from(self.agent_index)];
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
        let Some(shard) = self.shards.get_mut(&id) else {
            return;
        };
        shard.is_silent = false;
        if page.is_last {
            let table = (id, page.cursor.recovery_id);
            let unrestored_histories = (page.imported_histories.iter().chain([&table]))
                .filter(|origin| {
                    origin.1 != 0 && !page.register.restored_histories.contains(origin)
                })
                .map(|&origin| IncompleteHistory { origin, table })
                .collect();
            shard.answer = Some(Answer {
                recovery_id: page.cursor.recovery_id,
                register: page.register.clone(),
                request_number,
                unrestored_histories,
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
        if let Some(epoch) = self.next_epoch {
            let own_index = usize::from(self.agent_index);
            let has_epoch = |register: &HoldRegister| register.agents[own_index].epoch >= epoch;
            let is_done = |shard: &Shard| {
                shard.is_silent || (shard.answer.iter()).any(|answer| has_epoch(&answer.register))
            };
            if self.have_all_shards(has_epoch) && self.list_unrestored_histories().next().is_none()
            {
                tracing::info!(epoch, "this agent has all of the bank's holds");
                self.join = Some(Join {
                    epoch,
                    histories: self.known.histories.clone(),
                    retired_shards: BTreeSet::new(),
                });
                (self.next_epoch, self.is_verified) = (None, true);
            } else if self.can_resume() && self.has_sibling_claims == Some(true) {
                self.is_verified = self.shards.values().all(is_done);
            }
        }
        if self.have_all_shards(|_| true) {
            let answers = || self.shards.values().flat_map(|shard| &shard.answer);
            let find_min_epoch = |index: usize| {
                answers()
                    .map(|answer| answer.register.agents[index].min_epoch)
                    .min()
            };
            self.complete_fences = CompleteFences {
                min_epochs: std::array::from_fn(|index| find_min_epoch(index).unwrap_or(0)),
                histories: self.known.histories.clone(),
            };
        }
        let added = Vec::from_iter(self.list_shards().filter_map(|id| self.find_addition(id)));
        if let Some(join) = self.join.as_mut().filter(|_| self.is_verified) {
            join.histories.extend(added);
            join.retired_shards.extend(&self.known.retired_shards);
        }
        for (index, (epoch, number)) in std::mem::take(&mut self.requested_fences) {
            if self.have_all_answered(number) {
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
        // Only a history that the agent has joined is sure to have any fence of its epoch.
        let has_witness = self.list_shards().any(|other| {
            (self.get_answer(other)).is_some_and(|answer| {
                join.histories.contains(&(other, answer.recovery_id)) && has_history(answer)
            })
        });
        // Without one, only this agent's own restoration has given it the claims that a lost fence has let pass.
        let is_restored = join.has_shard(id)
            && self.proposed.restored_histories.contains(&history)
            && answer.register.restored_histories.contains(&history);
        (!join.histories.contains(&history)
            && has_history(answer)
            && answer.register.agents[usize::from(self.agent_index)].epoch >= epoch
            && (has_witness || is_restored))
            .then_some(history)
    }

    /// Returns whether some shard has answered, and each other one has too or is silent.
    fn has_heard_shards(&self) -> bool {
        self.shards.values().any(|shard| shard.answer.is_some())
            && (self.shards.values()).all(|shard| shard.answer.is_some() || shard.is_silent)
    }

    /// Returns whether the agent needs a join, has none in progress, and reaches every shard.
    pub fn can_start_join(&self) -> bool {
        let is_recovered =
            |id| (self.get_recovery_id(id)).is_some_and(|r| !self.has_joined((id, r)));
        self.has_heard_shards()
            && self.next_epoch.is_none()
            && (self.get_epoch().is_none() || self.list_joined_shards().any(is_recovered))
            && self.list_silent_shards().next().is_none()
            && self.list_unrestored_histories().next().is_none()
    }

    /// Returns whether the file's epoch can be resumed, once the agent has its siblings' claims.
    pub fn can_resume(&self) -> bool {
        let is_current = |join: &Join| {
            self.known.admits_vote(self.agent_index, join.epoch)
                && self.known.histories.is_subset(&join.histories)
                && self.known.retired_shards.is_subset(&join.retired_shards)
        };
        !self.is_verified
            && self.has_heard_shards()
            && self.list_silent_shards().count() == 1
            && self.shards.len() > 1
            && self.join.as_ref().is_some_and(is_current)
    }

    /// Returns whether the agent needs a join, which must wait for a silent shard.
    pub fn is_join_blocked(&self) -> bool {
        self.has_heard_shards()
            && self.get_epoch().is_none()
            && self.list_silent_shards().next().is_some()
            && (!self.can_resume() || self.has_sibling_claims == Some(false))
    }

    /// The ledger `time` keeps the epoch above one that only a silent or a lost shard has seen.
    fn propose_epoch(&mut self, time: Timestamp) {
        let own = self.build_register().agents[usize::from(self.agent_index)];
        let epoch = own.min_epoch.max(own.epoch + 1).max(time.0);
        self.proposed.agents[usize::from(self.agent_index)].epoch = epoch;
        self.next_epoch = Some(epoch);
    }

    pub fn start_join(&mut self, time: Timestamp) {
        if self.can_start_join() {
            self.propose_epoch(time);
        }
    }

    /// Continues a resumption after an attempt to read the claims of all unfenced siblings.
    pub fn resume_join(&mut self, has_sibling_claims: bool, time: Timestamp) {
        self.has_sibling_claims = Some(has_sibling_claims);
        if has_sibling_claims && self.can_resume() && self.next_epoch.is_none() {
            self.propose_epoch(time);
        }
        self.apply_answers();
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
        let is_known = |id| {
            (self.get_recovery_id(id))
                .is_none_or(|recovery_id| self.known.histories.contains(&(id, recovery_id)))
        };
        epoch < self.complete_fences.min_epochs[usize::from(index)]
            && self.complete_fences.histories == self.known.histories
            && self.list_shards().all(is_known)
    }

    /// Fences `epoch` of the sibling with `index`, once all shards have answered again. A fence in only some
    /// shards would stop the sibling, and gain nothing. Returns whether this is a new request.
    pub fn request_fence(&mut self, index: u8, epoch: u64) -> bool {
        let is_new = self.get_epoch().is_some()
            && self.list_silent_shards().next().is_none()
            && self.proposed.admits_vote(index, epoch)
            && !self.requested_fences.contains_key(&index);
        if is_new {
            let number = self.request_all_reads();
            self.requested_fences.insert(index, (epoch, number));
        }
        is_new
    }
}

impl Join {
    pub fn get_epoch(&self) -> u64 {
        self.epoch
    }

    fn has_shard(&self, id: ShardId) -> bool {
        (self.histories.range((id, 0)..=(id, u64::MAX)).next()).is_some()
    }
}
