//! `bulwark journal`: an agent's audit lines and lost records.

use std::{
    io::{BufWriter, ErrorKind, stdout},
    path::PathBuf,
    thread::sleep,
};

use anyhow::ensure;
use bulwark_journal::{
    JournalError, export_audit_lines, request_loss_acceptance, timing::MAINTENANCE_INTERVAL,
};

/// How often `accept-loss` checks whether a running agent has applied it.
const MAX_POLL_COUNT: usize = 10;

#[derive(clap::Subcommand)]
pub enum JournalCommand {
    /// Print the audit log as JSON Lines. Fails after the last line if any are missing.
    Export {
        /// Shipped segments in ascending order, an agent's data directory (also while it runs), or both.
        #[arg(required = true, value_name = "PATH")]
        paths: Vec<PathBuf>,
    },
    /// Stop counting lost records as if they had exhausted every budget.
    ///
    /// Each submitter gets back the queries that only those records had.
    AcceptLoss {
        /// The agent's data directory.
        #[arg(value_name = "DIR")]
        data_directory: PathBuf,
    },
}

pub fn run_journal_command(command: JournalCommand) -> anyhow::Result<()> {
    match command {
        JournalCommand::Export { paths } => {
            let mut output = BufWriter::with_capacity(1 << 16, stdout().lock());
            let gaps = match export_audit_lines(&paths, &mut output) {
                Err(JournalError::Io { error, .. }) if error.kind() == ErrorKind::BrokenPipe => {
                    return Ok(());
                }
                result => result?,
            };
            ensure!(
                gaps.is_empty(),
                "the output is incomplete:\n{}",
                gaps.join("\n")
            );
        }
        JournalCommand::AcceptLoss { data_directory } => {
            let path = request_loss_acceptance(&data_directory)?;
            let is_applied = (0..MAX_POLL_COUNT).any(|_| {
                sleep(MAINTENANCE_INTERVAL / 2);
                !path.exists()
            });
            match is_applied {
                true => println!("the agent no longer counts lost records"),
                false => {
                    println!("the agent will stop counting lost records once its journal is open")
                }
            }
        }
    }
    Ok(())
}
