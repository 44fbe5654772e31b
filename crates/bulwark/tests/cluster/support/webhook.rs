//! An endpoint that accepts and records every bank's callbacks.

use std::sync::{
    Arc, Mutex,
    atomic::{AtomicBool, Ordering},
};

use axum::{Router, extract::Path, http::StatusCode, routing::post};
use bulwark_types::ids::{BankId, JobId};
use tokio::net::TcpListener;

pub struct Webhook {
    /// The callback URL, in which `{bank}` stands for the bank's ID.
    pub url: String,
    callbacks: Arc<Mutex<Vec<(BankId, String)>>>,
    is_available: Arc<AtomicBool>,
}

impl Webhook {
    pub async fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let webhook = Self {
            url: format!("http://{}/{{bank}}", listener.local_addr().unwrap()),
            callbacks: Arc::default(),
            is_available: Arc::new(true.into()),
        };
        let callbacks = webhook.callbacks.clone();
        let is_available = webhook.is_available.clone();
        let record_callback = async move |Path(bank): Path<BankId>, body: String| {
            if !is_available.load(Ordering::Relaxed) {
                return StatusCode::SERVICE_UNAVAILABLE;
            }
            callbacks.lock().unwrap().push((bank, body));
            StatusCode::OK
        };
        let router = Router::new().route("/{bank}", post(record_callback));
        tokio::spawn(axum::serve(listener, router).into_future());
        webhook
    }

    /// While it is unavailable, it answers 503 and records nothing.
    pub fn set_available(&self, is_available: bool) {
        self.is_available.store(is_available, Ordering::Relaxed);
    }

    /// Returns the bank and the body of each callback of `job_id`.
    pub fn list_callbacks(&self, job_id: JobId) -> Vec<(BankId, String)> {
        let mut callbacks = self.callbacks.lock().unwrap().clone();
        callbacks.retain(|(_, body)| body.contains(&job_id.to_string()));
        callbacks
    }
}
