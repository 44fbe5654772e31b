//! Finds the claims of a borrower under ID schemes that can differ from those under which they were placed.
//!
//! Invariant: a claim counts for its applicants under every later declaration of the schemes.

use std::collections::{BTreeSet, HashMap};

use bulwark_types::borrower_id::{BorrowerId, IdSchemes, reduce_field_text};

use crate::claim::{Claim, ClaimId};

type ClaimsByText = HashMap<String, BTreeSet<ClaimId>>;

fn set_claim_presence(index: &mut ClaimsByText, text: String, id: ClaimId, is_present: bool) {
    if is_present {
        index.entry(text).or_default().insert(id);
    } else if (index.get_mut(&text)).is_some_and(|ids| ids.remove(&id) && ids.is_empty()) {
        index.remove(&text);
    }
}

/// The claims of each borrower.
#[derive(Default)]
pub(crate) struct BorrowerIndex {
    pub schemes: IdSchemes,
    /// By the key text, which also selects the query budget.
    by_key_text: ClaimsByText,
    /// The applicants that `schemes` refuse count for every ID with the same reduced key text or field text.
    by_reduced_text: ClaimsByText,
}

impl BorrowerIndex {
    pub fn new(schemes: IdSchemes) -> Self {
        Self {
            schemes,
            ..Self::default()
        }
    }

    pub fn set_presence(&mut self, claim: &Claim, is_present: bool) {
        for applicant in &claim.applicants {
            let parse_id = |id: &String| {
                self.schemes
                    .parse_cell_with(id, |_, text| text.to_owned())
                    .ok()
            };
            let key_texts = Vec::from_iter(applicant.list_spellings().filter_map(parse_id));
            if key_texts.is_empty() {
                for text in applicant.list_reduced_texts(&self.schemes) {
                    set_claim_presence(&mut self.by_reduced_text, text, claim.id, is_present);
                }
            }
            for text in key_texts {
                set_claim_presence(&mut self.by_key_text, text, claim.id, is_present);
            }
        }
    }

    /// Iterates over the claims of `borrower`, some of them repeatedly.
    pub fn list_claim_ids(&self, borrower: &BorrowerId) -> impl Iterator<Item = &ClaimId> {
        // The schemes may have changed since the request was parsed, and with them the key text of its ID.
        let find_ids = |_, text: &str| self.by_key_text.get(text);
        let ids = (!self.by_key_text.is_empty()).then(|| {
            (self
                .schemes
                .parse_cell_with(borrower.as_submitted(), find_ids))
            .unwrap_or_else(|_| self.by_key_text.get(borrower.as_key_text()))
        });
        let former_ids = [borrower.as_key_text(), borrower.as_field_text()].map(|text| {
            (!self.by_reduced_text.is_empty())
                .then(|| self.by_reduced_text.get(&*reduce_field_text(text)))?
        });
        (ids.into_iter().chain(former_ids)).flatten().flatten()
    }
}
