//! How a local cluster's processes share one machine that has fewer cores than workers.
//! `journal/host-saturation.md` has the measurements.

use std::{io, process::Command};

use bulwark_node::AGENT_THREAD_COUNT_VARIABLE;
use bulwark_types::{GROUP_SIZE, ids::NodeId};
use rustix::{
    process::{Pid, getpriority_process, setpriority_process},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};

/// Gives a worker a third of the weight of an agent or a replica. With equal weights, hundreds of
/// busy workers starve the processes that refuse overload.
const WORKER_NICENESS: i32 = 5;
/// From this many groups for each core, a group's workers share one core. Otherwise the kernel
/// leaves a tenth of the machine idle while hundreds of them wait.
const MIN_GROUPS_PER_CORE: usize = 2;

pub(super) struct Scheduling {
    /// The cores that this process may use.
    cores: Vec<usize>,
    group_count: usize,
}

impl Scheduling {
    pub fn new(group_count: usize) -> io::Result<Self> {
        let affinity = sched_getaffinity(None)?;
        let cores = (0..CpuSet::MAX_CPU).filter(|&core| affinity.is_set(core));
        Ok(Self {
            cores: cores.collect(),
            group_count,
        })
    }

    fn is_oversubscribed(&self) -> bool {
        self.group_count * GROUP_SIZE > self.cores.len()
    }

    /// Limits an agent to one thread if further ones would find no idle core.
    pub fn configure_command(&self, command: &mut Command) {
        if self.is_oversubscribed() && std::env::var_os(AGENT_THREAD_COUNT_VARIABLE).is_none() {
            command.env(AGENT_THREAD_COUNT_VARIABLE, "1");
        }
    }

    /// Sets the priority and the affinity of the process `pid` of `node`.
    pub fn configure_process(&self, pid: Pid, node: NodeId) -> io::Result<()> {
        let NodeId::Worker(worker) = node else {
            return Ok(());
        };
        if self.is_oversubscribed() {
            setpriority_process(Some(pid), getpriority_process(None)? + WORKER_NICENESS)?;
        }
        if self.group_count >= MIN_GROUPS_PER_CORE * self.cores.len() {
            let mut affinity = CpuSet::new();
            affinity.set(self.cores[usize::from(worker.group.0) % self.cores.len()]);
            sched_setaffinity(Some(pid), &affinity)?;
        }
        Ok(())
    }
}
