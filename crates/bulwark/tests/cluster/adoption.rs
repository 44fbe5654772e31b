//! A cluster of 1ae7cd0 gets its first record from copies of its shards' logs.

use std::process::Command;

use bulwark_deploy::{Launcher, LocalCluster};

use crate::{
    membership::revise_topology,
    revisions::wait_for_missing_banks,
    support::{
        BINARY, TIMEOUT, Workspace, assert_refused, connect_desk, parse_node, run_successfully,
        wait_for_fault,
    },
};

/// Its shard 0 forwards keys to shard 1, and its backup of shard 0 precedes that.
const GROWN_CLUSTER: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../../tests/released/1ae7cd0/grown/cluster.tar.gz"
);

#[tokio::test]
async fn shard_waits_until_the_adoption_of_an_outdated_copy_is_repeated() {
    let workspace = Workspace::acquire().await;
    for [program, arguments @ ..] in [
        ["tar", "--touch", "-xzf", GROWN_CLUSTER],
        ["cp", "-a", "cluster/ledger-0-0/data", "copy-0"],
        ["cp", "-a", "cluster/ledger-1-0/data", "copy-1"],
    ] {
        let status = (Command::new(program)
            .args(arguments)
            .current_dir(&*workspace))
        .status();
        assert!(status.unwrap().success());
    }
    let (directory, adopt) = (
        workspace.join("cluster"),
        "authority adopt --directory authority",
    );
    for (arguments, expected) in [
        (
            "install --bundle authority/public bank-00",
            "authority adopt",
        ),
        ("authority renew --directory authority", "authority adopt"),
        (&format!("{adopt} 0=../copy-0"), "backup of shard 1"),
        (&format!("{adopt} 0=../copy-1"), "shard 0"),
    ] {
        assert_refused(&directory, arguments, &[expected]).await;
    }

    run_successfully(&directory, &format!("{adopt} 0=../backup")).await;
    let cluster = LocalCluster::open(&directory).unwrap();
    let repeat_adoption = async {
        let replica = cluster.get_process(parse_node("ledger:0:0")).unwrap();
        wait_for_fault(&replica.admin_url, "lacks a forwarding rule").await;
        revise_topology(&cluster, "adopt 0=../copy-0 1=../copy-1").await;
    };
    let (result, ()) = tokio::join!(
        cluster.start(Launcher::new(BINARY), TIMEOUT),
        repeat_adoption
    );
    result.unwrap();
    wait_for_missing_banks(&connect_desk(&cluster), &[]).await;
}
