//! The budget stores and audit files of earlier releases. The cluster tests open their real files.

use std::{fs, ops::Range, path::Path};

use bulwark_journal::Denial;
use bulwark_types::{ids::compute_sha256, time::Timestamp};
use serde::Serialize;
use serde_json::json;

use crate::support::*;

fn encode(value: impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(&value).unwrap()
}

fn write_store(agent: &TestAgent, keyspace_name: &str, entries: Vec<(Vec<u8>, Vec<u8>)>) {
    let database = fjall::Database::builder(agent.get_path("query-budget"))
        .open()
        .unwrap();
    let keyspace = database.keyspace(keyspace_name, Default::default).unwrap();
    for (key, value) in entries {
        keyspace.insert(key, value).unwrap();
    }
}

/// Writes a store of a3fc69a in which each of `borrowers` had used two queries at `time`, one of them for job 7.
fn write_buckets_v1(agent: &TestAgent, borrowers: Range<u32>, time: Timestamp) {
    let request = build_query(1, 7).request;
    let value = encode((2.0f64, time.0, vec![(request.job_id.0, request.deadline.0)]));
    let entries = borrowers.map(|borrower| (build_key(borrower).into(), value.clone()));
    write_store(agent, "buckets-v1", entries.collect());
}

fn write_store_v1(agent: &TestAgent, time: Timestamp) {
    write_buckets_v1(agent, 1..2, time);
}

/// Returns a link of the chain of commits in a store of 1ae7cd0.
fn build_link(index: u32, commit_number: u64) -> (Vec<u8>, Vec<u8>) {
    let key = [&[0xff; 8][..], &index.to_be_bytes()].concat();
    (key, commit_number.to_le_bytes().into())
}

fn write_checkpoint(agent: &TestAgent, content: Vec<u8>) {
    let mut checkpoint = encode(content);
    checkpoint.resize(224, 0);
    checkpoint.extend(compute_sha256(&checkpoint).0);
    fs::write(agent.get_path("query-budget/checkpoint"), checkpoint).unwrap();
}

/// Writes a store of 1ae7cd0 in which borrower 1 has a base of one query, and a refundable charge for job 7.
fn write_store_v2(agent: &TestAgent, reserved_query_count: u32) {
    let (zero, one, two) = (
        (None::<f64>, 500u64),
        (Some(1.0f64), 500u64),
        (Some(2.0f64), 500u64),
    );
    let bucket = encode((
        0u8,
        one,
        vec![(build_job_id(7), LEDGER_TIME, 3000u64, zero, 0u8)],
    ));
    let peak = encode((127u8, two, encode((0u64, None::<u32>, None::<u8>))));
    let peak_key = [&build_key(1)[..], &[1]].concat();
    write_store(
        agent,
        "buckets-v2",
        vec![
            (build_key(1).into(), bucket),
            (peak_key, peak),
            build_link(0, 1),
            build_link(1, 1),
        ],
    );
    write_checkpoint(
        agent,
        encode((
            0u8,
            1u64,
            500u64,
            START.uptime,
            zero,
            reserved_query_count,
            false,
        )),
    );
}

#[test]
fn version_1_opens_with_its_counts_whatever_the_wall_clock_shows() {
    for offset_ms in [-100 * UNIT_MS as i64, 0, 100 * UNIT_MS as i64] {
        let mut agent = TestAgent::create();
        write_store_v1(
            &agent,
            Timestamp(START.wall_time.0.saturating_add_signed(offset_ms)),
        );
        agent.restart();
        assert!(!agent.get_path("query-budget").exists());
        agent.restart();
        agent.charge_query(build_query(1, 7)).unwrap();
        assert_eq!(
            [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
            [1, 3]
        );
    }
}

/// The import syncs after every 16,384 records.
#[test]
fn import_that_fails_after_its_first_sync_is_repeated_and_counts_each_query_once() {
    const BORROWER_COUNT: u32 = 20_000;
    let mut agent = TestAgent::create();
    write_buckets_v1(&agent, 0..BORROWER_COUNT, START.wall_time);
    let last_key = (0..BORROWER_COUNT).map(build_key).max().unwrap();
    let last_borrower = (0..)
        .find(|&borrower| build_key(borrower) == last_key)
        .unwrap();
    write_store(&agent, "buckets-v1", vec![(last_key.into(), vec![0])]);
    agent.try_restart().unwrap_err();
    assert!(
        list_files(&agent.get_path("journal"))
            .iter()
            .any(|path| path.metadata().unwrap().len() > 100_000)
    );

    write_buckets_v1(&agent, last_borrower..last_borrower + 1, START.wall_time);
    for parity in 0..2 {
        agent.restart();
        for borrower in (parity..BORROWER_COUNT).step_by(8) {
            agent.charge_query(build_query(borrower, 7)).unwrap();
            assert_eq!(agent.exhaust_budget(borrower), 1, "borrower {borrower}");
        }
        assert_eq!(agent.exhaust_budget(BORROWER_COUNT + parity), 3);
    }
}

/// The import reads these records with types that the journal's own files also use. The bucket and the second
/// checkpoint are those that the tests of 1ae7cd0 have pinned.
#[test]
fn bytes_of_1ae7cd0_keep_their_meaning() {
    let decode_hex = |text: &str| hex::decode(text.replace(' ', "")).unwrap();
    // No base, and a refundable charge for job 7 with deadlines of up to 3 s, on a floor of 1.
    let bucket = decode_hex(
        "00 0000 01 00000000000000000000000000000007 8094ebdc03 b817 01000000000000f03fac02 00",
    );
    // The charge's first deadline is after 2 s.
    let first_deadlines = [
        decode_hex("7f 010000000000000040ac02"),
        encode(encode((xxhash_rust::xxh3::xxh3_64(&bucket), vec![2000u64]))),
    ];
    // A peak of 2 under format 5, and one of 4 under the former format.
    let peak = decode_hex("7f 010000000000000040ac02 10 00 0105 01 00 010000000000001040ac02");
    // Both have two commits, the uptime of `START` and a floor of 1. The second reserves three queries.
    for (checkpoint, expected_counts) in [
        (
            "00 02 9003 01c0843d 01000000000000f03fac02 00 01",
            [4, 5, 2],
        ),
        (
            "00 02 9003 01c0843d 01000000000000f03fac02 03 01",
            [2, 2, 2],
        ),
    ] {
        let mut agent = TestAgent::create();
        agent.settings.limits.max_query_count = 5;
        let entries = vec![
            (build_key(1).into(), bucket.clone()),
            ([&build_key(1)[..], &[0]].concat(), first_deadlines.concat()),
            ([&build_key(4)[..], &[1]].concat(), peak.clone()),
            build_link(0, 1),
            build_link(1, 2),
            build_link(2, 2),
        ];
        write_store(&agent, "buckets-v2", entries);
        write_checkpoint(&agent, decode_hex(checkpoint));
        // This restores one query, except of the reservation, which starts at the import.
        agent.advance_time(6 * DAY_MS);
        agent.restart();
        let mut reformatted = build_query(3, 0);
        (reformatted.keys.reduced_key, reformatted.keys.format_hash) = (build_key(4), Some(5));
        let queries = [build_query(1, 0), build_query(2, 0), reformatted];
        assert_eq!(
            queries.map(|query| agent.exhaust_budget_of(query)),
            expected_counts
        );
        let span = agent.list_refundable_charges(1)[0]
            .list_spans()
            .next()
            .unwrap();
        assert_eq!(
            (span.job_id, span.since, span.last_deadline),
            (
                build_job_id(7),
                LEDGER_TIME.add_ms(2000),
                LEDGER_TIME.add_ms(3000)
            )
        );
    }
}

#[test]
fn version_1_counts_of_a_spelling_count_once_for_the_canonical_id() {
    let (mut agent, mut query) = (TestAgent::create(), build_query(2, 1));
    agent.settings.limits.max_query_count = 6;
    write_store_v1(&agent, START.wall_time);
    agent.restart();
    agent.charge_query(query.clone()).unwrap();
    query.keys.spelled_keys = vec![build_key(1), build_key(1)];
    assert_eq!(agent.exhaust_budget_of(query), 3);
}

#[test]
fn version_2_keeps_its_counts_refunds_peaks_time_and_unreleased_reservation() {
    for reserved_query_count in [0, 1] {
        let mut agent = TestAgent::create();
        write_store_v2(&agent, reserved_query_count);
        fs::write(agent.get_path("query-budget/former-format"), "{}").unwrap();
        agent.advance_time(UNIT_MS / 2);
        agent.restart();
        assert_eq!(
            list_files(&agent.get_path("query-budget")),
            [agent.get_path("query-budget/former-format")]
        );
        agent.journal = None;
        fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
        agent.restart();
        let mut reformatted = build_query(3, 0);
        (reformatted.keys.reduced_key, reformatted.keys.format_hash) = (build_key(1), Some(1));
        assert_eq!(agent.exhaust_budget_of(reformatted), 1);
        assert_eq!(agent.exhaust_budget(2), 3 - reserved_query_count);
        let mut query = build_query(1, 7);
        query.keys.reduced_key = build_key(9);
        agent.charge_query(query.clone()).unwrap();
        assert_eq!(agent.exhaust_budget_of(query.clone()), 1);
        let charges = agent.get_journal().list_refundable_charges(&build_key(1));
        let charge = charges.unwrap().remove(0);
        assert_eq!(
            (charge.job_id, agent.refund_charge(1, &charge)),
            (build_job_id(7), 1)
        );
        agent.advance_time(UNIT_MS / 2);
        assert_eq!(agent.exhaust_budget_of(query), 2 - reserved_query_count);
    }
}

#[test]
fn damaged_store_restores_no_query() {
    for version in [1, 2] {
        let mut agent = TestAgent::create();
        match version {
            1 => write_store_v1(&agent, START.wall_time),
            _ => write_store_v2(&agent, 0),
        }
        let backup = back_up_store(&agent);
        for (path, content) in &backup {
            for index in (0..content.len()).step_by(content.len() / 8 + 1) {
                check_import(
                    &mut agent,
                    &backup,
                    path,
                    Some(&flip_bit(content, index * 8)),
                );
            }
        }
    }
}

/// Writes a store of 1ae7cd0 whose only table has a base of two queries for the borrowers 0 to 11.
fn write_flushed_store(agent: &TestAgent) {
    write_store_v2(agent, 0);
    let checkpoint_path = agent.get_path("query-budget/checkpoint");
    let mut checkpoint = fs::read(&checkpoint_path).unwrap()[..224].to_vec();
    fs::remove_dir_all(agent.get_path("query-budget")).unwrap();
    let database = (fjall::Database::builder(agent.get_path("query-budget")).open()).unwrap();
    let keyspace = database.keyspace("buckets-v2", Default::default).unwrap();
    let mut ingestion = keyspace.start_ingestion().unwrap();
    for key in std::collections::BTreeSet::from_iter((0..12).map(build_key)) {
        let bucket = encode((0u8, (Some(2.0f64), 500u64), Vec::<u8>::new()));
        ingestion.write(key, bucket).unwrap();
    }
    ingestion.finish().unwrap();
    // The commit count is 0, so that no missing link reveals the damage.
    checkpoint[2] = 0;
    checkpoint.extend(compute_sha256(&checkpoint).0);
    fs::write(checkpoint_path, checkpoint).unwrap();
}

/// Returns the agent's files, without the preallocated zeros of fjall's journal.
fn back_up_store(agent: &TestAgent) -> Backup {
    let mut backup = agent.create_backup();
    for (_, content) in (backup.iter_mut()).filter(|(path, _)| path.ends_with("0.jnl")) {
        content.truncate((content.iter().rposition(|&byte| byte != 0)).map_or(0, |last| last + 1));
    }
    backup
}

fn flip_bit(content: &[u8], bit_index: usize) -> Vec<u8> {
    let mut content = content.to_vec();
    content[bit_index / 8] ^= 1 << (bit_index % 8);
    content
}

/// Imports `backup` with `content` at `path`, or without that file. Returns whether the store was
/// accepted, in which case borrower 1 must have exactly one query.
fn check_import(
    agent: &mut TestAgent,
    backup: &Backup,
    path: &Path,
    content: Option<&[u8]>,
) -> bool {
    agent.restore_backup(backup);
    match content {
        Some(content) => fs::write(path, content).unwrap(),
        None => fs::remove_file(path).unwrap(),
    }
    let is_accepted = agent.try_restart().or_else(|_| agent.try_restart()).is_ok();
    if is_accepted {
        assert_eq!(agent.exhaust_budget(1), 1, "{path:?} with {content:?}");
    }
    is_accepted
}

#[test]
fn no_damage_to_a_table_or_a_manifest_restores_a_query_or_panics() {
    let mut agent = TestAgent::create();
    write_flushed_store(&agent);
    let backup = back_up_store(&agent);
    let table = list_files(&agent.get_path("query-budget/keyspaces/1/tables")).remove(0);
    let manifest = list_files(&agent.get_path("query-budget/keyspaces/0"))
        .pop()
        .unwrap();
    assert!(
        manifest
            .file_name()
            .unwrap()
            .as_encoded_bytes()
            .starts_with(b"v")
    );
    for (path, bit_step) in [(table, 131), (manifest, 8)] {
        let (_, bytes) = backup.iter().find(|(other, _)| *other == path).unwrap();
        assert!(check_import(&mut agent, &backup, &path, Some(bytes)));
        let zeros = vec![0; bytes.len()];
        for content in [
            None,
            Some(&[][..]),
            Some(&zeros[..]),
            Some(&bytes[..bytes.len() / 2]),
        ] {
            check_import(&mut agent, &backup, &path, content);
        }
        for bit_index in (0..bytes.len() * 8).step_by(bit_step) {
            check_import(
                &mut agent,
                &backup,
                &path,
                Some(&flip_bit(bytes, bit_index)),
            );
        }
    }
}

/// A record of fjall's journal starts with a tag, an item count and a sequence number, which have no checksum.
#[test]
fn no_wrong_sequence_number_in_the_journal_restores_a_query() {
    let mut agent = TestAgent::create();
    write_store_v2(&agent, 0);
    let backup = back_up_store(&agent);
    let (path, bytes) = backup
        .iter()
        .find(|(path, _)| path.ends_with("0.jnl"))
        .unwrap();
    assert!(check_import(&mut agent, &backup, path, Some(bytes)));
    let is_record_start = |&offset: &usize| offset == 0 || bytes[..offset].ends_with(b"FJL\x03");
    let offsets = Vec::from_iter((0..bytes.len()).filter(is_record_start));
    assert_eq!(offsets.len(), 4);
    for offset in offsets {
        for bit_index in [3, 4, 20, 63] {
            let content = flip_bit(bytes, (offset + 5) * 8 + bit_index);
            check_import(&mut agent, &backup, path, Some(&content));
        }
    }
}

#[test]
fn chain_that_has_wrapped_around_is_not_taken_for_damage() {
    const LINK_COUNT: u64 = 1 << 18;
    for commit_count in LINK_COUNT - 2..=LINK_COUNT + 1 {
        let mut agent = TestAgent::create();
        write_store_v2(&agent, 0);
        let build_link =
            |number: u64| build_link((number % LINK_COUNT) as u32, commit_count.min(number + 1));
        write_store(
            &agent,
            "buckets-v2",
            (0..=commit_count).map(build_link).collect(),
        );
        agent.restart();
        assert_eq!(agent.exhaust_budget(1), 1, "commit_count {commit_count}");
    }
}

#[test]
fn outdated_store_is_refused_until_it_is_deleted_and_the_audit_files_then_count() {
    let times = [0, UNIT_MS, UNIT_MS + 1]
        .map(|elapsed_ms| (START.wall_time.add_ms(elapsed_ms), elapsed_ms));
    let format_line = |index: usize, borrower, outcome| {
        let line = json!({
            "time": times[index].0, "uptime": [5, times[index].1], "submitter": "bank-01",
            "search_digest": build_digest(borrower), "outcome": outcome,
        });
        format!("{line}\n")
    };
    let first_file = format_line(0, 1, "contributed").repeat(2);
    let (start, end) = (
        format_line(1, 2, "budget_exhausted"),
        format_line(2, 1, "contributed"),
    );
    for (files, expected_counts) in [
        (
            vec![first_file.clone(), start.clone(), start.clone() + &end],
            [1, 3],
        ),
        (vec![first_file, start.clone()], [0, 0]),
        (vec![start + &end], [0, 0]),
    ] {
        let mut agent = TestAgent::create();
        write_store_v2(&agent, 0);
        fs::write(agent.get_path("query-budget.watermark"), 2u64.to_be_bytes()).unwrap();
        assert!(
            agent
                .try_restart()
                .unwrap_err()
                .to_string()
                .contains("outdated copy")
        );
        fs::remove_dir_all(agent.get_path("query-budget")).unwrap();
        fs::create_dir(agent.get_path("audit")).unwrap();
        for (index, content) in files.iter().enumerate() {
            fs::write(agent.get_path(&format!("audit/{index}.jsonl")), content).unwrap();
        }
        let index = format!("{0} {0}\n{1} {2}\n", times[0].0, times[1].0, times[2].0);
        fs::write(agent.get_path("audit.index"), index).unwrap();
        agent.restart();
        assert_eq!(
            [1, 2].map(|borrower| agent.exhaust_budget(borrower)),
            expected_counts
        );
    }
}

#[test]
fn audit_line_without_a_search_digest_exhausts_every_budget() {
    let mut agent = TestAgent::create();
    fs::create_dir(agent.get_path("audit")).unwrap();
    fs::write(agent.get_path("audit.index"), "").unwrap();
    let line = json!({"time": START.wall_time, "submitter": "bank-01", "outcome": "contributed"});
    fs::write(agent.get_path("audit/2027-01-01.jsonl"), line.to_string()).unwrap();
    agent.restart();
    assert_eq!(agent.charge_query(build_query(1, 1)), Err(Denial::NoUnits));
}
