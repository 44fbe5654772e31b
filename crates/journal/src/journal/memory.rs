//! A journal without files, so that a simulation has the production budgets.

use std::{collections::BTreeMap, mem::take};

use super::{Journal, Settings};
use crate::{
    budget::{BucketKey, Entry, Limits, Table},
    error::Result,
    index::Snapshot,
    record::{AuditRow, Record},
};

/// Encoded entries, by their kind and key.
#[derive(Default)]
pub struct MemoryTable(BTreeMap<(u8, BucketKey), Vec<u8>>);

impl Table for MemoryTable {
    fn read_entry<T: Entry>(&self, key: &BucketKey) -> Result<Option<T>> {
        let value = self.0.get(&(T::KIND, *key));
        Ok(value.map(|value| postcard::from_bytes(value).expect("write_entry has encoded it")))
    }

    fn write_entry<T: Entry>(&mut self, key: &BucketKey, entry: &T) {
        let value = postcard::to_stdvec(entry).expect("postcard encodes every entry");
        self.0.insert((T::KIND, *key), value);
    }
}

/// The journal of a bank's sole agent, in memory.
pub type MemoryJournal = Journal<MemoryTable>;

impl MemoryJournal {
    /// Returns a journal whose budgets are unused.
    pub fn new(max_query_count: u32, window_seconds: u32) -> Self {
        let settings = Settings {
            limits: Limits {
                max_query_count,
                window_seconds,
                agent_index: 0,
                agent_count: 1,
            },
            is_added_agent: false,
            key_fingerprint: 0,
            retention_days: None,
        };
        Self::restore_snapshot(MemoryTable::default(), settings, Snapshot::default())
    }

    /// Discards the staged records, and returns their audit rows.
    pub fn take_audit_rows(&mut self) -> Vec<AuditRow> {
        self.staged_budget_records.clear();
        let rows = take(&mut self.staged_requests)
            .into_iter()
            .flat_map(|record| match record {
                Record::Requests(_, rows) => rows,
                Record::Budgets(_) | Record::State(_) | Record::Rollback => Vec::new(),
            });
        rows.collect()
    }
}
