//! Resolves the endpoint's host name outside Tokio's blocking pool, which the syncs of contributions need.

use std::{
    io,
    net::SocketAddr,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
    vec,
};

use bulwark_transport::Dialer;
use futures::{FutureExt, future::BoxFuture};
use hyper_util::client::legacy::connect::dns::Name;

/// After this long without an answer, a connection uses the name's last addresses.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);

#[derive(Clone, Default)]
pub struct Resolver(Arc<Dialer>);

impl tower_service::Service<Name> for Resolver {
    type Response = vec::IntoIter<SocketAddr>;
    type Error = io::Error;
    type Future = BoxFuture<'static, io::Result<Self::Response>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        // The connector replaces port 0 with the URL's.
        let (dialer, address) = (self.0.clone(), format!("{name}:0"));
        async move {
            Ok(dialer
                .resolve_name(&address, REFRESH_TIMEOUT)
                .await?
                .into_iter())
        }
        .boxed()
    }
}
