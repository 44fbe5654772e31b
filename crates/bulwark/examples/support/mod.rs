//! Measures one process of a local cluster, on cores that the load generator does not use.

use std::{fs, time::Duration};

use anyhow::{Result, ensure};
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

pub struct Usage {
    cpu_time: Duration,
    /// How often a thread that still exists has blocked.
    wakeup_count: u32,
}

impl Usage {
    pub fn read(pid: u32) -> Result<Self> {
        let read_count = |thread: fs::DirEntry| {
            let status = fs::read_to_string(thread.path().join("status")).ok()?;
            let count =
                (status.lines()).find_map(|line| line.strip_prefix("voluntary_ctxt_switches:"))?;
            count.trim().parse::<u32>().ok()
        };
        let threads = fs::read_dir(format!("/proc/{pid}/task"))?.flatten();
        Ok(Self {
            cpu_time: read_cpu_time(pid)?,
            wakeup_count: threads.filter_map(read_count).sum(),
        })
    }

    /// Describes the usage of process `pid` since `self`, divided by `divisor`.
    pub fn describe_increase(&self, pid: u32, divisor: u32) -> Result<String> {
        let end = Self::read(pid)?;
        Ok(format!(
            "{} CPU-µs, {:.1} wake-ups",
            ((end.cpu_time - self.cpu_time) / divisor).as_micros(),
            f64::from(end.wakeup_count.saturating_sub(self.wakeup_count)) / f64::from(divisor)
        ))
    }
}

/// Returns the user and system time of process `pid`, which `/proc` counts in units of 10 ms.
fn read_cpu_time(pid: u32) -> Result<Duration> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let tick_counts = text.split(' ').skip(13).take(2).map(str::parse::<u32>);
    Ok(Duration::from_millis(10) * tick_counts.sum::<Result<u32, _>>()?)
}

fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

/// Runs `benchmark`, whose child processes get the first `core_count` cores. Its tasks take the others, or share the last one.
pub fn run_on_cores(core_count: usize, benchmark: impl Future<Output = Result<()>>) -> Result<()> {
    let allowed_cores = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)));
    ensure!(cores.len() >= core_count, "needs {core_count} cores");
    // The runtime's threads inherit the first affinity, and the cluster's processes the second.
    pin_thread(&cores[core_count.min(cores.len() - 1)..])?;
    let runtime = tokio::runtime::Runtime::new()?;
    pin_thread(&cores[..core_count])?;
    runtime.block_on(benchmark)
}
