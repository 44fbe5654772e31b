use std::{fs, path::Path};

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

pub fn build_record(time_ms: u64) -> AuditRecord {
    AuditRecord {
        version: AUDIT_FORMAT_VERSION,
        time: Timestamp(time_ms),
        uptime: (1, time_ms),
        submitter: BankId(1),
        job_id: JobId([0; 16]),
        borrower_digest: Digest::default(),
        spelling_digest: None,
        search_digest: Digest::default(),
        reduced_digest: None,
        format_hash: None,
        policy_digest: Digest::default(),
        outcome: "contributed",
    }
}

#[test]
fn full_files_are_compressed_without_losing_or_repeating_a_record() {
    let directory = tempfile::tempdir().unwrap();
    let mut log = Writer::new(directory.path().to_owned(), None);
    log.max_file_length = 100_000;
    let (rng, mut expected) = (&mut ChaCha8Rng::seed_from_u64(1), Vec::new());
    for time_ms in 0..2000 {
        let record = AuditRecord {
            submitter: BankId(rng.random_range(0..60)),
            job_id: JobId(rng.random()),
            borrower_digest: Digest(rng.random()),
            ..build_record(time_ms)
        };
        expected.extend(
            serde_json::to_vec(&record)
                .unwrap()
                .into_iter()
                .chain(*b"\n"),
        );
        log.append_records(&[record]).unwrap();
    }
    maintain_files(directory.path(), None).unwrap();
    let entries = fs::read_dir(directory.path()).unwrap();
    let mut paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()));
    paths.sort();
    let open_path = paths.pop().unwrap();
    assert!(open_path.ends_with("1970-01-01.jsonl"));
    let compressed = Vec::from_iter(paths.iter().flat_map(|path| fs::read(path).unwrap()));
    let mut actual = zstd::decode_all(&compressed[..]).unwrap();
    assert!(4 * compressed.len() < actual.len());
    actual.extend(fs::read(open_path).unwrap());
    assert!(actual == expected);
}

#[tokio::test]
async fn records_start_on_their_own_line_in_the_file_of_their_date() {
    let directory = tempfile::tempdir().unwrap();
    let get_path = |date: &str| directory.path().join(format!("{date}.jsonl"));
    fs::write(get_path("1970-01-01"), r#"{"version":1,"ti"#).unwrap();
    let log = AuditLog::start(directory.path().to_owned(), None).unwrap();
    let records = [0, 1, 24 * 3600 * 1000].map(build_record);
    log.append_records(records.into()).await.unwrap();
    let check_lines = |date| {
        let text = fs::read_to_string(get_path(date)).unwrap();
        let is_valid = |line| serde_json::from_str::<serde_json::Value>(line).is_ok();
        Vec::from_iter(text.lines().map(is_valid))
    };
    assert_eq!(check_lines("1970-01-01"), [false, true, true]);
    assert_eq!(check_lines("1970-01-02"), [true]);
}

fn append_record(writer: &mut Writer, time_ms: u64) {
    writer.append_records(&[build_record(time_ms)]).unwrap();
}

fn has_record(directory: &Path, time_ms: u64) -> bool {
    let line = serde_json::to_string(&build_record(time_ms)).unwrap();
    (fs::read_dir(directory).unwrap())
        .any(|entry| (fs::read_to_string(entry.unwrap().path()).unwrap()).contains(&line))
}

#[test]
fn record_after_the_removal_or_the_replacement_of_the_open_file_is_kept() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("1970-01-01.jsonl");
    let writer = &mut Writer::new(directory.path().to_owned(), None);
    append_record(writer, 0);
    fs::remove_dir_all(directory.path()).unwrap();
    append_record(writer, 1);
    assert!(has_record(directory.path(), 1));
    fs::remove_file(&path).unwrap();
    fs::write(&path, "").unwrap();
    append_record(writer, 2);
    assert!(has_record(directory.path(), 2));
}

#[test]
fn retention_keeps_new_records_during_and_after_a_backward_clock_step() {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    let (directory, retention_days) = (tempfile::tempdir().unwrap(), NonZeroUsize::new(2));
    let writer = &mut Writer::new(directory.path().to_owned(), retention_days);
    let times_ms = [DAY_MS, 2 * DAY_MS, 3 * DAY_MS, 0, 1, 4 * DAY_MS];
    for time_ms in times_ms {
        append_record(writer, time_ms);
        maintain_files(directory.path(), retention_days).unwrap();
    }
    assert_eq!(
        times_ms.map(|time_ms| has_record(directory.path(), time_ms)),
        [false, true, true, true, true, true]
    );
}

#[test]
fn record_between_the_copy_and_the_removal_of_the_open_file_is_kept() {
    for (is_restarted, has_outer_link) in [(false, true), (true, true), (true, false)] {
        let directory = tempfile::tempdir().unwrap();
        let directory = directory.path().join("audit");
        if !has_outer_link {
            // A link to this path fails, as one to another file system does.
            fs::create_dir(directory.with_added_extension("open")).unwrap();
        }
        let path = directory.join("1970-01-01.jsonl");
        let writer = &mut Writer::new(directory.clone(), None);
        append_record(writer, 0);
        fs::copy(&path, directory.join("copy")).unwrap();
        append_record(writer, 1);
        fs::remove_file(path).unwrap();
        if is_restarted {
            *writer = Writer::new(directory.clone(), None);
        }
        append_record(writer, 2);
        let find_records = || [0, 1, 2].map(|time_ms| has_record(&directory, time_ms));
        assert_eq!(find_records(), [true; 3]);
        // The file has returned as a closed one, whose removal is final.
        fs::remove_file(directory.join("1970-01-01-0000000000002.jsonl")).unwrap();
        append_record(writer, 3);
        assert_eq!(find_records(), [true, false, true]);
    }
}

#[test]
fn copy_of_the_data_directory_repeats_no_record() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path().join("audit");
    append_record(&mut Writer::new(directory.clone(), None), 0);
    let link_path = directory.with_added_extension("open");
    fs::remove_file(&link_path).unwrap();
    fs::copy(directory.join("1970-01-01.jsonl"), link_path).unwrap();
    append_record(&mut Writer::new(directory.clone(), None), 1);
    assert_eq!(fs::read_dir(directory).unwrap().count(), 1);
}

/// See `journal/bug-audit-lines-lost-after-removal.md`.
#[test]
#[should_panic(expected = "LEAK12: the record is in neither the copy nor the directory")]
fn record_between_a_copy_before_midnight_and_a_removal_after_it_is_kept() {
    const DAY_MS: u64 = 24 * 3600 * 1000;
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path().join("audit");
    let path = directory.join("1970-01-01.jsonl");
    let writer = &mut Writer::new(directory.clone(), None);
    append_record(writer, 0);
    fs::copy(&path, directory.join("copy")).unwrap();
    append_record(writer, 1);
    append_record(writer, DAY_MS);
    fs::remove_file(path).unwrap();
    append_record(writer, DAY_MS + 1);
    assert!(
        has_record(&directory, 1),
        "LEAK12: the record is in neither the copy nor the directory"
    );
}
