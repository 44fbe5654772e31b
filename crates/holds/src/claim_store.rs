//! All claims of a bank, in memory, so that no wait depends on whether a borrower has one. No I/O and no clock.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    ops::Bound,
    sync::Arc,
};

use bulwark_types::{
    borrower_id::{BorrowerId, IdSchemes, PositionQuery, reduce_key_text},
    ids::JobId,
    time::Timestamp,
};

use crate::claim::{Amounts, Claim, ClaimId, Funding, Hold, compute_largest_amounts};

/// The claims that some rows must count, unless the book has their loans.
pub struct HeldClaims {
    /// The vote's `hold_epoch`.
    pub epoch: u64,
    /// With their rows' indexes, in the order of those and of the hold IDs.
    claims: Vec<(usize, Arc<Claim>)>,
}

impl HeldClaims {
    /// Lists the loans to look up, in the book that supplies the positions and after this value was read.
    pub fn list_fundings(&self) -> impl Iterator<Item = &Funding> {
        (self.claims.iter()).filter_map(|(_, claim)| claim.get_funding())
    }

    /// Returns each hold's row index and amounts. `is_booked` has an element for each of [`Self::list_fundings`].
    pub fn list_amounts(mut self, is_booked: &[bool]) -> Vec<(usize, Amounts)> {
        let mut is_booked = is_booked.iter();
        (self.claims)
            .retain(|(_, claim)| claim.get_funding().is_none() || is_booked.next() != Some(&true));
        let holds = (self.claims).chunk_by(|a, b| (a.0, &a.1.hold_id) == (b.0, &b.1.hold_id));
        let get_amounts = |claims: &[(usize, Arc<Claim>)]| {
            let amounts = compute_largest_amounts(claims.iter().map(|(_, claim)| claim));
            (claims[0].0, amounts)
        };
        holds.map(get_amounts).collect()
    }
}

fn set_presence<T: Ord>(set: &mut BTreeSet<T>, value: T, is_present: bool) {
    match is_present {
        true => set.insert(value),
        false => set.remove(&value),
    };
}

/// The unreleased claims of each borrower.
#[derive(Default)]
struct BorrowerIndex {
    schemes: IdSchemes,
    /// By the key text, which also selects the query budget.
    by_key_text: HashMap<String, BTreeSet<ClaimId>>,
    /// IDs that later schemes refuse count for every ID that differs only in punctuation and leading zeros.
    by_reduced_text: HashMap<String, BTreeSet<ClaimId>>,
}

/// Returns the reduced text of an `id` that the schemes refuse.
fn reduce_free_form_id(id: &str) -> String {
    let text = IdSchemes::default().parse_cell_with(id, |_, text| reduce_key_text(text));
    (text.unwrap_or_else(|_| reduce_key_text(&id.to_lowercase()))).to_string()
}

impl BorrowerIndex {
    fn set_presence(&mut self, claim: &Claim, is_present: bool) {
        for id in &claim.borrower_ids {
            let (index, text) = match self.schemes.parse_cell_with(id, |_, text| text.to_owned()) {
                Ok(text) => (&mut self.by_key_text, text),
                Err(_) => (&mut self.by_reduced_text, reduce_free_form_id(id)),
            };
            let ids = index.entry(text.clone()).or_default();
            set_presence(ids, claim.id, is_present);
            if ids.is_empty() {
                index.remove(&text);
            }
        }
    }

    fn list_claim_ids(&self, borrower: &BorrowerId) -> impl Iterator<Item = &ClaimId> {
        let find_former_ids = |text: &str| {
            (!self.by_reduced_text.is_empty())
                .then(|| self.by_reduced_text.get(&*reduce_key_text(text)))?
        };
        let find_ids = |_, text: &str| [self.by_key_text.get(text), find_former_ids(text)];
        // The schemes may have changed since the request was parsed, and with them the key text of its ID.
        let id = borrower.as_submitted();
        let sets = match self.by_key_text.is_empty() && self.by_reduced_text.is_empty() {
            true => [None; 2],
            false => (self.schemes.parse_cell_with(id, find_ids))
                .unwrap_or_else(|_| [None, self.by_reduced_text.get(&reduce_free_form_id(id))]),
        };
        sets.into_iter().flatten().flatten()
    }
}

#[derive(Default)]
pub(crate) struct ClaimStore {
    claims: BTreeMap<ClaimId, Arc<Claim>>,
    borrowers: BorrowerIndex,
    /// The claims that are unreleased or changed.
    by_hold: BTreeSet<(String, ClaimId)>,
    removal_times: BTreeSet<(Timestamp, ClaimId)>,
    unsettled_ids: BTreeSet<ClaimId>,
    funded_ids: BTreeSet<ClaimId>,
    /// The claims whose outcomes this process has taken to the siblings.
    published_ids: BTreeSet<ClaimId>,
}

impl ClaimStore {
    fn set_indexed(&mut self, claim: &Claim, is_present: bool) {
        if !claim.is_released() {
            self.borrowers.set_presence(claim, is_present);
        }
        if !claim.is_released() || claim.is_changed() {
            let key = (claim.hold_id.clone(), claim.id);
            set_presence(&mut self.by_hold, key, is_present);
        }
        if claim.is_unsettled() {
            set_presence(&mut self.unsettled_ids, claim.id, is_present);
        }
        if claim.get_funding().is_some() {
            set_presence(&mut self.funded_ids, claim.id, is_present);
        }
        let key = (claim.get_removal_time(), claim.id);
        set_presence(&mut self.removal_times, key, is_present);
    }

    /// Returns false if the store has `claim` in its state or a later one, or a change that replaces it.
    ///
    /// A change replaces the other claims of its job. They have the same request, and the change's agent may
    /// lack one, or know that it was refused while a sibling takes it for the approved one.
    pub fn merge_claim(&mut self, claim: &Arc<Claim>) -> bool {
        let claim = &match self.get_claim(claim.id) {
            Some(known) if known.copy_shard != claim.copy_shard => {
                if known.copy_shard.is_none() && known.state >= claim.state {
                    return false;
                }
                let state = (&known.state).max(&claim.state).clone();
                claim.with_state(state).without_copy_shard()
            }
            Some(known) if known.state >= claim.state => return false,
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
    }

    pub fn remove_ended_claims(&mut self, time: Timestamp) {
        while let Some(&(_, id)) = self.removal_times.first().filter(|entry| entry.0 < time) {
            self.remove_claim(id);
        }
    }

    pub fn is_published(&self, id: ClaimId) -> bool {
        self.published_ids.contains(&id)
    }

    pub fn mark_published(&mut self, id: ClaimId) {
        if self.claims.contains_key(&id) {
            self.published_ids.insert(id);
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

    pub fn list_funded_claims(&self) -> impl Iterator<Item = &Arc<Claim>> {
        self.funded_ids.iter().map(|id| &self.claims[id])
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

    /// Iterates over the holds that count at `time`, from the first ID of at least `start`.
    pub fn list_holds(&self, start: &str, time: Timestamp) -> impl Iterator<Item = Hold> {
        let mut claims = (self
            .scan_holds(start)
            .filter(move |claim| claim.is_active(time)))
        .cloned()
        .peekable();
        std::iter::from_fn(move || {
            let hold_id = claims.peek()?.hold_id.clone();
            let hold = std::iter::from_fn(|| claims.next_if(|claim| claim.hold_id == hold_id));
            Hold::from_claims(hold.collect())
        })
    }

    /// Returns what `rows` must count under `schemes`, at ledger time `time`.
    pub fn find_held_claims(
        &mut self,
        rows: &[PositionQuery],
        schemes: &IdSchemes,
        time: Timestamp,
        epoch: u64,
    ) -> HeldClaims {
        if self.borrowers.schemes != *schemes {
            self.borrowers = BorrowerIndex {
                schemes: schemes.clone(),
                ..BorrowerIndex::default()
            };
            (self.claims.values().filter(|claim| !claim.is_released()))
                .for_each(|claim| self.borrowers.set_presence(claim, true));
        }
        let mut claims = Vec::new();
        for (index, row) in rows.iter().enumerate() {
            let own_claim = (row.own_job_id).and_then(|id| self.list_job_claims(id).next());
            let ids = (row.applicants.iter()).flat_map(|id| self.borrowers.list_claim_ids(id));
            let row_claims = ids.map(|id| &self.claims[id]).filter(|claim| {
                claim.is_active(time) && own_claim.is_none_or(|own| own.hold_id != claim.hold_id)
            });
            claims.extend(row_claims.map(|claim| (index, claim.clone())));
        }
        claims.sort_by(|a, b| (a.0, &a.1.hold_id).cmp(&(b.0, &b.1.hold_id)));
        HeldClaims { epoch, claims }
    }
}
