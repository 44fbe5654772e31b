//! Deployments from a plan: with `init`, and with keys that each operator generates.

use std::{fs, path::Path};

use bulwark_deploy::{
    Authority, BankManifest, LocalCluster, PARENT_PID_VARIABLE, Plan, ProcessDirectory,
};
use bulwark_types::ids::{BankId, NodeId};
use tokio::process::Child;

use crate::support::{
    Workspace, assert_refused, build_command, build_small_options,
    desk::{Desk, assert_approved, build_request},
    fetch_readiness, run_successfully, wait_until,
};

const EXAMPLE_PLAN: &str = include_str!("../../../../deploy/plan.toml");

/// Writes the example plan, moved to loopback ports that the returned cluster reserves.
fn write_loopback_plan(directory: &Path) -> (Plan, LocalCluster) {
    let port_owner =
        LocalCluster::create(&directory.join("unused"), &build_small_options()).unwrap();
    let mut plan: Plan = toml::from_str(EXAMPLE_PLAN).unwrap();
    for process in &mut plan.processes {
        process.address = port_owner.plan_process(process.name).unwrap().address;
        if let Some(agent) = &mut process.agent {
            *agent = toml::toml! { positions = { source = "none" } };
        }
    }
    fs::write(directory.join("plan.toml"), toml::to_string(&plan).unwrap()).unwrap();
    (plan, port_owner)
}

/// Starts each process from its directory, with its data elsewhere, and runs one check.
async fn assert_cluster_works(directories: &[ProcessDirectory]) {
    let mut children: Vec<Child> = Vec::new();
    for ProcessDirectory { path } in directories {
        let arguments = "--config node.toml --data-directory disk/state";
        if path
            .file_name()
            .unwrap()
            .to_str()
            .unwrap()
            .starts_with("ledger")
        {
            run_successfully(path, &format!("ledger init {arguments}")).await;
            assert_refused(path, &format!("ledger init {arguments}"), &["already"]).await;
        }
        let mut command = build_command(path, &format!("node {arguments}"));
        command.env(PARENT_PID_VARIABLE, std::process::id().to_string());
        children.push(
            command
                .stderr(fs::File::create(path.join("node.log")).unwrap())
                .spawn()
                .unwrap(),
        );
    }
    let mut banks = Vec::new();
    for directory in directories {
        let config = directory.read_config().unwrap();
        let admin_url = format!("http://{}", config.node.admin_address);
        wait_until("the process is ready", async || {
            fetch_readiness(&admin_url).await == Some(true)
        })
        .await;
        assert!(!directory.path.join("data").exists());
        if let (NodeId::Agent(id), Some(agent)) = (config.node.node, config.agent) {
            let url = format!("http://{}", agent.http_address);
            banks.push(BankManifest {
                id: id.bank,
                urls: vec![url.clone()],
                url,
                api_token: agent.api_token,
                webhook_secret: agent.webhook_secret,
            });
        }
    }
    let desk = Desk::new(&banks[0]);
    let mut request = build_request("b-1");
    desk.assert_unprocessable("key", &request, "requires consortium-wide")
        .await;
    request["contributors"].take();
    request["application"]["variable_rate_amount_cents"] = serde_json::Value::Null;
    assert_approved(
        &desk.run_check("key", &request).await,
        &desk.fetch_jwks().await,
    );
    for mut child in children {
        child.kill().await.unwrap();
    }
}

fn list_files(directory: &Path) -> Vec<String> {
    let paths = walkdir::WalkDir::new(directory)
        .into_iter()
        .map(|entry| entry.unwrap().into_path());
    paths
        .filter(|path| path.is_file())
        .map(|path| path.display().to_string())
        .collect()
}

#[tokio::test]
async fn directories_from_init_run_after_they_are_moved() {
    let workspace = Workspace::acquire().await;
    let (plan, _port_owner) = write_loopback_plan(&workspace);
    run_successfully(&workspace, "init --plan plan.toml --directory output").await;
    let mut directories = Vec::new();
    for process in &plan.processes {
        let directory = ProcessDirectory::new(&workspace, process.name);
        fs::rename(
            ProcessDirectory::new(&workspace.join("output"), process.name).path,
            &directory.path,
        )
        .unwrap();
        directories.push(directory);
    }
    fs::remove_dir_all(workspace.join("output")).unwrap();
    assert_cluster_works(&directories).await;
}

#[tokio::test]
async fn operators_exchange_no_private_key() {
    let workspace = Workspace::acquire().await;
    let (plan, _port_owner) = write_loopback_plan(&workspace);
    let mut requests = Vec::new();
    for operator in (0..10).map(BankId) {
        run_successfully(
            &workspace,
            &format!("keygen --plan plan.toml --operator {operator} --directory {operator}"),
        )
        .await;
        requests.extend(list_files(&workspace.join(format!("{operator}/requests"))));
    }
    let create = "authority create --directory authority --plan plan.toml";
    assert_refused(
        &workspace,
        &format!("{create} {}", requests[1..].join(" ")),
        &["join request is missing"],
    )
    .await;
    run_successfully(&workspace, &format!("{create} {}", requests.join(" "))).await;

    let exchanged_files = requests
        .into_iter()
        .chain(list_files(&workspace.join("authority/public")));
    let exchanged_text: String = exchanged_files
        .map(|path| fs::read_to_string(path).unwrap())
        .collect();
    assert!(!exchanged_text.contains("PRIVATE KEY"));
    let mut directories = Vec::new();
    for process in &plan.processes {
        let directory = ProcessDirectory::new(
            &workspace.join(process.get_operator().unwrap().to_string()),
            process.name,
        );
        let root_secret = fs::read_to_string(directory.path.join("identity/root-secret")).unwrap();
        assert!(!exchanged_text.contains(&root_secret));
        run_successfully(
            &workspace,
            &format!(
                "install --bundle authority/public {}",
                directory.path.display()
            ),
        )
        .await;
        directories.push(directory);
    }
    assert_cluster_works(&directories).await;
}

#[tokio::test]
async fn an_invalid_plan_is_refused_with_its_cause() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    for (original, replacement, expected_part) in [
        (
            "operator = \"bank-01\"",
            "operator = \"bank-00\"",
            "bank-00 operates two members of group 0",
        ),
        (
            "operator = \"bank-01\"",
            "",
            "worker:0:1: operator is missing",
        ),
        ("worker:0:1", "worker:0:0", "worker:0:0 appears twice"),
        ("worker:0:1", "worker:2:0", "worker:0:1 is missing"),
        ("ledger:0:4", "ledger:0:5", "not a valid process name"),
        ("shard = 0", "shard = 1", "its group has shard 1"),
        (
            "worker.bank-01.example:7010",
            "worker.bank-00.example:7010",
            "have the same address",
        ),
        (
            "worker.bank-01.example:7010",
            "worker.bank-01.example",
            "expected host:port",
        ),
        (
            "agent.positions =",
            "agent.position =",
            "agent.positions is missing",
        ),
        ("fee_cents", "fee", "unknown field `fee`"),
        (
            "borrower_id_schemes",
            "# borrower_id_schemes",
            "a new cluster needs [settings.borrower_id_schemes]",
        ),
        ("b-#{1,18}", "b-[0-9", "a nonempty set of characters"),
    ] {
        fs::write(
            directory.join("plan.toml"),
            EXAMPLE_PLAN.replacen(original, replacement, 1),
        )
        .unwrap();
        assert_refused(
            directory,
            "init --plan plan.toml --directory output",
            &[expected_part],
        )
        .await;
    }
    fs::write(directory.join("plan.toml"), EXAMPLE_PLAN).unwrap();
    run_successfully(directory, "init --plan plan.toml --directory output").await;
    assert_refused(
        directory,
        "init --plan plan.toml --directory output",
        &["already exists"],
    )
    .await;
    assert_refused(directory, "up --directory output", &["not local"]).await;
}

#[tokio::test]
async fn unsafe_revisions_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    fs::write(
        directory.join("plan.toml"),
        EXAMPLE_PLAN.replace("operator = \"bank-01\"", "operator = \"bank-11\""),
    )
    .unwrap();
    run_successfully(
        directory,
        "keygen --plan plan.toml --operator bank-11 --directory other",
    )
    .await;
    fs::write(directory.join("plan.toml"), EXAMPLE_PLAN).unwrap();
    run_successfully(
        directory,
        "keygen --plan plan.toml --process worker:0:0 --directory other",
    )
    .await;
    run_successfully(directory, "init --plan plan.toml --directory cluster").await;
    let directory = &directory.join("cluster");
    let authority = "--directory authority";

    assert_refused(
        directory,
        &format!("authority replace {authority} ../other/requests/worker-0-1.json"),
        &["the operator of worker:0:1"],
    )
    .await;
    assert_refused(
        directory,
        &format!("authority add {authority} ../other/requests/worker-0-0.json"),
        &["already in the topology"],
    )
    .await;
    assert_refused(
        directory,
        "install --bundle authority/public ../other/worker-0-0",
        &["other keys for worker:0:0"],
    )
    .await;
    assert_refused(
        directory,
        &format!("authority drain {authority} 7"),
        &["no group 7"],
    )
    .await;

    fs::create_dir(directory.join("stale")).unwrap();
    for name in ["topology.json", "cluster-record.json"] {
        let [source, target] =
            ["authority/public", "stale"].map(|parent| directory.join(parent).join(name));
        fs::copy(source, target).unwrap();
    }
    run_successfully(directory, &format!("authority drain {authority} 0")).await;
    assert_refused(
        directory,
        &format!("authority drain {authority} 1"),
        &["shard 0 has no group that accepts jobs"],
    )
    .await;
    run_successfully(directory, "install --bundle authority/public bank-00").await;
    assert_refused(
        directory,
        "install --bundle stale bank-00",
        &["installed revision 2"],
    )
    .await;
    let output = run_successfully(directory, &format!("authority resume {authority} 0")).await;
    assert!(output.contains("revision 3"), "{output}");
}

#[tokio::test]
async fn configure_changes_the_scope_and_the_id_format_only_if_the_plan_has_them() {
    let directory = tempfile::tempdir().unwrap();
    let directory = directory.path();
    let cluster = LocalCluster::create(&directory.join("cluster"), &build_small_options()).unwrap();
    let authority = Authority::open(&cluster.get_directory().join("authority")).unwrap();
    let configure = "authority configure --directory cluster/authority --plan plan.toml";
    for (line, expected) in [
        ("fee_cents = 1", (false, false)),
        ("require_consortium_wide = true", (true, false)),
        ("borrower_id_format.pattern = '[0-9]{9}'", (true, true)),
        ("require_consortium_wide = false", (false, true)),
    ] {
        fs::write(directory.join("plan.toml"), format!("[settings]\n{line}")).unwrap();
        run_successfully(directory, configure).await;
        let settings = authority.bundle.read_topology().unwrap().settings;
        let has_format = settings.borrower_id_format.is_some();
        assert_eq!((settings.requires_consortium_wide(), has_format), expected);
    }
}
