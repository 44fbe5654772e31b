//! Reads a process's configuration file.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::{Context, Result, ensure};
use bulwark_types::{
    config::{CONFIG_FORMAT_VERSION, NodeConfig},
    ids::NodeId,
};
use tokio::sync::watch;

use crate::{FaultReport, convert_toml, parse_toml, reload_on_change};

/// The `[agent]` table of a configuration file, if it has one.
pub type AgentTable = Option<toml::Table>;

/// A parsed configuration file.
#[derive(Debug, Clone)]
pub struct ConfigFile {
    /// The common settings, with absolute paths.
    pub config: NodeConfig,
    /// The `[agent]` table, unparsed.
    pub agent_table: AgentTable,
    /// The file itself.
    pub path: PathBuf,
    /// The file's directory, to which paths in `agent_table` are relative.
    pub directory: PathBuf,
}

/// Follows the text of the file at `path`, valid or not, and reports a file with which the process could not start.
pub(crate) fn watch_config_text(
    path: PathBuf,
    report: FaultReport,
) -> Result<watch::Receiver<Arc<String>>> {
    let (sender, mut receiver) = watch::channel(Arc::<String>::default());
    let paths = vec![path.clone()];
    let load_file = move || {
        let bytes = fs::read(&path).with_context(|| format!("cannot read {}", path.display()))?;
        // An editor may be overwriting an empty file, and one with a zero byte is UTF-16 or damaged.
        if !bytes.is_empty() && !bytes.contains(&0) {
            let text = Arc::new(String::from_utf8_lossy(&bytes).into_owned());
            sender.send_if_modified(|current| std::mem::replace(current, text.clone()) != text);
        }
        ConfigFile::load(&path).map(drop)
    };
    reload_on_change(paths, None, report, load_file, |(), ()| {})?;
    receiver.mark_unchanged();
    Ok(receiver)
}

fn take_agent_table(table: &mut toml::Table) -> Result<AgentTable> {
    (table.remove("agent").map(convert_toml).transpose()).context("agent must be a table")
}

impl ConfigFile {
    /// Reads the file at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        Self::parse_file(path)
            .with_context(|| format!("invalid configuration file {}", path.display()))
    }

    /// Returns the `[agent]` table in the `text` of a file.
    pub fn parse_agent_table(text: &str) -> Result<AgentTable> {
        take_agent_table(&mut parse_toml(text)?)
    }

    fn parse_file(path: &Path) -> Result<Self> {
        let mut table: toml::Table = parse_toml(&fs::read_to_string(path)?)?;
        let agent_table = take_agent_table(&mut table)?;
        let mut config: NodeConfig = convert_toml(table)?;
        ensure!(
            config.format_version == CONFIG_FORMAT_VERSION,
            "format_version is {}, expected {CONFIG_FORMAT_VERSION}",
            config.format_version
        );
        ensure!(
            agent_table.is_none() || matches!(config.node, NodeId::Agent(_)),
            "{} is not a bank, so it takes no [agent] table",
            config.node
        );
        let mut directory = std::path::absolute(path)?;
        directory.pop();
        for path in [
            &mut config.topology_file,
            &mut config.identity_directory,
            &mut config.policy_directory,
            &mut config.data_directory,
        ] {
            *path = directory.join(&*path);
        }
        Ok(Self {
            config,
            agent_table,
            path: std::path::absolute(path)?,
            directory,
        })
    }
}
