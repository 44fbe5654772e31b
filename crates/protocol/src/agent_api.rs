//! Messages between the agents of two banks.

use serde::{Deserialize, Serialize};

use crate::{
    job::{JobHeader, SealedInput},
    subject::BorrowerSalt,
};

/// Asks a bank for its sealed position. The sender must be `header.submitter`.
#[derive(Clone, Serialize, Deserialize)]
pub struct ContributionRequest {
    /// The job to which the contribution is bound.
    pub header: JobHeader,
    /// The borrower whose position is requested.
    pub borrower_id: String,
    /// With `borrower_id`, opens the header's `borrower_commitment`.
    pub borrower_salt: BorrowerSalt,
}

/// The answer to a [`ContributionRequest`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum ContributionResponse {
    /// The bank's position.
    Sealed(SealedInput),
    /// The bank refuses, for a reason that does not depend on whether it knows the borrower.
    Refused(String),
}
