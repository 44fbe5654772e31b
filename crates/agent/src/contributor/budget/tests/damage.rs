//! Damage to any one file of a store.

use std::collections::BTreeSet;

use super::*;

const BORROWER_COUNT: u32 = 3;

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let mut paths = Vec::new();
    for path in fs::read_dir(directory).unwrap() {
        match path.unwrap().path() {
            path if path.is_dir() => paths.extend(list_files(&path)),
            path => paths.push(path),
        }
    }
    paths.sort();
    paths
}

/// Returns a closed store with exhausted budgets, each partly in a table and partly in the journal.
fn create_exhausted_store() -> TempDir {
    let directory = tempdir().unwrap();
    let mut store = Store::open(directory.path(), CONFIG, START).unwrap();
    for job in 0..CONFIG.max_query_count {
        for borrower in 0..BORROWER_COUNT {
            let charge = store.charge_query(&build_query(borrower, job), true, START);
            assert!(charge.unwrap().is_ok());
            // Each charge gets a journal record of its own.
            store.buckets.commit_buckets([], &[]).unwrap();
        }
        if job == 1 {
            store.buckets.flush_memtable(false);
        }
    }
    store.close(START).unwrap();
    // Opening it removes the journal's preallocated end.
    let store = Store::open(directory.path(), CONFIG, START).unwrap();
    store.close(START).unwrap();
    directory
}

/// Opens the store twice, since the first recovery can remove the traces of the damage.
fn assert_no_query_is_granted(directory: &Path, damage: &str) {
    for _ in 0..2 {
        let Ok(mut store) = Store::open(directory, CONFIG, START) else {
            continue;
        };
        for borrower in 0..BORROWER_COUNT {
            let result = store.charge_query(&build_query(borrower, 9), false, START);
            assert!(!matches!(result, Ok(Ok(_))), "{damage}");
        }
        store.buckets.commit_buckets([], &[]).ok();
    }
}

/// Damages `path` in a copy of `original`. `None` removes the file.
fn check_damage(original: &TempDir, path: &Path, bytes: Option<&[u8]>, damage: &str) {
    let copy = copy_store(original);
    let name = path.strip_prefix(original.path()).unwrap();
    match bytes {
        Some(bytes) => fs::write(copy.path().join(name), bytes).unwrap(),
        None => fs::remove_file(copy.path().join(name)).unwrap(),
    }
    assert_no_query_is_granted(copy.path(), &format!("{}: {damage}", name.display()));
}

fn check_bit_flip(original: &TempDir, path: &Path, bit_index: usize) {
    let mut bytes = fs::read(path).unwrap();
    bytes[bit_index / 8] ^= 1 << (bit_index % 8);
    check_damage(original, path, Some(&bytes), &format!("bit {bit_index}"));
}

#[test]
fn no_damage_to_a_file_restores_a_query() {
    let original = create_exhausted_store();
    let mut rng = ChaCha8Rng::seed_from_u64(1);
    for path in list_files(original.path()) {
        let bytes = fs::read(&path).unwrap();
        check_damage(&original, &path, None, "removed");
        if bytes.is_empty() {
            continue;
        }
        check_damage(&original, &path, Some(&[]), "emptied");
        check_damage(&original, &path, Some(&vec![0; bytes.len()]), "zeroed");
        check_bit_flip(&original, &path, 0);
        for _ in 0..4 {
            let length = rng.random_range(0..bytes.len());
            let damage = format!("cut at {length}");
            check_damage(&original, &path, Some(&bytes[..length]), &damage);
            check_bit_flip(&original, &path, rng.random_range(0..bytes.len() * 8));
        }
    }
}

/// In a large store, an old table is in no journal, and has no current link of the chain.
#[test]
fn no_damage_to_a_table_without_links_restores_a_query() {
    let original = tempdir().unwrap();
    drop(Store::open(original.path(), CONFIG, START).unwrap());
    let mut bucket = bucket::Bucket::default();
    bucket.base.query_count = CONFIG.max_query_count.into();
    let database = fjall::Database::builder(original.path()).open().unwrap();
    let keyspace = database.keyspace("buckets-v2", Default::default).unwrap();
    let mut ingestion = keyspace.start_ingestion().unwrap();
    for key in BTreeSet::from_iter((0..BORROWER_COUNT).map(build_key)) {
        ingestion
            .write(key, &*stored::encode_bucket(&bucket))
            .unwrap();
    }
    ingestion.finish().unwrap();
    let path = list_files(&keyspace.path().join("tables")).remove(0);
    drop((keyspace, database));

    let bytes = fs::read(&path).unwrap();
    let intact = copy_store(&original);
    let mut store = Store::open(intact.path(), CONFIG, START).unwrap();
    let result = store.charge_query(&build_query(BORROWER_COUNT, 9), false, START);
    assert!(result.unwrap().is_ok());
    check_damage(&original, &path, None, "removed");
    check_damage(&original, &path, Some(&[]), "emptied");
    check_damage(&original, &path, Some(&vec![0; bytes.len()]), "zeroed");
    check_damage(&original, &path, Some(&bytes[..bytes.len() / 2]), "cut");
    for bit_index in (0..bytes.len() * 8).step_by(131) {
        check_bit_flip(&original, &path, bit_index);
    }
}

#[test]
fn no_flipped_bit_in_a_manifest_panics() {
    let original = create_exhausted_store();
    let paths = list_files(&original.path().join("keyspaces/0"));
    let manifest = paths.last().unwrap();
    assert!(
        manifest
            .file_name()
            .unwrap()
            .as_encoded_bytes()
            .starts_with(b"v")
    );
    for offset in 0..fs::read(manifest).unwrap().len() {
        check_bit_flip(&original, manifest, offset * 8);
    }
}

/// A journal record starts with a tag, an item count and a sequence number, and no checksum covers them.
#[test]
fn no_wrong_sequence_number_in_the_journal_restores_a_query() {
    let original = create_exhausted_store();
    let path = original.path().join("0.jnl");
    let bytes = fs::read(&path).unwrap();
    let is_record_start = |&offset: &usize| bytes[..offset].ends_with(b"FJL\x03");
    let offsets = Vec::from_iter((0..bytes.len()).filter(is_record_start));
    assert_eq!(offsets.len(), 14);
    for offset in offsets {
        for bit_index in [3, 4, 20, 63] {
            check_bit_flip(&original, &path, (offset + 5) * 8 + bit_index);
        }
    }
}

#[test]
fn chain_that_has_wrapped_around_is_not_taken_for_damage() {
    let directory = tempdir().unwrap();
    for commit_count in [chain::LINK_COUNT - 2, 1, 1, 1, 0] {
        let mut store = Store::open(directory.path(), CONFIG, START).unwrap();
        for _ in 0..commit_count {
            store.buckets.commit_buckets([], &[]).unwrap();
        }
        store.close(START).unwrap();
    }
}

#[test]
fn version_1_with_a_damaged_journal_restores_no_query() {
    let original = tempdir().unwrap();
    let buckets = Vec::from_iter((0..BORROWER_COUNT).map(|borrower| (borrower, 5.0, LEDGER_TIME)));
    write_store_v1(original.path(), &buckets);
    check_bit_flip(&original, &original.path().join("0.jnl"), 0);
}

#[tokio::test]
async fn damaged_store_refuses_charges_until_it_is_deleted() {
    let parent = tempdir().unwrap();
    let directory = parent.path().join("budget");
    drop(QueryBudget::open(&directory, CONFIG, START).await);
    fs::write(directory.join("version"), "damaged").unwrap();
    let budget =
        QueryBudget::open_or_rebuild(&directory, build_history(&parent, false), CONFIG, START)
            .await;
    assert!((budget.charge_query(&build_query(1, 1), START).await).is_err());
    fs::remove_dir_all(&directory).unwrap();
    tokio::time::sleep(REOPEN_DELAY).await;
    let charge = charge_job(&budget, 1, 1, START).await;
    assert_eq!(charge, Some(WithinReservation));
}

/// A crash leaves what an observer sees: no store or a whole one, and any part of the temporary one.
#[test]
fn crash_during_creation_leaves_no_partial_store() {
    let parent = tempdir().unwrap();
    let [directory, temporary_directory] =
        ["budget", "budget.new"].map(|name| parent.path().join(name));
    fs::create_dir(&temporary_directory).unwrap();
    fs::write(temporary_directory.join("0.jnl"), "").unwrap();
    std::thread::scope(|scope| {
        let creation = scope.spawn(|| Store::open(&directory, CONFIG, START).map(drop));
        while !directory.exists() && !creation.is_finished() {
            std::thread::yield_now();
        }
        assert!(directory.join("checkpoint").exists());
        creation.join().unwrap().unwrap();
    });
    assert!(!temporary_directory.exists());
}
