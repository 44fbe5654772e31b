//! The two worker channels over QUIC: one connection per pair, and one stream per message.
//!
//! It uses the UDP port with the number of the TCP listener, and the same certificates and checks.

use std::{
    any::Any,
    collections::HashMap,
    io,
    net::SocketAddr,
    sync::Arc,
    time::{Duration, Instant},
};

use bulwark_protocol::{config::get_tls_name, ids::NodeId};
use bytes::Bytes;
use parking_lot::Mutex;
use quinn::{
    AckFrequencyConfig, ClientConfig, Connection, Endpoint, EndpointConfig, MtuDiscoveryConfig,
    ServerConfig, TokioRuntime, TransportConfig,
    congestion::{BbrConfig, Controller, ControllerFactory},
    crypto::rustls::{QuicClientConfig, QuicServerConfig},
};
use rustls::pki_types::CertificateDer;
use tokio::{
    io::AsyncReadExt,
    sync::{OnceCell, Semaphore},
};

use crate::{
    Channel, SendError,
    connection::wait_for_revocation,
    frame::{Frame, FrameKind},
    inbound::Server,
    tcp_state::knob,
    tls::Peer,
};

const MAX_DATAGRAM_LENGTH: u16 = 65_000;
const SOCKET_BUFFER_LENGTH: usize = 4 << 20;
const MAX_QUEUED_LENGTH: usize = 32 << 20;

/// Ignores loss, so no loss-tolerant controller with this window is faster. Unfit for a shared link.
#[derive(Clone)]
struct FixedWindow(u64);

impl Controller for FixedWindow {
    fn on_congestion_event(&mut self, _: Instant, _: Instant, _: bool, _: u64) {}
    fn on_mtu_update(&mut self, _: u16) {}
    fn window(&self) -> u64 {
        self.0
    }
    fn clone_box(&self) -> Box<dyn Controller> {
        Box::new(self.clone())
    }
    fn initial_window(&self) -> u64 {
        self.0
    }
    fn into_any(self: Box<Self>) -> Box<dyn Any> {
        self
    }
}

impl ControllerFactory for FixedWindow {
    fn build(self: Arc<Self>, _: Instant, _: u16) -> Box<dyn Controller> {
        self.clone_box()
    }
}

struct QuicLink {
    connection: OnceCell<Connection>,
    queued_bytes: Arc<Semaphore>,
}

impl QuicLink {
    fn new(connection: Option<Connection>) -> Arc<Self> {
        Arc::new(Self {
            connection: OnceCell::new_with(connection),
            queued_bytes: Semaphore::new(MAX_QUEUED_LENGTH).into(),
        })
    }
}

pub(crate) struct Quic {
    server: Arc<Server>,
    endpoint: Endpoint,
    links: Mutex<HashMap<NodeId, Arc<QuicLink>>>,
}

impl Quic {
    pub(crate) fn start(server: Arc<Server>, address: SocketAddr) -> io::Result<Arc<Self>> {
        let mut transport = TransportConfig::default();
        match knob("T_QUIC", 0) {
            1 => transport.congestion_controller_factory(Arc::new(BbrConfig::default())),
            kib => transport.congestion_controller_factory(Arc::new(FixedWindow(kib << 10))),
        };
        let (mut acks, mut discovery) =
            (AckFrequencyConfig::default(), MtuDiscoveryConfig::default());
        acks.ack_eliciting_threshold(15u8.into())
            .max_ack_delay(Some(Duration::from_millis(10)));
        discovery.upper_bound(knob("T_MTU", 1472) as u16);
        transport
            .ack_frequency_config(Some(acks))
            .mtu_discovery_config(Some(discovery));
        transport
            .max_concurrent_uni_streams(4096u32.into())
            .send_fairness(false);
        let transport = Arc::new(transport);

        let mut client_tls = (*server.identity.client_config).clone();
        client_tls.alpn_protocols = vec![Channel::Worker.build_alpn_protocol()];
        let mut client = ClientConfig::new(Arc::new(
            QuicClientConfig::try_from(client_tls).map_err(io::Error::other)?,
        ));
        client.transport_config(transport.clone());
        let server_tls = QuicServerConfig::try_from(server.identity.server_config.clone())
            .map_err(io::Error::other)?;
        let mut server_config = ServerConfig::with_crypto(Arc::new(server_tls));
        server_config.transport_config(transport);

        let socket = std::net::UdpSocket::bind(address)?;
        socket2::SockRef::from(&socket).set_recv_buffer_size(SOCKET_BUFFER_LENGTH)?;
        socket2::SockRef::from(&socket).set_send_buffer_size(SOCKET_BUFFER_LENGTH)?;
        let mut config = EndpointConfig::default();
        config
            .max_udp_payload_size(MAX_DATAGRAM_LENGTH.min(knob("T_MTU", 1472) as u16))
            .map_err(io::Error::other)?;
        let mut endpoint =
            Endpoint::new(config, Some(server_config), socket, Arc::new(TokioRuntime))?;
        endpoint.set_default_client_config(client);
        let quic = Arc::new(Self {
            server,
            endpoint,
            links: Mutex::default(),
        });
        tokio::spawn(quic.clone().accept_connections());
        Ok(quic)
    }

    pub(crate) fn send(
        self: &Arc<Self>,
        to: NodeId,
        channel: Channel,
        frame: Frame,
    ) -> Result<(), SendError> {
        let link = self
            .links
            .lock()
            .entry(to)
            .or_insert_with(|| QuicLink::new(None))
            .clone();
        let permit = link
            .queued_bytes
            .clone()
            .try_acquire_many_owned(frame.get_memory_cost() as u32)
            .map_err(|_| SendError::QueueFull)?;
        let quic = self.clone();
        tokio::spawn(async move {
            let connection = link.connection.get_or_try_init(|| quic.connect(to)).await?;
            let mut stream = connection.open_uni().await?;
            let is_bulk = channel == Channel::WorkerBulk;
            stream.set_priority((!is_bulk).into())?;
            stream
                .write_all_chunks(&mut [vec![is_bulk.into()].into(), frame.prefix, frame.payload])
                .await?;
            drop(permit);
            io::Result::Ok(stream.finish()?)
        });
        Ok(())
    }

    async fn connect(self: &Arc<Self>, node: NodeId) -> io::Result<Connection> {
        let topology = self.server.topology.borrow().clone();
        let endpoint = topology.get_endpoint(node).ok_or(io::ErrorKind::NotFound)?;
        let address = tokio::net::lookup_host(&endpoint.address)
            .await?
            .next()
            .ok_or(io::ErrorKind::NotFound)?;
        let connection = self
            .endpoint
            .connect(address, &get_tls_name(node))
            .map_err(io::Error::other)?
            .await?;
        let peer = self
            .authorize_peer(&connection)
            .filter(|peer| peer.node == node)
            .ok_or(io::ErrorKind::PermissionDenied)?;
        tokio::spawn(self.clone().serve_connection(connection.clone(), peer));
        Ok(connection)
    }

    fn authorize_peer(&self, connection: &Connection) -> Option<Peer> {
        let certificates = connection
            .peer_identity()?
            .downcast::<Vec<CertificateDer>>()
            .ok()?;
        let (topology, node) = (
            self.server.topology.borrow(),
            self.server.identity.get_node(),
        );
        (topology.list_endpoints())
            .filter(|&(peer, _)| Channel::Worker.is_allowed(&topology, peer, node))
            .find_map(|(peer, _)| {
                Peer::check_certificate(certificates.first()?, peer, Channel::Worker, 0, &topology)
                    .ok()
            })
    }

    async fn accept_connections(self: Arc<Self>) {
        while let Some(incoming) = self.endpoint.accept().await {
            let quic = self.clone();
            tokio::spawn(async move {
                let connection = incoming.await.ok()?;
                let peer = quic.authorize_peer(&connection)?;
                if peer.node < quic.server.identity.get_node() {
                    quic.links
                        .lock()
                        .insert(peer.node, QuicLink::new(Some(connection.clone())));
                }
                quic.serve_connection(connection, peer).await;
                Some(())
            });
        }
    }

    async fn serve_connection(self: Arc<Self>, connection: Connection, peer: Peer) {
        let receive_streams = async {
            while let Ok(mut stream) = connection.accept_uni().await {
                let server = self.server.clone();
                tokio::spawn(async move {
                    let mut peer = peer;
                    if stream.read_u8().await? != 0 {
                        peer.channel = Channel::WorkerBulk;
                    }
                    let payload = stream
                        .read_to_end(peer.channel.get_max_request_length())
                        .await
                        .map_err(io::Error::other)?;
                    server
                        .open_intake(peer)
                        .deliver_message(Frame::new(FrameKind::Message, 0, Bytes::from(payload)))
                        .await
                });
            }
        };
        tokio::select! {
            () = receive_streams => {}
            () = wait_for_revocation(self.server.topology.clone(), peer) => connection.close(0u8.into(), b"revoked"),
        }
        self.links.lock().retain(|_, link| {
            link.connection
                .get()
                .is_none_or(|open| open.close_reason().is_none())
        });
    }
}
