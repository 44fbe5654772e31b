//! Sealed inputs: any replica stores, announces and serves copies, and the leader counts them.

use std::{sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{GroupResponse, LedgerResponse};
use bulwark_types::{
    INPUT_COPY_COUNT, TIMEOUT_RANGE_MS,
    ids::{BankId, Digest, GroupId},
    job::Job,
    time::Timestamp,
};
use futures::{FutureExt, future::join_all};
use tokio::time::timeout;

use super::{
    Ledger, RequestError,
    validation::{check_inputs, check_ownership, require},
};
use crate::{
    inputs::InputRecord,
    peer::{PeerRequest, PeerResponse, call_peer},
};

/// How long a submission waits for its copies before the agent learns which are missing.
const COPY_TIMEOUT: Duration = Duration::from_millis(250);
/// Only a silent peer takes this long.
pub(super) const PEER_TIMEOUT: Duration = Duration::from_secs(1);

impl Ledger {
    /// Returns when the copy of `job` is durable on this replica.
    pub(super) async fn store_inputs(
        &self,
        caller: BankId,
        job: &Job,
    ) -> Result<LedgerResponse, RequestError> {
        let view = (self.get_view)();
        let is_member = view.topology.banks.contains_key(&caller);
        require!(is_member, "{caller} is not a member bank");
        check_ownership(&view, self.shard, caller, &job.header)?;
        let manifest = job.build_manifest();
        check_inputs(&manifest)?;
        // The agent's and this replica's estimates of ledger time can each be off by the skew bound.
        let max_timeout_ms = u64::from(*TIMEOUT_RANGE_MS.end())
            .saturating_add(2 * view.topology.settings.clock_skew_bound_ms);
        let (deadline, mut now) = (job.header.deadline, self.get_lower_time_bound());
        // A follower that gets entries may have no ledger time, and its copy may be needed.
        if deadline.get_ms_since(now) > max_timeout_ms {
            self.replica.wait_for_ledger_time().await;
            now = Timestamp((self.replica.get_ledger_time()).ok_or(RequestError::OutcomeUnknown)?);
        }
        require!(
            deadline.get_ms_since(now) <= max_timeout_ms,
            "deadline {deadline} is more than {max_timeout_ms} ms after ledger time {now}"
        );
        let digest = manifest.compute_digest();
        let record = InputRecord::new(job, digest);
        let Ok(write) = self.inputs.write_record(record) else {
            return Ok(LedgerResponse::NoCopy);
        };
        write.await;
        // Only an announced copy counts, so the agent should prefer a replica that reaches the leader.
        if self.status.borrow().leader.is_none() {
            let mut status = self.status.clone();
            let leader = status.wait_for(|status| status.leader.is_some());
            if timeout(PEER_TIMEOUT, leader).await.is_err() {
                return Err(RequestError::OutcomeUnknown);
            }
            self.announce_inputs(vec![digest]);
        }
        Ok(LedgerResponse::InputsStored)
    }

    /// Returns ledger time, or without it the time of the last applied entry.
    fn get_lower_time_bound(&self) -> Timestamp {
        (self.replica.get_ledger_time())
            .map_or_else(|| self.shared.core.lock().state.get_time(), Timestamp)
    }

    /// Returns the time before which every deadline has passed, also while no entry is applied.
    pub(super) fn get_input_expiry_time(&self) -> Timestamp {
        let skew_bound_ms = self.config.clock_skew_bound.as_millis() as u64;
        let estimate = Timestamp(self.replica.get_ledger_time().unwrap_or(0));
        (self.shared.core.lock().state.get_time()).max(estimate.subtract_ms(2 * skew_bound_ms))
    }

    /// Returns the whole job with `digest` to its candidate `group`, which verifies that digest.
    pub(super) async fn serve_inputs(
        &self,
        group: GroupId,
        digest: Digest,
    ) -> Result<LedgerResponse, RequestError> {
        let Some(job) = self.inputs.read_job(digest).await else {
            return Ok(LedgerResponse::NoCopy);
        };
        require!(
            job.header.candidates.contains(&group),
            "group {group} is not a candidate of the job"
        );
        metrics::counter!("bulwark_ledger_input_fetches_total").increment(1);
        Ok(LedgerResponse::Group(GroupResponse::Inputs(
            digest,
            Arc::new(job),
        )))
    }

    /// Tells the leader that the inputs with `digests` are durable here. It asks if this message is lost.
    pub(super) fn announce_inputs(&self, digests: Vec<Digest>) {
        let Some(leader) = self.status.borrow().leader else {
            return;
        };
        if leader == self.config.replica_index {
            return self.record_holder(leader, &digests);
        }
        let network = self.input_network.clone();
        let announcement = async move {
            let request = PeerRequest::AnnounceInputs(digests);
            call_peer(&*network, leader, request, PEER_TIMEOUT).await;
        };
        self.executor.spawn_task(announcement.boxed());
    }

    pub(super) fn record_holder(&self, replica: u8, digests: &[Digest]) {
        for &digest in digests {
            self.announcements.record_holder(digest, replica);
        }
    }

    /// Returns the mask of the replicas that hold the inputs with `digest`, once they are a majority or
    /// after [`COPY_TIMEOUT`]. Those of `claimed_mask` are asked, since they may have told another leader.
    pub(super) async fn wait_for_holders(&self, digest: Digest, claimed_mask: u8) -> u8 {
        let mut holders = self.announcements.watch_holders(digest);
        let asked_mask = claimed_mask & !*holders.borrow();
        if asked_mask != 0 {
            self.ask_holders(digest, asked_mask);
        }
        let majority = holders.wait_for(|mask| mask.count_ones() >= INPUT_COPY_COUNT);
        drop(timeout(COPY_TIMEOUT, majority).await);
        *holders.borrow()
    }

    /// An answer also counts if it comes too late for this submission.
    fn ask_holders(&self, digest: Digest, mask: u8) {
        let ask_replica = |index| {
            let (network, store) = (self.input_network.clone(), self.inputs.clone());
            let announcements = self.announcements.clone();
            let is_local = index == self.config.replica_index;
            async move {
                let request = PeerRequest::HasInputs(digest);
                let has_inputs = match is_local {
                    true => store.has_record(digest).await,
                    false => matches!(
                        call_peer(&*network, index, request, PEER_TIMEOUT).await,
                        PeerResponse::HasInputs(true)
                    ),
                };
                if has_inputs {
                    announcements.record_holder(digest, index);
                }
            }
        };
        let indexes = (0..self.config.replica_count).filter(|index| mask >> index & 1 == 1);
        (self.executor).spawn_task(join_all(indexes.map(ask_replica)).map(drop).boxed());
    }
}
