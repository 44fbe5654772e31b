//! The operator's commands.

use std::{
    fs::{self, Permissions},
    os::unix::fs::PermissionsExt,
};

use bulwark_deploy::{ClusterOptions, LocalCluster};
use bulwark_types::{ids::BankId, time::Timestamp};
use serde_json::Value;
use tokio::process::Command;

use crate::{
    membership::{generate_keys, plan_agent, revise_topology, run_authority},
    support::{
        BINARY, Workspace, assert_refused, build_small_options, connect_desk, desk::build_request,
        fetch_readiness, parse_node, run_command, run_successfully, wait_until,
    },
};

async fn create_directories(options: &ClusterOptions) -> (Workspace, LocalCluster) {
    let workspace = Workspace::acquire().await;
    let cluster = LocalCluster::create(&workspace.join("cluster"), options).unwrap();
    (workspace, cluster)
}

#[tokio::test]
async fn rotation_refuses_to_give_two_banks_one_secret() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let directory = cluster.get_directory();
    let read_configs = || {
        ["bank-00", "bank-01"].map(|bank| fs::read(directory.join(bank).join("node.toml")).unwrap())
    };
    let configs = read_configs();
    for secret in ["api-token", "webhook-secret"] {
        let command = format!("rotate {secret} bank-00 bank-01");
        assert_refused(directory, &command, &["bank-00 and bank-01 must not share"]).await;
    }
    assert!(read_configs() == configs);
}

#[tokio::test]
async fn data_directory_is_private() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let directory = cluster.get_directory();
    fs::create_dir(directory.join("volume")).unwrap();
    fs::set_permissions(directory.join("volume"), Permissions::from_mode(0o755)).unwrap();
    for (name, expected_mode) in [("new", 0o700), ("volume", 0o750)] {
        let script =
            "umask 022; \"$0\" ledger init --config ledger-0-0/node.toml --data-directory $1";
        let mut command = Command::new("sh");
        (command.args(["-c", script, BINARY, name])).current_dir(directory);
        assert!(command.output().await.unwrap().status.success());
        let metadata = fs::metadata(directory.join(name)).unwrap();
        assert_eq!(metadata.permissions().mode() & 0o777, expected_mode);
    }
    fs::create_dir(directory.join("shared")).unwrap();
    fs::set_permissions(directory.join("shared"), Permissions::from_mode(0o1777)).unwrap();
    let command = "ledger init --config ledger-0-0/node.toml --data-directory shared";
    assert_refused(directory, command, &["shared by all users"]).await;
}

#[tokio::test]
async fn bank_with_two_agents_can_replace_a_lost_root_secret() {
    let options = ClusterOptions {
        agents_per_bank: 2,
        ..build_small_options()
    };
    let (_workspace, cluster) = create_directories(&options).await;
    let former_key = cluster.get_topology().banks[&BankId(1)].verifying_key;
    let plans = ["bank:bank-01", "bank:bank-01:1"]
        .map(parse_node)
        .map(|agent| {
            fs::remove_dir_all(cluster.get_process_directory(agent).path).unwrap();
            plan_agent(&cluster, agent)
        });
    let requests = generate_keys(&cluster, plans.into(), "").await;
    let command = format!("authority replace {requests} --directory authority");
    assert_refused(cluster.get_directory(), &command, &["--accept-data-loss"]).await;
    run_authority(&cluster, &format!("replace {requests} --accept-data-loss")).await;
    let entry = cluster.get_topology().banks[&BankId(1)].clone();
    assert!(entry.verifying_key != former_key && entry.secret_lost_at.is_some());
    run_successfully(
        cluster.get_directory(),
        "install --bundle authority/public bank-01 bank-01-1",
    )
    .await;

    run_authority(&cluster, "remove bank-01").await;
    run_authority(&cluster, &format!("add {requests}")).await;
    assert_eq!(cluster.get_topology().banks[&BankId(1)], entry);
}

/// b509b2b did not record the loss when it replaced a root secret.
#[tokio::test]
async fn loss_of_a_root_secret_can_be_recorded_after_its_replacement() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let (directory, agent) = (cluster.get_directory(), parse_node("bank:bank-01"));
    fs::rename(directory.join("bank-01"), directory.join("former")).unwrap();
    let options = "--root-secret former/identity/root-secret";
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], options).await;
    let replace = format!("replace {request} --accept-data-loss");
    for (options, expected) in [
        ("", "--lost-secret-used-until"),
        (
            "--lost-secret-used-until 2999-01-01T00:00:00Z",
            "expected a time before",
        ),
    ] {
        let command = format!("authority {replace} --directory authority {options}");
        assert_refused(directory, command.trim(), &[expected]).await;
    }
    let replace = format!("{replace} --lost-secret-used-until 1970-01-01T00:00:05Z");
    run_authority(&cluster, &replace).await;
    let entry = cluster.get_topology().banks[&BankId(1)].clone();
    assert!(entry.secret_lost_at.is_some());
    assert_eq!(entry.lost_secret_used_until, Some(Timestamp(5000)));
    run_authority(&cluster, "remove bank-01").await;
    run_authority(&cluster, &format!("add {request}")).await;
    assert_eq!(cluster.get_topology().banks[&BankId(1)], entry);

    // The time does not bound the jobs of a secret that is lost later.
    fs::remove_dir_all(directory.join("bank-01")).unwrap();
    let request = generate_keys(&cluster, vec![plan_agent(&cluster, agent)], "").await;
    let command = format!("authority {replace} --directory authority");
    assert_refused(directory, &command, &["omit it"]).await;
    run_authority(&cluster, &format!("replace {request} --accept-data-loss")).await;
    assert!(cluster.get_topology().banks[&BankId(1)].may_have_lost_secret(Timestamp(u64::MAX)));
}

#[tokio::test]
async fn returning_bank_gets_no_new_share_of_its_query_budgets() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let mut requests = Vec::new();
    for agent in ["bank:bank-20", "bank:bank-20:1"].map(parse_node) {
        requests.push(generate_keys(&cluster, vec![plan_agent(&cluster, agent)], "").await);
    }
    run_authority(&cluster, &format!("add {}", requests[0])).await;
    for _ in 0..2 {
        run_authority(&cluster, "remove bank-20").await;
        run_authority(&cluster, &format!("add {}", requests.concat())).await;
        assert_eq!(
            cluster.get_topology().banks[&BankId(20)].first_added_index,
            Some(1)
        );
    }
    run_authority(&cluster, "remove bank-20").await;
    let command = format!("authority add {} --directory authority", requests[0]);
    assert_refused(cluster.get_directory(), &command, &["had 2 agents"]).await;
}

#[tokio::test]
async fn concurrent_authority_commands_lose_no_revision() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let first_revision = cluster.get_topology().revision;
    let refresh_shares = || {
        run_successfully(
            cluster.get_directory(),
            "authority refresh-shares --directory authority",
        )
    };
    for _ in 0..10 {
        let (first_output, second_output) = tokio::join!(refresh_shares(), refresh_shares());
        assert_ne!(first_output, second_output);
    }
    cluster.reload_topology().unwrap();
    assert_eq!(cluster.get_topology().revision, first_revision + 20);
}

#[tokio::test]
async fn configure_refuses_settings_out_of_range() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let directory = cluster.get_directory();
    for (key, value) in [
        ("clock_skew_bound_ms", 0),
        ("clock_skew_bound_ms", 5000),
        ("fee_cents", i64::MAX),
        ("retention_seconds", 0),
    ] {
        fs::write(
            directory.join("settings.toml"),
            format!("process = []\nsettings.{key} = {value}"),
        )
        .unwrap();
        let command = "authority configure --directory authority --plan settings.toml";
        assert_refused(
            directory,
            command,
            &[&format!("settings.{key} is {value}, expected")],
        )
        .await;
    }
    cluster.reload_topology().unwrap();
    assert_eq!(cluster.get_topology().revision, 1);
}

#[tokio::test]
async fn lowest_accepted_clock_skew_bound_lets_a_replica_restart() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let plan = "process = []\nsettings.clock_skew_bound_ms = 10";
    fs::write(cluster.get_directory().join("settings.toml"), plan).unwrap();
    revise_topology(&cluster, "configure --plan settings.toml").await;
    (connect_desk(&cluster).run_check("key", &build_request("b-1"))).await;
    let replica = parse_node("ledger:0:0");
    cluster.restart_process(replica).unwrap();
    let admin_url = cluster.get_process(replica).unwrap().admin_url;
    let is_ready = async || fetch_readiness(&admin_url).await == Some(true);
    wait_until("the restarted replica is ready", is_ready).await;
    cluster.stop().await;
}

#[tokio::test]
async fn install_refuses_a_damaged_bundle() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let directory = cluster.get_directory();
    let command = "install --bundle authority/public bank-01";
    // This replaces the hard links to the bundle's files.
    run_successfully(directory, command).await;
    let read_files = || {
        [
            "identity/ca.pem",
            "identity/certificate.pem",
            "topology.json",
        ]
        .map(|name| fs::read(directory.join("bank-01").join(name)).unwrap())
    };
    let installed_files = read_files();
    run_authority(&cluster, "renew").await;
    for name in ["certificates/bank-01.pem", "ca.pem"] {
        let path = directory.join("authority/public").join(name);
        let content = fs::read(&path).unwrap();
        for length in [0, 200] {
            fs::write(&path, &content[..length]).unwrap();
            assert_refused(directory, command, &[name, "unusable"]).await;
            assert!(read_files() == installed_files);
        }
        fs::write(&path, content).unwrap();
    }
    run_successfully(directory, command).await;
}

#[tokio::test]
async fn install_refuses_a_bundle_without_its_initial_policy() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    let directory = cluster.get_directory();
    let plan = plan_agent(&cluster, parse_node("bank:bank-40"));
    let request = generate_keys(&cluster, vec![plan], "").await;
    run_authority(&cluster, &format!("add {request}")).await;
    let path = directory.join("authority/public/initial-policy.json");
    let command = "install --bundle authority/public bank-40";
    fs::write(&path, "{").unwrap();
    assert_refused(directory, command, &["initial-policy.json"]).await;
    fs::remove_file(path).unwrap();
    assert_refused(directory, command, &["initial-policy.json"]).await;
}

#[tokio::test]
async fn install_continues_after_the_directory_of_a_removed_bank() {
    let (_workspace, cluster) = create_directories(&build_small_options()).await;
    run_authority(&cluster, "remove bank-01").await;
    let directory = cluster.get_directory();
    let command = "install --bundle authority/public bank-00 bank-01 ledger-0-0";
    assert_refused(
        directory,
        command,
        &["has no process bank:bank-01", "1 of 3 directories: bank-01"],
    )
    .await;
    for name in ["bank-00", "ledger-0-0"] {
        let bytes = fs::read(directory.join(name).join("topology.json")).unwrap();
        let topology: Value = serde_json::from_slice(&bytes).unwrap();
        assert_eq!(topology["revision"], cluster.get_topology().revision);
    }
}

#[tokio::test]
async fn client_commands_follow_a_rotation_and_ignore_no_option() {
    let workspace = Workspace::acquire().await;
    let cluster = workspace.start_cluster(build_small_options()).await;
    let (directory, desk) = (cluster.get_directory(), connect_desk(&cluster));
    for path in ["/v1/checks?limit=x", "/v1/checks?limit=-1"] {
        let response = desk.build_read(path).send().await.unwrap();
        assert_eq!(response.json::<Value>().await.unwrap()["field"], "limit");
    }
    let job_id = desk.run_check("key", &build_request("b-1")).await.job_id;
    let url = &cluster.get_manifest().banks[0].url;
    let command = format!("status {job_id} --directory . --url {url}");
    assert_refused(directory, &command, &["not both"]).await;
    let output = run_command(
        directory,
        &format!("status {job_id} --bank bank-01 --url {url}"),
    )
    .await;
    assert!(String::from_utf8_lossy(&output.stderr).contains("--directory"));

    run_successfully(directory, "rotate api-token bank-00").await;
    run_successfully(directory, "rotate api-token --finish bank-00").await;
    wait_until("the former token is refused", async || {
        desk.build_read("/v1/banks").send().await.unwrap().status() == 401
    })
    .await;
    run_successfully(directory, &format!("status {job_id} --directory .")).await;
}
