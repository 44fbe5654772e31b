//! The ledger client against scripted replicas.
#![allow(clippy::unwrap_used)]

mod support;

use std::time::Duration;

use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, CommittedEntry, LeaderHint, LedgerRequest, LedgerResponse,
};
use bulwark_transport::{
    Channel, LedgerClient, LedgerError, LedgerReply, Responder, testing::TestNetwork,
};
use bulwark_types::{ids::ShardId, record::LogPosition, testing::end_epoch, time::Timestamp, wire};
use support::{TIMEOUT, build_network, parse_node};
use tokio::{
    sync::{mpsc, watch},
    task::JoinHandle,
};

/// The one follower that reaches the leader. It treats a relayed request like any other.
const RELAY_INDEX: u8 = 3;

/// Answers `WatchLeader` from `leader`, and passes other requests to the test.
struct Replica {
    leader: watch::Sender<LeaderHint>,
    requests: mpsc::UnboundedReceiver<Responder>,
    /// The entry that the last waiting `WatchLeader` has named.
    named_entry: watch::Receiver<Option<CommittedEntry>>,
    task: JoinHandle<()>,
}

impl Replica {
    /// Starts replica `index`, which knows replica 0 as the leader of term 1.
    fn start(cluster: &TestNetwork, index: u8) -> Self {
        let (network, mut inbox) = cluster.start_node(parse_node(&format!("ledger:0:{index}")));
        let (leader, leader_receiver) = watch::channel(LeaderHint {
            epoch: 0,
            term: 1,
            replica: 0,
        });
        let (sender, requests) = mpsc::unbounded_channel();
        let (entry_sender, named_entry) = watch::channel(None);
        let task = tokio::spawn(async move {
            let _network = network;
            while let Some(incoming) = inbox.recv().await {
                let request = match wire::decode(&incoming.payload).unwrap() {
                    LedgerRequest::Relay { request, .. } if index == RELAY_INDEX => {
                        wire::decode(&request).unwrap()
                    }
                    LedgerRequest::Relay { .. } => {
                        incoming
                            .responder
                            .respond(wire::encode(&LedgerResponse::OutcomeUnknown));
                        continue;
                    }
                    request => request,
                };
                if let LedgerRequest::GetVoterStatus = request {
                    let response = wire::encode(&LedgerResponse::VoterStatus(true));
                    incoming.responder.respond(response);
                    continue;
                }
                let LedgerRequest::WatchLeader {
                    known_term,
                    seen_entry,
                    ..
                } = request
                else {
                    sender.send(incoming.responder).ok();
                    continue;
                };
                if known_term > 0 {
                    entry_sender.send_replace(seen_entry);
                }
                let mut leader = leader_receiver.clone();
                tokio::spawn(async move {
                    if let Ok(hint) = leader.wait_for(|hint| hint.term > known_term).await {
                        incoming
                            .responder
                            .respond(wire::encode(&LedgerResponse::Leader(Some(*hint))));
                    }
                });
            }
        });
        Self {
            leader,
            requests,
            named_entry,
            task,
        }
    }

    async fn answer_request(&mut self, response: LedgerResponse) {
        self.requests
            .recv()
            .await
            .unwrap()
            .respond(wire::encode(&response));
    }
}

const DONE: LedgerResponse = LedgerResponse::Bank(BankResponse::Done);
const NEW_LEADER: LeaderHint = LeaderHint {
    epoch: 0,
    term: 2,
    replica: 1,
};

fn spawn_request(
    cluster: &TestNetwork,
    timeout: Duration,
) -> JoinHandle<Result<LedgerReply, LedgerError>> {
    let client = LedgerClient::new(cluster.start_node(parse_node("bank:bank-00")).0, ShardId(0));
    tokio::spawn(async move {
        client
            .request(
                LedgerRequest::Bank(Default::default(), BankRequest::GetAccount),
                timeout,
            )
            .await
    })
}

#[tokio::test]
async fn a_request_at_a_silent_leader_moves_to_the_next_leader() {
    let cluster = build_network();
    let [mut old_leader, mut new_leader] = [0, 1].map(|index| Replica::start(&cluster, index));
    let request = spawn_request(&cluster, TIMEOUT);
    let _unanswered = old_leader.requests.recv().await.unwrap();
    new_leader.leader.send_replace(NEW_LEADER);
    new_leader.answer_request(DONE).await;
    assert!(request.await.unwrap().unwrap().had_unknown_outcome);
}

#[tokio::test]
async fn an_unreachable_leader_is_called_through_a_follower_until_it_is_reachable() {
    for name in ["bank:bank-00", "worker:0:0"] {
        check_relay(name).await;
    }
}

async fn check_relay(client_name: &str) {
    let cluster = build_network();
    let listener = cluster.get_listener(parse_node("ledger:0:0"));
    let refusals = tokio::spawn(async move { while listener.accept().await.is_ok() {} });
    let [_cut_follower, mut relay] = [1, RELAY_INDEX].map(|index| Replica::start(&cluster, index));
    let (network, _inbox) = cluster.start_node(parse_node(client_name));
    let client = LedgerClient::new(network, ShardId(0));
    let send_request = || client.request_as_bank(BankRequest::GetAccount, TIMEOUT);
    let answer = tokio::time::timeout(TIMEOUT, relay.answer_request(DONE));
    let (reply, _) = tokio::join!(send_request(), answer);
    assert!(!reply.unwrap().had_unknown_outcome);

    refusals.abort();
    let mut leader = Replica::start(&cluster, 0);
    let request_through_relay = async {
        loop {
            let (reply, ()) = tokio::join!(send_request(), relay.answer_request(DONE));
            reply.unwrap();
        }
    };
    tokio::select! {
        () = request_through_relay => {}
        result = tokio::time::timeout(TIMEOUT, leader.requests.recv()) => drop(result.unwrap()),
    }
}

#[tokio::test]
async fn a_redirect_leaves_the_outcome_known() {
    let cluster = build_network();
    let [mut old_leader, mut new_leader] = [0, 1].map(|index| Replica::start(&cluster, index));
    let request = spawn_request(&cluster, TIMEOUT);
    old_leader
        .answer_request(LedgerResponse::NotLeader(Some(NEW_LEADER)))
        .await;
    new_leader.answer_request(DONE).await;
    assert!(!request.await.unwrap().unwrap().had_unknown_outcome);
}

#[tokio::test]
async fn a_redirect_after_the_move_to_the_next_leader_leaves_the_outcome_known() {
    for (old_response, is_unknown) in [
        (LedgerResponse::NotLeader(None), false),
        (LedgerResponse::OutcomeUnknown, true),
    ] {
        let cluster = build_network();
        let [mut old_leader, mut new_leader] = [0, 1].map(|index| Replica::start(&cluster, index));
        let (network, _inbox) = cluster.start_node(parse_node("bank:bank-00"));
        let client = LedgerClient::new(network.clone(), ShardId(0));
        let answer_calls = async {
            let old_call = old_leader.requests.recv().await.unwrap();
            new_leader.leader.send_replace(NEW_LEADER);
            let new_call = new_leader.requests.recv().await.unwrap();
            old_call.respond(wire::encode(&old_response));
            // The response to a later call on the same connection shows that this one has arrived.
            let request = wire::encode(&LedgerRequest::GetVoterStatus);
            let probe = network.call(parse_node("ledger:0:0"), Channel::Ledger, request, TIMEOUT);
            probe.await.unwrap();
            new_call.respond(wire::encode(&DONE));
        };
        let request = client.request_as_bank(BankRequest::GetAccount, TIMEOUT);
        let (reply, ()) = tokio::join!(request, answer_calls);
        assert_eq!(reply.unwrap().had_unknown_outcome, is_unknown);
    }
}

#[tokio::test]
async fn an_unknown_outcome_is_repeated_and_reported() {
    let cluster = build_network();
    let mut leader = Replica::start(&cluster, 0);
    let request = spawn_request(&cluster, TIMEOUT);
    leader.answer_request(LedgerResponse::OutcomeUnknown).await;
    leader.answer_request(DONE).await;
    assert!(request.await.unwrap().unwrap().had_unknown_outcome);
}

#[tokio::test]
async fn a_request_without_any_replica_had_no_effect() {
    let cluster = build_network();
    let error = spawn_request(&cluster, Duration::from_millis(50))
        .await
        .unwrap()
        .unwrap_err();
    assert!(!error.had_unknown_outcome);
}

#[tokio::test]
async fn the_newest_seen_entry_of_each_epoch_is_kept() {
    let cluster = build_network();
    let (network, _inbox) = cluster.start_node(parse_node("bank:bank-00"));
    let client = LedgerClient::new(network, ShardId(0));
    let build_entry = |(epoch, index)| CommittedEntry {
        position: LogPosition {
            epoch,
            term: 1,
            index,
        },
        time: Timestamp(index),
    };
    for entry in [(2, 5), (0, 8), (2, 7), (0, 9), (2, 6)].map(build_entry) {
        client.record_seen_entry(entry);
    }
    assert_eq!(
        *client.watch_seen_entries().borrow(),
        [(0, 9), (2, 7)].map(build_entry)
    );
}

#[tokio::test]
async fn no_answer_of_an_ended_epoch_is_returned() {
    let cluster = build_network();
    let [mut old_leader, mut new_leader] = [0, 1].map(|index| Replica::start(&cluster, index));
    let (network, _inbox) = cluster.start_node(parse_node("bank:bank-00"));
    let (client, records) = (
        LedgerClient::new(network.clone(), ShardId(0)),
        network.get_records(),
    );
    let end_during_request = async {
        let responder = old_leader.requests.recv().await.unwrap();
        (records.install_record(end_epoch(&records.get_record(), ShardId(0)))).unwrap();
        responder.respond(wire::encode(&DONE));
    };
    let request = client.request_as_bank(BankRequest::GetAccount, Duration::from_secs(2));
    let (reply, ()) = tokio::join!(request, end_during_request);
    assert!(reply.unwrap_err().had_unknown_outcome);
    assert!(old_leader.requests.is_empty());

    new_leader.leader.send_replace(LeaderHint {
        epoch: 1,
        ..NEW_LEADER
    });
    let request = client.request_as_bank(BankRequest::GetAccount, TIMEOUT);
    assert!(
        tokio::join!(request, new_leader.answer_request(DONE))
            .0
            .is_ok()
    );
}

#[tokio::test]
async fn the_failure_of_a_replica_makes_the_client_name_its_newest_entry_to_the_others() {
    let cluster = build_network();
    let mut replicas = [0, 1, 2, 3, 4].map(|index| Replica::start(&cluster, index));
    let (network, _inbox) = cluster.start_node(parse_node("worker:0:0"));
    let client = LedgerClient::new(network, ShardId(0));
    for replica in &mut replicas {
        replica.named_entry.changed().await.unwrap();
    }
    let position = LogPosition {
        epoch: 0,
        term: 1,
        index: 5,
    };
    let entry = CommittedEntry {
        position,
        time: Timestamp(5),
    };
    client.record_seen_entry(entry);
    replicas[0].task.abort();
    // An unanswered poll is otherwise repeated after 12 s.
    let renewal = replicas[1]
        .named_entry
        .wait_for(|named| *named == Some(entry));
    assert!(
        tokio::time::timeout(Duration::from_secs(10), renewal)
            .await
            .is_ok()
    );
}
