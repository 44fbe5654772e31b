//! `bulwark node` and `bulwark ledger`: one process of a cluster.

use std::{
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, bail, ensure};
use bulwark_deploy::PARENT_PID_VARIABLE;
use bulwark_node::ConfigFile;
use bulwark_types::{
    ids::{NodeId, ShardId},
    time::Timestamp,
};
use rustix::process::{Pid, Signal, getppid, set_parent_process_death_signal};

/// How long the allocator keeps freed memory. With its default of 1 s a worker faults the buffers of
/// each batch in again. See `journal/one-machine.md`.
const PURGE_DELAY_MS: std::ffi::c_long = 30_000;

const RECOVERY_RISK: &str = "\
Forced recovery lets this replica resume with any majority of its shard, without hearing from the \
other replicas. If an acknowledged write exists only on a replica outside that majority, or on a \
disk that was lost or rolled back, the write is lost: a job can vanish or be decided twice, and \
a fee can be wrong. Start the missing replicas instead if you can. One that returns later with \
lost writes is refused until its data directory is emptied.";

const RESTORE_RISK: &str = "\
A restore loses every job that was not decided before the backup, with its fee, even if it had a \
verdict later. A retry of such a job's key is a new job. Restore only if \
no replica of the shard has its data; otherwise start the replicas, and force their recovery if \
needed. Stop all five replicas first, and restore or empty each before it starts again.";

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The process's configuration file.
    #[arg(long, value_name = "node.toml")]
    pub config: PathBuf,
    /// Overrides the configuration's data_directory.
    #[arg(long, value_name = "DIR")]
    pub data_directory: Option<PathBuf>,
}

#[derive(clap::Subcommand)]
pub enum LedgerCommand {
    /// Create the storage of one replica of a new shard.
    ///
    /// Run it once for each of the five replicas, before the shard's first start. Never run it for
    /// a replacement or after a disk failure: such a replica starts with an empty data directory
    /// and copies the state from its peers.
    Init(NodeArguments),
    /// Let a restarted shard resume although replicas are missing. This can lose data.
    #[command(after_help = RECOVERY_RISK)]
    ForceRecovery {
        #[command(flatten)]
        node: NodeArguments,
        /// Confirms that acknowledged writes may be lost.
        #[arg(long)]
        accept_data_loss: bool,
    },
    /// Copy a stopped replica's log and terminal jobs, without sealed inputs.
    Backup {
        #[command(flatten)]
        node: NodeArguments,
        /// A new or empty directory.
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Verify the files that a stopped replica has set aside, and put them back.
    Reinstate(NodeArguments),
    /// Fill a replica's empty data directory from a backup. This loses data.
    #[command(after_help = RESTORE_RISK)]
    Restore {
        #[command(flatten)]
        node: NodeArguments,
        /// The output of `bulwark ledger backup`, from any replica of the shard.
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Confirms that everything after the backup is lost.
        #[arg(long)]
        accept_data_loss: bool,
    },
}

pub fn run_node(arguments: &NodeArguments) -> anyhow::Result<()> {
    end_with_parent()?;
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, PURGE_DELAY_MS);
    bulwark_node::run_node(arguments.load_config()?, |context| async move {
        match context.config.node {
            NodeId::Agent(_) => bulwark_agent::run(context).await,
            NodeId::Ledger(_) => bulwark_ledger::run(context).await,
            NodeId::Worker(_) => bulwark_worker::run(context).await,
        }
    })
}

pub fn run_ledger_command(command: LedgerCommand) -> anyhow::Result<()> {
    match command {
        LedgerCommand::Init(node) => {
            let (_, directory) = node.load_replica()?;
            bulwark_node::create_data_directory(&directory)?;
            bulwark_ledger::initialize(&directory)?;
            println!("initialized {}", directory.display());
        }
        LedgerCommand::ForceRecovery {
            node,
            accept_data_loss,
        } => {
            let (_, directory) = node.load_replica()?;
            ensure!(
                accept_data_loss,
                "{RECOVERY_RISK}\nTo proceed, add --accept-data-loss."
            );
            ensure!(
                directory.is_dir(),
                "the data directory {} does not exist; if the replica runs with --data-directory, pass it here too",
                directory.display()
            );
            let has_outage = tokio::runtime::Runtime::new()?
                .block_on(bulwark_consensus::force_recovery(&directory))
                .context(directory.display().to_string())?;
            if has_outage {
                println!(
                    "This replica now ends its current outage with any majority, once the others have been silent for 10 s. Repeat this on every surviving replica, and again if one of them fails before the shard serves."
                );
            } else {
                println!("This replica waits for no missing replica, so nothing was forced.");
            }
        }
        LedgerCommand::Backup { node, output } => {
            let (shard, directory) = node.load_replica()?;
            node.check_identity(&directory, shard)?;
            let now = Timestamp(UNIX_EPOCH.elapsed()?.as_millis() as u64);
            let time = bulwark_ledger::create_backup(shard, &directory, &output, now)?;
            println!(
                "backed up shard {shard} to {}, with every job decided before {time}",
                output.display()
            );
        }
        LedgerCommand::Restore {
            node,
            backup,
            accept_data_loss,
        } => {
            let (shard, directory) = node.load_replica()?;
            ensure!(
                accept_data_loss,
                "{RESTORE_RISK}\nTo proceed, add --accept-data-loss."
            );
            node.check_identity(&backup, shard)?;
            let time = bulwark_ledger::restore_backup(shard, &directory, &backup)?;
            println!(
                "Restored shard {shard} with every job decided before {time}. Start all five replicas, and tell the banks that time."
            );
        }
        LedgerCommand::Reinstate(node) => {
            let (_, directory) = node.load_replica()?;
            let time = bulwark_ledger::reinstate_data(&directory)
                .with_context(|| format!("cannot reinstate {}", directory.display()))?;
            println!(
                "reinstated {}, with every job decided before {time}",
                directory.display()
            );
        }
    }
    Ok(())
}

impl NodeArguments {
    pub fn load_config(&self) -> anyhow::Result<ConfigFile> {
        let mut file = ConfigFile::load(&self.config)?;
        if let Some(directory) = &self.data_directory {
            file.config.data_directory = std::path::absolute(directory)?;
        }
        Ok(file)
    }

    /// Fails if `directory` holds the data of another cluster than this node's, or not of `shard`.
    fn check_identity(&self, directory: &Path, shard: ShardId) -> anyhow::Result<()> {
        let topology =
            bulwark_node::load_topology(&self.load_config()?.config.topology_file, None)?;
        bulwark_ledger::check_identity(directory, shard, &topology)
    }

    /// Returns the replica's shard and data directory.
    fn load_replica(&self) -> anyhow::Result<(ShardId, PathBuf)> {
        let config = self.load_config()?.config;
        let NodeId::Ledger(id) = config.node else {
            bail!(
                "{} configures {}, expected a ledger replica",
                self.config.display(),
                config.node
            );
        };
        Ok((id.shard, config.data_directory))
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
