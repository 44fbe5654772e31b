//! The admin server: `/metrics`, `/healthz` and `/readyz`.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::{Router, http::StatusCode, routing::get};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;

use crate::NodeContext;

const HISTOGRAM_BUCKETS: [f64; 13] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0,
];
/// Histogram samples are buffered until a scrape or an upkeep.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// What `/readyz` reports. A process starts as not ready.
#[derive(Debug, Clone, Default)]
pub struct Readiness(Arc<AtomicBool>);

impl Readiness {
    /// Sets whether the process can do its work.
    pub fn set_ready(&self, is_ready: bool) {
        if self.0.swap(is_ready, Ordering::Relaxed) != is_ready {
            tracing::info!(is_ready, "readiness changed");
        }
    }

    /// Returns whether the process can do its work.
    pub fn is_ready(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

/// Installs the process-wide metrics recorder.
pub(crate) fn install_recorder() -> anyhow::Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets(&HISTOGRAM_BUCKETS)?
        .install_recorder()?;
    let upkeep_handle = handle.clone();
    tokio::spawn(async move {
        loop {
            tokio::time::sleep(UPKEEP_INTERVAL).await;
            upkeep_handle.run_upkeep();
        }
    });
    Ok(handle)
}

pub(crate) fn spawn_server(
    listener: TcpListener,
    metrics: PrometheusHandle,
    context: &NodeContext,
) {
    let (readiness, shutdown) = (context.readiness.clone(), context.shutdown.clone());
    let topology = context.topology.clone();
    let get_readiness = async move || {
        if readiness.is_ready() && !shutdown.is_cancelled() {
            (StatusCode::OK, "ready\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "not ready\n")
        }
    };
    let render_metrics = async move || {
        metrics_process::Collector::default().collect();
        metrics::gauge!("bulwark_topology_revision").set(topology.borrow().revision as f64);
        metrics.render()
    };
    let router = Router::new()
        .route("/metrics", get(render_metrics))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(get_readiness));
    tokio::spawn(axum::serve(listener, router).into_future());
}
