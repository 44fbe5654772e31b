//! What the scheduler knows of the groups: their capacities, and the rates that their results prove.

use bulwark_admission::GroupSupply;
use bulwark_types::time::Timestamp;

use super::Ledger;
use crate::state::GroupCapacity;

/// How long after its offer has expired a group is expected to resume.
const MAX_OVERDUE_MS: u64 = 1000;

impl Ledger {
    /// Returns the available groups, and those that may only be changing their coordinator. While none is
    /// available, also those that report and accept no lease.
    pub(super) fn list_group_supplies(&self, now: Timestamp) -> Vec<GroupSupply> {
        let capacities = self.list_group_capacities(now);
        let core = self.shared.core.lock();
        let max_silence_ms = core.state.get_parameters().offer_lifetime_ms + MAX_OVERDUE_MS;
        let has_available_group = capacities.iter().any(|capacity| capacity.is_available);
        let is_usable = |capacity: &&GroupCapacity| {
            let is_awaited = capacity.max_job_count > 0 || !has_available_group;
            capacity.is_available || (is_awaited && capacity.silence_ms <= max_silence_ms)
        };
        let build_supply = |capacity: &GroupCapacity| GroupSupply {
            group: capacity.group,
            is_available: capacity.is_available,
            stock_block_count: capacity.stock_block_count,
            peak_block_count: capacity.peak_block_count,
            production_blocks_per_second: capacity.production_blocks_per_second,
            leased_row_count: capacity.leased_job_count.into(),
            leased_block_count: capacity.leased_block_count,
            rate: (core.group_rates.get(&capacity.group).copied()).unwrap_or_default(),
        };
        Vec::from_iter(capacities.iter().filter(is_usable).map(build_supply))
    }
}
