//! The ledger's own view of a run: its totals, its leaders and the triple stock.

use std::{collections::BTreeMap, time::Duration};

use bulwark_messages::document::ClusterStatus;
use bulwark_types::ids::ShardId;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::load::AgentClient;

/// Longer than an agent keeps a shard's directory.
const TOTALS_POLL_INTERVAL: Duration = Duration::from_millis(300);
const MAX_TOTALS_POLL_COUNT: usize = 20;

/// Counters summed over all shards.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LedgerTotals {
    pub admitted_count: u64,
    pub succeeded_count: u64,
    pub failed_count: u64,
    pub expired_count: u64,
    pub lease_count: u64,
    pub leased_triple_count: u64,
    pub completed_triple_count: u64,
    pub discarded_triple_count: u64,
}

impl LedgerTotals {
    /// Returns `None` if a shard did not answer.
    fn from_status(status: &ClusterStatus) -> Option<Self> {
        let mut sum = Self::default();
        for directory in status.shards.values() {
            let directory = directory.as_ref()?;
            let discarded = directory
                .groups
                .iter()
                .map(|group| group.health.discarded_block_count);
            let totals = &directory.totals;
            sum.admitted_count += totals.admitted_count;
            sum.succeeded_count += totals.succeeded_count;
            sum.failed_count += totals.failed_count;
            sum.expired_count += totals.expired_count;
            sum.lease_count += totals.lease_count;
            sum.leased_triple_count += totals.leased_block_count * status.block_triple_count;
            sum.completed_triple_count += totals.completed_block_count * status.block_triple_count;
            sum.discarded_triple_count += discarded.sum::<u64>() * status.block_triple_count;
        }
        Some(sum)
    }

    /// Returns the increase since `earlier`.
    pub fn subtract(self, earlier: Self) -> Self {
        let subtract_field =
            |get_field: fn(&Self) -> u64| get_field(&self).saturating_sub(get_field(&earlier));
        Self {
            admitted_count: subtract_field(|totals| totals.admitted_count),
            succeeded_count: subtract_field(|totals| totals.succeeded_count),
            failed_count: subtract_field(|totals| totals.failed_count),
            expired_count: subtract_field(|totals| totals.expired_count),
            lease_count: subtract_field(|totals| totals.lease_count),
            leased_triple_count: subtract_field(|totals| totals.leased_triple_count),
            completed_triple_count: subtract_field(|totals| totals.completed_triple_count),
            discarded_triple_count: subtract_field(|totals| totals.discarded_triple_count),
        }
    }

    /// Returns whether every admitted job is terminal.
    pub fn is_settled(&self) -> bool {
        self.admitted_count == self.succeeded_count + self.failed_count + self.expired_count
    }
}

/// Reads the totals until two successive reads agree and show no live job.
pub(crate) async fn read_settled_totals(client: &AgentClient) -> Option<LedgerTotals> {
    let mut previous = None;
    for _ in 0..MAX_TOTALS_POLL_COUNT {
        let totals = client
            .fetch_cluster_status()
            .await
            .as_ref()
            .and_then(LedgerTotals::from_status);
        if totals == previous && totals.is_some_and(|totals| totals.is_settled()) {
            return totals;
        }
        previous = totals;
        sleep(TOTALS_POLL_INTERVAL).await;
    }
    None
}

/// The cluster at one second of the run.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct StockSample {
    pub second: u64,
    /// Offered triples that no lease has taken.
    pub triple_count: u64,
    /// The stock of the group that has least.
    pub min_group_triple_count: u64,
    pub available_group_count: usize,
    pub guest_count: usize,
    /// The index of each shard's leader.
    pub leaders: BTreeMap<ShardId, u8>,
}

impl StockSample {
    /// Returns `None` if a shard did not answer.
    pub fn from_status(second: u64, status: &ClusterStatus) -> Option<Self> {
        let shards = status
            .shards
            .iter()
            .map(|(&shard, directory)| Some((shard, directory.as_ref()?)));
        let shards: Vec<_> = shards.collect::<Option<_>>()?;
        let groups = || shards.iter().flat_map(|(_, directory)| &directory.groups);
        let stocks = || groups().map(|group| group.stock_block_count * status.block_triple_count);
        Some(Self {
            second,
            triple_count: stocks().sum(),
            min_group_triple_count: stocks().min()?,
            available_group_count: groups().filter(|group| group.is_available).count(),
            guest_count: groups().map(|group| group.health.guests.len()).sum(),
            leaders: shards
                .iter()
                .map(|(shard, directory)| (*shard, directory.leader.replica))
                .collect(),
        })
    }
}
