//! The commands find the data of a process that runs with `--data-directory`, as under `deploy/bulwark@.service`.

use std::fs;

use bulwark_deploy::{LocalCluster, PARENT_PID_VARIABLE};
use bulwark_node::DATA_LINK;

use crate::support::{
    Workspace, assert_refused, build_command, build_small_options, run_successfully, wait_until,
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
