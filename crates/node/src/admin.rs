//! The admin server: `/metrics`, `/healthz` and `/readyz`.

use std::time::Duration;

use axum::{Router, http::StatusCode, routing::get};
use metrics_exporter_prometheus::{PrometheusBuilder, PrometheusHandle};
use tokio::net::TcpListener;
use tracing_appender::non_blocking::ErrorCounter;

use crate::{NodeContext, serve_status_routes};

const HISTOGRAM_BUCKETS: [f64; 13] = [
    0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0,
];
/// Histogram samples are buffered until a scrape or an upkeep.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Installs the process-wide metrics recorder.
pub(crate) fn install_recorder() -> anyhow::Result<PrometheusHandle> {
    let handle = PrometheusBuilder::new()
        .set_buckets(&HISTOGRAM_BUCKETS)?
        .install_recorder()?;
    // A rate misses the first event of a counter that does not exist before it.
    metrics::counter!("bulwark_evicted_connections_total").increment(0);
    metrics::counter!("bulwark_transport_failed_handshakes_total").increment(0);
    metrics::counter!("bulwark_refused_records_total").increment(0);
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
    dropped_lines: ErrorCounter,
    context: &NodeContext,
) {
    let (readiness, shutdown) = (context.readiness.clone(), context.shutdown.clone());
    let (topology, scraped_readiness) = (context.topology.clone(), readiness.clone());
    let get_readiness = async move || {
        if readiness.is_ready() && !shutdown.is_cancelled() {
            (StatusCode::OK, "ready\n".to_owned())
        } else {
            (
                StatusCode::SERVICE_UNAVAILABLE,
                readiness.describe_failure(shutdown.is_cancelled()),
            )
        }
    };
    let records = context.records.clone();
    let render_metrics = async move || {
        metrics::gauge!("bulwark_is_ready").set(u8::from(scraped_readiness.is_ready()));
        metrics_process::Collector::default().collect();
        metrics::gauge!("bulwark_topology_revision").set(topology.borrow().revision as f64);
        metrics::gauge!("bulwark_record_revision").set(records.get_id().revision as f64);
        metrics::counter!("bulwark_dropped_log_lines_total")
            .absolute(dropped_lines.dropped_lines() as u64);
        metrics.render()
    };
    let router = Router::new()
        .route("/metrics", get(render_metrics))
        .route("/healthz", get(async || "ok\n"))
        .route("/readyz", get(get_readiness));
    tokio::spawn(serve_status_routes(listener, router));
}
