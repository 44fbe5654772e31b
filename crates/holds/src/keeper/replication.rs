//! Takes claims to this agent's file and to its siblings' files.

use std::{mem::take, sync::Arc};

use bulwark_types::{
    hold_table::{AgentEpochs, HoldRegister},
    wire,
};
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all};
use rand::Rng;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{HoldError, HoldKeeper};
use crate::{
    claim::{Claim, ClaimId},
    file::{FileWrite, Frame},
    host::Host,
    timing::{FENCE_TIMEOUT, REPLICATION_TIMEOUT, RETRY_DELAY, SYNC_INTERVAL},
};

/// The file is replaced once it has twice as many records as there are claims, and this many more.
const MIN_OBSOLETE_RECORD_COUNT: usize = 4096;

/// A request between agents of one bank. It travels over TLS.
#[derive(Serialize, Deserialize)]
pub(super) enum SiblingMessage {
    Store {
        claims: Vec<Arc<Claim>>,
        /// Whether the receiver answers only once its file has the claims.
        needs_sync: bool,
    },
    /// Asks for a page of the claims whose IDs follow `after`.
    List { after: Option<ClaimId> },
    /// The sender's register after its join, so that no shard has to refuse a claim for lack of it.
    Joined(Box<HoldRegister>),
}

fn encode_message(claims: &[Arc<Claim>], needs_sync: bool) -> Bytes {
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
        let (number, mut durable) = (self.request_write(), self.durable_write_count.subscribe());
        drop(durable.wait_for(|&count| count >= number).await);
    }

    pub(super) async fn write_file_forever(&self, host: &impl Host) {
        let mut requests = self.requested_write_count.subscribe();
        // `None` if the next write must replace the file, whose end may be torn.
        let mut record_count: Option<usize> = None;
        let mut number = 0;
        let mut written_join = self.state.lock().membership.get_join().cloned();
        loop {
            let request = requests.wait_for(|&count| count > number);
            let is_requested = timeout(SYNC_INTERVAL, request).await.is_ok();
            let write = {
                let state = &mut *self.state.lock();
                let join = state.membership.get_join().cloned();
                let mut claims = take(&mut state.unwritten_claims);
                let has_change = !claims.is_empty() || join != written_join;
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
                (number, written_join) = (state.write_count, join.clone());
                FileWrite {
                    is_replacement,
                    frame: Frame {
                        claims,
                        cursors: state.cursors.clone(),
                        join,
                    },
                    secret: host.get_secret(),
                    nonce: host.create_rng().random(),
                }
            };
            let result = host.write_file(write).await;
            self.update_state(|state| {
                state.write_error = (result.as_ref().err())
                    .map(|error| format!("the file of the holds cannot be written: {error}"));
            });
            if result.is_ok() {
                self.durable_write_count.send_replace(number);
            } else {
                record_count = None;
                sleep(SYNC_INTERVAL).await;
            }
        }
    }

    /// Answers the `message` of one of the bank's own agents. Returns `None` unless it is stored.
    pub async fn answer_sibling(&self, message: &[u8]) -> Option<Bytes> {
        match wire::decode(message).ok()? {
            SiblingMessage::List { after } => Some(self.encode_claim_page(after)),
            SiblingMessage::Joined(register) => {
                self.update_state(|state| state.membership.record_register(&register));
                Some(Bytes::new())
            }
            SiblingMessage::Store { claims, needs_sync } => {
                self.merge_claims(&claims);
                if needs_sync {
                    timeout(REPLICATION_TIMEOUT, self.sync_file()).await.ok()?;
                }
                Some(Bytes::new())
            }
        }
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
                self.changes.send_replace(());
            }
        };
        let fence_time = Instant::now() + FENCE_TIMEOUT;
        let confirmation = async {
            while host.call_sibling(index, message.clone()).await.is_none() {
                request_fence();
                sleep(RETRY_DELAY).await;
            }
        };
        let fence = async {
            // The usual confirmation comes first, so that it costs no subscription.
            sleep(RETRY_DELAY).await;
            let mut changes = self.changes.subscribe();
            while !has_fenced() {
                if Instant::now() < fence_time {
                    drop(timeout_at(fence_time, changes.changed()).await);
                } else {
                    request_fence();
                    drop(changes.changed().await);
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

    /// Takes `claims`, which are in memory, to every agent that is not fenced. Returns the epochs that they cover.
    pub(super) async fn replicate_claims(
        &self,
        host: &impl Host,
        claims: &[Arc<Claim>],
    ) -> Result<AgentEpochs, HoldError> {
        let (epochs, siblings) = {
            let membership = &self.state.lock().membership;
            let siblings = Vec::from_iter(membership.list_siblings());
            (membership.get_known_epochs(), siblings)
        };
        let deadline = Instant::now() + REPLICATION_TIMEOUT;
        let write = async {
            (timeout_at(deadline, self.sync_file()).await).map_err(|_| HoldError::NotWritten)
        };
        let cover_sibling = async |index: u8| {
            let (epoch, message) = (epochs[usize::from(index)], encode_message(claims, true));
            (timeout_at(deadline, self.cover_sibling(host, index, epoch, message)).await)
                .map_err(|_| HoldError::NotReplicated(index))
        };
        let mut coverings = Vec::new();
        for index in siblings {
            coverings.push(cover_sibling(index));
        }
        try_join(write, try_join_all(coverings)).await?;
        Ok(epochs)
    }

    /// Sends `claims` to `siblings` once. Returns whether all have answered within [`FENCE_TIMEOUT`].
    pub(super) async fn send_claims(
        &self,
        host: &impl Host,
        siblings: Vec<u8>,
        claims: &[Arc<Claim>],
    ) -> bool {
        let calls = Vec::from_iter(
            (siblings.into_iter())
                .map(|index| host.call_sibling(index, encode_message(claims, false))),
        );
        (timeout(FENCE_TIMEOUT, join_all(calls)).await)
            .is_ok_and(|results| results.iter().all(Option::is_some))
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
            self.send_claims(host, siblings, claims).await;
        }
    }
}
