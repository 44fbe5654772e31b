//! The demo's loan desk: it submits checks, and receives and verifies their callbacks.

use std::{net::Ipv4Addr, time::Duration};

use anyhow::{Context, ensure};
use axum::{Router, body::Bytes, http::HeaderMap, routing::post};
use bulwark_deploy::BankManifest;
use bulwark_messages::document::JobDocument;
use bulwark_types::receipt::{Jwks, ReceiptPayload};
use standardwebhooks::Webhook;
use tokio::{net::TcpListener, sync::mpsc, time::Instant};

use super::samples::Sample;
use crate::agent_client::AgentClient;

const CALLBACK_TIMEOUT: Duration = Duration::from_secs(30);
const CALLBACK_QUEUE_CAPACITY: usize = 16;

/// An HTTP server on loopback that queues the callbacks that it receives.
pub struct CallbackServer {
    pub url: String,
    receiver: mpsc::Receiver<(HeaderMap, Bytes)>,
}

pub struct LoanDesk {
    pub client: AgentClient,
    callbacks: CallbackServer,
    webhook: Webhook,
    jwks: Jwks,
}

/// A check whose callback, receipt and verdict have been verified.
pub struct VerifiedCheck {
    pub document: JobDocument,
    pub payload: ReceiptPayload,
    pub acknowledgement_latency: Duration,
    pub callback_latency: Duration,
}

impl CallbackServer {
    pub async fn start() -> anyhow::Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
        let url = format!("http://{}/", listener.local_addr()?);
        let (sender, receiver) = mpsc::channel(CALLBACK_QUEUE_CAPACITY);
        let handler = post(move |headers, body| async move {
            // The receiver is gone once the demo has ended.
            sender.send((headers, body)).await.ok();
        });
        tokio::spawn(axum::serve(listener, Router::new().route("/", handler)).into_future());
        Ok(Self { url, receiver })
    }
}

impl LoanDesk {
    pub async fn connect(bank: &BankManifest, callbacks: CallbackServer) -> anyhow::Result<Self> {
        let client = AgentClient::for_bank(bank)?;
        let jwks = client.fetch_json("/.well-known/jwks.json").await?;
        let webhook = Webhook::new(bank.webhook_secret.expose())?;
        Ok(Self {
            client,
            callbacks,
            webhook,
            jwks,
        })
    }

    /// Runs the check of `sample`, and fails unless it ends in the expected, validly signed verdict.
    pub async fn run_check(&mut self, sample: &Sample) -> anyhow::Result<VerifiedCheck> {
        let start = Instant::now();
        let job_id = self
            .client
            .submit_check(sample.borrower_id, &sample.build_request())
            .await?
            .job_id;
        let acknowledgement_latency = start.elapsed();
        // The callback of an earlier job may repeat.
        let document = loop {
            let document = self.receive_callback().await?;
            if document.job_id == job_id {
                break document;
            }
        };
        let callback_latency = start.elapsed();
        ensure!(
            document.verdict == Some(sample.expected_verdict),
            "the check of {} is {:?} with verdict {:?}, expected {:?}",
            sample.borrower_id,
            document.state,
            document.verdict,
            sample.expected_verdict
        );
        let payload = document.verify_with_request(&self.jwks, &sample.build_request(), None)?;
        Ok(VerifiedCheck {
            document,
            payload,
            acknowledgement_latency,
            callback_latency,
        })
    }

    async fn receive_callback(&mut self) -> anyhow::Result<JobDocument> {
        let callback = tokio::time::timeout(CALLBACK_TIMEOUT, self.callbacks.receiver.recv()).await;
        let (headers, body) = callback.ok().flatten().context("no callback arrived")?;
        self.webhook
            .verify(&body, &headers)
            .context("the callback's signature is invalid")?;
        Ok(serde_json::from_slice(&body)?)
    }
}
