//! `bulwark node`: one process of a cluster.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bulwark_deploy::PARENT_PID_VARIABLE;
use bulwark_node::ConfigFile;
use bulwark_types::ids::NodeId;
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};

/// How long the allocator keeps freed memory. With its default of 1 s a worker faults the buffers of
/// each batch in again. See `journal/one-machine.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The process's configuration file.
    #[arg(long, value_name = "node.toml")]
    pub config: PathBuf,
    /// Overrides the configuration's data_directory.
    #[arg(long, value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
}

pub fn run_node(arguments: &NodeArguments) -> anyhow::Result<()> {
    end_with_parent()?;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    bulwark_node::run_node(arguments.load_config()?, |context| async move {
        match context.config.node {
            NodeId::Agent(_) => bulwark_agent::run(context).await,
            NodeId::Ledger(_) => bulwark_ledger::run(context).await,
            NodeId::Archive(id) => bulwark_ledger::run_archive(context, id.shard).await,
            NodeId::Worker(_) => bulwark_worker::run(context).await,
        }
    })
}

impl NodeArguments {
    pub fn load_config(&self) -> anyhow::Result<ConfigFile> {
        let mut file = ConfigFile::load(&self.config)?;
        if let Some(directory) = &self.data_directory {
            file.config.data_directory = std::path::absolute(directory)?;
        }
        Ok(file)
    }
}

/// Has the kernel kill this process when the `up`, `demo` or `bench` that started it ends.
fn end_with_parent() -> anyhow::Result<()> {
    if let Ok(parent_pid) = std::env::var(PARENT_PID_VARIABLE) {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        let parent_pid = Pid::from_raw(parent_pid.parse().context(PARENT_PID_VARIABLE)?);
        ensure!(
            getppid() == parent_pid,
            "the process named by {PARENT_PID_VARIABLE} has ended"
        );
    }
    Ok(())
}
