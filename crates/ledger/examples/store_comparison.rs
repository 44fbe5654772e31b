//! Compares three terminal stores: `store_comparison (ingestion | journal | redb) ENTRY_COUNT`.
//!
//! Each job costs one lookup of an absent ID and three inserts. A batch is one snapshot interval.

use std::{fs, path::Path, sync::Arc, time::Instant};

use anyhow::{Context, Result, bail, ensure};
use bulwark_ledger::{
    state::JobKey,
    store::{DiskStore, EntryKey, TerminalEntry, TerminalStore},
    testing::build_terminal_entry,
};
use bulwark_protocol::wire;
use redb::{ReadableTable, TableDefinition};

const BATCH_ENTRY_COUNT: u64 = 13_000;
const NAMES: [&str; 3] = ["entries", "bank_index", "job_index"];

type WriteBatch = Box<dyn FnMut(Vec<TerminalEntry>) -> Result<()>>;

fn encode_rows(entry: &TerminalEntry) -> [(Vec<u8>, Vec<u8>); 3] {
    let (header, sequence) = (&entry.record.header, entry.sequence.to_be_bytes());
    let bank = &header.submitter.0.to_be_bytes()[..];
    [
        (sequence.into(), wire::encode(entry).into()),
        (
            [bank, &entry.bank_sequence.to_be_bytes()].concat(),
            sequence.into(),
        ),
        ([bank, &header.job_id.0].concat(), sequence.into()),
    ]
}

fn open_ingestion(directory: &Path) -> Result<WriteBatch> {
    let (store, runtime) = (
        Arc::new(DiskStore::open(directory)?),
        tokio::runtime::Runtime::new()?,
    );
    let retained_count =
        std::env::var("RETAINED_COUNT").map_or(Ok(u64::MAX), |count| count.parse())?;
    Ok(Box::new(move |entries| {
        let first_sequence = entries[0].sequence.saturating_sub(retained_count);
        let keys = entries
            .iter()
            .map(|entry| EntryKey::Job(JobKey::from(&entry.record.header)));
        ensure!(
            runtime
                .block_on(store.clone().read_entries(keys.collect()))?
                .iter()
                .all(Option::is_none)
        );
        entries
            .into_iter()
            .for_each(|entry| store.append_entry(entry.into()));
        Ok(runtime.block_on(store.clone().persist_entries(first_sequence))?)
    }))
}

fn open_journal(directory: &Path) -> Result<WriteBatch> {
    let database = fjall::Database::builder(directory)
        .manual_journal_persist(true)
        .worker_threads(1)
        .open()?;
    let trees = (NAMES
        .iter()
        .map(|name| database.keyspace(name, Default::default)))
    .collect::<Result<Vec<_>, _>>()?;
    Ok(Box::new(move |entries| {
        for chunk in entries.chunks(40) {
            let mut batch = database.batch();
            for rows in chunk.iter().map(encode_rows) {
                ensure!(trees[2].get(&rows[2].0)?.is_none());
                for (tree, (key, value)) in trees.iter().zip(rows) {
                    batch.insert(tree, key, value);
                }
            }
            batch.commit()?;
        }
        Ok(database.persist(fjall::PersistMode::SyncData)?)
    }))
}

fn open_redb(directory: &Path) -> Result<WriteBatch> {
    let database = redb::Builder::new()
        .set_cache_size(32 << 20)
        .create(directory.join("redb"))?;
    Ok(Box::new(move |entries| {
        let transaction = database.begin_write()?;
        let open_table = |name| transaction.open_table(TableDefinition::<&[u8], &[u8]>::new(name));
        let mut tables = NAMES
            .into_iter()
            .map(open_table)
            .collect::<Result<Vec<_>, _>>()?;
        for rows in entries.iter().map(encode_rows) {
            ensure!(tables[2].get(&rows[2].0[..])?.is_none());
            for (table, (key, value)) in tables.iter_mut().zip(rows) {
                table.insert(&key[..], &value[..])?;
            }
        }
        drop(tables);
        Ok(transaction.commit()?)
    }))
}

fn read_field(file: &str, index: usize) -> Result<f64> {
    let text = fs::read_to_string(format!("/proc/self/{file}"))?;
    Ok(text
        .split_whitespace()
        .nth(index)
        .context("a missing field")?
        .parse()?)
}

/// Returns the CPU microseconds and the bytes passed to `write`.
fn read_usage() -> Result<[f64; 2]> {
    Ok([
        (read_field("stat", 13)? + read_field("stat", 14)?) * 1e4,
        read_field("io", 3)?,
    ])
}

fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().collect();
    let open_store = match arguments.get(1).map(String::as_str) {
        Some("ingestion") => open_ingestion,
        Some("journal") => open_journal,
        Some("redb") => open_redb,
        _ => bail!("usage: store_comparison (ingestion | journal | redb) ENTRY_COUNT"),
    };
    let batch_count = arguments
        .get(2)
        .context("ENTRY_COUNT is missing")?
        .parse::<u64>()?
        / BATCH_ENTRY_COUNT;
    let directory = tempfile::tempdir()?;
    let mut write_batch = open_store(directory.path())?;
    let (mut previous, step) = (read_usage()?, 77);
    for batch in 1..=batch_count {
        let sequences = (batch - 1) * BATCH_ENTRY_COUNT..batch * BATCH_ENTRY_COUNT;
        write_batch(sequences.map(build_terminal_entry).collect())?;
        if batch % step == 0 {
            let usage = read_usage()?;
            let [cpu_us, byte_count] = [0, 1]
                .map(|index| (usage[index] - previous[index]) / (step * BATCH_ENTRY_COUNT) as f64);
            let (entry_count, resident_mib) =
                (batch * BATCH_ENTRY_COUNT, read_field("statm", 1)? / 256.0);
            println!(
                "{entry_count}: {cpu_us:.1} CPU-us and {byte_count:.0} B written each, {resident_mib:.0} MiB resident"
            );
            previous = usage;
            let script = "du -sm .; find . -type f | wc -l";
            std::process::Command::new("sh")
                .args(["-c", script])
                .current_dir(&directory)
                .status()?;
        }
    }
    drop(write_batch);
    let start = Instant::now();
    let _store = open_store(directory.path())?;
    println!("reopened in {:.1?}", start.elapsed());
    Ok(())
}
