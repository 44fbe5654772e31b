//! What a process's connections share, and the inbox of their frames.

use std::{collections::HashMap, convert::Infallible, io, sync::Arc};

use bulwark_types::{ids::NodeId, topology::Topology, wire::MIN_WIRE_VERSION};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    runtime::Handle,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
};

use crate::{
    Channel, Identity,
    dialer::Dialer,
    frame::{Frame, FrameKind},
    handshake_pacer::HandshakePacer,
    link::{Link, MAX_CALL_COUNT},
    liveness::StallMonitor,
    tcp_state::{SegmentCounts, TcpStateReader},
    tls::{ConnectionId, Peer, Stream},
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
    /// Returns the newest wire version in which the response may be encoded.
    pub fn get_wire_version(&self) -> u8 {
        (self.0.as_ref()).map_or(MIN_WIRE_VERSION, |call| call.link.get_wire_version())
    }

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

/// Everything that peers send.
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
}

pub(crate) enum PoolEvent {
    /// The server needs this many connections.
    Requested(usize),
    Opened(Box<Stream>),
    /// The reader of the stripe with this index has ended.
    ReaderEnded(u64, io::Result<()>),
    /// A stripe could not be opened, and another attempt may start.
    ConnectFailed,
    IdleCheck,
}

pub(crate) struct ClientSession {
    pub(crate) session_id: u64,
    pub(crate) link: Arc<Link>,
    pub(crate) pool_events: mpsc::Sender<PoolEvent>,
    /// Dropped to end the session.
    pub(crate) _guard: oneshot::Sender<Infallible>,
}

pub(crate) struct Server {
    pub(crate) identity: Identity,
    pub(crate) topology: watch::Receiver<Arc<Topology>>,
    inbox: mpsc::UnboundedSender<InboxEntry>,
    /// The channels that have a runtime and an inbox of their own.
    pub(crate) routes: Mutex<HashMap<Channel, (Handle, mpsc::UnboundedSender<InboxEntry>)>>,
    intakes: Mutex<HashMap<(NodeId, Channel), Intake>>,
    /// The newest session that each peer has opened on each channel.
    pub(crate) sessions: Mutex<HashMap<(NodeId, Channel), ClientSession>>,
    /// Each gets a permit when its peer opens a connection on its channel.
    client_signals: Mutex<HashMap<(NodeId, Channel), Arc<Notify>>>,
    pub(crate) dialer: Dialer,
    pub(crate) handshake_pacer: HandshakePacer,
    pub(crate) read_tcp_state: TcpStateReader,
    pub(crate) stall_monitor: StallMonitor,
    segment_counts: Mutex<HashMap<(NodeId, Channel), SegmentCounts>>,
    /// The bytes of all frames that this process has sent.
    pub(crate) sent_byte_count: Arc<std::sync::atomic::AtomicU64>,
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
                sessions: Mutex::default(),
                client_signals: Mutex::default(),
                dialer,
                handshake_pacer: HandshakePacer::default(),
                read_tcp_state,
                stall_monitor: StallMonitor::default(),
                segment_counts: Mutex::default(),
                sent_byte_count: Arc::default(),
            }),
            Inbox(receiver),
        )
    }

    pub(crate) fn add_route(&self, channel: Channel, runtime: Handle) -> Inbox {
        let (inbox, receiver) = mpsc::unbounded_channel();
        self.routes.lock().insert(channel, (runtime, inbox));
        Inbox(receiver)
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

    pub(crate) fn get_client_signal(&self, node: NodeId, channel: Channel) -> Arc<Notify> {
        let mut signals = self.client_signals.lock();
        signals.entry((node, channel)).or_default().clone()
    }

    /// Opens connection `connection_id` of `channel` to `node`.
    pub(crate) async fn connect(
        &self,
        node: NodeId,
        channel: Channel,
        connection_id: ConnectionId,
    ) -> io::Result<(Stream, Peer)> {
        let topology = self.topology.borrow().clone();
        Box::pin(
            self.identity
                .connect(&self.dialer, &topology, node, channel, connection_id),
        )
        .await
    }

    /// Returns the link of the newest session that `node` opened on `channel`. It may have closed.
    pub(crate) fn get_client_link(&self, node: NodeId, channel: Channel) -> Option<Arc<Link>> {
        (self.sessions.lock().get(&(node, channel))).map(|session| session.link.clone())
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
            });
        intake.clone()
    }
}

impl Intake {
    pub(crate) async fn deliver_message(&self, frame: Frame) -> io::Result<()> {
        self.deliver_frame(frame, Responder(None)).await
    }

    pub(crate) async fn deliver_request(&self, frame: Frame, link: Arc<Link>) -> io::Result<()> {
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
