//! `bulwark declare-no-book`: the statement on which a bank becomes an inquiry-only member.

use std::path::PathBuf;

use anyhow::{bail, ensure};
use bulwark_deploy::{ProcessDirectory, files};
use bulwark_node::{ConfigFile, agent_config::PositionSourceConfig};
use bulwark_types::{config::ROOT_SECRET_FILE, ids::NodeId, record::NoBookStatement};

#[derive(clap::Args)]
pub struct NoBookArguments {
    /// The directory of one of the bank's agents, with the newest revision installed.
    #[arg(value_name = "PROCESS_DIR")]
    process_directory: PathBuf,
}

pub fn print_statement(arguments: NoBookArguments) -> anyhow::Result<()> {
    let path = arguments.process_directory;
    let directory = ProcessDirectory { path };
    let config = ConfigFile::load(&directory.get_config_file())?.config;
    let (NodeId::Agent(id), Some(agent)) = (config.node, directory.read_config()?.agent) else {
        bail!(
            "the directory belongs to {}, expected a bank's agent",
            config.node
        );
    };
    ensure!(
        matches!(agent.positions, PositionSourceConfig::None { .. }),
        "{} has a book, which checks would no longer ask; expected agent.positions.source = \"none\"",
        id.bank
    );
    let topology = bulwark_node::load_topology(&config.topology_file, None)?;
    let mut secret = files::read_root_secret(&config.identity_directory.join(ROOT_SECRET_FILE))?;
    topology.activate_root_secret(id.bank, &mut secret);
    let record = bulwark_node::load_records(&config)?.get_record();
    let statement = NoBookStatement::sign(&record, id.bank, &secret);
    println!("{}", serde_json::to_string_pretty(&statement)?);
    Ok(())
}
