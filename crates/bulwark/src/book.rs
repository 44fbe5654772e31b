//! `bulwark book`: validates a CSV book, and switches an agent to a new one.

use std::{
    path::{Path, PathBuf},
    time::{Duration, Instant},
};

use anyhow::{Context, bail, ensure};
use bulwark_agent::{
    AgentConfig, Book, PositionSourceConfig, get_staged_path, switch_to_staged_book,
};
use bulwark_node::{ConfigFile, convert_toml};
use bulwark_protocol::topology::Topology;

use crate::node::NodeArguments;

const SWITCH_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Subcommand)]
pub enum BookCommand {
    /// Read a CSV book as an agent does, and print its counts. Fails if any borrower is unusable.
    Check {
        file: PathBuf,
        /// Also checks the IDs against this topology's borrower_id_format.
        #[arg(long, value_name = "FILE")]
        topology: Option<PathBuf>,
    },
    /// Wait until the running agent has loaded and validated PATH.next, then rename it to PATH.
    Switch(NodeArguments),
}

pub fn run_book_command(command: BookCommand) -> anyhow::Result<()> {
    match command {
        BookCommand::Check { file, topology } => check_book(&file, topology.as_deref()),
        BookCommand::Switch(node) => switch_book(node.load_config()?),
    }
}

fn check_book(path: &Path, topology_file: Option<&Path>) -> anyhow::Result<()> {
    let read_topology = |path: &Path| {
        let parse_file = || anyhow::Ok(serde_json::from_slice::<Topology>(&std::fs::read(path)?)?);
        parse_file().with_context(|| format!("invalid topology file {}", path.display()))
    };
    let topology = topology_file.map(read_topology).transpose()?;
    let format = topology.and_then(|topology| topology.settings.borrower_id_format);
    let book = Book::read(path, format.as_ref())?;
    let statistics = book.get_statistics();
    println!("{}", serde_json::to_string_pretty(statistics)?);
    ensure!(
        statistics.unusable_borrower_count == 0,
        "an agent accepts the book, but the checks of {} of its borrowers fail: {}",
        statistics.unusable_borrower_count,
        (statistics.first_bad_amount.as_deref())
            .unwrap_or("an ID has several spellings, or a sum exceeds the maximum")
    );
    Ok(())
}

fn switch_book(file: ConfigFile) -> anyhow::Result<()> {
    let table = (file.agent_table).context("the configuration has no [agent] table")?;
    let agent: AgentConfig = convert_toml(table).context("invalid [agent] table")?;
    let PositionSourceConfig::Csv(csv) = agent.positions else {
        bail!("agent.positions.source is not \"csv\"");
    };
    let path = file.directory.join(csv.path);
    let deadline = Instant::now() + SWITCH_TIMEOUT;
    while !switch_to_staged_book(&path, &file.config.data_directory)? {
        ensure!(
            Instant::now() < deadline,
            "the agent has not loaded {} within {SWITCH_TIMEOUT:?}; check that it is running",
            get_staged_path(&path).display()
        );
        std::thread::sleep(POLL_INTERVAL);
    }
    println!("switched to the new {}", path.display());
    Ok(())
}
