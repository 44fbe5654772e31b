//! The live status page. This server holds the API token, so the browser never sees it.

use std::{
    net::SocketAddr,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, ensure};
use axum::{
    Json, Router,
    extract::{Request, State},
    http::{HeaderValue, StatusCode, header, uri::Authority},
    middleware::{self, Next},
    response::{IntoResponse, Response},
    routing::{MethodRouter, get},
};
use bulwark_protocol::document::ClusterStatus;
use tokio::net::TcpListener;

use crate::agent_client::{AgentArguments, AgentClient, is_loopback_host};

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(clap::Args)]
pub struct DashboardArguments {
    /// A loopback address, since the page has no login. Port 0 picks a free port.
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:0")]
    listen: SocketAddr,
    #[command(flatten)]
    agent: AgentArguments,
}

struct StatusSource {
    clients: Vec<AgentClient>,
    /// Selects the client, so that a failed agent is passed over.
    failure_count: AtomicUsize,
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
        .route("/status.json", get(fetch_status))
        .layer(middleware::from_fn(restrict_origin))
        .with_state(Arc::new(StatusSource {
            clients,
            failure_count: AtomicUsize::new(0),
        }));
    bulwark_node::serve_status_routes(listener, router).await;
}

fn serve_asset(content_type: &'static str, body: &'static str) -> MethodRouter<Arc<StatusSource>> {
    get(([(header::CONTENT_TYPE, content_type)], body))
}

async fn fetch_status(
    State(source): State<Arc<StatusSource>>,
) -> Result<Json<ClusterStatus>, (StatusCode, String)> {
    let client =
        &source.clients[source.failure_count.load(Ordering::Relaxed) % source.clients.len()];
    let result = tokio::time::timeout(STATUS_TIMEOUT, client.fetch_json("/v1/cluster")).await;
    result
        .context("the agent does not answer")
        .flatten()
        .map(Json)
        .map_err(|error| {
            source.failure_count.fetch_add(1, Ordering::Relaxed);
            (StatusCode::BAD_GATEWAY, format!("{error:#}"))
        })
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
