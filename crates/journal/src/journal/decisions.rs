//! The journal's decisions, which need only its table of budgets.

use bulwark_types::{
    ids::ShardId,
    sibling_register::{SiblingRegister, SiblingWrite},
};

use super::{Journal, Row};
use crate::{
    budget::{Bucket, BucketKey, BudgetKeys, Budgets, Charge, Denial, Level, Table},
    clock::HostTime,
    error::Result,
    record::{Outcome, Record},
    siblings::{Loss, Release, Ticket},
};

impl<S: Table> Journal<S> {
    pub(super) fn build_exhausted_level(&self) -> Level {
        Level {
            query_count: self.limits.get_capacity().query_count,
            time: self.clock.time,
        }
    }

    fn get_next_sequence(&self) -> u64 {
        self.sequence.max(self.reserved_sequence) + 1
    }

    pub(super) fn try_finish_catch_up(&mut self) {
        let is_ready = |floor: &Level| {
            self.siblings.has_exchanged_with_all()
                || (floor.query_count == 0.0
                    && !self.is_added_agent
                    && self.siblings.is_first_start())
        };
        let Some(floor) = self.state.pending_floor.filter(is_ready) else {
            return;
        };
        match (floor.query_count > 0.0).then(|| self.siblings.bound_loss()) {
            Some(None) => return,
            Some(Some(Loss::Everything)) => {
                self.state.floor = self.state.floor.raise_to(floor, self.limits.get_capacity())
            }
            Some(Some(Loss::Share(keys))) => {
                self.sequence = self.get_next_sequence();
                (self.state.losses).add_loss(self.sequence, floor.time, keys, self.limits);
            }
            Some(Some(Loss::Nothing)) | None => {}
        }
        self.siblings.record_catch_up(self.sequence);
        (self.state.pending_floor, self.has_state_changed) = (None, true);
    }

    /// Sets the time of the following operations.
    pub fn set_time(&mut self, now: HostTime) {
        self.wall_time = now.wall_time;
        self.clock.advance_to(now.uptime);
    }

    /// Returns the budget time, and the queries that every budget counts at least.
    fn get_floor(&self) -> Level {
        let (time, capacity) = (self.clock.time, self.limits.get_capacity());
        let floors = self.state.siblings.values().map(|sibling| sibling.floor);
        let counts = (floors.chain([self.state.floor]))
            .map(|floor| floor.drain_until(time, capacity).query_count);
        let unused_bucket = self.state.losses.build_unused_bucket(self.limits);
        Level {
            query_count: counts.fold(unused_bucket.count_queries(time, self.limits), f64::max),
            time,
        }
    }

    pub(super) fn get_budgets(&mut self) -> Budgets<'_, S> {
        Budgets {
            floor: self.get_floor(),
            losses: &self.state.losses,
            limits: self.limits,
            table: &mut self.storage,
            records: &mut self.staged_budget_records,
        }
    }

    /// Decides on the query of `row`. With `is_committed` it is counted, and may need a ticket.
    fn charge_row(
        &mut self,
        row: &Row,
        is_committed: bool,
    ) -> Result<Result<Option<Ticket>, Denial>> {
        let Some(query) = &row.query else {
            return Ok(Ok(None));
        };
        if self.describe_catch_up(false).is_some() {
            return Ok(Err(Denial::CatchingUp));
        }
        // A submitter can cause this, so it must not read as an outage.
        if self.siblings.is_key_fenced(&query.keys) {
            return Ok(Err(Denial::Exhausted(Vec::new())));
        }
        let sequence = self.get_next_sequence();
        let payment = self
            .get_budgets()
            .charge_query(query, sequence, is_committed)?;
        Ok(payment.map(|payment| {
            if is_committed {
                self.sequence = sequence;
                self.has_staged_retry |= payment.sequence != sequence;
            }
            (is_committed && self.limits.agent_count > 1).then(|| Ticket {
                keys: query.keys.clone(),
                sequence,
                payment,
            })
        }))
    }

    /// Decides on one check, given a row for each applicant, and charges and records all or none. Its answer
    /// must wait for [`Self::sync_rows`], and then for the release of every ticket. A denial has its row's index.
    pub fn stage_check(&mut self, rows: &[Row]) -> Result<Result<Vec<Ticket>, (usize, Denial)>> {
        if rows.len() > 1 {
            let mut denials = Vec::new();
            for (index, row) in rows.iter().enumerate() {
                denials.extend(
                    self.charge_row(row, false)?
                        .err()
                        .map(|denial| (index, denial)),
                );
            }
            // The submitter's own queries must not read as an outage.
            if let Some(denial) = denials
                .into_iter()
                .min_by_key(|(_, denial)| *denial == Denial::NoUnits)
            {
                return Ok(Err(denial));
            }
        }
        let mut tickets = Vec::new();
        for (index, row) in rows.iter().enumerate() {
            match self.charge_row(row, row.audit.outcome == Outcome::Contributed)? {
                Ok(ticket) => tickets.extend(ticket),
                Err(denial) => return Ok(Err((index, denial))),
            }
        }
        for row in rows {
            match self.staged_requests.last_mut() {
                Some(Record::Requests(digest, rows)) if *digest == row.policy_digest => {
                    rows.push(row.audit.clone())
                }
                _ => (self.staged_requests)
                    .push(Record::Requests(row.policy_digest, vec![row.audit.clone()])),
            }
        }
        Ok(Ok(tickets))
    }

    /// Returns the seconds until each budget of `keys` has room for a query, or `None` if one never will.
    pub fn compute_retry_delay(&mut self, keys: &[BudgetKeys]) -> Result<Option<u32>> {
        let mut delay_seconds = Some(0);
        for keys in keys {
            let may_lack_charges = self.siblings.has_unresponsive_sibling();
            let seconds = (self.get_budgets()).compute_retry_delay(keys, may_lack_charges)?;
            delay_seconds = delay_seconds
                .zip(seconds)
                .map(|(left, right)| left.max(right));
        }
        Ok(delay_seconds)
    }

    /// Applies the ledger's `answers`, which say whether each charge of a [`Denial::Exhausted`] is unused,
    /// to the budget of `key`. Returns the number of refunded charges.
    pub fn settle_charges(
        &mut self,
        key: &BucketKey,
        answers: Vec<(Charge, bool)>,
    ) -> Result<usize> {
        self.get_budgets().settle_charges(key, answers)
    }

    fn describe_catch_up(&self, includes_responsive: bool) -> Option<String> {
        if self.state.pending_floor.is_some() {
            return Some("the journal is new, outdated or damaged, so the agent must catch up from all of the bank's other agents".into());
        }
        if !self.siblings.is_verified() {
            return Some("neither a shard nor all of the bank's other agents have answered".into());
        }
        (self.siblings.find_fencing_sibling(includes_responsive))
            .map(|index| format!("the bank's agent with index {index} has fenced this one, which must catch up from it"))
    }

    /// Returns why no query can be charged, or none could if the siblings stopped.
    pub fn describe_fault(&mut self) -> Option<String> {
        let (floor, capacity) = (self.get_floor().query_count, self.limits.get_capacity());
        let is_attached = self.siblings.has_tried_all_shards() && self.siblings.is_attached();
        (self.attachment_deadline).take_if(|deadline| is_attached || self.clock.time >= *deadline);
        if let Some(cause) = self.describe_catch_up(true) {
            Some(cause)
        } else if floor > 0.0 && !capacity.can_hold(floor + 1.0) {
            Some("lost records count as if they had exhausted every budget; wait, or run `bulwark journal accept-loss`".into())
        } else if self.attachment_deadline.is_some() && self.siblings.are_all_responsive() {
            Some(
                "the shards have yet to record that the bank's agents have the same charges".into(),
            )
        } else {
            None
        }
    }

    /// Shares the budgets among the bank's first `agent_count` agents. One that is added to a running journal
    /// contributes only after an exchange with it, so it needs no share before its first message.
    pub(super) fn share_budgets(&mut self, agent_count: u8) {
        if agent_count > self.limits.agent_count {
            self.limits.agent_count = agent_count;
            self.siblings.add_siblings(self.limits, self.sequence);
            self.state.set_started_agent_count(agent_count);
            self.has_state_changed = true;
        }
    }

    /// Adds `shards` to those whose registers arbitrate between the bank's agents.
    pub fn add_shards(&mut self, shards: impl IntoIterator<Item = ShardId>) {
        (shards.into_iter()).for_each(|shard| self.siblings.add_shard(shard));
    }

    /// Decides whether the contribution of `ticket` may leave.
    pub fn decide_release(&mut self, ticket: &Ticket) -> Result<Release> {
        // The exchange may have brought a sibling's loss, or its charges under other schemes.
        let (bucket, ..) = self.get_budgets().load_budget(&ticket.keys)?;
        let (mut floor, losses, limits) = (self.get_floor(), &self.state.losses, self.limits);
        // A loss only raises a fenced budget to its capacity, which must not include this unreleased charge.
        let mut lost_bucket = Bucket::default();
        losses.add_to_bucket(Some(&ticket.keys), &mut lost_bucket, limits);
        floor.query_count = (floor.query_count).max(lost_bucket.count_queries(floor.time, limits));
        let lost_count = (losses.build_unused_bucket(limits)).count_share(
            limits.agent_index,
            u64::MAX,
            floor.time,
            limits,
        );
        Ok(self
            .siblings
            .decide_release(ticket, &bucket, floor, lost_count, limits))
    }

    /// Lists the charges of the budget of `key` that the ledger can still prove unused.
    pub fn list_refundable_charges(&self, key: &BucketKey) -> Result<Vec<Charge>> {
        Ok(self
            .storage
            .read_entry::<Bucket>(key)?
            .unwrap_or_default()
            .list_refundable_charges())
    }

    /// Refunds the charge of `ticket`, whose contribution will not leave, unless it pays for another request too.
    pub fn withdraw_charge(&mut self, ticket: &Ticket) -> Result<()> {
        let id = (self.limits.agent_index, ticket.sequence, 1);
        let answers = (self.list_refundable_charges(&ticket.keys.key)?.into_iter())
            .filter(|charge| (charge.origin, charge.sequence, charge.request_count) == id)
            .map(|charge| (charge, true));
        self.settle_charges(&ticket.keys.key, answers.collect())
            .map(drop)
    }

    /// Records whether a sibling completes exchanges within [`crate::timing::DETACHMENT_TIMEOUT`].
    /// Returns whether that is a change.
    pub fn set_responsive(&mut self, sibling_index: u8, is_responsive: bool) -> bool {
        if !is_responsive {
            // Each message of the sibling renews its cursor, so no page is read again for one that is down.
            self.sibling_cursors.remove(&sibling_index);
        }
        self.siblings.set_responsive(sibling_index, is_responsive)
    }

    /// Returns whether this agent and each sibling could use the whole budget if the other stopped.
    pub fn is_attached(&self) -> bool {
        self.siblings.is_attached()
    }

    /// Returns the write that the register of `shard` needs, if any. With `records_sequence`, a new sequence
    /// number suffices. A sole agent has a row too, which shows an outdated journal. Only one request for each shard may be in progress.
    pub fn plan_register_write(
        &mut self,
        shard: ShardId,
        records_sequence: bool,
    ) -> Option<SiblingWrite> {
        match self.state.pending_floor {
            Some(_) => None,
            None => self
                .siblings
                .plan_write(shard, self.synced_sequence, records_sequence),
        }
    }

    /// Records that a request for the register of `shard` has failed.
    pub fn record_shard_failure(&mut self, shard: ShardId) {
        self.siblings.record_shard_failure(shard);
    }

    /// Returns whether another shard's register has replaced that of `shard`.
    pub fn is_shard_retired(&self, shard: ShardId) -> bool {
        self.siblings.is_retired(shard)
    }

    /// Records the `register` that `shard` had after the last planned write.
    pub fn record_register(&mut self, shard: ShardId, register: SiblingRegister) {
        self.share_budgets(register.rows.keys().last().map_or(0, |index| index + 1));
        self.has_state_changed |=
            (register.rows.keys()).any(|&index| self.siblings.is_awaiting_first_row(index));
        if self.siblings.record_register(shard, register) {
            tracing::error!(%shard, "the journal is older than the shard's register shows, so it lacks audit lines and any charges that no sibling has");
            self.staged_requests.push(Record::Rollback);
            self.state.pending_floor.get_or_insert_default();
            self.has_state_changed = true;
        }
        self.try_finish_catch_up();
    }
}
