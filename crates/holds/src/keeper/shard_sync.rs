//! Keeps one request to each shard in progress or due. It writes the register and the changed claims, and
//! reads the entries that the agent lacks.

use std::{collections::BTreeSet, pin::pin, sync::Arc};

use bulwark_types::{
    hold_table::{ClaimWrite, HoldPage, HoldSync, MAX_WRITTEN_ENTRY_COUNT, ShardHistory},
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
    timing::{CATCH_UP_TIMEOUT, JOIN_INTERVAL, RETRY_DELAY, SILENCE_TIMEOUT, SYNC_INTERVAL},
};

/// Lists the forms in which `history` must be given `claim`, apart from those that precede its submission.
/// Apart from a change, none depends on the verdict.
pub(super) fn list_stored_forms(
    claim: &Arc<Claim>,
    (shard, recovery_id): ShardHistory,
    membership: &Membership,
) -> Vec<Arc<Claim>> {
    let is_withdrawn = claim.state == ClaimState::Withdrawn;
    let is_restoring = (membership.list_unrestored_histories()).any(|lost| lost.table.0 == shard);
    // No agent knows which heir has the table of a retired shard.
    let may_be_lost = |id| is_restoring && (id == shard || membership.is_retired(id));
    let mut forms = Vec::new();
    if is_withdrawn {
        // It replaces the copy, which would otherwise stay for the whole time to live.
        if claim.shard != shard && claim.copy_shard.is_none_or(|id| id == shard) {
            forms.push(claim.clone());
        }
    } else if claim.shard == shard && claim.recovery_id == recovery_id {
        // Only its admission writes it.
    } else if claim.shard == shard || may_be_lost(claim.shard) {
        let state = match claim.is_changed() {
            true => ClaimState::Admitted,
            false => claim.state.clone(),
        };
        forms.push(claim.with_state(state));
    } else if claim.copy_shard.is_none_or(may_be_lost) {
        forms.push(claim.with_state(ClaimState::Submitted));
    }
    forms.extend(claim.is_changed().then(|| claim.clone()));
    forms
}

/// Why the entries of a page cannot be used.
enum PageError {
    /// One is under a version of the root secret that this agent has yet to get.
    MissingSecret,
    /// One is under a lost root secret. The time follows all entries of the shard.
    LostSecret(Timestamp),
}

/// Skips only entries under a lost root secret that the bank has given up, until ledger time `accepted_at`.
fn decrypt_page(
    host: &impl Host,
    page: &HoldPage,
    accepted_at: Timestamp,
) -> Result<Vec<Arc<Claim>>, PageError> {
    let (secret, mut claims) = (host.get_secret(), Vec::new());
    for &(stored_at, ref ciphertext) in &page.entries {
        match decrypt_value::<Claim, ClaimV1>(&secret, ciphertext) {
            None if !host.has_lost_secret_of(stored_at) => return Err(PageError::MissingSecret),
            None if stored_at > accepted_at.max(page.register.loss_accepted_at) => {
                return Err(PageError::LostSecret(page.time.max(stored_at)));
            }
            claim => claims.extend(claim.map(Arc::new)),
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
        let ids = std::iter::from_fn(|| ids.pop_first()).take(MAX_WRITTEN_ENTRY_COUNT / 2);
        (ids.filter_map(|id| self.store.get_claim(id)))
            .flat_map(|claim| list_stored_forms(claim, (shard, *recovery_id), &self.membership))
            .collect()
    }

    /// Replaces the outbox of the shard of `history` with all claims that it can lack.
    pub(super) fn fill_outbox(&mut self, history: ShardHistory) {
        let ids = (self.store.list_claims())
            .filter(|claim| !list_stored_forms(claim, history, &self.membership).is_empty())
            .map(|claim| claim.id);
        self.outboxes.insert(history.0, (history.1, ids.collect()));
    }

    fn apply_page(&mut self, shard: ShardId, page: &HoldPage, claims: &[Arc<Claim>]) {
        let recovery_id = page.cursor.recovery_id;
        if (self.outboxes.get(&shard)).is_none_or(|(id, _)| *id != recovery_id) {
            self.fill_outbox((shard, recovery_id));
        }
        claims.iter().for_each(|claim| self.merge_claim(claim));
        self.cursors.insert(shard, page.cursor);
        let withdrawn_claims = Vec::from_iter(
            (self.list_submitted_claims((shard, recovery_id)))
                .filter(|claim| page.is_last && claim.deadline < page.time)
                .map(|claim| claim.with_state(ClaimState::Withdrawn)),
        );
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
    /// Returns `None` after a failure, and otherwise whether the shard has no further entry.
    async fn sync_shard(&self, host: &impl Host, shard: ShardId) -> Option<bool> {
        let time = host.get_ledger_time(shard).unwrap_or_default();
        let (request_number, mut request, written_claims) = {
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
            (request_number, request, state.take_outbox_claims(shard))
        };
        let secret = host.get_secret();
        request.entries = (written_claims.iter())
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
            state.apply_page(shard, page, &claims);
            if state.outboxes[&shard].1.is_empty() {
                (state.restoring_histories.iter())
                    .filter(|history| history.table == (shard, page.cursor.recovery_id))
                    .for_each(|history| state.membership.record_restoration(history.origin));
            }
            state.membership.record_page(shard, request_number, page);
            is_stored.then_some(page.is_last)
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
                Some(false) => {}
                Some(true) => {
                    // A fenced agent must learn soon that its sibling is down.
                    let interval = match self.state.lock().membership.get_epoch() {
                        Some(_) => SYNC_INTERVAL,
                        None => JOIN_INTERVAL,
                    };
                    let need = self.wait_until(|state| {
                        let has_claims = !state.outboxes[&shard].1.is_empty();
                        (has_claims || state.membership.needs_request(shard)).then_some(())
                    });
                    drop(timeout(interval, need).await);
                }
            }
        }
        self.update_state(|state| {
            state.outboxes.remove(&shard);
            state.unreadable_shards.remove(&shard);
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
