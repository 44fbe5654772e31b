//! The export, the shipping and the retention of audit lines.

use std::{fs, num::NonZeroUsize};

use bulwark_journal::{Outcome, export_audit_lines};
use bulwark_types::ids::Digest;

use crate::support::*;

#[test]
fn export_has_the_members_of_version_2_after_the_lines_of_earlier_releases() {
    let mut agent = TestAgent::start();
    fs::create_dir(agent.get_path("audit")).unwrap();
    fs::write(agent.get_path("audit/2026-12-31.jsonl"), "\"second\"").unwrap();
    let compressed = zstd::encode_all(&b"\"first\"\n"[..], 1).unwrap();
    fs::write(
        agent.get_path("audit/2026-12-31-1798761500000.jsonl.zst"),
        compressed,
    )
    .unwrap();
    let mut row = build_row(build_query(1, 1));
    (row.audit.spelling_digest, row.audit.reduced_digest) =
        (Some(Digest([1; 32])), Some(Digest([2; 32])));
    (row.audit.format_hash, row.audit.outcome) = (Some(5), Outcome::DeadlinePassed);
    agent.get_journal().append_rows(&[row]).unwrap();
    let mut output = Vec::new();
    assert!(
        export_audit_lines(&[agent.get_path("")], &mut output)
            .unwrap()
            .is_empty()
    );
    let [spelling, reduced, policy, borrower] = [1, 2, 7, 9].map(|byte| Digest([byte; 32]));
    let expected = format!(
        r#""first"
"second"
{{"version":2,"time":"2027-01-01T12:00:00.000Z","uptime":[1,1000000],"submitter":"bank-01","job_id":"{}","borrower_digest":"{borrower}","spelling_digest":"{spelling}","search_digest":"{borrower}","reduced_digest":"{reduced}","format_hash":5,"policy_digest":"{policy}","outcome":"deadline_passed"}}
"#,
        build_job_id(1)
    );
    assert_eq!(String::from_utf8(output).unwrap(), expected);
}

#[test]
fn export_of_another_directory_is_incomplete() {
    assert!(TestAgent::create().export_lines().1[0].contains("has no journal/"));
}

#[test]
fn closed_segments_can_be_shipped_at_any_time_without_losing_a_line_or_a_charge() {
    let (mut agent, archive) = (TestAgent::start(), tempfile::tempdir().unwrap());
    for job in 0..12 {
        agent.charge_query(build_query(job, job)).unwrap();
        agent.get_journal().maintain_files().unwrap();
        let paths = agent.list_files("segment");
        for path in &paths {
            fs::copy(path, archive.path().join(path.file_name().unwrap())).unwrap();
        }
        agent.charge_query(build_query(job, 100 + job)).unwrap();
        agent.advance_time(DAY_MS / 2);
        paths.iter().for_each(|path| fs::remove_file(path).unwrap());
        if job % 5 == 4 {
            agent.restart();
        }
    }
    agent.restart();
    let mut paths = [list_files(archive.path()), agent.list_files("segment")].concat();
    let (lines, gaps) = export_paths(&paths);
    assert_eq!((lines.len(), gaps), (24, Vec::new()));
    assert!((0..12).all(|borrower| agent.exhaust_budget(borrower) == 1));
    assert!(agent.export_lines().1[0].starts_with("segments 0 to "));
    paths.remove(1);
    assert!(export_paths(&paths).1[0].starts_with("segment 1 is missing"));
}

#[test]
fn data_directory_continues_the_archived_segments_before_it() {
    let (mut agent, archive) = (TestAgent::start(), tempfile::tempdir().unwrap());
    for job in 0..4 {
        agent.charge_query(build_query(job, job)).unwrap();
        agent.restart();
    }
    agent.charge_query(build_query(4, 4)).unwrap();
    let segments = agent.list_files("segment");
    for path in &segments {
        fs::copy(path, archive.path().join(path.file_name().unwrap())).unwrap();
    }
    (segments[..2].iter()).for_each(|path| fs::remove_file(path).unwrap());
    let archived = list_files(archive.path());
    let export_archive = |numbers: std::ops::Range<usize>| {
        let (lines, gaps) = export_paths(&[&archived[numbers], &[agent.get_path("")]].concat());
        (lines.len(), gaps)
    };
    assert_eq!(export_archive(0..2), (5, Vec::new()));
    let gap = "segment 1 is missing or has no valid header".to_owned();
    assert_eq!(export_archive(0..1), (4, vec![gap]));
    // A later segment among the paths hides no line of the data directory.
    assert_eq!(export_archive(3..4).0, 4);
}

#[test]
fn export_names_each_segment_that_neither_the_archive_nor_the_directory_has() {
    for retention_days in [None, NonZeroUsize::new(1)] {
        let (mut agent, archive) = (TestAgent::create(), tempfile::tempdir().unwrap());
        agent.settings.retention_days = retention_days;
        for job in 0..6 {
            agent.restart();
            agent.charge_query(build_query(job, job)).unwrap();
            agent.stop();
            let path = agent.list_files("segment").pop().unwrap();
            fs::copy(&path, archive.path().join(path.file_name().unwrap())).unwrap();
            agent.advance_time(DAY_MS);
        }
        if retention_days.is_none() {
            (agent.list_files("segment")[..4].iter())
                .for_each(|path| fs::remove_file(path).unwrap());
        }
        let archived = list_files(archive.path());
        for mask in 0..16 {
            let has_segment = |number: &usize| mask >> number & 1 == 1;
            let paths = (0..4).filter(has_segment).map(|n| archived[n].clone());
            let (_, gaps) = export_paths(&Vec::from_iter(paths.chain([agent.get_path("")])));
            // Retention permits a log without its oldest segments.
            let first_number = retention_days.map_or(0, |_| (0..4).find(has_segment).unwrap_or(4));
            let is_complete = (first_number..4).all(|number| has_segment(&number));
            assert_eq!(gaps.is_empty(), is_complete, "mask {mask:04b}: {gaps:?}");
        }
    }
}

#[test]
fn retention_keeps_budgets_and_the_newest_dates_across_clock_steps() {
    let mut agent = TestAgent::start();
    agent.settings.retention_days = NonZeroUsize::new(2);
    fs::create_dir(agent.get_path("audit")).unwrap();
    for name in ["2026-12-31.jsonl", "returned-2026-01-01.jsonl"] {
        fs::write(agent.get_path("audit").join(name), "{}").unwrap();
    }
    for (job, (day, expected_jobs)) in [
        (0, &[None, None, Some(0)][..]),
        (1000, &[None, None, Some(0), Some(1)]),
        (-1000, &[None, Some(0), Some(1), Some(2)]),
        (1, &[None, Some(1), Some(2), Some(3)]),
    ]
    .into_iter()
    .enumerate()
    {
        agent.now.wall_time.0 = START.wall_time.0.saturating_add_signed(day * DAY_MS as i64);
        agent.restart();
        agent
            .charge_query(build_query(job as u32, job as u32))
            .unwrap();
        let (lines, gaps) = agent.export_lines();
        let jobs = lines
            .iter()
            .map(|line| line["job_id"].as_str().map(|id| id.parse().unwrap()));
        assert_eq!(
            (Vec::from_iter(jobs), gaps),
            (expected_jobs.to_vec(), Vec::new())
        );
    }
    assert_eq!(
        [0, 9].map(|borrower| agent.exhaust_budget(borrower)),
        [2, 3]
    );
}

/// The files of a journal of 28eb9ef9 that has been stopped once, and has then crashed.
#[test]
fn files_of_version_1_open_with_their_budgets_and_lines() {
    let mut agent = TestAgent::create();
    let parse_line = |line: &str| {
        let (name, content) = line.split_once(' ').unwrap();
        (agent.get_path(name), hex::decode(content).unwrap())
    };
    let path = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/journal/version-1.txt");
    let backup = Vec::from_iter(fs::read_to_string(path).unwrap().lines().map(parse_line));
    for has_index in [true, false] {
        agent.restore_backup(&backup);
        if !has_index {
            fs::remove_dir_all(agent.get_path("journal/index")).unwrap();
        }
        agent.restart();
        let (lines, gaps) = agent.export_lines();
        assert_eq!((lines.len(), gaps), (4, Vec::new()));
        assert_eq!(
            [3, 2, 1].map(|borrower| agent.exhaust_budget(borrower)),
            [3, 2, 1]
        );
    }
}
