//! A follower carries the requests of a client that does not reach the leader.

use std::sync::Arc;

use bulwark_consensus::{ReplicaIndex, Role};
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, GroupRequest, LedgerRequest, LedgerResponse,
};
use bulwark_types::{ids::BankId, wire};
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};

use crate::support::{REPLICA_INDEXES, Shard, wait_until};

const AGENT: &str = "bank:bank-00";

fn build_relay(leader: ReplicaIndex, request: &LedgerRequest) -> LedgerRequest {
    LedgerRequest::Relay {
        leader,
        request: wire::encode(request),
        timeout_ms: 60_000,
    }
}

/// No term is newer, so the poll lasts for `wait_ms`.
fn build_long_poll(wait_ms: u32) -> LedgerRequest {
    LedgerRequest::WatchLeader {
        seen_entry: None,
        known_term: u64::MAX,
        wait_ms,
    }
}

async fn send_request(
    shard: &Shard,
    index: ReplicaIndex,
    caller: &str,
    request: LedgerRequest,
) -> LedgerResponse {
    let caller = caller.parse().expect("a process name");
    (shard.get_replica(index).handle_request(caller, request)).await
}

/// Installs a revision that revokes the TLS key of [`AGENT`].
fn replace_agent_key(shard: &Shard) {
    let mut view = shard.view.write();
    let topology = Arc::make_mut(&mut view.topology);
    topology.revision += 1;
    let entry = topology.banks.get_mut(&BankId(0)).expect("a member");
    entry.endpoint.tls_key_digest.0[..8].copy_from_slice(&topology.revision.to_be_bytes());
}

/// Repeats `check` with the leader and a follower until it holds, since an election can interrupt it.
async fn wait_until_true(shard: &Shard, check: impl AsyncFn(ReplicaIndex, ReplicaIndex) -> bool) {
    let is_leader =
        |&index: &u8| shard.get_replica(index).watch_status().borrow().role == Role::Leader;
    wait_until(async || {
        let leader = REPLICA_INDEXES.into_iter().find(is_leader)?;
        (check(leader, (leader + 1) % REPLICA_INDEXES.end).await).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn follower_relays_a_clients_request_unless_it_accepts_a_revoked_key() {
    let mut shard = Shard::create().await;
    let request = LedgerRequest::Bank(Default::default(), BankRequest::GetAccount);
    wait_until_true(&shard, async |leader, follower| {
        let response = send_request(&shard, follower, AGENT, build_relay(leader, &request)).await;
        matches!(response, LedgerResponse::Bank(BankResponse::Account(_)))
    })
    .await;
    wait_until_true(&shard, async |leader, follower| {
        let relay = build_relay(leader, &LedgerRequest::Group(GroupRequest::GetGroup));
        let response = send_request(&shard, follower, "worker:0:0", relay).await;
        matches!(response, LedgerResponse::Group(_))
    })
    .await;
    wait_until_true(&shard, async |leader, follower| {
        let relay = build_relay(leader, &request);
        for (caller, request) in [
            ("ledger:1:0", relay.clone()),
            ("worker:0:0", relay.clone()),
            (AGENT, build_relay(follower, &request)),
            (AGENT, build_relay(leader, &relay)),
            (AGENT, build_relay(u8::MAX, &request)),
        ] {
            match send_request(&shard, follower, caller, request).await {
                LedgerResponse::Rejected(_) => {}
                LedgerResponse::NotLeader(_) => return false,
                response => panic!("expected a rejection, got {response:?}"),
            }
        }
        true
    })
    .await;

    let outdated_view = shard.view.read().clone();
    replace_agent_key(&shard);
    shard.view = Arc::new(outdated_view.into());
    shard.stop_replica(0).await.expect("no failure");
    shard.start_replica(0).await;
    let probe = build_relay(1, &LedgerRequest::GetVoterStatus);
    let response = send_request(&shard, 0, AGENT, probe.clone()).await;
    assert!(
        matches!(response, LedgerResponse::NotLeader(None)),
        "{response:?}"
    );
    let response = send_request(&shard, 0, "bank:bank-01", probe).await;
    assert!(
        matches!(response, LedgerResponse::VoterStatus(_)),
        "{response:?}"
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn relayed_poll_gets_no_result_after_a_revocation() {
    let shard = Shard::create().await;
    wait_until_true(&shard, async |leader, follower| {
        let install_revision = async {
            // The poll reaches the leader before this later request does.
            let probe = build_relay(leader, &LedgerRequest::GetVoterStatus);
            send_request(&shard, follower, AGENT, probe).await;
            replace_agent_key(&shard);
        };
        let poll = build_relay(leader, &build_long_poll(300));
        let (response, ()) =
            tokio::join!(biased; send_request(&shard, follower, AGENT, poll), install_revision);
        matches!(response, LedgerResponse::OutcomeUnknown)
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_client_fills_no_link_between_replicas() {
    let shard = Shard::create().await;
    let send_probe = async |index, caller, recipient| {
        let probe = build_relay(recipient, &LedgerRequest::GetVoterStatus);
        let response = send_request(&shard, index, caller, probe).await;
        matches!(response, LedgerResponse::VoterStatus(_))
    };
    wait_until_true(&shard, async |leader, follower| {
        let poll = build_relay(leader, &build_long_poll(60_000));
        let mut polls = FuturesUnordered::from_iter(
            (0..2048).map(|_| send_request(&shard, follower, AGENT, poll.clone())),
        );
        let is_limited = tokio::task::unconstrained(polls.next())
            .now_or_never()
            .is_none()
            && !send_probe(follower, AGENT, leader).await
            && send_probe(follower, "bank:bank-01", leader).await;
        drop(polls);
        is_limited
            && send_probe(follower, AGENT, leader).await
            && !send_probe(leader, AGENT, follower).await
    })
    .await;
}
