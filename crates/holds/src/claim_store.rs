//! All claims of a bank, in memory, so that no wait depends on whether a borrower has one. No I/O and no clock.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Bound,
    sync::Arc,
};

use bulwark_types::{
    borrower_id::{IdSchemes, PositionQuery},
    ids::JobId,
    time::Timestamp,
};

use crate::{
    borrower_index::BorrowerIndex,
    claim::{Claim, ClaimId, ClaimState, Closure, Hold},
    expiry::ExpiryClocks,
    held_claims::{FundedLoan, RowClaim},
    timing::REMOVAL_DELAY_MS,
};

fn set_presence<T: Ord>(set: &mut BTreeSet<T>, value: T, is_present: bool) {
    match is_present {
        true => set.insert(value),
        false => set.remove(&value),
    };
}

#[derive(Default)]
pub(crate) struct ClaimStore {
    /// The closed claims that have been removed. An old backup of a shard can still have them as funded.
    pub removed_closure_ids: BTreeSet<ClaimId>,
    claims: BTreeMap<ClaimId, Arc<Claim>>,
    /// The claims that can count.
    borrowers: BorrowerIndex,
    /// The claims that are unreleased or changed.
    by_hold: BTreeSet<(String, ClaimId)>,
    removal_times: BTreeSet<(Timestamp, ClaimId)>,
    unsettled_ids: BTreeSet<ClaimId>,
    extended_ids: BTreeSet<ClaimId>,
    funded_ids: BTreeSet<ClaimId>,
    unconfirmed_closure_ids: BTreeSet<ClaimId>,
    /// The claims whose outcomes this process has taken to the siblings.
    published_ids: BTreeSet<ClaimId>,
    /// The claims whose last change another agent can lack.
    uncommitted_ids: BTreeSet<ClaimId>,
    /// The versions of this agent's deletions that a crash or a fence can undo. Their claims still count.
    tentative_deletions: BTreeMap<ClaimId, u64>,
}

impl ClaimStore {
    fn set_indexed(&mut self, claim: &Claim, is_present: bool) {
        if claim.is_countable() {
            self.borrowers.set_presence(claim, is_present);
            let key = (claim.hold_id.clone(), claim.id);
            set_presence(&mut self.by_hold, key, is_present);
        }
        if claim.is_unsettled() {
            set_presence(&mut self.unsettled_ids, claim.id, is_present);
        }
        if claim.state == ClaimState::Extended {
            set_presence(&mut self.extended_ids, claim.id, is_present);
        }
        if claim.get_funding().is_some() {
            set_presence(&mut self.funded_ids, claim.id, is_present);
        }
        if claim.is_unconfirmed_closure() {
            set_presence(&mut self.unconfirmed_closure_ids, claim.id, is_present);
        }
        let key = (claim.get_removal_time(), claim.id);
        set_presence(&mut self.removal_times, key, is_present);
    }

    /// Returns false if the store has `claim` in its state or a later one, or a change that replaces it.
    ///
    /// A change replaces the other claims of its job. They have the same request, and the change's agent may
    /// lack one, or know that it was refused while a sibling takes it for the approved one.
    pub fn merge_claim(&mut self, claim: &Arc<Claim>) -> bool {
        if claim.is_changed()
            && !claim.is_released()
            && self.removed_closure_ids.contains(&claim.id)
        {
            return self.merge_claim(&claim.with_successor(ClaimState::Closed(Closure::default())));
        }
        let claim = &match self.get_claim(claim.id) {
            Some(known) if known.copy_shard != claim.copy_shard => {
                match claim.is_later_than(known) {
                    true => claim.without_copy_shard(),
                    false if known.copy_shard.is_some() => known.without_copy_shard(),
                    false => return false,
                }
            }
            Some(known) if !claim.is_later_than(known) => return false,
            _ => claim.clone(),
        };
        let is_replaceable = |claim: &Claim| !claim.is_changed() && !claim.is_released();
        if claim.is_changed() {
            let others = (self.list_job_claims(claim.id.job_id)).filter(|c| is_replaceable(c));
            for id in Vec::from_iter(others.map(|other| other.id)) {
                self.remove_claim(id);
            }
        } else if is_replaceable(claim)
            && (self.list_job_claims(claim.id.job_id)).any(|other| other.is_changed())
        {
            return false;
        }
        if let Some(former) = self.claims.insert(claim.id, claim.clone()) {
            self.set_indexed(&former, false);
        }
        self.set_indexed(claim, true);
        true
    }

    fn remove_claim(&mut self, id: ClaimId) {
        let claim = self.claims.remove(&id).expect("an index has the claim");
        self.set_indexed(&claim, false);
        self.published_ids.remove(&id);
        self.tentative_deletions.remove(&id);
        self.uncommitted_ids.remove(&id);
    }

    pub fn remove_ended_claims(&mut self, time: Timestamp) {
        while let Some(&(_, id)) = self.removal_times.first().filter(|entry| entry.0 < time) {
            if let ClaimState::Closed(_) = self.claims[&id].state {
                self.removed_closure_ids.insert(id);
            }
            self.remove_claim(id);
        }
    }

    /// Returns whether a stored claim can have expired at ledger time `time`.
    pub fn has_expired_claim(&self, time: Timestamp) -> bool {
        (self.removal_times.first()).is_some_and(|entry| entry.0 < time.add_ms(REMOVAL_DELAY_MS))
    }

    pub fn is_published(&self, id: ClaimId) -> bool {
        self.published_ids.contains(&id)
    }

    pub fn mark_published(&mut self, id: ClaimId) {
        if self.claims.contains_key(&id) {
            self.published_ids.insert(id);
        }
    }

    /// Records that `claim`, which has just been merged, may have reached no other agent.
    pub fn mark_uncommitted(&mut self, claim: &Claim) {
        if claim.is_changed() {
            self.uncommitted_ids.insert(claim.id);
        }
    }

    /// Keeps counting `claim`, which this agent has just deleted, until [`Self::confirm_deletion`].
    pub fn begin_deletion(&mut self, claim: &Claim) {
        self.tentative_deletions.insert(claim.id, claim.version);
    }

    fn is_tentative_deletion(&self, claim: &Claim) -> bool {
        self.tentative_deletions.get(&claim.id) == Some(&claim.version)
    }

    pub fn list_tentative_deletions(&self) -> impl Iterator<Item = &Arc<Claim>> {
        (self.tentative_deletions.keys().map(|id| &self.claims[id]))
            .filter(|claim| self.is_tentative_deletion(claim))
    }

    /// Records that the shards have `claim`.
    pub fn confirm_deletion(&mut self, claim: &Claim) {
        if self.is_tentative_deletion(claim) {
            self.tentative_deletions.remove(&claim.id);
        }
    }

    pub fn mark_committed(&mut self, claim: &Claim) {
        self.confirm_deletion(claim);
        if !(self.get_claim(claim.id)).is_some_and(|known| known.is_later_than(claim)) {
            self.uncommitted_ids.remove(&claim.id);
        }
    }

    /// Lists the uncommitted claims of `hold_id`, or of all holds.
    pub fn list_uncommitted_claims(&self, hold_id: Option<&str>) -> Vec<Arc<Claim>> {
        match hold_id {
            None => Vec::from_iter(
                self.uncommitted_ids
                    .iter()
                    .map(|id| self.claims[id].clone()),
            ),
            Some(hold_id) => (self.list_hold_claims(hold_id))
                .filter(|claim| self.uncommitted_ids.contains(&claim.id))
                .cloned()
                .collect(),
        }
    }

    pub fn get_claim(&self, id: ClaimId) -> Option<&Arc<Claim>> {
        self.claims.get(&id)
    }

    pub fn list_claims(&self) -> impl ExactSizeIterator<Item = &Arc<Claim>> {
        self.claims.values()
    }

    /// Iterates over the claims whose IDs follow `after`.
    pub fn list_later_claims(&self, after: Option<ClaimId>) -> impl Iterator<Item = &Arc<Claim>> {
        let start = after.map_or(Bound::Unbounded, Bound::Excluded);
        (self.claims.range((start, Bound::Unbounded))).map(|(_, claim)| claim)
    }

    pub fn list_unsettled_claims(&self) -> impl Iterator<Item = &Arc<Claim>> {
        self.unsettled_ids.iter().map(|id| &self.claims[id])
    }

    pub fn list_extended_claims(&self) -> impl Iterator<Item = &Arc<Claim>> {
        self.extended_ids.iter().map(|id| &self.claims[id])
    }

    pub fn list_funded_claims(&self) -> impl Iterator<Item = &Arc<Claim>> {
        self.funded_ids.iter().map(|id| &self.claims[id])
    }

    pub fn list_unconfirmed_closures(&self) -> impl Iterator<Item = &Arc<Claim>> {
        self.unconfirmed_closure_ids
            .iter()
            .map(|id| &self.claims[id])
    }

    /// Returns the loan of `claim`, if that is funded or booked.
    pub fn find_loan(&self, claim: &Claim) -> Option<FundedLoan> {
        let funding = claim.get_last_funding()?;
        // A booked claim with another funding belongs to another hold, which has had the same ID.
        let has_loan = |other: &&Arc<Claim>| {
            other.get_last_funding() == Some(funding)
                || (claim.get_funding().and(other.get_funding()))
                    .is_some_and(|other| other.loan_id == funding.loan_id)
        };
        let applicants = (self.list_hold_claims(&claim.hold_id).filter(has_loan))
            .flat_map(|claim| &claim.applicants);
        let borrower_ids =
            BTreeSet::from_iter(applicants.flat_map(|applicant| applicant.list_spellings()));
        Some(FundedLoan {
            funding: funding.clone(),
            borrower_ids: borrower_ids.into_iter().cloned().collect(),
        })
    }

    pub fn list_job_claims(&self, job_id: JobId) -> impl Iterator<Item = &Arc<Claim>> {
        let [first, last] = [0, u64::MAX].map(|nonce| ClaimId { job_id, nonce });
        self.claims.range(first..=last).map(|(_, claim)| claim)
    }

    /// Iterates over the unreleased and the changed claims, from those of the first hold ID of at least `start`.
    fn scan_holds(&self, start: &str) -> impl Iterator<Item = &Arc<Claim>> + use<'_> {
        let first_id = ClaimId {
            job_id: JobId([0; 16]),
            nonce: 0,
        };
        let keys = (
            Bound::Included((start.to_owned(), first_id)),
            Bound::Unbounded,
        );
        self.by_hold.range(keys).map(|(_, id)| &self.claims[id])
    }

    /// Iterates over the claims of `hold_id` that are unreleased or changed.
    pub fn list_hold_claims(&self, hold_id: &str) -> impl Iterator<Item = &Arc<Claim>> {
        (self.scan_holds(hold_id)).take_while(move |claim| claim.hold_id == hold_id)
    }

    /// Iterates over the holds that count by `clocks`, from the first ID of at least `start`.
    pub fn list_holds(&self, start: &str, clocks: ExpiryClocks) -> impl Iterator<Item = Hold> {
        let mut claims = (self
            .scan_holds(start)
            .filter(move |claim| claim.is_active(clocks.get_time(claim))))
        .cloned()
        .peekable();
        std::iter::from_fn(move || {
            let hold_id = claims.peek()?.hold_id.clone();
            let hold = std::iter::from_fn(|| claims.next_if(|claim| claim.hold_id == hold_id));
            Hold::from_claims(hold.collect())
        })
    }

    /// Returns what `rows` must count under `schemes`, by `clocks`.
    pub fn find_row_claims(
        &mut self,
        rows: &[PositionQuery],
        schemes: &IdSchemes,
        clocks: &ExpiryClocks,
    ) -> Vec<RowClaim> {
        if self.borrowers.schemes != *schemes {
            self.borrowers = BorrowerIndex::new(schemes.clone());
            (self.claims.values().filter(|claim| claim.is_countable()))
                .for_each(|claim| self.borrowers.set_presence(claim, true));
        }
        let mut claims = Vec::new();
        for (row_index, row) in rows.iter().enumerate() {
            let own_claim = (row.own_job_id).and_then(|id| self.list_job_claims(id).next());
            // A check replaces the claims of its hold, but no loan that was paid out without it.
            let is_replaced = |claim: &Claim| {
                own_claim.is_some_and(|own| {
                    let is_funded_together = own.get_funding().and(claim.get_funding()).is_some();
                    own.hold_id == claim.hold_id
                        && (claim.state <= ClaimState::Deleted || is_funded_together)
                })
            };
            let ids = (row.applicants.iter()).flat_map(|id| self.borrowers.list_claim_ids(id));
            let row_claims = ids.map(|id| &self.claims[id]).filter(|claim| {
                (claim.is_active(clocks.get_time(claim))
                    || claim.get_booking().is_some()
                    || self.is_tentative_deletion(claim))
                    && !is_replaced(claim)
            });
            claims.extend(row_claims.map(|claim| RowClaim {
                row_index,
                claim: claim.clone(),
                loan: self.find_loan(claim),
            }));
        }
        claims
    }
}
