//! Injects the faults of a schedule into a local cluster.

pub(crate) mod schedule;
pub mod shim;
mod target;

use std::{
    collections::{BTreeMap, BTreeSet},
    fs,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use anyhow::{Context, Result};
use bulwark_deploy::{DeployError, Launcher, LocalCluster};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{NodeId, ReplicaId, ShardId},
};
use futures::future::try_join_all;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::{sleep, sleep_until};
use tokio_util::sync::CancellationToken;

use self::{
    schedule::{Action, Fault, Target},
    shim::ShimControl,
    target::FaultTarget,
};
use crate::{
    check::{Rule, Violations},
    json_lines::TimedRecord,
    load::Load,
    usage::UsageMonitor,
};

const LEADER_POLL_INTERVAL: Duration = Duration::from_millis(20);

/// A fault as it was injected.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct InjectedFault {
    pub action: Action,
    pub target: NodeId,
    pub started_ms: u64,
    pub ended_ms: u64,
}

/// Runs one schedule.
pub(crate) struct Injector {
    cluster: Arc<LocalCluster>,
    faults: Vec<Fault>,
    targets: BTreeMap<NodeId, tokio::sync::Mutex<FaultTarget>>,
    /// The clock skew faults that are active on each replica.
    skew_counts: Mutex<BTreeMap<ReplicaId, usize>>,
    has_skewed_majority: AtomicBool,
}

fn list_targets(faults: &[Fault], is_selected: impl Fn(Action) -> bool) -> BTreeSet<NodeId> {
    let faults = faults.iter().filter(|fault| is_selected(fault.action));
    faults
        .flat_map(|fault| fault.target.list_candidates())
        .collect()
}

impl Injector {
    /// Prepares `faults`, and makes `launcher` preload the shim into the processes that need it.
    pub fn new(
        cluster: Arc<LocalCluster>,
        faults: Vec<Fault>,
        webhook_port: u16,
        launcher: &mut Launcher,
    ) -> Result<Self> {
        let directory = cluster.get_directory().join("faults");
        fs::create_dir_all(&directory)?;
        let library_path = shim::install_library(&directory)?;
        let shim_targets = list_targets(&faults, Action::needs_shim);
        let manifest = cluster.get_manifest();
        let mut targets = BTreeMap::new();
        for node in list_targets(&faults, |_| true) {
            let process = manifest.get_process(node)?;
            let api_port = match node {
                NodeId::Agent(id) => {
                    reqwest::Url::parse(&manifest.get_bank(id.bank)?.urls[usize::from(id.index)])?
                        .port()
                }
                _ => None,
            };
            let ports = [
                process.admin_address.port(),
                webhook_port,
                api_port.unwrap_or(0),
            ];
            let shim = (shim_targets.contains(&node))
                .then(|| ShimControl::create(&library_path, node, ports))
                .transpose()?;
            if let Some(shim) = &shim {
                launcher.environments.insert(node, shim.environment.clone());
            }
            let backup_directory = directory.join(format!("{node}.backup"));
            targets.insert(
                node,
                FaultTarget::new(cluster.clone(), process, shim, backup_directory).into(),
            );
        }
        Ok(Self {
            cluster,
            faults,
            targets,
            skew_counts: Mutex::default(),
            has_skewed_majority: AtomicBool::new(false),
        })
    }

    /// Copies the data directory of every process that the schedule can roll back.
    pub async fn take_backups(&self) -> Result<()> {
        for node in list_targets(&self.faults, |action| action == Action::Rollback) {
            let target = self.targets[&node].lock().await;
            target
                .take_backup()
                .with_context(|| format!("cannot copy the data directory of {node}"))?;
        }
        Ok(())
    }

    /// Returns the time from the start of the run to the start of the last fault.
    pub fn get_last_offset(&self) -> Duration {
        self.faults
            .last()
            .map(Fault::get_offset)
            .unwrap_or_default()
    }

    /// Returns whether a majority of one shard's replicas had shifted clocks at one time.
    pub fn has_skewed_majority(&self) -> bool {
        self.has_skewed_majority.load(Ordering::Relaxed)
    }

    /// Injects every fault. Those that are still active end when `measurement_end` is cancelled.
    pub async fn run_schedule(
        &self,
        load: &Load,
        usage: &UsageMonitor,
        measurement_end: &CancellationToken,
    ) -> Result<Vec<InjectedFault>> {
        let faults = self
            .faults
            .iter()
            .enumerate()
            .map(|(index, fault)| async move {
                (self.run_fault(index, load, usage, measurement_end).await).with_context(|| {
                    format!("cannot inject {:?} into {}", fault.action, fault.target)
                })
            });
        Ok(try_join_all(faults).await?.into_iter().flatten().collect())
    }

    /// Returns `None` if the target is the leader of a shard that has none until the end of the measurement.
    async fn run_fault(
        &self,
        index: usize,
        load: &Load,
        usage: &UsageMonitor,
        measurement_end: &CancellationToken,
    ) -> Result<Option<InjectedFault>> {
        let fault = self.faults[index];
        sleep_until(load.clock.start + fault.get_offset()).await;
        let node = match fault.target {
            Target::Process(node) => Some(node),
            Target::Leader(shard) => {
                measurement_end
                    .run_until_cancelled(find_leader(load, shard))
                    .await
            }
        };
        let Some(node) = node else { return Ok(None) };
        if fault.action.ends_process() {
            usage.sample_before_exit(node).await;
        }
        let started_ms = load.clock.get_time_us() / 1000;
        self.record_skew(&fault, node, true);
        self.targets[&node]
            .lock()
            .await
            .start_fault(index, fault, &load.webhook)
            .await?;
        if fault.action.ends_process() {
            usage.reset_counters(node);
        }
        match fault.get_duration() {
            Some(duration) => drop(measurement_end.run_until_cancelled(sleep(duration)).await),
            None => measurement_end.cancelled().await,
        }
        self.targets[&node]
            .lock()
            .await
            .end_fault(index, &load.webhook)?;
        self.record_skew(&fault, node, false);
        Ok(Some(InjectedFault {
            action: fault.action,
            target: node,
            started_ms,
            ended_ms: load.clock.get_time_us() / 1000,
        }))
    }

    fn record_skew(&self, fault: &Fault, node: NodeId, is_start: bool) {
        let (Action::ClockSkew, NodeId::Ledger(replica)) = (fault.action, node) else {
            return;
        };
        let mut counts = self.skew_counts.lock();
        let count = counts.entry(replica).or_default();
        *count = if is_start { *count + 1 } else { *count - 1 };
        let skewed = counts
            .iter()
            .filter(|(other, count)| other.shard == replica.shard && **count > 0);
        self.has_skewed_majority
            .fetch_or(skewed.count() > REPLICA_COUNT / 2, Ordering::Relaxed);
    }

    /// Reports each process that exited by itself. One whose disk was full may exit, and is
    /// restarted once it has space again.
    pub async fn check_exits(&self, violations: &mut Violations) -> Result<()> {
        for error in self.cluster.reap_exited_processes() {
            if let DeployError::Exited { node, .. } = &error
                && let Some(target) = self.targets.get(node)
                && target.lock().await.handle_exit()?
            {
                continue;
            }
            violations.add(Rule::NoCrash, error.to_string());
        }
        Ok(())
    }
}

async fn find_leader(load: &Load, shard: ShardId) -> NodeId {
    loop {
        if let Some(status) = load.client.fetch_cluster_status().await
            && let Some(Some(directory)) = status.shards.get(&shard)
        {
            let replica = directory.leader.replica;
            return NodeId::Ledger(ReplicaId { shard, replica });
        }
        sleep(LEADER_POLL_INTERVAL).await;
    }
}
