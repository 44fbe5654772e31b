//! `bulwark rotate`: an operator's new secrets.

use std::path::PathBuf;

use bulwark_deploy::ProcessDirectory;
use bulwark_node::agent_config::{AgentConfig, PositionSourceConfig};

#[derive(clap::Subcommand)]
pub enum RotateCommand {
    /// Give a bank's agents a new API token, and print it. They also accept the former one until --finish.
    ApiToken(SecretArguments),
    /// Give a bank's agents a new webhook secret, and print it. They also sign with the former one until --finish.
    WebhookSecret(SecretArguments),
    /// Generate each process's next TLS key, and a request for `bulwark authority rotate begin`.
    TlsKey(KeyArguments),
    /// Generate the next root secret of a bank's agents, and a request for `bulwark authority rotate begin`.
    RootSecret(KeyArguments),
}

#[derive(clap::Args)]
pub struct SecretArguments {
    /// Remove the former secret instead.
    #[arg(long)]
    finish: bool,
    /// The directories of one bank's agents.
    #[arg(required = true, value_name = "PROCESS_DIR")]
    process_directories: Vec<PathBuf>,
}

#[derive(clap::Args)]
pub struct KeyArguments {
    /// Receives the requests, which hold no secret.
    #[arg(long, value_name = "DIR")]
    requests: PathBuf,
    /// Directories with a node.toml.
    #[arg(required = true, value_name = "PROCESS_DIR")]
    process_directories: Vec<PathBuf>,
}

fn locate_directories(paths: Vec<PathBuf>) -> Vec<ProcessDirectory> {
    (paths.into_iter())
        .map(|path| ProcessDirectory { path })
        .collect()
}

pub fn run_rotate_command(command: RotateCommand) -> anyhow::Result<()> {
    let generated = AgentConfig::generate(
        ([127, 0, 0, 1], 0).into(),
        PositionSourceConfig::None {},
        &mut rand::rng(),
    );
    match command {
        RotateCommand::ApiToken(arguments) => {
            rotate_secret(arguments, "api_token", generated.api_token.expose())?
        }
        RotateCommand::WebhookSecret(arguments) => rotate_secret(
            arguments,
            "webhook_secret",
            generated.webhook_secret.expose(),
        )?,
        RotateCommand::TlsKey(arguments) => {
            for directory in locate_directories(arguments.process_directories) {
                println!(
                    "{}",
                    directory
                        .prepare_tls_key()?
                        .save(&arguments.requests)?
                        .display()
                );
            }
        }
        RotateCommand::RootSecret(arguments) => {
            let directories = locate_directories(arguments.process_directories);
            let request = ProcessDirectory::prepare_root_secret(&directories)?;
            println!("{}", request.save(&arguments.requests)?.display());
            eprintln!(
                "Back up the changed identity/root-secret, and copy it to the bank's other agents."
            );
        }
    }
    Ok(())
}

fn rotate_secret(arguments: SecretArguments, key: &str, new_value: &str) -> anyhow::Result<()> {
    let new_value = (!arguments.finish).then_some(new_value);
    let directories = locate_directories(arguments.process_directories);
    ProcessDirectory::rotate_agent_secret(&directories, key, new_value)?;
    if let Some(value) = new_value {
        println!("{value}");
    }
    Ok(())
}
