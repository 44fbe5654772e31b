//! Opens and closes the stripes of a session.
//!
//! Only the client can connect, so the server asks it with [`FrameKind::OpenStripes`]. Either end closes
//! an idle stripe: it sends [`FrameKind::CloseStripe`], and reads on until the other has done the same.

use std::{collections::BTreeMap, io, sync::Arc, time::Duration};

use bytes::Bytes;
use tokio::{
    sync::mpsc,
    task::JoinSet,
    time::{Instant, Interval, MissedTickBehavior, interval_at, sleep},
};

use crate::{
    frame::{Frame, FrameKind},
    handshake_pacer::IDLE_RECONNECT_INTERVAL,
    inbound::PoolEvent,
    session::Session,
    tls::{ConnectionId, Stream},
    writer::Writer,
};

/// The most connections of a session, with the primary one.
pub(crate) const MAX_CONNECTION_COUNT: usize = 16;
/// A stripe or a session closes after one to two such intervals without a frame.
pub(crate) const IDLE_INTERVAL: Duration = Duration::from_secs(60);
const PRIMARY_INDEX: u64 = 0;

/// The connections of a session. They close when this is dropped.
pub(crate) struct Pool {
    session: Arc<Session>,
    /// By index, in the order of opening.
    pub(crate) writers: BTreeMap<u64, Writer>,
    last_index: u64,
    /// One for each stripe, which connects or reads.
    tasks: JoinSet<PoolEvent>,
    events: mpsc::Receiver<PoolEvent>,
    idle_checks: Interval,
}

impl Pool {
    pub(crate) fn new(
        session: Arc<Session>,
        primary: Writer,
        events: mpsc::Receiver<PoolEvent>,
    ) -> Self {
        let mut idle_checks = interval_at(Instant::now() + IDLE_INTERVAL, IDLE_INTERVAL);
        idle_checks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            session,
            writers: [(PRIMARY_INDEX, primary)].into(),
            last_index: PRIMARY_INDEX,
            tasks: JoinSet::new(),
            events,
            idle_checks,
        }
    }

    pub(crate) fn get_primary(&mut self) -> &mut Writer {
        (self.writers.get_mut(&PRIMARY_INDEX)).expect("the primary connection is never removed")
    }

    /// Waits for the argument of [`Self::handle_event`]. Cancel-safe.
    pub(crate) async fn wait_for_event(&mut self) -> io::Result<PoolEvent> {
        tokio::select! {
            biased;
            Some(result) = self.tasks.join_next() => Ok(result?),
            _ = self.idle_checks.tick() => Ok(PoolEvent::IdleCheck),
            Some(event) = self.events.recv() => Ok(event),
        }
    }

    /// An error ends the session.
    pub(crate) async fn handle_event(&mut self, event: PoolEvent) -> io::Result<()> {
        match event {
            PoolEvent::Requested(count) => self.connect_stripes(count),
            PoolEvent::Opened(stream) => self.add_stripe(*stream)?,
            PoolEvent::ReaderEnded(index, result) => {
                result?;
                self.close_stripe(index).await?;
            }
            PoolEvent::ConnectFailed => {}
            PoolEvent::IdleCheck => self.close_idle_connections().await?,
        }
        Ok(())
    }

    /// Starts to open `count` more connections than are open, within [`MAX_CONNECTION_COUNT`].
    pub(crate) async fn request_stripes(&mut self, count: usize) -> io::Result<()> {
        let total_count = MAX_CONNECTION_COUNT.min(self.writers.len() + count);
        if self.session.is_client {
            self.connect_stripes(total_count);
        } else if total_count > self.writers.len() {
            let frame = Frame::new(FrameKind::OpenStripes, total_count as u32, Bytes::new());
            self.get_primary().write_frames(&[frame]).await?;
        }
        Ok(())
    }

    fn connect_stripes(&mut self, total_count: usize) {
        while 1 + self.tasks.len() < total_count.min(MAX_CONNECTION_COUNT) {
            let (server, peer) = (self.session.server.clone(), self.session.peer);
            let id = ConnectionId {
                is_stripe: true,
                ..peer.connection_id
            };
            self.tasks.spawn(async move {
                match server.connect(peer.node, peer.channel, id).await {
                    Ok((stream, _)) => PoolEvent::Opened(stream.into()),
                    Err(error) => {
                        tracing::debug!(peer = %peer.node, %error, "cannot open a stripe");
                        sleep(IDLE_RECONNECT_INTERVAL).await;
                        PoolEvent::ConnectFailed
                    }
                }
            });
        }
    }

    fn add_stripe(&mut self, stream: Stream) -> io::Result<()> {
        // A client may replace stripes whose end this process has not read yet.
        if self.tasks.len() >= 2 * MAX_CONNECTION_COUNT {
            return Err(io::Error::other("the client opened too many stripes"));
        }
        self.last_index += 1;
        let (session, index) = (self.session.clone(), self.last_index);
        let (reader, writer) = Writer::split_stream(stream, session.peer, &session.server);
        self.writers.insert(index, writer);
        (self.tasks)
            .spawn(async move { PoolEvent::ReaderEnded(index, session.read_frames(reader).await) });
        Ok(())
    }

    async fn close_stripe(&mut self, index: u64) -> io::Result<()> {
        let frame = Frame::new(FrameKind::CloseStripe, 0, Bytes::new());
        match self.writers.remove(&index) {
            Some(mut writer) => writer.write_frames(&[frame]).await,
            None => Ok(()),
        }
    }

    async fn close_idle_connections(&mut self) -> io::Result<()> {
        if self.session.is_client && self.session.link.check_idle() {
            return Err(io::Error::other("idle"));
        }
        let mut idle_indexes = Vec::new();
        for (&index, writer) in self.writers.range_mut(PRIMARY_INDEX + 1..) {
            if writer.update_state()?.idle_duration >= IDLE_INTERVAL {
                idle_indexes.push(index);
            }
        }
        for index in idle_indexes {
            self.close_stripe(index).await?;
        }
        Ok(())
    }
}
