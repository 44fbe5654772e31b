//! One LSM tree, whose point reads wait for no write.
//!
//! The library holds a tree's lock during the five fsyncs of each change to its manifest, and every
//! submission needs a point read. So those use the tables that the last write has published.
//!
//! Invariant: the published tables have every finished write. Compaction changes no row, and the library
//! deletes a replaced table only with its last handle.

use std::sync::Arc;

use fjall::{AbstractTree, Keyspace, Slice};
use lsm_tree::{SeqNo, table::filter::standard_bloom::Builder as FilterBuilder};
use parking_lot::Mutex;

use super::StoreError;

/// The library does not export the type of a set of tables.
type ReadValue = Arc<dyn Fn(&[u8]) -> lsm_tree::Result<Option<Slice>> + Send + Sync>;

pub(super) struct Tree {
    /// It is written only by ingestion, so its memory table is empty. Each write ends with [`Self::publish_tables`].
    pub keyspace: Keyspace,
    read_value: Mutex<ReadValue>,
}

fn build_reader(keyspace: &Keyspace) -> ReadValue {
    let version = keyspace.tree.current_version();
    Arc::new(move |key| {
        let key_hash = FilterBuilder::get_hash(key);
        // From the newest table.
        let runs = version.iter_levels().flat_map(|level| level.iter());
        for table in runs.filter_map(|run| run.get_for_key(key)) {
            if let Some(row) = table.get(key, SeqNo::MAX, key_hash)? {
                return Ok((!row.is_tombstone()).then_some(row.value));
            }
        }
        Ok(None)
    })
}

impl Tree {
    pub fn new(keyspace: Keyspace) -> Self {
        Self {
            read_value: build_reader(&keyspace).into(),
            keyspace,
        }
    }

    pub fn publish_tables(&self) {
        let reader = build_reader(&self.keyspace);
        // Dropping the former tables can delete files, so it follows the unlock.
        let former_reader = std::mem::replace(&mut *self.read_value.lock(), reader);
        drop(former_reader);
    }

    pub fn read_value(&self, key: &[u8]) -> Result<Option<Slice>, StoreError> {
        let read_value = self.read_value.lock().clone();
        read_value(key).map_err(|error| StoreError::wrap_read_error(error.into()))
    }
}
