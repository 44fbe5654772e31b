//! A client of one agent's HTTP API.

use std::{
    net::IpAddr,
    path::PathBuf,
    time::{Duration, Instant},
};

use anyhow::{Context, anyhow, bail, ensure};
use bulwark_agent::is_valid_token;
use bulwark_deploy::{
    BankManifest, ClusterManifest, MANIFEST_FILE, ProcessDirectory, build_http_client, files,
};
use bulwark_messages::{
    document::{DEFAULT_TIMEOUT_MS, JobDocument},
    issued_key::IssuedKey,
};
use bulwark_node::agent_config::SecretString;
use bulwark_types::ids::{BankId, JobId, NodeId};
use futures::{StreamExt, stream::FuturesUnordered};
use indicatif::HumanDuration;
use reqwest::{Certificate, RequestBuilder, Response, StatusCode, Url, header::HeaderValue};
use serde::{Serialize, de::DeserializeOwned};

const URL_VARIABLE: &str = "BULWARK_URL";
const TOKEN_VARIABLE: &str = "BULWARK_API_TOKEN";
const LONG_POLL_MS: u64 = 20_000;
/// Longer than a long poll, and than a submission with the largest `timeout_ms`.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(70);
const MAX_RETRY_COUNT: usize = 4;
const RETRY_DELAY: Duration = Duration::from_secs(1);
const FAILOVER_DELAY: Duration = Duration::from_secs(1);
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(clap::Args)]
#[command(next_help_heading = "Agent")]
pub struct AgentArguments {
    /// Takes the agents' URLs and token from the cluster in this directory.
    #[arg(long, value_name = "DIR", required_unless_present = "url")]
    directory: Option<PathBuf>,
    /// The bank whose agent to use, with --directory.
    #[arg(long, default_value = "bank-00", requires = "directory")]
    bank: BankId,
    /// The agent's base URL. The token comes from BULWARK_API_TOKEN.
    #[arg(long, env = URL_VARIABLE, hide_env_values = true)]
    url: Option<String>,
    /// The CA certificates (PEM) that verify the agent, instead of the system's.
    #[arg(long, value_name = "FILE")]
    ca_file: Option<PathBuf>,
}

pub struct AgentClient {
    http: reqwest::Client,
    base_urls: Vec<String>,
    api_token: SecretString,
}

impl AgentArguments {
    pub fn build_client(&self) -> anyhow::Result<AgentClient> {
        let ca_text = self.ca_file.as_deref().map(files::read_text).transpose()?;
        let roots = ca_text
            .map(|text| Certificate::from_pem_bundle(text.as_bytes()))
            .transpose()?;
        match (&self.directory, &self.url) {
            (Some(directory), url) => {
                ensure!(
                    url.is_none() || *url == std::env::var(URL_VARIABLE).ok(),
                    "pass --directory or --url, not both"
                );
                let manifest = ClusterManifest::load(&directory.join(MANIFEST_FILE))?;
                let bank = manifest.get_bank(self.bank)?;
                // After `rotate api-token`, only the agent's configuration has the token.
                let agent = ProcessDirectory::new(directory, NodeId::Agent(self.bank.into()));
                let config = agent.read_config().ok().and_then(|config| config.agent);
                let api_token = config.map_or(bank.api_token.clone(), |config| config.api_token);
                AgentClient::new(&parse_urls(bank)?, api_token, roots)
            }
            (None, Some(url)) => {
                // The errors of clap and of `std::env::var` quote the value.
                let url = url.parse().context("--url is malformed")?;
                AgentClient::new(&[url], read_token_variable()?, roots)
            }
            (None, None) => bail!("pass --directory or --url"),
        }
    }
}

fn parse_urls(bank: &BankManifest) -> anyhow::Result<Vec<Url>> {
    bank.urls.iter().map(|url| Ok(url.parse()?)).collect()
}

fn read_token_variable() -> anyhow::Result<SecretString> {
    let value =
        std::env::var_os(TOKEN_VARIABLE).with_context(|| format!("{TOKEN_VARIABLE} is not set"))?;
    let token = SecretString::from(value.to_string_lossy().into_owned());
    ensure!(
        is_valid_token(&token),
        "{TOKEN_VARIABLE} must be printable ASCII, with no line break and no space at either end"
    );
    Ok(token)
}

/// Returns whether `host`, as in a URL, is this machine.
pub fn is_loopback_host(host: &str) -> bool {
    let address = host.trim_matches(['[', ']']).parse::<IpAddr>();
    host == "localhost" || address.is_ok_and(|address| address.is_loopback())
}

impl AgentClient {
    pub fn for_bank(bank: &BankManifest) -> anyhow::Result<Self> {
        Self::new(&parse_urls(bank)?, bank.api_token.clone(), None)
    }

    fn new(
        urls: &[Url],
        api_token: SecretString,
        roots: Option<Vec<Certificate>>,
    ) -> anyhow::Result<Self> {
        for url in urls {
            ensure!(
                url.username().is_empty()
                    && url.password().is_none()
                    && url.query().is_none()
                    && url.has_host(),
                "--url must be a base URL without credentials or a query; the token comes from {TOKEN_VARIABLE}"
            );
            ensure!(
                url.scheme() == "https" || url.host_str().is_some_and(is_loopback_host),
                "{url} would carry the token unencrypted: use https, or http on loopback"
            );
        }
        let is_tls = urls.iter().any(|url| url.scheme() == "https");
        let mut builder = build_http_client()
            .timeout(REQUEST_TIMEOUT)
            .connect_timeout(CONNECT_TIMEOUT);
        // A plain HTTP client has no use for the system's certificates.
        if let Some(roots) = roots.or((!is_tls).then(Vec::new)) {
            builder = builder.tls_certs_only(roots);
        }
        let base_urls = (urls
            .iter()
            .map(|url| url.as_str().trim_end_matches('/').to_owned()))
        .collect();
        Ok(Self {
            http: builder.build()?,
            base_urls,
            api_token,
        })
    }

    /// Returns one client for each of the bank's agents.
    pub fn split_by_agent(&self) -> impl Iterator<Item = Self> {
        self.base_urls.iter().map(|base_url| Self {
            http: self.http.clone(),
            base_urls: vec![base_url.clone()],
            api_token: self.api_token.clone(),
        })
    }

    pub async fn fetch_json<T: DeserializeOwned>(&self, path: &str) -> anyhow::Result<T> {
        self.send_request(Effect::ReadOnly, Duration::ZERO, |base_url| {
            self.http.get(format!("{base_url}{path}"))
        })
        .await
    }

    /// Returns a new idempotency key that belongs to a healthy shard.
    pub async fn fetch_new_key(&self) -> anyhow::Result<String> {
        let response = self.send_request(Effect::ReadOnly, Duration::ZERO, |base_url| {
            self.http.post(format!("{base_url}/v1/idempotency-keys"))
        });
        let IssuedKey { idempotency_key } = response.await?;
        Ok(idempotency_key)
    }

    pub async fn submit_check(
        &self,
        idempotency_key: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<JobDocument> {
        let idempotency_key = HeaderValue::from_str(idempotency_key)
            .context("the idempotency key has a control character")?;
        let timeout_ms = serde_json::to_value(body)?["timeout_ms"].as_u64();
        let check_timeout = Duration::from_millis(timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS.into()));
        self.send_request(Effect::NothingSaved, check_timeout, |base_url| {
            (self.http.post(format!("{base_url}/v1/checks")))
                .header("Idempotency-Key", &idempotency_key)
                .json(body)
        })
        .await
    }

    /// Submits once, to the first agent, and waits for the terminal state for a limited time.
    pub async fn submit_and_wait(
        &self,
        idempotency_key: &str,
        body: &serde_json::value::RawValue,
    ) -> anyhow::Result<(StatusCode, serde_json::Map<String, serde_json::Value>)> {
        let url = format!("{}/v1/checks?wait_ms={LONG_POLL_MS}", self.base_urls[0]);
        let response = (self.http.post(url).bearer_auth(self.api_token.expose()))
            .header("Idempotency-Key", idempotency_key)
            .json(body)
            .send()
            .await?;
        // A proxy's error has no JSON body.
        Ok(match response.status() {
            StatusCode::ACCEPTED => (StatusCode::ACCEPTED, response.json().await?),
            status => (status, response.json().await.unwrap_or_default()),
        })
    }

    pub async fn fetch_job(&self, job_id: JobId) -> anyhow::Result<JobDocument> {
        self.fetch_json(&format!("/v1/checks/{job_id}")).await
    }

    pub async fn wait_until_terminal(
        &self,
        mut document: JobDocument,
    ) -> anyhow::Result<JobDocument> {
        let path = format!("/v1/checks/{}?wait_ms={LONG_POLL_MS}", document.job_id);
        while !document.state.is_terminal() {
            document = self.fetch_json(&path).await?;
        }
        Ok(document)
    }

    async fn send_request<T: DeserializeOwned>(
        &self,
        mut effect: Effect,
        check_timeout: Duration,
        build_request: impl Fn(&str) -> RequestBuilder,
    ) -> anyhow::Result<T> {
        let response = self
            .send_with_retries(&mut effect, check_timeout, build_request)
            .await?;
        let status = response.status();
        if !status.is_success() {
            let problem = response
                .json::<serde_json::Value>()
                .await
                .unwrap_or_default();
            let detail = problem["detail"].as_str().unwrap_or("no detail");
            let suffix = match effect == Effect::Unknown
                && !status.is_server_error()
                && status != StatusCode::GONE
            {
                true => "; another attempt may have saved the check, so retry with the same key",
                false => "",
            };
            let retry_note = (problem["retry_after_ms"].as_u64()).map_or(String::new(), |ms| {
                format!(
                    "; retry after {}",
                    HumanDuration(Duration::from_millis(ms.max(1000)))
                )
            });
            bail!(
                "the agent answers {status}: {}{retry_note}{suffix}",
                detail.replace(char::is_control, " ")
            );
        }
        Ok(response.json().await?)
    }

    /// Repeats the request after 429 and 503, which is safe for a read and under one idempotency key.
    async fn send_with_retries(
        &self,
        effect: &mut Effect,
        check_timeout: Duration,
        build_request: impl Fn(&str) -> RequestBuilder,
    ) -> anyhow::Result<Response> {
        for _ in 0..MAX_RETRY_COUNT {
            let response = self
                .send_to_agents(effect, check_timeout, &build_request)
                .await?;
            if ![
                StatusCode::TOO_MANY_REQUESTS,
                StatusCode::SERVICE_UNAVAILABLE,
            ]
            .contains(&response.status())
            {
                return Ok(response);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        self.send_to_agents(effect, check_timeout, &build_request)
            .await
    }

    /// Asks the next agent whenever one fails or [`FAILOVER_DELAY`] passes. Returns the first response
    /// below 500, or else a server error in preference to no response. The refusal of a submission
    /// waits for the open attempts, which can still save the check, until they exceed `check_timeout`.
    async fn send_to_agents(
        &self,
        effect: &mut Effect,
        check_timeout: Duration,
        build_request: impl Fn(&str) -> RequestBuilder,
    ) -> anyhow::Result<Response> {
        let mut requests = (self.base_urls.iter()).map(|base_url| {
            build_request(base_url)
                .bearer_auth(self.api_token.expose())
                .send()
        });
        let mut attempts = FuturesUnordered::from_iter(requests.next());
        let (mut failure, mut refusal) = (Err(anyhow!("the bank has no URL")), None);
        let mut last_start = Instant::now();
        loop {
            match tokio::time::timeout(FAILOVER_DELAY, attempts.next()).await {
                Ok(None) => return refusal.map_or(failure, Ok),
                Ok(Some(Ok(response))) if response.status().is_server_error() => {
                    effect.record_attempt(true);
                    failure = Ok(response)
                }
                Ok(Some(Ok(response)))
                    if *effect == Effect::ReadOnly
                        || response.status().is_success()
                        || response.status() == StatusCode::TOO_MANY_REQUESTS =>
                {
                    effect.record_attempt(!attempts.is_empty());
                    return Ok(response);
                }
                Ok(Some(Ok(response))) => refusal = Some(response),
                Ok(Some(Err(error))) => {
                    effect.record_attempt(!error.is_connect());
                    failure = failure.or(Err(error.into()))
                }
                Err(_) if refusal.is_some() && last_start.elapsed() > check_timeout => {
                    effect.record_attempt(true);
                    attempts.clear();
                }
                Err(_) => {}
            }
            if refusal.is_none()
                && let Some(request) = requests.next()
            {
                attempts.push(request);
                last_start = Instant::now();
            }
        }
    }
}

/// What the failed attempts of one request have done.
#[derive(Clone, Copy, PartialEq)]
enum Effect {
    ReadOnly,
    NothingSaved,
    Unknown,
}

impl Effect {
    fn record_attempt(&mut self, has_unknown_outcome: bool) {
        if has_unknown_outcome && *self == Self::NothingSaved {
            *self = Self::Unknown;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::TcpListener;

    use super::*;

    /// Returns the URL of an agent that answers with `status`, or never.
    async fn start_agent(status: Option<StatusCode>) -> anyhow::Result<Url> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let url = format!("http://{}", listener.local_addr()?).parse()?;
        let respond = async move || match status {
            Some(status) => (status, "7"),
            None => std::future::pending().await,
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
        Ok(url)
    }

    #[tokio::test]
    async fn the_second_agent_answers_while_the_first_is_silent_or_unavailable()
    -> anyhow::Result<()> {
        for status in [Some(StatusCode::SERVICE_UNAVAILABLE), None] {
            let urls = [
                start_agent(status).await?,
                start_agent(Some(StatusCode::OK)).await?,
            ];
            let client = AgentClient::new(&urls, "token".to_owned().into(), None)?;
            let read = tokio::time::timeout(REQUEST_TIMEOUT / 2, client.fetch_json::<u8>("/"));
            assert_eq!(read.await??, 7);
        }
        Ok(())
    }

    #[tokio::test]
    async fn refusal_does_not_wait_for_the_request_timeout_of_a_silent_agent() -> anyhow::Result<()>
    {
        let urls = [
            start_agent(None).await?,
            start_agent(Some(StatusCode::FAILED_DEPENDENCY)).await?,
        ];
        let client = AgentClient::new(&urls, "token".to_owned().into(), None)?;
        let body = serde_json::json!({"timeout_ms": 200});
        let submission =
            tokio::time::timeout(REQUEST_TIMEOUT / 2, client.submit_check("key", &body));
        let error = submission.await?.unwrap_err().to_string();
        assert!(
            error.contains("424") && error.contains("may have saved"),
            "{error}"
        );
        Ok(())
    }

    /// Submits to an agent that answers with `status` after the failover, and to one that refuses.
    async fn submit_to_slow_agent(status: StatusCode) -> anyhow::Result<JobDocument> {
        let listener = TcpListener::bind("127.0.0.1:0").await?;
        let urls = [
            format!("http://{}", listener.local_addr()?).parse()?,
            start_agent(Some(StatusCode::UNPROCESSABLE_ENTITY)).await?,
        ];
        let respond = async move || {
            tokio::time::sleep(2 * FAILOVER_DELAY).await;
            let document = serde_json::json!({
                "job_id": JobId([1; 16]),
                "state": "queued",
                "deadline": "2027-01-07T13:00:03.000Z",
                "fee": "held",
                "fee_cents": 25,
            });
            (status, document.to_string())
        };
        tokio::spawn(axum::serve(listener, axum::Router::new().fallback(respond)).into_future());
        let client = AgentClient::new(&urls, "token".to_owned().into(), None)?;
        client.submit_check("key", &()).await
    }

    #[tokio::test]
    async fn the_second_agents_refusal_does_not_hide_the_outcome_at_the_first() {
        let (saved, unknown) = tokio::join!(
            submit_to_slow_agent(StatusCode::ACCEPTED),
            submit_to_slow_agent(StatusCode::SERVICE_UNAVAILABLE)
        );
        assert_eq!(saved.unwrap().job_id, JobId([1; 16]));
        let error = format!("{:#}", unknown.unwrap_err());
        assert!(
            error.contains("422") && error.contains("may have saved"),
            "{error}"
        );
    }
}
