//! Checks a loan desk's request.

use std::sync::Arc;

use bulwark_protocol::{
    MAX_AMOUNT_CENTS, MAX_CONTRIBUTOR_COUNT, TIMEOUT_RANGE_MS,
    borrower_id::BorrowerId,
    document::{CheckRequest, DEFAULT_TIMEOUT_MS},
    ids::BankId,
    policy::{DEFAULT_POLICY_NAME, Policy, PolicySet},
    sealing::VALUE_COUNT,
    topology::Topology,
    wire,
};
use zeroize::Zeroizing;

const APPLICATION_FIELDS: [&str; VALUE_COUNT] = [
    "application.monthly_income_cents",
    "application.requested_amount_cents",
    "application.monthly_payment_cents",
];

/// A field of a request is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{field}: {cause}")]
pub struct FieldError {
    pub field: String,
    pub cause: String,
}

impl FieldError {
    pub fn new(field: impl Into<String>, cause: impl Into<String>) -> Self {
        Self {
            field: field.into(),
            cause: cause.into(),
        }
    }
}

/// Parses the `borrower_id` of a request, in the format that `topology` declares.
pub fn parse_borrower_id(text: &str, topology: &Topology) -> Result<BorrowerId, FieldError> {
    BorrowerId::parse(text, topology.settings.borrower_id_format.as_ref())
        .map_err(|error| FieldError::new("borrower_id", error.to_string()))
}

/// A request whose every field is valid.
pub struct Check {
    pub borrower_id: BorrowerId,
    /// In ascending order.
    pub contributors: Vec<BankId>,
    pub timeout_ms: u32,
    pub policy: Arc<Policy>,
    pub application: Zeroizing<[u64; VALUE_COUNT]>,
}

impl Check {
    pub fn new(
        request: CheckRequest,
        topology: &Topology,
        policies: &PolicySet,
    ) -> Result<Self, FieldError> {
        let borrower_id = parse_borrower_id(&Zeroizing::new(request.borrower_id), topology)?;
        let timeout_ms = request.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if !TIMEOUT_RANGE_MS.contains(&timeout_ms) {
            let (minimum, maximum) = TIMEOUT_RANGE_MS.into_inner();
            let cause = format!("must be from {minimum} to {maximum}");
            return Err(FieldError::new("timeout_ms", cause));
        }
        let application = Zeroizing::new([
            request.application.monthly_income_cents,
            request.application.requested_amount_cents,
            request.application.monthly_payment_cents,
        ]);
        if let Some(index) = application
            .iter()
            .position(|&cents| cents > MAX_AMOUNT_CENTS)
        {
            let cause = format!("must be from 0 to {MAX_AMOUNT_CENTS}");
            return Err(FieldError::new(APPLICATION_FIELDS[index], cause));
        }
        let policy = (policies
            .get_by_name(request.policy.as_deref().unwrap_or(DEFAULT_POLICY_NAME)))
        .ok_or_else(|| {
            FieldError::new("policy", "this bank has approved no policy of that name")
        })?;
        Ok(Self {
            borrower_id,
            contributors: sort_contributors(request.contributors, topology)
                .map_err(|cause| FieldError::new("contributors", cause))?,
            timeout_ms,
            policy: policy.clone(),
            application,
        })
    }

    /// Encodes what a retry must repeat. The timeout, the contributors' order and the policy's
    /// version are not part of it.
    pub fn encode_canonically(&self) -> Zeroizing<Vec<u8>> {
        let fields = (
            self.borrower_id.as_submitted(),
            &self.contributors,
            &self.policy.name,
            &*self.application,
        );
        Zeroizing::new(wire::encode(&fields).into())
    }
}

fn sort_contributors(mut banks: Vec<BankId>, topology: &Topology) -> Result<Vec<BankId>, String> {
    if !(1..=MAX_CONTRIBUTOR_COUNT).contains(&banks.len()) {
        return Err(format!("must name 1 to {MAX_CONTRIBUTOR_COUNT} banks"));
    }
    banks.sort_unstable();
    if let Some(pair) = banks.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(format!("{} is listed twice", pair[0]));
    }
    match banks.iter().find(|bank| !topology.banks.contains_key(bank)) {
        Some(bank) => Err(format!("{bank} is not a member bank")),
        None => Ok(banks),
    }
}
