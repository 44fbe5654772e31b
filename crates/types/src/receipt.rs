//! Receipts: a group's result as a compact EdDSA JWS, and the key set that verifies it.

use base64::{Engine, engine::general_purpose::URL_SAFE_NO_PAD as BASE64_URL};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    ids::{BankId, Digest, GroupId, JobId, PublicKey},
    job::{FailureReason, JobHeader, Outcome, SignedResult},
    keys::is_valid_signature,
    subject::{JobSubject, PolicyId},
    time::Timestamp,
};

/// Version of the receipt's payload. Verifiers refuse any other, so it changes only if a member
/// changes its meaning.
pub const RECEIPT_VERSION: u32 = 1;
/// Revision of a payload with a subject. A revision only adds members, which older verifiers ignore.
const SUBJECT_REVISION: u32 = 2;
/// Revision of a payload with `options_commitment`.
pub const RECEIPT_REVISION: u32 = 3;

const ALGORITHM: &str = "EdDSA";
const KEY_ID_PREFIX: &str = "group-";

#[derive(Serialize, Deserialize)]
struct ProtectedHeader {
    alg: String,
    kid: String,
}

/// What a group signs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptPayload {
    /// Always [`RECEIPT_VERSION`].
    pub version: u32,
    /// The job's ID.
    pub job_id: JobId,
    /// The submitting bank.
    pub submitter: BankId,
    /// The contributing banks.
    pub contributors: Vec<BankId>,
    /// The job's deadline.
    pub deadline: Timestamp,
    /// Identifies the policy.
    pub policy_digest: Digest,
    /// The submitter's keyed digest of the request.
    pub request_digest: Digest,
    /// The signing group.
    pub group: GroupId,
    /// Selects the verdict mask.
    pub attempt: u8,
    /// The members from revision 2 on. The receipts of release 0.1 have none of them.
    #[serde(flatten)]
    pub binding: Option<ReceiptBinding>,
    /// The `state` member and the members that depend on it.
    #[serde(flatten)]
    pub state: ReceiptState,
}

/// The members that tie a receipt to one loan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptBinding {
    /// At least 2.
    pub revision: u32,
    /// The groups whose shares `application_commitment` covers, in its order.
    pub candidates: Vec<GroupId>,
    /// The policy, the commitments and the missing contributors.
    #[serde(flatten, with = "SubjectMembers")]
    pub subject: JobSubject,
}

/// The JSON of a subject, which omits what its revision lacks. The wire format can omit nothing.
#[derive(Serialize, Deserialize)]
#[serde(remote = "JobSubject")]
struct SubjectMembers {
    policy: PolicyId,
    borrower_commitment: Digest,
    application_commitment: Digest,
    consortium_wide: bool,
    missing_contributors: Vec<BankId>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    options_commitment: Option<Digest>,
}

/// The result in a receipt.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum ReceiptState {
    /// A signed success.
    Succeeded {
        /// A field element as 16 hexadecimal digits, big-endian, since it exceeds a JSON number's precision.
        #[serde(with = "hex")]
        masked_verdict: [u8; 8],
        /// Commits to the five salted shares of the mask.
        mask_commitment: Digest,
    },
    /// A signed failure.
    Failed {
        /// The reason.
        error: FailureReason,
    },
}

/// A receipt does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ReceiptError {
    /// The named part cannot be decoded.
    #[error("the receipt's {0} is malformed")]
    Malformed(&'static str),
    /// The key set has no Ed25519 key with this `kid`.
    #[error("the key set has no Ed25519 key with kid {0:?}")]
    UnknownKey(String),
    /// The signature is wrong.
    #[error("the receipt's signature does not verify under key {0:?}")]
    WrongSignature(String),
}

/// A JSON Web Key Set of group keys.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Jwks {
    /// One key for each group.
    pub keys: Vec<Jwk>,
}

/// A group's public key, as RFC 8037 specifies. A key of another type lacks some members, and is ignored.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Jwk {
    /// `OKP`.
    pub kty: String,
    /// `Ed25519`.
    pub crv: String,
    /// `EdDSA`.
    pub alg: String,
    /// `sig`.
    #[serde(rename = "use")]
    pub usage: String,
    /// `group-N`.
    pub kid: String,
    /// The key in base64url.
    pub x: String,
}

impl Jwks {
    /// Builds the key set of `groups`.
    pub fn new(groups: impl IntoIterator<Item = (GroupId, PublicKey)>) -> Self {
        let build_key = |(group, key): (GroupId, PublicKey)| Jwk {
            kty: "OKP".into(),
            crv: "Ed25519".into(),
            alg: ALGORITHM.into(),
            usage: "sig".into(),
            kid: format_key_id(group),
            x: BASE64_URL.encode(key.0),
        };
        Self {
            keys: groups.into_iter().map(build_key).collect(),
        }
    }

    /// Iterates over the groups' keys.
    pub fn list_group_keys(&self) -> impl Iterator<Item = (GroupId, PublicKey)> {
        self.keys.iter().filter_map(|key| {
            let group = GroupId(key.kid.strip_prefix(KEY_ID_PREFIX)?.parse().ok()?);
            Some((group, self.find_key(&key.kid)?))
        })
    }

    fn find_key(&self, key_id: &str) -> Option<PublicKey> {
        let key = self
            .keys
            .iter()
            .find(|key| key.kid == key_id && key.crv == "Ed25519")?;
        BASE64_URL
            .decode(&key.x)
            .ok()?
            .try_into()
            .ok()
            .map(PublicKey)
    }
}

fn format_key_id(group: GroupId) -> String {
    format!("{KEY_ID_PREFIX}{group}")
}

fn encode_part(value: &impl Serialize) -> String {
    BASE64_URL.encode(serde_json::to_vec(value).expect("receipt parts have string keys"))
}

fn decode_part<T: DeserializeOwned>(part: &str) -> Option<T> {
    serde_json::from_slice(&BASE64_URL.decode(part).ok()?).ok()
}

/// Returns the JWS signing input, which is the message that the group signs.
///
/// The ledger stores only the signature, so this function's output for a stored header must never change.
pub fn build_signing_input(
    header: &JobHeader,
    group: GroupId,
    attempt: u8,
    outcome: &Outcome,
) -> String {
    let payload = ReceiptPayload {
        version: RECEIPT_VERSION,
        job_id: header.job_id,
        submitter: header.submitter,
        contributors: header.contributors.clone(),
        deadline: header.deadline,
        policy_digest: header.policy_digest,
        request_digest: header.request_digest,
        group,
        attempt,
        binding: header
            .subject
            .as_deref()
            .cloned()
            .map(|subject| ReceiptBinding {
                revision: subject
                    .options_commitment
                    .map_or(SUBJECT_REVISION, |_| RECEIPT_REVISION),
                candidates: header.candidates.clone(),
                subject,
            }),
        state: match *outcome {
            Outcome::Succeeded {
                masked_verdict,
                mask_commitment,
            } => ReceiptState::Succeeded {
                masked_verdict: masked_verdict.to_be_bytes(),
                mask_commitment,
            },
            Outcome::Failed(error) => ReceiptState::Failed { error },
        },
    };
    let protected_header = ProtectedHeader {
        alg: ALGORITHM.into(),
        kid: format_key_id(group),
    };
    format!(
        "{}.{}",
        encode_part(&protected_header),
        encode_part(&payload)
    )
}

impl SignedResult {
    /// Returns whether this is a result of the job `header`, signed under `group_key`.
    pub fn is_valid(&self, header: &JobHeader, group_key: &PublicKey) -> bool {
        let signing_input = build_signing_input(header, self.group, self.attempt, &self.outcome);
        is_valid_signature(group_key, signing_input.as_bytes(), &self.signature)
    }

    /// Returns the compact JWS.
    pub fn build_receipt(&self, header: &JobHeader) -> String {
        let signing_input = build_signing_input(header, self.group, self.attempt, &self.outcome);
        format!("{signing_input}.{}", BASE64_URL.encode(&self.signature))
    }
}

/// Verifies the compact JWS `receipt` against `jwks`, and returns its payload.
pub fn verify_receipt(receipt: &str, jwks: &Jwks) -> Result<ReceiptPayload, ReceiptError> {
    use ReceiptError::Malformed;

    let (signing_input, signature) = receipt.rsplit_once('.').ok_or(Malformed("structure"))?;
    let (header, payload) = signing_input
        .split_once('.')
        .ok_or(Malformed("structure"))?;
    let header = decode_part::<ProtectedHeader>(header)
        .filter(|header| header.alg == ALGORITHM)
        .ok_or(Malformed("header"))?;
    let signature = BASE64_URL
        .decode(signature)
        .map_err(|_| Malformed("signature"))?;
    let Some(key) = jwks.find_key(&header.kid) else {
        return Err(ReceiptError::UnknownKey(header.kid));
    };
    if !is_valid_signature(&key, signing_input.as_bytes(), &signature) {
        return Err(ReceiptError::WrongSignature(header.kid));
    }
    decode_part::<ReceiptPayload>(payload)
        .filter(|payload| {
            payload.version == RECEIPT_VERSION && format_key_id(payload.group) == header.kid
        })
        .ok_or(Malformed("payload"))
}
