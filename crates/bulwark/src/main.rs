//! The `bulwark` command line.

mod adopt;
mod agent_client;
mod authority;
mod batch;
mod book;
mod check_upgrade;
mod checks;
mod dashboard;
mod demo;
mod journal;
mod ledger;
mod no_book;
mod node;
mod provision;
mod rotate;
mod runtime;
mod unique_members;
mod up;

use std::process::ExitCode;

use anyhow::Context;
use clap::Parser;
use rustix::process::{
    DumpableBehavior, Resource, Rlimit, getrlimit, set_dumpable_behavior, setrlimit,
};

/// glibc's allocator returns large messages to the kernel and faults them in again.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Loan checks across banks by multi-party computation.
#[derive(Parser)]
#[command(name = "bulwark", version)]
enum Command {
    /// Start a small cluster, run sample checks, verify their verdicts and stop.
    Demo,
    /// Run a cluster on this machine until SIGINT or SIGTERM.
    Up(up::UpArguments),
    /// Replay load and faults against a cluster, and check every answer.
    Bench(Box<bulwark_harness::BenchArguments>),
    /// Submit a check and print its job document.
    Submit(checks::SubmitArguments),
    /// Run a file of checks on spare capacity, and save their results.
    Batch(batch::BatchArguments),
    /// Print the job document of a check.
    Status(checks::StatusArguments),
    /// Check a job document's receipt and verdict offline.
    Verify(checks::VerifyArguments),
    /// Serve a live status page of a cluster on loopback.
    Dashboard(dashboard::DashboardArguments),
    /// Run one agent, worker or ledger replica.
    Node(node::NodeArguments),
    /// Create every process's directory from a plan, with all keys generated here.
    Init(provision::InitArguments),
    /// Create one operator's process directories and their join requests from a plan.
    Keygen(provision::KeygenArguments),
    /// Issue certificates and revisions of the topology.
    #[command(subcommand)]
    Authority(authority::AuthorityCommand),
    /// Copy the authority's certificates and newest topology into process directories.
    Install(provision::InstallArguments),
    /// Print a bank's signed statement that it has no loans, for `authority activate --inquiry-only`.
    DeclareNoBook(no_book::NoBookArguments),
    /// Replace a token, a webhook secret, TLS keys or a bank's root secret, without a restart.
    #[command(subcommand)]
    Rotate(rotate::RotateCommand),
    /// Validate a CSV book, or switch an agent to a new one.
    #[command(subcommand)]
    Book(book::BookCommand),
    /// Export an agent's audit log, or accept the loss of its records.
    #[command(subcommand)]
    Journal(journal::JournalCommand),
    /// Check that a process of the previous release, which may be running, is ready for this one.
    CheckUpgrade(check_upgrade::CheckUpgradeArguments),
    /// Create or recover a ledger replica's storage.
    #[command(subcommand)]
    Ledger(ledger::LedgerCommand),
}

fn main() -> ExitCode {
    run_command(Command::parse()).unwrap_or_else(|error| {
        // This one ignores a closed pipe.
        anstream::eprintln!("error: {error:#}");
        ExitCode::FAILURE
    })
}

/// Disables core dumps, and raises the soft limit on open files to the hard limit.
///
/// Every command can hold keys, shares or amounts, and the kernel ignores `RLIMIT_CORE` when
/// `core_pattern` is a pipe.
fn configure_process() -> anyhow::Result<()> {
    set_dumpable_behavior(DumpableBehavior::NotDumpable).context("cannot disable core dumps")?;
    let maximum = getrlimit(Resource::Nofile).maximum;
    let limit = Rlimit {
        current: maximum,
        maximum,
    };
    // The listeners adapt to the limit that is in force.
    if let Err(error) = setrlimit(Resource::Nofile, limit) {
        eprintln!("warning: cannot raise the limit on open files: {error}");
    }
    Ok(())
}

fn run_command(command: Command) -> anyhow::Result<ExitCode> {
    configure_process()?;
    match command {
        Command::Demo => runtime::block_on(demo::run_demo())?,
        Command::Up(arguments) => runtime::block_on(up::run_cluster(arguments))?,
        Command::Bench(arguments) => return bulwark_harness::run_bench(*arguments),
        Command::Submit(arguments) => return runtime::block_on(checks::submit_check(arguments)),
        Command::Batch(arguments) => return runtime::block_on(batch::run_batch(arguments)),
        Command::Status(arguments) => return runtime::block_on(checks::print_status(arguments)),
        Command::Verify(arguments) => checks::verify_document(&arguments)?,
        Command::Dashboard(arguments) => runtime::block_on(dashboard::run_dashboard(arguments))?,
        Command::Node(arguments) => node::run_node(&arguments)?,
        Command::Init(arguments) => provision::initialize_directories(&arguments)?,
        Command::Keygen(arguments) => provision::generate_keys(&arguments)?,
        Command::DeclareNoBook(arguments) => no_book::print_statement(arguments)?,
        Command::Authority(command) => authority::run_authority_command(command)?,
        Command::Install(arguments) => provision::install_bundle(&arguments)?,
        Command::Rotate(command) => rotate::run_rotate_command(command)?,
        Command::CheckUpgrade(arguments) => check_upgrade::check_upgrade(&arguments)?,
        Command::Book(command) => book::run_book_command(command)?,
        Command::Journal(command) => journal::run_journal_command(command)?,
        Command::Ledger(command) => ledger::run_ledger_command(command)?,
    }
    Ok(ExitCode::SUCCESS)
}
