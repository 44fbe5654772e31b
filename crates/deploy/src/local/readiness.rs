//! Waits until a cluster admits jobs.

use std::time::Duration;

use bulwark_messages::document::ClusterStatus;
use bulwark_types::ids::NodeId;
use tokio::time::{Instant, sleep};

use super::LocalCluster;
use crate::DeployError;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns an HTTP client that ignores proxy variables and redirects, since it carries tokens.
pub fn build_http_client() -> reqwest::ClientBuilder {
    reqwest::Client::builder()
        .no_proxy()
        .redirect(reqwest::redirect::Policy::none())
}

impl LocalCluster {
    /// Waits until every running process is ready and every group has triples in stock.
    ///
    /// A process counts as ready in spite of [faults](Self::list_faults), which only its operator
    /// can repair. Fails at once if a process ends by itself.
    pub async fn wait_until_ready(&self, timeout: Duration) -> Result<(), DeployError> {
        let deadline = Instant::now() + timeout;
        let client = build_probe_client()?;
        for node in self.list_running_processes() {
            while let Err(reason) = self.probe_process(&client, node).await {
                self.wait_before_retry(deadline, timeout, reason).await?;
            }
        }
        while let Err(reason) = self.probe_groups(&client).await {
            self.wait_before_retry(deadline, timeout, reason).await?;
        }
        Ok(())
    }

    /// Waits until `node` answers `/readyz` with 200, or only has faults.
    pub async fn wait_until_process_ready(
        &self,
        node: NodeId,
        timeout: Duration,
    ) -> Result<(), DeployError> {
        let deadline = Instant::now() + timeout;
        let client = build_probe_client()?;
        while let Err(reason) = self.probe_process(&client, node).await {
            self.wait_before_retry(deadline, timeout, reason).await?;
        }
        Ok(())
    }

    /// Returns what keeps each running agent from being ready, such as its position source.
    pub async fn list_faults(&self) -> Result<Vec<(NodeId, String)>, DeployError> {
        let client = build_probe_client()?;
        let mut faults = Vec::new();
        for node in self.list_running_processes() {
            if let NodeId::Agent(_) = node {
                let node_faults = self.probe_process(&client, node).await.unwrap_or_default();
                faults.extend(node_faults.into_iter().map(|fault| (node, fault)));
            }
        }
        Ok(faults)
    }

    async fn wait_before_retry(
        &self,
        deadline: Instant,
        timeout: Duration,
        reason: String,
    ) -> Result<(), DeployError> {
        if let Some(error) = self.reap_exited_processes().into_iter().next() {
            return Err(error);
        }
        if Instant::now() >= deadline {
            return Err(DeployError::NotReady {
                timeout_seconds: timeout.as_secs(),
                reason,
            });
        }
        sleep(POLL_INTERVAL).await;
        Ok(())
    }

    /// Returns the faults of a process that is otherwise ready.
    async fn probe_process(
        &self,
        client: &reqwest::Client,
        node: NodeId,
    ) -> Result<Vec<String>, String> {
        let address = self
            .get_process(node)
            .map_err(|error| error.to_string())?
            .admin_address;
        match client.get(format!("http://{address}/readyz")).send().await {
            Ok(response) if response.status().is_success() => Ok(Vec::new()),
            Ok(response) => {
                let body = response.text().await.unwrap_or_default();
                match body.strip_prefix("not ready: degraded\n") {
                    Some(faults) => Ok(faults.lines().map(String::from).collect()),
                    None => Err(format!("{node} answers /readyz with {:?}", body.trim())),
                }
            }
            Err(error) => Err(format!("{node}: {error}")),
        }
    }

    async fn probe_groups(&self, client: &reqwest::Client) -> Result<(), String> {
        let bank = self.state.lock().manifest.banks[0].clone();
        let fetch_status = async {
            let request = client.get(format!("{}/v1/cluster", bank.url));
            let response = request.bearer_auth(bank.api_token.expose()).send().await?;
            response.error_for_status()?.json::<ClusterStatus>().await
        };
        let status = fetch_status
            .await
            .map_err(|error| format!("{}: {error}", bank.id))?;
        for (&group, entry) in &self.get_topology().groups {
            let directory = status.shards.get(&entry.shard).and_then(Option::as_ref);
            let directory =
                directory.ok_or_else(|| format!("shard {} has no leader", entry.shard))?;
            let has_stock = directory.groups.iter().any(|status| {
                status.group == group && status.is_available && status.stock_block_count > 0
            });
            if !has_stock && !entry.is_draining {
                return Err(format!("group {group} offers no triples"));
            }
        }
        Ok(())
    }
}

fn build_probe_client() -> reqwest::Result<reqwest::Client> {
    build_http_client()
        .tls_certs_only([])
        .timeout(REQUEST_TIMEOUT)
        .pool_max_idle_per_host(0)
        .build()
}
