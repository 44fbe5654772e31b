//! `bulwark ledger`: an operator's commands on one replica or archive. `docs/operators/recovery.md` shows their output.

use std::{
    path::{Path, PathBuf},
    time::UNIX_EPOCH,
};

use anyhow::{Context, Result, bail, ensure};
use bulwark_ledger::ShardEpochs;
use bulwark_transport::certificates::decode_private_keys;
use bulwark_types::{
    config::{NodeConfig, TLS_KEY_FILE},
    ids::{NodeId, ReplicaId, ShardId},
    record::{ConsentDetails, ShardCopy, SignedRecord},
    time::Timestamp,
    topology::Topology,
};

use crate::node::NodeArguments;

const RECOVERY_RISK: &str = "\
A recovery loses every job that the backup has not decided, with its fee, even if it had a verdict \
later. A consent is final: this replica never runs in the present epoch again. Start or replace the \
missing replicas instead if you can.";

#[derive(clap::Subcommand)]
pub enum LedgerCommand {
    /// Create the storage of one replica of a new shard.
    ///
    /// Run it once for each of the five replicas, before the shard's first start. Never run it for
    /// a replacement or after a disk failure: such a replica starts with an empty data directory
    /// and copies the state from its peers.
    Init(NodeArguments),
    /// Show the epoch and the last log entry of a stopped replica or archive, or of a backup.
    Inspect {
        #[command(flatten)]
        node: NodeArguments,
        /// Inspects this backup instead of the replica's data directory.
        #[arg(long, value_name = "DIR")]
        backup: Option<PathBuf>,
    },
    /// Copy the log and the terminal jobs of a replica or an archive, which may be running.
    Backup {
        #[command(flatten)]
        node: NodeArguments,
        /// A new or empty directory.
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
    },
    /// Take a stopped replica out of its epoch, and consent to a recovery from a backup. This loses data.
    #[command(after_help = RECOVERY_RISK)]
    Consent {
        #[command(flatten)]
        node: NodeArguments,
        /// The output of `bulwark ledger backup`, from any replica of the shard.
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// The file to send to the authority.
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
        /// Confirms that everything after the backup is lost.
        #[arg(long)]
        accept_data_loss: bool,
        /// States that this replica's disk has not returned to earlier contents, such as a VM snapshot.
        ///
        /// Three undamaged logs keep the live jobs of each bank whose agents have all kept running. If
        /// all three founders state this, they keep those of the other banks too. If it is false, a
        /// job can get a second result.
        #[arg(long)]
        not_rolled_back: bool,
        /// Confirms the loss of all jobs of this removed shard, whose import the backup lacks. It can be repeated.
        #[arg(long = "abandon-shard", value_name = "SHARD")]
        abandoned_shards: Vec<u16>,
    },
    /// Give a stopped replica the backup that the installed declaration of a recovery names.
    Restore {
        #[command(flatten)]
        node: NodeArguments,
        /// The backup to which three operators have consented.
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
        /// Has no effect, since the consents confirm the loss.
        #[arg(long, hide = true)]
        accept_data_loss: bool,
    },
    /// Verify the files that a stopped replica has set aside, and put them back.
    Reinstate(NodeArguments),
    /// Fails, and names the commands that replace it.
    #[command(hide = true)]
    ForceRecovery {
        #[arg(allow_hyphen_values = true)]
        _arguments: Vec<String>,
    },
}

/// A replica's installed files.
struct Replica {
    id: ReplicaId,
    config: NodeConfig,
    record: SignedRecord,
    topology: Topology,
}

fn load_config(node: &NodeArguments) -> Result<(ReplicaId, NodeConfig)> {
    let config = node.load_config()?.config;
    let NodeId::Ledger(id) = config.node else {
        bail!(
            "{} configures {}, expected a ledger replica",
            node.config.display(),
            config.node
        );
    };
    Ok((id, config))
}

/// Like [`load_config`], for a command that only reads the data, and so also applies to an archive.
fn load_source_config(node: &NodeArguments) -> Result<(ReplicaId, NodeConfig)> {
    let config = node.load_config()?.config;
    match config.node {
        NodeId::Archive(id) => Ok((id, config)),
        _ => load_config(node),
    }
}

fn print_copy(copy: &ShardCopy) {
    println!("cluster {}, shard {}", copy.cluster_id, copy.shard);
    println!("last entry: {}", copy.position);
    println!("has every job decided before {}", copy.complete_before);
}

impl Replica {
    fn load((id, config): (ReplicaId, NodeConfig)) -> Result<Self> {
        Ok(Self {
            id,
            record: bulwark_node::load_records(&config)?.get_record(),
            topology: bulwark_node::load_topology(&config.topology_file, None)?,
            config,
        })
    }

    fn get_epochs(&self) -> ShardEpochs<'_> {
        ShardEpochs {
            shard: self.id.shard,
            record: &self.record,
            topology: &self.topology,
        }
    }

    /// A missing directory is more often the wrong one than a lost one, so no command creates it or reads it as empty.
    fn find_data_directory(&self) -> Result<&Path> {
        let directory = &self.config.data_directory;
        ensure!(
            directory.is_dir(),
            "the data directory {} does not exist; if the replica runs with --data-directory, pass it here too, and if its disk is lost, create it",
            directory.display()
        );
        Ok(directory)
    }

    fn print_usability(&self, copy: &ShardCopy) {
        match self.record.check_copy(self.id.shard, copy) {
            Ok(()) => println!("usable for a recovery: yes"),
            Err(error) => println!("usable for a recovery: no, {error}"),
        }
    }

    fn inspect_data(&self) -> Result<()> {
        let directory = self.find_data_directory()?;
        let inspection = bulwark_ledger::inspect_replica(self.get_epochs(), directory)
            .with_context(|| format!("cannot inspect {}", directory.display()))?;
        let Some(inspection) = inspection else {
            println!("{} has no ledger data", directory.display());
            return Ok(());
        };
        print_copy(&inspection.copy);
        match inspection.is_intact {
            true => self.print_usability(&inspection.copy),
            false => println!("usable for a recovery: no, the replica has not caught up"),
        }
        if inspection.has_left {
            println!(
                "the replica has left epoch {}",
                inspection.copy.position.epoch
            );
        }
        Ok(())
    }

    fn inspect_backup(&self, backup: &Path) -> Result<()> {
        let copy = bulwark_ledger::inspect_backup(self.get_epochs(), backup)?;
        print_copy(&copy);
        self.print_usability(&copy);
        println!("copy {}", copy.digest);
        Ok(())
    }

    fn create_backup(&self, output: &Path) -> Result<()> {
        let now = Timestamp(UNIX_EPOCH.elapsed()?.as_millis() as u64);
        let copy = bulwark_ledger::create_backup(
            self.get_epochs(),
            &self.config.data_directory,
            output,
            now,
        )?;
        println!(
            "copy {}\nbacked up shard {} to {}, with every job decided before {}",
            copy.digest,
            copy.shard,
            output.display(),
            copy.complete_before
        );
        Ok(())
    }

    fn write_consent(&self, backup: &Path, output: &Path, details: ConsentDetails) -> Result<()> {
        let (epochs, directory) = (self.get_epochs(), self.find_data_directory()?);
        let _lock = bulwark_ledger::lock_stopped_replica(&self.config.identity_directory)?;
        let key_file = self.config.identity_directory.join(TLS_KEY_FILE);
        let key_pem = std::fs::read(&key_file)
            .with_context(|| format!("cannot read {}", key_file.display()))?;
        let tls_keys = decode_private_keys(&key_pem)?;
        let describe_failure = || format!("cannot create {}", output.display());
        // The replica must not leave its epoch for a consent that cannot be written.
        let file = tempfile::NamedTempFile::new_in(std::path::absolute(output)?.with_file_name(""));
        let file = file.with_context(describe_failure)?;
        ensure!(!output.try_exists()?, "{} already exists", output.display());
        let consent = bulwark_ledger::consent_to_recovery(
            epochs,
            directory,
            self.id.replica,
            backup,
            details,
            &tls_keys,
        )
        .with_context(|| format!("cannot consent for {}", directory.display()))?;
        drop(file);
        std::fs::write(output, serde_json::to_string_pretty(&consent)? + "\n")
            .with_context(describe_failure)?;
        println!(
            "{} has left epoch {}, and consents to copy {}\nSend {} to the authority.",
            self.config.node,
            consent.epoch - 1,
            consent.copy.digest,
            output.display()
        );
        Ok(())
    }

    fn restore_backup(&self, backup: &Path) -> Result<()> {
        let epochs = self.get_epochs();
        let copy = bulwark_ledger::restore_backup(
            epochs,
            self.find_data_directory()?,
            self.id.replica,
            backup,
        )?;
        println!(
            "restored shard {} for epoch {}, with every job decided before {}",
            copy.shard,
            epochs.get_epoch(),
            copy.complete_before
        );
        Ok(())
    }
}

pub fn run_ledger_command(command: LedgerCommand) -> Result<()> {
    match command {
        LedgerCommand::Init(node) => {
            let directory = load_config(&node)?.1.data_directory;
            bulwark_node::create_data_directory(&directory)?;
            bulwark_ledger::initialize(&directory)?;
            println!("initialized {}", directory.display());
            Ok(())
        }
        LedgerCommand::Inspect { node, backup: None } => {
            Replica::load(load_source_config(&node)?)?.inspect_data()
        }
        LedgerCommand::Inspect {
            node,
            backup: Some(backup),
        } => Replica::load(load_source_config(&node)?)?.inspect_backup(&backup),
        LedgerCommand::Backup { node, output } => {
            Replica::load(load_source_config(&node)?)?.create_backup(&output)
        }
        LedgerCommand::Consent {
            node,
            backup,
            output,
            accept_data_loss,
            not_rolled_back,
            abandoned_shards,
        } => {
            let replica = Replica::load(load_config(&node)?)?;
            ensure!(
                accept_data_loss,
                "{RECOVERY_RISK}\nTo proceed, add --accept-data-loss."
            );
            let details = ConsentDetails {
                has_intact_log: true,
                is_not_rolled_back: not_rolled_back,
                abandoned_shards: abandoned_shards.into_iter().map(ShardId).collect(),
            };
            replica.write_consent(&backup, &output, details)
        }
        LedgerCommand::Restore { node, backup, .. } => {
            Replica::load(load_config(&node)?)?.restore_backup(&backup)
        }
        LedgerCommand::Reinstate(node) => {
            let directory = load_config(&node)?.1.data_directory;
            let time = bulwark_ledger::reinstate_data(&directory)
                .with_context(|| format!("cannot reinstate {}", directory.display()))?;
            println!(
                "reinstated {}, with every job decided before {time}",
                directory.display()
            );
            Ok(())
        }
        LedgerCommand::ForceRecovery { .. } => bail!(
            "a recovery is declared: `ledger backup` of the longest log, `ledger consent` by three operators, \
             `authority recover-shard`, `install` and `ledger restore`; see docs/operators/recovery.md"
        ),
    }
}
