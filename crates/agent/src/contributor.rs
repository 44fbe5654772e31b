//! What a bank keeps in order to contribute: its positions, query budgets and audit log.

pub mod audit;
pub mod budget;
mod delay;
mod former_format;
mod group_commit;
pub mod lookups;
mod refusal;

use std::{path::Path, sync::Arc, time::Duration};

use bulwark_node::Readiness;
use bulwark_types::{outage::MIN_DOWN_DELAY, topology::ClusterSettings};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::{
    audit::AuditLog,
    budget::{BudgetError, QueryBudget, QueryHistory, Uptime},
    delay::DelayMeter,
    former_format::FormerFormat,
    lookups::LookupLimiter,
};
pub use self::{audit::format_date, refusal::Refusal};
use crate::{
    config::{AgentConfig, PositionSourceConfig, QueryBudgetConfig},
    log_limit::LogLimit,
    positions::PositionSource,
};

const BUDGET_DIRECTORY: &str = "query-budget";
const AUDIT_DIRECTORY: &str = "audit";
/// Only a request tests the audit log, so its error counts for this long.
const AUDIT_FAULT_LIFETIME: Duration = Duration::from_secs(10);

/// The bank's positions, and the records of who asked for them.
pub struct Contributor {
    pub positions: Arc<PositionSource>,
    /// `None` for a source in memory, whose lookups use no connection and take no measurable time.
    pub lookup_limiter: Option<LookupLimiter>,
    pub budget: QueryBudget,
    /// `None` unless an earlier release has counted queries under a declared ID format.
    pub former_format: Option<FormerFormat>,
    pub audit_log: AuditLog,
    pub delay_meter: DelayMeter,
    pub error_log: LogLimit,
    last_audit_error: Mutex<Option<(Instant, String)>>,
}

impl Contributor {
    /// An agent that `is_added` to a running bank cannot know who has used up their budgets.
    pub async fn open(
        config: &AgentConfig,
        budget_share: QueryBudgetConfig,
        is_added: bool,
        positions: Arc<PositionSource>,
        data_directory: &Path,
        settings: &ClusterSettings,
    ) -> anyhow::Result<Self> {
        let budget_directory = data_directory.join(BUDGET_DIRECTORY);
        let audit_directory = data_directory.join(AUDIT_DIRECTORY);
        let history = QueryHistory {
            audit_directory: audit_directory.clone(),
            watermark_path: budget_directory.with_extension("watermark"),
            is_added_agent: is_added,
        };
        // Earlier releases wrote no watermark.
        let is_upgrade = (budget_directory.read_dir())
            .is_ok_and(|mut entries| entries.next().is_some())
            && !history.watermark_path.exists();
        // Inside the store, so that an added agent's copy has it.
        let format_path = budget_directory.join("former-format");
        let former_format = FormerFormat::open(&format_path, is_upgrade.then_some(settings));
        let has_database = matches!(config.positions, PositionSourceConfig::Postgresql(_));
        Ok(Self {
            positions,
            former_format,
            lookup_limiter: has_database.then(LookupLimiter::default),
            budget: QueryBudget::open_or_rebuild(
                &budget_directory,
                history,
                budget_share,
                Uptime::now(),
            )
            .await,
            audit_log: AuditLog::start(audit_directory, config.audit_retention_days)?,
            delay_meter: DelayMeter::default(),
            error_log: LogLimit::default(),
            last_audit_error: Mutex::default(),
        })
    }

    /// Logs `error`, which stays inside the bank, and returns `refusal`.
    pub fn log_error(&self, error: impl std::fmt::Display, refusal: Refusal) -> Refusal {
        if self.error_log.try_acquire() {
            tracing::error!(%error, "cannot contribute");
        }
        refusal
    }

    pub fn log_budget_error(&self, error: BudgetError) -> Refusal {
        self.log_error(
            format_args!("query budget: {error}"),
            Refusal::StorageFailed,
        )
    }

    pub fn log_audit_error(&self, error: impl std::fmt::Display) -> Refusal {
        *self.last_audit_error.lock() = Some((Instant::now(), error.to_string()));
        self.log_error(format_args!("audit log: {error}"), Refusal::StorageFailed)
    }

    /// Sets or clears the faults of the audit log and the query budget.
    pub async fn report_health(&self, readiness: &Readiness) {
        let describe_stall = || format!("its disk has not answered within {MIN_DOWN_DELAY:?}");
        let audit_error = (self.last_audit_error.lock().clone())
            .filter(|(time, _)| time.elapsed() < AUDIT_FAULT_LIFETIME)
            .map(|(_, cause)| cause);
        let audit_stall = (self.audit_log.get_write_delay() > MIN_DOWN_DELAY).then(describe_stall);
        readiness.set_fault("audit log", audit_stall.or(audit_error));
        let cause = (timeout(MIN_DOWN_DELAY, self.budget.describe_fault(Uptime::now())).await)
            .unwrap_or_else(|_| Some(describe_stall()));
        readiness.set_fault("query budget", cause);
    }

    /// Syncs the query budget, and refuses all later requests of other banks.
    pub async fn close(&self) {
        if let Err(error) = self.budget.close(Uptime::now()).await {
            tracing::warn!(%error, "cannot close the query budget");
        }
    }
}
