//! Three LSM trees, written only by ingestion of sorted tables. Every function can block on the disk.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc};

use bulwark_node::check_database_files;
use bytes::Buf;
use fjall::{
    AbstractTree, Database, Guard, Keyspace, KeyspaceCreateOptions, PersistMode, Slice,
    compaction::Leveled,
    config::{PartitioningPolicy, PinningPolicy},
};

use super::{EntryKey, StoreError, TerminalEntry, memory::EntryIndex, tree::Tree};

const CACHE_BYTES: u64 = 32 << 20;
/// Level 1 holds four tables, and is rewritten after every four ingestions. So tables are sized
/// for the little that one snapshot adds, not for a full memtable.
const INDEX_TABLE_BYTES: u64 = 2 << 20;
const ENTRY_TABLE_BYTES: u64 = 8 << 20;
const LEVEL_RATIO: f32 = 6.0;
/// Level 0 is due at four tables, and waits while a deeper level is further above its size.
const MAX_LEVEL_0_TABLE_COUNT: usize = 5;
const MAX_EXTRA_STEP_COUNT: usize = 16;
/// The last key of every tree. Its value, the sequence number after the tree's newest entry, reveals
/// a tree that lost its manifest and opened empty. It also makes successive tables overlap, so that
/// compaction merges them; ascending keys would otherwise leave one file for each snapshot.
const END_KEY: [u8; 19] = [0xff; 19];

pub(super) struct Trees {
    /// Maps a sequence number to its entry.
    entries: Tree,
    /// Maps a bank sequence number to a sequence number.
    bank_index: Tree,
    /// Maps a job key, or the longer key of a reference, to a sequence number.
    job_index: Tree,
    database: Database,
}

/// The encoding preserves the order of keys of one kind.
fn encode_key(key: EntryKey) -> Vec<u8> {
    match key {
        EntryKey::Sequence(sequence) => sequence.to_be_bytes().into(),
        EntryKey::Bank(bank, sequence) => {
            [&bank.0.to_be_bytes()[..], &sequence.to_be_bytes()].concat()
        }
        EntryKey::Job(job) => [&job.bank.0.to_be_bytes()[..], &job.job_id.0].concat(),
        EntryKey::Reference(bank, digest, sequence) => [
            &bank.0.to_be_bytes()[..],
            &digest.0,
            &sequence.to_be_bytes(),
        ]
        .concat(),
    }
}

fn read_row(row: Guard) -> Result<(Slice, Slice), StoreError> {
    row.into_inner().map_err(StoreError::wrap_read_error)
}

fn read_end(tree: &Tree) -> Result<u64, StoreError> {
    Ok(tree
        .read_value(&END_KEY)?
        .map_or(0, |value| (&value[..]).get_u64()))
}

/// The library runs one compaction step for each ingestion, and a deep tree or a large ingestion
/// needs more. Level 0 then grows, and with it every lookup. So the writer runs the missing steps.
fn limit_backlog(tree: &Keyspace) -> fjall::Result<()> {
    (0..MAX_EXTRA_STEP_COUNT)
        .take_while(|_| tree.l0_table_count() > MAX_LEVEL_0_TABLE_COUNT)
        .try_for_each(|_| tree.compact())
}

impl Trees {
    pub fn open(directory: &Path) -> fjall::Result<Self> {
        check_database_files(directory)?;
        let database = (Database::builder(directory).cache_size(CACHE_BYTES))
            .worker_threads(1)
            .open()?;
        // Partitioned indexes and filters pass through the cache, so memory does not grow with the data.
        let open_tree = |name, table_bytes, is_always_hit| {
            database
                .keyspace(name, || {
                    let compaction = Leveled::default()
                        .with_table_target_size(table_bytes)
                        .with_level_ratio_policy(vec![LEVEL_RATIO]);
                    KeyspaceCreateOptions::default()
                        .compaction_strategy(Arc::new(compaction))
                        .expect_point_read_hits(is_always_hit)
                        .index_block_partitioning_policy(PartitioningPolicy::all(true))
                        .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
                        .index_block_pinning_policy(PinningPolicy::all(false))
                })
                .map(Tree::new)
        };
        Ok(Self {
            entries: open_tree("entries", ENTRY_TABLE_BYTES, true)?,
            bank_index: open_tree("bank_index", INDEX_TABLE_BYTES, true)?,
            job_index: open_tree("job_index", INDEX_TABLE_BYTES, false)?,
            database,
        })
    }

    fn list_trees(&self) -> [&Tree; 3] {
        [&self.job_index, &self.bank_index, &self.entries]
    }

    pub fn is_empty(&self) -> bool {
        self.list_trees()
            .iter()
            .all(|tree| tree.keyspace.table_count() == 0)
    }

    /// Returns the sequence number after the newest entry that all trees have.
    pub fn get_end(&self) -> Result<u64, StoreError> {
        let end = read_end(&self.entries)?.min(read_end(&self.bank_index)?);
        // A redelivery has no row in the job index, and releases up to b509b2b did not raise its end for one.
        let job_index_end = read_end(&self.job_index)?.min(end);
        for row in (self.entries.keyspace).range(job_index_end.to_be_bytes()..end.to_be_bytes()) {
            let entry = TerminalEntry::decode(&read_row(row)?.1)?;
            if !entry.is_redelivery {
                return Ok(entry.sequence);
            }
        }
        Ok(end)
    }

    /// Fails if a background compaction has failed. The library does not keep the cause.
    pub fn check_compaction(&self) -> fjall::Result<()> {
        self.database.persist(PersistMode::Buffer)
    }

    /// Reads every row, which verifies the checksum of its block.
    pub fn scan_rows(&self) -> Result<(), StoreError> {
        (self
            .list_trees()
            .into_iter()
            .flat_map(|tree| tree.keyspace.iter()))
        .try_for_each(|row| read_row(row).map(drop))
    }

    /// Reads every row, and fails unless each of `sequences` is stored and indexed.
    pub fn verify_entries(&self, sequences: Range<u64>) -> Result<(), StoreError> {
        self.scan_rows()?;
        let get_entry = |key| {
            (self.get_entry(key)?)
                .ok_or_else(|| StoreError::Corrupt(format!("entry {key:?} is missing")))
        };
        let end = read_end(&self.entries)?;
        for sequence in sequences {
            for key in get_entry(EntryKey::Sequence(sequence))?.list_keys() {
                // After a crash between two ingestions, a reused key names an entry that only the log has.
                if let Err(error) = get_entry(key)
                    && self
                        .select_tree(key)
                        .read_value(&encode_key(key))?
                        .is_none_or(|value| (&value[..]).get_u64() < end)
                {
                    return Err(error);
                }
            }
        }
        Ok(())
    }

    fn select_tree(&self, key: EntryKey) -> &Tree {
        match key {
            EntryKey::Sequence(_) => &self.entries,
            EntryKey::Bank(..) => &self.bank_index,
            EntryKey::Job(_) | EntryKey::Reference(..) => &self.job_index,
        }
    }

    pub fn get_entry(&self, key: EntryKey) -> Result<Option<Arc<TerminalEntry>>, StoreError> {
        let mut value = self.select_tree(key).read_value(&encode_key(key))?;
        if let Some(sequence) = &value
            && !matches!(key, EntryKey::Sequence(_))
        {
            value = self.entries.read_value(sequence)?;
        }
        Ok(value
            .map(|value| TerminalEntry::decode(&value).map(Arc::new))
            .transpose()?)
    }

    /// Returns the bank sequence numbers in the first `max_count` of `keys`, which are of one reference.
    pub fn find_references(
        &self,
        keys: Range<EntryKey>,
        max_count: usize,
    ) -> Result<Vec<u64>, StoreError> {
        let rows = (self.job_index.keyspace).range(encode_key(keys.start)..encode_key(keys.end));
        let parse_sequence = |key: Slice| (&key[key.len() - size_of::<u64>()..]).get_u64();
        rows.take(max_count)
            .map(|row| Ok(parse_sequence(read_row(row)?.0)))
            .collect()
    }

    /// Writes each value, or a tombstone for `None`. It raises each tree's end to `end`.
    fn ingest_changes(
        &self,
        changes: &[(EntryKey, Option<Slice>)],
        end: u64,
    ) -> Result<(), StoreError> {
        for tree in self.list_trees() {
            let mut rows: BTreeMap<Slice, _> = (changes.iter())
                .filter(|&&(key, _)| std::ptr::eq(self.select_tree(key), tree))
                .map(|(key, value)| (encode_key(*key).into(), value.clone()))
                .collect();
            let former_end = read_end(tree)?;
            if rows.is_empty() && end <= former_end {
                continue;
            }
            rows.insert(
                END_KEY.into(),
                Some(former_end.max(end).to_be_bytes().into()),
            );
            let mut ingestion = tree.keyspace.start_ingestion()?;
            for (key, value) in rows {
                match value {
                    Some(value) => ingestion.write(key, value)?,
                    None => ingestion.write_tombstone(key)?,
                }
            }
            ingestion.finish()?;
            limit_backlog(&tree.keyspace)?;
            tree.publish_tables();
        }
        Ok(())
    }

    pub fn write_entries(&self, index: &EntryIndex) -> Result<(), StoreError> {
        let changes = index.iter().map(|(&key, entry)| match key {
            EntryKey::Sequence(_) => (key, Some(entry.encode()[..].into())),
            _ => (key, Some(entry.sequence.to_be_bytes().into())),
        });
        let end = index.values().map(|entry| entry.sequence + 1).max();
        self.ingest_changes(&changes.collect::<Vec<_>>(), end.unwrap_or(0))
    }

    /// Deletes the entries from `start` on, `batch_size` at a time. Each goes after its index rows, so
    /// that a repetition after a crash finds them.
    pub fn discard_entries(&self, mut start: u64, batch_size: usize) -> Result<(), StoreError> {
        loop {
            let mut changes = Vec::new();
            let rows = (self.entries.keyspace).range(start.to_be_bytes()..u64::MAX.to_be_bytes());
            for row in rows.take(batch_size) {
                let entry = TerminalEntry::decode(&read_row(row)?.1)?;
                changes.extend(entry.list_keys().map(|key| (key, None)));
                start = entry.sequence + 1;
            }
            if changes.is_empty() {
                return Ok(());
            }
            self.ingest_changes(&changes, 0)?;
        }
    }

    /// Deletes the first `max_count` entries in `start..end` from the indexes, and returns the new
    /// start. The entries go with whole tables, since compaction would not push their tombstones down.
    pub fn delete_entries(
        &self,
        start: u64,
        end: u64,
        max_count: usize,
    ) -> Result<u64, StoreError> {
        let mut changes = Vec::new();
        let mut new_start = start;
        for item in (self
            .entries
            .keyspace
            .range(start.to_be_bytes()..end.to_be_bytes()))
        .take(max_count)
        {
            let (sequence, value) = read_row(item)?;
            let entry = TerminalEntry::decode(&value)?;
            for key in entry.list_keys() {
                // The entry may have been moved, or a later job may have reused its ID.
                if !matches!(key, EntryKey::Sequence(_))
                    && self.select_tree(key).read_value(&encode_key(key))?.as_ref()
                        == Some(&sequence)
                {
                    changes.push((key, None));
                }
            }
            new_start = entry.sequence + 1;
        }
        self.ingest_changes(&changes, 0)?;
        if new_start > start {
            (self
                .entries
                .keyspace
                .tree
                .drop_range(..new_start.to_be_bytes()))
            .map_err(fjall::Error::from)?;
            self.entries.publish_tables();
        }
        Ok(new_start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{store::memory::index_entry, testing::build_terminal_entry};

    #[test]
    fn lookup_does_not_wait_for_a_change_of_the_manifests() {
        let directory = tempfile::tempdir().unwrap();
        let (trees, mut index) = (
            Trees::open(directory.path()).unwrap(),
            EntryIndex::default(),
        );
        let entry = Arc::new(build_terminal_entry(1));
        index_entry(&mut index, &entry);
        trees.write_entries(&index).unwrap();
        let key = EntryKey::Job((&entry.record.header).into());
        let (sender, receiver) = std::sync::mpsc::channel();
        std::thread::scope(|scope| {
            let _locks =
                (trees.list_trees()).map(|tree| tree.keyspace.tree.get_version_history_lock());
            scope.spawn(|| sender.send(trees.get_entry(key).unwrap().unwrap().sequence));
            assert_eq!(
                receiver.recv_timeout(std::time::Duration::from_secs(60)),
                Ok(entry.sequence)
            );
        });
    }

    #[test]
    fn index_row_may_name_an_unwritten_entry_but_no_missing_one() {
        let directory = tempfile::tempdir().unwrap();
        let (trees, mut index) = (
            Trees::open(directory.path()).unwrap(),
            EntryIndex::default(),
        );
        let entry = Arc::new(build_terminal_entry(1));
        index_entry(&mut index, &entry);
        trees.write_entries(&index).unwrap();
        let key = EntryKey::Job((&entry.record.header).into());
        for (sequence, is_intact) in [(Some(2_u64), true), (Some(0), false), (None, false)] {
            let value = sequence.map(|sequence| sequence.to_be_bytes().into());
            trees.ingest_changes(&[(key, value)], 0).unwrap();
            assert_eq!(
                trees.verify_entries(1..2).is_ok(),
                is_intact,
                "{sequence:?}"
            );
        }
    }
}
