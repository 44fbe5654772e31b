//! `bulwark declare-no-book`: the statement on which a bank becomes an inquiry-only member.

use std::{fs, path::PathBuf, time::SystemTime};

use anyhow::{Context, bail, ensure};
use bulwark_deploy::{ProcessDirectory, files};
use bulwark_holds::{FILE_NAME, count_file_holds};
use bulwark_node::agent_config::PositionSourceConfig;
use bulwark_types::{
    config::ROOT_SECRET_FILE,
    ids::NodeId,
    record::{MemberRole, NoBookStatement},
};

use crate::node::NodeArguments;

#[derive(clap::Args)]
pub struct NoBookArguments {
    /// The directory of one of the bank's agents, with the newest revision installed.
    #[arg(value_name = "PROCESS_DIR")]
    process_directory: PathBuf,
}

pub fn print_statement(arguments: NoBookArguments) -> anyhow::Result<()> {
    let path = arguments.process_directory;
    let directory = ProcessDirectory { path };
    let node = NodeArguments {
        config: directory.get_config_file(),
        data_directory: None,
    };
    let config = node.load_config()?.config;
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
    if *record.get_role(id.bank) == MemberRole::Lender {
        let hold_path = config.data_directory.join(FILE_NAME);
        let content = fs::read(&hold_path).unwrap_or_default();
        let hold_count = count_file_holds(&secret, &content, SystemTime::now().into()).with_context(|| {
            format!("{} does not show the bank's holds; start this agent, and wait until it is ready", hold_path.display())
        })?;
        ensure!(
            hold_count == 0,
            "{} has {hold_count} holds, which checks would no longer count; expected none in GET /v1/holds",
            id.bank
        );
    }
    let statement = NoBookStatement::sign(&record, id.bank, &secret);
    println!("{}", serde_json::to_string_pretty(&statement)?);
    Ok(())
}
