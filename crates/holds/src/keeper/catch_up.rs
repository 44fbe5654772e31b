//! Gets every claim to an agent that has started or was fenced, and to a shard that has lost some.
//!
//! Invariant: where a claim may be lost, the agent gives no vote until the bank has accepted that loss.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_types::{hold_table::HoldRegister, wire};
use bytes::Bytes;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, timeout};

use super::{HoldError, HoldKeeper, State, replication::SiblingMessage};
use crate::{
    claim::{Claim, ClaimId},
    host::Host,
    membership::IncompleteHistory,
    timing::{FENCE_TIMEOUT, JOIN_INTERVAL, REPLICATION_TIMEOUT},
};

const MAX_PAGE_CLAIM_COUNT: usize = 256;

/// An agent's answer to [`SiblingMessage::List`].
#[derive(Serialize, Deserialize)]
struct ClaimPage {
    claims: Vec<Arc<Claim>>,
    /// It has the fences that a recovery may have removed.
    register: HoldRegister,
    /// The epoch of the agent's join, or 0 if it has none.
    epoch: u64,
}

impl State {
    fn get_joined_epoch(&self) -> u64 {
        (self.membership.get_join()).map_or(0, |join| join.get_epoch())
    }

    fn is_restoration_due(&self, history: IncompleteHistory) -> bool {
        !self.restoring_histories.contains(&history)
            && (self.membership.list_unrestored_histories()).any(|other| other == history)
    }

    /// Checks that this agent has every claim that `history` can lack. It has read the claims of the agents in
    /// `epochs`, which has the epochs of their joins.
    fn check_restoration(
        &self,
        history: IncompleteHistory,
        epochs: &BTreeMap<u8, u64>,
        host: &impl Host,
    ) -> Result<(), HoldError> {
        let register = self.membership.get_register();
        // A shard that has kept the fences has shown that this agent is not fenced.
        let is_complete =
            self.membership.get_epoch().is_some() && self.membership.has_joined(history.table);
        if is_complete || self.abandoned_histories.contains(&history) {
            return Ok(());
        }
        // A recovered register can lack an agent's first join, so only the cluster record can rule out a hold.
        let may_have_holds = host.was_lender_before_recovery(history.table.0);
        let has_ever_joined = |&index: &u8| register.agents[usize::from(index)].epoch > 0;
        let indexes =
            || (0..host.get_agent_count()).filter(|index| may_have_holds || has_ever_joined(index));
        if let Some(index) = indexes().find(|index| !epochs.contains_key(index)) {
            return Err(HoldError::SilentSibling(history.origin.0, index));
        }
        // A claim is in the file of the agent that has placed it, and of each unfenced one.
        let is_unfenced = |(&index, &epoch)| epoch > 0 && register.admits_vote(index, epoch);
        (indexes().all(|index| epochs[&index] > 0) || epochs.iter().any(is_unfenced))
            .then_some(())
            .ok_or(HoldError::LostByRecovery(history.origin.0))
    }
}

impl HoldKeeper {
    pub(super) fn encode_claim_page(&self, after: Option<ClaimId>) -> Bytes {
        let page = {
            let state = self.state.lock();
            let claims = state.store.list_later_claims(after);
            ClaimPage {
                claims: claims.take(MAX_PAGE_CLAIM_COUNT).cloned().collect(),
                register: state.membership.get_register().clone(),
                epoch: state.get_joined_epoch(),
            }
        };
        wire::encode(&page)
    }

    /// Merges all claims of the sibling with `index`. Returns the lowest epoch of its join meanwhile.
    async fn fetch_sibling_claims(&self, host: &impl Host, index: u8) -> Option<u64> {
        let (mut after, mut epoch) = (None, u64::MAX);
        loop {
            let call = host.call_sibling(index, wire::encode(&SiblingMessage::List { after }));
            let page: ClaimPage = wire::decode(&call.await?).ok()?;
            self.merge_claims(&page.claims);
            self.update_state(|state| state.membership.record_register(&page.register));
            (after, epoch) = (
                page.claims.last().map(|claim| claim.id),
                epoch.min(page.epoch),
            );
            if page.claims.len() < MAX_PAGE_CLAIM_COUNT {
                return Some(epoch);
            }
        }
    }

    /// Returns whether a fenced agent would stay unfenced: each sibling that could fence it can store claims there.
    /// Without such a sibling, the speed of its disk is of no importance.
    async fn is_join_useful(&self, host: &impl Host) -> bool {
        let siblings = Vec::from_iter(self.state.lock().membership.list_preceding_siblings());
        let message = wire::encode(&SiblingMessage::Probe(self.agent_index));
        let calls = (siblings.into_iter()).map(|index| host.call_sibling(index, message.clone()));
        let replies = timeout(2 * FENCE_TIMEOUT, join_all(Vec::from_iter(calls))).await;
        let success = Some(wire::encode(&true));
        replies.is_ok_and(|replies| replies.iter().all(|reply| *reply == success))
    }

    pub(super) async fn join_forever(&self, host: &impl Host) {
        loop {
            let is_fenced = self.wait_until(|state| {
                (state.membership.can_start_join())
                    .then(|| state.membership.is_fenced(self.agent_index))
            });
            if !is_fenced.await || self.is_join_useful(host).await {
                self.update_state(|state| state.membership.start_join(state.get_time(host)));
            }
            sleep(JOIN_INTERVAL).await;
        }
    }

    pub(super) async fn announce_joins_forever(&self, host: &impl Host) {
        let mut announced_epoch = 0;
        loop {
            let (epoch, siblings, register) = (self.wait_until(|state| {
                let membership = &state.membership;
                let epoch = membership
                    .get_epoch()
                    .filter(|&epoch| epoch != announced_epoch)?;
                let siblings = Vec::from_iter(membership.list_siblings());
                Some((epoch, siblings, membership.get_register().clone()))
            }))
            .await;
            announced_epoch = epoch;
            let message = wire::encode(&SiblingMessage::Joined(register.into()));
            let calls =
                (siblings.into_iter()).map(|index| host.call_sibling(index, message.clone()));
            join_all(Vec::from_iter(calls)).await;
        }
    }

    /// Resumes the file's epoch while a shard is silent.
    pub(super) async fn resume_forever(&self, host: &impl Host) {
        loop {
            let siblings = self.wait_until(|state| {
                let membership = &state.membership;
                let siblings = (membership.list_siblings()).filter(|&index| {
                    index < host.get_agent_count() && !membership.is_fenced(index)
                });
                membership.can_resume().then(|| Vec::from_iter(siblings))
            });
            let mut has_claims = true;
            for index in siblings.await {
                has_claims = has_claims && self.fetch_sibling_claims(host, index).await.is_some();
            }
            self.update_state(|state| {
                (state.membership).resume_join(has_claims, state.get_time(host))
            });
            sleep(JOIN_INTERVAL).await;
        }
    }

    /// Returns once `history` is restored, by any agent, or its outbox has every claim that it can lack.
    async fn prepare_restoration(&self, host: &impl Host, history: IncompleteHistory) {
        let mut epochs = BTreeMap::new();
        while self.state.lock().is_restoration_due(history) {
            let agent_count = host.get_agent_count();
            for index in (0..agent_count).filter(|&index| index != self.agent_index) {
                if !epochs.contains_key(&index)
                    && let Some(epoch) = self.fetch_sibling_claims(host, index).await
                {
                    epochs.insert(index, epoch);
                }
            }
            let error = self.update_state(|state| {
                epochs.insert(self.agent_index, state.get_joined_epoch());
                let is_due = state.is_restoration_due(history);
                let error = state.check_restoration(history, &epochs, host).err();
                state.restoration_error = error.filter(|_| is_due);
                if is_due && error.is_none() {
                    state.fill_outbox(history.table);
                    state.restoring_histories.insert(history);
                    state.membership.request_read(history.table.0);
                }
                state.restoration_error
            });
            if error.is_some() {
                sleep(JOIN_INTERVAL).await;
            }
        }
        self.update_state(|state| state.restoration_error = None);
    }

    pub(super) async fn restore_shards_forever(&self, host: &impl Host) {
        loop {
            let history = self.wait_until(|state| {
                (state.membership.list_unrestored_histories())
                    .find(|history| !state.restoring_histories.contains(history))
            });
            self.prepare_restoration(host, history.await).await;
        }
    }

    /// Gives up the claims whose loss keeps the agent from contributing, and waits until it contributes.
    pub async fn accept_loss(&self) -> Result<(), HoldError> {
        self.update_state(|state| {
            if let Some(error) = state.find_loss() {
                tracing::warn!(%error, "the bank has accepted the loss of holds");
            }
            for time in std::mem::take(&mut state.unreadable_shards).into_values() {
                state.membership.accept_loss(time);
            }
            if state.restoration_error.is_some() {
                (state.abandoned_histories).extend(state.membership.list_unrestored_histories());
            }
        });
        let catch_up = self.wait_until(|state| {
            let is_restored = state
                .membership
                .list_unrestored_histories()
                .next()
                .is_none();
            (is_restored && state.get_epoch().is_some() && state.find_loss().is_none())
                .then_some(())
        });
        (timeout(REPLICATION_TIMEOUT, catch_up).await)
            .map_err(|_| self.state.lock().describe_catch_up())
    }
}
