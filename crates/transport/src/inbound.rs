//! The server end: accepts connections, and passes their frames to the inbox.

use std::{collections::HashMap, convert::Infallible, io, sync::Arc, time::Duration};

use bulwark_protocol::{ids::NodeId, topology::Topology};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    io::AsyncRead,
    net::{TcpListener, TcpStream},
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch},
    task::JoinSet,
};

use crate::{
    Channel, Identity,
    connection::Connection,
    frame::{Frame, FrameKind, reject_frame},
    link::{Link, MAX_CALL_COUNT},
    tls::Peer,
};

/// Most unauthenticated connections. Further ones wait in the listen backlog.
const MAX_HANDSHAKE_COUNT: usize = 1024;
const ACCEPT_RETRY_INTERVAL: Duration = Duration::from_millis(100);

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
        match call.link.push_frame(Frame {
            kind: FrameKind::Response,
            call_id: call.call_id,
            payload,
        }) {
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
            let _ = call.link.push_frame(Frame {
                kind: FrameKind::Unanswered,
                call_id: call.call_id,
                payload: Bytes::new(),
            });
        }
    }
}

type InboxEntry = (Incoming, OwnedSemaphorePermit);

/// Everything that peers send, in order for each peer and channel.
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

/// The limits of one peer and channel. They outlive a connection, so reconnecting does not reset them.
#[derive(Clone)]
struct Budget {
    inbox_bytes: Arc<Semaphore>,
    open_calls: Arc<Semaphore>,
}

struct Client {
    budget: Budget,
    /// Dropped to close the client's current connection.
    connection_guard: Option<oneshot::Sender<Infallible>>,
}

pub(crate) struct Server {
    identity: Identity,
    topology: watch::Receiver<Arc<Topology>>,
    inbox: mpsc::UnboundedSender<InboxEntry>,
    clients: Mutex<HashMap<(NodeId, Channel), Client>>,
}

impl Server {
    pub(crate) fn new(
        identity: Identity,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> (Arc<Self>, Inbox) {
        let (inbox, receiver) = mpsc::unbounded_channel();
        (
            Arc::new(Self {
                identity,
                topology,
                inbox,
                clients: Mutex::default(),
            }),
            Inbox(receiver),
        )
    }

    /// Accepts connections until the future is dropped, which also closes them.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener) {
        let handshakes = Arc::new(Semaphore::new(MAX_HANDSHAKE_COUNT));
        let mut tasks = JoinSet::new();
        while let Ok(permit) = handshakes.clone().acquire_owned().await {
            match listener.accept().await {
                Ok((socket, _)) => drop(tasks.spawn(self.clone().serve_client(socket, permit))),
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    tokio::time::sleep(ACCEPT_RETRY_INTERVAL).await;
                }
            }
            while tasks.try_join_next().is_some() {}
        }
    }

    async fn serve_client(
        self: Arc<Self>,
        socket: TcpStream,
        handshake_permit: OwnedSemaphorePermit,
    ) {
        let address = socket.peer_addr().ok();
        let (stream, peer) = match Box::pin(self.identity.accept(&self.topology, socket)).await {
            Ok(accepted) => accepted,
            Err(error) => {
                metrics::counter!("bulwark_transport_failed_handshakes_total").increment(1);
                return tracing::debug!(?address, %error, "inbound handshake failed");
            }
        };
        drop(handshake_permit);
        let (budget, replaced) = self.register_client(peer);
        let link = Link::new(peer.channel.get_max_response_length());
        let connection = Connection {
            stream,
            peer,
            link: &link,
            topology: self.topology.clone(),
        };
        let error = tokio::select! {
            biased;
            _ = replaced => io::Error::other("the peer opened a newer connection"),
            error = connection.run(|reader| self.read_requests(reader, peer, &link, budget)) => error,
        };
        link.close();
        tracing::debug!(peer = %peer.node, channel = peer.channel.get_name(), %error, "inbound connection closed");
    }

    /// Closes the peer's previous connection on the channel.
    fn register_client(&self, peer: Peer) -> (Budget, oneshot::Receiver<Infallible>) {
        let (guard, replaced) = oneshot::channel();
        let mut clients = self.clients.lock();
        let client = clients
            .entry((peer.node, peer.channel))
            .or_insert_with(|| Client {
                budget: Budget {
                    inbox_bytes: Semaphore::new(2 * peer.channel.get_max_request_length()).into(),
                    open_calls: Semaphore::new(2 * MAX_CALL_COUNT).into(),
                },
                connection_guard: None,
            });
        client.connection_guard = Some(guard);
        (client.budget.clone(), replaced)
    }

    async fn read_requests(
        &self,
        mut reader: impl AsyncRead + Unpin,
        peer: Peer,
        link: &Arc<Link>,
        budget: Budget,
    ) -> io::Result<Infallible> {
        loop {
            let frame = Frame::read(&mut reader, peer.channel.get_max_request_length()).await?;
            let open_call = match frame.kind {
                FrameKind::Message => None,
                FrameKind::Request => Some(OpenCall {
                    link: link.clone(),
                    call_id: frame.call_id,
                    _permit: acquire_permits(&budget.open_calls, 1).await?,
                }),
                kind => return Err(reject_frame(format!("a client sent a {kind:?} frame"))),
            };
            let permit = acquire_permits(&budget.inbox_bytes, frame.get_memory_cost()).await?;
            let incoming = Incoming {
                from: peer.node,
                channel: peer.channel,
                payload: frame.payload,
                responder: Responder(open_call),
            };
            let _ = self.inbox.send((incoming, permit));
        }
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
