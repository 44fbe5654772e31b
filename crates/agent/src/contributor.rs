//! What a bank keeps in order to contribute: its positions and its journal.

mod delay;
mod former_format;
mod journal_thread;
mod refusal;

use std::sync::Arc;

use bulwark_journal::{Limits, Settings};
use bulwark_node::{NodeContext, Readiness};
use bulwark_types::{ids::AgentId, outage::MIN_DOWN_DELAY};
use tokio::{sync::watch, time::timeout};

use self::{delay::DelayMeter, former_format::FormerFormat, journal_thread::JournalThread};
pub use self::{journal_thread::JournalUnavailable, refusal::Refusal};
use crate::{config::AgentConfig, log_limit::LogLimit, positions::PositionSource};

/// What the tasks that share the budget with the bank's other agents wait for.
#[derive(Default)]
pub struct SiblingSignals {
    /// A charge awaits an exchange.
    pub exchange_needed: watch::Sender<()>,
    /// A register in the shards may need a write.
    pub register_needed: watch::Sender<()>,
    /// A sibling or a shard has answered or failed, which can decide a waiting request.
    pub state_changed: watch::Sender<()>,
}

/// The bank's positions, and the records of who asked for them.
pub struct Contributor {
    pub positions: Arc<PositionSource>,
    pub journal: JournalThread,
    pub signals: SiblingSignals,
    /// `None` unless an earlier release has counted queries under a declared ID format.
    pub former_format: Option<FormerFormat>,
    pub delay_meter: DelayMeter,
    pub error_log: LogLimit,
}

impl Contributor {
    /// A journal that cannot be opened refuses every request, and is tried again later.
    pub fn open(
        id: AgentId,
        config: &AgentConfig,
        positions: Arc<PositionSource>,
        context: &NodeContext,
    ) -> anyhow::Result<Self> {
        let (data_directory, topology) = (
            &context.config.data_directory,
            context.topology.borrow().clone(),
        );
        // The budget stores of b509b2b and earlier releases have no watermark.
        let is_upgrade = data_directory.join("query-budget/version").exists()
            && !data_directory.join("query-budget.watermark").exists();
        let format_path = data_directory.join("query-budget/former-format");
        let former_format =
            FormerFormat::open(&format_path, is_upgrade.then_some(&topology.settings));
        let fingerprint =
            (context.root_secret.borrow()).derive_bytes("bulwark v1 journal fingerprint", &[]);
        let settings = Settings {
            limits: Limits {
                max_query_count: config.query_budget.max_query_count,
                window_seconds: config.query_budget.window_seconds,
                agent_index: id.index,
                agent_count: id.index + 1,
            },
            is_added_agent: topology.is_added_agent(id),
            key_fingerprint: u64::from_le_bytes(std::array::from_fn(|index| fingerprint[index])),
            retention_days: config.audit_retention_days,
        };
        Ok(Self {
            positions,
            journal: JournalThread::start(
                data_directory.clone(),
                settings,
                id.bank,
                context.topology.clone(),
            )?,
            signals: SiblingSignals::default(),
            former_format,
            delay_meter: DelayMeter::default(),
            error_log: LogLimit::default(),
        })
    }

    /// Logs `error`, which stays inside the bank, and returns `refusal`.
    pub fn log_error(&self, error: impl std::fmt::Display, refusal: Refusal) -> Refusal {
        if self.error_log.try_acquire() {
            tracing::error!(%error, "cannot contribute");
        }
        refusal
    }

    /// Sets or clears the faults of the journal and the query budget.
    pub async fn report_health(&self, readiness: &Readiness) {
        let request = self
            .journal
            .run_without_sync(|journal| Ok(journal.describe_fault()));
        if let Ok(result) = timeout(MIN_DOWN_DELAY, request).await {
            readiness.set_fault("journal", self.journal.describe_error());
            readiness.set_fault("query budget", result.ok().flatten());
        } else {
            let cause = self.journal.describe_error();
            readiness.set_fault("journal", cause.or(Some("its queue is too long".into())));
        }
    }
}
