//! Answers a submitter's request for this bank's sealed position.

mod audit;
mod budget;
mod group_commit;

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use bulwark_protocol::{
    MAX_CONTRIBUTOR_COUNT,
    agent_api::ContributionRequest,
    borrower_id::{BorrowerId, BorrowerIdError},
    ids::{BankId, Digest},
    job::{JobHeader, SealedInput},
    sealing::SealError,
    subject::SubjectError,
};

pub use self::audit::format_date;
use self::{
    audit::{AUDIT_FORMAT_VERSION, AuditLog, AuditRecord},
    budget::{Charge, QueryBudget},
};
use crate::{
    agent::Agent, agent_metrics::CONTRIBUTED_OUTCOME, config::AgentConfig, log_limit::LogLimit,
    positions::PositionSource,
};

const BUDGET_DIRECTORY: &str = "query-budget";
const AUDIT_DIRECTORY: &str = "audit";
/// The time from an audit record to the start of its sync.
const AUDIT_SYNC_DELAY: Duration = Duration::from_secs(1);
const BUDGET_CLEANUP_INTERVAL: Duration = Duration::from_secs(6 * 3600);

/// Why this bank does not contribute. The submitter receives the message.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("the request is invalid: {0}")]
    InvalidRequest(&'static str),
    #[error("the request is invalid: {0}")]
    InvalidBorrowerId(#[from] BorrowerIdError),
    #[error("the request is invalid: {0}")]
    InvalidSubject(#[from] SubjectError),
    #[error("it has not approved the policy with digest {0}")]
    PolicyNotApproved(Digest),
    #[error(transparent)]
    InvalidCandidates(#[from] SealError),
    #[error("the job's deadline has passed")]
    DeadlinePassed,
    #[error("the query budget for this borrower is exhausted")]
    BudgetExhausted,
    #[error("its position source is unavailable")]
    SourceUnavailable,
    #[error("it cannot record the request")]
    StorageFailed,
}

impl Refusal {
    fn get_label(&self) -> &'static str {
        match self {
            Self::InvalidRequest(_) | Self::InvalidBorrowerId(_) | Self::InvalidSubject(_) => {
                "invalid_request"
            }
            Self::PolicyNotApproved(_) => "policy_not_approved",
            Self::InvalidCandidates(_) => "invalid_candidates",
            Self::DeadlinePassed => "deadline_passed",
            Self::BudgetExhausted => "budget_exhausted",
            Self::SourceUnavailable => "source_unavailable",
            Self::StorageFailed => "storage_failed",
        }
    }
}

/// The bank's positions, and the records of who asked for them.
pub struct Contributor {
    positions: Arc<PositionSource>,
    budget: QueryBudget,
    audit_log: AuditLog,
    error_log: LogLimit,
}

impl Contributor {
    pub async fn open(
        config: &AgentConfig,
        positions: Arc<PositionSource>,
        data_directory: &Path,
    ) -> anyhow::Result<Self> {
        config.query_budget.validate()?;
        let budget_directory = data_directory.join(BUDGET_DIRECTORY);
        Ok(Self {
            positions,
            budget: QueryBudget::open(
                &budget_directory,
                config.query_budget,
                SystemTime::now().into(),
            )
            .await,
            audit_log: AuditLog::new(data_directory.join(AUDIT_DIRECTORY)),
            error_log: LogLimit::default(),
        })
    }

    /// Logs `error`, which stays inside the bank, and returns `refusal`.
    fn log_error(&self, error: impl std::fmt::Display, refusal: Refusal) -> Refusal {
        if self.error_log.try_acquire() {
            tracing::error!(%error, "cannot contribute");
        }
        refusal
    }

    fn log_audit_error(&self, error: impl std::fmt::Display) -> Refusal {
        self.log_error(format_args!("audit log: {error}"), Refusal::StorageFailed)
    }

    async fn sync_audit_log(&self) {
        if self.audit_log.is_open()
            && let Err(error) = self.audit_log.sync_to_disk().await
        {
            tracing::error!(%error, "audit records may be lost");
        }
    }

    /// Syncs the records, and refuses all later requests of other banks.
    pub async fn close(&self) {
        if let Err(error) = self.budget.close().await {
            tracing::warn!(%error, "cannot close the query budget");
        }
        self.sync_audit_log().await;
    }
}

/// Seals this bank's position for the `request` of the authenticated `sender`.
pub async fn contribute_position(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
) -> Result<SealedInput, Refusal> {
    let (header, borrower_id) = (&request.header, &request.borrower_id);
    let borrower_digest = agent.derive_borrower_digest(borrower_id);
    let result = async {
        check_request(agent, sender, request)?;
        let topology = agent.get_topology();
        let borrower_id =
            &BorrowerId::parse(borrower_id, topology.settings.borrower_id_format.as_ref())?;
        // Requests that waited out a pause of this agent must not use up the budget.
        if agent.get_job_shard(header.job_id).is_past(header.deadline) {
            return Err(Refusal::DeadlinePassed);
        }
        let contribution = seal_position(agent, header, borrower_id).await?;
        // The budget is charged last, so that a request that gets no contribution costs nothing.
        let charge = charge_budget(agent, header, borrower_digest).await?;
        Ok((contribution, charge))
    };
    let result = result.await;
    let outcome = (result.as_ref().err()).map_or(CONTRIBUTED_OUTCOME, Refusal::get_label);
    agent.metrics.record_contribution(outcome);
    let contributor = &agent.contributor;
    let record = AuditRecord {
        version: AUDIT_FORMAT_VERSION,
        time: SystemTime::now().into(),
        submitter: sender,
        job_id: header.job_id,
        borrower_digest,
        policy_digest: header.policy_digest,
        outcome,
    };
    let audit_log = &contributor.audit_log;
    (audit_log.append_record(&record)).map_err(|error| contributor.log_audit_error(error))?;
    let (contribution, charge) = result?;
    // Repeated queries are the ones that can probe a position, so their records are never lost.
    if charge == Some(Charge::AboveReservation) {
        agent.metrics.synced_contributions.increment(1);
        (audit_log.sync_to_disk().await).map_err(|error| contributor.log_audit_error(error))?;
    }
    Ok(contribution)
}

fn check_request(
    agent: &Agent,
    sender: BankId,
    request: &ContributionRequest,
) -> Result<(), Refusal> {
    let header = &request.header;
    let subject = header.get_valid_subject()?;
    let borrower_commitment = (request.borrower_salt).commit_to_borrower(&request.borrower_id);
    let contributors = &header.contributors;
    let cause = if header.submitter != sender {
        "the sender is not the job's submitter"
    } else if contributors.len() > MAX_CONTRIBUTOR_COUNT || !contributors.is_sorted_by(|a, b| a < b)
    {
        "the contributors are too many, repeated or not in ascending order"
    } else if !contributors.contains(&agent.bank) {
        "the bank is not one of the job's contributors"
    } else if borrower_commitment != subject.borrower_commitment {
        "the borrower ID contradicts the header's borrower_commitment"
    } else {
        return match agent.get_policies().get_for_job(header) {
            Some(_) => Ok(()),
            None => Err(Refusal::PolicyNotApproved(header.policy_digest)),
        };
    };
    Err(Refusal::InvalidRequest(cause))
}

async fn seal_position(
    agent: &Agent,
    header: &JobHeader,
    borrower_id: &BorrowerId,
) -> Result<SealedInput, Refusal> {
    let contributor = &agent.contributor;
    let position = (contributor.positions.get_position(borrower_id).await)
        .map_err(|error| contributor.log_error(error, Refusal::SourceUnavailable))?;
    Ok(agent.seal_position(header, position.get_amounts())?)
}

/// Returns `None` for the bank's own job, since it can read its own book without probing.
async fn charge_budget(
    agent: &Agent,
    header: &JobHeader,
    borrower_digest: Digest,
) -> Result<Option<Charge>, Refusal> {
    if header.submitter == agent.bank {
        return Ok(None);
    }
    let contributor = &agent.contributor;
    let retention_seconds = agent.get_topology().settings.retention_seconds;
    let now = SystemTime::now().into();
    let charge = (contributor.budget).charge_job(header, borrower_digest, retention_seconds, now);
    match charge.await {
        Ok(Charge::Exhausted) => Err(Refusal::BudgetExhausted),
        Ok(charge) => Ok(Some(charge)),
        Err(error) => Err(contributor.log_error(error, Refusal::StorageFailed)),
    }
}

/// Syncs the audit log shortly after each record. An idle agent does not wake for it.
pub async fn sync_audit_log_forever(agent: Arc<Agent>) {
    loop {
        agent.contributor.audit_log.wait_for_record().await;
        tokio::time::sleep(AUDIT_SYNC_DELAY).await;
        agent.contributor.sync_audit_log().await;
    }
}

/// Periodically removes the budget's empty buckets.
pub async fn clean_budget_forever(agent: Arc<Agent>) {
    loop {
        tokio::time::sleep(BUDGET_CLEANUP_INTERVAL).await;
        let agent = agent.clone();
        let cleanup = tokio::task::spawn_blocking(move || {
            let is_cancelled = || agent.shutdown.is_cancelled();
            (agent.contributor.budget).remove_empty_buckets(SystemTime::now().into(), is_cancelled)
        });
        if let Ok(Err(error)) = cleanup.await {
            tracing::warn!(%error, "cannot remove empty query budgets");
        }
    }
}
