//! The borrowers of one check. The submitter and each contributor accept the same lists.
//!
//! Invariant: no two applicants share a query budget, so each costs its own unit.

use crate::{
    borrower_id::{BorrowerId, BorrowerIdError},
    topology::ClusterSettings,
};

/// The most applicants of one check: its borrower and three co-borrowers.
pub const MAX_APPLICANT_COUNT: usize = 4;

/// A list of IDs does not name the applicants of a check. The message has no ID.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum ApplicantError {
    /// The list is empty or too long.
    #[error("a check has one borrower and at most {} co-borrowers", MAX_APPLICANT_COUNT - 1)]
    Count,
    /// The ID with this index is invalid.
    #[error("{1}")]
    InvalidId(usize, BorrowerIdError),
    /// The ID with this index is a spelling of an earlier one.
    #[error("the ID names the same borrower as an earlier ID of the check")]
    Repeated(usize),
}

impl ApplicantError {
    /// Returns the path of the invalid member in a request.
    pub fn get_field(self) -> String {
        match self {
            Self::Count => "co_borrower_ids".to_owned(),
            Self::InvalidId(0, _) => "borrower_id".to_owned(),
            Self::InvalidId(index, _) | Self::Repeated(index) => {
                format!("co_borrower_ids[{}]", index - 1)
            }
        }
    }
}

impl ClusterSettings {
    /// Parses a check's `borrower_id`, followed by its `co_borrower_ids`.
    pub fn parse_applicants(&self, ids: &[String]) -> Result<Vec<BorrowerId>, ApplicantError> {
        if !(1..=MAX_APPLICANT_COUNT).contains(&ids.len()) {
            return Err(ApplicantError::Count);
        }
        let mut applicants = Vec::<BorrowerId>::with_capacity(ids.len());
        for (index, text) in ids.iter().enumerate() {
            let id = (self.parse_borrower_id(text))
                .map_err(|error| ApplicantError::InvalidId(index, error))?;
            if (applicants.iter()).any(|other| other.as_key_text() == id.as_key_text()) {
                return Err(ApplicantError::Repeated(index));
            }
            applicants.push(id);
        }
        Ok(applicants)
    }
}
