//! What both ends of an established connection do: write queued frames, and close on revocation.

use std::{convert::Infallible, io, sync::Arc, time::Duration};

use bulwark_protocol::topology::Topology;
use tokio::{io::ReadHalf, sync::watch};

use crate::{
    inbound::Server,
    link::Link,
    striping::Sender,
    tls::{Peer, Stream},
    writer::Writer,
};

/// The client closes a connection that had no frame and no call for one to two such intervals.
const IDLE_INTERVAL: Duration = Duration::from_secs(60);

/// An established connection.
pub(crate) struct Connection<'a> {
    pub(crate) stream: Stream,
    pub(crate) peer: Peer,
    pub(crate) link: &'a Link,
    pub(crate) server: &'a Arc<Server>,
}

impl Connection<'_> {
    /// Writes the link's frames while `read_frames` runs. Returns the reason for closing.
    pub(crate) async fn run<F>(self, read_frames: impl FnOnce(ReadHalf<Stream>) -> F) -> io::Error
    where
        F: Future<Output = io::Result<Infallible>>,
    {
        let is_client = matches!(self.stream, Stream::Client(_));
        let (reader, writer) = Writer::split_stream(self.stream, self.peer, self.server);
        let sender = Sender::new(self.server, self.link, self.peer, writer);

        let Err(error) = tokio::select! {
            biased;
            () = wait_for_revocation(self.server.topology.clone(), self.peer) => {
                Err(io::Error::new(io::ErrorKind::PermissionDenied, "the topology no longer pins the peer's key"))
            }
            result = read_frames(reader) => result,
            result = sender.run() => result,
            () = wait_until_idle(self.link), if is_client => Err(io::Error::other("idle")),
        };
        error
    }
}

async fn wait_for_revocation(mut topology: watch::Receiver<Arc<Topology>>, peer: Peer) {
    if topology
        .wait_for(|topology| !peer.is_pinned(topology))
        .await
        .is_err()
    {
        std::future::pending().await
    }
}

async fn wait_until_idle(link: &Link) {
    loop {
        tokio::time::sleep(IDLE_INTERVAL).await;
        if link.check_idle() {
            return;
        }
    }
}
