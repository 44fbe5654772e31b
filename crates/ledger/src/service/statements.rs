//! Sums a bank's fees by day, from the state's blocks and from the entries that no usable block has.

use bulwark_messages::ledger_api::{FeeQuery, FeeSums, MAX_BATCH_COUNT};
use bulwark_types::ids::BankId;

use super::{Ledger, RequestError};
use crate::store::EntryKey;

/// Bounds the time of one request. The entries of an earlier release are in no block.
const MAX_SCANNED_COUNT: usize = 8192;

impl Ledger {
    /// Sums the history with `base`. The caller's sequence numbers count from that.
    pub(super) async fn sum_fees(
        &self,
        bank: BankId,
        base: u64,
        query: FeeQuery,
    ) -> Result<FeeSums, RequestError> {
        self.commit_current_time().await?;
        let build_key = |sequence| EntryKey::Bank(bank, sequence);
        let mut remaining = (self.shared.core.lock().state).get_history_sequences(bank, base);
        remaining.start =
            (base.saturating_add(query.first_sequence)).clamp(remaining.start, remaining.end);
        remaining.start =
            (self.find_first_since(remaining.clone(), build_key, query.period.start)).await?;
        remaining.end =
            (self.find_first_since(remaining.clone(), build_key, query.period.end)).await?;
        let (mut sums, mut scanned_count) = (FeeSums::default(), 0);
        while scanned_count < MAX_SCANNED_COUNT {
            let unsummed =
                (self.shared.core.lock().state).sum_fee_blocks(bank, remaining.clone(), &mut sums);
            if unsummed.is_empty() {
                return Ok(sums);
            }
            let keys = Vec::from_iter(unsummed.clone().take(MAX_BATCH_COUNT).map(build_key));
            remaining.start = unsummed.start + keys.len() as u64;
            scanned_count += keys.len();
            let entries = self.read_entries(keys).await?;
            let state = &self.shared.core.lock().state;
            for entry in entries.iter().filter(|entry| state.is_listed(entry)) {
                let fees = (sums.days.entry(entry.appended_at.truncate_to_day())).or_default();
                fees.settle_fee(entry.record.fee_cents, entry.record.state.is_success());
            }
        }
        sums.next_sequence = Some(remaining.start - base);
        Ok(sums)
    }
}
