//! Turns a peer's address into a TCP connection: name resolution, then staggered attempts.

use std::{
    collections::HashMap,
    io,
    net::{SocketAddr, ToSocketAddrs},
    sync::Arc,
    thread,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{
    net::TcpStream,
    sync::watch,
    task::JoinSet,
    time::{Instant, sleep},
};

/// The kernel retransmits a lost SYN only after 1 s, so another attempt starts this much later.
const ATTEMPT_INTERVAL: Duration = Duration::from_millis(125);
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
pub(crate) struct Dialer {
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
        let mut resolution = self.refresh_name(address).subscribe();
        let addresses = {
            let resolution =
                resolution.wait_for(|state| !state.addresses.is_empty() || !state.is_running);
            let resolution = resolution.await.map_err(io::Error::other)?;
            if resolution.addresses.is_empty() {
                let error = resolution.error.as_deref().unwrap_or("it has no address");
                return Err(io::Error::other(format!(
                    "cannot resolve {address}: {error}"
                )));
            }
            resolution.addresses.clone()
        };
        connect_any(&addresses).await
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

/// Tries `addresses` in turn, without ending earlier attempts, and returns the first connection.
async fn connect_any(addresses: &[SocketAddr]) -> io::Result<TcpStream> {
    let mut attempts = JoinSet::new();
    let schedule = addresses
        .iter()
        .cycle()
        .take(addresses.len() + EXTRA_ATTEMPT_COUNT);
    for (index, &address) in schedule.enumerate() {
        attempts.spawn(TcpStream::connect(address));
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
