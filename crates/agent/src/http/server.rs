//! Accepts HTTP connections, with bounds on their number and on idle time.

use std::{path::Path, sync::Arc, time::Duration};

use anyhow::{Context, ensure};
use axum::Router;
use bulwark_node::bind_listener;
use hyper::server::conn::http1;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::{GracefulShutdown, Watcher},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_rustls::TlsAcceptor;
use tokio_util::sync::CancellationToken;

use crate::{config::AgentConfig, tls::build_server_config};

const MAX_CONNECTION_COUNT: usize = 16_384;
const MAX_HEADER_BYTES: usize = 32 * 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the idle timeout of common clients' pools, so that the client closes first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

pub struct Server {
    listener: TcpListener,
    acceptor: Option<TlsAcceptor>,
}

impl Server {
    pub fn bind(config: &AgentConfig, base_directory: &Path) -> anyhow::Result<Self> {
        let address = config.http_address;
        ensure!(
            config.tls.is_some() || address.ip().is_loopback(),
            "agent.http_address {address} is not a loopback address, so agent.tls is required"
        );
        let tls = (config.tls.as_ref()).map(|tls| build_server_config(tls, base_directory));
        Ok(Self {
            acceptor: tls.transpose()?.map(TlsAcceptor::from),
            listener: bind_listener(address).context("invalid agent.http_address")?,
        })
    }

    /// Serves `router` until `shutdown`, then lets the requests in progress finish.
    pub async fn serve(self, router: Router, shutdown: &CancellationToken) {
        let permits = Arc::new(Semaphore::new(MAX_CONNECTION_COUNT));
        let graceful = GracefulShutdown::new();
        let accept_connections = async {
            while let Ok(permit) = permits.clone().acquire_owned().await {
                let stream = self.accept_stream().await;
                let (acceptor, router) = (self.acceptor.clone(), router.clone());
                let watcher = graceful.watcher();
                tokio::spawn(async move {
                    if let Err(error) = serve_stream(stream, acceptor, router, watcher).await {
                        tracing::debug!(%error, "HTTP connection failed");
                    }
                    drop(permit);
                });
            }
        };
        shutdown.run_until_cancelled(accept_connections).await;
        drop(self);
        if timeout(DRAIN_TIMEOUT, graceful.shutdown()).await.is_err() {
            tracing::warn!("HTTP requests are still in progress after {DRAIN_TIMEOUT:?}");
        }
    }

    async fn accept_stream(&self) -> TcpStream {
        loop {
            match self.listener.accept().await {
                Ok((stream, _)) => return stream,
                Err(error) => tracing::warn!(%error, "cannot accept an HTTP connection"),
            }
            sleep(ACCEPT_RETRY_DELAY).await;
        }
    }
}

async fn serve_stream(
    stream: TcpStream,
    acceptor: Option<TlsAcceptor>,
    router: Router,
    watcher: Watcher,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    match acceptor {
        Some(acceptor) => {
            let stream = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(stream)).await??;
            serve_requests(stream, router, watcher).await
        }
        None => serve_requests(stream, router, watcher).await,
    }
}

async fn serve_requests(
    stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    router: Router,
    watcher: Watcher,
) -> anyhow::Result<()> {
    let connection = http1::Builder::new()
        .timer(TokioTimer::new())
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES)
        .serve_connection(TokioIo::new(stream), TowerToHyperService::new(router));
    Ok(watcher.watch(connection).await?)
}
