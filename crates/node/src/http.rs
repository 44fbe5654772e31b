//! Serves HTTP/1.1, with bounds on the number of connections and on their idle time.

use std::{sync::Arc, time::Duration};

use axum::Router;
use bulwark_transport::acceptor::{Acceptor, ConnectionLimit, ConnectionSlot};
use http_body_util::BodyExt;
use hyper::{
    header::{CONNECTION, HeaderValue},
    server::conn::http1,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::graceful::{GracefulShutdown, Watcher},
    service::TowerToHyperService,
};
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    runtime::Handle,
    time::timeout,
};
use tokio_rustls::TlsAcceptor;

const STATUS_CONNECTION_LIMIT: ConnectionLimit = ConnectionLimit {
    max_count: 1024,
    file_limit_percent: 10,
};
const MAX_HEADER_BYTES: usize = 32 * 1024;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(10);
/// Longer than the idle timeout of common clients' pools, so that the client closes first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(120);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);

/// Serves `router` without TLS to the few clients of an admin server or a dashboard. Never returns.
pub async fn serve_status_routes(listener: TcpListener, router: Router) {
    let acceptor = Acceptor::new(listener, STATUS_CONNECTION_LIMIT);
    let runtimes = [Handle::current()];
    serve_routes(acceptor, None, router, &runtimes, std::future::pending()).await;
}

/// Serves `router` until `shutdown` completes, then lets the requests in progress finish.
/// The connections go to each of `runtimes` in turn.
pub async fn serve_routes(
    mut acceptor: Acceptor,
    tls: Option<TlsAcceptor>,
    router: Router,
    runtimes: &[Handle],
    shutdown: impl Future<Output = ()>,
) {
    let graceful = GracefulShutdown::new();
    let accept_connections = async {
        for runtime in runtimes.iter().cycle() {
            let (stream, slot) = acceptor.accept_connection().await;
            let connection = Connection {
                router: router.clone(),
                watcher: graceful.watcher(),
                slot: slot.clone(),
            };
            let task = connection.serve_stream(stream, tls.clone());
            runtime.spawn(async move {
                if let Some(Err(error)) = slot.run_until_evicted(task).await {
                    tracing::debug!(%error, "HTTP connection failed");
                }
            });
        }
    };
    tokio::select! {
        () = shutdown => {}
        () = accept_connections => {}
    }
    drop(acceptor);
    if timeout(DRAIN_TIMEOUT, graceful.shutdown()).await.is_err() {
        tracing::warn!("HTTP requests are still in progress after {DRAIN_TIMEOUT:?}");
    }
}

/// The kernel fails the connection once its client has taken no pending byte for `stall_timeout`.
fn configure_stream(stream: &TcpStream, stall_timeout: Duration) -> std::io::Result<()> {
    stream.set_nodelay(true)?;
    socket2::SockRef::from(stream).set_tcp_user_timeout(Some(stall_timeout))
}

struct Connection {
    router: Router,
    watcher: Watcher,
    slot: Arc<ConnectionSlot>,
}

impl Connection {
    async fn serve_stream(self, stream: TcpStream, tls: Option<TlsAcceptor>) -> anyhow::Result<()> {
        // The socket leaves the I/O driver of the listener's runtime.
        let stream = TcpStream::from_std(stream.into_std()?)?;
        configure_stream(&stream, IDLE_TIMEOUT)?;
        match tls {
            Some(tls) => {
                let stream = timeout(HANDSHAKE_TIMEOUT, tls.accept(stream)).await??;
                Box::pin(self.serve_requests(stream)).await
            }
            None => Box::pin(self.serve_requests(stream)).await,
        }
    }

    async fn serve_requests(
        self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
    ) -> anyhow::Result<()> {
        let router = TowerToHyperService::new(self.router);
        // A connection is busy from a request's last header to the end of its response's body.
        let service = service_fn(move |request| {
            let (guard, response) = (self.slot.mark_busy(), router.call(request));
            let hold_guard = move |error| {
                let _guard = &guard;
                error
            };
            let slot = self.slot.clone();
            async move {
                (response.await).map(|mut response| {
                    if slot.must_close() {
                        (response.headers_mut())
                            .insert(CONNECTION, HeaderValue::from_static("close"));
                    }
                    response.map(|body| body.map_err(hold_guard))
                })
            }
        });
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        Ok(self.watcher.watch(connection).await?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns whether the server has answered, instead of closing `stream`.
    async fn send_request(stream: &mut TcpStream) -> bool {
        use tokio::io::{AsyncReadExt, AsyncWriteExt};
        let request = b"GET / HTTP/1.1\r\nhost: test\r\n\r\n";
        stream.write_all(request).await.is_ok()
            && matches!(stream.read(&mut [0; 1024]).await, Ok(1..))
    }

    #[tokio::test]
    async fn reused_connections_do_not_keep_a_new_one_waiting() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let address = listener.local_addr()?;
        let limit = ConnectionLimit {
            max_count: 1,
            file_limit_percent: 100,
        };
        let (acceptor, runtimes) = (Acceptor::new(listener, limit), [Handle::current()]);
        let server = serve_routes(
            acceptor,
            None,
            Router::new(),
            &runtimes,
            std::future::pending(),
        );
        let mut reused_stream = TcpStream::connect(address).await?;
        let mut new_stream = TcpStream::connect(address).await?;
        let reuse_connection = async { while send_request(&mut reused_stream).await {} };
        tokio::select! {
            is_answered = timeout(Duration::from_secs(20), send_request(&mut new_stream)) => assert!(is_answered?),
            _ = async { tokio::join!(server, reuse_connection) } => unreachable!("the server has no shutdown"),
        }
        Ok(())
    }

    #[tokio::test]
    async fn writing_to_a_client_that_never_reads_fails() -> anyhow::Result<()> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let _client = TcpStream::connect(listener.local_addr()?).await?;
        let (mut stream, _) = listener.accept().await?;
        configure_stream(&stream, Duration::from_millis(200))?;
        let mut body = tokio::io::repeat(0);
        let write = tokio::io::copy(&mut body, &mut stream);
        assert!(timeout(Duration::from_secs(60), write).await?.is_err());
        Ok(())
    }
}
