//! Funds and deletes holds, in one order for all agents of the bank.
//!
//! Invariant: an agent decides a change only in a state that has every earlier change of that hold.
//!
//! An attempt registers itself, fetches the hold's changes from each sibling or fences it, and then decides in
//! one step. A sibling's fetch aborts the registered attempts of that hold. So of two concurrent attempts, one
//! has the other's decision or is aborted. A fenced agent confirms nothing, and the fence gives the later
//! decision the higher version.
//!
//! A decision can take any time to reach a sibling, at which the claim may have expired by then. So a funding first
//! extends the claim, and funds it only if every agent had that extension before the expiry.

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use bulwark_types::{time::Timestamp, wire};
use bytes::Bytes;
use futures::future::join_all;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{HoldError, HoldKeeper, State, replication::SiblingMessage};
use crate::{
    claim::{Claim, ClaimState, Closure, Funding, Hold, compute_revision},
    expiry::ExpiryClocks,
    host::Host,
    timing::{REPLICATION_TIMEOUT, RETRY_DELAY, SYNC_INTERVAL},
};

/// A funding has two steps, and one more for each check that enlarges the hold meanwhile.
const MAX_FUNDING_STEP_COUNT: usize = 4;

/// The undecided attempts to change one hold at this agent.
#[derive(Default)]
pub(super) struct Attempts {
    count: usize,
    /// How many fetches of siblings they have met.
    abort_count: u64,
}

/// Registers an attempt until it is dropped.
struct Attempt<'a> {
    keeper: &'a HoldKeeper,
    hold_id: &'a str,
    abort_count: u64,
}

impl<'a> Attempt<'a> {
    fn new(keeper: &'a HoldKeeper, hold_id: &'a str) -> Self {
        let state = &mut *keeper.state.lock();
        let attempts = state.attempts.entry(hold_id.to_owned()).or_default();
        attempts.count += 1;
        Self {
            keeper,
            hold_id,
            abort_count: attempts.abort_count,
        }
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let all_attempts = &mut self.keeper.state.lock().attempts;
        let attempts = all_attempts
            .get_mut(self.hold_id)
            .expect("it is registered");
        attempts.count -= 1;
        if attempts.count == 0 {
            all_attempts.remove(self.hold_id);
        }
    }
}

/// The claims to commit, or `None` to try again.
type Decision = Result<Option<Vec<Arc<Claim>>>, HoldError>;

fn check_revision(claims: &[Arc<Claim>], revision: Option<&str>) -> Result<(), HoldError> {
    (revision.is_none_or(|revision| revision == compute_revision(claims)))
        .then_some(())
        .ok_or(HoldError::Changed)
}

/// Returns whether each of `claims` is selected, or adds nothing to one that is.
fn is_hold_covered(claims: &[Arc<Claim>], is_selected: impl Fn(&Claim) -> bool) -> bool {
    (claims.iter())
        .all(|claim| (claims.iter()).any(|other| is_selected(other) && other.covers_claim(claim)))
}

/// Returns whether `claim` is funded, or can neither be declined nor expire at any agent within `duration`.
fn is_claim_fundable(
    host: &impl Host,
    clocks: &ExpiryClocks,
    claim: &Claim,
    duration: Duration,
) -> bool {
    let time = clocks.get_latest_time(
        claim,
        |shard| host.get_ledger_time(shard),
        |shard| host.get_expiry_clock(shard),
    );
    let is_unexpired = time.add_ms(duration.as_millis() as u64) <= claim.expires_at;
    !claim.is_unsettled() && (is_unexpired || claim.get_funding().is_some())
}

impl State {
    /// Lists the active claims of `hold_id` that a funding concerns. Beside a renewal, a larger claim that is past its
    /// `expires_at` is left to expire.
    fn list_claims_to_fund(&mut self, host: &impl Host, hold_id: &str) -> Vec<Arc<Claim>> {
        let mut claims = self.list_active_claims(host, hold_id);
        let clocks = self.read_expiry_clocks(host);
        let current_claims = Vec::from_iter(
            claims
                .iter()
                .filter(|claim| {
                    let time = clocks.get_latest_time(
                        claim,
                        |shard| host.get_ledger_time(shard),
                        |shard| host.get_expiry_clock(shard),
                    );
                    time <= claim.expires_at || claim.get_funding().is_some()
                })
                .cloned(),
        );
        if !current_claims.is_empty() {
            claims.retain(|claim| current_claims.iter().any(|other| other.covers_claim(claim)));
        }
        claims
    }

    /// Returns whether the first step of a funding can cover the active `claims` of a hold in time.
    fn can_fund_claims(&mut self, host: &impl Host, claims: &[Arc<Claim>]) -> bool {
        let clocks = self.read_expiry_clocks(host);
        is_hold_covered(claims, |claim| {
            is_claim_fundable(host, &clocks, claim, REPLICATION_TIMEOUT)
        })
    }

    /// Decides the next step of a funding whose previous step has committed `extended_claims`.
    fn decide_funding(
        &mut self,
        host: &impl Host,
        hold_id: &str,
        loan_id: Option<&str>,
        revision: Option<&str>,
        extended_claims: &[Arc<Claim>],
    ) -> Decision {
        let claims = self.list_claims_to_fund(host, hold_id);
        let former_funding = claims.iter().filter_map(|claim| claim.get_funding()).max();
        let loan_id =
            (loan_id.or(former_funding.map(|funding| &*funding.loan_id))).unwrap_or(hold_id);
        let has_loan_id =
            |claim: &Claim| (claim.get_funding()).is_some_and(|funding| funding.loan_id == loan_id);
        if !claims.iter().all(|claim| has_loan_id(claim)) {
            check_revision(&self.list_active_claims(host, hold_id), revision)?;
        }
        let (clocks, generation) = (
            self.read_expiry_clocks(host),
            self.membership.get_generation(),
        );
        let has_counted_everywhere = |claim: &Claim| {
            let is_extended = extended_claims.iter().any(|other| other.id == claim.id);
            (is_extended || claim.get_funding().is_some())
                && is_claim_fundable(host, &clocks, claim, Duration::ZERO)
        };
        if !is_hold_covered(&claims, has_counted_everywhere) {
            let extensions = (claims.iter())
                .filter(|claim| is_claim_fundable(host, &clocks, claim, Duration::ZERO))
                .map(|claim| match claim.is_changed() {
                    true => claim.clone(),
                    false => claim.with_change(ClaimState::Extended, generation),
                });
            return Ok(self
                .can_fund_claims(host, &claims)
                .then(|| extensions.collect()));
        }
        let earliest_time =
            former_funding.map_or(Timestamp(0), |funding| funding.funded_at.add_ms(1));
        let state = ClaimState::Funded(Funding {
            funded_at: self.get_time(host).max(earliest_time),
            loan_id: loan_id.to_owned(),
        });
        let fund_claim = |claim: &Arc<Claim>| match has_loan_id(claim) {
            true => claim.clone(),
            false => claim.with_change(state.clone(), generation),
        };
        Ok(Some(claims.iter().map(fund_claim).collect()))
    }

    /// Lists the claims whose fundings have not got beyond the first step before their expiry.
    fn list_expired_extensions(&mut self, host: &impl Host) -> Vec<Arc<Claim>> {
        let clocks = self.read_expiry_clocks(host);
        (self.store.list_extended_claims())
            .filter(|claim| clocks.get_time(claim) > claim.expires_at)
            .cloned()
            .collect()
    }

    fn decide_expiry(&mut self, host: &impl Host, hold_id: &str) -> Decision {
        let (state, generation) = (
            ClaimState::Closed(Closure::default()),
            self.membership.get_generation(),
        );
        let claims = (self.list_expired_extensions(host).into_iter())
            .filter(|claim| claim.hold_id == hold_id)
            .map(|claim| claim.with_change(state.clone(), generation));
        Ok(Some(claims.collect()))
    }

    fn decide_deletion(
        &mut self,
        host: &impl Host,
        hold_id: &str,
        includes_funded: bool,
        revision: Option<&str>,
    ) -> Decision {
        let claims = self.list_active_claims(host, hold_id);
        if !claims.is_empty() {
            check_revision(&claims, revision)?;
        }
        if !includes_funded && self.has_funded_claim(hold_id) {
            return Err(HoldError::Funded);
        }
        let deleted_claims = claims.iter().map(|claim| {
            let state = match claim.is_changed() {
                true => ClaimState::Closed(Closure::default()),
                false => ClaimState::Deleted,
            };
            claim.with_change(state, self.membership.get_generation())
        });
        // An earlier deletion may have failed before it reached the shards or the siblings.
        let former_claims =
            (self.store.list_hold_claims(hold_id)).filter(|claim| claim.is_released());
        Ok(Some(deleted_claims.chain(former_claims.cloned()).collect()))
    }
}

impl HoldKeeper {
    /// Answers [`SiblingMessage::Prepare`].
    pub(super) async fn answer_preparation(&self, hold_id: &str) -> Bytes {
        // The join finds a decision of this agent's last run, and otherwise gives the sibling's the higher version.
        self.wait_for_catch_up(|_, _| Some(())).await.ok();
        let state = &mut *self.state.lock();
        if let Some(attempts) = state.attempts.get_mut(hold_id) {
            attempts.abort_count += 1;
        }
        let claims = (state.store.list_hold_claims(hold_id)).filter(|claim| claim.is_changed());
        state.encode_reply(claims, true)
    }

    /// Merges the result of `decide` into a state that has every earlier change of `hold_id`. Returns it once
    /// it is committed, or `None` if another attempt is needed.
    async fn attempt_change(
        &self,
        host: &impl Host,
        hold_id: &str,
        decide: &impl Fn(&mut State) -> Decision,
    ) -> Decision {
        let attempt = Attempt::new(self, hold_id);
        self.read_linearizably(host, |_| ()).await?;
        let message = wire::encode(&SiblingMessage::Prepare(hold_id.to_owned()));
        let epochs = self.cover_siblings(host, message).await?;
        let (epoch, claims) = {
            let state = &mut *self.state.lock();
            let is_current = state.attempts[hold_id].abort_count == attempt.abort_count
                && state.membership.get_known_epochs() == epochs;
            let Some(epoch) = state.get_epoch().filter(|_| is_current) else {
                return Ok(None);
            };
            let Some(claims) = decide(state)? else {
                return Ok(None);
            };
            for claim in &claims {
                let was_active =
                    (state.store.get_claim(claim.id)).is_some_and(|known| !known.is_released());
                state.merge_claim(claim);
                if was_active && claim.is_released() {
                    state.store.begin_deletion(claim);
                }
            }
            (epoch, claims)
        };
        drop(attempt);
        if claims.is_empty() {
            return Err(HoldError::NotFound);
        }
        // After an error the outcome is unknown, so no second attempt may report that nothing has changed.
        self.confirm_changes(host, &claims, epoch).await?;
        Ok(Some(claims))
    }

    async fn change_hold(
        &self,
        host: &impl Host,
        hold_id: &str,
        decide: impl Fn(&mut State) -> Decision,
    ) -> Result<Vec<Arc<Claim>>, HoldError> {
        let deadline = Instant::now() + 2 * REPLICATION_TIMEOUT;
        while Instant::now() < deadline {
            let started_at = Instant::now();
            match self.attempt_change(host, hold_id, &decide).await {
                Ok(None) => {}
                Ok(Some(claims)) => return Ok(claims),
                Err(error @ (HoldError::NotFound | HoldError::Funded | HoldError::Changed)) => {
                    self.commit_known_changes(host, Some(hold_id)).await?;
                    return Err(error);
                }
                Err(error) => return Err(error),
            }
            // Of agents that have aborted each other's attempts, the one with the lowest index goes first.
            let delay = started_at.elapsed() * self.agent_index.into();
            sleep(delay.min(REPLICATION_TIMEOUT) + RETRY_DELAY).await;
        }
        Err(HoldError::Contended)
    }

    /// Returns once no outcome and no expiry that would change the funding of `hold_id` is outstanding.
    async fn wait_until_fundable(&self, host: &impl Host, hold_id: &str) {
        loop {
            let claims = {
                let state = &mut *self.state.lock();
                let claims = state.list_claims_to_fund(host, hold_id);
                if state.can_fund_claims(host, &claims) {
                    return;
                }
                claims
            };
            let lookups = (claims.into_iter().filter(|claim| claim.is_unsettled()))
                .map(|claim| self.look_up_outcome(host, claim));
            drop(timeout(REPLICATION_TIMEOUT, join_all(Vec::from_iter(lookups))).await);
            sleep(RETRY_DELAY).await;
        }
    }

    /// Makes the active claims of `hold_id` count until a book from now on has `loan_id`, which defaults to that
    /// of an earlier funding, or else to `hold_id`. A repeat changes nothing. Any other funding fails unless the
    /// hold has `revision`, if that is set.
    pub async fn fund_hold(
        &self,
        host: &impl Host,
        hold_id: &str,
        loan_id: Option<&str>,
        revision: Option<&str>,
    ) -> Result<Hold, HoldError> {
        let deadline = Instant::now() + 2 * REPLICATION_TIMEOUT;
        self.wait_for_catch_up(|_, _| Some(())).await?;
        if (timeout_at(deadline, self.wait_until_fundable(host, hold_id)).await).is_err() {
            let claims = self.state.lock().list_active_claims(host, hold_id);
            return Err(match claims.iter().any(|claim| claim.is_unsettled()) {
                true => HoldError::PendingCheck,
                false => HoldError::Overdue,
            });
        }
        let mut claims = Vec::new();
        for _ in 0..MAX_FUNDING_STEP_COUNT {
            let decide =
                |state: &mut State| state.decide_funding(host, hold_id, loan_id, revision, &claims);
            claims = self.change_hold(host, hold_id, decide).await?;
            if claims.iter().all(|claim| claim.get_funding().is_some()) {
                return Hold::from_claims(claims).ok_or(HoldError::NotFound);
            }
        }
        Err(HoldError::Contended)
    }

    pub(super) async fn close_extensions_forever(&self, host: &impl Host) {
        loop {
            sleep(SYNC_INTERVAL).await;
            let claims = self.state.lock().list_expired_extensions(host);
            for hold_id in BTreeSet::from_iter(claims.iter().map(|claim| &claim.hold_id)) {
                let decide = |state: &mut State| state.decide_expiry(host, hold_id);
                self.change_hold(host, hold_id, decide).await.ok();
            }
        }
    }

    /// Releases the claims of `hold_id`. It fails for a funded hold, unless `includes_funded` is set, and for a
    /// hold with another revision than `revision`, if that is set.
    pub async fn delete_hold(
        &self,
        host: &impl Host,
        hold_id: &str,
        includes_funded: bool,
        revision: Option<&str>,
    ) -> Result<(), HoldError> {
        let decide =
            |state: &mut State| state.decide_deletion(host, hold_id, includes_funded, revision);
        self.change_hold(host, hold_id, decide).await.map(drop)
    }
}
