//! The benchmark of a CSV file, through the source that an agent uses.

use std::{
    fs::File,
    io::{BufWriter, Write},
    path::Path,
    sync::{Arc, OnceLock},
    time::{Duration, Instant, SystemTime},
};

use anyhow::Result;
use bulwark_node::agent_config::CsvConfig;
use bulwark_positions::{AMOUNT_COLUMNS, BookGuard, CsvFile, get_staged_path};
use bulwark_types::time::Timestamp;
use tokio::sync::watch;

use crate::{
    measurement::{describe_memory, measure_lookups, read_memory_bytes},
    workload::{
        Workload, add_amounts, build_topology, compute_amounts, format_borrower_id, list_holders,
    },
};

const LOAD_TIMEOUT: Duration = Duration::from_secs(120);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn write_book(path: &Path, workload: Workload, generation: u64) -> Result<()> {
    let (mut file, mut totals) = (BufWriter::new(File::create(path)?), [0; 3]);
    writeln!(
        file,
        "loan_id,borrower_id,co_borrower_id,{}",
        AMOUNT_COLUMNS.join(",")
    )?;
    for loan in 0..workload.loan_count {
        let [first, second] =
            list_holders(loan).map(|holder| holder.map(format_borrower_id).unwrap_or_default());
        let amounts @ [balance, variable, payment] = compute_amounts(loan, generation);
        writeln!(
            file,
            "LN-{loan:010},{first},{second},{balance},{variable},{payment}"
        )?;
        totals = add_amounts(totals, amounts);
    }
    writeln!(
        file,
        "Total,,,{}",
        totals.map(|cents| cents.to_string()).join(",")
    )?;
    writeln!(
        file,
        "TRL,{}\nas_of,{}",
        workload.loan_count,
        Timestamp::from(SystemTime::now())
    )?;
    Ok(file.into_inner()?.sync_all()?)
}

pub async fn run_benchmark(workload: Workload) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let config = CsvConfig {
        path: directory.path().join("positions.csv"),
        co_borrower_columns: vec!["co_borrower_id".into()],
        max_row_count: (2 * workload.loan_count).try_into().ok(),
        ..CsvConfig::default()
    };
    let export_path = directory.path().join("export.csv");
    write_book(&config.path, workload, 0)?;
    write_book(&export_path, workload, 1)?;

    let (_sender, topology) = watch::channel(build_topology());
    let (idle_bytes, start) = (read_memory_bytes("VmRSS")?, Instant::now());
    let file = CsvFile::open(
        config.clone(),
        directory.path(),
        &bulwark_types::keys::RootSecret::generate(&mut rand::rng()),
        topology,
    )?;
    while let Err(error) = file.get_book().await {
        anyhow::ensure!(start.elapsed() < LOAD_TIMEOUT, error);
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    println!("load: {:.2?}", start.elapsed());

    let get_position = |id| {
        let file = file.clone();
        async move { Ok(file.get_book().await?.get_position(&id)) }
    };
    let is_run_finished = |elapsed: Duration| elapsed.as_secs() >= workload.seconds;
    println!(
        "steady: {}",
        measure_lookups(workload, get_position, || 0..=0, is_run_finished).await?
    );
    println!("memory: {}", describe_memory(workload, idle_bytes)?);

    std::fs::rename(export_path, get_staged_path(&config.path))?;
    let (guard, start) = (BookGuard::new(config, directory.path()), Instant::now());
    let switch_time = Arc::new(OnceLock::new());
    let switch = std::thread::spawn({
        let switch_time = switch_time.clone();
        move || {
            let result = switch_book(&guard);
            switch_time.get_or_init(|| start.elapsed());
            result
        }
    });
    let list_generations = || u64::from(switch_time.get().is_some())..=1;
    let is_switch_finished =
        |elapsed| (switch_time.get()).is_some_and(|&time| elapsed > time + Duration::from_secs(1));
    let report =
        measure_lookups(workload, get_position, list_generations, is_switch_finished).await;
    switch.join().expect("the switch does not panic")?;
    println!("switch in {:.2?}: {}", switch_time.wait(), report?);
    println!(
        "steady: {}",
        measure_lookups(workload, get_position, || 1..=1, is_run_finished).await?
    );
    println!("memory: {}", describe_memory(workload, idle_bytes)?);
    Ok(())
}

fn switch_book(guard: &BookGuard) -> Result<()> {
    while guard.switch_to_staged_book(|_| Ok(()))?.is_none() {
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(())
}
