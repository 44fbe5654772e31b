//! The background rows, which wait outside the queue so that they are no backlog and no demand.
//!
//! Invariant: a row leaves only while the shard's delay stays near its base delay, and its group's stock near full.
//! So a rise of the live load finds little in flight and most of the stock.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{ids::BankId, time::Timestamp};

use crate::{
    constants::{BACKGROUND_WAIT_FRACTION, MAX_BACKGROUND_ROW_COUNT},
    queue::RowDemand,
};

pub struct BackgroundQueue<K> {
    /// Each row with the end of its wait.
    rows: BTreeMap<K, (RowDemand, Timestamp)>,
    /// No set is empty.
    bank_rows: BTreeMap<BankId, BTreeSet<(Timestamp, K)>>,
    /// The bank that was served last.
    last_bank: Option<BankId>,
}

impl<K> Default for BackgroundQueue<K> {
    fn default() -> Self {
        Self {
            rows: BTreeMap::new(),
            bank_rows: BTreeMap::new(),
            last_bank: None,
        }
    }
}

impl<K: Copy + Ord> BackgroundQueue<K> {
    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    /// Adds a row with an unknown `key`, unless its bank has as many as remain free.
    pub fn try_insert_row(&mut self, key: K, demand: RowDemand, now: Timestamp) -> bool {
        let bank_row_count = self.bank_rows.get(&demand.bank).map_or(0, BTreeSet::len);
        let has_memory = bank_row_count + self.rows.len() < MAX_BACKGROUND_ROW_COUNT;
        if has_memory {
            let wait_ms = BACKGROUND_WAIT_FRACTION * demand.cutoff.get_ms_since(now) as f64;
            let wait_end = now.add_ms(wait_ms as u64);
            self.rows.insert(key, (demand, wait_end));
            (self.bank_rows.entry(demand.bank).or_default()).insert((wait_end, key));
        }
        has_memory
    }

    pub fn remove_row(&mut self, key: K) -> Option<RowDemand> {
        let (demand, wait_end) = self.rows.remove(&key)?;
        let rows = self.bank_rows.get_mut(&demand.bank)?;
        rows.remove(&(wait_end, key));
        if rows.is_empty() {
            self.bank_rows.remove(&demand.bank);
        }
        Some(demand)
    }

    /// Removes the first row of the next bank, in round-robin order.
    pub fn take_next_row(&mut self) -> Option<(K, RowDemand)> {
        let (&bank, rows) = (self.bank_rows.iter())
            .find(|&(&bank, _)| Some(bank) > self.last_bank)
            .or(self.bank_rows.first_key_value())?;
        let &(_, key) = rows.first()?;
        self.last_bank = Some(bank);
        Some((key, self.remove_row(key)?))
    }

    /// Returns the rows whose wait has ended.
    pub fn list_overdue_keys(&self, now: Timestamp) -> Vec<K> {
        let overdue_rows = (self.bank_rows.values())
            .flat_map(|rows| rows.iter().take_while(|(wait_end, _)| *wait_end <= now));
        overdue_rows.map(|&(_, key)| key).collect()
    }
}
