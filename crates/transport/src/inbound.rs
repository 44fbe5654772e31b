//! The server end: accepts connections, and passes their frames to the inbox.

use std::{collections::HashMap, convert::Infallible, io, sync::Arc};

use bulwark_protocol::{ids::NodeId, topology::Topology};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{
    Channel, Identity,
    acceptor::{Acceptor, ConnectionLimit, ConnectionSlot},
    connection::Connection,
    dialer::Dialer,
    fragment::Reassembler,
    frame::{Frame, FrameKind, reject_frame},
    link::{Link, MAX_CALL_COUNT},
    tcp_state::TcpStateReader,
    tls::{Peer, Stream, StripeId, move_stream},
    writer::SegmentCounts,
};

/// The unauthenticated connections.
const HANDSHAKE_LIMIT: ConnectionLimit = ConnectionLimit {
    max_count: 4096,
    file_limit_percent: 15,
};

/// A message or request from an authenticated peer whose role may use `channel`.
pub struct Incoming {
    /// The sender.
    pub from: NodeId,
    /// The channel.
    pub channel: Channel,
    /// The content.
    pub payload: Bytes,
    /// Answers a request. For a message it does nothing.
    pub responder: Responder,
}

/// Answers one request. Dropping it ends the peer's call with [`crate::CallError::Unanswered`].
pub struct Responder(Option<OpenCall>);

struct OpenCall {
    link: Arc<Link>,
    call_id: u32,
    _permit: OwnedSemaphorePermit,
}

impl Responder {
    /// Queues the response, without blocking. Delivery is best effort.
    pub fn respond(mut self, payload: Bytes) {
        let Some(call) = &self.0 else { return };
        match call
            .link
            .push_frame(Frame::new(FrameKind::Response, call.call_id, payload))
        {
            Ok(()) => self.0 = None,
            Err(error @ crate::SendError::TooLarge { .. }) => {
                tracing::error!(%error, "response dropped")
            }
            Err(_) => {}
        }
    }
}

impl Drop for Responder {
    fn drop(&mut self) {
        if let Some(call) = &self.0 {
            let _ = call.link.push_frame(Frame::new(
                FrameKind::Unanswered,
                call.call_id,
                Bytes::new(),
            ));
        }
    }
}

type InboxEntry = (Incoming, OwnedSemaphorePermit);

/// Everything that peers send, in the order that [`crate::Network::send`] describes.
///
/// Each peer and channel has a byte budget here. While that is used up, its connection is not read.
pub struct Inbox(mpsc::UnboundedReceiver<InboxEntry>);

impl Inbox {
    /// Waits for the next frame; `None` after the last [`crate::Network`] clone is dropped. Cancel-safe.
    pub async fn recv(&mut self) -> Option<Incoming> {
        self.0.recv().await.map(|(incoming, _)| incoming)
    }

    /// Returns the next frame if one is waiting.
    pub fn try_recv(&mut self) -> Option<Incoming> {
        self.0.try_recv().ok().map(|(incoming, _)| incoming)
    }
}

/// The inbox as one peer and channel see it. Its limits outlive a connection, so reconnecting does
/// not reset them.
#[derive(Clone)]
pub(crate) struct Intake {
    from: NodeId,
    channel: Channel,
    inbox: mpsc::UnboundedSender<InboxEntry>,
    inbox_bytes: Arc<Semaphore>,
    open_calls: Arc<Semaphore>,
    reassembler: Arc<Mutex<Reassembler>>,
}

struct ClientConnection {
    session_id: u64,
    link: Arc<Link>,
    /// Dropped to close the connection.
    _guard: oneshot::Sender<Infallible>,
}

pub(crate) struct Server {
    pub(crate) identity: Identity,
    pub(crate) topology: watch::Receiver<Arc<Topology>>,
    inbox: mpsc::UnboundedSender<InboxEntry>,
    /// The channels that have a runtime and an inbox of their own.
    routes: Mutex<HashMap<Channel, (Handle, mpsc::UnboundedSender<InboxEntry>)>>,
    intakes: Mutex<HashMap<(NodeId, Channel), Intake>>,
    /// By peer, channel and stripe index.
    connections: Mutex<HashMap<(NodeId, Channel, u8), ClientConnection>>,
    /// Each gets a permit when its peer opens a connection on its channel.
    client_signals: Mutex<HashMap<(NodeId, Channel), Arc<Notify>>>,
    pub(crate) dialer: Dialer,
    pub(crate) read_tcp_state: TcpStateReader,
    /// Whether any connection has led to a distant peer.
    pub(crate) is_on_wan: watch::Sender<bool>,
    segment_counts: Mutex<HashMap<(NodeId, Channel), SegmentCounts>>,
}

impl Server {
    pub(crate) fn new(
        identity: Identity,
        topology: watch::Receiver<Arc<Topology>>,
        dialer: Dialer,
        read_tcp_state: TcpStateReader,
    ) -> (Arc<Self>, Inbox) {
        let (inbox, receiver) = mpsc::unbounded_channel();
        (
            Arc::new(Self {
                identity,
                topology,
                inbox,
                routes: Mutex::default(),
                intakes: Mutex::default(),
                connections: Mutex::default(),
                client_signals: Mutex::default(),
                dialer,
                read_tcp_state,
                is_on_wan: watch::Sender::new(false),
                segment_counts: Mutex::default(),
            }),
            Inbox(receiver),
        )
    }

    pub(crate) fn add_route(&self, channel: Channel, runtime: Handle) -> Inbox {
        let (inbox, receiver) = mpsc::unbounded_channel();
        self.routes.lock().insert(channel, (runtime, inbox));
        Inbox(receiver)
    }

    pub(crate) fn record_wan_connection(&self) {
        (self.is_on_wan).send_if_modified(|is_on_wan| !std::mem::replace(is_on_wan, true));
    }

    pub(crate) fn get_segment_counts(&self, node: NodeId, channel: Channel) -> SegmentCounts {
        (self
            .segment_counts
            .lock()
            .entry((node, channel))
            .or_default())
        .clone()
    }

    /// Waits until `node` has opened a connection on `channel` since the previous such wait ended.
    pub(crate) async fn wait_for_client(&self, node: NodeId, channel: Channel) {
        self.get_client_signal(node, channel).notified().await;
    }

    fn get_client_signal(&self, node: NodeId, channel: Channel) -> Arc<Notify> {
        let mut signals = self.client_signals.lock();
        signals.entry((node, channel)).or_default().clone()
    }

    /// Opens connection `stripe` of `channel` to `node`.
    pub(crate) async fn connect(
        &self,
        node: NodeId,
        channel: Channel,
        stripe: StripeId,
    ) -> io::Result<(Stream, Peer)> {
        let topology = self.topology.borrow().clone();
        Box::pin(
            self.identity
                .connect(&self.dialer, &topology, node, channel, stripe),
        )
        .await
    }

    /// Accepts connections until the future is dropped, which also closes them.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener) {
        let mut acceptor = Acceptor::new(listener, HANDSHAKE_LIMIT);
        let mut tasks = JoinSet::new();
        loop {
            let (socket, slot) = acceptor.accept_connection().await;
            tasks.spawn(self.clone().serve_client(socket, slot));
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn serve_client(self: Arc<Self>, socket: TcpStream, handshake_slot: Arc<ConnectionSlot>) {
        let address = socket.peer_addr().ok();
        let handshake = Box::pin(self.identity.accept(&self.topology, socket));
        let result = handshake_slot.run_until_evicted(handshake).await;
        let (mut stream, peer) = match result.unwrap_or(Err(io::ErrorKind::TimedOut.into())) {
            Ok(accepted) => accepted,
            Err(error) => {
                metrics::counter!("bulwark_transport_failed_handshakes_total").increment(1);
                return tracing::debug!(?address, %error, "inbound handshake failed");
            }
        };
        drop(handshake_slot);

        let route = self.routes.lock().get(&peer.channel).cloned();
        let Some((runtime, _)) = route else {
            return self.serve_connection(stream, peer).await;
        };
        if let Err(error) = move_stream(&mut stream, &runtime) {
            return tracing::warn!(%error, "cannot move a connection to its runtime");
        }
        let mut task = JoinSet::new();
        task.spawn_on(self.serve_connection(stream, peer), &runtime);
        task.join_next().await;
    }

    async fn serve_connection(self: Arc<Self>, stream: Stream, peer: Peer) {
        let link = Link::new(peer.channel.get_max_response_length());
        let replaced = self.register_connection(peer, &link);
        self.get_client_signal(peer.node, peer.channel).notify_one();
        let connection = Connection {
            stream,
            peer,
            link: &link,
            server: &self,
        };
        let error = tokio::select! {
            biased;
            _ = replaced => io::Error::other("the peer opened a newer connection"),
            error = connection.run(|reader| self.read_requests(reader, peer)) => error,
        };
        link.close();
        tracing::debug!(peer = %peer.node, channel = peer.channel.get_name(), %error, "inbound connection closed");
    }

    /// Closes the peer's previous connection with this channel and stripe index. The result ends
    /// when this one is replaced.
    fn register_connection(&self, peer: Peer, link: &Arc<Link>) -> oneshot::Receiver<Infallible> {
        let (guard, replaced) = oneshot::channel();
        self.connections.lock().insert(
            (peer.node, peer.channel, peer.stripe.index),
            ClientConnection {
                session_id: peer.stripe.session_id,
                link: link.clone(),
                _guard: guard,
            },
        );
        replaced
    }

    /// Returns the link of the newest primary connection that `node` opened on `channel`, unless
    /// that has another `session_id`. The link may have closed.
    pub(crate) fn get_client_link(
        &self,
        node: NodeId,
        channel: Channel,
        session_id: Option<u64>,
    ) -> Option<Arc<Link>> {
        (self.connections.lock().get(&(node, channel, 0)))
            .filter(|connection| session_id.is_none_or(|id| id == connection.session_id))
            .map(|connection| connection.link.clone())
    }

    pub(crate) fn open_intake(&self, peer: Peer) -> Intake {
        let mut intakes = self.intakes.lock();
        let intake = intakes
            .entry((peer.node, peer.channel))
            .or_insert_with(|| Intake {
                from: peer.node,
                channel: peer.channel,
                inbox: (self.routes.lock().get(&peer.channel))
                    .map_or(&self.inbox, |(_, inbox)| inbox)
                    .clone(),
                inbox_bytes: Semaphore::new(2 * peer.channel.get_max_request_length()).into(),
                open_calls: Semaphore::new(2 * MAX_CALL_COUNT).into(),
                reassembler: Mutex::new(Reassembler::new(peer.channel.get_max_request_length()))
                    .into(),
            });
        intake.clone()
    }

    async fn read_requests(
        &self,
        mut reader: impl AsyncRead + Unpin,
        peer: Peer,
    ) -> io::Result<Infallible> {
        let intake = self.open_intake(peer);
        loop {
            let frame = Frame::read(&mut reader, peer.channel.get_max_request_length()).await?;
            match frame.kind {
                FrameKind::Probe => {}
                FrameKind::Message | FrameKind::MessageFragment => {
                    intake.deliver_message(frame).await?
                }
                FrameKind::Request | FrameKind::RequestFragment => {
                    // In another session, the call ID would belong to another call.
                    let link =
                        self.get_client_link(peer.node, peer.channel, Some(peer.stripe.session_id));
                    let link = link.ok_or_else(|| io::Error::other("the session has ended"))?;
                    intake.deliver_request(frame, link).await?;
                }
                kind => return Err(reject_frame(format!("a client sent a {kind:?} frame"))),
            }
        }
    }
}

impl Intake {
    /// Returns `frame`, or if it is a fragment, the frame that it completes.
    fn complete_frame(&self, frame: Frame) -> io::Result<Option<Frame>> {
        if !matches!(
            frame.kind,
            FrameKind::MessageFragment | FrameKind::RequestFragment
        ) {
            return Ok(Some(frame));
        }
        let payload = self.reassembler.lock().add_fragment(frame.payload)?;
        Ok(payload.map(|payload| Frame::new(frame.kind, frame.call_id, payload)))
    }

    pub(crate) async fn deliver_message(&self, frame: Frame) -> io::Result<()> {
        match self.complete_frame(frame)? {
            Some(frame) => self.deliver_frame(frame, Responder(None)).await,
            None => Ok(()),
        }
    }

    async fn deliver_request(&self, frame: Frame, link: Arc<Link>) -> io::Result<()> {
        let Some(frame) = self.complete_frame(frame)? else {
            return Ok(());
        };
        let call = OpenCall {
            link,
            call_id: frame.call_id,
            _permit: acquire_permits(&self.open_calls, 1).await?,
        };
        self.deliver_frame(frame, Responder(Some(call))).await
    }

    async fn deliver_frame(&self, frame: Frame, responder: Responder) -> io::Result<()> {
        let permit = acquire_permits(&self.inbox_bytes, frame.get_memory_cost()).await?;
        let incoming = Incoming {
            from: self.from,
            channel: self.channel,
            payload: frame.payload,
            responder,
        };
        let _ = self.inbox.send((incoming, permit));
        Ok(())
    }
}

async fn acquire_permits(
    semaphore: &Arc<Semaphore>,
    count: usize,
) -> io::Result<OwnedSemaphorePermit> {
    semaphore
        .clone()
        .acquire_many_owned(count as u32)
        .await
        .map_err(io::Error::other)
}
