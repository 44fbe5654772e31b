//! Takes claims to this agent's file and to its siblings' files.

use std::{mem::take, pin::pin, sync::Arc};

use bulwark_types::{
    hold_table::{AgentEpochs, HoldRegister},
    wire,
};
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{HoldError, HoldKeeper, State};
use crate::{
    claim::{Claim, ClaimId, ClaimState},
    file::{FileWrite, Frame},
    host::Host,
    timing::{FENCE_TIMEOUT, REPLICATION_TIMEOUT, RETRY_DELAY, SYNC_INTERVAL},
};

/// The file is replaced once it has twice as many records as there are claims, and this many more.
const MIN_OBSOLETE_RECORD_COUNT: usize = 4096;

/// A request between agents of one bank. It travels over TLS.
#[derive(Serialize, Deserialize)]
pub(super) enum SiblingMessage {
    /// The [`Reply`] has the funded claims of the holds to which `claims` add one, and the changes that replace theirs.
    Store {
        claims: Vec<Arc<Claim>>,
        /// Whether the receiver answers only once its file has the claims.
        needs_sync: bool,
    },
    /// Asks for a page of the claims whose IDs follow `after`.
    List { after: Option<ClaimId> },
    /// The sender's register after its join, so that no shard has to refuse a claim for lack of it.
    Joined(Box<HoldRegister>),
    /// Aborts the undecided changes of the hold with this ID. The [`Reply`] has its changed claims.
    Prepare(String),
    /// Asks for the claims with these IDs, and the receiver's ages.
    Get(Vec<ClaimId>),
    /// Asks whether the fenced agent with this index would confirm the receiver's claims in time.
    Probe(u8),
    /// Asks for [`Host::has_book`].
    HasBook,
}

/// What the sender of a [`SiblingMessage`] may lack.
#[derive(Serialize, Deserialize)]
struct Reply {
    claims: Vec<Arc<Claim>>,
    register: Option<HoldRegister>,
}

impl State {
    pub(super) fn encode_reply<'a>(
        &self,
        claims: impl Iterator<Item = &'a Arc<Claim>>,
        has_register: bool,
    ) -> Bytes {
        wire::encode(&Reply {
            claims: claims.cloned().collect(),
            register: has_register.then(|| self.membership.get_register().clone()),
        })
    }
}

pub(super) fn encode_message(claims: &[Arc<Claim>], needs_sync: bool) -> Bytes {
    let claims = claims.to_vec();
    wire::encode(&SiblingMessage::Store { claims, needs_sync })
}

impl HoldKeeper {
    /// Asks for a write of all that is in memory. Returns the write's number.
    pub(super) fn request_write(&self) -> u64 {
        let number = self.state.lock().write_count + 1;
        (self.requested_write_count).send_modify(|count| *count = number.max(*count));
        number
    }

    /// Returns once all that was in memory is durable. It waits while the disk fails.
    pub(super) async fn sync_file(&self) {
        let number = self.request_write();
        let is_durable = |state: &mut State| (state.durable_write_count >= number).then_some(());
        self.wait_for_event(&self.durable_writes, is_durable).await
    }

    pub(super) async fn write_file_forever(&self, host: &impl Host) {
        let mut requests = self.requested_write_count.subscribe();
        // `None` if the next write must replace the file, whose end may be torn.
        let mut record_count: Option<usize> = None;
        let (mut number, mut last_nonce) = (0, None);
        let get_membership = |State { membership, .. }: &State| {
            (
                membership.get_join().cloned(),
                membership.get_complete_fences().clone(),
            )
        };
        let mut written_membership = get_membership(&self.state.lock());
        loop {
            let request = requests.wait_for(|&count| count > number);
            let is_requested = timeout(SYNC_INTERVAL, request).await.is_ok();
            let write = {
                let state = &mut *self.state.lock();
                let membership = get_membership(state);
                let mut claims = take(&mut state.unwritten_claims);
                // The file's clocks must keep an expired claim from counting after a restart.
                let has_change = !claims.is_empty()
                    || membership != written_membership
                    || state.store.has_expired_claim(state.get_latest_time(host));
                if !(is_requested || has_change) && state.write_error.is_none() {
                    continue;
                }
                let max_count = 2 * state.store.list_claims().len() + MIN_OBSOLETE_RECORD_COUNT;
                let is_replacement = record_count.take_if(|count| *count > max_count).is_some()
                    || record_count.is_none();
                if is_replacement {
                    claims = state.store.list_claims().cloned().collect();
                }
                record_count = Some(record_count.unwrap_or(0) + claims.len() + 1);
                state.write_count += 1;
                (number, written_membership) = (state.write_count, membership.clone());
                let ((join, fences), nonce) = (membership, host.create_rng().random());
                FileWrite {
                    is_replacement,
                    frame: Frame {
                        claims,
                        removed_closure_ids: is_replacement
                            .then(|| state.store.removed_closure_ids.clone()),
                        latest_booking: state.membership.get_latest_booking(),
                        cursors: state.list_durable_cursors(),
                        join,
                        fences,
                        ages: state.read_expiry_clocks(host).ages.build_report(),
                        shard_clocks: state.shard_clocks.clone(),
                        ages_read_at: host.read_boot_time(),
                        previous_nonce: last_nonce.replace(nonce).filter(|_| !is_replacement),
                    },
                    secret: host.get_secret(),
                    nonce,
                }
            };
            let mut write = pin!(host.write_file(write));
            let result = match timeout(REPLICATION_TIMEOUT, &mut write).await {
                Ok(result) => result,
                Err(_) => {
                    let error = format!(
                        "a write of the file of the holds has taken over {REPLICATION_TIMEOUT:?}"
                    );
                    self.update_state(|state| state.write_error = Some(error));
                    write.await
                }
            };
            self.update_state(|state| {
                state.write_error = (result.as_ref().err())
                    .map(|error| format!("the file of the holds cannot be written: {error}"));
            });
            if result.is_ok() {
                self.state.lock().durable_write_count = number;
                self.durable_writes.notify_waiters();
            } else {
                record_count = None;
                sleep(SYNC_INTERVAL).await;
            }
        }
    }

    /// Answers the `message` of one of the bank's own agents. Returns `None` unless it is stored.
    pub async fn answer_sibling(&self, host: &impl Host, message: &[u8]) -> Option<Bytes> {
        match wire::decode(message).ok()? {
            SiblingMessage::List { after } => Some(self.encode_claim_page(after)),
            SiblingMessage::Joined(register) => {
                self.update_state(|state| state.membership.record_register(&register));
                Some(Bytes::new())
            }
            SiblingMessage::Store { claims, needs_sync } => {
                self.merge_claims(&claims);
                (claims.iter()).for_each(|claim| self.state.lock().store.confirm_deletion(claim));
                if needs_sync {
                    timeout(REPLICATION_TIMEOUT, self.sync_file()).await.ok()?;
                }
                let state = self.state.lock();
                let funded_claims = (claims
                    .iter()
                    .filter(|claim| claim.state == ClaimState::Submitted))
                .flat_map(|claim| state.store.list_hold_claims(&claim.hold_id))
                .filter(|claim| claim.get_funding().is_some());
                let later_claims = claims.iter().filter_map(|claim| {
                    (state.store.get_claim(claim.id))
                        .filter(|known| claim.is_changed() && known.is_later_than(claim))
                });
                Some(state.encode_reply(funded_claims.chain(later_claims), false))
            }
            SiblingMessage::Prepare(hold_id) => Some(self.answer_preparation(&hold_id).await),
            SiblingMessage::Get(ids) => {
                let state = &mut *self.state.lock();
                let ages = state.age_clock.read_ages().build_report();
                let claims = ids.into_iter().filter_map(|id| state.store.get_claim(id));
                Some(wire::encode(&(Vec::from_iter(claims), ages)))
            }
            SiblingMessage::HasBook => Some(wire::encode(&host.has_book())),
            SiblingMessage::Probe(index) => {
                let reply = timeout(
                    FENCE_TIMEOUT,
                    host.call_sibling(index, encode_message(&[], true)),
                );
                Some(wire::encode(&matches!(reply.await, Ok(Some(_)))))
            }
        }
    }

    /// Returns `None` unless `bytes` are a [`Reply`].
    fn merge_reply(&self, bytes: &[u8]) -> Option<()> {
        let reply: Reply = wire::decode(bytes).ok()?;
        self.merge_claims(&reply.claims);
        if let Some(register) = reply.register {
            self.update_state(|state| state.membership.record_register(&register));
        }
        Some(())
    }

    pub(super) fn merge_claims(&self, claims: &[Arc<Claim>]) {
        let state = &mut *self.state.lock();
        claims.iter().for_each(|claim| state.merge_claim(claim));
    }

    /// Returns once the sibling with `index` has confirmed `message`, or its `epoch` is fenced.
    async fn cover_sibling(&self, host: &impl Host, index: u8, epoch: u64, message: Bytes) {
        let has_fenced = || self.state.lock().membership.has_fenced(index, epoch);
        if has_fenced() {
            return;
        }
        let request_fence = || {
            if self.state.lock().membership.request_fence(index, epoch) {
                self.changes.notify_waiters();
            }
        };
        let fence_time = Instant::now() + FENCE_TIMEOUT;
        let confirmation = async {
            while (host.call_sibling(index, message.clone()).await)
                .and_then(|reply| self.merge_reply(&reply))
                .is_none()
            {
                request_fence();
                sleep(RETRY_DELAY).await;
            }
        };
        let fence = async {
            // The usual confirmation comes first, so that it costs no subscription.
            sleep(RETRY_DELAY).await;
            loop {
                let change = self.changes.notified();
                if has_fenced() {
                    return;
                } else if Instant::now() < fence_time {
                    drop(timeout_at(fence_time, change).await);
                } else {
                    request_fence();
                    change.await;
                }
            }
        };
        tokio::select! {
            biased;
            () = confirmation => {}
            () = fence => {}
        }
    }

    /// Returns once the sibling with `index` has `claims` in memory, or its `epoch` is fenced.
    pub(super) async fn inform_sibling(
        &self,
        host: &impl Host,
        index: u8,
        epoch: u64,
        claims: &[Arc<Claim>],
    ) {
        (self.cover_sibling(host, index, epoch, encode_message(claims, false))).await
    }

    /// Returns once each sibling has confirmed `message` or is fenced, with the epochs for which that holds.
    pub(super) async fn cover_siblings(
        &self,
        host: &impl Host,
        message: Bytes,
    ) -> Result<AgentEpochs, HoldError> {
        let (epochs, siblings) = {
            let membership = &self.state.lock().membership;
            let siblings = Vec::from_iter(membership.list_siblings());
            (membership.get_known_epochs(), siblings)
        };
        let cover_sibling = async |index: u8| {
            let covering =
                self.cover_sibling(host, index, epochs[usize::from(index)], message.clone());
            (timeout(REPLICATION_TIMEOUT, covering).await)
                .map_err(|_| HoldError::NotReplicated(index))
        };
        let mut coverings = Vec::new();
        for index in siblings {
            coverings.push(cover_sibling(index));
        }
        try_join_all(coverings).await?;
        Ok(epochs)
    }

    /// Takes `claims`, which are in memory, to every agent that is not fenced. Returns the epochs that they cover.
    pub(super) async fn replicate_claims(
        &self,
        host: &impl Host,
        claims: &[Arc<Claim>],
    ) -> Result<AgentEpochs, HoldError> {
        let write = async {
            (timeout(REPLICATION_TIMEOUT, self.sync_file()).await)
                .map_err(|_| HoldError::NotWritten)
        };
        let covering = self.cover_siblings(host, encode_message(claims, true));
        Ok(try_join(write, covering).await?.1)
    }

    /// Tells the unfenced siblings of states that each could also read from the ledger.
    pub(super) async fn announce_claims(&self, host: &impl Host, claims: &[Arc<Claim>]) {
        let siblings = {
            let membership = &self.state.lock().membership;
            Vec::from_iter(
                (membership.list_siblings()).filter(|&index| !membership.is_fenced(index)),
            )
        };
        if !claims.is_empty() {
            let calls = (siblings.into_iter())
                .map(|index| host.call_sibling(index, encode_message(claims, false)));
            drop(timeout(FENCE_TIMEOUT, join_all(Vec::from_iter(calls))).await);
        }
    }
}
