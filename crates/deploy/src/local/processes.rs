//! Starts, signals and stops the processes of a [`LocalCluster`].

use std::{
    fs::File,
    io::{Read, Seek, SeekFrom},
    path::{self, Path},
    process::Child,
    time::Duration,
};

use bulwark_types::ids::NodeId;
use rustix::process::{Pid, WaitId, WaitIdOptions, kill_process, waitid};
use tokio::time::{Instant, sleep};

use super::{Launcher, LocalCluster, Signal, State, scheduling::Scheduling};
use crate::{DeployError, error::WithPath};

/// The least number of processes that start together: several whole groups.
const MIN_START_WINDOW_SIZE: usize = 25;
/// Time from SIGTERM to SIGKILL. A process limits its own shutdown to 10 s.
const STOP_TIMEOUT: Duration = Duration::from_secs(12);
const STOP_POLL_INTERVAL: Duration = Duration::from_millis(10);
const LOG_TAIL_BYTES: u64 = 4096;
const LOG_TAIL_LINE_COUNT: usize = 5;

impl LocalCluster {
    /// Starts every process with `launcher`, writes `cluster.json` and waits until the cluster is
    /// ready. `timeout` applies to each process.
    pub async fn start(&self, launcher: Launcher, timeout: Duration) -> Result<(), DeployError> {
        self.start_with_progress(launcher, timeout, |_| {}).await
    }

    /// Like [`Self::start`], and calls `report_progress` with the number of ready processes.
    ///
    /// Only a few processes per core are starting at any time. With all at once, workers starve,
    /// suspect each other and recruit guests, which multiplies the work.
    pub async fn start_with_progress(
        &self,
        launcher: Launcher,
        timeout: Duration,
        mut report_progress: impl FnMut(usize),
    ) -> Result<(), DeployError> {
        self.state.lock().set_launcher(launcher)?;
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let window_size = MIN_START_WINDOW_SIZE.max(2 * core_count);
        // In this order, a process needs only earlier ones and those of its own group or shard.
        let nodes = Vec::from_iter(self.get_topology().list_endpoints().map(|(node, _)| node));
        let mut unstarted_nodes = nodes.iter();
        for (index, &node) in nodes.iter().enumerate() {
            for &next_node in
                unstarted_nodes
                    .by_ref()
                    .take(if index == 0 { window_size } else { 1 })
            {
                self.state.lock().spawn_process(next_node)?;
            }
            self.wait_until_process_ready(node, timeout).await?;
            report_progress(index + 1);
        }
        self.state.lock().save_manifest(&self.directory)?;
        self.wait_until_ready(timeout).await
    }

    /// Starts `node`, which must not be running, and returns its process ID.
    pub fn spawn_process(&self, node: NodeId) -> Result<u32, DeployError> {
        let mut state = self.state.lock();
        let pid = state.spawn_process(node)?;
        state.save_manifest(&self.directory)?;
        Ok(pid)
    }

    /// Returns the process ID of `node`, or `None` if it is not running.
    pub fn get_pid(&self, node: NodeId) -> Option<u32> {
        self.state.lock().children.get(&node).map(Child::id)
    }

    /// Returns the processes that were started and not yet killed, stopped or reaped.
    pub fn list_running_processes(&self) -> Vec<NodeId> {
        self.state.lock().children.keys().copied().collect()
    }

    /// Sends `signal` to the running process `node`.
    pub fn signal_process(&self, node: NodeId, signal: Signal) -> Result<(), DeployError> {
        let build_error = |reason: String| DeployError::Process(node, reason);
        let state = self.state.lock();
        let child = state
            .children
            .get(&node)
            .ok_or_else(|| build_error("not running".into()))?;
        kill_process(Pid::from_child(child), signal).map_err(|error| build_error(error.to_string()))
    }

    /// Sends SIGSTOP to `node`, and blocks until all of its threads have stopped. On a busy machine they
    /// can run for milliseconds after the signal.
    pub fn pause_process(&self, node: NodeId) -> Result<(), DeployError> {
        self.signal_process(node, Signal::STOP)?;
        let pid = (self.state.lock().children.get(&node)).map(Pid::from_child);
        let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
        (pid.map(|pid| waitid(WaitId::Pid(pid), options)).transpose())
            .map(drop)
            .map_err(|error| DeployError::Process(node, error.to_string()))
    }

    /// Kills `node` with SIGKILL, if it is running, and blocks until it has ended.
    pub fn kill_process(&self, node: NodeId) -> Result<(), DeployError> {
        let child = self.state.lock().children.remove(&node);
        if let Some(mut child) = child {
            (child.kill().and_then(|()| child.wait()))
                .map_err(|error| DeployError::Process(node, error.to_string()))?;
        }
        Ok(())
    }

    /// Kills `node` with SIGKILL, starts it again and returns its process ID.
    pub fn restart_process(&self, node: NodeId) -> Result<u32, DeployError> {
        self.kill_process(node)?;
        self.spawn_process(node)
    }

    /// Stops `node` with SIGTERM, or with SIGKILL after 12 s.
    pub async fn stop_process(&self, node: NodeId) {
        let child = self.state.lock().children.remove(&node);
        terminate_children(Vec::from_iter(child)).await;
    }

    /// Stops every process with SIGTERM, or with SIGKILL after 12 s. The replicas stop last, since
    /// the other processes need them to finish their jobs.
    pub async fn stop(&self) {
        for is_replica in [false, true] {
            let children = (self.state.lock().children)
                .extract_if(.., |node, _| {
                    matches!(node, NodeId::Ledger(_)) == is_replica
                })
                .map(|(_, child)| child)
                .collect();
            terminate_children(children).await;
        }
    }

    /// Kills every process with SIGKILL, and blocks until all have ended.
    pub fn kill_all_processes(&self) {
        let children = std::mem::take(&mut self.state.lock().children);
        kill_children(children.into_values().collect());
    }

    /// Returns a [`DeployError::Exited`] for each process that has ended since the last call,
    /// other than through this type's kill and stop methods.
    pub fn reap_exited_processes(&self) -> Vec<DeployError> {
        let State {
            children, manifest, ..
        } = &mut *self.state.lock();
        let mut errors = Vec::new();
        children.retain(|&node, child| {
            let (Ok(Some(status)), Ok(process)) = (child.try_wait(), manifest.get_process(node))
            else {
                return true;
            };
            let log_file = process.log_file.clone();
            let log_tail = read_log_tail(&log_file).unwrap_or_else(|error| error.to_string());
            errors.push(DeployError::Exited {
                node,
                status,
                log_file,
                log_tail,
            });
            false
        });
        errors
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        self.kill_all_processes();
    }
}

impl State {
    fn set_launcher(&mut self, mut launcher: Launcher) -> Result<(), DeployError> {
        launcher.binary = path::absolute(&launcher.binary).with_path(&launcher.binary)?;
        for process in &mut self.manifest.processes {
            process.command[0] = launcher.binary.display().to_string();
        }
        self.launcher = launcher;
        Ok(())
    }

    fn spawn_process(&mut self, node: NodeId) -> Result<u32, DeployError> {
        if self.children.get_mut(&node).is_some_and(is_running) {
            return Err(DeployError::Process(node, "already running".into()));
        }
        let wrap_error =
            |error| DeployError::Process(node, format!("cannot set priority or affinity: {error}"));
        let scheduling = Scheduling::new(self.topology.groups.len()).map_err(wrap_error)?;
        let child = (self.launcher).spawn(self.manifest.get_process(node)?, &scheduling)?;
        let pid = child.id();
        let result = scheduling.configure_process(Pid::from_child(&child), node);
        self.children.insert(node, child);
        result.map_err(wrap_error)?;
        Ok(pid)
    }

    pub(super) fn save_manifest(&mut self, directory: &Path) -> Result<(), DeployError> {
        for process in &mut self.manifest.processes {
            process.pid = self
                .children
                .get(&process.name)
                .map(Child::id)
                .or(process.pid);
        }
        self.manifest.save(directory)
    }
}

fn is_running(child: &mut Child) -> bool {
    matches!(child.try_wait(), Ok(None))
}

async fn terminate_children(mut children: Vec<Child>) {
    children.retain_mut(is_running);
    for child in &children {
        // A child that is not yet reaped always accepts a signal. SIGCONT wakes a paused one.
        for signal in [Signal::TERM, Signal::CONT] {
            kill_process(Pid::from_child(child), signal).ok();
        }
    }
    let deadline = Instant::now() + STOP_TIMEOUT;
    while !children.is_empty() && Instant::now() < deadline {
        sleep(STOP_POLL_INTERVAL).await;
        children.retain_mut(is_running);
    }
    kill_children(children);
}

fn kill_children(mut children: Vec<Child>) {
    for child in &mut children {
        child.kill().ok();
    }
    for child in &mut children {
        child.wait().ok();
    }
}

fn read_log_tail(path: &Path) -> std::io::Result<String> {
    let mut file = File::open(path)?;
    file.seek(SeekFrom::Start(
        file.metadata()?.len().saturating_sub(LOG_TAIL_BYTES),
    ))?;
    let mut bytes = Vec::new();
    file.take(LOG_TAIL_BYTES).read_to_end(&mut bytes)?;
    let text = String::from_utf8_lossy(&bytes);
    let lines = Vec::from_iter(text.lines());
    Ok(lines[lines.len().saturating_sub(LOG_TAIL_LINE_COUNT)..].join("\n"))
}
