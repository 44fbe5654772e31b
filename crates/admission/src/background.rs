//! The background rows, which wait outside the queue so that they are no backlog and no demand.
//!
//! Invariant: a row leaves only while the shard's delay stays near its base delay, and its group's stock near full.
//! So a rise of the live load finds little in flight and most of the stock.

use std::collections::{BTreeMap, BTreeSet};

use bulwark_types::{ids::BankId, time::Timestamp};

use crate::{
    constants::{
        BACKGROUND_HISTORY_MS, BACKGROUND_PAUSE_INTERVAL_MS, BACKGROUND_PAUSE_MS,
        BACKGROUND_WAIT_FRACTION, MAX_BACKGROUND_ROW_COUNT,
    },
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

    /// Removes the first row of the next bank that `has_room` for it, in round-robin order.
    pub fn take_next_row(&mut self, has_room: impl Fn(K) -> bool) -> Option<(K, RowDemand)> {
        let (bank, key) = (self.bank_rows.iter())
            .filter_map(|(&bank, rows)| Some((bank, rows.first()?.1)))
            .filter(|&(_, key)| has_room(key))
            .min_by_key(|&(bank, _)| (Some(bank) <= self.last_bank, bank))?;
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

/// The shortest delay of the shard without background rows. The pipeline's base delay does not follow a moderate
/// rise, such as that of a slower network, and background rows would then never have room.
///
/// Invariant: it rises only after a pause of those rows, since it would otherwise follow the queue that they cause.
#[derive(Default)]
pub struct ForegroundDelay {
    delay_ms: f64,
    /// Of the previous and of the current period of [`BACKGROUND_HISTORY_MS`], so that a short fault raises nothing.
    minimums_ms: [f64; 2],
    period_start: Option<Timestamp>,
    /// When a background row has last started beside another row.
    released_at: Timestamp,
    /// When `delay_ms` could last rise.
    measured_at: Timestamp,
}

impl ForegroundDelay {
    /// Records the delay of the latest results.
    pub fn add_sample(&mut self, delay_ms: f64, now: Timestamp) {
        let period_start = self.period_start.get_or_insert(now);
        if now.get_ms_since(*period_start) >= BACKGROUND_HISTORY_MS {
            (self.minimums_ms, *period_start) = ([self.minimums_ms[1], delay_ms], now);
        }
        self.minimums_ms[1] = self.minimums_ms[1].min(delay_ms);
        self.delay_ms = self.delay_ms.min(delay_ms);
        // The background rows take one delay to end, and the next rows take another.
        if now.get_ms_since(self.released_at) as f64 >= 2.0 * delay_ms + BACKGROUND_PAUSE_MS {
            (self.delay_ms, self.measured_at) = (self.minimums_ms[0].min(self.minimums_ms[1]), now);
        }
    }

    pub fn record_release(&mut self, now: Timestamp) {
        self.released_at = now;
    }

    /// Returns 0 until it has a history.
    pub fn get_delay_ms(&self) -> f64 {
        self.delay_ms
    }

    /// Returns whether background rows must start only on an idle shard, until the delay has been measured again.
    pub fn needs_pause(&self, now: Timestamp) -> bool {
        now.get_ms_since(self.measured_at) >= BACKGROUND_PAUSE_INTERVAL_MS
    }
}
