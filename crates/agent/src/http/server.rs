//! The listener of the HTTP API.

use std::path::Path;

use anyhow::{Context, ensure};
use axum::Router;
use bulwark_node::{Readiness, bind_listener, serve_routes};
use bulwark_transport::acceptor::{Acceptor, ConnectionLimit};
use tokio::{net::TcpListener, runtime::Handle};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::{config::AgentConfig, tls::build_server_config};

const CONNECTION_LIMIT: ConnectionLimit = ConnectionLimit {
    max_count: 16_384,
    file_limit_percent: 50,
};

pub struct Server {
    listener: TcpListener,
    tls: Option<TlsAcceptor>,
}

impl Server {
    pub fn bind(
        config: &AgentConfig,
        base_directory: &Path,
        readiness: &Readiness,
    ) -> anyhow::Result<Self> {
        let address = config.http_address;
        ensure!(
            config.tls.is_some() || address.ip().is_loopback(),
            "agent.http_address {address} is not a loopback address, so agent.tls is required"
        );
        let tls =
            (config.tls.as_ref()).map(|tls| build_server_config(tls, base_directory, readiness));
        Ok(Self {
            tls: tls.transpose()?.map(TlsAcceptor::from),
            listener: bind_listener(address).context("invalid agent.http_address")?,
        })
    }

    /// Serves `router` on `runtimes` until `shutdown`, then lets the requests in progress finish.
    pub async fn serve(self, router: Router, runtimes: &[Handle], shutdown: &CancellationToken) {
        let acceptor = Acceptor::new(self.listener, CONNECTION_LIMIT);
        serve_routes(acceptor, self.tls, router, runtimes, shutdown.cancelled()).await;
    }
}
