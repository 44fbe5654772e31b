//! `bulwark node`: one process of a cluster.

use std::path::PathBuf;

use anyhow::{Context, ensure};
use bulwark_deploy::PARENT_PID_VARIABLE;
use bulwark_node::{ConfigFile, find_data_directory, update_data_link};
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
    /// Overrides the configuration's data_directory. Other commands default to the one of the process's last start.
    #[arg(long, value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
}

pub fn run_node(arguments: &NodeArguments) -> anyhow::Result<()> {
    end_with_parent()?;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    let data_override = arguments.get_data_override()?;
    let mut file = ConfigFile::load(&arguments.config)?;
    file.config.data_directory = data_override.clone().unwrap_or(file.config.data_directory);
    bulwark_node::run_node(file, |context| async move {
        // This is the only running instance, since it has its ports.
        update_data_link(&context.config_directory, data_override.as_deref());
        match context.config.node {
            NodeId::Agent(_) => bulwark_agent::run(context).await,
            NodeId::Ledger(_) => bulwark_ledger::run(context).await,
            NodeId::Archive(id) => bulwark_ledger::run_archive(context, id.shard).await,
            NodeId::Worker(_) => bulwark_worker::run(context).await,
        }
    })
}

impl NodeArguments {
    fn get_data_override(&self) -> std::io::Result<Option<PathBuf>> {
        self.data_directory
            .as_ref()
            .map(std::path::absolute)
            .transpose()
    }

    /// Loads the configuration for a command, with the data directory that the process uses.
    pub fn load_config(&self) -> anyhow::Result<ConfigFile> {
        let mut file = ConfigFile::load(&self.config)?;
        file.config.data_directory = (self.get_data_override()?)
            .unwrap_or_else(|| find_data_directory(&file.directory, &file.config.data_directory));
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
