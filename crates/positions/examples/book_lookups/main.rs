//! Measures a position source with a large book: load time, memory and lookups. See `docs/banks/csv-books.md`
//! and `docs/banks/postgresql.md`.

mod csv;
mod measurement;
mod postgresql;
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
    /// A PostgreSQL server in the temporary directory, with commits and a periodic snapshot.
    Postgresql(postgresql::Options),
}

fn main() -> Result<()> {
    let Arguments { workload, source } = Arguments::parse();
    match source {
        Source::Csv => tokio::runtime::Runtime::new()?.block_on(csv::run_benchmark(workload)),
        Source::Postgresql(options) => postgresql::run_benchmark(workload, options),
    }
}
