//! The operator's commands.

use std::{fs, os::unix::fs::PermissionsExt};

use bulwark_deploy::ClusterOptions;
use bulwark_protocol::ids::BankId;
use serde_json::Value;
use tokio::process::Command;

use super::run_on_directories;
use crate::{
    membership::{generate_keys, plan_agent, run_authority},
    support::{BINARY, build_small_options, parse_node, run_command, run_successfully},
};

#[tokio::test]
#[should_panic(expected = "LEAK10: two banks have the same API token")]
async fn rotation_gives_no_two_banks_the_same_api_token() {
    let tokens = run_on_directories(build_small_options(), async |cluster| {
        run_command(cluster.get_directory(), "rotate api-token bank-00 bank-01").await;
        ["bank:bank-00", "bank:bank-01"].map(|name| {
            let directory = cluster.get_process_directory(parse_node(name));
            directory.read_config().unwrap().agent.unwrap().api_token
        })
    })
    .await;
    assert!(
        tokens[0].expose() != tokens[1].expose(),
        "LEAK10: two banks have the same API token"
    );
}

#[tokio::test]
#[should_panic(expected = "LEAK16: the data directory has mode 755")]
async fn ledger_init_creates_a_private_data_directory() {
    let mode = run_on_directories(build_small_options(), async |cluster| {
        let script =
            "umask 022; \"$0\" ledger init --config ledger-0-0/node.toml --data-directory data";
        let mut command = Command::new("sh");
        (command.args(["-c", script, BINARY])).current_dir(cluster.get_directory());
        assert!(command.output().await.unwrap().status.success());
        let metadata = fs::metadata(cluster.get_directory().join("data")).unwrap();
        metadata.permissions().mode() & 0o777
    })
    .await;
    assert!(
        mode == 0o700,
        "LEAK16: the data directory has mode {mode:o}"
    );
}

#[tokio::test]
#[should_panic(expected = "CLIENT10: no form of `authority replace` changes the root secret")]
async fn bank_with_two_agents_can_replace_a_lost_root_secret() {
    let options = ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    };
    let is_replaced = run_on_directories(options, async |cluster| {
        let get_key = || cluster.get_topology().banks[&BankId(1)].verifying_key;
        let former_key = get_key();
        let plans = ["bank:bank-01", "bank:bank-01:1"]
            .map(parse_node)
            .map(|agent| {
                fs::remove_dir_all(cluster.get_process_directory(agent).path).unwrap();
                plan_agent(cluster, agent)
            });
        let requests = generate_keys(cluster, plans.into(), "").await;
        for paths in requests.split_whitespace().chain([requests.as_str()]) {
            let command =
                format!("authority replace {paths} --directory authority --accept-data-loss");
            run_command(cluster.get_directory(), &command).await;
        }
        cluster.reload_topology().unwrap();
        get_key() != former_key
    })
    .await;
    assert!(
        is_replaced,
        "CLIENT10: no form of `authority replace` changes the root secret"
    );
}

#[tokio::test]
#[should_panic(expected = "CLIENT12: `install` has installed a truncated certificate")]
async fn install_refuses_an_unusable_certificate() {
    let is_unchanged = run_on_directories(build_small_options(), async |cluster| {
        let directory = cluster.get_directory();
        let command = "install --bundle authority/public bank-01";
        run_successfully(directory, command).await;
        let read_certificate =
            || fs::read(directory.join("bank-01/identity/certificate.pem")).unwrap();
        let certificate = read_certificate();
        let path = directory.join("authority/public/certificates/bank-01.pem");
        fs::write(path, &certificate[..200]).unwrap();
        run_command(directory, command).await;
        read_certificate() == certificate
    })
    .await;
    assert!(
        is_unchanged,
        "CLIENT12: `install` has installed a truncated certificate"
    );
}

#[tokio::test]
#[should_panic(expected = "CLIENT19: the directory after the removed bank's lacks the revision")]
async fn install_continues_after_the_directory_of_a_removed_bank() {
    let is_installed = run_on_directories(build_small_options(), async |cluster| {
        run_authority(cluster, "remove bank-01").await;
        let directory = cluster.get_directory();
        let command = "install --bundle authority/public bank-00 bank-01 ledger-0-0";
        run_command(directory, command).await;
        let has_revision = |name| {
            let bytes = fs::read(directory.join(name).join("topology.json")).unwrap();
            let topology: Value = serde_json::from_slice(&bytes).unwrap();
            topology["revision"] == cluster.get_topology().revision
        };
        assert!(has_revision("bank-00"));
        has_revision("ledger-0-0")
    })
    .await;
    assert!(
        is_installed,
        "CLIENT19: the directory after the removed bank's lacks the revision"
    );
}
