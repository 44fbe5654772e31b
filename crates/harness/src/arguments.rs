//! The command line of `bulwark bench`.

use std::{ops::RangeInclusive, path::PathBuf};

use anyhow::{Context, Result, bail, ensure};
use bulwark_types::{MAX_AGENT_COUNT, TIMEOUT_RANGE_MS, ids::BankId};
use clap::{ArgGroup, Args, Subcommand, value_parser};

use crate::{
    faults::schedule::PausePlan,
    json_lines::MAX_TIME_MS,
    workload::{ArrivalProcess, LoanMix, Workload},
};

/// Banks of a cluster that `bench` starts.
pub(crate) const DEFAULT_BANK_COUNT: u16 = 60;
/// Each job's history takes about 3 kB of memory.
const MAX_JOB_COUNT: f64 = 20e6;
const MAX_PAUSE_PERCENT: f64 = 10_000.0;

/// Replays a trace against a cluster, injects faults and checks every answer and promise.
///
/// Exits with 1 if a promise was violated.
#[derive(Debug, Args)]
#[command(args_conflicts_with_subcommands = true, subcommand_negates_reqs = true)]
#[command(group(ArgGroup::new("source").required(true).args(["trace", "rate"])))]
pub struct BenchArguments {
    #[command(subcommand)]
    pub(crate) command: Option<BenchCommand>,

    /// Worker groups of the new cluster
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..=1000))]
    pub(crate) groups: u16,
    /// Ledger shards of the new cluster [default: one for every 20 groups]
    #[arg(long, value_name = "N")]
    pub(crate) shards: Option<u16>,
    /// Give each shard of the new cluster an archive
    #[arg(long, conflicts_with = "cluster")]
    pub(crate) archives: bool,
    /// Banks of the new cluster
    #[arg(long, value_name = "N", default_value_t = DEFAULT_BANK_COUNT, value_parser = value_parser!(u16).range(1..=1000))]
    pub(crate) banks: u16,
    /// Agents of each bank of the new cluster
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u8).range(1..=i64::from(MAX_AGENT_COUNT)))]
    pub(crate) agents_per_bank: u8,
    /// Create the cluster in this empty directory and keep it [default: a temporary directory, kept only after a violation]
    #[arg(long, value_name = "DIR")]
    pub(crate) directory: Option<PathBuf>,
    /// Give the new cluster this version of the policy "default" [default: the built-in one]
    #[arg(long, value_name = "FILE", conflicts_with = "cluster")]
    pub(crate) policy_file: Option<PathBuf>,

    /// Replay this JSON Lines trace
    #[arg(long, value_name = "FILE", conflicts_with_all = ["duration", "timeout_ms", "burst", "joint_percent", "refinance_percent", "hold_percent", "race_rate"])]
    pub(crate) trace: Option<PathBuf>,
    /// Generate a trace with this many jobs per second
    #[arg(long, value_name = "R", requires = "duration", value_parser = parse_positive)]
    pub(crate) rate: Option<f64>,
    /// Length of the generated trace
    #[arg(long, value_name = "SECONDS", value_parser = parse_seconds)]
    pub(crate) duration: Option<f64>,
    /// Seed of everything that is generated [default: random]
    #[arg(long)]
    pub(crate) seed: Option<u64>,
    /// timeout_ms of generated jobs, or a range to draw it from
    #[arg(long, value_name = "MS[-MS]", default_value = "3000", value_parser = parse_timeout_range)]
    pub(crate) timeout_ms: RangeInclusive<u32>,
    /// Add arrivals from one bank to the generated trace, such as bank-07:10:30:3000
    #[arg(long, value_name = "BANK:START_SECONDS:SECONDS:RATE", value_parser = parse_burst)]
    pub(crate) burst: Vec<ArrivalProcess>,
    /// Omit `contributors`, so that every job asks all banks. A trace's `positions` then lists only the banks with a record
    #[arg(long)]
    pub(crate) consortium_wide: bool,
    #[command(flatten)]
    pub(crate) mix: LoanMix,
    /// Add this many races per second: 2 to all banks at once ask for one borrower with holds, and later one of them alone
    #[arg(long, value_name = "R", requires = "consortium_wide", value_parser = parse_positive)]
    pub(crate) race_rate: Option<f64>,
    /// Share of the jobs that also get status reads, a long poll and a repeated submission
    #[arg(long, value_name = "PERCENT", default_value_t = 2, value_parser = value_parser!(u8).range(0..=100))]
    pub(crate) read_percent: u8,
    /// Get each job's idempotency key from POST /v1/idempotency-keys, which counts toward its latency
    #[arg(long)]
    pub(crate) issued_keys: bool,

    /// Inject the faults of this JSON Lines schedule
    #[arg(long, value_name = "FILE")]
    pub(crate) faults: Option<PathBuf>,
    #[command(flatten)]
    pub(crate) pauses: PauseArguments,

    /// Write the JSON report to this file
    #[arg(long, value_name = "FILE")]
    pub(crate) report: Option<PathBuf>,
    /// Write every request, response and callback to this JSON Lines file
    #[arg(long, value_name = "FILE")]
    pub(crate) history: Option<PathBuf>,

    #[command(flatten)]
    pub(crate) remote: RemoteArguments,
}

/// Random pauses of workers and agents.
#[derive(Debug, Args)]
pub(crate) struct PauseArguments {
    /// Pause this percentage of the workers in each minute, at random
    #[arg(long, value_name = "PERCENT", value_parser = parse_pause_percent)]
    pub pause_percent_per_minute: Option<f64>,
    /// Pause that percentage of the agents too
    #[arg(long, requires = "pause_percent_per_minute")]
    pub pause_agents: bool,
    /// Duration of those pauses, or a range to draw it from log-uniformly
    #[arg(long, value_name = "MS[-MS]", default_value = "1000-10000", value_parser = parse_range)]
    pub pause_ms: RangeInclusive<u32>,
}

/// The options that drive a running cluster.
#[derive(Debug, Args)]
#[command(next_help_heading = "Running cluster")]
pub(crate) struct RemoteArguments {
    /// Drive the running cluster with this cluster.json. Its books must be those of `bench positions`, or of the trace
    #[arg(long, value_name = "FILE", requires = "webhook_port")]
    #[arg(conflicts_with_all = ["groups", "shards", "banks", "agents_per_bank", "directory", "faults", "pause_percent_per_minute"])]
    pub cluster: Option<PathBuf>,
    /// Receive callbacks on this port. Each bank's callback URL must be http://127.0.0.1:PORT/BANK
    #[arg(long, value_name = "PORT", requires = "cluster")]
    pub webhook_port: Option<u16>,
    /// Submit only the jobs of these banks, by number, such as 0,4,10-19 [default: all]
    #[arg(long, value_name = "LIST", requires_all = ["cluster", "start_at", "part"], conflicts_with = "report")]
    #[arg(value_delimiter = ',', value_parser = parse_range)]
    pub submitters: Vec<RangeInclusive<u32>>,
    /// Start at this Unix time, which must be the same on every load machine
    #[arg(long, value_name = "SECONDS", requires = "cluster")]
    pub start_at: Option<u32>,
    /// Write this machine's checked result to this file, for `bench merge`
    #[arg(long, value_name = "FILE", requires = "cluster")]
    pub part: Option<PathBuf>,
}

/// The steps around a run on several machines.
#[derive(Debug, Subcommand)]
pub(crate) enum BenchCommand {
    /// Write each bank's bank-NN.csv, for the runs with one seed on a running cluster
    Positions {
        /// The seed of those runs
        #[arg(long)]
        seed: u64,
        /// Banks of the cluster
        #[arg(long, value_name = "N", default_value_t = DEFAULT_BANK_COUNT, value_parser = value_parser!(u16).range(1..=1000))]
        banks: u16,
        /// Add the partners that runs with --joint-percent need
        #[arg(long)]
        households: bool,
        /// The output directory
        #[arg(long, value_name = "DIR")]
        directory: PathBuf,
    },
    /// Check the parts of one run against each other, and write its report
    Merge {
        /// Write the JSON report to this file
        #[arg(long, value_name = "FILE")]
        report: PathBuf,
        /// The --part file of every load machine
        #[arg(required = true)]
        parts: Vec<PathBuf>,
    },
}

fn parse_number(text: &str, maximum: f64) -> Result<f64> {
    let number = text
        .parse()
        .with_context(|| format!("{text:?} is not a number"))?;
    ensure!(
        (0.0..=maximum).contains(&number),
        "{text} is not from 0 to {maximum}"
    );
    Ok(number)
}

fn parse_positive(text: &str) -> Result<f64> {
    Some(parse_number(text, MAX_JOB_COUNT)?)
        .filter(|&number| number > 0.0)
        .context("must be above 0")
}

fn parse_seconds(text: &str) -> Result<f64> {
    parse_positive(text).and(parse_number(text, MAX_TIME_MS / 1e3))
}

fn parse_pause_percent(text: &str) -> Result<f64> {
    parse_number(text, MAX_PAUSE_PERCENT)
}

fn parse_range(text: &str) -> Result<RangeInclusive<u32>> {
    let (start, end) = text.split_once('-').unwrap_or((text, text));
    let range = start.parse()?..=end.parse()?;
    ensure!(!range.is_empty(), "{start} is above {end}");
    Ok(range)
}

fn parse_timeout_range(text: &str) -> Result<RangeInclusive<u32>> {
    let range = parse_range(text)?;
    let is_valid =
        TIMEOUT_RANGE_MS.contains(range.start()) && TIMEOUT_RANGE_MS.contains(range.end());
    ensure!(is_valid, "must be within {TIMEOUT_RANGE_MS:?}");
    Ok(range)
}

fn parse_burst(text: &str) -> Result<ArrivalProcess> {
    let [bank, start, duration, rate] = Vec::from_iter(text.split(':'))[..] else {
        bail!("expected four fields, such as bank-07:10:30:3000");
    };
    Ok(ArrivalProcess {
        submitter: Some(bank.parse()?),
        start_seconds: parse_number(start, MAX_TIME_MS / 1e3)?,
        duration_seconds: parse_seconds(duration)?,
        rate_per_second: parse_positive(rate)?,
    })
}

impl BenchArguments {
    /// Returns the workload of `--rate` for a cluster of `bank_count` banks.
    pub(crate) fn build_workload(&self, bank_count: u16) -> Result<Workload> {
        let base = ArrivalProcess {
            submitter: None,
            start_seconds: 0.0,
            duration_seconds: self.duration.context("--rate needs --duration")?,
            rate_per_second: self.rate.context("--duration needs --rate")?,
        };
        let arrival_processes = [vec![base], self.burst.clone()].concat();
        let mut job_count = self.race_rate.unwrap_or(0.0)
            * arrival_processes[0].duration_seconds
            * f64::from(bank_count);
        for process in &arrival_processes {
            job_count += process.rate_per_second * process.duration_seconds;
            if let Some(bank) = process.submitter {
                ensure!(
                    bank.0 < bank_count,
                    "--burst names {bank}, but the cluster has {bank_count} banks"
                );
            }
        }
        ensure!(
            job_count <= MAX_JOB_COUNT,
            "the trace would have {job_count} jobs, and the limit is {MAX_JOB_COUNT}"
        );
        Ok(Workload {
            arrival_processes,
            timeout_range_ms: self.timeout_ms.clone(),
            is_consortium_wide: self.consortium_wide,
            mix: self.mix,
        })
    }
}

impl PauseArguments {
    /// Returns the plan for a run of `duration_seconds`, or `None` if no pauses were requested.
    pub fn build_plan(&self, duration_seconds: f64) -> Option<PausePlan> {
        Some(PausePlan {
            percent_per_minute: self.pause_percent_per_minute?,
            duration_range_ms: self.pause_ms.clone(),
            run_duration_ms: duration_seconds * 1e3,
        })
    }
}

impl RemoteArguments {
    /// Returns whether this machine submits the jobs of `bank`.
    pub fn is_submitter(&self, bank: BankId) -> bool {
        self.submitters.is_empty()
            || self
                .submitters
                .iter()
                .any(|range| range.contains(&bank.0.into()))
    }
}
