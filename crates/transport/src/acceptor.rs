//! Accepts TCP connections up to a limit, at which the one that has been idle longest is closed.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use parking_lot::Mutex;
use rustix::{
    io::Errno,
    process::{Resource, getrlimit},
};
use tokio::{
    net::{TcpListener, TcpStream},
    sync::Notify,
    time::{Instant, sleep},
};

/// A connection has this long to send its first request, and to receive its last response.
const MIN_IDLE_DURATION: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(20);
const ERROR_RETRY_INTERVAL: Duration = Duration::from_millis(100);

/// The most connections of one listener.
#[derive(Debug, Clone, Copy)]
pub struct ConnectionLimit {
    /// The limit if the process may open enough files.
    pub max_count: usize,
    /// The listener's share of the soft limit on open files.
    pub file_limit_percent: u64,
}

/// The time since which a connection is idle, and its ID.
type IdleKey = (Instant, u64);

#[derive(Default)]
struct Connections {
    open_count: usize,
    /// Whether an accepted connection waits for a slot.
    has_waiting: bool,
    idle: BTreeMap<IdleKey, Arc<Notify>>,
}

/// A listener that idle connections cannot exhaust.
pub struct Acceptor {
    listener: TcpListener,
    max_count: usize,
    connections: Arc<Mutex<Connections>>,
    next_id: u64,
}

impl Acceptor {
    /// Applies `limit` to `listener`.
    pub fn new(listener: TcpListener, limit: ConnectionLimit) -> Self {
        let file_limit = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let file_count = file_limit.saturating_mul(limit.file_limit_percent) / 100;
        Self {
            listener,
            max_count: (limit.max_count as u64).min(file_count).max(1) as usize,
            connections: Arc::default(),
            next_id: 0,
        }
    }

    /// Returns the next connection. While all slots are busy, it waits.
    pub async fn accept_connection(&mut self) -> (TcpStream, Arc<ConnectionSlot>) {
        let stream = loop {
            match self.listener.accept().await {
                Ok((stream, _)) => break stream,
                Err(error) => {
                    let is_file_limit = Errno::from_io_error(&error) == Some(Errno::MFILE);
                    if is_file_limit && self.evict_connection().await {
                        continue;
                    }
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ERROR_RETRY_INTERVAL).await;
                }
            }
        };
        while self.connections.lock().open_count >= self.max_count {
            if self.evict_connection().await {
                break;
            }
            self.connections.lock().has_waiting = true;
            sleep(RETRY_INTERVAL).await;
        }
        self.connections.lock().has_waiting = false;
        self.connections.lock().open_count += 1;
        self.next_id += 1;
        let slot = ConnectionSlot {
            id: self.next_id,
            connections: self.connections.clone(),
            eviction: Arc::default(),
            idle_key: Mutex::new(None),
        };
        slot.set_idle(true);
        (stream, Arc::new(slot))
    }

    /// Returns whether a connection was idle for long enough to be closed.
    async fn evict_connection(&self) -> bool {
        let eviction = (self.connections.lock().idle.first_entry())
            .filter(|entry| entry.key().0.elapsed() >= MIN_IDLE_DURATION)
            .map(|entry| entry.remove());
        let Some(eviction) = eviction else {
            return false;
        };
        eviction.notify_one();
        metrics::counter!("bulwark_evicted_connections_total").increment(1);
        // Lets the connection's task close its socket.
        tokio::task::yield_now().await;
        true
    }
}

/// Counts one connection toward its listener's limit until it is dropped. It starts as idle.
pub struct ConnectionSlot {
    id: u64,
    connections: Arc<Mutex<Connections>>,
    eviction: Arc<Notify>,
    idle_key: Mutex<Option<IdleKey>>,
}

impl ConnectionSlot {
    /// Runs `task`, which owns the connection. Returns `None` if the connection is evicted first.
    pub async fn run_until_evicted<T>(&self, task: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            () = self.eviction.notified() => None,
            output = task => Some(output),
        }
    }

    /// Exempts the connection from eviction until the guard is dropped. One guard exists at a time.
    pub fn mark_busy(self: &Arc<Self>) -> BusyGuard {
        self.set_idle(false);
        BusyGuard(self.clone())
    }

    /// Returns whether another connection waits for a slot. This one must then close after its response, since a
    /// client that reuses it at once would never let it be evicted.
    pub fn must_close(&self) -> bool {
        self.connections.lock().has_waiting
    }

    fn set_idle(&self, is_idle: bool) {
        let mut connections = self.connections.lock();
        let new_key = is_idle.then(|| (Instant::now(), self.id));
        if let Some(old_key) = std::mem::replace(&mut *self.idle_key.lock(), new_key) {
            connections.idle.remove(&old_key);
        }
        (connections.idle).extend(new_key.map(|key| (key, self.eviction.clone())));
    }
}

impl Drop for ConnectionSlot {
    fn drop(&mut self) {
        self.set_idle(false);
        self.connections.lock().open_count -= 1;
    }
}

/// See [`ConnectionSlot::mark_busy`].
pub struct BusyGuard(Arc<ConnectionSlot>);

impl Drop for BusyGuard {
    fn drop(&mut self) {
        self.0.set_idle(true);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn is_evicted(slot: &ConnectionSlot) -> bool {
        slot.run_until_evicted(async {}).await.is_none()
    }

    #[tokio::test]
    async fn the_connection_that_is_idle_longest_is_evicted_and_a_busy_one_never() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let limit = ConnectionLimit {
            max_count: 3,
            file_limit_percent: 100,
        };
        let mut acceptor = Acceptor::new(listener, limit);
        let mut open_connection = async || {
            let _client = TcpStream::connect(address).await.unwrap();
            acceptor.accept_connection().await.1
        };
        let (busy, reused, unused) = (
            open_connection().await,
            open_connection().await,
            open_connection().await,
        );
        let _guard = busy.mark_busy();
        drop(reused.mark_busy());

        let _fourth = open_connection().await;
        assert!(is_evicted(&unused).await && !is_evicted(&reused).await);
        drop(unused);
        let _fifth = open_connection().await;
        assert!(is_evicted(&reused).await && !is_evicted(&busy).await);
    }
}
