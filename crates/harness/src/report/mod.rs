//! The JSON report of a run, and its summary for people.

mod merge;
mod part;
mod statistics;

use std::{collections::BTreeMap, fmt};

use bulwark_types::ids::{BankId, NodeId};
use serde::Serialize;

use self::statistics::{Counts, JobStatistics, find_longest_write_outage_us};
pub(crate) use self::{
    merge::merge_parts,
    part::{GeneratorStatistics, RunDescription, RunPart},
    statistics::Percentiles,
};
use crate::{
    check::Violations,
    faults::InjectedFault,
    ledger_monitor::{LedgerTotals, StockSample},
    outcome::{JobOutcome, JobSummary},
    usage::ProcessUsage,
};

const REPORT_FORMAT_VERSION: u32 = 1;
const SUMMARY_EXAMPLE_COUNT: usize = 3;

/// The jobs that were scheduled to arrive in one second.
#[derive(Debug, Serialize)]
struct SecondStatistics {
    second: u64,
    #[serde(flatten)]
    statistics: JobStatistics,
    /// `None` if a shard did not answer in that second.
    triple_stock: Option<u64>,
}

/// What the processes of one role used. Quantities per job are per job with a signed result.
#[derive(Debug, Serialize)]
struct RoleUsage {
    process_count: usize,
    /// The processes whose CPU time could be read.
    measured_count: usize,
    cpu_ms_per_job: Option<f64>,
    bytes_per_job: Option<f64>,
    /// Of the process that has most.
    peak_resident_bytes: Option<f64>,
    /// Of the process that has most, over the length of the trace.
    max_cpu_cores: Option<f64>,
}

/// The report; `docs/reference/benchmarking.md` defines each member.
#[derive(Debug, Serialize)]
pub(crate) struct Report {
    format_version: u32,
    #[serde(flatten)]
    run: RunDescription,
    #[serde(flatten)]
    total: JobStatistics,
    pub violation_count: u64,
    violations: Violations,
    on_time_fraction: Option<f64>,
    admitted_on_time_fraction: Option<f64>,
    goodput_per_second: f64,
    acknowledgement_latency_ms: Percentiles,
    refusal_latency_ms: Percentiles,
    longest_write_outage_ms: f64,
    leases_per_job: Option<f64>,
    triples_consumed: u64,
    triples_needed: u64,
    triples_discarded: u64,
    triples_per_job: Option<f64>,
    cpu_ms_per_job: Option<f64>,
    bytes_per_job: Option<f64>,
    sent_message_count: u64,
    /// The number of jobs from which each bank is missing, unless it is 0.
    missing_counts: BTreeMap<BankId, usize>,
    per_role: BTreeMap<&'static str, RoleUsage>,
    ledger_totals: LedgerTotals,
    load_generators: Vec<GeneratorStatistics>,
    faults: Vec<InjectedFault>,
    per_bank: BTreeMap<BankId, JobStatistics>,
    per_second: Vec<SecondStatistics>,
    triple_stock_per_second: Vec<StockSample>,
    per_process: BTreeMap<NodeId, ProcessUsage>,
}

fn divide(dividend: f64, divisor: u64) -> Option<f64> {
    (divisor > 0).then(|| dividend / divisor as f64)
}

fn get_role_name(node: NodeId) -> &'static str {
    match node {
        NodeId::Agent(_) => "agent",
        NodeId::Ledger(_) => "ledger",
        NodeId::Archive(_) => "archive",
        NodeId::Worker(worker) if worker.is_spare() => "spare",
        NodeId::Worker(_) => "worker",
    }
}

fn group_by<K: Ord, V>(items: impl Iterator<Item = (K, V)>) -> BTreeMap<K, Vec<V>> {
    let mut groups = BTreeMap::<K, Vec<V>>::new();
    items.for_each(|(key, value)| groups.entry(key).or_default().push(value));
    groups
}

impl RoleUsage {
    fn new(processes: &[ProcessUsage], completed_count: u64, duration_seconds: f64) -> Self {
        let list_values =
            |get_value: fn(&ProcessUsage) -> Option<f64>| processes.iter().filter_map(get_value);
        let get_sum_per_job = |get_value| {
            divide(
                list_values(get_value).reduce(|sum, value| sum + value)?,
                completed_count,
            )
        };
        let max_cpu_seconds = list_values(|usage| usage.cpu_seconds).reduce(f64::max);
        Self {
            process_count: processes.len(),
            measured_count: list_values(|usage| usage.cpu_seconds).count(),
            cpu_ms_per_job: get_sum_per_job(|usage| Some(usage.cpu_seconds? * 1e3)),
            bytes_per_job: get_sum_per_job(|usage| usage.sent_bytes),
            peak_resident_bytes: list_values(|usage| usage.peak_resident_bytes).reduce(f64::max),
            max_cpu_cores: max_cpu_seconds.map(|seconds| seconds / duration_seconds),
        }
    }
}

fn build_per_second(jobs: &[&JobSummary], samples: &[StockSample]) -> Vec<SecondStatistics> {
    let seconds = group_by(jobs.iter().map(|&job| (job.arrival_us / 1_000_000, job)));
    let stocks = BTreeMap::from_iter(
        samples
            .iter()
            .map(|sample| (sample.second, sample.triple_count)),
    );
    let second_count = seconds.last_key_value().map_or(0, |(second, _)| second + 1);
    let build_second = |second| SecondStatistics {
        second,
        statistics: JobStatistics::from_jobs(seconds.get(&second).map_or(&[], Vec::as_slice)),
        triple_stock: stocks.get(&second).copied(),
    };
    (0..second_count).map(build_second).collect()
}

impl Report {
    /// `jobs` are those of all `parts`, in order of arrival.
    fn new(
        parts: &[RunPart],
        jobs: &[&JobSummary],
        totals: LedgerTotals,
        violations: Violations,
    ) -> Self {
        let run = parts[0].run.clone();
        let total = JobStatistics::from_jobs(jobs);
        let counts = total.counts;
        let completed_count = counts.on_time_count + counts.late_count + counts.failed_count;
        let get_response_percentiles = |is_selected: fn(&JobSummary) -> bool| {
            let selected = jobs.iter().filter(|job| is_selected(job));
            Percentiles::from_microseconds(selected.filter_map(|job| job.response_delay_us))
        };
        let per_process = BTreeMap::from_iter(parts.iter().flat_map(|part| part.usage.clone()));
        let build_usage =
            |processes: Vec<_>| RoleUsage::new(&processes, completed_count, run.duration_seconds);
        let roles = group_by(
            per_process
                .iter()
                .map(|(&node, &usage)| (get_role_name(node), usage)),
        );
        let all_roles = build_usage(per_process.values().copied().collect());
        let samples = parts
            .iter()
            .map(|part| &part.stock_samples)
            .max_by_key(|samples| samples.len());
        let samples = samples.cloned().unwrap_or_default();
        let missing_banks = jobs.iter().flat_map(|job| &job.missing_banks);
        let banks = group_by(jobs.iter().map(|&job| (job.bank, job)));
        Self {
            format_version: REPORT_FORMAT_VERSION,
            total,
            violation_count: violations.get_count(),
            violations,
            on_time_fraction: divide(counts.on_time_count as f64, counts.offered_count),
            admitted_on_time_fraction: divide(counts.on_time_count as f64, counts.admitted_count),
            goodput_per_second: counts.on_time_count as f64 / run.duration_seconds,
            acknowledgement_latency_ms: get_response_percentiles(JobSummary::is_admitted),
            refusal_latency_ms: get_response_percentiles(|job| {
                job.outcome == JobOutcome::Overloaded
            }),
            longest_write_outage_ms: find_longest_write_outage_us(jobs) as f64 / 1e3,
            leases_per_job: divide(totals.lease_count as f64, completed_count),
            triples_consumed: totals.leased_triple_count,
            triples_needed: totals.completed_triple_count,
            triples_discarded: totals.discarded_triple_count,
            triples_per_job: divide(totals.leased_triple_count as f64, completed_count),
            cpu_ms_per_job: all_roles.cpu_ms_per_job,
            bytes_per_job: all_roles.bytes_per_job,
            sent_message_count: (per_process.values())
                .filter_map(|usage| usage.sent_message_count)
                .sum::<f64>() as u64,
            missing_counts: (group_by(missing_banks.map(|&bank| (bank, ()))).into_iter())
                .map(|(bank, jobs)| (bank, jobs.len()))
                .collect(),
            per_role: roles
                .into_iter()
                .map(|(role, processes)| (role, build_usage(processes)))
                .collect(),
            ledger_totals: totals,
            load_generators: parts.iter().map(|part| part.generator).collect(),
            faults: parts.iter().flat_map(|part| part.faults.clone()).collect(),
            per_bank: banks
                .into_iter()
                .map(|(bank, jobs)| (bank, JobStatistics::from_jobs(&jobs)))
                .collect(),
            per_second: build_per_second(jobs, &samples),
            triple_stock_per_second: samples,
            per_process,
            run,
        }
    }
}

fn format_optional(value: Option<f64>, scale: f64, precision: usize) -> String {
    value.map_or("unknown".into(), |value| {
        format!("{:.precision$}", value * scale)
    })
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            p50,
            p99,
            p999,
            max,
        } = self;
        write!(
            formatter,
            "p50 {p50:.1}, p99 {p99:.1}, p99.9 {p999:.1}, max {max:.1} ms"
        )
    }
}

impl fmt::Display for Violations {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "violations  {}", self.get_count())?;
        for (rule, violations) in &self.0 {
            write!(formatter, "\n  {rule:?}: {}", violations.count)?;
            for example in violations.examples.iter().take(SUMMARY_EXAMPLE_COUNT) {
                write!(formatter, "\n    {example}")?;
            }
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let counts = &self.total.counts;
        let roles = self.per_role.iter().map(|(role, usage)| {
            format!("{role} {}", format_optional(usage.cpu_ms_per_job, 1.0, 2))
        });
        let lags = self
            .load_generators
            .iter()
            .map(|generator| generator.dispatch_lag_ms);
        let lines = [
            format!(
                "jobs        {} offered, {} admitted, {} refused ({} for overload), {} unanswered",
                counts.offered_count,
                counts.admitted_count,
                counts.refused_count,
                counts.overloaded_count,
                counts.unanswered_count
            ),
            format!(
                "outcomes    {} on time ({}% of offered), {} late, {} expired, {} failed, {} unfinished; {} incomplete",
                counts.on_time_count,
                format_optional(self.on_time_fraction, 100.0, 3),
                counts.late_count,
                counts.expired_count,
                counts.failed_count,
                counts.unfinished_count,
                counts.incomplete_count
            ),
            format!("goodput     {:.1} jobs/s", self.goodput_per_second),
            format!("latency     {}", self.total.latency_ms),
            format!(
                "202 after   {}; longest write outage {:.0} ms",
                self.acknowledgement_latency_ms, self.longest_write_outage_ms
            ),
            format!(
                "per job     {} triples, {} leases, {} MB, {} CPU-ms ({})",
                format_optional(self.triples_per_job, 1.0, 0),
                format_optional(self.leases_per_job, 1.0, 4),
                format_optional(self.bytes_per_job, 1e-6, 2),
                format_optional(self.cpu_ms_per_job, 1.0, 2),
                Vec::from_iter(roles).join(", ")
            ),
            format!(
                "send lag    {}",
                lags.max_by(|left, right| left.p99.total_cmp(&right.p99))
                    .unwrap_or_default()
            ),
        ];
        write!(formatter, "{}\n{}", lines.join("\n"), self.violations)
    }
}
