//! A bank's agents and the shards agree on its current book by `as_of`.

use std::{
    fs,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster, Signal};
use bulwark_harness::shim::{ShimControl, ShimState, install_library};
use bulwark_messages::document::JobDocument;
use bulwark_node::agent_config::PositionSourceConfig;
use bulwark_types::{book::MAX_AS_OF_SKEW_MS, time::Timestamp};
use futures::future::join_all;
use tokio::time::timeout;

use crate::support::{
    BINARY, CSV_HEADER, TIMEOUT, Workspace, assert_refused, build_command, build_small_options,
    connect_desk,
    desk::build_request,
    fetch_metric,
    load::Load,
    parse_node,
    recovery::{back_up_replica, recover_shard},
    run_successfully, wait_for_fault, wait_until,
};

const AGENTS: [&str; 2] = ["bank:bank-01", "bank:bank-01:1"];
const DEBTOR_ID: &str = "b-770000001";
/// Each check goes to a random shard, so this many reach both.
const CHECK_COUNT: usize = 16;

/// Returns a book of 200 other borrowers.
fn format_book(as_of: SystemTime, has_debtor: bool) -> String {
    let ids = (0..200).map(|index| format!("b-{}", 880_000_001 + 7 * index));
    let ids = Vec::from_iter(ids.chain(has_debtor.then(|| DEBTOR_ID.to_owned())));
    let rows =
        (ids.iter().enumerate()).map(|(index, id)| format!("L{index},{id},20000000,0,500000\n"));
    format!(
        "loan_id,{CSV_HEADER}{}Total,,{},0,{}\n({} rows)\nas_of,{}\n",
        String::from_iter(rows),
        20_000_000 * ids.len(),
        500_000 * ids.len(),
        ids.len(),
        Timestamp::from(as_of),
    )
}

/// A cluster in which each agent of `bank-01` has its own copy of a book without the debtor.
struct Fixture {
    cluster: LocalCluster,
    former_book: String,
    /// Of the second agent.
    shim: ShimControl,
    workspace: Workspace,
}

impl Fixture {
    async fn start(shard_count: u16, agents_per_bank: u8) -> Self {
        let workspace = Workspace::acquire().await;
        let former_book = format_book(SystemTime::now() - Duration::from_secs(3600), false);
        fs::write(workspace.join("bank-01.csv"), &former_book).unwrap();
        let options = ClusterOptions {
            shard_count: Some(shard_count),
            agents_per_bank,
            positions_directory: Some(workspace.to_owned()),
            max_query_count: Some(1000),
            ..build_small_options()
        };
        let (library_path, second_agent) =
            (install_library(&workspace).unwrap(), parse_node(AGENTS[1]));
        let fixture = Self {
            cluster: LocalCluster::create(&workspace.join("cluster"), &options).unwrap(),
            shim: ShimControl::create(&library_path, second_agent, [0; 3]).unwrap(),
            former_book,
            workspace,
        };
        for (index, name) in AGENTS[..agents_per_bank.into()].iter().enumerate() {
            let directory = fixture.cluster.get_process_directory(parse_node(name));
            let mut config = directory.read_config().unwrap();
            if let PositionSourceConfig::Csv(config) = &mut config.agent.as_mut().unwrap().positions
            {
                config.path = fixture.get_book_path(index);
            }
            directory.write_config(&config).unwrap();
            fs::write(fixture.get_book_path(index), &fixture.former_book).unwrap();
        }
        let mut launcher = Launcher::new(BINARY);
        (launcher.environments).insert(second_agent, fixture.shim.environment.clone());
        fixture.cluster.start(launcher, TIMEOUT).await.unwrap();
        fixture
    }

    fn get_book_path(&self, agent_index: usize) -> PathBuf {
        self.workspace.join(format!("positions-{agent_index}"))
    }

    /// Returns the command that switches to `book`.
    fn stage_book(&self, agent_index: usize, book: &str) -> String {
        let path = self.get_book_path(agent_index);
        fs::write(path.with_extension("new"), book).unwrap();
        fs::rename(path.with_extension("new"), path.with_extension("next")).unwrap();
        let process = self.cluster.get_process(parse_node(AGENTS[agent_index]));
        format!(
            "book switch --config {}",
            process.unwrap().config_file.display()
        )
    }

    async fn wait_for_fault(&self, agent_index: usize, expected_text: &str) {
        let process = self.cluster.get_process(parse_node(AGENTS[agent_index]));
        wait_for_fault(&process.unwrap().admin_url, expected_text).await;
    }

    fn signal_shard(&self, shard: u16, signal: Signal) {
        for index in 0..5 {
            let replica = parse_node(&format!("ledger:{shard}:{index}"));
            self.cluster.signal_process(replica, signal).unwrap();
        }
    }

    /// Asserts that each check of the debtor is `declined`, or is `refused` for want of the bank.
    async fn assert_outcomes(&self, expected: &str) {
        let (desk, request) = (connect_desk(&self.cluster), build_request(DEBTOR_ID));
        let run_check = async |_| {
            let key = rand::random::<u64>().to_string();
            loop {
                let response = desk.build_submission(&key, &request).send().await.unwrap();
                match response.status().as_u16() {
                    424 => return "refused",
                    429 | 503 => tokio::time::sleep(Duration::from_millis(100)).await,
                    _ => {
                        let job_id = response.json::<JobDocument>().await.unwrap().job_id;
                        let verdict = desk.wait_until_terminal(job_id).await.verdict.unwrap();
                        return if verdict.approved {
                            "approved"
                        } else {
                            "declined"
                        };
                    }
                }
            }
        };
        let outcomes = timeout(TIMEOUT, join_all((0..CHECK_COUNT).map(run_check))).await;
        assert_eq!(outcomes.unwrap(), [expected; CHECK_COUNT]);
    }
}

#[tokio::test]
async fn agent_with_a_fast_clock_leaves_no_sibling_on_the_replaced_book() {
    let (fixture, clock_offset) = (Fixture::start(1, 2).await, Duration::from_secs(600));
    let state = ShimState {
        clock_offset_ms: clock_offset.as_millis() as i64,
        ..ShimState::default()
    };
    fixture.shim.write_state(&state).unwrap();
    let command = fixture.stage_book(1, &format_book(SystemTime::now() + clock_offset, true));
    assert_refused(&fixture.workspace, &command, &["in the future"]).await;

    fixture.stage_book(1, &format_book(SystemTime::now(), true));
    let staged_file = fs::File::open(fixture.get_book_path(1).with_extension("next")).unwrap();
    staged_file
        .set_modified(SystemTime::now() + clock_offset)
        .unwrap();
    let mut switch = build_command(&fixture.workspace, &command);
    let output = switch
        .envs(fixture.shim.environment.clone())
        .output()
        .await
        .unwrap();
    assert!(output.status.success(), "{output:?}");
    fixture.assert_outcomes("declined").await;
    fixture.wait_for_fault(0, "older than another book").await;
}

#[tokio::test]
async fn agent_with_an_empty_data_directory_revives_no_replaced_book() {
    let (fixture, agent) = (Fixture::start(1, 2).await, parse_node(AGENTS[0]));
    let book = format_book(SystemTime::now(), true);
    for command in [0, 1].map(|index| fixture.stage_book(index, &book)) {
        run_successfully(&fixture.workspace, &command).await;
    }
    fixture.cluster.stop_process(agent).await;
    fs::remove_dir_all(fixture.cluster.get_process(agent).unwrap().data_directory).unwrap();
    fs::remove_file(fixture.get_book_path(0)).unwrap();
    fs::write(fixture.get_book_path(0), &fixture.former_book).unwrap();
    fixture.cluster.spawn_process(agent).unwrap();
    fixture.wait_for_fault(0, "older than another book").await;
    fixture.assert_outcomes("declined").await;
}

/// Pauses stand for a partition between the first agent with shard 0, and the second with shard 1.
#[tokio::test]
async fn switch_waits_for_a_shard_that_only_the_sibling_reaches() {
    let (fixture, agents) = (Fixture::start(2, 2).await, AGENTS.map(parse_node));
    fixture.cluster.pause_process(agents[1]).unwrap();
    fixture.signal_shard(1, Signal::STOP);
    let book = format_book(SystemTime::now(), true);
    let mut switch = build_command(&fixture.workspace, &fixture.stage_book(0, &book))
        .spawn()
        .unwrap();
    let status = timeout(Duration::from_secs(8), switch.wait()).await;
    assert!(status.is_err(), "the switch has returned without shard 1");

    fixture.signal_shard(1, Signal::CONT);
    assert!(switch.wait().await.unwrap().success());
    fixture.cluster.kill_process(agents[0]).unwrap();
    fixture.signal_shard(0, Signal::STOP);
    fixture
        .cluster
        .signal_process(agents[1], Signal::CONT)
        .unwrap();
    fixture.wait_for_fault(1, "older than another book").await;
    fixture.signal_shard(0, Signal::CONT);
    fixture.assert_outcomes("refused").await;
    run_successfully(&fixture.workspace, &fixture.stage_book(1, &book)).await;
    fixture.assert_outcomes("declined").await;
}

#[tokio::test]
async fn correction_needs_a_later_as_of() {
    let (fixture, as_of) = (Fixture::start(1, 2).await, SystemTime::now());
    run_successfully(
        &fixture.workspace,
        &fixture.stage_book(0, &format_book(as_of, true)),
    )
    .await;
    for (book, cause) in [
        (
            &format_book(as_of, false),
            "a correction needs a later as_of",
        ),
        (&fixture.former_book, "older than another book"),
    ] {
        // No agent has seen these rows, so only `as_of` can refuse them.
        let command = fixture.stage_book(0, &book.replace("L0,", "M0,"));
        assert_refused(&fixture.workspace, &command, &[cause]).await;
        let command = command.replace("switch", "check positions-0.next");
        assert_refused(&fixture.workspace, &command, &[cause]).await;
    }
    fixture.assert_outcomes("declined").await;
}

#[tokio::test]
async fn older_book_replaces_no_newer_one_by_a_switch_a_rename_or_a_restart() {
    let (fixture, agent) = (Fixture::start(1, 1).await, parse_node(AGENTS[0]));
    let path = fixture.get_book_path(0);
    let command = fixture.stage_book(0, &format_book(SystemTime::now(), true));
    run_successfully(&fixture.workspace, &command).await;
    fixture.stage_book(
        0,
        &format_book(SystemTime::now() - Duration::from_secs(600), false).replace("L0,", "M0,"),
    );
    assert_refused(&fixture.workspace, &command, &["older than another book"]).await;
    fixture.assert_outcomes("declined").await;
    fs::rename(path.with_extension("next"), &path).unwrap();
    fixture.assert_outcomes("refused").await;
    fixture.cluster.restart_process(agent).unwrap();
    fixture.wait_for_fault(0, "older than another book").await;
    fixture.assert_outcomes("refused").await;

    for (offset_seconds, expected) in [(3600, "refused"), (0, "declined")] {
        let as_of = SystemTime::now() + Duration::from_secs(offset_seconds);
        fixture.stage_book(0, &format_book(as_of, true).replace("L0,", "N0,"));
        fs::rename(path.with_extension("next"), &path).unwrap();
        fixture.assert_outcomes(expected).await;
    }
}

#[tokio::test]
async fn contribution_from_before_a_switch_is_collected_again() {
    let (fixture, slow_agents) = (
        Fixture::start(1, 2).await,
        ["bank:bank-02", "bank:bank-02:1"].map(parse_node),
    );
    let (cluster, desk) = (&fixture.cluster, connect_desk(&fixture.cluster));
    slow_agents
        .iter()
        .for_each(|&agent| cluster.pause_process(agent).unwrap());
    let check = tokio::spawn(async move { desk.run_check("key", &build_request(DEBTOR_ID)).await });
    wait_until("the bank has sealed its position", async || {
        let counts = AGENTS.map(|name| {
            fetch_metric(
                cluster,
                parse_node(name),
                "bulwark_agent_sealed_position_bytes_total",
            )
        });
        join_all(counts).await.into_iter().sum::<f64>() > 0.0
    })
    .await;
    let command = fixture.stage_book(1, &format_book(SystemTime::now(), true));
    run_successfully(&fixture.workspace, &command).await;
    (slow_agents.iter()).for_each(|&agent| cluster.signal_process(agent, Signal::CONT).unwrap());
    assert!(!check.await.unwrap().verdict.unwrap().approved);
}

#[tokio::test]
async fn switches_under_load_fail_no_check() {
    let fixture = Fixture::start(2, 2).await;
    let load = Load::start(connect_desk(&fixture.cluster));
    for round in 0..4 {
        let book =
            format_book(SystemTime::now(), round % 2 == 0).replace("L0,", &format!("L0-{round},"));
        for command in [round % 2, 1 - round % 2].map(|index| fixture.stage_book(index, &book)) {
            run_successfully(&fixture.workspace, &command).await;
            load.wait_for_new_checks().await;
        }
    }
    load.finish().await;
}

#[tokio::test]
async fn backup_from_before_a_switch_revives_no_replaced_book() {
    let (fixture, agent) = (Fixture::start(1, 2).await, parse_node(AGENTS[0]));
    let (cluster, replica) = (&fixture.cluster, parse_node("ledger:0:2"));
    run_successfully(
        &fixture.workspace,
        &fixture.stage_book(0, &fixture.former_book),
    )
    .await;
    cluster.stop_process(replica).await;
    back_up_replica(cluster, 0, 2, "backup").await;
    // A running sibling would learn of the new book, and tell the recovered shard.
    cluster.stop_process(parse_node(AGENTS[1])).await;
    let command = fixture.stage_book(0, &format_book(SystemTime::now(), true));
    run_successfully(&fixture.workspace, &command).await;
    cluster.kill_process(agent).unwrap();
    recover_shard(cluster, 0, "backup").await;
    cluster.spawn_process(parse_node(AGENTS[1])).unwrap();
    fixture
        .wait_for_fault(1, "may have missed a newer book")
        .await;
    fixture.assert_outcomes("refused").await;

    crate::agents::start_agent(cluster, agent).await;
    fixture.wait_for_fault(1, "older than another book").await;
    fixture.assert_outcomes("declined").await;
}

#[tokio::test]
async fn renamed_book_whose_as_of_is_refused_suspends_the_former_one_at_all_agents() {
    let fixture = Fixture::start(1, 2).await;
    for (offset_seconds, cause) in [
        (3600, "in the future"),
        (0, "a correction needs a later as_of"),
    ] {
        let as_of = SystemTime::now();
        let format_rows = |as_of, has_debtor| {
            format_book(as_of, has_debtor).replace("L0,", &format!("M{offset_seconds},"))
        };
        let rename_book = |index, book: &str| {
            fixture.stage_book(index, book);
            fs::rename(
                fixture.get_book_path(index).with_extension("next"),
                fixture.get_book_path(index),
            )
            .unwrap();
        };
        for command in [1, 0].map(|index| fixture.stage_book(index, &format_rows(as_of, false))) {
            run_successfully(&fixture.workspace, &command).await;
        }
        rename_book(
            1,
            &format_rows(as_of + Duration::from_secs(offset_seconds), true),
        );
        fixture.wait_for_fault(0, "has refused one").await;
        fixture.assert_outcomes("refused").await;
        fixture.wait_for_fault(1, cause).await;
    }
}

#[tokio::test]
async fn future_book_supersedes_no_correction_after_a_new_copy_or_a_lost_data_directory() {
    let (fixture, agent) = (Fixture::start(1, 2).await, parse_node(AGENTS[0]));
    let (path, written_at) = (fixture.get_book_path(0), SystemTime::now());
    let admissible_at = written_at + Duration::from_secs(10);
    let as_of = admissible_at + Duration::from_millis(MAX_AS_OF_SKEW_MS);
    fixture.stage_book(0, &format_book(as_of, false).replace("L0,", "M0,"));
    fs::rename(path.with_extension("next"), &path).unwrap();
    fixture.wait_for_fault(0, "in the future").await;
    let command = fixture.stage_book(1, &format_book(SystemTime::now(), true));
    run_successfully(&fixture.workspace, &command).await;
    wait_until("as_of is within the allowed skew", async || {
        SystemTime::now() > admissible_at
    })
    .await;

    for (modified_at, is_data_lost) in [(SystemTime::now(), false), (written_at, true)] {
        fixture.cluster.stop_process(agent).await;
        fs::File::open(&path)
            .unwrap()
            .set_modified(modified_at)
            .unwrap();
        if is_data_lost {
            fs::remove_dir_all(fixture.cluster.get_process(agent).unwrap().data_directory).unwrap();
        }
        crate::agents::start_agent(&fixture.cluster, agent).await;
        fixture.assert_outcomes("declined").await;
        fixture.wait_for_fault(0, "in the future").await;
    }
}

#[tokio::test]
async fn agent_without_a_source_contributes_only_while_the_newest_book_is_empty() {
    let (fixture, agents) = (Fixture::start(1, 2).await, AGENTS.map(parse_node));
    let switch_book = async |book: &str, fingerprint: &str| {
        let command = fixture.stage_book(0, book);
        fs::write(
            fixture.get_book_path(0).with_extension("confirm"),
            fingerprint,
        )
        .unwrap();
        run_successfully(&fixture.workspace, &command).await;
    };
    switch_book(&format_book(SystemTime::now(), true), "").await;
    let directory = fixture.cluster.get_process_directory(agents[1]);
    let mut config = directory.read_config().unwrap();
    config.agent.as_mut().unwrap().positions = PositionSourceConfig::None {};
    fixture.cluster.stop_process(agents[1]).await;
    directory.write_config(&config).unwrap();
    fixture.cluster.spawn_process(agents[1]).unwrap();
    fixture.wait_for_fault(1, "has had a book").await;
    fixture.cluster.stop_process(agents[0]).await;
    fixture.assert_outcomes("refused").await;

    crate::agents::start_agent(&fixture.cluster, agents[0]).await;
    let as_of = Timestamp::from(SystemTime::now());
    let empty_book = format!("loan_id,{CSV_HEADER}Total,,0,0,0\nTRL,0\nas_of,{as_of}\n");
    fs::write(fixture.workspace.join("empty.csv"), &empty_book).unwrap();
    let report = run_successfully(&fixture.workspace, "book check empty.csv").await;
    let report: serde_json::Value = serde_json::from_str(&report).unwrap();
    switch_book(&empty_book, report["fingerprint"].as_str().unwrap()).await;
    let process = fixture.cluster.get_process(agents[1]).unwrap();
    wait_until("the second agent is ready", async || {
        let response = reqwest::get(format!("{}/readyz", process.admin_url)).await;
        response.is_ok_and(|response| response.status() == 200)
    })
    .await;
    fixture.cluster.stop_process(agents[0]).await;
    fixture.assert_outcomes("approved").await;
}

#[tokio::test]
async fn book_check_refuses_an_older_book_while_the_agent_has_none() {
    let fixture = Fixture::start(1, 1).await;
    let command = fixture.stage_book(0, &format_book(SystemTime::now(), true));
    run_successfully(&fixture.workspace, &command).await;
    let newest_book = fs::read_to_string(fixture.get_book_path(0)).unwrap();
    fs::write(fixture.get_book_path(0), "truncated").unwrap();
    fixture.wait_for_fault(0, "expected a header").await;
    let command = command.replace("switch", "check export.csv");
    let export_path = fixture.workspace.join("export.csv");
    fs::write(&export_path, fixture.former_book.replace("L0,", "M0,")).unwrap();
    assert_refused(&fixture.workspace, &command, &["older than another book"]).await;
    fs::write(&export_path, newest_book).unwrap();
    run_successfully(&fixture.workspace, &command).await;
}
