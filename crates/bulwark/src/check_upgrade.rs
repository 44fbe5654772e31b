//! `bulwark check-upgrade`: finds what would prolong the planned stop, while the previous release still serves.
//!
//! Invariant: it writes, locks and binds nothing that the process uses.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail, ensure};
use bulwark_consensus::STORAGE_DIRECTORY;
use bulwark_deploy::{Plan, files};
use bulwark_ledger::ShardEpochs;
use bulwark_node::{ConfigFile, DATA_LINK, agent_config::PositionSourceConfig};
use bulwark_types::{
    ids::{BankId, Digest, NodeId, ShardId, compute_sha256},
    keys::RootSecret,
    record::{KeyError, RECORD_FILE, SignedRecord},
    topology::Topology,
};

use crate::{book, node::NodeArguments, runtime::block_on};

/// Where an agent of 1ae7cd0 keeps the verifying keys of its root secret's lines, and then their SHA-256.
const SECRET_KEYS_FILE: &str = "root-secret-keys.v1";
/// A running replica can delete a segment of its log during a copy.
const MAX_COPY_COUNT: usize = 3;

#[derive(clap::Args)]
pub struct CheckUpgradeArguments {
    #[command(flatten)]
    node: NodeArguments,
    /// Checks this export instead of the agent's present CSV book.
    #[arg(long, value_name = "FILE")]
    book: Option<PathBuf>,
    /// Applies the [settings] that the authority will publish during the stop.
    #[arg(long, value_name = "PLAN.toml")]
    plan: Option<PathBuf>,
}

/// Prints the result of each check, and fails if any has failed.
pub fn check_upgrade(arguments: &CheckUpgradeArguments) -> Result<()> {
    let file = arguments.node.load_config()?;
    let (node, data_directory) = (file.config.node, file.config.data_directory.clone());
    ensure!(
        arguments.book.is_none() || matches!(node, NodeId::Agent(_)),
        "--book needs an agent, and this is {node}"
    );
    ensure!(
        data_directory.is_dir(),
        "{} is no directory; pass the process's --data-directory, if it has one",
        data_directory.display()
    );
    let (topology, secret) = block_on(async { bulwark_node::check_installed_files(&file.config) })?;
    let mut topology = Topology::clone(&topology);
    // 1ae7cd0 has none. The authority adopts its cluster during the stop.
    let has_record = file
        .config
        .topology_file
        .with_file_name(RECORD_FILE)
        .exists();
    let store = has_record
        .then(|| bulwark_node::load_records(&file.config))
        .transpose()?;
    let record = store.map(|store| store.get_record());
    if let Some(directory) = &arguments.node.data_directory
        && !file.directory.join(DATA_LINK).exists()
    {
        println!(
            "note: install this release's systemd unit, or let the process link {DATA_LINK} in {} to {}",
            file.directory.display(),
            directory.display()
        );
    }
    if let Some(path) = &arguments.plan {
        let plan = Plan::load(path)?;
        plan.check_settings()?;
        topology.settings = bulwark_deploy::merge_settings(&topology.settings, plan.settings);
    }

    let mut failed_subjects = Vec::new();
    let mut report_result = |subject, result: Result<()>| match result {
        Ok(()) => println!("ok: {subject}"),
        Err(error) => {
            println!("FAILED: {subject}: {error:#}");
            failed_subjects.push(subject);
        }
    };
    report_result("topology, keys and policies", Ok(()));
    match node {
        NodeId::Ledger(id) | NodeId::Archive(id) => report_result(
            "log and snapshot",
            check_log(&data_directory, id.shard, &topology, record.as_ref()),
        ),
        NodeId::Worker(id) => report_result(
            "key files",
            bulwark_worker::check_data_directory(&data_directory, id, &secret),
        ),
        NodeId::Agent(id) => {
            report_result(
                "[agent] table",
                block_on(async { bulwark_agent::check_config(&file) }),
            );
            report_result(
                "root secret",
                check_root_secret(&data_directory, id.bank, &secret, record.as_ref()),
            );
            match topology.settings.get_id_schemes() {
                Ok(_) => {
                    report_result("borrower IDs", Ok(()));
                    report_result(
                        "book",
                        check_positions(file, &topology, arguments.book.as_deref()),
                    );
                }
                Err(error) => report_result("borrower IDs", Err(error.clone().into())),
            }
        }
    }
    ensure!(
        failed_subjects.is_empty(),
        "{node} is not ready for the upgrade: {}",
        failed_subjects.join(", ")
    );
    match node {
        NodeId::Ledger(_) if !has_record => println!(
            "note: the firewalls must let this replica connect to every agent, and to its shard's workers"
        ),
        NodeId::Agent(_) if !has_record => {
            println!("note: the firewalls must let this agent connect to every group's members")
        }
        _ => {}
    }
    println!("{node} is ready for the upgrade");
    Ok(())
}

/// Reads a copy of the replica's log as its start will, or without a `record` as `authority adopt` will.
fn check_log(
    data_directory: &Path,
    shard: ShardId,
    topology: &Topology,
    record: Option<&SignedRecord>,
) -> Result<()> {
    ensure!(
        !data_directory
            .join(STORAGE_DIRECTORY)
            .join(bulwark_ledger::RELEASED_RESTORE_MARKER)
            .exists(),
        "a restore is unfinished; run the previous release until the shard serves"
    );
    let check_copy = || {
        let copy = tempfile::tempdir()?;
        let (source, target) = (
            data_directory.join(STORAGE_DIRECTORY),
            copy.path().join(STORAGE_DIRECTORY),
        );
        bulwark_node::create_data_directory(&target)?;
        for entry in
            fs::read_dir(&source).with_context(|| format!("cannot read {}", source.display()))?
        {
            let name = entry?.file_name();
            fs::copy(source.join(&name), target.join(&name))?;
        }
        let Some(record) = record else {
            return crate::adopt::read_copy(copy.path(), shard, topology).map(drop);
        };
        let epochs = ShardEpochs {
            shard,
            record,
            topology,
        };
        let inspection = bulwark_ledger::inspect_replica(epochs, copy.path())?;
        ensure!(
            !inspection.is_some_and(|inspection| inspection.has_left),
            "the replica has consented to a recovery, and this release restores under no earlier consent; finish the recovery with the previous release"
        );
        bulwark_ledger::read_logged_facts(copy.path(), shard).map(drop)
    };
    (1..MAX_COPY_COUNT).fold(check_copy(), |result, _| result.or_else(|_| check_copy()))
}

fn check_root_secret(
    data_directory: &Path,
    bank: BankId,
    secret: &RootSecret,
    record: Option<&SignedRecord>,
) -> Result<()> {
    if let Some(record) = record {
        return Ok(record.check_root_secret(bank, secret)?);
    }
    let content = match fs::read(data_directory.join(SECRET_KEYS_FILE)) {
        Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
        result => result?,
    };
    let (key, fingerprint) = (secret.derive_verifying_key(), secret.compute_fingerprint());
    if let Some((body, &checksum)) = content.split_last_chunk()
        && compute_sha256(body) == Digest(checksum)
        && let (keys, _) = body.as_chunks()
        && let Some(index) = keys.iter().position(|&other| other == key.0)
    {
        ensure!(
            compute_sha256(keys[..=index].as_flattened()) == fingerprint,
            KeyError::ChangedSecret
        );
    }
    if secret.needs_fingerprint() {
        println!(
            "note: the agent starts only after the authority has run `bulwark authority pin-root-secret {bank} {fingerprint}`"
        );
    }
    Ok(())
}

fn check_positions(
    mut file: ConfigFile,
    topology: &Topology,
    next_book: Option<&Path>,
) -> Result<()> {
    let has_sibling =
        matches!(file.config.node, NodeId::Agent(id) if topology.get_agent_count(id.bank) > 1);
    let directory = tempfile::tempdir()?;
    file.config.topology_file = directory.path().join("topology.json");
    files::write_json(&file.config.topology_file, topology, files::Access::Public)?;
    match book::read_source_config(&file)? {
        PositionSourceConfig::Csv(config) => {
            let present_book = file.directory.join(config.path);
            book::check_book(next_book.unwrap_or(&present_book), Some(file), None)
        }
        _ if next_book.is_some() => bail!("--book needs agent.positions.source = \"csv\""),
        PositionSourceConfig::Postgresql(_) => block_on(async {
            let commands = book::build_database_commands(&file)?.allow_former_change_log();
            println!("{}", commands.check_database(topology).await?);
            Ok(())
        }),
        PositionSourceConfig::None { .. } if has_sibling => {
            println!(
                "note: with source = \"none\", this agent contributes only if the bank's newest book has no loans"
            );
            Ok(())
        }
        _ => Ok(()),
    }
}
