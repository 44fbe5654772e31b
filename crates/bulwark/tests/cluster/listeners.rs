//! Idle connections against every listener of a process.

use std::{fs, process::Stdio};

use bulwark_deploy::{LocalCluster, PARENT_PID_VARIABLE, ProcessManifest, Signal};
use tokio::{
    io::AsyncReadExt,
    net::TcpStream,
    process::{Child, Command},
};

use crate::support::{
    Workspace, build_small_options, connect_desk,
    desk::{assert_approved, build_request},
    fetch_metric, fetch_readiness, parse_node,
    up::{is_running, send_signal},
    wait_until,
};

const SOFT_FILE_LIMIT: usize = 128;
const HARD_FILE_LIMIT: usize = 256;

/// Restarts `process` under the low file limits.
async fn restart_with_file_limits(process: &ProcessManifest) -> Child {
    let pid = process.pid.unwrap();
    send_signal(pid, Signal::KILL);
    wait_until("the agent has ended", async || !is_running(pid)).await;
    let script =
        format!("ulimit -Sn {SOFT_FILE_LIMIT} && ulimit -Hn {HARD_FILE_LIMIT} && exec \"$@\"");
    let child = Command::new("sh")
        .args(["-c", &script, "sh"])
        .args(&process.command)
        .env(PARENT_PID_VARIABLE, std::process::id().to_string())
        .stderr(Stdio::null())
        .kill_on_drop(true)
        .spawn()
        .unwrap();
    wait_until("the agent is ready", async || {
        fetch_readiness(&process.admin_url).await == Some(true)
    })
    .await;
    child
}

async fn run_approved_check(cluster: &LocalCluster, key: &str) {
    let desk = connect_desk(cluster);
    let document = desk.run_check(key, &build_request(key)).await;
    assert_approved(&document, &desk.fetch_jwks().await);
}

#[tokio::test]
async fn idle_connections_beyond_the_file_limit_are_evicted_on_every_listener() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let node = parse_node("bank:bank-00");
    let process = cluster.get_process(node).unwrap();
    let child = restart_with_file_limits(&process).await;
    let limits = fs::read_to_string(format!("/proc/{}/limits", child.id().unwrap())).unwrap();
    let file_limits = limits.lines().find(|line| line.contains("open files"));
    let soft_limit = file_limits.unwrap().split_whitespace().nth(3).unwrap();
    assert_eq!(soft_limit, HARD_FILE_LIMIT.to_string());

    let api_url = cluster.get_manifest().banks[0].url.clone();
    let mut eviction_count = 0.0;
    for (index, url) in [&api_url, &process.admin_url, &process.address]
        .into_iter()
        .enumerate()
    {
        let mut sockets = Vec::new();
        for _ in 0..HARD_FILE_LIMIT + 20 {
            sockets.push(
                TcpStream::connect(url.trim_start_matches("http://"))
                    .await
                    .unwrap(),
            );
        }
        run_approved_check(&cluster, &format!("key-{index}")).await;
        assert_eq!(fetch_readiness(&process.admin_url).await, Some(true));
        assert!(sockets[0].read_u8().await.is_err(), "{url}");
        let new_count = fetch_metric(&cluster, node, "bulwark_evicted_connections_total").await;
        assert!(new_count > eviction_count, "{url}");
        eviction_count = new_count;
    }
}
