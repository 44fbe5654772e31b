//! The entry point of `bulwark bench`.

use std::{
    fs::File,
    io::Write,
    path::{Path, PathBuf},
    process::ExitCode,
};

use anyhow::{Context, Result, bail};
use tokio::signal::unix::{SignalKind, signal};

use crate::{
    arguments::{BenchArguments, BenchCommand},
    report::{RunPart, merge_parts},
    setup::{run_on_new_cluster, run_on_running_cluster},
    workload::Population,
};

/// 10,000 jobs per second need about two cores. The kernel divides a saturated machine among
/// threads, so the generator needs more threads than that to get them.
const MAX_THREAD_COUNT: usize = 16;

/// Runs `bulwark bench`. The exit code is 1 if the run violated a promise.
///
/// A new cluster runs this process's own executable. The function builds its own async runtime.
pub fn run_bench(arguments: BenchArguments) -> Result<ExitCode> {
    let violation_count = match &arguments.command {
        Some(BenchCommand::Positions {
            seed,
            banks,
            households,
            directory,
        }) => {
            Population::generate(*seed, *banks, *households)
                .books
                .write_files(directory, *banks)?;
            0
        }
        Some(BenchCommand::Merge { report, parts }) => {
            let parts: Vec<_> = parts
                .iter()
                .map(|path| RunPart::read(path))
                .collect::<Result<_>>()?;
            write_report(&parts, Some(create_file(report)?))?
        }
        None => {
            rlimit::increase_nofile_limit(u64::MAX)?;
            let thread_count = MAX_THREAD_COUNT.min(std::thread::available_parallelism()?.get());
            let runtime = tokio::runtime::Builder::new_multi_thread()
                .worker_threads(thread_count)
                .enable_all()
                .build()?;
            runtime.block_on(run_benchmark(&arguments))?
        }
    };
    Ok(if violation_count == 0 {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn create_file(path: &Path) -> Result<File> {
    File::create(path).with_context(|| format!("cannot create {}", path.display()))
}

/// Writes the report to `file`, prints its summary and returns the number of violations.
fn write_report(parts: &[RunPart], file: Option<File>) -> Result<u64> {
    let report = merge_parts(parts)?;
    if let Some(mut file) = file {
        file.write_all(&serde_json::to_vec_pretty(&report)?)
            .context("cannot write the report")?;
    }
    println!("{report}");
    Ok(report.violation_count)
}

/// Returns the number of violations.
async fn run_benchmark(arguments: &BenchArguments) -> Result<u64> {
    // The outputs are created first, so that a wrong path fails before the run.
    let create_output = |path: &Option<PathBuf>| path.as_deref().map(create_file).transpose();
    let report_file = create_output(&arguments.report)?;
    let part_file = create_output(&arguments.remote.part)?;
    let history_file = create_output(&arguments.history)?;
    let mut temporary_directory = None;
    let directory = match &arguments.directory {
        Some(directory) => directory,
        None => temporary_directory
            .insert(tempfile::TempDir::with_prefix("bulwark-bench-")?)
            .path(),
    };
    let run = async {
        match &arguments.remote.cluster {
            Some(manifest_path) => {
                run_on_running_cluster(arguments, manifest_path, history_file).await
            }
            None => run_on_new_cluster(arguments, directory, history_file).await,
        }
    };
    let mut termination = signal(SignalKind::terminate())?;
    let part = tokio::select! {
        part = run => part?,
        _ = tokio::signal::ctrl_c() => bail!("interrupted by SIGINT"),
        _ = termination.recv() => bail!("interrupted by SIGTERM"),
    };

    if let Some(mut file) = part_file {
        file.write_all(&part.encode()?)
            .context("cannot write the part")?;
    }
    let violation_count = match report_file {
        None if arguments.remote.part.is_some() => {
            println!("{}", part.violations);
            part.violations.get_count()
        }
        file => write_report(&[part], file)?,
    };
    let has_useful_logs = violation_count > 0 && arguments.remote.cluster.is_none();
    if let Some(directory) = temporary_directory.filter(|_| has_useful_logs) {
        eprintln!(
            "the cluster's logs and data are kept in {}",
            directory.keep().display()
        );
    }
    Ok(violation_count)
}
