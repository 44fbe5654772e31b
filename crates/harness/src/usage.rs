//! The CPU time, memory and network traffic of the cluster's processes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use anyhow::Result;
use bulwark_deploy::{LocalCluster, ProcessManifest, build_http_client};
use bulwark_types::{ids::NodeId, topology::split_address};
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(1);
/// The longest delay of a kill by the scrape before it.
const EXIT_SCRAPE_TIMEOUT: Duration = Duration::from_millis(30);
const SCRAPE_CONCURRENCY: usize = 32;

/// What one process used during the measurement, over all of its restarts. A quantity that was
/// never read is `None`.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct ProcessUsage {
    pub cpu_seconds: Option<f64>,
    pub sent_bytes: Option<f64>,
    pub sent_message_count: Option<f64>,
    pub peak_resident_bytes: Option<f64>,
}

/// Sums the increases of a counter that restarts at zero with its process.
#[derive(Default)]
struct CounterIncrease {
    last_value: Option<f64>,
    total: f64,
}

impl CounterIncrease {
    fn record_value(&mut self, value: Option<f64>) {
        let Some(value) = value else { return };
        if let Some(last_value) = self.last_value.replace(value) {
            self.total += if value >= last_value {
                value - last_value
            } else {
                value
            };
        }
    }

    fn get_total(&self) -> Option<f64> {
        self.last_value.map(|_| self.total)
    }
}

#[derive(Default)]
struct ProcessCounters {
    cpu_seconds: CounterIncrease,
    sent_bytes: CounterIncrease,
    sent_message_count: CounterIncrease,
    peak_resident_bytes: Option<f64>,
}

/// Samples processes: from `/proc` if they run on this machine, and from their `/metrics`.
pub(crate) struct UsageMonitor {
    http: reqwest::Client,
    local_cluster: Option<Arc<LocalCluster>>,
    processes: BTreeMap<NodeId, (String, Mutex<ProcessCounters>)>,
}

/// Returns the sum of the samples of the metric `name` in the Prometheus `text`.
fn sum_metric(text: &str, name: &str) -> Option<f64> {
    let samples = text.lines().filter(|line| {
        line.strip_prefix(name)
            .is_some_and(|rest| rest.starts_with([' ', '{']))
    });
    samples
        .filter_map(|line| line.rsplit(' ').next()?.parse().ok())
        .reduce(|sum: f64, value| sum + value)
}

fn read_kernel_usage(pid: u32) -> procfs::ProcResult<ProcessUsage> {
    let process = procfs::process::Process::new(pid as i32)?;
    let stat = process.stat()?;
    Ok(ProcessUsage {
        cpu_seconds: Some((stat.utime + stat.stime) as f64 / procfs::ticks_per_second() as f64),
        sent_bytes: None,
        sent_message_count: None,
        peak_resident_bytes: process
            .status()?
            .vmhwm
            .map(|kibibytes| kibibytes as f64 * 1024.0),
    })
}

/// Returns the CPU time of the load generator itself.
pub(crate) fn read_own_cpu_seconds() -> Result<f64> {
    Ok(read_kernel_usage(std::process::id())?
        .cpu_seconds
        .unwrap_or_default())
}

impl UsageMonitor {
    /// Creates a monitor of `processes`, which are the children of `local_cluster` if there is one.
    pub fn new(
        processes: &[ProcessManifest],
        local_cluster: Option<Arc<LocalCluster>>,
    ) -> Result<Self> {
        let build_entry = |process: &ProcessManifest| {
            let (host, _) = split_address(&process.address)?;
            let url = format!("http://{host}:{}/metrics", process.admin_address.port());
            Some((process.name, (url, Mutex::default())))
        };
        Ok(Self {
            http: build_http_client()
                .timeout(SCRAPE_TIMEOUT)
                .pool_max_idle_per_host(0)
                .build()?,
            local_cluster,
            processes: processes.iter().filter_map(build_entry).collect(),
        })
    }

    /// Samples every process. The first call sets the baseline.
    pub async fn sample_processes(&self) {
        stream::iter(self.processes.keys())
            .for_each_concurrent(SCRAPE_CONCURRENCY, |&node| async move {
                self.sample_kernel(node);
                self.sample_metrics(node).await;
            })
            .await;
    }

    /// Takes the last sample of `node` before it is ended.
    pub async fn sample_before_exit(&self, node: NodeId) {
        timeout(EXIT_SCRAPE_TIMEOUT, self.sample_metrics(node))
            .await
            .ok();
        self.sample_kernel(node);
    }

    /// Makes the next sample of `node`, which has ended, count from zero.
    pub fn reset_counters(&self, node: NodeId) {
        let zero = Some(0.0);
        self.record_sample(
            node,
            ProcessUsage {
                cpu_seconds: zero,
                sent_bytes: zero,
                sent_message_count: zero,
                peak_resident_bytes: None,
            },
        );
    }

    /// Returns the usage since the baseline.
    pub fn get_usage(&self) -> BTreeMap<NodeId, ProcessUsage> {
        let get_process_usage = |counters: &ProcessCounters| ProcessUsage {
            cpu_seconds: counters.cpu_seconds.get_total(),
            sent_bytes: counters.sent_bytes.get_total(),
            sent_message_count: counters.sent_message_count.get_total(),
            peak_resident_bytes: counters.peak_resident_bytes,
        };
        (self.processes.iter())
            .map(|(&node, (_, counters))| (node, get_process_usage(&counters.lock())))
            .collect()
    }

    fn sample_kernel(&self, node: NodeId) {
        let pid = self
            .local_cluster
            .as_ref()
            .and_then(|cluster| cluster.get_pid(node));
        if let Some(Ok(sample)) = pid.map(read_kernel_usage) {
            self.record_sample(node, sample);
        }
    }

    async fn sample_metrics(&self, node: NodeId) {
        let scrape = async {
            self.http
                .get(&self.processes[&node].0)
                .send()
                .await?
                .text()
                .await
        };
        let Ok(text) = scrape.await else { return };
        let read_remote_metric =
            |name| sum_metric(&text, name).filter(|_| self.local_cluster.is_none());
        let sample = ProcessUsage {
            cpu_seconds: read_remote_metric("process_cpu_seconds_total"),
            sent_bytes: sum_metric(&text, "bulwark_transport_sent_bytes_total"),
            sent_message_count: sum_metric(&text, "bulwark_transport_sent_frames_total"),
            peak_resident_bytes: read_remote_metric("process_resident_memory_bytes"),
        };
        self.record_sample(node, sample);
    }

    fn record_sample(&self, node: NodeId, sample: ProcessUsage) {
        let mut counters = self.processes[&node].1.lock();
        counters.cpu_seconds.record_value(sample.cpu_seconds);
        counters.sent_bytes.record_value(sample.sent_bytes);
        (counters.sent_message_count).record_value(sample.sent_message_count);
        if sample.peak_resident_bytes > counters.peak_resident_bytes {
            counters.peak_resident_bytes = sample.peak_resident_bytes;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn metric_sum_covers_labels_and_no_longer_names() {
        let text = "# TYPE bytes counter\nbytes{role=\"a b\"} 3\nbytes 4\nbytes_total 100\n";
        assert_eq!(sum_metric(text, "bytes"), Some(7.0));
        assert_eq!(sum_metric(text, "byte"), None);
    }

    #[test]
    fn counter_increase_spans_restarts() {
        let mut counter = CounterIncrease::default();
        for value in [Some(10.0), Some(15.0), None, Some(2.0), Some(3.0)] {
            counter.record_value(value);
        }
        assert_eq!(counter.get_total(), Some(8.0));
    }
}
