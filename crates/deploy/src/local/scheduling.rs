//! Tells the kernel how to share one machine's cores among more workers than it has cores.
//! `journal/host-saturation.md` has the measurements.

use std::io;

use bulwark_protocol::{GROUP_SIZE, ids::NodeId};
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

/// Sets the priority and the affinity of the process `pid` of `node`, in a cluster of `group_count` groups.
pub(super) fn set_scheduling(pid: Pid, node: NodeId, group_count: usize) -> io::Result<()> {
    let NodeId::Worker(worker) = node else {
        return Ok(());
    };
    let allowed_cores = sched_getaffinity(None)?;
    let cores: Vec<_> = (0..CpuSet::MAX_CPU)
        .filter(|&core| allowed_cores.is_set(core))
        .collect();
    if group_count * GROUP_SIZE > cores.len() {
        setpriority_process(Some(pid), getpriority_process(None)? + WORKER_NICENESS)?;
    }
    if group_count >= MIN_GROUPS_PER_CORE * cores.len() {
        let mut affinity = CpuSet::new();
        affinity.set(cores[usize::from(worker.group.0) % cores.len()]);
        sched_setaffinity(Some(pid), &affinity)?;
    }
    Ok(())
}
