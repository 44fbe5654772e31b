//! `bulwark book`: validates a CSV book, and switches an agent to a new one.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, bail, ensure};
use bulwark_agent::book_status::{check_acceptable, wait_until_acceptable, wait_until_exclusive};
use bulwark_deploy::files::read_root_secret;
use bulwark_node::{
    ConfigFile,
    agent_config::{AgentConfig, CsvConfig, PositionSourceConfig},
    convert_toml,
};
use bulwark_positions::{BookGuard, CsvBook, PostgresqlCommands, get_staged_path};
use bulwark_types::{
    book::{BookRefusal, MAX_AS_OF_SKEW_MS},
    config::ROOT_SECRET_FILE,
    ids::NodeId,
    time::Timestamp,
    topology::Topology,
};

use crate::node::NodeArguments;

const SWITCH_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum BookCommand {
    /// Read a CSV book as an agent does, and print its counts. Fails if any borrower is unusable.
    Check {
        /// Without it, the command is check-database.
        #[arg(required_unless_present = "config")]
        file: Option<PathBuf>,
        /// Applies this agent's settings and ID format, and compares the book with its previous one.
        #[arg(long, value_name = "node.toml")]
        config: Option<PathBuf>,
        /// Overrides the configuration's data_directory.
        #[arg(long, value_name = "DIR", requires = "config")]
        data_directory: Option<PathBuf>,
        /// Checks the IDs against this topology's ID schemes.
        #[arg(long, value_name = "FILE", requires = "file")]
        topology: Option<PathBuf>,
    },
    /// Load an agent's PostgreSQL book from each host, and print its counts or why it is refused.
    CheckDatabase(NodeArguments),
    /// Print the SQL that lets an agent follow the changes of its PostgreSQL book.
    PrintSql(NodeArguments),
    /// Wait until the running agent has loaded and validated PATH.next, then rename it to PATH.
    Switch(NodeArguments),
}

pub fn run_book_command(command: BookCommand) -> anyhow::Result<()> {
    match command {
        BookCommand::Check {
            file,
            config,
            data_directory,
            topology,
        } => {
            let node = config.map(|config| {
                NodeArguments {
                    config,
                    data_directory,
                }
                .load_config()
            });
            match file {
                Some(file) => check_book(&file, node.transpose()?, topology.as_deref()),
                None => {
                    crate::runtime::block_on(check_database(&node.context("FILE is missing")??))
                }
            }
        }
        BookCommand::CheckDatabase(node) => {
            crate::runtime::block_on(check_database(&node.load_config()?))
        }
        BookCommand::PrintSql(node) => crate::runtime::block_on(print_sql(&node.load_config()?)),
        BookCommand::Switch(node) => switch_book(&node.load_config()?),
    }
}

pub fn read_source_config(file: &ConfigFile) -> anyhow::Result<PositionSourceConfig> {
    let table = (file.agent_table.clone()).context("the configuration has no [agent] table")?;
    let agent: AgentConfig = convert_toml(table).context("invalid [agent] table")?;
    Ok(agent.positions)
}

pub fn build_database_commands(file: &ConfigFile) -> anyhow::Result<PostgresqlCommands> {
    let PositionSourceConfig::Postgresql(config) = read_source_config(file)? else {
        bail!(
            "agent.positions.source is not \"postgresql\"; for a CSV book, run `bulwark book check FILE`"
        );
    };
    Ok(PostgresqlCommands::new(
        &config,
        &file.directory,
        &file.config.data_directory,
    )?)
}

async fn check_database(file: &ConfigFile) -> anyhow::Result<()> {
    let commands = build_database_commands(file)?;
    let topology = read_topology(&file.config.topology_file)?;
    println!("{}", commands.check_database(&topology).await?);
    Ok(())
}

async fn print_sql(file: &ConfigFile) -> anyhow::Result<()> {
    print!(
        "{}",
        build_database_commands(file)?
            .build_install_script()
            .await?
    );
    Ok(())
}

/// Returns the agent's CSV settings, with an absolute path.
fn read_csv_config(file: &ConfigFile) -> anyhow::Result<CsvConfig> {
    let PositionSourceConfig::Csv(mut config) = read_source_config(file)? else {
        bail!("agent.positions.source is not \"csv\"");
    };
    config.path = file.directory.join(config.path);
    Ok(config)
}

fn read_topology(path: &Path) -> anyhow::Result<Topology> {
    let parse_file = || anyhow::Ok(serde_json::from_slice::<Topology>(&std::fs::read(path)?)?);
    parse_file().with_context(|| format!("invalid topology file {}", path.display()))
}

pub fn check_book(
    path: &Path,
    node: Option<ConfigFile>,
    topology_file: Option<&Path>,
) -> anyhow::Result<()> {
    let topology_file = topology_file.or(node.as_ref().map(|node| &*node.config.topology_file));
    let topology = topology_file.map(read_topology).transpose()?;
    let settings = topology
        .map(|topology| topology.settings)
        .unwrap_or_default();
    let config = (node.as_ref().map(read_csv_config).transpose()?).unwrap_or(CsvConfig {
        require_totals: Some(false),
        ..CsvConfig::default()
    });
    let book = CsvBook::read(path, &config, &settings)?;
    let statistics = book.get_statistics();
    let mut report = serde_json::to_value(statistics)?;
    report["fingerprint"] = book.format_fingerprint().into();
    let ambiguous_count = book.count_ambiguous_borrowers(path, &config)?;
    report["ambiguous_borrower_count"] = ambiguous_count.into();
    if statistics.counts.conflicting_borrower_count > 0 {
        report["conflicting_ids"] = serde_json::to_value(book.list_conflicts(path, &config)?)?;
    }
    println!("{report:#}");
    let version = book.get_version();
    let latest_as_of = Timestamp::from(SystemTime::now()).add_ms(MAX_AS_OF_SKEW_MS);
    ensure!(
        version.as_of <= latest_as_of && !version.is_postdated,
        BookRefusal::Future(version.as_of)
    );
    match node {
        Some(node) => {
            let is_successor = (config.path.canonicalize())
                .is_ok_and(|current| path.canonicalize().is_ok_and(|path| path != current));
            let data_directory = &node.config.data_directory;
            let mut guard = BookGuard::new(config, data_directory);
            let has_run =
                (data_directory.read_dir()).is_ok_and(|mut entries| entries.next().is_some());
            // What the agent has stored of its books is under its root secret.
            let secret_path = node.config.identity_directory.join(ROOT_SECRET_FILE);
            let secret = has_run
                .then(|| read_root_secret(&secret_path))
                .transpose()?;
            if let Some(secret) = &secret {
                guard = guard.with_secret(secret);
            }
            guard.check_book(path, &book)?;
            if let (Some(secret), NodeId::Agent(agent)) = (&secret, node.config.node) {
                check_acceptable(data_directory, secret, agent.index, book.get_version())?;
            }
            if !guard.get_baseline_path().exists() {
                let message = format!(
                    "the book is not compared with a previous one, since {} does not exist; pass the agent's --data-directory, if it has one",
                    guard.get_baseline_path().display()
                );
                // An agent that has run and has no baseline has not accepted any book.
                ensure!(has_run || !is_successor, message);
                eprintln!("note: {message}");
            }
        }
        None => {
            eprintln!(
                "note: without --config, the book's age is not checked, and it is not compared with the previous book"
            );
            if let Some(error) = book.describe_contract_gaps() {
                eprintln!(
                    "note: a trial cluster reads this book, but a deployed agent refuses it: {error}"
                );
            }
        }
    }
    ensure!(
        statistics.counts.unusable_borrower_count == 0,
        "an agent accepts the book, but the checks of {} of its borrowers fail: {}",
        statistics.counts.unusable_borrower_count,
        (statistics.first_bad_amount.as_deref()).unwrap_or(
            "an ID has several spellings, which conflicting_ids lists, or a sum exceeds the maximum"
        )
    );
    ensure!(
        ambiguous_count == 0,
        "an agent accepts the book, but the checks of {ambiguous_count} of its borrowers fail, since another row has an ID that a numeric type can make of theirs; if IDs are text from booking to export, set has_exact_ids = true in [agent.positions]"
    );
    Ok(())
}

fn switch_book(file: &ConfigFile) -> anyhow::Result<()> {
    let config = read_csv_config(file)?;
    let path = config.path.clone();
    let guard = BookGuard::new(config, &file.config.data_directory);
    let deadline = Instant::now() + SWITCH_TIMEOUT;
    let data_directory = &file.config.data_directory;
    let check_version = |version| {
        Ok(wait_until_acceptable(
            data_directory,
            version,
            SWITCH_TIMEOUT,
        )?)
    };
    let version = loop {
        if let Some(version) = guard.switch_to_staged_book(check_version)? {
            break version;
        }
        ensure!(
            Instant::now() < deadline,
            "the agent has not loaded {} within {SWITCH_TIMEOUT:?}; check that it is running",
            get_staged_path(&path).display()
        );
        std::thread::sleep(POLL_INTERVAL);
    };
    let result = wait_until_exclusive(data_directory, version, SWITCH_TIMEOUT);
    guard.finish_switch()?;
    result?;
    println!("switched to the new {}", path.display());
    Ok(())
}
