//! Accepts connections, and starts their sessions.

use std::{io, os::fd::AsRawFd, sync::Arc};

use tokio::{
    net::{TcpListener, TcpStream},
    runtime::Handle,
    sync::oneshot,
    task::JoinSet,
};

use crate::{
    acceptor::{Acceptor, ConnectionLimit, ConnectionSlot},
    inbound::{ClientSession, PoolEvent, Server},
    link::Link,
    session::Session,
    tcp_state::{MIN_RTO, set_min_rto},
    tls::{Peer, Stream},
};

/// The unauthenticated connections.
const HANDSHAKE_LIMIT: ConnectionLimit = ConnectionLimit {
    max_count: 4096,
    file_limit_percent: 15,
};

impl Server {
    /// Accepts and monitors connections until the future is dropped, which also closes the accepted ones.
    pub(crate) async fn run(self: Arc<Self>, listener: TcpListener) {
        tokio::join!(
            self.accept_connections(listener),
            self.stall_monitor.check_connections(&self.read_tcp_state)
        );
    }

    async fn accept_connections(self: &Arc<Self>, listener: TcpListener) {
        // Accepted sockets inherit it.
        set_min_rto(listener.as_raw_fd(), MIN_RTO);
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
        let handshake = Box::pin(self.identity.accept(
            &self.topology,
            &self.handshake_pacer,
            socket,
        ));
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
        if let Some((runtime, _)) = &route
            && let Err(error) = stream.move_to(runtime)
        {
            return tracing::warn!(%error, "cannot move a connection to its runtime");
        }
        if peer.connection_id.is_stripe {
            return self.add_stripe(stream, peer);
        }
        let runtime = route.map_or_else(Handle::current, |(runtime, _)| runtime);
        let mut task = JoinSet::new();
        task.spawn_on(self.start_session(stream, peer), &runtime);
        task.join_next().await;
    }

    /// Replaces the peer's previous session on this channel, and returns the future that serves the new one.
    fn start_session(self: Arc<Self>, stream: Stream, peer: Peer) -> impl Future<Output = ()> {
        let link = Link::new(peer.channel, peer.channel.get_max_response_length());
        let (session, events) = Session::new(self.clone(), link.clone(), peer, false);
        let (guard, replaced) = oneshot::channel();
        let entry = ClientSession {
            session_id: peer.connection_id.session_id,
            link: link.clone(),
            pool_events: session.pool_events.clone(),
            _guard: guard,
        };
        (self.sessions.lock()).insert((peer.node, peer.channel), entry);
        self.get_client_signal(peer.node, peer.channel).notify_one();
        async move {
            let error = tokio::select! {
                biased;
                _ = replaced => io::Error::other("the peer opened a newer connection"),
                error = session.run(stream, events) => error,
            };
            link.close();
            tracing::debug!(peer = %peer.node, channel = peer.channel.get_name(), %error, "inbound connection closed");
        }
    }

    /// Closes `stream` if its session has ended: in another one, its call IDs would belong to other calls.
    fn add_stripe(&self, stream: Stream, peer: Peer) {
        if let Some(session) = self.sessions.lock().get(&(peer.node, peer.channel))
            && session.session_id == peer.connection_id.session_id
        {
            drop((session.pool_events).try_send(PoolEvent::Opened(stream.into())));
        }
    }
}
