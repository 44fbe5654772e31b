//! Measures how many consortium-wide checks of 60 banks one agent can submit. See `docs/banks/bank-integration.md`.
//!
//! The agent and the workers that get its inputs are real processes. This process is the loan desk, the webhook and
//! the shard's leader. The agent does all of its work for each check: the request, the borrower's envelope, the
//! application, its own position, the verdict's mask and the callback.

mod leader;
#[path = "../support/mod.rs"]
mod support;

use std::{collections::HashMap, path::PathBuf, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bulwark_deploy::{BankManifest, ClusterOptions, Launcher, LocalCluster, build_http_client};
use bulwark_messages::document::ClusterStatus;
use bulwark_types::ids::{BankId, JobId, NodeId, ShardId};
use clap::Parser;
use parking_lot::Mutex;
use serde::Deserialize;
use tokio::{
    net::TcpListener,
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use self::{
    leader::{Leader, get_agent},
    support::{Usage, run_on_cores},
};

const BANK_COUNT: u16 = 60;
/// Beyond this, a check waits at the desk, which counts as latency.
const MAX_OPEN_REQUEST_COUNT: usize = 1024;
/// For the agent to find its new leader.
const SETTLING_TIME: Duration = Duration::from_secs(3);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// The `bulwark` binary.
    binary: PathBuf,
    /// Checks per second, one run for each.
    #[arg(long, value_delimiter = ',', default_value = "125,1500,6000,12000")]
    rates: Vec<u32>,
    /// The length of each run.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The cores of the cluster. This process takes the others, or shares the last one.
    #[arg(long, default_value_t = 4)]
    core_count: usize,
}

#[derive(Deserialize)]
struct Document {
    job_id: JobId,
    verdict: Option<Verdict>,
}

#[derive(Deserialize)]
struct Verdict {
    approved: bool,
}

/// When each job's first approval arrived.
type CallbackTimes = Arc<Mutex<HashMap<JobId, Instant>>>;

async fn serve_webhook(listener: TcpListener, times: CallbackTimes) -> std::io::Result<()> {
    let record_callback = async move |axum::Json(document): axum::Json<Document>| {
        if document.verdict.is_some_and(|verdict| verdict.approved) {
            (times.lock().entry(document.job_id)).or_insert_with(Instant::now);
        }
    };
    axum::serve(listener, axum::Router::new().fallback(record_callback)).await
}

struct Desk {
    client: reqwest::Client,
    bank: BankManifest,
    callback_times: CallbackTimes,
}

impl Desk {
    fn submit_check(&self) -> impl Future<Output = Result<JobId>> + use<> {
        let key = rand::random::<u64>();
        let body = format!(
            r#"{{"borrower_id": "b-{key}", "reference": "loan-{key}", "application":
            {{"monthly_income_cents": 650000, "requested_amount_cents": 2500000, "monthly_payment_cents": 48000}}}}"#
        );
        let request = (self.client.post(format!("{}/v1/checks", self.bank.url)))
            .bearer_auth(self.bank.api_token.expose())
            .header("Idempotency-Key", key)
            .body(body);
        async {
            let response = request.send().await?;
            ensure!(response.status() == 202, "{}", response.text().await?);
            Ok(response.json::<Document>().await?.job_id)
        }
    }

    /// Offers `rate` checks per second. A latency counts from the check's scheduled time to its callback.
    async fn measure_rate(&self, pid: u32, rate: u32, seconds: u32) -> Result<String> {
        let (start, start_usage, check_count) = (Instant::now(), Usage::read(pid)?, rate * seconds);
        let (mut requests, mut jobs) = (JoinSet::new(), Vec::new());
        for index in 0..check_count {
            let time = start + Duration::from_secs(seconds.into()) * index / check_count;
            if time > Instant::now() {
                sleep_until(time).await;
            }
            let request = self.submit_check();
            requests.spawn(async move { anyhow::Ok((request.await?, time)) });
            if requests.len() == MAX_OPEN_REQUEST_COUNT {
                jobs.extend(requests.join_next().await.transpose()?);
            }
        }
        jobs.extend(requests.join_all().await);
        let jobs = jobs.into_iter().collect::<Result<Vec<_>>>()?;
        while self.callback_times.lock().len() < jobs.len() {
            ensure!(start.elapsed() < 2 * TIMEOUT, "approvals are missing");
            sleep(Duration::from_millis(5)).await;
        }
        let rate = f64::from(check_count) / start.elapsed().as_secs_f64();
        let usage = start_usage.describe_increase(pid, check_count)?;
        let times = std::mem::take(&mut *self.callback_times.lock());
        let mut latencies = Vec::from_iter(jobs.iter().map(|(id, time)| times[id] - *time));
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        Ok(format!(
            "{rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}; for each check: {usage}"
        ))
    }
}

async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let (directory, callback_times) = (tempfile::tempdir()?, CallbackTimes::default());
    let listener = TcpListener::bind("127.0.0.1:0").await?;
    let options = ClusterOptions {
        bank_count: BANK_COUNT,
        group_count: 1,
        callback_urls: [(BankId(0), format!("http://{}/", listener.local_addr()?))].into(),
        ..ClusterOptions::default()
    };
    tokio::spawn(serve_webhook(listener, callback_times.clone()));
    let cluster = LocalCluster::create(&directory.path().join("cluster"), &options)?;
    (cluster.start(Launcher::new(arguments.binary), TIMEOUT)).await?;
    let desk = Desk {
        client: build_http_client().build()?,
        bank: cluster.get_manifest().banks.remove(0),
        callback_times,
    };
    let request = desk.client.get(format!("{}/v1/cluster", desk.bank.url));
    let response = request.bearer_auth(desk.bank.api_token.expose()).send();
    let mut status: ClusterStatus = response.await?.json().await?;
    let shard_directory = (status.shards.remove(&ShardId(0)).flatten()).context("no leader")?;
    for node in cluster.list_running_processes() {
        if node != get_agent() && !matches!(node, NodeId::Worker(_)) {
            cluster.kill_process(node)?;
        }
    }
    let pid = (cluster.get_pid(get_agent())).context("the agent has ended")?;
    let leader = Leader::start(&cluster, shard_directory)?;
    let runs = tokio::spawn(async move {
        sleep(SETTLING_TIME).await;
        println!("the agent has the process ID {pid}");
        for rate in arguments.rates {
            let result = desk.measure_rate(pid, rate, arguments.seconds).await?;
            println!("offered {rate}/s: {result}");
        }
        anyhow::Ok(())
    });
    tokio::select! {
        result = runs => result?,
        result = leader => result?,
    }
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    run_on_cores(arguments.core_count, run_benchmark(arguments))
}
