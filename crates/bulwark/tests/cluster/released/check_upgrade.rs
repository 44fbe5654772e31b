//! `bulwark check-upgrade` on released process directories. `upgrade.rs` runs it beside their processes.

use std::{fs, path::Path, process::Command};

use bulwark_types::{ids::compute_sha256, keys::RootSecret};

use super::{RELEASES, extract_with_record};
use crate::support::{Workspace, build_small_options, run_command, run_successfully};

/// The certificates of a fixture have expired, unlike those of a running cluster.
async fn extract_with_valid_certificates(release: &str) -> Workspace {
    let (workspace, _) = extract_with_record(release).await;
    for process in bulwark_deploy::LocalCluster::open(&workspace.join("cluster"))
        .unwrap()
        .get_manifest()
        .processes
    {
        if !release.starts_with("28eb9ef9") {
            fs::remove_file(process.config_file.with_file_name("cluster-record.json")).unwrap();
        }
    }
    workspace
}

/// Returns the names, times, modes and contents of all files.
fn archive_cluster(workspace: &Path) -> Vec<u8> {
    let mut tar = Command::new("tar");
    let output = tar
        .args(["--sort=name", "--sparse", "-c", "cluster"])
        .current_dir(workspace)
        .output()
        .unwrap();
    assert!(output.status.success());
    output.stdout
}

async fn assert_not_ready(workspace: &Path, process: &str, options: &str, expected_text: &str) {
    let arguments = format!("check-upgrade --config cluster/{process}/node.toml {options}");
    let output = run_command(workspace, &arguments).await;
    let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(
        !output.status.success() && text.contains(expected_text),
        "{text}"
    );
}

#[tokio::test]
async fn released_processes_are_ready_and_stay_unchanged() {
    for release in RELEASES
        .into_iter()
        .chain(["1ae7cd0/formatted", "28eb9ef9/held"])
    {
        let workspace = extract_with_valid_certificates(release).await;
        let archive = archive_cluster(&workspace);
        for process in ["bank-00", "bank-01", "worker-0-0", "ledger-0-0"] {
            // Only from 1ae7cd0 on does `up` mark its books as those of a trial.
            if process.starts_with("bank") && RELEASES[..3].contains(&release) {
                assert_not_ready(&workspace, process, "", "not ready for the upgrade: book\n")
                    .await;
                continue;
            }
            let arguments = format!("check-upgrade --config cluster/{process}/node.toml");
            let output = run_successfully(&workspace, &arguments).await;
            assert!(output.contains("is ready for the upgrade"), "{output}");
        }
        assert!(
            archive_cluster(&workspace) == archive,
            "{release} has changed"
        );
    }
}

#[tokio::test]
async fn each_obstacle_is_named() {
    let workspace = extract_with_valid_certificates("1ae7cd0").await;
    let edit_file = |name: &str, edit: fn(&mut Vec<u8>)| {
        let path = workspace.join("cluster").join(name);
        let mut bytes = fs::read(&path).unwrap();
        edit(&mut bytes);
        fs::write(path, bytes).unwrap();
    };
    fs::write(workspace.join("next.csv"), "borrower_id\nb-1\n").unwrap();
    assert_not_ready(&workspace, "bank-01", "--book next.csv", "FAILED: book").await;
    let plan = "[settings]\nborrower_id_format = { pattern = \"[0-9]+-[0-9]+\" }\n";
    fs::write(workspace.join("next.toml"), plan).unwrap();
    assert_not_ready(
        &workspace,
        "bank-01",
        "--plan next.toml",
        "borrower_id_schemes",
    )
    .await;
    assert_not_ready(
        &workspace,
        "bank-01",
        "--data-directory absent",
        "no directory",
    )
    .await;

    // The last start had another first line.
    let text = fs::read_to_string(workspace.join("cluster/bank-00/identity/root-secret")).unwrap();
    let keys = [
        [1; 32],
        text.parse::<RootSecret>()
            .unwrap()
            .list_verifying_keys()
            .last()
            .unwrap()
            .0,
    ]
    .concat();
    let content = [&keys[..], &compute_sha256(&keys).0].concat();
    fs::write(
        workspace.join("cluster/bank-00/data/root-secret-keys.v1"),
        content,
    )
    .unwrap();
    assert_not_ready(&workspace, "bank-00", "", "an earlier line of root-secret").await;
    edit_file("bank-01/node.toml", |bytes| {
        bytes.extend(b"unknown_setting = 1\n")
    });
    assert_not_ready(&workspace, "bank-01", "", "FAILED: [agent] table").await;
    let options = "--data-directory cluster/worker-0-1/data";
    assert_not_ready(&workspace, "worker-0-0", options, "belongs to worker:0:1").await;
    fs::write(
        workspace.join("cluster/ledger-0-1/data/raft/restored.v1"),
        "",
    )
    .unwrap();
    assert_not_ready(&workspace, "ledger-0-1", "", "a restore is unfinished").await;
    edit_file("ledger-0-0/data/raft/snapshot.v1", |bytes| bytes[100] ^= 1);
    assert_not_ready(&workspace, "ledger-0-0", "", "FAILED: log and snapshot").await;
}

#[tokio::test]
async fn processes_are_ready_after_every_change_of_the_shards() {
    for name in ["grown", "shrunk", "recovered"] {
        let (workspace, _) = extract_with_record(&format!("28eb9ef9/{name}")).await;
        let cluster = bulwark_deploy::LocalCluster::open(&workspace.join("cluster")).unwrap();
        for process in cluster.get_manifest().processes {
            let arguments = format!("check-upgrade --config {}", process.config_file.display());
            let output = run_successfully(&workspace, &arguments).await;
            assert!(!output.contains("firewalls"), "{output}");
        }
    }
}

#[tokio::test]
async fn each_obstacle_of_a_cluster_with_a_record_is_named() {
    let workspace = extract_with_valid_certificates("28eb9ef9").await;
    let consent = "ledger consent --config cluster/ledger-0-0/node.toml --backup backup --output consent.json --accept-data-loss";
    run_successfully(&workspace, consent).await;
    assert_not_ready(&workspace, "ledger-0-0", "", "finish the recovery").await;

    let pin = format!(
        "authority pin-root-secret bank-00 {} --directory cluster/authority",
        "11".repeat(32)
    );
    run_successfully(&workspace, &pin).await;
    run_successfully(
        &workspace,
        "install --bundle cluster/authority/public cluster/bank-00",
    )
    .await;
    assert_not_ready(&workspace, "bank-00", "", "an earlier line of root-secret").await;

    let _other =
        bulwark_deploy::LocalCluster::create(&workspace.join("other"), &build_small_options())
            .unwrap();
    fs::copy(
        workspace.join("other/bank-01/cluster-record.json"),
        workspace.join("cluster/bank-01/data/cluster-record.json"),
    )
    .unwrap();
    assert_not_ready(&workspace, "bank-01", "", "another cluster").await;
}
