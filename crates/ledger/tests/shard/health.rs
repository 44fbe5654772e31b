//! A leader whose log commits, but which cannot serve its clients.

use std::{sync::atomic::Ordering, time::Duration};

use bulwark_consensus::{ReplicaIndex, Role};
use bulwark_messages::ledger_api::{BankRequest, LedgerRequest, LedgerResponse};
use bulwark_types::ids::{BankId, GroupId, NodeId, WorkerId};

use crate::support::{
    REPLICA_INDEXES, Shard,
    client::{BANK, Client},
    wait_until,
};

/// Three times the 5 s for which a leader tolerates a cut of some clients.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(15);

/// Connects the first `client_count` of one worker and two agents to replica `index`.
fn set_client_count(shard: &Shard, index: ReplicaIndex, client_count: usize) {
    let clients = ["worker:0:0", "bank:bank-00", "bank:bank-01"]
        .map(|name| name.parse::<NodeId>().expect("a process name"));
    (shard.get_replica(index)).record_clients(clients.into_iter().take(client_count));
}

async fn wait_for_leader(shard: &Shard, is_expected: impl Fn(u8) -> bool) -> ReplicaIndex {
    let is_leader = |index| shard.get_replica(index).watch_status().borrow().role == Role::Leader;
    wait_until(async || {
        REPLICA_INDEXES
            .into_iter()
            .find(|&index| is_leader(index) && is_expected(index))
    })
    .await
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leadership_moves_to_the_replica_that_agents_and_workers_reach() {
    let shard = Shard::create().await;
    let (group, member) = (GroupId(0), 0);
    let clients = [
        NodeId::Agent(BankId(0).into()),
        NodeId::Worker(WorkerId { group, member }),
    ];
    for remaining_clients in [&clients[..0], &clients[..1], &clients[1..]] {
        let expected = (wait_for_leader(&shard, |_| true).await + 1) % REPLICA_INDEXES.end;
        for index in REPLICA_INDEXES {
            (shard.get_replica(index)).record_clients(remaining_clients.iter().copied());
        }
        (shard.get_replica(expected)).record_clients(clients.into_iter());
        wait_for_leader(&shard, |index| index == expected).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leadership_moves_to_a_replica_that_every_client_reaches() {
    let shard = Shard::create().await;
    let first_leader = wait_for_leader(&shard, |_| true).await;
    let expected = (first_leader + 1) % REPLICA_INDEXES.end;
    set_client_count(&shard, first_leader, 2);
    // The second round elects `first_leader` again while its cut lasts.
    for round in 0..2 {
        set_client_count(&shard, expected, 0);
        wait_for_leader(&shard, |index| index == first_leader).await;
        set_client_count(&shard, expected, 3);
        let handover = wait_for_leader(&shard, |index| index == expected);
        let result = tokio::time::timeout(HANDOVER_TIMEOUT, handover).await;
        assert!(result.is_ok(), "no handover in round {round}");
    }
}

/// The only follower that the client reaches cannot connect to the leader either, and so cannot relay.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leadership_moves_after_every_new_cut_of_one_client() {
    let shard = Shard::create().await;
    let first_leader = wait_for_leader(&shard, |_| true).await;
    let expected = (first_leader + 1) % REPLICA_INDEXES.end;
    for round in 0..10 {
        shard.blocked_link.write().take();
        set_client_count(&shard, expected, 0);
        set_client_count(&shard, first_leader, 3);
        wait_for_leader(&shard, |index| index == first_leader).await;
        shard.blocked_link.write().replace((expected, first_leader));
        set_client_count(&shard, expected, 3);
        set_client_count(&shard, first_leader, 2);
        let handover = wait_for_leader(&shard, |index| index == expected);
        let result = tokio::time::timeout(HANDOVER_TIMEOUT, handover).await;
        assert!(
            result.is_ok(),
            "a leader that one of two agents cannot reach still leads in round {round}"
        );
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn leader_with_a_stalled_read_hands_over_and_is_not_ready() {
    let shard = Shard::create().await;
    let stalled = wait_for_leader(&shard, |_| true).await;
    let expected = (stalled + 1) % REPLICA_INDEXES.end;
    for (index, is_stalled) in REPLICA_INDEXES.zip(&shard.store_stalls) {
        is_stalled.store(index != expected, Ordering::Relaxed);
    }
    wait_for_leader(&shard, |index| index == expected).await;
    let wait_for_cause = async |cause| {
        wait_until(async || {
            (shard.get_replica(stalled).find_unready_cause() == cause).then_some(())
        })
        .await
    };
    wait_for_cause(Some("terminal store: a read has stalled")).await;
    shard.store_stalls[usize::from(stalled)].store(false, Ordering::Relaxed);
    wait_for_cause(None).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_lease_expires_although_every_commit_is_slow() {
    let client = Client::create().await;
    client.submit_job(0, 60_000).await;
    wait_until(async || {
        client.send_report(Vec::new()).await;
        client.list_leases().await.pop()
    })
    .await;
    let delay_writes = async {
        for _ in 0..80 {
            let _stall = client.shard.write_lock.write().await;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    tokio::select! {
        () = delay_writes => panic!("the lease is live 40 s after its last renewal"),
        () = wait_until(async || { let leases = client.list_leases().await; (leases[0].lease.header.rows[0].attempt > 0 || client.get_directory().await.groups[0].leased_count == 0).then_some(()) }) => {}
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_group_stays_available_while_its_report_waits_for_the_disks() {
    let client = Client::create().await;
    // A bank's first request can wait for the commit of the cluster record, which a stall would block.
    client.get_directory().await;
    // The retries allow for a busy machine, on which the first offer can expire before the second report.
    for _ in 0..5 {
        client.send_report(Vec::new()).await;
        let stall = client.shard.write_lock.write().await;
        let read_directory = async {
            tokio::time::sleep(Duration::from_millis(600)).await;
            let directory = client.get_directory().await;
            drop(stall);
            directory
        };
        let ((), directory) = tokio::join!(client.send_report(Vec::new()), read_directory);
        if directory.groups[0].is_available {
            return;
        }
    }
    panic!("an offer of 500 ms expires although the leader has the next one");
}

/// The runtime has one thread, so blocking it pauses every replica. The retries allow for elections.
#[tokio::test]
async fn a_pause_of_the_leader_does_not_fail_a_waiting_heartbeat() {
    let client = Client::create().await;
    let heartbeat = BankRequest::Heartbeat(Default::default());
    for _ in 0..5 {
        client.call_as_bank(BANK, heartbeat.clone()).await;
        let leader = (client.shard).get_replica(wait_for_leader(&client.shard, |_| true).await);
        let request = LedgerRequest::Bank(Default::default(), heartbeat.clone());
        let pause = async { std::thread::sleep(Duration::from_millis(300)) };
        let (response, ()) = tokio::join!(
            leader.handle_request(NodeId::Agent(BANK.into()), request),
            pause
        );
        if matches!(response, LedgerResponse::Bank(_)) {
            return;
        }
    }
    panic!("every heartbeat failed");
}
