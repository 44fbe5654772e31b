//! The banks' webhook endpoints, at `/{bank}` on one port. Callbacks are only recorded here, and
//! verified after the run.

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use axum::{
    Router,
    extract::{Path, State},
    http::{HeaderMap, StatusCode},
    routing::post,
    serve::ListenerExt,
};
use bulwark_types::ids::{BankId, JobId};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio::{net::TcpListener, sync::watch};
use tokio_util::sync::CancellationToken;

use super::RunClock;
use crate::history::Callback;

/// How a bank's endpoint treats a callback.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum EndpointMode {
    /// Answers 204.
    Up,
    /// Answers 503.
    Down,
    /// Answers 503 when the mode changes.
    Stalled,
}

/// Receives and records callbacks.
pub(crate) struct Webhook {
    clock: RunClock,
    modes: BTreeMap<BankId, watch::Sender<EndpointMode>>,
    callbacks: Mutex<Vec<Callback>>,
    deliveries: Mutex<HashMap<JobId, CancellationToken>>,
}

/// Returns the callback URL of `bank` for a receiver on `port`.
pub(crate) fn format_callback_url(port: u16, bank: BankId) -> String {
    format!("http://127.0.0.1:{port}/{bank}")
}

impl Webhook {
    /// Creates the endpoints of `banks`, with room for `job_count` jobs.
    pub(super) fn new(
        clock: RunClock,
        banks: impl Iterator<Item = BankId>,
        job_count: usize,
    ) -> Self {
        Self {
            clock,
            modes: banks
                .map(|bank| (bank, watch::Sender::new(EndpointMode::Up)))
                .collect(),
            callbacks: Mutex::new(Vec::with_capacity(job_count)),
            deliveries: Mutex::new(HashMap::with_capacity(job_count)),
        }
    }

    /// Serves the endpoints on `listener`, until the future is dropped.
    pub async fn serve_requests(self: Arc<Self>, listener: TcpListener) -> std::io::Result<()> {
        let router = Router::new()
            .route("/{bank}", post(receive_callback))
            .with_state(self);
        axum::serve(
            listener.tap_io(|stream| drop(stream.set_nodelay(true))),
            router,
        )
        .await
    }

    /// Changes how the endpoint of `bank` treats callbacks.
    pub fn set_mode(&self, bank: BankId, mode: EndpointMode) {
        self.modes[&bank].send_replace(mode);
    }

    /// Returns a token that is cancelled once a callback of `job_id` has been accepted.
    pub(super) fn watch_delivery(&self, job_id: JobId) -> CancellationToken {
        self.deliveries.lock().entry(job_id).or_default().clone()
    }

    /// Removes and returns the recorded callbacks.
    pub(super) fn take_callbacks(&self) -> Vec<Callback> {
        std::mem::take(&mut self.callbacks.lock())
    }
}

async fn receive_callback(
    State(webhook): State<Arc<Webhook>>,
    Path(bank): Path<BankId>,
    headers: HeaderMap,
    body: Bytes,
) -> StatusCode {
    let Some(mode) = webhook.modes.get(&bank) else {
        return StatusCode::NOT_FOUND;
    };
    let get_header = |name| {
        let value = headers.get(name).and_then(|value| value.to_str().ok());
        value.unwrap_or_default().to_owned()
    };
    let callback = Callback {
        bank,
        received_us: webhook.clock.get_time_us(),
        is_accepted: *mode.borrow() == EndpointMode::Up,
        webhook_id: get_header("webhook-id"),
        webhook_timestamp: get_header("webhook-timestamp"),
        webhook_signature: get_header("webhook-signature"),
        body: Bytes::copy_from_slice(&body),
    };
    let (is_accepted, job_id) = (callback.is_accepted, callback.webhook_id.parse());
    webhook.callbacks.lock().push(callback);
    if !is_accepted {
        mode.subscribe()
            .wait_for(|&mode| mode != EndpointMode::Stalled)
            .await
            .ok();
        return StatusCode::SERVICE_UNAVAILABLE;
    }
    if let Ok(job_id) = job_id {
        webhook.watch_delivery(job_id).cancel();
    }
    StatusCode::NO_CONTENT
}
