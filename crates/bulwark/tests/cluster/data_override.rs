//! The commands find the data of a process that runs with `--data-directory`, as under `deploy/bulwark@.service`.

use std::fs;

use bulwark_deploy::{LocalCluster, PARENT_PID_VARIABLE};
use bulwark_node::DATA_LINK;

use crate::{
    declared_recovery::{RUNBOOK, copy_directory},
    support::{
        TIMEOUT, Workspace, assert_refused, build_command, build_small_options, connect_desk,
        desk::build_request, parse_node, run_successfully, wait_until,
    },
};

#[test]
fn unit_links_the_directory_that_it_passes() {
    let unit = include_str!("../../../../deploy/bulwark@.service");
    assert!(unit.contains(&format!(
        "ln -sfT /var/lib/bulwark/%i /etc/bulwark/%i/{DATA_LINK}\n"
    )));
    assert!(
        unit.contains("--config /etc/bulwark/%i/node.toml --data-directory /var/lib/bulwark/%i\n")
    );
}

#[tokio::test]
async fn install_refuses_a_fork_of_the_record_in_the_directory_of_the_last_start() {
    let workspace = Workspace::acquire().await;
    let directory = workspace.join("cluster");
    let _cluster = LocalCluster::create(&directory, &build_small_options()).unwrap();
    let start_worker = async |option: &str| {
        let mut command = build_command(
            &directory,
            &format!("node --config worker-0-0/node.toml {option}"),
        );
        command.env(PARENT_PID_VARIABLE, std::process::id().to_string());
        let mut child = command.stderr(std::process::Stdio::null()).spawn().unwrap();
        let link = directory.join("worker-0-0").join(DATA_LINK);
        wait_until("the link is current", async || {
            link.exists() != option.is_empty()
        })
        .await;
        child.kill().await.unwrap();
    };
    start_worker("--data-directory state").await;

    // The worker has fetched a revision that a copy of the authority's directory lacks.
    let mut copy = tokio::process::Command::new("cp");
    copy.args(["-r", "authority", "rolled-back"])
        .current_dir(&directory);
    assert!(copy.status().await.unwrap().success());
    run_successfully(&directory, "authority drain 0 --directory authority").await;
    let [source, target] =
        ["authority/public", "state"].map(|path| directory.join(path).join("cluster-record.json"));
    fs::copy(source, target).unwrap();
    run_successfully(&directory, "authority drain 1 --directory rolled-back").await;
    let install = "install --bundle rolled-back/public worker-0-0";
    assert_refused(&directory, install, &["authority resync"]).await;

    start_worker("").await;
    run_successfully(&directory, install).await;
}

#[tokio::test]
async fn runbook_resyncs_an_authority_whose_lost_revision_a_running_unit_has_fetched() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let directory = cluster.get_directory();
    cluster.stop_process(parse_node("bank:bank-00")).await;
    fs::rename(directory.join("bank-00/data"), directory.join("state")).unwrap();
    let _agent = build_command(
        directory,
        "node --config bank-00/node.toml --data-directory state",
    )
    .env(PARENT_PID_VARIABLE, std::process::id().to_string())
    .stderr(std::process::Stdio::null())
    .kill_on_drop(true)
    .spawn()
    .unwrap();
    let read_record = |path: &str| {
        let text = fs::read_to_string(directory.join(path).join("cluster-record.json")).ok()?;
        serde_json::from_str::<serde_json::Value>(&text).ok()
    };
    let install_and_fetch_revision = async || {
        run_successfully(directory, "install --bundle authority/public ledger-0-0").await;
        wait_until("the agent has fetched the revision", async || {
            read_record("state") == read_record("authority/public")
        })
        .await;
    };
    copy_directory(&directory.join("authority"), &directory.join("old"));
    run_successfully(
        directory,
        "authority deactivate bank-02 --directory authority",
    )
    .await;
    install_and_fetch_revision().await;
    fs::rename(directory.join("authority/public"), directory.join("public")).unwrap();
    fs::remove_dir_all(directory.join("authority")).unwrap();
    fs::rename(directory.join("old"), directory.join("authority")).unwrap();
    run_successfully(directory, "authority drain 1 --directory authority").await;

    let (_, section) =
        (RUNBOOK.split_once("## If the authority's directory is rolled back")).unwrap();
    let blocks = Vec::from_iter(section.split("```"));
    let (_, error) = blocks[1].trim().split_once(", which is in use").unwrap();
    assert_refused(
        directory,
        "install --bundle authority/public bank-00",
        &[error],
    )
    .await;
    let names = Vec::from_iter(cluster.get_topology().list_endpoints().map(|(node, _)| {
        let path = cluster.get_process_directory(node).path;
        path.file_name().unwrap().display().to_string()
    }));
    for line in blocks[3].strip_prefix("sh\n").unwrap().lines() {
        let command = line.split('#').next().unwrap().trim();
        let arguments = command.strip_prefix("bulwark ").unwrap();
        run_successfully(
            directory,
            &arguments.replace("/etc/bulwark/NAME...", &names.join(" ")),
        )
        .await;
    }

    run_successfully(directory, "authority drain 1 --directory authority").await;
    install_and_fetch_revision().await;
    let record = &read_record("state").unwrap()["record"];
    assert_eq!(record["members"]["bank-02"]["role"], "inactive");
    assert_eq!(record["draining_groups"], serde_json::json!([1]));
    cluster
        .wait_until_process_ready(parse_node("bank:bank-00"), TIMEOUT)
        .await
        .unwrap();
    let mut request = build_request("b-780000000");
    request["contributors"] = serde_json::json!(["bank-01"]);
    let job = connect_desk(&cluster).run_check("key", &request).await;
    assert!(job.verdict.unwrap().approved);
}
