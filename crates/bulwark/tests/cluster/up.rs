//! `bulwark up` and `bulwark demo`.

use std::{fs, net::TcpListener};

use bulwark_deploy::{PARENT_PID_VARIABLE, Signal};
use bulwark_types::topology::split_address;
use tokio::process::Command;

use crate::support::{
    CSV_HEADER, Workspace, assert_refused,
    desk::{assert_approved, build_request},
    fetch_readiness, parse_node, run_successfully,
    up::{Up, is_running, send_signal},
    wait_until,
};

/// Keeps the port block of a small cluster from other tests while it is stopped. A new cluster needs all
/// 64 ports of a block, and a restarted one only the first and those of its processes.
fn bind_last_port_of_block(up: &Up) -> TcpListener {
    let (host, port) = split_address(&up.manifest.processes[0].address).unwrap();
    TcpListener::bind((host, port | 63)).unwrap()
}

#[tokio::test]
async fn the_demo_verifies_every_verdict() {
    let workspace = Workspace::acquire().await;
    let output = run_successfully(&workspace, "demo").await;
    assert!(
        output.contains("All 4 verdicts are right and verified")
            && output.contains("bank-02  declined (dti_ok=false"),
        "{output}"
    );
}

#[tokio::test]
async fn a_restart_keeps_data_and_urls_and_takes_new_positions() {
    let workspace = Workspace::acquire().await;
    let up = Up::start(&workspace, "--banks 3").await;
    let first = up.desk.run_check("first", &build_request("b-1")).await;
    assert_approved(&first, &up.desk.fetch_jwks().await);
    let url = up.manifest.banks[0].url.clone();
    let _block_guard = bind_last_port_of_block(&up);
    assert_refused(&workspace, "up --directory cluster", &["already running"]).await;
    assert!(up.end_with(Signal::INT).await.success());

    assert_refused(
        &workspace,
        "up --directory cluster --groups 3",
        &["--groups 2"],
    )
    .await;
    // Only the sum of both rows exceeds the exposure limit.
    let rows = "b-1,20000000,0,100\nb-1,20000000,0,100\n";
    fs::write(workspace.join("bank-02.csv"), CSV_HEADER.to_owned() + rows).unwrap();
    let up = Up::start(&workspace, "--positions .").await;
    assert_eq!(up.manifest.banks[0].url, url);
    assert_eq!(up.desk.wait_until_terminal(first.job_id).await, first);
    let second = up.desk.run_check("second", &build_request("b-1")).await;
    assert!(!second.verdict.unwrap().exposure_ok);
    assert!(up.end_with(Signal::TERM).await.success());
}

#[tokio::test]
async fn a_cluster_whose_ports_another_has_taken_moves() {
    let workspace = Workspace::acquire().await;
    let up = Up::start(&workspace, "--banks 3 --groups 1").await;
    let first = up.desk.run_check("first", &build_request("b-1")).await;
    let address = up.manifest.processes[0].address.clone();
    let _block_guard = bind_last_port_of_block(&up);
    // The processes end with a killed parent.
    up.end_with(Signal::KILL).await;

    let (host, first_port) = split_address(&address).unwrap();
    let _listeners =
        [first_port - 1, first_port].map(|port| TcpListener::bind((host, port)).unwrap());
    let up = Up::start(&workspace, "").await;
    assert_ne!(up.manifest.processes[0].address, address);
    assert_eq!(up.desk.wait_until_terminal(first.job_id).await, first);
}

#[tokio::test]
async fn the_listed_command_restarts_a_killed_process() {
    let workspace = Workspace::acquire().await;
    let up = Up::start(&workspace, "--banks 3 --groups 2 --shards 2").await;
    let process = up.manifest.get_process(parse_node("ledger:1:2")).unwrap();
    send_signal(process.pid.unwrap(), Signal::KILL);
    wait_until("the replica has ended", async || {
        !is_running(process.pid.unwrap())
    })
    .await;
    let _child = Command::new(&process.command[0])
        .args(&process.command[1..])
        .env(PARENT_PID_VARIABLE, std::process::id().to_string())
        .stderr(fs::File::create(workspace.join("restarted.log")).unwrap())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("the replica is ready", async || {
        fetch_readiness(&process.admin_url).await == Some(true)
    })
    .await;
    assert_approved(
        &up.desk.run_check("key", &build_request("b-1")).await,
        &up.desk.fetch_jwks().await,
    );
}

#[tokio::test]
async fn a_malformed_positions_file_is_named_with_its_row_and_column() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let command = "up --directory cluster --positions .";
    for (rows, expected_parts) in [
        ("b-1,1,0,1\nb-2,12.50,0,1\n", ["row 3", "balance_cents"]),
        ("b-1,1,0,-1\n", ["row 2", "monthly_payment_cents"]),
        ("b-1,1,,1\n", ["row 2", "variable_rate_balance_cents"]),
        ("b-1,17179869184,0,1\n", ["row 2", "balance_cents"]),
    ] {
        fs::write(directory.join("bank-03.csv"), CSV_HEADER.to_owned() + rows).unwrap();
        assert_refused(directory, "book check bank-03.csv", &expected_parts).await;
    }
    fs::remove_file(directory.join("bank-03.csv")).unwrap();
    std::os::unix::fs::symlink("absent.csv", directory.join("bank-03.csv")).unwrap();
    assert_refused(directory, command, &["bank-03.csv", "No such file"]).await;
    assert!(!directory.join("cluster").exists());
}

#[tokio::test]
async fn a_configured_positions_file_that_is_gone_stops_the_start() {
    let workspace = Workspace::acquire().await;
    fs::write(workspace.join("bank-01.csv"), CSV_HEADER).unwrap();
    Up::start(&workspace, "--banks 3 --groups 1 --positions .")
        .await
        .end_with(Signal::TERM)
        .await;
    fs::remove_file(workspace.join("bank-01.csv")).unwrap();
    let command = "up --directory cluster --positions .";
    assert_refused(&workspace, command, &["has no bank-01.csv"]).await;
    assert_refused(
        &workspace,
        "up --directory cluster",
        &["bank:bank-01", "bank-01.csv", "No such file"],
    )
    .await;
}

#[tokio::test]
async fn invalid_options_are_refused_before_anything_is_created() {
    let directory = tempfile::tempdir().unwrap();
    for (options, expected_part) in [
        ("--groups 0", "at least 1 group"),
        ("--banks 0", "1 bank"),
        ("--groups 2 --shards 3", "shard count is 3"),
        ("--groups 60000", "ports"),
        ("--positions absent", "absent: No such file"),
        ("--callback-url not-a-url", "callback URL"),
    ] {
        assert_refused(
            directory.path(),
            &format!("up --directory cluster {options}"),
            &[expected_part],
        )
        .await;
        assert!(!directory.path().join("cluster").exists(), "{options}");
    }
    fs::create_dir(directory.path().join("worker-1-2")).unwrap();
    assert_refused(
        directory.path(),
        "up --directory .",
        &["worker-1-2: it already exists"],
    )
    .await;
}
