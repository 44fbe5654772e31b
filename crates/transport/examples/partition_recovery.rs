//! Measures how soon calls succeed again after a partition. It takes the loopback interface down,
//! so it refuses to run unless it has a network namespace of its own:
//!
//! `unshare -rn target/debug/examples/partition_recovery`

use std::{process::Command, time::Duration};

use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{Channel, testing::TestNetwork};
use bytes::Bytes;
use tokio::time::{Instant, sleep};

const CALL_TIMEOUT: Duration = Duration::from_millis(20);

fn run_command(line: &str) -> String {
    let mut words = line.split(' ');
    let output = Command::new(words.next().expect("a program"))
        .args(words)
        .output()
        .expect("iproute2 is installed");
    assert!(
        output.status.success(),
        "{line}: {}",
        String::from_utf8_lossy(&output.stderr)
    );
    String::from_utf8_lossy(&output.stdout).into_owned()
}

#[tokio::main(flavor = "current_thread")]
async fn main() {
    assert!(
        run_command("ip link show up").is_empty(),
        "run this in a new network namespace, with unshare -rn"
    );
    run_command("ip link set lo up");
    let cluster = TestNetwork::new(TestCluster::new(5, 1, &mut rand::rng()).topology);
    let [client, server] =
        ["bank:bank-00", "bank:bank-01"].map(|name| name.parse().expect("a process name"));
    let ((network, _), (_server, mut inbox)) =
        (cluster.start_node(client), cluster.start_node(server));
    tokio::spawn(async move {
        while let Some(incoming) = inbox.recv().await {
            incoming.responder.respond(incoming.payload);
        }
    });
    let call_until_success = async || {
        while network
            .call(server, Channel::Agent, Bytes::new(), CALL_TIMEOUT)
            .await
            .is_err()
        {
            sleep(Duration::from_millis(1)).await;
        }
    };
    for partition_ms in [100, 300, 700, 1000, 1500, 2000, 4000, 7000, 15_000] {
        call_until_success().await;
        run_command("ip link set lo down");
        let _ =
            tokio::time::timeout(Duration::from_millis(partition_ms), call_until_success()).await;
        run_command("ip link set lo up");
        let healed_at = Instant::now();
        call_until_success().await;
        println!(
            "partition of {partition_ms} ms: recovered after {:.0?}",
            healed_at.elapsed()
        );
    }
}
