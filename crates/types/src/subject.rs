//! What a job is about: its policy, and hiding commitments to its borrower and its application.

use std::fmt;

use aws_lc_rs::hmac;
use bulwark_mpc::field::Fp;
use bulwark_programs::loan::{APPLICATION_AMOUNT_COUNT, LOAN_AMOUNT_COUNT};
use serde::{Deserialize, Serialize};
use zeroize::{ZeroizeOnDrop, Zeroizing};

use crate::{
    application::Application,
    ids::compute_joined_sha256,
    ids::{BankId, Digest, GroupId},
    options::CheckOptions,
    salted_shares::{
        SaltedShares, SaltedSharing, combine_digests, read_elements, share_with_salts,
    },
};

const BORROWER_LABEL: &[u8] = b"bulwark v2 borrower salt";
const HOLD_BORROWER_LABEL: &[u8] = b"bulwark v3 borrower salt";
const OPTIONS_LABEL: &[u8] = b"bulwark v3 options";
/// Joins the IDs of a joint check. No UTF-8 text has it.
pub const ID_SEPARATOR_BYTE: u8 = 0xff;
const APPLICATION_LABEL: &[u8] = b"bulwark v2 application";
/// The block with the coefficients of the first amount. Blocks 1 to 5 are the members' salts.
const FIRST_COEFFICIENT_BLOCK: u8 = 6;

/// Names one version of a policy.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PolicyId {
    /// The name that requests use.
    pub name: String,
    /// The version.
    pub version: u32,
}

/// Returns how many of `asked_count` banks may be missing: a tenth, rounded up, and never all.
pub fn get_max_missing_count(asked_count: usize) -> usize {
    asked_count.div_ceil(10).min(asked_count.saturating_sub(1))
}

/// The part of a job's header that ties its receipt to one loan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct JobSubject {
    /// The policy whose digest is the header's `policy_digest`.
    pub policy: PolicyId,
    /// Commits to the applicants' IDs as submitted. Each contributor checks the IDs that it receives.
    pub borrower_commitment: Digest,
    /// Commits to every candidate member's shares of the application. Each member checks its own.
    pub application_commitment: Digest,
    /// Whether every member bank was asked. The ledger checks that.
    pub consortium_wide: bool,
    /// The banks that were asked and whose positions do not count, in ascending order.
    pub missing_contributors: Vec<BankId>,
    /// Commits to the request's `hold`, `priority` and `callback`. A job has it from its first batch lease on.
    pub options_commitment: Option<Digest>,
}

impl JobSubject {
    /// Returns whether every bank that was asked contributed.
    pub fn is_complete(&self) -> bool {
        self.missing_contributors.is_empty()
    }
}

/// A header's subject is not one under which a job may be evaluated.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum SubjectError {
    /// The header has no subject.
    #[error("the header has no policy name and no commitments to the borrower and the application")]
    Absent,
    /// The check would be incomplete, and may not be.
    #[error("missing_contributors has {count} banks, and the limit for this job is {max_count}")]
    TooManyMissing {
        /// The length of `missing_contributors`.
        count: usize,
        /// 0 unless the check is consortium-wide.
        max_count: usize,
    },
    /// The list has no canonical form.
    #[error("missing_contributors must be in ascending order, without repeats or contributors")]
    InvalidMissingContributors,
}

/// The per-job key that opens the commitments of a [`JobSubject`]. Whoever has it and the receipt
/// can test a guess of the borrower or the application. It does not reveal the verdict.
#[derive(Clone, PartialEq, Eq, ZeroizeOnDrop, Serialize, Deserialize)]
#[serde(transparent)]
pub struct RequestKey(#[serde(with = "hex")] pub [u8; 32]);

impl fmt::Debug for RequestKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("RequestKey(..)")
    }
}

/// Opens a `borrower_commitment`, and nothing else. Contributors receive it with the ID.
#[derive(Clone, Default, ZeroizeOnDrop, Serialize, Deserialize)]
pub struct BorrowerSalt(pub [u8; 32]);

impl BorrowerSalt {
    /// Returns the SHA-256 of the salt and `borrower_id`, exactly as it was submitted: banks may
    /// look up that spelling, so all of them must get the same one.
    pub fn commit_to_borrower(&self, borrower_id: &str) -> Digest {
        self.commit_to_applicants(&[borrower_id])
    }

    /// Like [`Self::commit_to_borrower`] for a borrower and its co-borrowers, in the request's order.
    pub fn commit_to_applicants(&self, ids: &[impl AsRef<str>]) -> Digest {
        let ids = Vec::from_iter(ids.iter().map(|id| id.as_ref().as_bytes()));
        compute_joined_sha256([&self.0, &Zeroizing::new(ids.join(&ID_SEPARATOR_BYTE))])
    }
}

/// The seconds until an exhausted budget has a unit. They date an earlier check, so a leader that could read
/// them would link two jobs of one borrower. Only a bank that knows the borrower has the key, which is its salt.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedRetryDelay {
    nonce: [u8; 8],
    ciphertext: [u8; 8],
}

impl BorrowerSalt {
    fn apply_pad(&self, nonce: [u8; 8], bytes: [u8; 8]) -> [u8; 8] {
        let pad = blake3::keyed_hash(&self.0, &nonce);
        std::array::from_fn(|index| bytes[index] ^ pad.as_bytes()[index])
    }

    /// Encrypts `seconds` under the random `nonce`.
    pub fn seal_retry_delay(&self, seconds: u32, nonce: [u8; 8]) -> SealedRetryDelay {
        let ciphertext = self.apply_pad(nonce, u64::from(seconds).to_le_bytes());
        SealedRetryDelay { nonce, ciphertext }
    }

    /// Returns `None` if `delay` is for another request, such as a concurrent one with the same idempotency key.
    pub fn open_retry_delay(&self, delay: SealedRetryDelay) -> Option<u32> {
        u64::from_le_bytes(self.apply_pad(delay.nonce, delay.ciphertext))
            .try_into()
            .ok()
    }
}

impl RequestKey {
    /// Returns the subject of a check with named contributors whose job has `candidates`.
    pub fn build_subject(
        &self,
        policy: PolicyId,
        borrower_id: &str,
        application: &Application,
        candidates: &[GroupId],
    ) -> Box<JobSubject> {
        Box::new(JobSubject {
            policy,
            borrower_commitment: self.derive_borrower_salt().commit_to_borrower(borrower_id),
            application_commitment: self.commit_to_application(application, candidates),
            consortium_wide: false,
            missing_contributors: Vec::new(),
            options_commitment: None,
        })
    }

    fn derive_block(&self, parts: &[&[u8]]) -> [u8; 32] {
        let mut context = hmac::Context::with_key(&hmac::Key::new(hmac::HMAC_SHA256, &self.0));
        parts.iter().for_each(|part| context.update(part));
        let block = context.sign();
        std::array::from_fn(|index| block.as_ref()[index])
    }

    /// Returns the salt of the `borrower_commitment` of a job without a hold.
    pub fn derive_borrower_salt(&self) -> BorrowerSalt {
        self.derive_salt(None)
    }

    /// Returns the salt of the job's `borrower_commitment`. A check excludes its own hold, so `hold_id`
    /// can change the verdict, and must bind verifiers that ignore `options_commitment` too.
    pub fn derive_salt(&self, hold_id: Option<&str>) -> BorrowerSalt {
        BorrowerSalt(match hold_id {
            None => self.derive_block(&[BORROWER_LABEL]),
            Some(id) => self.derive_block(&[HOLD_BORROWER_LABEL, id.as_bytes()]),
        })
    }

    /// Returns the job's `options_commitment`.
    pub fn commit_to_options(&self, options: &CheckOptions) -> Digest {
        let hold_id = options.get_hold_id().unwrap_or_default();
        Digest(self.derive_block(&[
            OPTIONS_LABEL,
            &options.encode_fixed_part(),
            hold_id.as_bytes(),
        ]))
    }

    /// Returns the SHA-256 of the digests of each member's shares, for each of `candidates`.
    pub fn commit_to_application(
        &self,
        application: &Application,
        candidates: &[GroupId],
    ) -> Digest {
        combine_digests(candidates.iter().flat_map(|&group| {
            (self.share_application(application, group).each_ref())
                .map(SaltedShares::compute_digest)
        }))
    }

    /// Returns the shares of all amounts. Without a payoff, those of its three amounts are zero.
    pub fn share_application(
        &self,
        application: &Application,
        group: GroupId,
    ) -> SaltedSharing<APPLICATION_AMOUNT_COUNT> {
        self.share_amounts(application, group)
    }

    /// Returns the shares of the first `N` amounts. Block `i` is HMAC-SHA256(key, label || group as u16 big-endian || i).
    pub fn share_amounts<const N: usize>(
        &self,
        application: &Application,
        group: GroupId,
    ) -> SaltedSharing<N> {
        let key = hmac::Key::new(hmac::HMAC_SHA256, &self.0);
        let derive_block = |index: u8| {
            hmac::sign(
                &key,
                &[APPLICATION_LABEL, &group.0.to_be_bytes(), &[index]].concat(),
            )
        };
        let amounts = application.list_amounts();
        let polynomials = Zeroizing::new(std::array::from_fn(|index| {
            if index >= LOAN_AMOUNT_COUNT && !application.has_payoff() {
                return [Fp::ZERO; 3];
            }
            let block = derive_block(FIRST_COEFFICIENT_BLOCK + index as u8);
            let [linear, quadratic] = read_elements(block.as_ref());
            [Fp::new(amounts[index]), linear, quadratic]
        }));
        share_with_salts(&polynomials, derive_block)
    }
}
