//! Open bugs. Each test asserts the promised behaviour, and is expected to fail at that assertion.

use std::time::Duration;

use bulwark_consensus::Role;
use bulwark_protocol::ids::NodeId;

use crate::support::{REPLICA_INDEXES, Shard, wait_until};

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "HANG8: a leader that one of two agents cannot reach still leads")]
async fn leadership_moves_to_a_replica_that_every_client_reaches() {
    let shard = Shard::create().await;
    let clients = ["worker:0:0", "bank:bank-00", "bank:bank-01"]
        .map(|name| name.parse::<NodeId>().expect("a process name"));
    let get_role = |index| shard.get_replica(index).watch_status().borrow().role;
    let find_leader = || {
        REPLICA_INDEXES
            .into_iter()
            .find(|&index| get_role(index) == Role::Leader)
    };
    // On a busy machine, leadership can also move by chance.
    for _ in 0..10 {
        let leader = wait_until(async || find_leader()).await;
        for index in REPLICA_INDEXES {
            let client_count = clients.len() - usize::from(index == leader);
            (shard.get_replica(index)).record_clients(clients.into_iter().take(client_count));
        }
        let handover = wait_until(async || find_leader().filter(|&index| index != leader));
        assert!(
            (tokio::time::timeout(Duration::from_secs(3), handover).await).is_ok(),
            "HANG8: a leader that one of two agents cannot reach still leads"
        );
    }
}
