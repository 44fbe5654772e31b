//! A prototype of the alternative to collecting again: the replicas hold copies of the inputs, so a stalled row
//! gets another lease of the same group, with the same inputs. See `journal/collect-again-or-copy.md`.

use std::collections::BTreeMap;

use bulwark_sequencer::ReadyRows;

use super::{Leadership, PendingJob};
use crate::service::RequestError;

impl Leadership<'_> {
    /// Leases each collectable job again whose group is available. The others are collected again meanwhile.
    pub(super) fn lease_copied_inputs(&mut self) -> Result<(), RequestError> {
        let (capacities, mut leases) = (self.ledger.list_group_capacities()?, BTreeMap::new());
        for key in self.collectable_keys.clone() {
            let Some((lease, row_index)) =
                self.ledger.shared.core.lock().state.find_stalled_row(key)
            else {
                continue;
            };
            let capacity = capacities.iter().find(|capacity| {
                capacity.group == lease.header.group
                    && capacity.is_available
                    && capacity.stock_block_count >= lease.blocks.end - lease.blocks.start
            });
            let Some(capacity) =
                capacity.filter(|_| self.jobs.get(&key).is_none_or(|job| !job.is_proposed))
            else {
                continue;
            };
            self.sequencer.remove_row(key);
            self.jobs.insert(
                key,
                PendingJob {
                    requests: None,
                    is_proposed: false,
                },
            );
            let ready = leases.entry(lease.token).or_insert_with(|| ReadyRows {
                header: lease.header.clone(),
                member_mask: capacity.member_masks[0],
                inputs: lease.inputs.iter().map(|&input| (input, None)).collect(),
                rows: Vec::new(),
            });
            let position = lease
                .rows
                .iter()
                .position(|index| index == row_index)
                .expect("the lease has the row");
            ready
                .rows
                .push((row_index, key, lease.applications[position]));
            ready.rows.sort_by_key(|row| row.0);
        }
        leases
            .into_values()
            .try_for_each(|ready| self.propose_rows(ready))
    }
}
