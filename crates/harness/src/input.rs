//! The trace of a run, read or generated as the command line says.

use anyhow::{Result, ensure};

use crate::{
    arguments::BenchArguments,
    books::Books,
    races::generate_races,
    trace::{TraceEntry, read_trace},
    workload::{ArrivalProcess, Population},
};

/// The submissions of this load machine.
pub(crate) struct RunInput {
    pub entries: Vec<TraceEntry>,
    pub books: Books,
    /// The length of the whole trace.
    pub duration_seconds: f64,
}

impl RunInput {
    /// Reads `--trace`, or generates the trace numbered `trace_index` of `seed`.
    pub fn load(
        arguments: &BenchArguments,
        bank_count: u16,
        seed: u64,
        trace_index: u64,
    ) -> Result<Self> {
        let mut input = Self::read_or_generate(arguments, bank_count, seed, trace_index)?;
        for (index, entry) in input.entries.iter_mut().enumerate() {
            entry.index = index;
        }
        Ok(input)
    }

    fn read_or_generate(
        arguments: &BenchArguments,
        bank_count: u16,
        seed: u64,
        trace_index: u64,
    ) -> Result<Self> {
        let is_submitter = |bank| arguments.remote.is_submitter(bank);
        if let Some(path) = &arguments.trace {
            let (mut entries, books) = read_trace(path, bank_count, arguments.consortium_wide)?;
            let duration_seconds = entries
                .last()
                .map_or(0.0, |entry| entry.at_ms / 1e3)
                .max(1.0);
            entries.retain(|entry| is_submitter(entry.submitter));
            return Ok(Self {
                entries,
                books,
                duration_seconds,
            });
        }
        let workload = arguments.build_workload(bank_count)?;
        let population = Population::generate(seed, bank_count, workload.mix.joint_percent > 0);
        let mut entries = population.generate_trace(&workload, trace_index, is_submitter);
        if let Some(rate_per_second) = arguments.race_rate {
            let process = ArrivalProcess {
                rate_per_second,
                ..workload.arrival_processes[0].clone()
            };
            entries.extend(generate_races(
                &process,
                *workload.timeout_range_ms.end(),
                bank_count,
                seed,
            ));
            entries.sort_by(|left, right| left.at_ms.total_cmp(&right.at_ms));
        }
        ensure!(
            !entries.is_empty() || !arguments.remote.submitters.is_empty(),
            "the generated trace is empty; raise --rate or --duration"
        );
        let end_times = workload
            .arrival_processes
            .iter()
            .map(|process| process.start_seconds + process.duration_seconds);
        Ok(Self {
            entries,
            books: population.books,
            duration_seconds: end_times.fold(0.0, f64::max),
        })
    }
}
