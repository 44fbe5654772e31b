//! Measures a position source with a large book: load time, memory and lookups. See `docs/csv-books.md`.

mod csv;
mod measurement;
mod workload;

use anyhow::Result;
use clap::Parser;

use crate::workload::Workload;

/// The agent's allocator, since the resident memory depends on it.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[command(flatten)]
    workload: Workload,
    #[command(subcommand)]
    source: Source,
}

#[derive(clap::Subcommand)]
enum Source {
    /// A CSV file in the temporary directory, and a switch to its successor under load.
    Csv,
}

#[tokio::main]
async fn main() -> Result<()> {
    let Arguments { workload, source } = Arguments::parse();
    match source {
        Source::Csv => csv::run_benchmark(workload).await,
    }
}
