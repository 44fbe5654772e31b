//! The disk store across reopening, retention and damage.

use std::{fs, ops::Range, path::PathBuf, sync::Arc};

use bulwark_ledger::{
    store::{DiskStore, EntryKey, StoreError, TerminalEntry, TerminalStore},
    testing::build_terminal_entry,
};
use bulwark_types::{
    ids::{BankId, Digest},
    reference::SealedReference,
};
use tempfile::TempDir;

fn open_store(directory: &TempDir) -> Arc<DiskStore> {
    Arc::new(DiskStore::open(directory.path()).expect("a usable directory"))
}

fn list_tables(directory: &TempDir) -> impl Iterator<Item = PathBuf> {
    let list_paths = |path: PathBuf| {
        fs::read_dir(path)
            .expect("a directory")
            .map(|entry| entry.expect("an entry").path())
    };
    list_paths(directory.path().join("terminal/keyspaces"))
        .flat_map(move |keyspace| list_paths(keyspace.join("tables")))
}

fn flip_table_bit(directory: &TempDir) {
    let tables = list_tables(directory).map(|path| (fs::read(&path).expect("a table"), path));
    let (mut bytes, path) = tables
        .max_by_key(|(bytes, _)| bytes.len())
        .expect("a table");
    bytes[50_000] ^= 1;
    fs::write(path, bytes).expect("a writable table");
}

async fn persist_range(store: &Arc<DiskStore>, sequences: Range<u64>, first_sequence: u64) {
    sequences.for_each(|sequence| store.append_entry(build_terminal_entry(sequence).into()));
    store
        .clone()
        .persist_entries(first_sequence)
        .await
        .expect("a writable store");
}

/// Waits on another thread, since a lookup yields to the runtime that this call blocks.
fn get_entry(store: &DiskStore, key: EntryKey) -> Result<Option<Arc<TerminalEntry>>, StoreError> {
    let lookup = store.read_entry(key);
    let thread = std::thread::spawn(|| futures::executor::block_on(lookup));
    thread.join().expect("a lookup without a panic")
}

/// Returns the number of the keys of `entry` under which `store` has it.
fn count_indexed_keys(store: &DiskStore, entry: &TerminalEntry) -> usize {
    let is_indexed = |&key: &EntryKey| {
        get_entry(store, key).expect("a readable store").as_deref() == Some(entry)
    };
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
async fn retention_keeps_a_reused_job_id() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    persist_range(&store, 0..100, 0).await;
    let reuse = TerminalEntry {
        sequence: 100,
        bank_sequence: 1000,
        ..build_terminal_entry(5)
    };
    store.append_entry(reuse.clone().into());
    persist_range(&store, 0..0, 100).await;
    drop(store);
    let store = open_store(&directory);
    assert_eq!(count_indexed_keys(&store, &reuse), 3);
    assert_eq!(store.get_persisted_end().unwrap(), 101);
    // An entry can outlast its index records, until its table is dropped.
    assert!(
        (0..100).all(|sequence| count_indexed_keys(&store, &build_terminal_entry(sequence)) <= 1)
    );
}

#[tokio::test]
async fn flipped_bit_is_reported_and_never_returned() {
    let directory = TempDir::new().unwrap();
    persist_range(&open_store(&directory), 0..1000, 0).await;
    flip_table_bit(&directory);

    let store = open_store(&directory);
    let mut corrupt_count = 0;
    for sequence in 0..1000 {
        match get_entry(&store, EntryKey::Sequence(sequence)) {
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

#[tokio::test]
async fn file_count_does_not_grow_with_the_number_of_snapshots() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    for sequence in 0..60 {
        persist_range(&store, sequence..sequence + 1, 0).await;
    }
    drop(store);
    let _store = open_store(&directory);
    assert!(list_tables(&directory).count() < 50);
}

#[tokio::test]
async fn disk_space_does_not_grow_under_retention() {
    const SNAPSHOT_ENTRY_COUNT: u64 = 2000;
    let directory = TempDir::new().unwrap();
    let (store, mut sizes) = (open_store(&directory), Vec::new());
    for round in 0..64_u64 {
        let start = round * SNAPSHOT_ENTRY_COUNT;
        let first_sequence = start.saturating_sub(2 * SNAPSHOT_ENTRY_COUNT);
        persist_range(&store, start..start + SNAPSHOT_ENTRY_COUNT, first_sequence).await;
        let lengths = list_tables(&directory)
            .flat_map(fs::metadata)
            .map(|table| table.len());
        sizes.push(lengths.sum::<u64>());
    }
    // The size falls about every 20 rounds, when a compaction has split off the oldest entries.
    let [first_peak, last_peak] =
        [&sizes[..32], &sizes[32..]].map(|half| *half.iter().max().unwrap());
    assert!(last_peak < first_peak * 3 / 2, "{sizes:?}");
}

#[tokio::test]
async fn lost_manifest_is_detected() {
    for path in [
        "version",
        "keyspaces/0/current",
        "keyspaces/1/current",
        "keyspaces/2/current",
        "keyspaces/3/current",
    ] {
        let directory = TempDir::new().unwrap();
        persist_range(&open_store(&directory), 0..10, 0).await;
        fs::remove_file(directory.path().join("terminal").join(path)).unwrap();
        let end = open_store(&directory).get_persisted_end();
        assert!(
            matches!(end, Ok(0) | Err(StoreError::Corrupt(_))),
            "{path}: {end:?}"
        );
    }
}

#[tokio::test]
async fn damage_found_by_compaction_is_reported() {
    let directory = TempDir::new().unwrap();
    persist_range(&open_store(&directory), 0..1000, 0).await;
    flip_table_bit(&directory);
    let store = open_store(&directory);
    for sequence in 1000..2000 {
        store.append_entry(build_terminal_entry(sequence).into());
        if let Err(error) = store.clone().persist_entries(0).await {
            return assert!(matches!(error, StoreError::Corrupt(_)), "{error}");
        }
    }
    panic!("1000 snapshots did not report the damage");
}

#[tokio::test]
async fn a_reference_finds_its_banks_stored_and_buffered_entries_until_their_deletion() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    let append_entries = |sequences: Range<u64>| {
        for sequence in sequences {
            let mut entry = build_terminal_entry(sequence);
            let digest = Digest([entry.bank_sequence as u8 % 2; 32]);
            entry.record.header.reference = Some(Box::new(SealedReference {
                digest,
                ciphertext: "sealed".into(),
            }));
            entry.is_redelivery = entry.bank_sequence == 3;
            store.append_entry(entry.into());
        }
    };
    let find = async |sequences: Range<u64>, max_count| {
        let build_key = |sequence| EntryKey::Reference(BankId(7), Digest([1; 32]), sequence);
        let search = (store.clone()).find_references(
            build_key(sequences.start)..build_key(sequences.end),
            max_count,
        );
        search.await.unwrap()
    };
    append_entries(0..360);
    persist_range(&store, 0..0, 0).await;
    append_entries(240..600);
    assert_eq!(find(0..100, 10).await, [1, 5, 7, 9]);
    assert_eq!(find(0..100, 3).await, [1, 5, 7]);
    assert_eq!(find(2..9, 10).await, [5, 7]);
    persist_range(&store, 0..0, 300).await;
    assert_eq!(find(0..100, 10).await, [7, 9]);
}

#[tokio::test]
async fn deleting_the_former_copy_of_a_moved_entry_keeps_its_index_rows() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    persist_range(&store, 0..10, 0).await;
    let moved_entry = Arc::new(TerminalEntry {
        sequence: 10,
        ..build_terminal_entry(5)
    });
    store.append_entry(moved_entry.clone());
    persist_range(&store, 0..0, 10).await;
    for key in moved_entry.list_keys() {
        assert_eq!(
            store.read_entry(key).await.unwrap().as_ref(),
            Some(&moved_entry)
        );
    }
}

#[tokio::test]
async fn a_batch_of_only_redeliveries_raises_the_persisted_end() {
    let directory = TempDir::new().unwrap();
    let store = open_store(&directory);
    persist_range(&store, 0..10, 0).await;
    store.append_entry(Arc::new(TerminalEntry {
        sequence: 10,
        bank_sequence: 2,
        is_redelivery: true,
        ..build_terminal_entry(5)
    }));
    persist_range(&store, 0..0, 0).await;
    drop(store);
    assert_eq!(open_store(&directory).get_persisted_end().unwrap(), 11);
}

/// A replica boots with a store that reaches its snapshot's end, and then trusts every answer.
async fn assert_damage_is_noticed(directory: &TempDir, entry_count: u64, damage: &str) {
    let store = open_store(directory);
    if !store
        .get_persisted_end()
        .is_ok_and(|end| end >= entry_count)
    {
        return;
    }
    let reuse = TerminalEntry {
        sequence: entry_count,
        bank_sequence: 1000,
        ..build_terminal_entry(entry_count - 1)
    };
    store.append_entry(reuse.clone().into());
    let mut entries = Vec::from_iter((0..entry_count - 1).map(build_terminal_entry));
    entries.push(reuse);
    // A lost journal shows once a compaction has merged new rows with old ones.
    if damage.contains(".jnl") {
        for sequence in entry_count + 1..entry_count + 10 {
            persist_range(&store, sequence..sequence + 1, 0).await;
        }
    }
    for entry in entries {
        match store
            .clone()
            .read_entries(entry.list_keys().collect())
            .await
        {
            Ok(stored) => assert!(
                stored
                    .iter()
                    .all(|stored| stored.as_deref() == Some(&entry)),
                "{damage}: entry {} is lost",
                entry.sequence
            ),
            Err(error) => assert!(matches!(error, StoreError::Corrupt(_)), "{damage}: {error}"),
        }
    }
}

/// Applies each of `list_damages` to each file of a store in turn. `None` removes the file.
async fn damage_each_file(
    list_damages: impl Fn(&str, &[u8]) -> Vec<Option<Vec<u8>>>,
) -> std::io::Result<()> {
    let original = TempDir::new()?;
    for start in [0, 3, 6] {
        persist_range(&open_store(&original), start..start + 3, 0).await;
    }
    // Opening it removes former manifests.
    drop(open_store(&original));
    let mut files = Vec::new();
    for entry in walkdir::WalkDir::new(original.path()).sort_by_file_name() {
        let path = entry?.into_path();
        if let (true, Ok(name)) = (path.is_file(), path.strip_prefix(original.path())) {
            files.push((name.display().to_string(), fs::read(&path)?));
        }
    }
    for (damaged_name, bytes) in &files {
        for (index, damage) in list_damages(damaged_name, bytes).into_iter().enumerate() {
            let copy = TempDir::new()?;
            for (name, bytes) in &files {
                let path = copy.path().join(name);
                fs::create_dir_all(path.with_file_name(""))?;
                fs::write(path, bytes)?;
            }
            match damage {
                Some(bytes) => fs::write(copy.path().join(damaged_name), bytes)?,
                None => fs::remove_file(copy.path().join(damaged_name))?,
            }
            assert_damage_is_noticed(&copy, 9, &format!("{damaged_name}, damage {index}")).await;
        }
    }
    Ok(())
}

#[tokio::test]
async fn no_removed_or_truncated_file_hides_a_job() {
    let list_damages = |_: &str, bytes: &[u8]| {
        vec![
            None,
            Some(Vec::new()),
            Some(bytes[..bytes.len() / 2].into()),
            Some(vec![0; bytes.len()]),
        ]
    };
    damage_each_file(list_damages).await.unwrap();
}

#[tokio::test]
async fn no_flipped_bit_hides_a_job_or_panics() {
    let list_damages = |name: &str, bytes: &[u8]| {
        let is_job_index_manifest = name.contains("keyspaces/3/") && !name.contains("tables");
        let step = if is_job_index_manifest { 1 } else { 47 };
        let flip_bit = |offset: usize| {
            let mut bytes = bytes.to_vec();
            bytes[offset] ^= 1;
            Some(bytes)
        };
        (0..bytes.len()).step_by(step).map(flip_bit).collect()
    };
    damage_each_file(list_damages).await.unwrap();
}

#[tokio::test]
async fn a_store_that_was_set_aside_outlasts_an_interrupted_rebuild() {
    let directory = TempDir::new().unwrap();
    for entry_count in [100, 10] {
        persist_range(&open_store(&directory), 0..entry_count, 0).await;
        open_store(&directory).clear_entries().await.unwrap();
    }
    let store_path = directory.path().join("terminal");
    fs::remove_dir_all(&store_path).unwrap();
    fs::rename(directory.path().join("terminal.damaged"), store_path).unwrap();
    assert_eq!(open_store(&directory).get_persisted_end().unwrap(), 100);
}
