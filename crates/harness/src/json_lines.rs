//! JSON Lines files whose records are sorted by `at_ms`.

use std::{
    fs::File,
    io::{BufRead, BufReader, BufWriter, Write},
    path::Path,
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::{Serialize, de::DeserializeOwned};

/// The largest `at_ms` or `duration_ms`: one day.
pub(crate) const MAX_TIME_MS: f64 = 86_400_000.0;

/// One line of a trace or a fault schedule.
pub(crate) trait TimedRecord: DeserializeOwned {
    /// Returns the record's `at_ms`.
    fn get_time_ms(&self) -> f64;

    /// Returns the time from the start of the run to the record.
    fn get_offset(&self) -> Duration {
        Duration::from_secs_f64(self.get_time_ms() / 1e3)
    }
}

/// Reads `path` and calls `validate` on each record. An error names the file and the line.
pub(crate) fn read_records<T: TimedRecord>(
    path: &Path,
    mut validate: impl FnMut(&T) -> Result<()>,
) -> Result<Vec<T>> {
    let file = File::open(path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut records: Vec<T> = Vec::new();
    for (index, line) in BufReader::new(file).lines().enumerate() {
        let append_line = || {
            let line = line?;
            let line = line.trim_start_matches('\u{feff}').trim();
            if !line.is_empty() {
                let record = serde_json::from_str(line)?;
                check_order(records.last(), &record)?;
                validate(&record)?;
                records.push(record);
            }
            anyhow::Ok(())
        };
        append_line().with_context(|| format!("{}, line {}", path.display(), index + 1))?;
    }
    Ok(records)
}

fn check_order<T: TimedRecord>(previous: Option<&T>, record: &T) -> Result<()> {
    let time_ms = record.get_time_ms();
    ensure!(
        (0.0..=MAX_TIME_MS).contains(&time_ms),
        "at_ms is {time_ms}, but must be 0 to {MAX_TIME_MS}"
    );
    let previous_ms = previous.map_or(0.0, T::get_time_ms);
    ensure!(
        time_ms >= previous_ms,
        "at_ms is {time_ms}, below the previous line's {previous_ms}; lines must be sorted by at_ms"
    );
    Ok(())
}

/// Writes one line for each of `records`.
pub(crate) fn write_records(
    output: impl Write,
    records: impl IntoIterator<Item = impl Serialize>,
) -> Result<()> {
    let mut output = BufWriter::new(output);
    for record in records {
        serde_json::to_writer(&mut output, &record)?;
        output.write_all(b"\n")?;
    }
    Ok(output.flush()?)
}
