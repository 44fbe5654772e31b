//! What a bank keeps in order to contribute: its positions and its journal.

mod former_format;
mod journal_thread;

use std::sync::Arc;

pub use bulwark_contributor::{JournalUnavailable, Refusal};
use bulwark_journal::{Limits, Settings};
use bulwark_node::{NodeContext, Readiness};
use bulwark_types::{
    ids::{AgentId, ShardId},
    outage::MIN_DOWN_DELAY,
    record::SignedRecord,
    topology::Topology,
};
use tokio::time::timeout;

use self::{former_format::open_former_format, journal_thread::JournalThread};
use crate::{config::AgentConfig, positions::PositionSource};

/// Lists the shards whose registers arbitrate between a bank's agents. One that never had slots may never have run.
pub fn list_arbitrating_shards(topology: &Topology, record: &SignedRecord) -> Vec<ShardId> {
    let used_shards = record.slots.list_used_shards().into_iter();
    Vec::from_iter(used_shards.filter(|shard| topology.shards.contains_key(shard)))
}

/// The bank's positions, and the records of who asked for them.
pub struct Contributor {
    pub positions: Arc<PositionSource>,
    pub journal: JournalThread,
    pub core: bulwark_contributor::Contributor,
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
            open_former_format(&format_path, is_upgrade.then_some(&topology.settings));
        let first_format = open_former_format(
            &data_directory.join("first-id-format"),
            Some(&topology.settings),
        );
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
                context.network.get_records().subscribe(),
            )?,
            core: bulwark_contributor::Contributor::new(id.bank, former_format)
                .with_first_format(first_format)
                .with_grid_multiplier(config.query_budget.grid_multiplier),
        })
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
