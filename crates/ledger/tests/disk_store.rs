//! The disk store across reopening, retention and damage.

use std::{fs, ops::Range, sync::Arc};

use bulwark_ledger::{
    store::{DiskStore, EntryKey, StoreError, TerminalEntry, TerminalStore},
    testing::build_terminal_entry,
};
use tempfile::TempDir;

fn open_store(directory: &TempDir) -> Arc<DiskStore> {
    Arc::new(DiskStore::open(directory.path()).expect("a usable directory"))
}

async fn persist_range(store: &Arc<DiskStore>, sequences: Range<u64>, first_sequence: u64) {
    sequences.for_each(|sequence| store.append_entry(build_terminal_entry(sequence).into()));
    store
        .clone()
        .persist_entries(first_sequence)
        .await
        .expect("a writable store");
}

/// Returns the number of the keys of `entry` under which `store` has it.
fn count_indexed_keys(store: &DiskStore, entry: &TerminalEntry) -> usize {
    let is_indexed =
        |&key: &EntryKey| store.get_entry(key).expect("a readable store").as_deref() == Some(entry);
    entry.list_keys().filter(is_indexed).count()
}

#[tokio::test]
async fn reopening_keeps_exactly_the_persisted_entries() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    persist_range(&store, 0..300, 0).await;
    persist_range(&store, 200..500, 0).await;
    store.append_entry(build_terminal_entry(500).into());
    assert_eq!(count_indexed_keys(&store, &build_terminal_entry(500)), 3);
    drop(store);
    let store = open_store(&directory);
    assert_eq!(store.get_persisted_end().unwrap(), 500);
    for sequence in 0..=500 {
        let expected_count = if sequence < 500 { 3 } else { 0 };
        assert_eq!(
            count_indexed_keys(&store, &build_terminal_entry(sequence)),
            expected_count
        );
    }
}

#[tokio::test]
async fn retention_keeps_a_reused_job_id_and_the_newest_entry() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    persist_range(&store, 0..100, 0).await;
    let reuse = TerminalEntry {
        sequence: 100,
        bank_sequence: 1000,
        ..build_terminal_entry(5)
    };
    store.append_entry(reuse.clone().into());
    persist_range(&store, 0..0, 101).await;
    drop(store);
    let store = open_store(&directory);
    assert_eq!(count_indexed_keys(&store, &reuse), 3);
    assert_eq!(store.get_persisted_end().unwrap(), 101);
    assert!(
        (0..100).all(|sequence| count_indexed_keys(&store, &build_terminal_entry(sequence)) == 0)
    );
}

#[tokio::test]
async fn flipped_bit_is_reported_and_never_returned() {
    let directory = TempDir::new().unwrap();
    persist_range(&open_store(&directory), 0..1000, 0).await;
    let keyspaces = fs::read_dir(directory.path().join("terminal/keyspaces")).unwrap();
    let largest_table = keyspaces
        .flat_map(|keyspace| fs::read_dir(keyspace.unwrap().path().join("tables")).unwrap())
        .map(|table| table.unwrap().path())
        .max_by_key(|path| fs::metadata(path).unwrap().len())
        .unwrap();
    let mut bytes = fs::read(&largest_table).unwrap();
    bytes[50_000] ^= 1;
    fs::write(largest_table, bytes).unwrap();

    let store = open_store(&directory);
    let mut corrupt_count = 0;
    for sequence in 0..1000 {
        match store.get_entry(EntryKey::Sequence(sequence)) {
            Err(StoreError::Corrupt(_)) => corrupt_count += 1,
            result => assert_eq!(
                result.unwrap().as_deref(),
                Some(&build_terminal_entry(sequence))
            ),
        }
    }
    assert!(corrupt_count > 0);
    store.mark_corrupt();
    drop(store);
    let store = open_store(&directory);
    assert!(matches!(
        store.get_persisted_end(),
        Err(StoreError::Corrupt(_))
    ));
    store.clone().clear_entries().await.unwrap();
    assert_eq!(store.get_persisted_end().unwrap(), 0);
}
