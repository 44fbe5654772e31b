//! Keys, member banks, policies, fee totals and audit digests.

use std::sync::Arc;

use axum::{Extension, Json, body::Body, extract::State};
use bulwark_contributor::BorrowerHasher;
use bulwark_mpc::BLOCK_TRIPLE_COUNT;
use bulwark_types::{
    ids::{BankId, Digest, ShardId},
    policy::{Policy, PolicyFile, PositionGrid},
    receipt::Jwks,
    record::MemberRole,
};
use futures::future::{join_all, try_join_all};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{
    access::RequestId,
    extract::{Identifier, OutageParameters, Parameters, read_json},
    problem::{Problem, ProblemCode},
};
use crate::{agent::Agent, credentials::Caller, ledger::History};

/// Returns the public key of every group that the cluster has ever had.
///
/// For a shard that is down, those are the keys that this agent has stored.
#[utoipa::path(
    get,
    path = "/.well-known/jwks.json",
    tag = "consortium",
    security(()),
    responses((status = 200, body = Jwks, description = "The keys that verify receipts."))
)]
pub async fn get_jwks(State(agent): State<Arc<Agent>>) -> Result<Json<Jwks>, Problem> {
    let topology = agent.get_topology();
    let used_ids = agent.shards.list_used_ids();
    (used_ids.iter()).try_for_each(|&id| agent.shards.get(id).map(drop))?;
    // A ready shard can be used before this agent's record shows it.
    let shards =
        (agent.shards.values()).filter(|shard| shard.is_ready() || used_ids.contains(&shard.id));
    let reads = Vec::from_iter(shards.map(|shard| shard.fetch_missing_keys(&topology)));
    let error = join_all(reads).await.into_iter().find_map(Result::err);
    match (agent.shards.key_set.get_keys(), error) {
        (keys, Some(error)) if keys.is_empty() => Err(error.into()),
        (keys, _) => Ok(Json(Jwks::new(keys))),
    }
}

/// The consortium's members.
#[derive(Serialize, ToSchema)]
pub struct BankList {
    /// The member banks, in ascending order. A consortium-wide check asks all of them.
    banks: Vec<BankDocument>,
}

/// A member bank.
#[derive(Serialize, ToSchema)]
struct BankDocument {
    /// The name in `contributors`.
    id: BankId,
    /// Whether this agent belongs to the bank.
    is_own: bool,
}

/// Lists the member banks.
#[utoipa::path(
    get,
    path = "/v1/banks",
    tag = "consortium",
    responses((status = 200, body = BankList, description = "The members in this agent's topology."))
)]
pub async fn list_banks(State(agent): State<Arc<Agent>>) -> Json<BankList> {
    let (topology, record) = (agent.get_topology(), agent.get_record());
    let is_listed =
        |&&id: &&BankId| id == agent.bank || *record.get_role(id) != MemberRole::Inactive;
    let banks = topology
        .banks
        .keys()
        .filter(is_listed)
        .map(|&id| BankDocument {
            id,
            is_own: id == agent.bank,
        });
    Json(BankList {
        banks: banks.collect(),
    })
}

/// A policy that this bank has approved.
#[derive(Serialize, ToSchema)]
pub struct PolicyDocument {
    /// The name that requests use.
    name: String,
    /// The version.
    version: u32,
    /// Whether new checks use this version.
    is_in_force: bool,
    /// The `policy_digest` of receipts.
    digest: Digest,
    /// The limit on the debt-to-income ratio, in basis points.
    max_dti_bps: u32,
    /// The limit on total debt, in months of income.
    max_exposure_months: u32,
    /// The number of scenarios that must pass.
    min_passed_scenarios: u32,
    /// The stress scenarios.
    scenarios: Vec<ScenarioDocument>,
    /// The steps to which each bank rounds its position up. Absent if positions are exact.
    #[serde(skip_serializing_if = "Option::is_none")]
    position_grid: Option<PositionGrid>,
    /// The multiplication triples of a check with one contributor.
    triple_count: u64,
    /// The policy's file, whose digest is `digest`. A verifier needs it for a request with a payoff.
    #[schema(value_type = Object)]
    file: PolicyFile,
}

/// One stress scenario.
#[derive(Serialize, ToSchema)]
struct ScenarioDocument {
    /// The rise in the annual rate on variable-rate balances, in basis points.
    rate_shock_bps: u32,
    /// The limit on the debt-to-income ratio after the rise, in basis points.
    max_dti_bps: u32,
}

impl PolicyDocument {
    fn new(agent: &Agent, policy: &Policy) -> Self {
        let rules = &policy.rules;
        let scenarios = rules.scenarios.iter().map(|scenario| ScenarioDocument {
            rate_shock_bps: scenario.rate_shock_bps,
            max_dti_bps: scenario.max_dti_bps,
        });
        Self {
            name: policy.name.clone(),
            version: policy.version,
            is_in_force: agent.get_version_in_force(&policy.name) == Some(policy.version),
            digest: policy.digest,
            max_dti_bps: rules.max_dti_bps,
            max_exposure_months: rules.max_exposure_months,
            min_passed_scenarios: rules.min_passed_scenarios,
            scenarios: scenarios.collect(),
            position_grid: policy.position_grid,
            triple_count: policy.count_blocks() * BLOCK_TRIPLE_COUNT,
            file: policy.build_file(),
        }
    }
}

/// The approved policies.
#[derive(Serialize, ToSchema)]
pub struct PolicyList {
    /// Ordered by name and version.
    policies: Vec<PolicyDocument>,
}

/// Lists every version of every policy that this bank has approved.
#[utoipa::path(
    get,
    path = "/v1/policies",
    tag = "consortium",
    responses((status = 200, body = PolicyList, description = "The policies."))
)]
pub async fn list_policies(State(agent): State<Arc<Agent>>) -> Json<PolicyList> {
    let build_document = |policy: &Arc<Policy>| PolicyDocument::new(&agent, policy);
    let mut policies = Vec::from_iter(agent.get_policies().iter().map(build_document));
    policies.sort_by_key(|policy| (policy.name.clone(), policy.version));
    Json(PolicyList { policies })
}

/// Returns the version of a policy that is in force, which is the one that new checks use.
#[utoipa::path(
    get,
    path = "/v1/policies/{name}",
    tag = "consortium",
    params(("name" = String, Path, example = "default")),
    responses(
        (status = 200, body = PolicyDocument, description = "The policy."),
        (status = 404, description = "This bank has approved no such policy, or not the version in force."),
    )
)]
pub async fn get_policy(
    State(agent): State<Arc<Agent>>,
    Identifier(name): Identifier<String>,
) -> Result<Json<PolicyDocument>, Problem> {
    if !agent.wait_for_policy_versions().await {
        let cause = "no shard has answered, so the version in force is unknown";
        return Err(Problem::new(ProblemCode::Unavailable, cause));
    }
    (agent.select_policy(&name))
        .map(|policy| Json(PolicyDocument::new(&agent, &policy)))
        .map_err(|error| Problem::new(ProblemCode::NotFound, error))
}

/// The bank's fee totals since the cluster was created.
#[derive(Default, Serialize, ToSchema)]
pub struct AccountDocument {
    /// Live jobs.
    held_count: u64,
    /// Succeeded jobs.
    charged_count: u64,
    /// Failed and expired jobs.
    refunded_count: u64,
    /// Fees of live jobs.
    held_cents: u64,
    /// Fees of succeeded jobs.
    charged_cents: u64,
    /// Fees of failed and expired jobs.
    refunded_cents: u64,
    /// Appears or changes when a shard is restored or forcibly recovered, and so may have lost jobs and fees.
    #[serde(skip_serializing_if = "Option::is_none")]
    recovery_id: Option<String>,
    /// With `allow_partial`, the shards whose fees the totals lack. While there is one, `recovery_id` is omitted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u16>>)]
    missing_shards: Option<Vec<ShardId>>,
}

/// Returns this bank's fee totals over all shards.
#[utoipa::path(
    get,
    path = "/v1/account",
    tag = "fees",
    params(OutageParameters),
    responses((status = 200, body = AccountDocument, description = "The totals."))
)]
pub async fn get_account(
    State(agent): State<Arc<Agent>>,
    Parameters(OutageParameters { allow_partial }): Parameters<OutageParameters>,
) -> Result<Json<AccountDocument>, Problem> {
    let (accounts, used) = loop {
        let used = agent.shards.fetch_used(allow_partial).await?;
        let histories = (agent.shards).list_histories(used.recovery_ids.keys().copied())?;
        let reads = histories.into_iter().map(History::get_account);
        let accounts = try_join_all(Vec::from_iter(reads)).await?;
        if (agent.shards.confirm_recovery_ids(&used.recovery_ids)).await? {
            break (accounts, used);
        }
    };
    let recovery_id = used.recovery_ids.values().fold(0, |sum, id| sum ^ id);
    let mut total = AccountDocument {
        recovery_id: (recovery_id != 0 && used.errors.is_empty())
            .then(|| format!("{recovery_id:016x}")),
        missing_shards: allow_partial.then(|| used.list_missing_ids()),
        ..AccountDocument::default()
    };
    for account in accounts {
        total.held_count += account.held_count;
        total.charged_count += account.charged_count;
        total.refunded_count += account.refunded_count;
        total.held_cents += account.held_cents;
        total.charged_cents += account.charged_cents;
        total.refunded_cents += account.refunded_cents;
    }
    Ok(Json(total))
}

/// Names a borrower.
#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BorrowerQuery {
    /// The borrower's ID.
    borrower_id: String,
}

/// How this bank's audit log names a borrower.
#[derive(Serialize, ToSchema)]
pub struct BorrowerDigest {
    /// A hash of the canonical ID under a key of this bank.
    borrower_digest: Digest,
    /// The hash of the canonical ID, and then those of the ID as given and of its search keys, if they differ.
    digests: Vec<Digest>,
}

/// Returns the digest under which this bank's audit log records a borrower.
#[utoipa::path(
    post,
    path = "/v1/borrower-digest",
    tag = "audit",
    request_body = BorrowerQuery,
    responses(
        (status = 200, body = BorrowerDigest, description = "The digest."),
        (status = 400, description = "The body is not JSON."),
        (status = 408, description = "The body did not arrive within 10 s."),
        (status = 413, description = "The body exceeds 16 KiB."),
        (status = 422, description = "`field` is invalid."),
    )
)]
pub async fn get_borrower_digest(
    State(agent): State<Arc<Agent>>,
    Extension(caller): Extension<Arc<Caller>>,
    Extension(request_id): Extension<RequestId>,
    body: Body,
) -> Result<Json<BorrowerDigest>, Problem> {
    let query = read_json::<BorrowerQuery>(body).await?;
    let hasher = BorrowerHasher::new(&agent.get_secret(), &agent.get_topology().settings);
    let digests = hasher.list_digests(&query.borrower_id);
    tracing::info!(request_id = request_id.as_str(), token = caller.name, borrower_digest = %digests[0], "resolved a borrower's digest");
    Ok(Json(BorrowerDigest {
        borrower_digest: digests[0],
        digests,
    }))
}
