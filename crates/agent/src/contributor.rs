//! What a bank keeps in order to contribute: its positions, query budgets and audit log.

pub mod audit;
pub mod budget;
mod delay;
mod group_commit;
mod refusal;

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::Context;
use bulwark_node::Readiness;
use bulwark_protocol::outage::MIN_DOWN_DELAY;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use self::{
    audit::AuditLog,
    budget::{BudgetError, QueryBudget, Uptime, create_exhausted_store},
    delay::DelayMeter,
};
pub use self::{audit::format_date, refusal::Refusal};
use crate::{config::QueryBudgetConfig, log_limit::LogLimit, positions::PositionSource};

const BUDGET_DIRECTORY: &str = "query-budget";
const AUDIT_DIRECTORY: &str = "audit";
/// Only a request tests the audit log, so its error counts for this long.
const AUDIT_FAULT_LIFETIME: Duration = Duration::from_secs(10);

/// The bank's positions, and the records of who asked for them.
pub struct Contributor {
    pub positions: Arc<PositionSource>,
    pub budget: QueryBudget,
    pub audit_log: AuditLog,
    pub delay_meter: DelayMeter,
    pub error_log: LogLimit,
    last_audit_error: Mutex<Option<(Instant, String)>>,
}

impl Contributor {
    /// An agent that `is_added` to a running bank cannot know who has used up their budgets.
    pub async fn open(
        budget_share: QueryBudgetConfig,
        is_added: bool,
        positions: Arc<PositionSource>,
        data_directory: &Path,
    ) -> anyhow::Result<Self> {
        let budget_directory = data_directory.join(BUDGET_DIRECTORY);
        let audit_directory = data_directory.join(AUDIT_DIRECTORY);
        if is_added {
            create_exhausted_store(&budget_directory, budget_share)
                .with_context(|| format!("cannot create {}", budget_directory.display()))?;
        }
        Ok(Self {
            positions,
            budget: QueryBudget::open(&budget_directory, budget_share, Uptime::now()).await,
            audit_log: AuditLog::new(audit_directory),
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
        let audit_error = (self.last_audit_error.lock().clone())
            .filter(|(time, _)| time.elapsed() < AUDIT_FAULT_LIFETIME);
        readiness.set_fault("audit log", audit_error.map(|(_, cause)| cause));
        let cause = match timeout(MIN_DOWN_DELAY, self.budget.describe_fault(Uptime::now())).await {
            Ok(cause) => cause,
            Err(_) => Some(format!(
                "its disk has not answered within {MIN_DOWN_DELAY:?}"
            )),
        };
        readiness.set_fault("query budget", cause);
    }

    pub async fn sync_audit_log(&self) {
        if self.audit_log.is_open()
            && let Err(error) = self.audit_log.sync_to_disk().await
        {
            tracing::error!(%error, "audit records may be lost");
        }
    }

    /// Syncs the records, and refuses all later requests of other banks.
    pub async fn close(&self) {
        if let Err(error) = self.budget.close(Uptime::now()).await {
            tracing::warn!(%error, "cannot close the query budget");
        }
        self.sync_audit_log().await;
    }
}
