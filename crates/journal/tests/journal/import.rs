//! The budget stores and audit files of earlier releases. The cluster tests open their real files.

use std::fs;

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

/// Writes a store of a3fc69a in which borrower 1 had used two queries at `time`, one of them for job 7.
fn write_store_v1(agent: &TestAgent, time: Timestamp) {
    let request = build_query(1, 7).request;
    let value = encode((2.0f64, time, vec![(request.job_id, request.deadline)]));
    write_store(agent, "buckets-v1", vec![(build_key(1).into(), value)]);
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
    let build_link = |index: u32| {
        (
            [&[0xff; 8][..], &index.to_be_bytes()].concat(),
            1u64.to_le_bytes().into(),
        )
    };
    let peak_key = [&build_key(1)[..], &[1]].concat();
    write_store(
        agent,
        "buckets-v2",
        vec![
            (build_key(1).into(), bucket),
            (peak_key, peak),
            build_link(0),
            build_link(1),
        ],
    );
    let mut checkpoint = encode(encode((
        0u8,
        1u64,
        500u64,
        START.uptime,
        zero,
        reserved_query_count,
        false,
    )));
    checkpoint.resize(224, 0);
    checkpoint.extend(compute_sha256(&checkpoint).0);
    fs::write(agent.get_path("query-budget/checkpoint"), checkpoint).unwrap();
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
        let charge = agent.list_refundable_charges(1).remove(0);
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
        let mut backup = agent.create_backup();
        for (_, content) in backup
            .iter_mut()
            .filter(|(path, _)| path.ends_with("0.jnl"))
        {
            content.truncate(content.iter().rposition(|&byte| byte != 0).unwrap() + 1);
        }
        for (path, content) in &backup {
            for index in (0..content.len()).step_by(content.len() / 8 + 1) {
                let mut content = content.clone();
                content[index] ^= 1;
                agent.restore_backup(&backup);
                fs::write(path, content).unwrap();
                if agent.try_restart().or_else(|_| agent.try_restart()).is_ok() {
                    assert_eq!(agent.exhaust_budget(1), 1, "{path:?} at {index}");
                }
            }
        }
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
