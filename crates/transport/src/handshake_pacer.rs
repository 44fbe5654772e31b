//! Delays the handshakes for which no frame waits, so that hundreds of them cannot fill a thread's task queue.
//!
//! Invariant: each pass over that queue starts a bounded number of such handshakes, and continues all that have
//! started. So on a starved thread they end in time, one group after another, and other work passes between them.
//! A silent peer delays no other. See `journal/bugs/handshake-storm-sustains-itself.md`.

use std::time::Duration;

use tokio::{
    sync::{Mutex, Notify, Semaphore},
    task::yield_now,
    time::{Instant, sleep_until, timeout},
};

use crate::dialer::ATTEMPT_INTERVAL;

/// Between the attempts that no frame depends on: of a stripe, or of an idle link that is kept open.
pub(crate) const IDLE_RECONNECT_INTERVAL: Duration = Duration::from_secs(1);
/// With a round trip of 20 ms, this opens 270 links in a second.
pub(crate) const MAX_CONNECT_COUNT: usize = 16;

pub(crate) struct HandshakePacer {
    connect_permits: Semaphore,
    /// A LIFO lock, which is free while it stores a notification.
    accept_lock: Notify,
    next_confirmation_time: Mutex<Instant>,
}

impl Default for HandshakePacer {
    fn default() -> Self {
        let accept_lock = Notify::new();
        accept_lock.notify_one();
        Self {
            connect_permits: Semaphore::new(MAX_CONNECT_COUNT),
            accept_lock,
            next_confirmation_time: Mutex::new(Instant::now()),
        }
    }
}

impl HandshakePacer {
    /// Runs `connect` with a permit, or as soon as `demand` ends. It keeps the permit for at most [`ATTEMPT_INTERVAL`].
    pub(crate) async fn pace_connect<T>(
        &self,
        demand: impl Future<Output = ()>,
        connect: impl Future<Output = T>,
    ) -> T {
        let permit = tokio::select! {
            biased;
            () = demand => None,
            permit = self.connect_permits.acquire() => permit.ok(),
        };
        let mut connect = std::pin::pin!(connect);
        let result = timeout(ATTEMPT_INTERVAL, &mut connect).await;
        drop(permit);
        match result {
            Ok(output) => output,
            Err(_) => connect.await,
        }
    }

    /// Returns to one caller in each [`IDLE_RECONNECT_INTERVAL`], so one lost link reopens at once, and many gradually.
    pub(crate) async fn pace_key_confirmation(&self) {
        let mut next_time = self.next_confirmation_time.lock().await;
        sleep_until(*next_time).await;
        *next_time = Instant::now() + IDLE_RECONNECT_INTERVAL;
    }

    /// Returns to one caller in each pass over the task queue. The newest comes first, since in a long queue the
    /// oldest would reach its timeout during the handshake.
    pub(crate) async fn pace_accept(&self) {
        self.accept_lock.notified().await;
        scopeguard::defer!(self.accept_lock.notify_last());
        yield_now().await;
    }
}
