//! `bulwark init`, `keygen` and `install`: the directories of processes.

use std::path::PathBuf;

use anyhow::ensure;
use bulwark_deploy::{
    MANIFEST_FILE, Plan, ProcessDirectory, ProcessPlan, PublicBundle, files, initialize_cluster,
};
use bulwark_types::ids::{BankId, NodeId};

use crate::authority::print_revision;

const REQUEST_DIRECTORY: &str = "requests";

#[derive(clap::Args)]
pub struct InitArguments {
    /// Lists every process's name, address, operator and settings.
    #[arg(long, value_name = "PLAN.toml")]
    plan: PathBuf,
    /// Receives one directory for each process, authority/ and cluster.json.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
}

#[derive(clap::Args)]
pub struct KeygenArguments {
    /// Lists every process's name, address, operator and settings.
    #[arg(long, value_name = "PLAN.toml")]
    plan: PathBuf,
    /// Receives one directory for each process, and their join requests in requests/.
    #[arg(long, value_name = "DIR")]
    directory: PathBuf,
    /// Selects the plan's processes that this bank operates.
    #[arg(long, value_name = "BANK", required_unless_present = "process")]
    operator: Option<BankId>,
    /// Selects one process of the plan. Repeatable.
    #[arg(long, value_name = "NAME", conflicts_with = "operator")]
    process: Vec<NodeId>,
    /// Keeps this root secret, from which a bank's job IDs and verdict keys derive. For one process only.
    #[arg(long, value_name = "FILE")]
    root_secret: Option<PathBuf>,
}

#[derive(clap::Args)]
pub struct InstallArguments {
    /// A copy of the authority's public/ directory.
    #[arg(long, value_name = "DIR")]
    bundle: PathBuf,
    /// Directories with a node.toml. Running processes load the topology by themselves.
    #[arg(required = true, value_name = "PROCESS_DIR")]
    process_directories: Vec<PathBuf>,
}

pub fn initialize_directories(arguments: &InitArguments) -> anyhow::Result<()> {
    let manifest = initialize_cluster(
        &Plan::load_for_new_cluster(&arguments.plan)?,
        &arguments.directory,
    )?;
    println!(
        "wrote {} process directories, authority/ and {MANIFEST_FILE} to {}\n\
         Copy each directory to its machine, and run there:\n  \
         bulwark ledger init --config DIR/node.toml   # ledger replicas only, once\n  \
         bulwark node --config DIR/node.toml",
        manifest.processes.len(),
        arguments.directory.display()
    );
    Ok(())
}

pub fn generate_keys(arguments: &KeygenArguments) -> anyhow::Result<()> {
    let mut processes = Plan::load(&arguments.plan)?.processes;
    let plan_path = arguments.plan.display();
    for name in &arguments.process {
        ensure!(
            processes.iter().any(|process| process.name == *name),
            "{plan_path} has no process {name}"
        );
    }
    processes.retain(|process| match arguments.operator {
        Some(operator) => process.get_operator() == Some(operator),
        None => arguments.process.contains(&process.name),
    });
    ensure!(
        !processes.is_empty(),
        "{plan_path} has no process with this --operator"
    );
    ensure!(
        arguments.root_secret.is_none() || processes.len() == 1,
        "--root-secret needs exactly one --process"
    );
    let mut secret = arguments
        .root_secret
        .as_deref()
        .map(files::read_root_secret)
        .transpose()?;
    processes.sort_by_key(ProcessPlan::is_further_agent);
    let request_directory = arguments.directory.join(REQUEST_DIRECTORY);
    for process in &processes {
        let directory = ProcessDirectory::new(&arguments.directory, process.name);
        directory
            .create(process, secret.take())?
            .save(&request_directory)?;
        println!("{}: {}", process.name, directory.path.display());
    }
    println!(
        "Send {} to the authority. It holds no secret.",
        request_directory.display()
    );
    Ok(())
}

pub fn install_bundle(arguments: &InstallArguments) -> anyhow::Result<()> {
    let bundle = PublicBundle {
        path: arguments.bundle.clone(),
    };
    bundle.read_topology()?.validate()?;
    let directory_count = arguments.process_directories.len();
    let mut failed_paths = Vec::new();
    for path in &arguments.process_directories {
        if let Err(error) = bundle.install_into(&ProcessDirectory { path: path.clone() }) {
            eprintln!("error: {error}");
            failed_paths.push(path.display().to_string());
        }
    }
    if failed_paths.len() < directory_count {
        print_revision("installed", &bundle)?;
    }
    ensure!(
        failed_paths.is_empty(),
        "the bundle is not installed in {} of {directory_count} directories: {}",
        failed_paths.len(),
        failed_paths.join(", ")
    );
    Ok(())
}
