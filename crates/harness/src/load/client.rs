//! The HTTP client of the agents.

use std::{
    collections::BTreeMap,
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use anyhow::{Context, Result};
use bulwark_deploy::{BankManifest, build_http_client};
use bulwark_messages::document::ClusterStatus;
use bulwark_types::ids::{BankId, JobId};
use bytes::Bytes;
use futures::FutureExt;
use reqwest::{
    Method, RequestBuilder,
    header::{CONTENT_TYPE, RETRY_AFTER},
};
use serde::de::DeserializeOwned;
use tokio::sync::Semaphore;

use super::bank_agents::BankAgents;
use crate::{history::Response, trace::TraceEntry};

/// The timeout of a request, beyond the time for which the API lets it wait.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
const STATUS_TIMEOUT: Duration = Duration::from_millis(700);
/// Below the agents' own idle timeout, so that no request is sent on a closing connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);
/// Below the number of ephemeral ports.
const MAX_CONNECTION_COUNT: u64 = 16_384;
const MIN_BANK_CONNECTION_COUNT: usize = 32;

/// Sends requests to the agents of this load machine's banks.
pub(crate) struct AgentClient {
    http: reqwest::Client,
    banks: BTreeMap<BankId, BankManifest>,
    agents: BTreeMap<BankId, BankAgents>,
    /// Bounds each bank's concurrent job requests, so that an overloaded cluster cannot exhaust
    /// this process's file descriptors. The wait for a permit counts as latency.
    connection_permits: BTreeMap<BankId, Semaphore>,
    /// Selects the agent that is asked for the cluster's status. Advances when that agent fails.
    status_agent_index: AtomicUsize,
}

impl AgentClient {
    /// Creates a client of `banks`, which must not be empty. Half of the process's file
    /// descriptors are divided among the banks by their shares of `entries`.
    pub fn new(banks: &[BankManifest], entries: &[TraceEntry]) -> Result<Self> {
        let connection_count = MAX_CONNECTION_COUNT.min(rlimit::Resource::NOFILE.get_soft()? / 2);
        let build_permits = |bank: &BankManifest| {
            let job_count = entries
                .iter()
                .filter(|entry| entry.submitter == bank.id)
                .count();
            let share = connection_count as usize * job_count / entries.len().max(1);
            (
                bank.id,
                Semaphore::new(share.max(MIN_BANK_CONNECTION_COUNT)),
            )
        };
        Ok(Self {
            connection_permits: banks.iter().map(build_permits).collect(),
            http: build_http_client()
                .pool_idle_timeout(IDLE_TIMEOUT)
                .build()?,
            banks: banks.iter().map(|bank| (bank.id, bank.clone())).collect(),
            agents: (banks
                .iter()
                .map(|bank| (bank.id, BankAgents::new(bank.urls.len()))))
            .collect(),
            status_agent_index: AtomicUsize::new(0),
        })
    }

    /// Iterates over the client's banks.
    pub fn list_banks(&self) -> impl DoubleEndedIterator<Item = BankId> + Clone {
        self.banks.keys().copied()
    }

    fn build_request(
        &self,
        method: Method,
        bank: BankId,
        agent_index: usize,
        path: &str,
        wait_ms: u32,
    ) -> RequestBuilder {
        let bank = &self.banks[&bank];
        (self
            .http
            .request(method, format!("{}{path}", bank.urls[agent_index])))
        .bearer_auth(bank.api_token.expose())
        .timeout(REQUEST_TIMEOUT + Duration::from_millis(wait_ms.into()))
    }

    /// Sends one request to the next healthy agent of `bank`. Gives it up as lost if that agent lags
    /// behind another one, which then gets the caller's retry.
    async fn send_to_bank(
        &self,
        bank: BankId,
        build_request: impl FnOnce(usize) -> RequestBuilder,
    ) -> Response {
        let agents = &self.agents[&bank];
        let index = agents.select_agent(rand::random::<u16>().into());
        // A read of an absent job passes through the agent and the ledger.
        let probe_agent = |index| {
            let path = format!("/v1/checks/{}", JobId::default());
            let request = self.build_request(Method::GET, bank, index, &path, 0);
            Box::pin(send_request(request).map(|response| !response.is_retryable()))
        };
        let response = tokio::select! {
            biased;
            response = send_request(build_request(index)) => response,
            () = agents.wait_until_lagging(index, probe_agent) => Response::Lost,
        };
        if response.is_retryable() {
            agents.bypass_agent(index);
        }
        response
    }

    /// Sends `POST /v1/idempotency-keys`.
    pub async fn issue_key(&self, bank: BankId) -> Response {
        let build_request =
            |index| self.build_request(Method::POST, bank, index, "/v1/idempotency-keys", 0);
        let _permit = self.connection_permits[&bank].acquire().await;
        self.send_to_bank(bank, build_request).await
    }

    /// Sends `POST /v1/checks`.
    pub async fn submit_check(&self, bank: BankId, idempotency_key: &str, body: Bytes) -> Response {
        let build_request = |index| {
            (self.build_request(Method::POST, bank, index, "/v1/checks", 0))
                .header("idempotency-key", idempotency_key)
                .header(CONTENT_TYPE, "application/json")
                .body(body)
        };
        let _permit = self.connection_permits[&bank].acquire().await;
        self.send_to_bank(bank, build_request).await
    }

    /// Sends `GET /v1/checks/{job_id}`, as a long poll if `wait_ms` is positive.
    pub async fn read_job(&self, bank: BankId, job_id: JobId, wait_ms: u32) -> Response {
        let path = match wait_ms {
            0 => format!("/v1/checks/{job_id}"),
            _ => format!("/v1/checks/{job_id}?wait_ms={wait_ms}"),
        };
        let build_request = |index| self.build_request(Method::GET, bank, index, &path, wait_ms);
        let _permit = self.connection_permits[&bank].acquire().await;
        self.send_to_bank(bank, build_request).await
    }

    /// Reads the JSON document at `path` from an agent of `bank`. Each agent gets one attempt.
    pub async fn fetch_json<T: DeserializeOwned>(&self, bank: BankId, path: &str) -> Result<T> {
        let build_request = |index| self.build_request(Method::GET, bank, index, path, 0);
        let mut response = Response::NotSent;
        for _ in &self.banks[&bank].urls {
            if response.is_retryable() {
                response = self.send_to_bank(bank, build_request).await;
            }
        }
        (response
            .get_success_body()
            .with_context(|| format!("{response:?}")))
        .and_then(|body| Ok(serde_json::from_slice(body)?))
        .with_context(|| format!("cannot read {path} from the agent of {bank}"))
    }

    /// Reads `GET /v1/cluster` from one agent, starting with the least busy, the last.
    pub async fn fetch_cluster_status(&self) -> Option<ClusterStatus> {
        let index = self.status_agent_index.load(Ordering::Relaxed);
        let bank = self.list_banks().rev().nth(index % self.banks.len())?;
        let result =
            tokio::time::timeout(STATUS_TIMEOUT, self.fetch_json(bank, "/v1/cluster")).await;
        let status: Option<ClusterStatus> = result.ok().and_then(Result::ok);
        if !status
            .as_ref()
            .is_some_and(|status| status.shards.values().all(Option::is_some))
        {
            self.status_agent_index.store(index + 1, Ordering::Relaxed);
        }
        status
    }
}

async fn send_request(request: RequestBuilder) -> Response {
    let response = match request.send().await {
        Ok(response) => response,
        Err(error) if error.is_connect() => return Response::NotSent,
        Err(_) => return Response::Lost,
    };
    let status = response.status().as_u16();
    let has_retry_after = response.headers().contains_key(RETRY_AFTER);
    response
        .bytes()
        .await
        .map_or(Response::Lost, |body| Response::Http {
            status,
            has_retry_after,
            // A slice of the connection's read buffer would keep the whole buffer allocated.
            body: Bytes::copy_from_slice(&body),
        })
}
