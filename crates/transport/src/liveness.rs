//! Finds the connections whose packets are silently dropped, by the kernel's retransmission timeouts.
//!
//! Only sent data shows that, and a check passes a chain of connections that are otherwise idle.
//! Invariant: one *stalled* connection tests all others of the process at once, so their timeouts do not add up.
//! A peer's kernel acknowledges data while its process is paused or busy, so neither is a stall.

use std::{collections::BTreeMap, convert::Infallible, os::fd::RawFd, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

use crate::{
    frame::{Frame, FrameKind},
    link::Link,
    tcp_state::{ACKNOWLEDGEMENT_TIMEOUT, TcpStateReader},
};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The consecutive retransmission timeouts of a stall. With the tail loss probe, three transmissions are unanswered.
pub(crate) const STALL_TIMEOUT_COUNT: u8 = 2;
/// A watched link gets a probe after this long without a write. An agent's heartbeats come sooner.
pub(crate) const MAX_WATCHED_IDLE_DURATION: Duration = Duration::from_millis(400);

/// The primary connection of a session.
struct Connection {
    socket: RawFd,
    link: Arc<Link>,
    is_client: bool,
    is_stalled: bool,
    /// The peer has acknowledged the frames that the session took before this time, so they cannot stall.
    acknowledged_at: Option<Instant>,
    close_signal: Arc<Notify>,
}

impl Link {
    /// Sends a frame that only the peer's kernel answers, unless data has left within `max_idle_duration`.
    pub(crate) fn send_probe(&self, max_idle_duration: Duration) {
        if self.measure_write_age() >= max_idle_duration {
            let _ = self.push_frame(Frame::new(FrameKind::Probe, 0, Bytes::new()));
        }
    }
}

impl Connection {
    /// Returns whether the connection has just stalled.
    fn update_stall(&mut self, read_state: &TcpStateReader) -> bool {
        let (now, age) = (Instant::now(), self.link.measure_write_age());
        let is_acknowledged = self.acknowledged_at.is_some_and(|time| now - time < age);
        if !self.is_stalled && (is_acknowledged || age >= ACKNOWLEDGEMENT_TIMEOUT) {
            return false;
        }
        let Ok(state) = read_state(self.socket) else {
            return false;
        };
        // Frames that a session has just taken may not have reached the socket.
        let is_drained = state.pending_length == 0 && state.timeout_count == 0;
        self.acknowledged_at = is_drained.then(|| now - CHECK_INTERVAL);
        let is_stalled = state.timeout_count >= STALL_TIMEOUT_COUNT;
        let has_changed = std::mem::replace(&mut self.is_stalled, is_stalled) != is_stalled;
        if has_changed {
            self.link.set_failing(is_stalled);
        }
        has_changed && is_stalled
    }
}

/// All sessions of a process.
#[derive(Default)]
pub(crate) struct StallMonitor {
    connections: Mutex<BTreeMap<u64, Connection>>,
}

/// Keeps a connection in its monitor. Drop it no later than the socket.
pub(crate) struct Registration<'a> {
    monitor: &'a StallMonitor,
    id: u64,
    close_signal: Arc<Notify>,
}

impl Registration<'_> {
    /// Ends when the session must close.
    pub(crate) async fn wait_for_close(&self) {
        self.close_signal.notified().await;
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.monitor.connections.lock().remove(&self.id);
    }
}

impl StallMonitor {
    pub(crate) fn register_connection(
        &self,
        socket: RawFd,
        link: Arc<Link>,
        is_client: bool,
    ) -> Registration<'_> {
        let close_signal = Arc::<Notify>::default();
        let connection = Connection {
            socket,
            link,
            is_client,
            is_stalled: false,
            acknowledged_at: None,
            close_signal: close_signal.clone(),
        };
        let mut connections = self.connections.lock();
        let id = connections.last_key_value().map_or(0, |(id, _)| id + 1);
        connections.insert(id, connection);
        Registration {
            monitor: self,
            id,
            close_signal,
        }
    }

    pub(crate) async fn check_connections(&self, read_state: &TcpStateReader) -> Infallible {
        let (mut has_new_stall, mut next_probe_time) = (false, Instant::now());
        loop {
            sleep(CHECK_INTERVAL).await;
            let connections = &mut *self.connections.lock();
            for connection in connections.values_mut() {
                has_new_stall |= connection.update_stall(read_state);
                if connection.link.is_watched() {
                    connection.link.send_probe(MAX_WATCHED_IDLE_DURATION);
                }
            }
            // On a lossy network, probes stall too.
            if has_new_stall && Instant::now() >= next_probe_time {
                (has_new_stall, next_probe_time) =
                    (false, Instant::now() + ACKNOWLEDGEMENT_TIMEOUT);
                (connections.values())
                    .for_each(|connection| connection.link.send_probe(CHECK_INTERVAL));
            }
            // Random loss stalls no majority. Accepted connections do not count, since peers replace them.
            let opened = || connections.values().filter(|entry| entry.is_client);
            if 2 * opened().filter(|entry| entry.is_stalled).count() > opened().count() {
                (connections.values().filter(|entry| entry.is_stalled))
                    .for_each(|entry| entry.close_signal.notify_one());
            }
        }
    }
}
