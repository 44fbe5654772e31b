//! The handle through which a process reaches its peers.

use std::{
    collections::HashMap,
    sync::{
        Arc, Weak,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bulwark_types::{
    ids::{NodeId, ReplicaId},
    topology::Topology,
    wire::{self, MIN_WIRE_VERSION},
};
use bytes::Bytes;
use parking_lot::RwLock;
use tokio::{net::TcpListener, runtime::Handle, sync::watch, task::AbortHandle, time::Instant};

use crate::{
    CallError, Channel, Identity, Inbox, RecordStore, SendError,
    dialer::Dialer,
    frame::{Frame, FrameKind},
    inbound::Server,
    link::{Call, Link},
    liveness::MAX_WATCHED_IDLE_DURATION,
    outbound::run_link,
    tcp_state::TcpState,
};

const RECORD_EXCHANGE_TIMEOUT: Duration = Duration::from_secs(1);
/// The links of [`Channel::Batch`] open at random times within this duration for each group of the
/// topology. So an agent spends about an eighth of a core on handshakes, and a worker gets few at once.
const BATCH_OPEN_DURATION_PER_GROUP: Duration = Duration::from_millis(25);

/// One process's connections. Dropping the last clone closes them and the listener.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

/// A link and the task that serves it.
type LinkEntry = (Arc<Link>, AbortHandle);

struct Shared {
    server: Arc<Server>,
    records: RecordStore,
    runtime: Handle,
    links: RwLock<HashMap<(NodeId, Channel), LinkEntry>>,
    /// Whether the links of [`Channel::Batch`] are kept open, as they are from the channel's first use.
    is_batch_channel_open: AtomicBool,
    server_task: AbortHandle,
}

impl Drop for Shared {
    fn drop(&mut self) {
        self.server_task.abort();
        for (link, task) in self.links.get_mut().values() {
            task.abort();
            link.close();
        }
    }
}

impl Network {
    /// Serves peers on `listener`, on the current Tokio runtime.
    pub fn start(
        identity: Identity,
        topology: watch::Receiver<Arc<Topology>>,
        records: RecordStore,
        listener: TcpListener,
    ) -> (Self, Inbox) {
        let (server, inbox) = Server::new(
            identity,
            topology,
            Dialer::default(),
            Arc::new(TcpState::read),
        );
        (Self::start_server(server, records, listener), inbox)
    }

    pub(crate) fn start_server(
        server: Arc<Server>,
        records: RecordStore,
        listener: TcpListener,
    ) -> Self {
        let shared = Shared {
            server: server.clone(),
            records,
            runtime: Handle::current(),
            links: RwLock::default(),
            is_batch_channel_open: false.into(),
            server_task: tokio::spawn(server.run(listener)).abort_handle(),
        };
        let shared = Arc::new(shared);
        let topology = shared.server.topology.clone();
        tokio::spawn(prepare_links(Arc::downgrade(&shared), topology));
        Self(shared)
    }

    /// Makes `runtime` serve the connections that peers open on `channel`, and returns the inbox of
    /// their frames. A peer that has connected before this call keeps the first inbox.
    /// `runtime` also serves the links of `channel` that this process opens afterwards.
    pub fn route_channel(&self, channel: Channel, runtime: Handle) -> Inbox {
        self.0.server.add_route(channel, runtime)
    }

    /// Returns the runtime that serves new links of `channel`.
    pub fn get_runtime(&self, channel: Channel) -> Handle {
        let routes = self.0.server.routes.lock();
        (routes
            .get(&channel)
            .map_or(&self.0.runtime, |(runtime, _)| runtime))
        .clone()
    }

    /// Returns a future that ends when the first connection attempt on `channel` to each allowed peer
    /// has succeeded or failed. These links stay open, also if the future is dropped.
    pub fn open_channel(&self, channel: Channel) -> impl Future<Output = ()> + Send + use<> {
        (self.0.is_batch_channel_open).fetch_or(channel == Channel::Batch, Ordering::SeqCst);
        let topology = self.0.server.topology.borrow().clone();
        let links: Vec<_> = (topology.list_endpoints())
            .filter_map(|(peer, _)| self.keep_link_open(peer, channel))
            .collect();
        async move {
            for link in links {
                link.wait_for_first_attempt().await;
            }
        }
    }

    /// Returns `None` if `peer` is this process, or `channel` to it is not allowed.
    fn keep_link_open(&self, peer: NodeId, channel: Channel) -> Option<Arc<Link>> {
        if peer == self.get_node() {
            return None;
        }
        let link = self.get_link(peer, channel).ok()?;
        let group_count = self.0.server.topology.borrow().groups.len() as u32;
        let max_delay = match channel {
            Channel::Batch => BATCH_OPEN_DURATION_PER_GROUP * group_count,
            _ => Duration::ZERO,
        };
        link.keep_open(Instant::now() + max_delay.mul_f64(rand::random()));
        Some(link)
    }

    /// Returns this process's cluster records.
    pub fn get_records(&self) -> &RecordStore {
        &self.0.records
    }

    /// Runs [`RecordStore::exchange_records`] with `replica`.
    pub async fn exchange_records(&self, replica: ReplicaId) -> Option<()> {
        let call = |request| {
            let (peer, payload) = (NodeId::Ledger(replica), wire::encode(&request));
            let call = self.call(peer, Channel::Ledger, payload, RECORD_EXCHANGE_TIMEOUT);
            async { wire::decode(&call.await.ok()?).ok() }
        };
        self.get_records().exchange_records(call).await
    }

    /// Returns this process's name.
    pub fn get_node(&self) -> NodeId {
        self.0.server.identity.get_node()
    }

    /// Returns how many TCP data segments this process has sent to `peer` on `channel`, and how many
    /// of them were lost. Both counts are cumulative, as of the last frame that was sent on
    /// [`Channel::Raft`]. On another channel they can lag by 64 KiB.
    pub fn get_segment_counts(&self, peer: NodeId, channel: Channel) -> (u64, u64) {
        *self.0.server.get_segment_counts(peer, channel).lock()
    }

    /// Returns how many bytes this process has sent to all peers on all channels.
    pub fn count_sent_bytes(&self) -> u64 {
        (self.0.server.sent_byte_count).load(std::sync::atomic::Ordering::Relaxed)
    }

    /// Returns the newest wire version in which a message or request to `peer` on `channel` may be
    /// encoded: the negotiated one, or the oldest while there is no connection.
    pub fn get_wire_version(&self, peer: NodeId, channel: Channel) -> u8 {
        let links = self.0.links.read();
        let own_link = links.get(&(peer, channel)).map(|(link, _)| link.clone());
        let peer_link = self.0.server.get_client_link(peer, channel);
        let versions = (own_link.into_iter().chain(peer_link)).map(|link| link.get_wire_version());
        versions.fold(MIN_WIRE_VERSION, u8::max)
    }

    /// Returns whether this process has opened a connection to `peer` on `channel` that is still open.
    pub fn has_outbound_connection(&self, peer: NodeId, channel: Channel) -> bool {
        (self.0.links.read().get(&(peer, channel))).is_some_and(|(link, _)| link.has_session())
    }

    /// Returns whether this process's last attempt to connect to `peer` on `channel` succeeded, which shows that
    /// each had the other's keys. The connection may have ended since.
    pub fn has_confirmed_keys(&self, peer: NodeId, channel: Channel) -> bool {
        (self.0.links.read().get(&(peer, channel)))
            .is_some_and(|(link, _)| link.has_last_attempt_succeeded())
    }

    /// Returns whether `peer` has opened a connection to this process on `channel` that is still open.
    pub fn has_inbound_connection(&self, peer: NodeId, channel: Channel) -> bool {
        (self.0.server.get_client_link(peer, channel)).is_some_and(|link| link.has_session())
    }

    /// Returns whether any of `peers` has an inbound connection on `channel`. If all of those are idle, it probes
    /// them, so that a dropped one closes within seconds and not at its keepalive.
    pub fn check_inbound_connections(
        &self,
        peers: impl IntoIterator<Item = NodeId>,
        channel: Channel,
    ) -> bool {
        let links =
            (peers.into_iter()).filter_map(|peer| self.0.server.get_client_link(peer, channel));
        let links = Vec::from_iter(links.filter(|link| link.has_session()));
        if (links.iter()).all(|link| link.measure_write_age() >= MAX_WATCHED_IDLE_DURATION) {
            (links.iter()).for_each(|link| link.send_probe(MAX_WATCHED_IDLE_DURATION));
        }
        !links.is_empty()
    }

    /// Like [`Self::has_inbound_connection`], but false while the connection's packets are dropped.
    pub fn has_working_inbound_connection(&self, peer: NodeId, channel: Channel) -> bool {
        (self.0.server.get_client_link(peer, channel))
            .is_some_and(|link| link.has_session() && !link.is_failing())
    }

    /// Queues a message without blocking.
    ///
    /// Delivery is at most once, in any order. Messages are lost only when a connection fails or cannot be opened.
    pub fn send(&self, to: NodeId, channel: Channel, payload: Bytes) -> Result<(), SendError> {
        self.send_parts(to, channel, [Bytes::new(), payload])
    }

    /// Like [`Self::send`], for a message that is the concatenation of two parts. It copies neither.
    pub fn send_parts(
        &self,
        to: NodeId,
        channel: Channel,
        [prefix, payload]: [Bytes; 2],
    ) -> Result<(), SendError> {
        let frame = Frame {
            prefix,
            ..Frame::new(FrameKind::Message, 0, payload)
        };
        if channel.is_shared()
            && to < self.get_node()
            && let Some(link) = self.0.server.get_client_link(to, channel)
        {
            match link.push_frame(frame.clone()) {
                Err(SendError::Unreachable) => {}
                result => return result,
            }
        }
        self.get_link(to, channel)?.push_frame(frame)
    }

    /// Queues a request now, and returns the future of its response.
    ///
    /// Dropping the future cancels a request that has not left yet.
    pub fn call(
        &self,
        to: NodeId,
        channel: Channel,
        payload: Bytes,
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        self.call_parts(to, channel, [Bytes::new(), payload], timeout)
    }

    /// Like [`Self::call`], for a request that is the concatenation of two parts. It copies neither.
    pub fn call_parts(
        &self,
        to: NodeId,
        channel: Channel,
        parts: [Bytes; 2],
        timeout: Duration,
    ) -> impl Future<Output = Result<Bytes, CallError>> + Send + use<> {
        let deadline = Instant::now() + timeout;
        let call = (self.get_link(to, channel)).and_then(|link| link.start_call(parts));
        async move { call?.wait_until(deadline).await }
    }

    /// Returns a receiver of whether the link to `to` is failing. While it exists, an idle link gets probes.
    pub(crate) fn watch_link(
        &self,
        to: NodeId,
        channel: Channel,
    ) -> Result<watch::Receiver<bool>, SendError> {
        Ok(self.get_link(to, channel)?.watch_failures())
    }

    pub(crate) fn start_call(
        &self,
        to: NodeId,
        channel: Channel,
        payload: Bytes,
    ) -> Result<Call, SendError> {
        self.get_link(to, channel)?
            .start_call([Bytes::new(), payload])
    }

    pub(crate) fn get_link(&self, to: NodeId, channel: Channel) -> Result<Arc<Link>, SendError> {
        let shared = &self.0;
        if let Some((link, _)) = shared.links.read().get(&(to, channel)) {
            return Ok(link.clone());
        }
        if !channel.is_allowed(&shared.server.topology.borrow(), self.get_node(), to) {
            return Err(SendError::NotAllowed);
        }
        if channel == Channel::Batch && !shared.is_batch_channel_open.load(Ordering::SeqCst) {
            drop(self.open_channel(channel));
        }
        let mut links = shared.links.write();
        let (link, _) = links.entry((to, channel)).or_insert_with(|| {
            let link = Link::new(channel, channel.get_max_request_length());
            let (server, task_link) = (shared.server.clone(), link.clone());
            let task = (self.get_runtime(channel))
                .spawn(async move { run_link(&server, to, channel, &task_link).await });
            (link, task.abort_handle())
        });
        Ok(link.clone())
    }
}

/// Takes name resolution and the three round trips of a handshake off the path of a first message.
/// A shard's workers are too many to all connect, and members exchange heartbeats.
async fn prepare_links(shared: Weak<Shared>, mut topology: watch::Receiver<Arc<Topology>>) {
    while let Some(network) = shared.upgrade().map(Network) {
        let (node, current_topology) = (network.get_node(), topology.borrow_and_update().clone());
        for (peer, endpoint) in current_topology.list_endpoints() {
            let is_allowed = |channel: &Channel| channel.is_allowed(&current_topology, node, peer);
            for channel in Channel::ALL.into_iter().filter(is_allowed) {
                network.0.server.dialer.prefetch_name(&endpoint.address);
                let is_kept_open = match channel {
                    Channel::Batch => network.0.is_batch_channel_open.load(Ordering::SeqCst),
                    Channel::WorkerRounds => node < peer,
                    _ => !matches!(peer, NodeId::Worker(_)),
                };
                if is_kept_open {
                    network.keep_link_open(peer, channel);
                }
            }
        }
        drop(network);
        if topology.changed().await.is_err() {
            return;
        }
    }
}
