//! What a bank's own desk does with holds: it places and reads them.

use std::sync::Arc;

use bulwark_types::{
    borrower_id::BorrowerId,
    hold_table::{AgentEpochs, ClaimWrite, HoldEntry, HoldSync},
    ids::{JobId, ShardId},
    time::Timestamp,
};
use futures::{StreamExt, future::try_join, stream::FuturesUnordered};
use rand::Rng;
use tokio::time::{Instant, timeout};

use super::{HoldError, HoldKeeper, State};
use crate::{
    applicant::Applicant,
    cipher::build_entry,
    claim::{Amounts, Claim, ClaimId, ClaimState, Hold},
    host::Host,
    timing::SILENCE_TIMEOUT,
};

/// An attempt is repeated if the shard of its copy has become silent, or an agent has joined.
const MAX_PLACEMENT_COUNT: usize = 3;

/// The hold of one submission.
pub struct NewClaim {
    /// The desk's ID.
    pub hold_id: String,
    /// Equal for all submissions of one idempotency key and body.
    pub request_id: u64,
    /// The borrower and the co-borrowers.
    pub applicants: Vec<BorrowerId>,
    /// The new loan.
    pub amounts: Amounts,
    /// The public ID of the submission's job.
    pub job_id: JobId,
    /// The job's shard.
    pub shard: ShardId,
    /// The job's deadline, until which the claim counts at least.
    pub deadline: Timestamp,
    /// By how much the request's arrival precedes `deadline`.
    pub timeout_ms: u32,
    /// The request's arrival.
    pub arrived_at: Instant,
    /// The time to live, from the request's arrival.
    pub ttl_ms: u64,
}

impl HoldKeeper {
    /// Returns once every later vote of the bank counts `new_claim`, if its job is submitted with the result.
    pub async fn place_claim(
        &self,
        host: &impl Host,
        new_claim: NewClaim,
    ) -> Result<(ClaimId, ClaimWrite), HoldError> {
        let (shard, job_id) = (new_claim.shard, new_claim.job_id);
        if self
            .state
            .lock()
            .membership
            .get_recovery_id(shard)
            .is_none()
        {
            self.add_shards([shard]);
        }
        let find_recovery_id = |state: &mut State, _| {
            (state.membership.get_recovery_id(shard))
                .filter(|&id| state.membership.has_joined((shard, id)))
        };
        let recovery_id = self.wait_for_catch_up(find_recovery_id).await?;
        let initial_age_ms = new_claim.arrived_at.elapsed().as_millis() as u32;
        let created_at = (self.state.lock().age_clock).read_time(|| host.create_rng().random());
        let claim = Arc::new(Claim {
            recovery_id,
            copy_shard: self.find_copy_shard(shard)?,
            id: ClaimId {
                job_id,
                nonce: host.create_rng().random(),
            },
            hold_id: new_claim.hold_id,
            request_id: Some(new_claim.request_id),
            applicants: new_claim
                .applicants
                .iter()
                .map(Applicant::from_id)
                .collect(),
            amounts: new_claim.amounts,
            shard,
            deadline: new_claim.deadline,
            timeout_ms: new_claim.timeout_ms,
            expires_at: (new_claim.deadline)
                .add_ms(new_claim.ttl_ms.saturating_sub(new_claim.timeout_ms.into())),
            created_at: Some(created_at),
            initial_age_ms,
            lost_ms: (host.get_expiry_clock(shard)).map_or(0, |clock| clock.lost_ms),
            version: 0,
            state: ClaimState::Submitted,
        });
        let is_funded = {
            let state = &mut *self.state.lock();
            let is_funded = state.has_funded_claim(&claim.hold_id);
            if !is_funded {
                state.merge_claim(&claim);
            }
            is_funded
        };
        if is_funded {
            return Err(self.confirm_funding(host, &claim.hold_id).await);
        }
        match self.store_claim(host, claim.clone()).await {
            Ok((claim, covered_epochs)) => {
                let admitted = claim.with_state(ClaimState::Admitted);
                let write = ClaimWrite {
                    recovery_id: claim.recovery_id,
                    covered_epochs,
                    entry: build_entry(&host.get_secret(), &admitted, &mut host.create_rng()),
                };
                Ok((claim.id, write))
            }
            Err(HoldError::Funded) => {
                self.release_refused_claim(host, claim.id).await?;
                Err(self.confirm_funding(host, &claim.hold_id).await)
            }
            Err(error) => {
                self.withdraw_claim(host, claim.id).await;
                Err(error)
            }
        }
    }

    /// Returns the error for a new claim of `hold_id`, which this agent has as funded.
    async fn confirm_funding(&self, host: &impl Host, hold_id: &str) -> HoldError {
        let read =
            self.read_committed(host, Some(hold_id), |state| state.has_funded_claim(hold_id));
        match read.await {
            Ok(true) => HoldError::Funded,
            Ok(false) => HoldError::Contended,
            Err(error) => error,
        }
    }

    /// Returns `None` if a claim for `shard` must go without a copy for now.
    fn find_copy_shard(&self, shard: ShardId) -> Result<Option<ShardId>, HoldError> {
        let membership = &self.state.lock().membership;
        match membership.find_copy_shard(shard) {
            None if !membership.allows_single_copy() => Err(HoldError::NoShard),
            copy_shard => Ok(copy_shard),
        }
    }

    /// Takes `claim` to every unfenced agent and a second shard. Returns it as it is stored, and the covered epochs.
    async fn store_claim(
        &self,
        host: &impl Host,
        mut claim: Arc<Claim>,
    ) -> Result<(Arc<Claim>, AgentEpochs), HoldError> {
        let mut copy_shard = claim.copy_shard;
        for _ in 0..MAX_PLACEMENT_COUNT {
            let replication = self.replicate_claims(host, std::slice::from_ref(&claim));
            let copy = self.write_copy(host, &claim, copy_shard);
            let (covered_epochs, epochs) = try_join(replication, copy).await?;
            // The siblings' replies have a funding that this agent has missed.
            if self.state.lock().has_funded_claim(&claim.hold_id) {
                return Err(HoldError::Funded);
            }
            let Some(epochs) = epochs else {
                claim = claim.without_copy_shard();
                self.merge_claims(std::slice::from_ref(&claim));
                copy_shard = self.find_copy_shard(claim.shard)?;
                continue;
            };
            // An agent that has read that shard before the copy has registered a later epoch there.
            if (epochs.iter().zip(covered_epochs)).all(|(&epoch, covered)| epoch <= covered) {
                return Ok((claim, covered_epochs));
            }
        }
        Err(HoldError::NoShard)
    }

    /// Writes `claim` to `shard`, if there is one. Returns the epochs that have joined there, unless it is silent.
    async fn write_copy(
        &self,
        host: &impl Host,
        claim: &Claim,
        shard: Option<ShardId>,
    ) -> Result<Option<AgentEpochs>, HoldError> {
        let Some(shard) = shard else {
            return Ok(Some(AgentEpochs::default()));
        };
        let entry = build_entry(&host.get_secret(), claim, &mut host.create_rng());
        let request = HoldSync {
            entries: vec![entry],
            ..HoldSync::default()
        };
        let call = timeout(SILENCE_TIMEOUT, host.sync_shard(shard, request));
        let Ok(Some(page)) = call.await else {
            self.update_state(|state| {
                state.membership.record_silence(shard);
                state.membership.request_read(shard);
            });
            return Ok(None);
        };
        self.state.lock().membership.record_register(&page.register);
        match page.has_stored_entries {
            true => Ok(Some(page.register.agents.map(|agent| agent.epoch))),
            false => Err(HoldError::NoShard),
        }
    }

    /// Releases a claim that is never submitted. A sibling that misses this has the proof after the deadline.
    async fn withdraw_claim(&self, host: &impl Host, id: ClaimId) {
        let claim = self.state.lock().store.get_claim(id).cloned();
        let claims = Vec::from_iter(claim.map(|claim| claim.with_state(ClaimState::Withdrawn)));
        self.merge_claims(&claims);
        self.announce_claims(host, &claims).await;
    }

    /// Returns once this agent knows the register of a history of its join, and `entries`, if there are any, are in
    /// that and a second one.
    pub(super) async fn write_to_shards(
        &self,
        host: &impl Host,
        entries: Vec<HoldEntry>,
    ) -> Result<(), HoldError> {
        let request = HoldSync {
            entries,
            ..HoldSync::default()
        };
        let write = async |shard| {
            let page = host.sync_shard(shard, request.clone()).await?;
            self.update_state(|state| {
                state.membership.record_register(&page.register);
                let history = (shard, page.cursor.recovery_id);
                (page.has_stored_entries && state.membership.has_joined(history)).then_some(shard)
            })
        };
        let shards = Vec::from_iter(self.state.lock().membership.list_joined_shards());
        let calls = FuturesUnordered::new();
        for shard in shards {
            calls.push(write(shard));
        }
        let mut stored_shards = calls.filter_map(std::future::ready);
        let first_shard = stored_shards.next().await.ok_or(HoldError::NoShard)?;
        if request.entries.is_empty() {
            return Ok(());
        }
        let (is_optional, copy_shard) = {
            let membership = &self.state.lock().membership;
            (
                membership.allows_single_copy(),
                membership.find_copy_shard(first_shard),
            )
        };
        if is_optional && copy_shard.is_none() {
            return Ok(());
        }
        let second_shard = timeout(SILENCE_TIMEOUT, stored_shards.next()).await;
        (is_optional || matches!(second_shard, Ok(Some(_))))
            .then_some(())
            .ok_or(HoldError::NoShard)
    }

    /// Calls `read_state` once a shard has given its time, in a state that has every acknowledged claim and change.
    pub(super) async fn read_linearizably<T>(
        &self,
        host: &impl Host,
        mut read_state: impl FnMut(&mut State) -> T,
    ) -> Result<T, HoldError> {
        self.wait_for_catch_up(|_, _| Some(())).await?;
        // Every shard has a fence that has let a claim skip this agent.
        self.write_to_shards(host, Vec::new()).await?;
        let read_timed_state = |state: &mut State, _| {
            (state.get_time(host) > Timestamp::default()).then(|| read_state(state))
        };
        self.wait_for_catch_up(read_timed_state).await
    }

    /// Like [`Self::read_linearizably`], once the changes of `hold_id`, or of all holds, in that state are committed.
    async fn read_committed<T>(
        &self,
        host: &impl Host,
        hold_id: Option<&str>,
        mut read_state: impl FnMut(&mut State) -> T,
    ) -> Result<T, HoldError> {
        let read = self.read_linearizably(host, |state| (read_state(state), state.get_epoch()));
        let (output, epoch) = read.await?;
        self.commit_known_changes(host, hold_id).await?;
        // A join can have replaced a change with that of a sibling.
        (self.state.lock().get_epoch() == epoch)
            .then_some(output)
            .ok_or(HoldError::CatchingUp)
    }

    /// Returns the first `max_count` active holds whose IDs follow `after`.
    pub async fn list_holds(
        &self,
        host: &impl Host,
        after: &str,
        max_count: usize,
    ) -> Result<Vec<Hold>, HoldError> {
        self.read_committed(host, None, |state| {
            let clocks = state.read_expiry_clocks(host);
            let holds = (state.store.list_holds(after, clocks)).filter(|hold| hold.id != after);
            holds.take(max_count).collect()
        })
        .await
    }

    /// Returns the active hold with `hold_id`.
    pub async fn get_hold(&self, host: &impl Host, hold_id: &str) -> Result<Hold, HoldError> {
        let claims = self.read_committed(host, Some(hold_id), |state| {
            state.list_active_claims(host, hold_id)
        });
        Hold::from_claims(claims.await?).ok_or(HoldError::NotFound)
    }
}
