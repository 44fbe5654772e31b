//! One process under faults. Its state follows from the set of active faults, so faults can overlap.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Result;
use bulwark_deploy::{LocalCluster, ProcessManifest, Signal};
use bulwark_types::ids::{AgentId, NodeId};
use tokio::task::block_in_place;

use super::{
    schedule::{Action, Fault},
    shim::{ShimControl, ShimState},
};
use crate::load::{EndpointMode, Webhook};

pub(super) struct FaultTarget {
    cluster: Arc<LocalCluster>,
    node: NodeId,
    data_directory: PathBuf,
    backup_directory: PathBuf,
    shim: Option<ShimControl>,
    /// By index in the schedule.
    active_faults: BTreeMap<usize, Fault>,
    has_had_full_disk: bool,
    /// A fault ended the process, which starts again when no active fault prevents it.
    is_restart_pending: bool,
}

impl FaultTarget {
    pub fn new(
        cluster: Arc<LocalCluster>,
        process: &ProcessManifest,
        shim: Option<ShimControl>,
        backup_directory: PathBuf,
    ) -> Self {
        Self {
            cluster,
            node: process.name,
            data_directory: process.data_directory.clone(),
            backup_directory,
            shim,
            active_faults: BTreeMap::new(),
            has_had_full_disk: false,
            is_restart_pending: false,
        }
    }

    /// Copies the data directory while the process is paused, as a disk snapshot would.
    pub fn take_backup(&self) -> Result<()> {
        self.cluster.pause_process(self.node)?;
        let result = replace_directory(&self.backup_directory, Some(&self.data_directory));
        self.cluster.signal_process(self.node, Signal::CONT)?;
        Ok(result?)
    }

    pub async fn start_fault(
        &mut self,
        index: usize,
        fault: Fault,
        webhook: &Webhook,
    ) -> Result<()> {
        self.active_faults.insert(index, fault);
        self.has_had_full_disk |= fault.action == Action::DiskFull;
        if fault.action == Action::Terminate {
            self.cluster.stop_process(self.node).await;
        }
        if fault.action.ends_process() {
            self.is_restart_pending = true;
            block_in_place(|| self.kill_process(fault.action))?;
        }
        self.update_webhook(webhook);
        self.update_process()
    }

    pub fn end_fault(&mut self, index: usize, webhook: &Webhook) -> Result<()> {
        self.active_faults.remove(&index);
        self.update_webhook(webhook);
        self.update_process()
    }

    /// Returns whether a fault explains that the process exited by itself.
    pub fn handle_exit(&mut self) -> Result<bool> {
        if self.has_had_full_disk {
            self.is_restart_pending = true;
            self.update_process()?;
        }
        Ok(self.has_had_full_disk)
    }

    fn kill_process(&self, action: Action) -> Result<()> {
        self.cluster.kill_process(self.node)?;
        match action {
            Action::Wipe => replace_directory(&self.data_directory, None)?,
            Action::Rollback => {
                replace_directory(&self.data_directory, Some(&self.backup_directory))?
            }
            _ => {}
        }
        Ok(())
    }

    fn is_active(&self, action: Action) -> bool {
        self.active_faults
            .values()
            .any(|fault| fault.action == action)
    }

    fn update_webhook(&self, webhook: &Webhook) {
        let NodeId::Agent(AgentId { bank, index: 0 }) = self.node else {
            return;
        };
        let mode = if self.is_active(Action::CallbackOutage) {
            EndpointMode::Down
        } else if self.is_active(Action::CallbackStall) {
            EndpointMode::Stalled
        } else {
            EndpointMode::Up
        };
        webhook.set_mode(bank, mode);
    }

    fn update_process(&mut self) -> Result<()> {
        let faults = || self.active_faults.values();
        let sum_delays = |action| {
            faults()
                .filter(|fault| fault.action == action)
                .filter_map(|fault| fault.delay_ms)
                .map(i64::from)
                .sum()
        };
        if let Some(shim) = &self.shim {
            shim.write_state(&ShimState {
                is_isolated: self.is_active(Action::Isolate),
                is_disk_full: self.is_active(Action::DiskFull),
                fsync_delay_ms: sum_delays(Action::DiskDelay),
                network_delay_ms: sum_delays(Action::NetworkDelay),
                mbit_per_second: faults()
                    .filter_map(|fault| fault.mbit_per_second)
                    .reduce(f64::min),
                is_disk_stalled: self.is_active(Action::DiskStall),
                clock_offset_ms: faults()
                    .filter_map(|fault| fault.offset_ms)
                    .map(i64::from)
                    .sum(),
            })?;
        }
        let can_start =
            !faults().any(|fault| fault.action.ends_process() || fault.action == Action::DiskFull);
        if self.is_restart_pending && can_start {
            self.is_restart_pending = false;
            block_in_place(|| self.cluster.spawn_process(self.node))?;
        }
        if self.cluster.get_pid(self.node).is_some() {
            if self.is_active(Action::Pause) {
                block_in_place(|| self.cluster.pause_process(self.node))?;
            } else {
                self.cluster.signal_process(self.node, Signal::CONT)?;
            }
        }
        Ok(())
    }
}

/// Makes `directory` a copy of `source`, or empty.
fn replace_directory(directory: &Path, source: Option<&Path>) -> io::Result<()> {
    if directory.exists() {
        fs::remove_dir_all(directory)?;
    }
    fs::create_dir_all(directory)?;
    for entry in source.map(fs::read_dir).transpose()?.into_iter().flatten() {
        let entry = entry?;
        let destination = directory.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            replace_directory(&destination, Some(&entry.path()))?;
        } else {
            fs::copy(entry.path(), destination)?;
        }
    }
    Ok(())
}
