//! The live status page. This server holds the API token, so the browser never sees it.

mod history;
mod reports;

use std::{net::SocketAddr, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header, uri::Authority},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use bulwark_messages::document::ClusterStatus;
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::{
    net::TcpListener,
    time::{Instant, sleep, timeout_at},
};

use self::history::History;
use crate::agent_client::{AgentArguments, AgentClient, is_loopback_host};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct DashboardArguments {
    /// A loopback address, since the page has no login. Port 0 picks a free port.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[command(flatten)]
    agent: AgentArguments,
}

struct Monitor {
    started_at: Instant,
    history: Mutex<History>,
}

impl Monitor {
    fn get_time_ms(&self) -> u64 {
        self.started_at.elapsed().as_millis() as u64
    }
}

pub async fn run_dashboard(arguments: DashboardArguments) -> anyhow::Result<()> {
    let address = arguments.listen;
    ensure!(
        address.ip().is_loopback(),
        "--listen is {address}, expected a loopback address"
    );
    let client = arguments.agent.build_client()?;
    client.fetch_json::<ClusterStatus>("/v1/cluster").await?;
    let listener = TcpListener::bind(address)
        .await
        .with_context(|| format!("--listen {address}"))?;
    println!("dashboard: http://{}/", listener.local_addr()?);
    serve_dashboard(listener, vec![client]).await;
    Ok(())
}

/// Serves the page, with the status from one of `clients`, which must not be empty.
pub async fn serve_dashboard(listener: TcpListener, clients: Vec<AgentClient>) {
    let monitor = Arc::new(Monitor {
        started_at: Instant::now(),
        history: Mutex::default(),
    });
    let router = Router::new()
        .route(
            "/",
            serve_asset("text/html; charset=utf-8", include_str!("index.html")),
        )
        .route(
            "/dashboard.css",
            serve_asset("text/css", include_str!("dashboard.css")),
        )
        .route(
            "/dashboard.js",
            serve_asset("text/javascript", include_str!("dashboard.js")),
        )
        .route(
            "/health.js",
            serve_asset("text/javascript", include_str!("health.js")),
        )
        .route(
            "/charts.js",
            serve_asset("text/javascript", include_str!("charts.js")),
        )
        .route(
            "/counts.js",
            serve_asset("text/javascript", include_str!("counts.js")),
        )
        .route(
            "/elements.js",
            serve_asset("text/javascript", include_str!("elements.js")),
        )
        .route("/status.json", get(get_status))
        .layer(middleware::from_fn(restrict_origin))
        .with_state(monitor.clone());
    tokio::join!(
        bulwark_node::serve_status_routes(listener, router),
        poll_agents_forever(&monitor, &clients),
    );
}

fn serve_asset(content_type: &'static str, body: &'static str) -> MethodRouter<Arc<Monitor>> {
    get(([(header::CONTENT_TYPE, content_type)], body))
}

async fn get_status(State(monitor): State<Arc<Monitor>>) -> Json<Value> {
    let history = monitor.history.lock();
    Json(json!({"time_ms": monitor.get_time_ms(), "history": *history}))
}

/// Polls one agent for as long as it answers for every shard, since it may be the one that is cut off.
async fn poll_agents_forever(monitor: &Monitor, clients: &[AgentClient]) {
    let clients = Vec::from_iter(clients.iter().flat_map(AgentClient::split_by_agent));
    for client in clients.iter().cycle() {
        let mut is_complete = true;
        while is_complete {
            let next_poll = sleep(POLL_INTERVAL);
            let request = client.fetch_json::<ClusterStatus>("/v1/cluster");
            let deadline = Instant::now() + STATUS_TIMEOUT;
            // After a pause of this process, a response can be ready and old.
            let result =
                (timeout_at(deadline, request).await.ok()).filter(|_| Instant::now() < deadline);
            match result.context("the agent does not answer").flatten() {
                Ok(status) => {
                    is_complete = status.shards.values().all(Option::is_some);
                    (monitor.history.lock()).record_status(status, monitor.get_time_ms());
                }
                Err(error) => {
                    is_complete = false;
                    monitor.history.lock().record_error(format!("{error:#}"));
                }
            }
            next_poll.await;
        }
    }
}

/// Refuses other host names, under which a web site could read the page by DNS rebinding.
async fn restrict_origin(request: Request, next: Next) -> Response {
    let host = request
        .headers()
        .get(header::HOST)
        .map(|host| Authority::try_from(host.as_bytes()));
    if !matches!(host, Some(Ok(host)) if is_loopback_host(host.host())) {
        return (
            StatusCode::MISDIRECTED_REQUEST,
            "the Host header must name loopback",
        )
            .into_response();
    }
    let mut response = next.run(request).await;
    let policy =
        HeaderValue::from_static("default-src 'self'; img-src data:; frame-ancestors 'none'");
    response
        .headers_mut()
        .insert(header::CONTENT_SECURITY_POLICY, policy);
    response
}
