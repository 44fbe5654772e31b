//! Checks a loan desk's request.

use bulwark_messages::document::{
    ApplicationError, CheckOptions, CheckRequest, DEFAULT_TIMEOUT_MS,
};
use bulwark_sealing::RequestSecrets;
use bulwark_types::{
    MAX_CONTRIBUTOR_COUNT, TIMEOUT_RANGE_MS,
    batch::MAX_BORROWER_LIST_BYTES,
    ids::BankId,
    policy::DEFAULT_POLICY_NAME,
    record::{ClusterRecord, MemberRole},
    reference::MAX_REFERENCE_LENGTH,
    topology::Topology,
    wire,
};
use zeroize::{Zeroize, Zeroizing};

const CONTRIBUTORS_FIELD: &str = "contributors";
const CONSORTIUM_WIDE_REQUIRED: &str =
    "must be omitted, since this consortium requires consortium-wide checks";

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

impl From<ApplicationError> for FieldError {
    fn from(error: ApplicationError) -> Self {
        Self::new(error.get_field(), error.to_string())
    }
}

pub fn check_reference(reference: &str) -> Result<(), FieldError> {
    match reference.chars().count() {
        ..=MAX_REFERENCE_LENGTH => Ok(()),
        _ => Err(FieldError::new(
            "reference",
            format!("must have at most {MAX_REFERENCE_LENGTH} characters"),
        )),
    }
}

/// A request whose every field is valid, except perhaps the name of its policy.
#[derive(Clone)]
pub struct Check {
    pub request: RequestSecrets,
    /// In ascending order.
    pub contributors: Vec<BankId>,
    pub is_consortium_wide: bool,
    pub timeout_ms: u32,
    pub policy_name: String,
    pub reference: Option<String>,
}

impl Check {
    pub fn new(
        mut request: CheckRequest,
        topology: &Topology,
        record: &ClusterRecord,
    ) -> Result<Self, FieldError> {
        let secrets = RequestSecrets {
            borrower_ids: request.list_applicant_ids(),
            application: request.application,
            options: request.get_options(),
        };
        request.borrower_id.zeroize();
        request.co_borrower_ids.zeroize();
        request.hold.zeroize();
        (topology.settings.parse_applicants(&secrets.borrower_ids))
            .map_err(|error| FieldError::new(error.get_field(), error.to_string()))?;
        let timeout_ms = request.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
        if !TIMEOUT_RANGE_MS.contains(&timeout_ms) {
            let (minimum, maximum) = TIMEOUT_RANGE_MS.into_inner();
            let cause = format!("must be from {minimum} to {maximum}");
            return Err(FieldError::new("timeout_ms", cause));
        }
        request
            .reference
            .as_deref()
            .map_or(Ok(()), check_reference)?;
        secrets.application.validate()?;
        if let Some(hold) = &secrets.options.hold {
            (hold.validate())
                .map_err(|error| FieldError::new(error.get_field(), error.to_string()))?;
            if request.contributors.is_some() {
                return Err(FieldError::new(
                    "hold",
                    "needs a consortium-wide check; omit contributors",
                ));
            }
        }
        if !secrets.has_valid_length() {
            let cause = format!(
                "borrower_id, co_borrower_ids and hold.id must have at most {MAX_BORROWER_LIST_BYTES} bytes together, with one between each two"
            );
            let field = if secrets.borrower_ids.len() > 1 {
                "co_borrower_ids"
            } else {
                "hold.id"
            };
            return Err(FieldError::new(field, cause));
        }
        Ok(Self {
            request: secrets,
            is_consortium_wide: request.contributors.is_none(),
            contributors: list_contributors(request.contributors, topology, record)
                .map_err(|cause| FieldError::new(CONTRIBUTORS_FIELD, cause))?,
            timeout_ms,
            reference: request.reference,
            policy_name: (request.policy).unwrap_or_else(|| DEFAULT_POLICY_NAME.to_owned()),
        })
    }
}

/// Encodes what a retry must repeat. The timeout, the contributors' order and the policy's
/// version are not part of it. Nor is a variable-rate amount of 0, so that a retry matches the
/// request digest of a job that release 0.1 stored. A consortium-wide check has an empty list, which
/// no other valid request has, so its retry matches after a change of members.
///
/// The fields of receipt revision 3 follow a length that no reference has, and only if one of them is used.
pub fn encode_canonically(request: &CheckRequest) -> Zeroizing<Vec<u8>> {
    let [income, requested, payment, variable_rate, payoff @ ..] =
        request.application.list_amounts();
    let co_borrower_ids = request.co_borrower_ids.as_deref().unwrap_or_default();
    let additions = (co_borrower_ids, payoff, request.get_options());
    let mut contributors = request.contributors.clone().unwrap_or_default();
    contributors.sort_unstable();
    let fields = (
        &request.borrower_id,
        contributors,
        request.policy.as_deref().unwrap_or(DEFAULT_POLICY_NAME),
        [income, requested, payment],
    );
    let bytes = match (variable_rate, &request.reference) {
        (_, reference) if additions != (&[], [0; 3], CheckOptions::default()) => {
            wire::encode(&(fields, variable_rate, u32::MAX, reference, additions))
        }
        (0, None) => wire::encode(&fields),
        (_, None) => wire::encode(&(fields, variable_rate)),
        (_, Some(reference)) => wire::encode(&(fields, variable_rate, reference)),
    };
    Zeroizing::new(bytes.into())
}

/// Returns the banks to ask, in ascending order.
fn list_contributors(
    named_banks: Option<Vec<BankId>>,
    topology: &Topology,
    record: &ClusterRecord,
) -> Result<Vec<BankId>, String> {
    let is_lender = |bank: &BankId| *record.get_role(*bank) == MemberRole::Lender;
    let Some(mut banks) = named_banks else {
        return Ok(record.members.keys().copied().filter(is_lender).collect());
    };
    if !(1..=MAX_CONTRIBUTOR_COUNT).contains(&banks.len()) {
        return Err(format!("must name 1 to {MAX_CONTRIBUTOR_COUNT} banks"));
    }
    if topology.settings.requires_consortium_wide() || record.settings.requires_consortium_wide {
        return Err(CONSORTIUM_WIDE_REQUIRED.into());
    }
    banks.sort_unstable();
    if let Some(pair) = banks.windows(2).find(|pair| pair[0] == pair[1]) {
        return Err(format!("{} is listed twice", pair[0]));
    }
    match banks.iter().find(|bank| !is_lender(bank)) {
        Some(bank) => Err(format!("{bank} is not a member bank with a book")),
        None => Ok(banks),
    }
}
