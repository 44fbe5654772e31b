//! The server against clients that skip the checks of [`crate::Network`].

use bulwark_sealing::testing::TestCluster;
use bulwark_types::ids::{GroupId, NodeId, ShardId};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use tokio::io::AsyncReadExt;

use crate::{Channel, dialer::Dialer, testing::TestNetwork, tls::ConnectionId};

fn parse_node(name: &str) -> NodeId {
    name.parse().unwrap()
}

#[tokio::test]
async fn each_role_is_refused_on_every_other_roles_channel() {
    let mut topology = TestCluster::new(5, 3, &mut ChaCha8Rng::seed_from_u64(1)).topology;
    topology
        .shards
        .insert(ShardId(1), topology.shards[&ShardId(0)].clone());
    topology.groups.get_mut(&GroupId(2)).unwrap().shard = ShardId(1);
    let cluster = TestNetwork::new(topology);
    let topology = cluster.topology.borrow().clone();
    let mut accepted = Vec::new();
    for server in ["bank:bank-00", "ledger:0:0", "worker:0:0"].map(parse_node) {
        let _server = cluster.start_node(server);
        for client in [
            "bank:bank-01",
            "ledger:0:1",
            "ledger:1:1",
            "worker:0:1",
            "worker:1:1",
            "worker:2:1",
        ]
        .map(parse_node)
        {
            for channel in Channel::ALL {
                match cluster.identities[&client]
                    .connect(
                        &Dialer::default(),
                        &topology,
                        server,
                        channel,
                        ConnectionId::create_primary(),
                    )
                    .await
                {
                    Ok(_) => accepted.push(format!("{client} {} {server}", channel.get_name())),
                    Err(error) => assert_eq!(error.kind(), std::io::ErrorKind::PermissionDenied),
                }
            }
        }
    }
    let expected = [
        "bank:bank-01 agent bank:bank-00",
        "ledger:0:1 batch bank:bank-00",
        "ledger:1:1 batch bank:bank-00",
        "bank:bank-01 ledger ledger:0:0",
        "ledger:0:1 raft ledger:0:0",
        "ledger:0:1 ledger ledger:0:0",
        "ledger:0:1 inputs ledger:0:0",
        "ledger:1:1 ledger ledger:0:0",
        "worker:0:1 ledger ledger:0:0",
        "worker:1:1 ledger ledger:0:0",
        "bank:bank-01 batch worker:0:0",
        "ledger:0:1 batch worker:0:0",
        "worker:0:1 worker worker:0:0",
        "worker:0:1 worker_rounds worker:0:0",
        "worker:0:1 worker_bulk worker:0:0",
        "worker:1:1 worker worker:0:0",
        "worker:1:1 worker_bulk worker:0:0",
    ];
    assert_eq!(accepted, expected);
}

#[tokio::test]
async fn an_invalid_frame_header_closes_the_connection() {
    let cluster =
        TestNetwork::new(TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology);
    let topology = cluster.topology.borrow().clone();
    let server = parse_node("bank:bank-00");
    let (_server, mut inbox) = cluster.start_node(server);
    let oversized_length = Channel::Agent.get_max_request_length() as u32 + 1;
    for (length, kind) in [(oversized_length, 0), (u32::MAX, 1), (0, 2), (0, 200)] {
        let identity = &cluster.identities[&parse_node("bank:bank-01")];
        let (mut stream, _) = identity
            .connect(
                &Dialer::default(),
                &topology,
                server,
                Channel::Agent,
                ConnectionId::create_primary(),
            )
            .await
            .unwrap();
        stream
            .writer
            .write_all(&[&length.to_le_bytes()[..], &[kind, 0, 0, 0, 0]].concat())
            .await
            .unwrap();
        assert!(stream.reader.read_u8().await.is_err());
        assert!(inbox.try_recv().is_none());
    }
}
