//! Turns a peer's address into a TCP connection: name resolution, then staggered attempts.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    os::fd::AsRawFd,
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

use crate::tcp_state::{MIN_RTO, set_min_rto};

/// The kernel retransmits a lost SYN only after 1 s, so another attempt starts this much later.
pub(crate) const ATTEMPT_INTERVAL: Duration = Duration::from_millis(125);
/// Attempts beyond one for each address. The last has `ATTEMPT_INTERVAL` to finish.
const EXTRA_ATTEMPT_COUNT: usize = 7;
/// A name is resolved again when it is used, at most this often.
const REFRESH_INTERVAL: Duration = Duration::from_secs(1);

/// Resolves `HOST:PORT`, and may block for as long as the nameservers' timeouts.
pub(crate) type Resolver = Arc<dyn Fn(&str) -> io::Result<Vec<SocketAddr>> + Send + Sync>;

#[derive(Default)]
struct Resolution {
    /// The last successful result, which outlives later failures.
    addresses: Vec<SocketAddr>,
    error: Option<String>,
    is_running: bool,
    refresh_time: Option<Instant>,
}

/// Caches resolved names, so that a slow resolver delays at most a name's first connection.
pub struct Dialer {
    resolver: Resolver,
    resolutions: Mutex<HashMap<String, watch::Sender<Resolution>>>,
}

impl Default for Dialer {
    fn default() -> Self {
        Self::new(Arc::new(|address| Ok(address.to_socket_addrs()?.collect())))
    }
}

impl Dialer {
    pub(crate) fn new(resolver: Resolver) -> Self {
        Self {
            resolver,
            resolutions: Mutex::default(),
        }
    }

    /// Connects to `address`, which is `HOST:PORT`. Name resolution has no timeout but the resolver's.
    pub(crate) async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        if let Ok(address) = address.parse() {
            return connect_any(&[address]).await;
        }
        connect_any(&self.resolve_name(address, Duration::ZERO).await?).await
    }

    /// Resolves `address`, which is `HOST:PORT`, with one thread for all concurrent callers. Returns the
    /// last successful result, if there is one, once the resolver fails or exceeds `refresh_timeout`.
    pub async fn resolve_name(
        &self,
        address: &str,
        refresh_timeout: Duration,
    ) -> io::Result<Vec<SocketAddr>> {
        let mut resolution = self.refresh_name(address).subscribe();
        if !refresh_timeout.is_zero() {
            let refresh = resolution.wait_for(|state| !state.is_running);
            drop(tokio::time::timeout(refresh_timeout, refresh).await);
        }
        let resolution =
            resolution.wait_for(|state| !state.addresses.is_empty() || !state.is_running);
        let resolution = resolution.await.map_err(io::Error::other)?;
        if resolution.addresses.is_empty() {
            let error = resolution.error.as_deref().unwrap_or("it has no address");
            return Err(io::Error::other(format!(
                "cannot resolve {address}: {error}"
            )));
        }
        Ok(resolution.addresses.clone())
    }

    /// Starts to resolve `address`, unless it is numeric or was resolved before.
    pub(crate) fn prefetch_name(&self, address: &str) {
        if address.parse::<SocketAddr>().is_err() && !self.resolutions.lock().contains_key(address)
        {
            self.refresh_name(address);
        }
    }

    fn refresh_name(&self, address: &str) -> watch::Sender<Resolution> {
        let resolution = self
            .resolutions
            .lock()
            .entry(address.into())
            .or_default()
            .clone();
        let is_due = resolution.send_if_modified(|state| {
            let is_due =
                !state.is_running && state.refresh_time.is_none_or(|time| time <= Instant::now());
            state.is_running |= is_due;
            is_due
        });
        if is_due {
            let (resolver, address, sender) = (
                self.resolver.clone(),
                address.to_owned(),
                resolution.clone(),
            );
            // Not Tokio's blocking pool, for which a process would wait when it exits.
            let thread = thread::Builder::new().name("resolver".into());
            if let Err(error) = thread.spawn(move || record_result(&sender, resolver(&address))) {
                record_result(&resolution, Err(error));
            }
        }
        resolution
    }
}

fn record_result(resolution: &watch::Sender<Resolution>, result: io::Result<Vec<SocketAddr>>) {
    resolution.send_modify(|state| {
        match result {
            Ok(addresses) => state.addresses = addresses,
            Err(error) => state.error = Some(error.to_string()),
        }
        state.is_running = false;
        state.refresh_time = Some(Instant::now() + REFRESH_INTERVAL);
    });
}

async fn connect_socket(address: SocketAddr) -> io::Result<TcpStream> {
    let socket = match address {
        SocketAddr::V4(_) => TcpSocket::new_v4()?,
        SocketAddr::V6(_) => TcpSocket::new_v6()?,
    };
    // Before the first round trip, from whose RTO the later ones decay only slowly.
    set_min_rto(socket.as_raw_fd(), MIN_RTO);
    socket.connect(address).await
}

/// Tries `addresses` in turn, without ending earlier attempts, and returns the first connection.
async fn connect_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    let schedule = addresses
        .iter()
        .cycle()
        .take(addresses.len() + EXTRA_ATTEMPT_COUNT);
    for (index, &address) in schedule.enumerate() {
        attempts.spawn(connect_socket(address));
        tokio::select! {
            biased;
            Some(result) = attempts.join_next() => match result? {
                Err(_) if index + 1 < addresses.len() => {}
                Err(_) if !attempts.is_empty() => sleep(ATTEMPT_INTERVAL).await,
                result => return result,
            },
            () = sleep(ATTEMPT_INTERVAL) => {}
        }
    }
    Err(io::ErrorKind::TimedOut.into())
}

#[cfg(test)]
mod tests {
    use socket2::{Domain, Socket, Type};
    use tokio::{net::TcpListener, time::timeout};

    use super::*;

    const TIMEOUT: Duration = Duration::from_secs(30);

    async fn bind_listener() -> (TcpListener, SocketAddr) {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        (listener, address)
    }

    /// Returns a socket that refuses connections until it listens.
    fn bind_socket() -> (Socket, SocketAddr) {
        let socket = Socket::new(Domain::IPV4, Type::STREAM, None).unwrap();
        socket
            .bind(&SocketAddr::from(([127, 0, 0, 1], 0)).into())
            .unwrap();
        let address = socket.local_addr().unwrap().as_socket().unwrap();
        (socket, address)
    }

    async fn connect_until(dialer: &Dialer, expected: SocketAddr) {
        while dialer
            .connect("peer.test:1")
            .await
            .and_then(|stream| stream.peer_addr())
            .ok()
            != Some(expected)
        {
            sleep(Duration::from_millis(100)).await;
        }
    }

    #[tokio::test]
    async fn a_name_outlives_a_failed_resolution_and_follows_a_new_address() {
        let ((_old_listener, old_address), (_new_listener, new_address)) =
            (bind_listener().await, bind_listener().await);
        let (results, receiver) = std::sync::mpsc::sync_channel(0);
        let receiver = Mutex::new(receiver);
        let dialer = Dialer::new(Arc::new(move |_| {
            receiver.lock().recv().map_err(io::Error::other)?
        }));
        // Waits for a resolution, which only a connection attempt starts, and gives it `result`.
        let resolve_next = async |result: fn(SocketAddr) -> io::Result<Vec<SocketAddr>>,
                                  address| {
            while results.try_send(result(address)).is_err() {
                let stream = dialer.connect("peer.test:1").await.unwrap();
                assert_eq!(stream.peer_addr().unwrap(), old_address);
                sleep(Duration::from_millis(100)).await;
            }
        };
        let steps = async {
            dialer.prefetch_name("peer.test:1");
            results.send(Ok(vec![old_address])).unwrap();
            resolve_next(|_| Err(io::ErrorKind::TimedOut.into()), old_address).await;
            resolve_next(|address| Ok(vec![address]), new_address).await;
            connect_until(&dialer, new_address).await;
        };
        timeout(TIMEOUT, steps).await.unwrap();
    }

    #[tokio::test]
    async fn a_failed_resolution_names_the_address_and_the_cause() {
        let dialer = Dialer::new(Arc::new(|_| Err(io::Error::other("no such host"))));
        let error = dialer.connect("peer.test:1").await.unwrap_err();
        assert_eq!(
            error.to_string(),
            "cannot resolve peer.test:1: no such host"
        );
    }

    #[tokio::test]
    async fn a_silent_and_a_refusing_address_are_skipped() {
        let ((silent_socket, silent_address), (_refusing_socket, refusing_address)) =
            (bind_socket(), bind_socket());
        // With a full accept queue, the kernel drops further SYNs.
        silent_socket.listen(0).unwrap();
        let _queued_stream = TcpStream::connect(silent_address).await.unwrap();
        let (_listener, address) = bind_listener().await;
        let stream = connect_any(&[silent_address, refusing_address, address])
            .await
            .unwrap();
        assert_eq!(stream.peer_addr().unwrap(), address);
        let error = connect_any(&[refusing_address]).await.unwrap_err();
        assert_eq!(error.kind(), io::ErrorKind::ConnectionRefused);
    }
}
