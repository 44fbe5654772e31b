//! One run against a ready cluster: the measurement, the audit and the check.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::File,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, ensure};
use bulwark_deploy::{BankManifest, ClusterManifest};
use bulwark_types::{
    ids::{GroupId, NodeId},
    time::Timestamp,
};
use tokio::{
    net::TcpListener,
    task::block_in_place,
    time::{MissedTickBehavior, interval_at, sleep, sleep_until},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    check::{Reference, Violations, check_history, decode_webhook_secret},
    faults::{InjectedFault, Injector},
    history::History,
    input::RunInput,
    key_set::wait_for_group_keys,
    ledger_monitor::{StockSample, read_settled_totals},
    load::{AgentClient, Load, RunClock, read_settled_accounts},
    report::{GeneratorStatistics, Percentiles, RunDescription, RunPart},
    usage::{ProcessUsage, UsageMonitor, read_own_cpu_seconds},
};

/// From the end of the preparation to the start of a run that has no given start time.
const START_DELAY_MS: u64 = 1000;
/// The usage baseline is read this long before the start, so that it includes little idle time.
const BASELINE_LEAD: Duration = Duration::from_secs(1);
/// The longest wait for the groups' keys. A given start time also ends it.
const KEY_SET_TIMEOUT: Duration = Duration::from_secs(120);
const SAMPLE_INTERVAL: Duration = Duration::from_secs(5);
const EXIT_CHECK_INTERVAL: Duration = Duration::from_millis(100);
/// The measurement covers at least this much of the last fault.
const MIN_FAULT_DURATION: Duration = Duration::from_secs(1);

/// Everything that a run needs.
pub(crate) struct Run {
    pub manifest: ClusterManifest,
    /// The banks of this load machine; not empty.
    pub banks: Vec<BankManifest>,
    pub input: RunInput,
    pub seed: u64,
    /// `None` starts as soon as possible.
    pub start_time: Option<Timestamp>,
    pub read_percent: u8,
    pub uses_issued_keys: bool,
    pub webhook_listener: TcpListener,
    pub usage: UsageMonitor,
    pub injector: Option<Injector>,
    pub history_file: Option<File>,
}

/// What is observed beside the history, while the load and the faults last.
#[derive(Default)]
struct Measurement {
    stock_samples: Vec<StockSample>,
    faults: Vec<InjectedFault>,
    usage: BTreeMap<NodeId, ProcessUsage>,
    generator_cpu_seconds: f64,
}

impl Run {
    /// Runs the load and the faults, and checks the history.
    pub async fn execute(self) -> Result<RunPart> {
        let client = AgentClient::new(&self.banks, &self.input.entries)?;
        let mut reference = self.fetch_reference(&client).await?;
        let initial_accounts = read_settled_accounts(&client).await?;
        let initial_totals = (read_settled_totals(&client).await)
            .context("the cluster has live jobs of another client, or a shard does not answer")?;
        ensure!(
            !self.input.entries.iter().any(|entry| entry.hold)
                || (initial_totals.admitted_count == 0
                    && self.banks.len() == self.manifest.banks.len()),
            "holds need a cluster without earlier jobs and all banks in --submitters, since the checker must know all of them"
        );
        let start_time =
            (self.start_time).unwrap_or(Timestamp::from(SystemTime::now()).add_ms(START_DELAY_MS));
        let clock = RunClock::new(start_time).with_context(|| {
            format!("the start time {start_time} passed during the preparation; raise --start-at")
        })?;
        let run = describe_run(
            &self.manifest,
            self.seed,
            start_time,
            self.input.duration_seconds,
        );
        let load = Arc::new(Load::new(
            clock,
            client,
            self.input.entries,
            self.read_percent,
            self.uses_issued_keys,
            initial_accounts,
        ));
        let _server = AbortOnDropHandle::new(tokio::spawn(
            load.webhook.clone().serve_requests(self.webhook_listener),
        ));

        let injector = self.injector.as_ref();
        let mut exit_violations = Violations::default();
        let (measurement, final_accounts) = tokio::select! {
            result = async {
                let measurement = measure_load(&load, &self.usage, injector).await?;
                eprintln!("{}; auditing", load.describe_progress());
                anyhow::Ok((measurement, load.audit_jobs().await))
            } => result?,
            Err(error) = watch_exits(injector, &mut exit_violations) => return Err(error),
        };
        let final_totals = read_settled_totals(&load.client).await;
        let history = load.take_history(final_accounts);
        if let Some(file) = self.history_file {
            history.write(file).context("cannot write the history")?;
        }

        reference.is_ledger_time_bounded = !injector.is_some_and(Injector::has_skewed_majority);
        let (jobs, mut violations) = block_in_place(|| check_history(&history, &reference));
        violations.merge(exit_violations);
        Ok(RunPart {
            run,
            banks: load.client.list_banks().collect(),
            jwks: reference.jwks,
            jobs,
            violations,
            ledger_totals: final_totals.map(|totals| totals.subtract(initial_totals)),
            stock_samples: measurement.stock_samples,
            usage: measurement.usage,
            faults: measurement.faults,
            generator: describe_generator(&history, measurement.generator_cpu_seconds),
        })
    }

    /// Reads the keys before the run, so that a key that changes during it fails the check.
    async fn fetch_reference(&self, client: &AgentClient) -> Result<Reference> {
        let banks = &self.banks;
        let timeout = self.start_time.map_or(KEY_SET_TIMEOUT, |time| {
            Duration::from_millis(time.get_ms_since(SystemTime::now().into())).min(KEY_SET_TIMEOUT)
        });
        let fetch_jwks = || client.fetch_json(banks[0].id, "/.well-known/jwks.json");
        let jwks = wait_for_group_keys(fetch_jwks, &list_groups(&self.manifest), timeout).await?;
        let decode_secret = |bank: &BankManifest| {
            let key = decode_webhook_secret(bank.webhook_secret.expose());
            anyhow::Ok((
                bank.id,
                key.with_context(|| format!("the webhook_secret of {} is malformed", bank.id))?,
            ))
        };
        Ok(Reference {
            policy: client
                .fetch_json(banks[0].id, "/v1/policies/default")
                .await?,
            member_banks: self.manifest.banks.iter().map(|bank| bank.id).collect(),
            jwks,
            webhook_keys: banks.iter().map(decode_secret).collect::<Result<_>>()?,
            is_ledger_time_bounded: true,
        })
    }
}

/// Replays the trace under the faults, and then ends the faults that are still active.
async fn measure_load(
    load: &Arc<Load>,
    usage: &UsageMonitor,
    injector: Option<&Injector>,
) -> Result<Measurement> {
    let mut measurement = Measurement::default();
    let measurement_end = CancellationToken::new();
    let replay_trace = async {
        let initial_cpu_seconds = read_own_cpu_seconds()?;
        let last_fault_offset = injector.map(Injector::get_last_offset).unwrap_or_default();
        let last_fault_end = sleep_until(load.clock.start + last_fault_offset + MIN_FAULT_DURATION);
        tokio::select! {
            _ = async { tokio::join!(load.replay_trace(), last_fault_end) } => {}
            () = load.sample_accounts() => {}
            () = sample_stock(load, &mut measurement.stock_samples) => {}
            () = sample_usage(load, usage) => {}
        }
        measurement.generator_cpu_seconds = read_own_cpu_seconds()? - initial_cpu_seconds;
        usage.sample_processes().await;
        measurement.usage = usage.get_usage();
        measurement_end.cancel();
        Ok(())
    };
    let inject_faults = async {
        match injector {
            Some(injector) => injector.run_schedule(load, usage, &measurement_end).await,
            None => Ok(Vec::new()),
        }
    };
    ((), measurement.faults) = tokio::try_join!(replay_trace, inject_faults)?;
    Ok(measurement)
}

async fn sample_stock(load: &Load, samples: &mut Vec<StockSample>) {
    let mut ticks = interval_at(load.clock.start, Duration::from_secs(1));
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        let second = (ticks.tick().await - load.clock.start).as_secs();
        let status = load.client.fetch_cluster_status().await;
        samples.extend(status.and_then(|status| StockSample::from_status(second, &status)));
    }
}

async fn sample_usage(load: &Load, usage: &UsageMonitor) {
    sleep_until(load.clock.start - BASELINE_LEAD).await;
    usage.sample_processes().await;
    let mut ticks = interval_at(load.clock.start + SAMPLE_INTERVAL, SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    loop {
        ticks.tick().await;
        eprintln!("{}", load.describe_progress());
        usage.sample_processes().await;
    }
}

/// Returns only if a process cannot be restarted, or at once without an injector.
async fn watch_exits(injector: Option<&Injector>, violations: &mut Violations) -> Result<()> {
    while let Some(injector) = injector {
        injector.check_exits(violations).await?;
        sleep(EXIT_CHECK_INTERVAL).await;
    }
    Ok(())
}

fn list_groups(manifest: &ClusterManifest) -> BTreeSet<GroupId> {
    (manifest.processes.iter())
        .filter_map(|process| match process.name {
            NodeId::Worker(worker) if !worker.is_spare() => Some(worker.group),
            _ => None,
        })
        .collect()
}

fn describe_run(
    manifest: &ClusterManifest,
    seed: u64,
    start_time: Timestamp,
    duration_seconds: f64,
) -> RunDescription {
    let shards =
        BTreeSet::from_iter(
            manifest
                .processes
                .iter()
                .filter_map(|process| match process.name {
                    NodeId::Ledger(replica) => Some(replica.shard),
                    _ => None,
                }),
        );
    RunDescription {
        seed,
        start_time,
        duration_seconds,
        bank_count: manifest.banks.len(),
        group_count: list_groups(manifest).len(),
        shard_count: shards.len(),
    }
}

fn describe_generator(history: &History, cpu_seconds: f64) -> GeneratorStatistics {
    let lags_us = history.jobs.iter().filter_map(|job| {
        let first_sent_us = job
            .exchanges
            .iter()
            .map(|exchange| exchange.sent_us)
            .min()?;
        Some(first_sent_us.saturating_sub(job.entry.get_arrival_us()))
    });
    GeneratorStatistics {
        cpu_seconds,
        dispatch_lag_ms: Percentiles::from_microseconds(lags_us),
        request_count: history.jobs.iter().map(|job| job.exchanges.len()).sum(),
        callback_count: history.callbacks.len(),
    }
}
