//! The JSON documents of the agent's HTTP API.

mod verification;

use std::{collections::BTreeMap, fmt, iter, marker::PhantomData};

use serde::{
    Deserialize, Deserializer, Serialize,
    de::{MapAccess, Visitor, value::MapAccessDeserializer},
};

pub use self::verification::VerifyError;
use crate::{
    heartbeat::AgentReport,
    ledger_api::{Directory, JobRecord, JobState},
};
pub use bulwark_types::{
    application::{Application, ApplicationError},
    options::{CheckOptions, HoldRequest, Priority},
};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId, ShardId},
    job::{FailureReason, Outcome},
    keys::RootSecret,
    policy::PolicyId,
    subject::{JobSubject, RequestKey},
    time::Timestamp,
    verdict::{UnmaskError, Verdict, VerdictKey},
};

/// The `timeout_ms` of a request that has none.
pub const DEFAULT_TIMEOUT_MS: u32 = 3000;

/// The body of `POST /v1/checks`.
#[derive(Clone, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct CheckRequest {
    /// The borrower, as the contributors' books name it.
    #[cfg_attr(feature = "openapi", schema(min_length = 1, max_length = 128))]
    pub borrower_id: String,
    /// Further applicants of a joint loan. Their debts count together, and a shared loan counts once.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(max_items = 3))]
    pub co_borrower_ids: Option<Vec<String>>,
    /// The banks that must all answer. Without it every member bank is asked, and a few may be missing.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(min_items = 1, max_items = 128))]
    pub contributors: Option<Vec<BankId>>,
    /// The time from the request to the deadline.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(
        feature = "openapi",
        schema(minimum = 200, maximum = 60000, default = 3000)
    )]
    pub timeout_ms: Option<u32>,
    /// The policy's name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(default = "default"))]
    pub policy: Option<String>,
    /// The bank's own name for the check, by which it finds the job. No other process can read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(max_length = 128))]
    pub reference: Option<String>,
    /// The loan application.
    #[serde(deserialize_with = "deserialize_object")]
    pub application: Application,
    /// Makes every other check count this application. It needs a consortium-wide check.
    #[serde(
        default,
        deserialize_with = "deserialize_optional_object",
        skip_serializing_if = "Option::is_none"
    )]
    pub hold: Option<HoldRequest>,
    /// Which capacity the check may use. The default is `live`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub priority: Option<Priority>,
    /// Whether the terminal job is posted to the bank's webhook.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "openapi", schema(default = true))]
    pub callback: Option<bool>,
}

impl CheckRequest {
    /// Returns `borrower_id`, followed by `co_borrower_ids`.
    pub fn list_applicant_ids(&self) -> Vec<String> {
        let co_borrower_ids = self.co_borrower_ids.iter().flatten();
        iter::once(&self.borrower_id)
            .chain(co_borrower_ids)
            .cloned()
            .collect()
    }

    /// Returns `hold`, `priority` and `callback`, with their defaults.
    pub fn get_options(&self) -> CheckOptions {
        CheckOptions {
            hold: self.hold.clone(),
            priority: self.priority.unwrap_or_default(),
            has_callback: self.callback.unwrap_or(true),
        }
    }
}

/// Accepts only an object. The derived code would also take an array of the members, by position.
fn deserialize_object<'de, D: Deserializer<'de>, T: Deserialize<'de>>(
    deserializer: D,
) -> Result<T, D::Error> {
    struct ObjectVisitor<T>(PhantomData<T>);

    impl<'de, T: Deserialize<'de>> Visitor<'de> for ObjectVisitor<T> {
        type Value = T;

        fn expecting(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
            formatter.write_str("an object")
        }

        fn visit_map<A: MapAccess<'de>>(self, map: A) -> Result<T, A::Error> {
            T::deserialize(MapAccessDeserializer::new(map))
        }
    }

    deserializer.deserialize_map(ObjectVisitor(PhantomData))
}

fn deserialize_optional_object<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<HoldRequest>, D::Error> {
    #[derive(Deserialize)]
    #[serde(transparent)]
    struct Object(#[serde(deserialize_with = "deserialize_object")] HoldRequest);

    Ok(Option::deserialize(deserializer)?.map(|Object(hold)| hold))
}

/// The `state` of a job document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum DocumentState {
    /// Waits for a group.
    Queued,
    /// A group evaluates it.
    Leased,
    /// Ended with a signed verdict.
    Succeeded,
    /// Ended with a signed failure.
    Failed,
    /// Ended without a result.
    Expired,
}

impl DocumentState {
    /// Returns whether the state is final.
    pub fn is_terminal(self) -> bool {
        !matches!(self, Self::Queued | Self::Leased)
    }
}

/// The `fee` of a job document.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub enum FeeState {
    /// The job is live.
    Held,
    /// The job succeeded.
    Charged,
    /// The job failed or expired.
    Refunded,
}

/// A job as its submitter sees it, and the body of a callback.
///
/// A job that an earlier release stored has only that release's members, so that its callback
/// repeats identically.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct JobDocument {
    /// The job's ID.
    pub job_id: JobId,
    /// The `reference` of the request. No receipt covers it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reference: Option<String>,
    /// The job's state.
    pub state: DocumentState,
    /// No success is issued after this time.
    pub deadline: Timestamp,
    /// When the job reached its terminal state.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub decided_at: Option<Timestamp>,
    /// What happened to the fee.
    pub fee: FeeState,
    /// The fee.
    #[serde(default)]
    pub fee_cents: u64,
    /// The policy by which the job is decided.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub policy: Option<PolicyId>,
    /// Whether every member bank was asked. Otherwise debt outside `contributors` is not counted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub consortium_wide: Option<bool>,
    /// The banks whose positions count, in ascending order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub contributors: Option<Vec<BankId>>,
    /// The banks that were asked and whose positions do not count, in ascending order.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_contributors: Option<Vec<BankId>>,
    /// The verdict of a success.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict: Option<Verdict>,
    /// Opens the masked verdict in the receipt of a success.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub verdict_key: Option<VerdictKey>,
    /// Opens the receipt's commitments to the borrower and the application.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub request_key: Option<RequestKey>,
    /// The reason for a failure.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub error: Option<FailureReason>,
    /// The group's signed result, as a compact JWS.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub receipt: Option<String>,
    /// True if the bank has lost the job's root secret. The document then has no verdict, keys or reference.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub unreadable: bool,
}

impl JobDocument {
    /// Builds the document of `record`, whose submitter has `secret`.
    pub fn build(record: &JobRecord, secret: &RootSecret) -> Result<Self, UnmaskError> {
        let (header, mut document) = (&record.header, Self::build_without_secret(record));
        let subject = header.subject.as_deref();
        document.reference = secret.open_reference(header);
        let JobState::Completed { result, .. } = &record.state else {
            return Ok(document);
        };
        document.request_key = subject.map(|_| secret.derive_request_key(header));
        if let Outcome::Succeeded {
            masked_verdict,
            mask_commitment,
        } = result.outcome
        {
            let verdict_key = match result.verdict_nonce {
                Some(nonce) => secret.derive_batch_verdict_key(header, nonce),
                None => secret.derive_verdict_key(header),
            };
            document.verdict = Some(verdict_key.unmask_verdict(
                result.group,
                result.attempt,
                masked_verdict,
                mask_commitment,
                subject.map(JobSubject::is_complete),
            )?);
            document.verdict_key = Some(verdict_key);
        }
        Ok(document)
    }

    /// Like [`Self::build`] for a job that may be of a lost secret, and is then `unreadable`.
    pub fn build_after_secret_loss(record: &JobRecord, secret: &RootSecret) -> Self {
        // Only the tag of its request digest identifies the secret of a failure without a reference.
        let is_readable = |document: &Self| match record.header.reference {
            Some(_) => document.reference.is_some(),
            None => {
                document.error.is_none()
                    || document.request_key.is_none()
                    || secret
                        .find_tagged_version(record.header.request_digest)
                        .is_some()
            }
        };
        (Self::build(record, secret).ok().filter(is_readable)).unwrap_or_else(|| Self {
            unreadable: true,
            ..Self::build_without_secret(record)
        })
    }

    fn build_without_secret(record: &JobRecord) -> Self {
        let subject = record.header.subject.as_deref();
        let has_scope = record.header.document_revision >= 1;
        let mut document = Self {
            job_id: record.header.job_id,
            reference: None,
            state: DocumentState::Queued,
            deadline: record.header.deadline,
            decided_at: None,
            fee: FeeState::Held,
            fee_cents: record.fee_cents,
            policy: subject.map(|subject| subject.policy.clone()),
            consortium_wide: has_scope.then(|| record.header.is_consortium_wide()),
            contributors: has_scope.then(|| record.header.contributors.clone()),
            missing_contributors: subject.map(|subject| subject.missing_contributors.clone()),
            verdict: None,
            verdict_key: None,
            request_key: None,
            error: None,
            receipt: None,
            unreadable: false,
        };
        match &record.state {
            JobState::Queued => {}
            JobState::Leased => document.state = DocumentState::Leased,
            JobState::Expired { decided_at } => {
                document.set_terminal_state(DocumentState::Expired, *decided_at)
            }
            JobState::Completed { decided_at, result } => {
                document.receipt = Some(result.build_receipt(&record.header));
                match result.outcome {
                    Outcome::Succeeded { .. } => {
                        document.set_terminal_state(DocumentState::Succeeded, *decided_at)
                    }
                    Outcome::Failed(reason) => {
                        document.set_terminal_state(DocumentState::Failed, *decided_at);
                        document.error = Some(reason);
                    }
                }
            }
        }
        document
    }

    fn set_terminal_state(&mut self, state: DocumentState, decided_at: Timestamp) {
        self.state = state;
        self.decided_at = Some(decided_at);
        self.fee = if state == DocumentState::Succeeded {
            FeeState::Charged
        } else {
            FeeState::Refunded
        };
    }
}

/// The body of `GET /v1/cluster`.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct ClusterStatus {
    /// Triples in one block, the unit of every block count.
    pub block_triple_count: u64,
    /// Each shard's directory, or `None` if its leader did not answer.
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub shards: BTreeMap<ShardId, Option<Directory>>,
    /// What the answering agent knows besides.
    #[serde(default)]
    #[cfg_attr(feature = "openapi", schema(value_type = Object))]
    pub agent_view: AgentView,
}

/// The cluster as one agent sees it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct AgentView {
    /// The agent.
    pub name: Option<NodeId>,
    /// Every agent of the topology, with its longest delay at a shard's leader, or 0 if it is not late.
    pub agent_delays_ms: Vec<(NodeId, u64)>,
    /// The banks of the topology that no shard asks, whose outage affects no other bank.
    #[serde(default)]
    pub unasked_banks: Vec<BankId>,
    /// The most other banks that a consortium-wide check can go ahead without.
    pub max_missing_count: usize,
    /// Every group of the topology.
    pub groups: BTreeMap<GroupId, GroupPlacement>,
    /// The spare workers of the topology.
    pub spares: Vec<NodeId>,
    /// For each shard whose leader did not answer, which replicas answer this agent.
    pub reachable_replicas: BTreeMap<ShardId, Vec<bool>>,
    /// Those of `reachable_replicas` that do not vote until they have recovered.
    #[serde(default)]
    pub recovering_replicas: Vec<NodeId>,
    /// The reports behind each directory's `submissions`.
    #[serde(default)]
    pub agent_reports: BTreeMap<ShardId, BTreeMap<NodeId, AgentReport>>,
    /// The blocks that a check under the default policy takes, if the agent has that policy.
    pub check_block_count: Option<u64>,
}

/// A group's entry in the topology, without its members.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct GroupPlacement {
    /// The group's shard.
    pub shard: ShardId,
    /// Whether the group gets no new jobs.
    pub is_draining: bool,
}
