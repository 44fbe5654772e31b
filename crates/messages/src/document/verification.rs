//! Offline verification of a job document, and of the request that it answers.

use std::collections::BTreeSet;

use super::{ApplicationError, CheckOptions, CheckRequest, DocumentState, FeeState, JobDocument};
use bulwark_types::{
    options::HoldError,
    policy::{DEFAULT_POLICY_NAME, Policy},
    receipt::{Jwks, ReceiptError, ReceiptPayload, ReceiptState, verify_receipt},
    subject::{JobSubject, PolicyId},
    time::Timestamp,
    verdict::{UnmaskError, Verdict},
};

/// A job document or a request does not follow from the receipt.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    /// The document lacks the named member.
    #[error("the job document has no {0}")]
    Missing(&'static str),
    /// The named member differs from what the group signed.
    #[error("the job document's {0} contradicts its receipt")]
    Mismatch(&'static str),
    /// The ledger issues no receipt after the deadline.
    #[error("the job document's decided_at {decided_at} is past its deadline {deadline}")]
    PastDeadline {
        /// The document's `decided_at`.
        decided_at: Timestamp,
        /// The signed deadline.
        deadline: Timestamp,
    },
    /// The receipt has no subject.
    #[error("the receipt is from release 0.1, and binds no borrower or application")]
    Unbound,
    /// The named member of the request is not the one that the receipt binds.
    #[error("the request's {0} contradicts the receipt")]
    RequestMismatch(&'static str),
    /// No agent accepts the request's application.
    #[error("the request's {field} {0}", field = .0.get_field())]
    InvalidApplication(#[from] ApplicationError),
    /// No agent accepts the request's hold.
    #[error("the request's {field} {0}", field = .0.get_field())]
    InvalidHold(#[from] HoldError),
    /// A refinance verifies only with its policy's rules.
    #[error("the request has a payoff, so its verification needs the file of policy {0}")]
    PolicyRequired(PolicyId),
    /// The given policy is not the job's.
    #[error("the policy file does not have the receipt's policy_digest, of policy {0}")]
    WrongPolicy(PolicyId),
    /// The receipt does not verify.
    #[error(transparent)]
    Receipt(#[from] ReceiptError),
    /// The verdict does not open.
    #[error(transparent)]
    Unmask(#[from] UnmaskError),
}

fn find_mismatch(comparisons: &[(&'static str, bool)]) -> Option<&'static str> {
    (comparisons.iter()).find_map(|&(member, is_equal)| (!is_equal).then_some(member))
}

impl JobDocument {
    /// The members that [`Self::verify`] proves. [`Self::verify_with_request`] adds `request_key`.
    pub const SIGNED_MEMBERS: &[&str] = &[
        "job_id",
        "state",
        "deadline",
        "fee",
        "policy",
        "consortium_wide",
        "contributors",
        "missing_contributors",
        "verdict",
        "verdict_key",
        "error",
        "receipt",
    ];

    /// Verifies the receipt, that [`Self::SIGNED_MEMBERS`] follow from it, and that `decided_at` is
    /// not past the deadline.
    ///
    /// Earlier clients save a document without the members that they do not know. So `policy`,
    /// `consortium_wide` and `contributors` may be absent, and in a complete check
    /// `missing_contributors` and `verdict.complete`.
    pub fn verify(&self, jwks: &Jwks) -> Result<ReceiptPayload, VerifyError> {
        self.verify_members(jwks, true)
    }

    /// Like [`Self::verify`] for a document that must have neither `verdict` nor `verdict_key`.
    pub fn verify_without_verdict(&self, jwks: &Jwks) -> Result<ReceiptPayload, VerifyError> {
        self.verify_members(jwks, false)
    }

    fn verify_members(
        &self,
        jwks: &Jwks,
        is_readable: bool,
    ) -> Result<ReceiptPayload, VerifyError> {
        let receipt = self
            .receipt
            .as_ref()
            .ok_or(VerifyError::Missing("receipt"))?;
        let payload = verify_receipt(receipt, jwks)?;
        let subject = payload.binding.as_ref().map(|binding| &binding.subject);
        let (state, fee, verdict, error) = match payload.state {
            ReceiptState::Succeeded { .. } if !is_readable => {
                (DocumentState::Succeeded, FeeState::Charged, None, None)
            }
            ReceiptState::Succeeded {
                masked_verdict,
                mask_commitment,
            } => {
                let key = (self.verdict_key.as_ref()).ok_or(VerifyError::Missing("verdict_key"))?;
                let verdict = key.unmask_verdict(
                    payload.group,
                    payload.attempt,
                    u64::from_be_bytes(masked_verdict),
                    mask_commitment,
                    Some(subject.is_none_or(JobSubject::is_complete)),
                )?;
                (
                    DocumentState::Succeeded,
                    FeeState::Charged,
                    Some(verdict),
                    None,
                )
            }
            ReceiptState::Failed { error } => {
                (DocumentState::Failed, FeeState::Refunded, None, Some(error))
            }
        };
        let stated_verdict = self.verdict.map(|verdict| Verdict {
            complete: verdict.complete.or(Some(true)),
            ..verdict
        });
        let policy = subject.map(|subject| &subject.policy);
        let is_consortium_wide = subject.is_some_and(|subject| subject.consortium_wide);
        let missing_contributors = subject.map_or(&[][..], |subject| &subject.missing_contributors);
        let stated_missing_contributors = self.missing_contributors.as_deref().unwrap_or_default();
        if let Some(member) = find_mismatch(&[
            ("job_id", self.job_id == payload.job_id),
            ("deadline", self.deadline == payload.deadline),
            ("state", self.state == state),
            (
                "policy",
                self.policy.is_none() || self.policy.as_ref() == policy,
            ),
            (
                "missing_contributors",
                stated_missing_contributors == missing_contributors,
            ),
            (
                "consortium_wide",
                self.consortium_wide
                    .is_none_or(|stated| stated == is_consortium_wide),
            ),
            (
                "contributors",
                (self.contributors.as_ref()).is_none_or(|banks| *banks == payload.contributors),
            ),
            ("verdict", stated_verdict == verdict),
            (
                "verdict_key",
                self.verdict_key.is_some() == verdict.is_some(),
            ),
            ("error", self.error == error),
            ("fee", self.fee == fee),
        ]) {
            return Err(VerifyError::Mismatch(member));
        }
        let decided_at = self.decided_at.ok_or(VerifyError::Missing("decided_at"))?;
        if decided_at > payload.deadline {
            return Err(VerifyError::PastDeadline {
                decided_at,
                deadline: payload.deadline,
            });
        }
        Ok(payload)
    }

    /// Like [`Self::verify`], and also verifies that the receipt is about the applicants, the application, the
    /// contributors, the policy name and the options of `request`. A request with a payoff needs `policy`.
    pub fn verify_with_request(
        &self,
        jwks: &Jwks,
        request: &CheckRequest,
        policy: Option<&Policy>,
    ) -> Result<ReceiptPayload, VerifyError> {
        let payload = self.verify(jwks)?;
        let binding = payload.binding.as_ref().ok_or(VerifyError::Unbound)?;
        let key = (self.request_key.as_ref()).ok_or(VerifyError::Missing("request_key"))?;
        // Amounts that differ by the field's modulus have the same shares.
        request.application.validate()?;
        let subject = &binding.subject;
        match policy {
            Some(policy) if policy.digest == payload.policy_digest => {
                request.application.check_new_loan(&policy.rules)?;
            }
            Some(_) => return Err(VerifyError::WrongPolicy(subject.policy.clone())),
            None if request.application.has_payoff() => {
                return Err(VerifyError::PolicyRequired(subject.policy.clone()));
            }
            None => {}
        }
        let options = request.get_options();
        (options.hold.as_ref()).map_or(Ok(()), |hold| hold.validate())?;
        let has_same_options = match subject.options_commitment {
            Some(commitment) => commitment == key.commit_to_options(&options),
            None => options == CheckOptions::default(),
        };
        let applicant_ids = request.list_applicant_ids();
        let borrower_commitment =
            (key.derive_salt(options.get_hold_id())).commit_to_applicants(&applicant_ids);
        let application_commitment =
            key.commit_to_application(&request.application, &binding.candidates);
        let has_same_contributors = match &request.contributors {
            Some(banks) => {
                subject.is_complete()
                    && BTreeSet::from_iter(banks) == BTreeSet::from_iter(&payload.contributors)
            }
            None => subject.consortium_wide,
        };
        let policy_name = request.policy.as_deref().unwrap_or(DEFAULT_POLICY_NAME);
        match find_mismatch(&[
            ("hold, priority or callback", has_same_options),
            (
                if applicant_ids.len() == 1 {
                    "borrower_id"
                } else {
                    "borrower_id or co_borrower_ids"
                },
                borrower_commitment == subject.borrower_commitment,
            ),
            (
                "application",
                application_commitment == subject.application_commitment,
            ),
            ("contributors", has_same_contributors),
            ("policy", policy_name == subject.policy.name),
        ]) {
            Some(member) => Err(VerifyError::RequestMismatch(member)),
            None => Ok(payload),
        }
    }
}
