//! Keeps one request to each shard in progress or due. It writes the register and the changed claims, and
//! reads the entries that the agent lacks.

use std::{
    collections::{BTreeMap, BTreeSet},
    pin::pin,
    sync::Arc,
};

use bulwark_types::{
    hold_table::{
        ClaimWrite, HoldCursor, HoldPage, HoldSync, MAX_WRITTEN_ENTRY_COUNT, ShardHistory,
    },
    ids::ShardId,
    time::Timestamp,
};
use futures::{StreamExt, stream::FuturesUnordered};
use tokio::time::{sleep, timeout};

use super::{HoldKeeper, State};
use crate::{
    cipher::{build_entry, decrypt_value},
    claim::{Claim, ClaimState},
    format_v1::ClaimV1,
    host::Host,
    membership::Membership,
    pending_entries::{EntryKey, PendingEntries},
    timing::{
        CATCH_UP_TIMEOUT, CLOSED_RETENTION_MS, JOIN_INTERVAL, RETRY_DELAY, SILENCE_TIMEOUT,
        SYNC_INTERVAL,
    },
};

/// Lists the forms in which `history` must be given `claim`, apart from those that precede its submission.
/// Apart from a change, only their ciphertexts depend on the verdict.
pub(super) fn list_stored_forms(
    claim: &Arc<Claim>,
    (shard, recovery_id): ShardHistory,
    membership: &Membership,
) -> Vec<Arc<Claim>> {
    let is_withdrawn = claim.state == ClaimState::Withdrawn;
    let is_restoring = (membership.list_unrestored_histories()).any(|lost| lost.table.0 == shard);
    // No agent knows which heir has the table of a retired shard.
    let may_have_table_of = |id| id == shard || membership.is_retired(id);
    let may_be_lost = |id| is_restoring && may_have_table_of(id);
    let is_copy_shard = claim.copy_shard.is_none_or(may_have_table_of);
    let mut forms = Vec::new();
    if claim.shard == shard && claim.recovery_id == recovery_id {
        // Only its admission writes it.
    } else if is_withdrawn {
        // It replaces each copy, which would otherwise stay for the whole time to live. A restoration writes one too.
        if is_copy_shard || may_have_table_of(claim.shard) {
            forms.push(claim.clone());
        }
    } else if claim.shard == shard || may_be_lost(claim.shard) {
        forms.push(claim.without_change());
    } else {
        if claim.copy_shard.is_none_or(may_be_lost) {
            forms.push(claim.with_state(ClaimState::Submitted));
        }
        // The copy must not outlast the outcome of a claim whose own entry is lost with a retired shard.
        if is_copy_shard && membership.has_lost_history((claim.shard, claim.recovery_id)) {
            forms.extend(Some(claim.without_change()).filter(|claim| claim.has_outcome()));
        }
    }
    forms.extend(claim.is_changed().then(|| claim.clone()));
    forms
}

/// What a shard's answer leaves to do.
enum Progress {
    /// Further entries or outcomes need a request now.
    Partial,
    /// If the table is full, the refused entries wait for the next periodic request.
    Done { is_full: bool },
}

/// Why the entries of a page cannot be used.
enum PageError {
    /// One is under a version of the root secret that this agent has yet to get.
    MissingSecret,
    /// One is under a lost root secret. The time follows all entries of the shard.
    LostSecret(Timestamp),
}

/// Gives `None` only for entries under a lost root secret that the bank has given up, until ledger time `accepted_at`.
fn decrypt_page(
    host: &impl Host,
    page: &HoldPage,
    accepted_at: Timestamp,
) -> Result<Vec<Option<Arc<Claim>>>, PageError> {
    let (secret, mut claims) = (host.get_secret(), Vec::new());
    for &(stored_at, ref ciphertext) in &page.entries {
        match decrypt_value::<Claim, ClaimV1>(&secret, ciphertext) {
            None if !host.has_lost_secret_of(stored_at) => return Err(PageError::MissingSecret),
            None if stored_at > accepted_at.max(page.register.loss_accepted_at) => {
                return Err(PageError::LostSecret(page.time.max(stored_at)));
            }
            claim => claims.push(claim.map(Arc::new)),
        }
    }
    Ok(claims)
}

impl State {
    /// Lists the claims that the table of `history` would have if their jobs had been admitted.
    fn list_submitted_claims(&self, history: (ShardId, u64)) -> impl Iterator<Item = &Arc<Claim>> {
        self.store.list_unsettled_claims().filter(move |claim| {
            claim.state == ClaimState::Submitted && (claim.shard, claim.recovery_id) == history
        })
    }

    /// Removes the claims of one request from the outbox of `shard`.
    fn take_outbox_claims(&mut self, shard: ShardId) -> Vec<Arc<Claim>> {
        let Some((recovery_id, ids)) = self.outboxes.get_mut(&shard) else {
            return Vec::new();
        };
        let ids = std::iter::from_fn(|| ids.pop_first()).take(MAX_WRITTEN_ENTRY_COUNT / 3);
        (ids.filter_map(|id| self.store.get_claim(id)))
            .flat_map(|claim| list_stored_forms(claim, (shard, *recovery_id), &self.membership))
            .collect()
    }

    /// Lists the outcomes of one request to `shard`. They follow its outbox, which has the changes.
    fn list_unstored_outcomes(&mut self, shard: ShardId) -> Vec<(EntryKey, Arc<Claim>)> {
        match (
            self.outboxes.get(&shard),
            self.pending_entries.get_mut(&shard),
        ) {
            (Some((_, ids)), Some(entries)) if ids.is_empty() => {
                entries.list_outcomes(&self.store, MAX_WRITTEN_ENTRY_COUNT)
            }
            _ => Vec::new(),
        }
    }

    /// Returns the cursors from which a restarted agent must read.
    pub(super) fn list_durable_cursors(&self) -> BTreeMap<ShardId, HoldCursor> {
        let mut cursors = self.cursors.clone();
        for (shard, cursor) in &mut cursors {
            let number =
                (self.pending_entries.get(shard)).and_then(PendingEntries::get_first_number);
            cursor.entry_number = number.unwrap_or(cursor.entry_number);
        }
        cursors
    }

    /// Replaces the outbox of the shard of `history` with all claims that it can lack.
    pub(super) fn fill_outbox(&mut self, history: ShardHistory) {
        let ids = (self.store.list_claims())
            .filter(|claim| !list_stored_forms(claim, history, &self.membership).is_empty())
            .map(|claim| claim.id);
        self.outboxes.insert(history.0, (history.1, ids.collect()));
    }

    /// Marks the fundings of an old backup that this agent has read past, and lacks. The shard has deleted those
    /// since, which it does only after a closure.
    fn mark_removed_closures(
        &mut self,
        shard: ShardId,
        page: &HoldPage,
        claims: &[Option<Arc<Claim>>],
    ) {
        let fork = page.fork;
        if let Some(&cursor) = self.cursors.get(&shard)
            && cursor.recovery_id != page.cursor.recovery_id
        {
            self.former_cursors.insert(shard, cursor);
        }
        let has_passed_fork = self.former_cursors.get(&shard).is_some_and(|cursor| {
            cursor.recovery_id == fork.recovery_id && cursor.entry_number >= fork.entry_number
        });
        if !has_passed_fork || !self.membership.has_joined((shard, fork.recovery_id)) {
            return;
        }
        for ((stored_at, _), claim) in page.entries.iter().zip(claims).take(page.inherited_count) {
            if let Some(claim) = claim.as_ref().filter(|claim| claim.get_funding().is_some())
                && stored_at.add_ms(CLOSED_RETENTION_MS) < page.time
                && !self
                    .store
                    .list_job_claims(claim.id.job_id)
                    .any(|known| known.is_changed())
            {
                self.store.removed_closure_ids.insert(claim.id);
            }
        }
    }

    fn apply_page(&mut self, shard: ShardId, page: &HoldPage, claims: Vec<Option<Arc<Claim>>>) {
        self.mark_removed_closures(shard, page, &claims);
        let claims = &Vec::from_iter(claims.into_iter().flatten());
        let recovery_id = page.cursor.recovery_id;
        if (self.outboxes.get(&shard)).is_none_or(|(id, _)| *id != recovery_id) {
            self.fill_outbox((shard, recovery_id));
        }
        claims.iter().for_each(|claim| self.merge_claim(claim));
        let former_cursor = (self.cursors.insert(shard, page.cursor)).filter(|cursor| {
            cursor.recovery_id == recovery_id && cursor.entry_number <= page.cursor.entry_number
        });
        let entries = self.pending_entries.entry(shard).or_default();
        if former_cursor.is_none() {
            *entries = PendingEntries::default();
        }
        entries.record_page(
            former_cursor.map_or(0, |cursor| cursor.entry_number),
            claims,
        );
        if page.is_last {
            self.read_times.insert((shard, recovery_id), page.time);
        }
        // A copy can arrive after the proof that its own shard has not admitted it.
        let withdrawn_claims =
            Vec::from_iter(self.read_times.iter().flat_map(|(&history, &time)| {
                (self.list_submitted_claims(history))
                    .filter(move |claim| claim.deadline < time)
                    .map(|claim| claim.with_state(ClaimState::Withdrawn))
            }));
        (withdrawn_claims.iter()).for_each(|claim| self.merge_claim(claim));
        if page.is_last {
            (page.imported_histories.iter()).for_each(|&history| self.apply_import(history));
        }
    }

    /// Settles the claims that were submitted to a retired shard, once the agent has read its final table, which
    /// is of the history `recovery_id`. Only the outcome of its job can release a claim of an earlier history.
    fn apply_import(&mut self, (shard, recovery_id): (ShardId, u64)) {
        let claims = (self.store.list_unsettled_claims())
            .filter(|claim| claim.state == ClaimState::Submitted && claim.shard == shard)
            .map(|claim| match claim.recovery_id == recovery_id {
                true => claim.with_state(ClaimState::Withdrawn),
                false => claim.with_state(ClaimState::Admitted),
            });
        (Vec::from_iter(claims).iter()).for_each(|claim| self.merge_claim(claim));
    }
}

impl HoldKeeper {
    /// Returns `None` after a failure.
    async fn sync_shard(&self, host: &impl Host, shard: ShardId) -> Option<Progress> {
        let time = host.get_ledger_time(shard).unwrap_or_default();
        let (request_number, mut request, outcomes, written_claims) = {
            let state = &mut *self.state.lock();
            let (request_number, register) = state.membership.start_request();
            let cursor = state.cursors.get(&shard).copied().unwrap_or_default();
            let request = HoldSync {
                register,
                entries: Vec::new(),
                cursor: Some(cursor),
                needs_current_time: (state.list_submitted_claims((shard, cursor.recovery_id)))
                    .any(|claim| claim.deadline < time),
            };
            let outcomes = state.list_unstored_outcomes(shard);
            (
                request_number,
                request,
                outcomes,
                state.take_outbox_claims(shard),
            )
        };
        let secret = host.get_secret();
        request.entries = (written_claims
            .iter()
            .chain(outcomes.iter().map(|outcome| &outcome.1)))
        .map(|claim| build_entry(&secret, claim, &mut host.create_rng()))
        .collect();
        let mut call = pin!(host.sync_shard(shard, request));
        let page = match timeout(SILENCE_TIMEOUT, &mut call).await {
            Ok(page) => page,
            Err(_) => {
                self.update_state(|state| state.membership.record_silence(shard));
                call.await
            }
        };
        let accepted_at = self.state.lock().membership.get_accepted_loss_time();
        let claims = (page.as_ref()).map(|page| decrypt_page(host, page, accepted_at));
        self.update_state(|state| {
            let is_stored = page.as_ref().is_some_and(|page| page.has_stored_entries);
            if !is_stored && let Some((_, ids)) = state.outboxes.get_mut(&shard) {
                ids.extend(written_claims.iter().map(|claim| claim.id));
            }
            if is_stored && let Some(entries) = state.pending_entries.get_mut(&shard) {
                entries.remove_entries(outcomes.iter().map(|outcome| outcome.0));
            }
            if let Some(Err(PageError::LostSecret(time))) = claims {
                state.unreadable_shards.insert(shard, time);
            }
            let (Some(page), Some(Ok(claims))) = (&page, claims) else {
                page.inspect(|page| state.membership.record_register(&page.register));
                state.membership.record_silence(shard);
                return None;
            };
            if page.is_last {
                state.unreadable_shards.remove(&shard);
            }
            state.apply_page(shard, page, claims);
            if state.outboxes[&shard].1.is_empty() {
                (state.restoring_histories.iter())
                    .filter(|history| history.table == (shard, page.cursor.recovery_id))
                    .for_each(|history| state.membership.record_restoration(history.origin));
            }
            let fences = state.membership.get_complete_fences().clone();
            state.membership.record_page(shard, request_number, page);
            if *state.membership.get_complete_fences() != fences {
                state.fences_changed_at = page.time;
            }
            let has_more_outcomes = is_stored && outcomes.len() == MAX_WRITTEN_ENTRY_COUNT;
            Some(match page.is_last && !has_more_outcomes {
                true => Progress::Done {
                    is_full: !is_stored,
                },
                false => Progress::Partial,
            })
        })
    }

    async fn sync_shard_forever(&self, host: &impl Host, shard: ShardId) {
        while !self.state.lock().membership.is_retired(shard) {
            match self.sync_shard(host, shard).await {
                None => {
                    sleep(RETRY_DELAY).await;
                    // A loss can last for days, and each attempt reads a full page.
                    let acceptance = self.wait_until(|state| {
                        (!state.unreadable_shards.contains_key(&shard)).then_some(())
                    });
                    drop(timeout(SYNC_INTERVAL, acceptance).await);
                }
                Some(Progress::Partial) => {}
                Some(Progress::Done { is_full }) => {
                    // A fenced agent must learn soon that its sibling is down.
                    let interval = match self.state.lock().membership.get_epoch() {
                        Some(_) => SYNC_INTERVAL,
                        None => JOIN_INTERVAL,
                    };
                    let need = self.wait_until(|state| {
                        let has_claims = !is_full && !state.outboxes[&shard].1.is_empty();
                        (has_claims || state.membership.needs_request(shard)).then_some(())
                    });
                    drop(timeout(interval, need).await);
                }
            }
        }
        self.update_state(|state| {
            state.outboxes.remove(&shard);
            state.pending_entries.remove(&shard);
            state.unreadable_shards.remove(&shard);
            // The heir must get what the sealed shard has ignored.
            let histories = (state.outboxes.iter()).map(|(&id, outbox)| (id, outbox.0));
            (Vec::from_iter(histories).into_iter()).for_each(|history| state.fill_outbox(history));
        });
    }

    pub(super) async fn sync_shards_forever(&self, host: &impl Host) {
        let (mut tasks, mut started_shards) = (FuturesUnordered::new(), BTreeSet::new());
        loop {
            let new_shard = self.wait_until(|state| {
                (state.membership.list_shards()).find(|id| !started_shards.contains(id))
            });
            let shard = tokio::select! {
                biased;
                shard = new_shard => shard,
                Some(()) = tasks.next() => continue,
            };
            started_shards.insert(shard);
            tasks.push(self.sync_shard_forever(host, shard));
        }
    }

    /// Reads `shard` again, and returns whether it would admit a new claim that it refuses with `write`.
    pub async fn is_claim_outdated(&self, shard: ShardId, write: &ClaimWrite) -> bool {
        let number = self.update_state(|state| state.membership.request_read(shard));
        let answer =
            self.wait_until(|state| state.membership.has_answered(shard, number).then_some(()));
        drop(timeout(CATCH_UP_TIMEOUT, answer).await);
        let membership = &self.state.lock().membership;
        membership.get_known_epochs() != write.covered_epochs
            || membership.get_recovery_id(shard) != Some(write.recovery_id)
    }
}
