//! Posts job documents to the bank's endpoint, signed as Standard Webhooks specifies.

use std::{
    path::Path,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, ensure};
use bulwark_messages::document::JobDocument;
use bulwark_types::time::Timestamp;
use bytes::Bytes;
use http_body_util::{BodyExt, Full, Limited};
use hyper::{Request, Response, StatusCode, Uri, header};
use hyper_rustls::{HttpsConnector, HttpsConnectorBuilder};
use hyper_util::{
    client::legacy::{Client, connect::HttpConnector},
    rt::{TokioExecutor, TokioTimer},
};
use tokio::time::timeout;

use super::{holds::pause_callbacks, resolver::Resolver};
use crate::{
    agent::Agent,
    config::{AgentConfig, parse_callback_url},
    credentials::Credentials,
    tls::{build_client_config, build_client_config_with_roots},
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
/// Includes the connection, and leaves the endpoint the 15 s that Standard Webhooks recommends at least.
/// The lease is renewed during an attempt. A stop of the agent cancels one sooner, and it is repeated.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(20);
const _: () = assert!(RESPONSE_TIMEOUT.as_secs() >= CONNECT_TIMEOUT.as_secs() + 15);
/// A response's body is read only so that its connection can be reused.
const BODY_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BODY_BYTES: usize = 16 * 1024;
/// An endpoint is never disabled for longer, since its callbacks must still arrive once it is back.
pub const MAX_PAUSE: Duration = Duration::from_secs(300);
const USER_AGENT: &str = concat!("Bulwark/", env!("CARGO_PKG_VERSION"));

/// The bank's endpoint. The client follows no redirect and uses no proxy.
pub struct Webhook {
    client: Client<HttpsConnector<HttpConnector<Resolver>>, Full<Bytes>>,
    url: Uri,
    credentials: Arc<Credentials>,
}

impl Webhook {
    /// Returns `None` if `config` has no callback URL.
    pub fn new(
        config: &AgentConfig,
        base_directory: &Path,
        credentials: Arc<Credentials>,
    ) -> anyhow::Result<Option<Self>> {
        let Some(url) = config
            .callback_url
            .as_deref()
            .map(parse_callback_url)
            .transpose()?
        else {
            return Ok(None);
        };
        let ca_file = (config.callback_ca_file.as_ref()).map(|path| base_directory.join(path));
        let tls = match url.scheme_str() {
            Some("https") => build_client_config(ca_file.as_deref())?,
            _ => build_client_config_with_roots(rustls::RootCertStore::empty())?,
        };
        let mut connector = HttpConnector::new_with_resolver(Resolver::default());
        connector.enforce_http(false);
        connector.set_nodelay(true);
        connector.set_connect_timeout(Some(CONNECT_TIMEOUT));
        let connector = HttpsConnectorBuilder::new()
            .with_tls_config(tls)
            .https_or_http()
            .enable_http1()
            .wrap_connector(connector);
        let client = Client::builder(TokioExecutor::new())
            .pool_timer(TokioTimer::new())
            .build(connector);
        Ok(Some(Self {
            client,
            url,
            credentials,
        }))
    }

    /// Posts `document` once, and starts any pause that the endpoint asks for. Succeeds only on a 2xx status.
    pub async fn post_document(&self, agent: &Agent, document: &JobDocument) -> anyhow::Result<()> {
        let body = serde_json::to_vec(document)?;
        let message_id = document.job_id.to_string();
        let seconds = Timestamp::from(SystemTime::now()).0 / 1000;
        let signature = self.credentials.sign_webhook(&message_id, seconds, &body);
        let request = Request::post(self.url.clone())
            .header(header::CONTENT_TYPE, "application/json")
            .header(header::USER_AGENT, USER_AGENT)
            .header("webhook-id", message_id)
            .header("webhook-timestamp", seconds)
            .header("webhook-signature", signature)
            .body(Full::from(body))?;
        let response = (timeout(RESPONSE_TIMEOUT, self.client.request(request)).await)
            .with_context(|| format!("no response within {RESPONSE_TIMEOUT:?}"))??;
        let status = response.status();
        if let Some(pause) = compute_pause(&response, SystemTime::now()) {
            pause_callbacks(agent, pause).await;
        }
        let body = Limited::new(response.into_body(), MAX_BODY_BYTES);
        drop(timeout(BODY_TIMEOUT, body.collect()).await);
        ensure!(status.is_success(), "the endpoint returned {status}");
        Ok(())
    }
}

/// Returns how long `response` asks the agent to send nothing.
fn compute_pause<B>(response: &Response<B>, now: SystemTime) -> Option<Duration> {
    match response.status() {
        StatusCode::GONE => Some(MAX_PAUSE),
        StatusCode::TOO_MANY_REQUESTS | StatusCode::SERVICE_UNAVAILABLE => {
            let value = response.headers().get(header::RETRY_AFTER)?.to_str().ok()?;
            let pause = match value.parse() {
                Ok(seconds) => Duration::from_secs(seconds),
                Err(_) => httpdate::parse_http_date(value)
                    .ok()?
                    .duration_since(now)
                    .ok()?,
            };
            Some(pause.min(MAX_PAUSE))
        }
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_follows_the_status_and_retry_after() {
        for (status, retry_after, expected_seconds) in [
            (410, "", Some(300)),
            (429, "7", Some(7)),
            (429, "18446744073709551615", Some(300)),
            (503, "Thu, 01 Jan 1970 00:01:00 GMT", Some(60)),
            (429, "soon", None),
            (200, "7", None),
        ] {
            let response = Response::builder()
                .status(status)
                .header(header::RETRY_AFTER, retry_after);
            let pause = compute_pause(&response.body(()).unwrap(), SystemTime::UNIX_EPOCH);
            assert_eq!(
                pause,
                expected_seconds.map(Duration::from_secs),
                "{status} {retry_after}"
            );
        }
    }

    #[test]
    fn plain_http_is_limited_to_loopback() {
        for url in [
            "http://127.0.0.1:80/a",
            "http://[::1]/",
            "https://bank.example/",
        ] {
            assert!(parse_callback_url(url).is_ok(), "{url}");
        }
        for url in [
            "http://bank.example/",
            "ftp://localhost/",
            "/hook",
            "https://a:b@bank.example/",
        ] {
            assert!(parse_callback_url(url).is_err(), "{url}");
        }
    }
}
