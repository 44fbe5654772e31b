use std::fs;

use bulwark_consensus::FileDisk;
use bulwark_types::ids::GroupId;
use tempfile::TempDir;

use super::{index::MAX_BANK_BYTES, *};
use crate::testing::build_job;

fn build_record(number: u64, deadline: u64) -> InputRecord {
    let job = build_job(number, BankId(1), &[GroupId(0)], Timestamp(deadline), 100);
    InputRecord::new(&job, job.build_manifest().compute_digest())
}

fn build_large_entry(number: u8, bank: u16, deadline: u64) -> index::Entry {
    index::Entry {
        digest: Digest([number; 32]),
        submitter: BankId(bank),
        deadline: Timestamp(deadline),
        frame_bytes: MAX_BANK_BYTES / 2,
    }
}

/// Boots the store in `directory` at ledger time 0, and runs `task` on it.
async fn run_store<T>(directory: &TempDir, task: impl AsyncFnOnce(&InputStore) -> T) -> T {
    let disk = FileDisk::open_subdirectory(directory.path(), INPUT_DIRECTORY).unwrap();
    let store = InputStore::open(Arc::new(disk)).await.unwrap();
    tokio::select! {
        output = task(&store) => output,
        Err(error) = store.run(|| Timestamp(0), drop) => panic!("{error}"),
    }
}

async fn list_intact(store: &InputStore, records: &[InputRecord]) -> Vec<bool> {
    let mut results = Vec::new();
    for digest in records.iter().map(|record| Digest(record.digest)) {
        let job = store.read_job(digest).await;
        results.push(job.is_some_and(|job| job.build_manifest().compute_digest() == digest));
    }
    results
}

#[tokio::test]
async fn a_damaged_segment_keeps_its_earlier_records_and_the_others_can_be_written_again() {
    let directory = TempDir::new().unwrap();
    let records = [0, 1, 2].map(|number| build_record(number, 1000));
    let write_all = async |store: &InputStore| {
        for record in &records {
            store.write_record(record.clone()).unwrap().await;
        }
    };
    run_store(&directory, write_all).await;
    let path = (directory.path().join(INPUT_DIRECTORY)).join(SegmentId(0).format_name());
    let mut data = fs::read(&path).unwrap();
    let middle = data.len() / 2;
    data[middle] ^= 1;
    fs::write(&path, data).unwrap();

    run_store(&directory, async |store| {
        assert_eq!(list_intact(store, &records).await, [true, false, false]);
        write_all(store).await;
    })
    .await;
    let results = run_store(&directory, async |store| list_intact(store, &records).await).await;
    assert_eq!(results, [true; 3]);
}

#[tokio::test]
async fn a_segment_of_another_version_is_refused() {
    let directory = TempDir::new().unwrap();
    let disk = FileDisk::open_subdirectory(directory.path(), INPUT_DIRECTORY).unwrap();
    (disk
        .write_file("inputs-000000000000.v2", 0, Bytes::new())
        .await)
        .unwrap();
    let error = InputStore::open(Arc::new(disk)).await.err().unwrap();
    assert!(error.to_string().contains("inputs-000000000000.v2"));
}

#[test]
fn frame_encoding_is_unchanged() {
    let record = InputRecord {
        submitter: 1,
        deadline: 300,
        digest: [7; 32],
        job: Bytes::from_static(b"job"),
    };
    let expected = [&[1, 0xac, 2][..], &[7; 32], b"\x03job"].concat();
    assert_eq!(encode_frame(FRAME_SALT, &record)[16..], expected);
}

#[test]
fn a_full_quota_refuses_only_its_bank_until_a_segment_expires() {
    let mut index = Index::default();
    let entries = [build_large_entry(0, 1, 1000), build_large_entry(1, 1, 2000)];
    for entry in &entries {
        index.reserve_space(entry).unwrap();
    }
    let (segment, _) = index.start_write(SegmentId(0), u64::MAX, Timestamp(0));
    assert_eq!(index.remove_expired(Timestamp(5000)), []);
    index.finish_write(segment, entries);
    let next_entry = build_large_entry(2, 1, 3000);
    assert_eq!(index.reserve_space(&next_entry), Err(QuotaExceeded));
    assert_eq!(index.reserve_space(&build_large_entry(3, 2, 3000)), Ok(()));

    assert_eq!(index.remove_expired(Timestamp(2000)), []);
    assert_eq!(index.remove_expired(Timestamp(2001)), [segment]);
    assert_eq!(index.find(entries[0].digest), None);
    assert_eq!(index.reserve_space(&next_entry), Ok(()));
    // The file may still be there.
    let next_write = index.start_write(segment, u64::MAX, Timestamp(2001));
    assert_eq!(next_write, (segment.get_next(), 0));
}

#[test]
fn a_segment_is_closed_when_it_is_full_or_its_first_record_has_expired() {
    let entry = build_large_entry(0, 1, 1000);
    for (max_bytes, now, expected) in [
        (u64::MAX, 1000, (SegmentId(0), entry.frame_bytes)),
        (u64::MAX, 1001, (SegmentId(1), 0)),
        (entry.frame_bytes, 0, (SegmentId(1), 0)),
    ] {
        let mut index = Index::default();
        index.insert_old_segment(SegmentId(0), vec![entry]);
        assert_eq!(
            index.start_write(SegmentId(0), max_bytes, Timestamp(now)),
            expected
        );
    }
}

#[tokio::test]
async fn an_unreadable_segment_has_no_records() {
    let directory = TempDir::new().unwrap();
    let disk = FileDisk::open_subdirectory(directory.path(), INPUT_DIRECTORY).unwrap();
    let path = (directory.path().join(INPUT_DIRECTORY)).join(SegmentId(0).format_name());
    // A read at offset 0 of this file fails with EIO.
    std::os::unix::fs::symlink("/proc/self/mem", path).unwrap();
    let store = InputStore::open(Arc::new(disk)).await.unwrap();
    assert!(store.read_segment(SegmentId(0)).await.unwrap().is_empty());
}
