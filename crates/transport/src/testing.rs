//! Loopback networks with real TLS, for tests and benchmarks.

use std::{collections::BTreeMap, net::TcpListener, sync::Arc};

use bulwark_types::{ids::NodeId, testing::build_first_record, topology::Topology};
use tokio::sync::watch;

use crate::{
    Identity, Inbox, Network, RecordStore,
    certificates::{Authority, generate_key_and_request},
};

/// A CA, and an identity and a loopback port for every process of a topology.
///
/// Every method panics on failure.
pub struct TestNetwork {
    /// The topology with real endpoints. Send a new one to simulate a reload.
    pub topology: watch::Sender<Arc<Topology>>,
    /// The records, which all processes share.
    pub records: RecordStore,
    /// The CA.
    pub authority: Authority,
    /// Every process's identity.
    pub identities: BTreeMap<NodeId, Identity>,
    /// Kept open so that no other test takes a port. A process that is not running therefore
    /// behaves like a paused one: connections open, and handshakes time out.
    listeners: BTreeMap<NodeId, TcpListener>,
}

impl TestNetwork {
    /// Replaces every endpoint of `topology`, such as that of [`bulwark_sealing::testing::TestCluster`].
    pub fn new(mut topology: Topology) -> Self {
        let authority = Authority::create().expect("a CA can be created");
        let mut identities = BTreeMap::new();
        let mut listeners = BTreeMap::new();
        let nodes: Vec<_> = topology.list_endpoints().map(|(node, _)| node).collect();
        for node in nodes {
            let endpoint = topology.get_endpoint_mut(node).expect("the node is listed");
            let identity = issue_identity(&authority, node);
            let listener = TcpListener::bind("127.0.0.1:0").expect("a loopback port is free");
            listener.set_nonblocking(true).expect("the socket is open");
            endpoint.address = listener
                .local_addr()
                .expect("the socket is bound")
                .to_string();
            endpoint.tls_key_digest = identity.get_key_digest();
            identities.insert(node, identity);
            listeners.insert(node, listener);
        }
        Self {
            records: RecordStore::new(build_first_record(&topology)),
            topology: watch::Sender::new(topology.into()),
            authority,
            identities,
            listeners,
        }
    }

    /// Starts the network of `node`. Drop it and call this again to simulate a restart.
    pub fn start_node(&self, node: NodeId) -> (Network, Inbox) {
        Network::start(
            self.identities[&node].clone(),
            self.topology.subscribe(),
            self.records.clone(),
            self.get_listener(node),
        )
    }

    /// Returns the listener at the address of `node`.
    pub fn get_listener(&self, node: NodeId) -> tokio::net::TcpListener {
        (self.listeners[&node].try_clone())
            .and_then(tokio::net::TcpListener::from_std)
            .expect("a file descriptor is free")
    }
}

/// Returns an identity for `node` with a new key.
pub fn issue_identity(authority: &Authority, node: NodeId) -> Identity {
    let key = generate_key_and_request(node).expect("a key can be generated");
    let certificate = authority
        .sign_request(node, &key.request_pem)
        .expect("the request is valid");
    Identity::from_pem(node, &authority.certificate_pem, &certificate, &key.key_pem)
        .expect("the identity is valid")
}
