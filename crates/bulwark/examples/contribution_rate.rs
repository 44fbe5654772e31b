//! Measures how many consortium-wide checks one agent contributes to. See `docs/bank-integration.md`.
//!
//! The agent of `bank-00`, the replicas and the idle workers are real processes on four cores. This
//! process plays the 59 other banks' agents on the remaining cores.

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster};
use bulwark_messages::{
    agent_api::{AgentRequest, ContributionReply, ContributionRequest, ContributionResponse},
    document::Application,
};
use bulwark_node::{ConfigFile, NodeContext};
use bulwark_transport::Channel;
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId},
    job::JobHeader,
    policy::{Policy, PolicyFile},
    time::Timestamp,
    wire,
};
use clap::Parser;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

const BANK_COUNT: u16 = 60;
/// Each submitter operates a member of one group at most.
const GROUP_COUNT: u16 = 3;
const SETTLING_TIME: Duration = Duration::from_secs(2);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// The `bulwark` binary.
    binary: PathBuf,
    /// Borrowers in the book. Half of the requests are about others.
    #[arg(long, default_value_t = 10_000_000)]
    row_count: u64,
    /// Replaces the CSV book: a TOML file with the keys of `[agent.positions]`. The borrower IDs
    /// are `b-0`, `b-1` and so on.
    #[arg(long)]
    positions: Option<PathBuf>,
    /// Requests per second, one run for each, before and after a crash.
    #[arg(long, value_delimiter = ',', default_value = "10000")]
    rates: Vec<u32>,
    /// The length of each run.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The cores of the cluster. This process takes the others.
    #[arg(long, default_value_t = 4)]
    core_count: usize,
}

struct Submitters {
    contexts: Vec<(BankId, NodeContext)>,
    policy: Policy,
    row_count: u64,
}

impl Submitters {
    /// Asks `bank-00` about a random borrower, as a random other bank.
    async fn request_contribution(&self) -> Result<()> {
        let (bank, context) = &self.contexts[rand::random_range(..self.contexts.len())];
        let topology = context.topology.borrow().clone();
        let is_independent = |group: &GroupId| {
            (topology.groups[group].members.iter()).all(|member| member.operator != *bank)
        };
        let groups = topology.groups.keys().copied();
        let mut header = JobHeader {
            document_revision: bulwark_types::job::DOCUMENT_REVISION,
            reference: None,
            job_id: JobId(rand::random()),
            submitter: *bank,
            request_digest: Default::default(),
            policy_digest: self.policy.digest,
            deadline: Timestamp::from(SystemTime::now()).add_ms(3000),
            contributors: (0..BANK_COUNT).map(BankId).collect(),
            candidates: groups.filter(is_independent).take(2).collect(),
            subject: None,
        };
        let borrower_id = format!("b-{}", rand::random_range(0..2 * self.row_count));
        let key = context.root_secret.borrow().derive_request_key(&header);
        let application = Application {
            monthly_income_cents: 650_000,
            requested_amount_cents: 2_500_000,
            monthly_payment_cents: 48_000,
            variable_rate_amount_cents: 0,
        };
        let policy = self.policy.get_id();
        let mut subject = key.build_subject(policy, &borrower_id, &application, &header.candidates);
        subject.consortium_wide = true;
        header.subject = Some(subject);
        let payload = wire::encode(&AgentRequest::Contribute(ContributionRequest {
            header,
            borrower_id,
            borrower_salt: key.derive_borrower_salt(),
        }));
        let call = (context.network).call(get_agent(), Channel::Agent, payload, TIMEOUT);
        match wire::decode::<ContributionReply>(&call.await?)?.response {
            ContributionResponse::Sealed(_) => Ok(()),
            response => bail!("{response:?}"),
        }
    }
}

fn get_agent() -> NodeId {
    NodeId::Agent(BankId(0).into())
}

fn write_book(path: &Path, row_count: u64) -> Result<()> {
    let mut file = BufWriter::new(File::create(path)?);
    writeln!(
        file,
        "borrower_id,balance_cents,variable_rate_balance_cents,monthly_payment_cents"
    )?;
    for index in 0..row_count {
        writeln!(file, "b-{index},18000000,2400000,120000")?;
    }
    let totals = [18_000_000, 2_400_000, 120_000].map(|cents| (cents * row_count).to_string());
    writeln!(file, "Total,{}", totals.join(","))?;
    Ok(file.into_inner()?.sync_all()?)
}

/// Returns the user and system time of process `pid`, which `/proc` counts in units of 10 ms.
fn read_cpu_time(pid: u32) -> Result<Duration> {
    let text = fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let tick_counts = text.split(' ').skip(13).take(2).map(str::parse::<u32>);
    Ok(Duration::from_millis(10) * tick_counts.sum::<Result<u32, _>>()?)
}

/// Sends `rate` requests per second open loop, and describes the answers.
async fn measure_rate(
    submitters: Arc<Submitters>,
    pid: u32,
    rate: u32,
    seconds: u32,
) -> Result<String> {
    let (start, start_cpu_time) = (Instant::now(), read_cpu_time(pid)?);
    let (mut requests, request_count) = (JoinSet::new(), rate * seconds);
    for index in 0..request_count {
        let time = start + Duration::from_secs(1) * index / rate;
        if time > Instant::now() {
            sleep_until(time).await;
        }
        let submitters = submitters.clone();
        requests.spawn(async move {
            submitters
                .request_contribution()
                .await
                .map(|()| time.elapsed())
        });
    }
    let (results, elapsed) = (requests.join_all().await, start.elapsed());
    let cpu_time = (read_cpu_time(pid)? - start_cpu_time) / request_count;
    let mut latencies = Vec::from_iter(results.iter().flatten());
    latencies.sort_unstable();
    let get_percentile = |percent: usize| latencies.get(latencies.len() * percent / 100);
    Ok(format!(
        "{} of {request_count} sealed, {:.0}/s, {cpu_time:.0?} of CPU each, p50 {:.1?}, p99 {:.1?}{}",
        latencies.len(),
        latencies.len() as f64 / elapsed.as_secs_f64(),
        get_percentile(50).context("no request succeeded")?,
        get_percentile(99).context("no request succeeded")?,
        (results.iter().find_map(|result| result.as_ref().err()))
            .map_or(String::new(), |error| format!("; first error: {error}")),
    ))
}

async fn run_benchmark(arguments: Arguments) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let positions_directory = directory.path().join("positions");
    fs::create_dir(&positions_directory)?;
    if arguments.positions.is_none() {
        write_book(
            &positions_directory.join("bank-00.csv"),
            arguments.row_count,
        )?;
    }
    let options = ClusterOptions {
        settings: toml::from_str(r#"borrower_id_schemes.id.templates = ["b-#{1,18}"]"#)?,
        bank_count: BANK_COUNT,
        group_count: GROUP_COUNT,
        positions_directory: arguments.positions.is_none().then_some(positions_directory),
        ..ClusterOptions::default()
    };
    let cluster = LocalCluster::create(&directory.path().join("cluster"), &options)?;
    if let Some(path) = &arguments.positions {
        let agent_directory = cluster.get_process_directory(get_agent());
        let mut config = agent_directory.read_config()?;
        let agent_config = config.agent.as_mut().context("no agent table")?;
        agent_config.positions = toml::from_str(&fs::read_to_string(path)?)?;
        agent_directory.write_config(&config)?;
    }
    cluster
        .start(Launcher::new(arguments.binary), TIMEOUT)
        .await?;
    let mut contexts = Vec::new();
    for bank in (1..BANK_COUNT).map(BankId) {
        let node = NodeId::Agent(bank.into());
        cluster.kill_process(node)?;
        let file = ConfigFile::load(&cluster.get_process(node)?.config_file)?;
        contexts.push((bank, NodeContext::open(file)?));
    }
    // The handshakes among these agents would delay the first requests in this process.
    for (_, context) in &contexts {
        context.network.open_channel(Channel::Agent).await;
    }
    sleep(SETTLING_TIME).await;
    let submitters = Arc::new(Submitters {
        contexts,
        policy: Policy::new(PolicyFile::default())?,
        row_count: arguments.row_count,
    });
    for is_after_crash in [false, true] {
        if is_after_crash {
            let start = Instant::now();
            cluster.restart_process(get_agent())?;
            cluster
                .wait_until_process_ready(get_agent(), TIMEOUT)
                .await?;
            println!("ready {:.1?} after SIGKILL", start.elapsed());
        }
        let pid = cluster
            .get_pid(get_agent())
            .context("the agent has ended")?;
        for &rate in &arguments.rates {
            let run = measure_rate(submitters.clone(), pid, rate, arguments.seconds);
            println!("offered {rate}/s: {}", tokio::spawn(run).await??);
        }
    }
    cluster.stop().await;
    let data_directory = cluster.get_process(get_agent())?.data_directory;
    let request_count = 2 * arguments.seconds * arguments.rates.iter().sum::<u32>();
    for name in ["journal", "journal/index"] {
        let entries = walkdir::WalkDir::new(data_directory.join(name)).into_iter();
        let byte_count: u64 = (entries.flatten().flat_map(|entry| entry.metadata()))
            .map(|metadata| metadata.len())
            .sum();
        println!(
            "{name}: {} bytes per request",
            byte_count / u64::from(request_count)
        );
    }
    Ok(())
}

fn pin_thread(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let core_count = arguments.core_count;
    let allowed_cores = sched_getaffinity(None)?;
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| allowed_cores.is_set(core)));
    ensure!(
        cores.len() > core_count,
        "needs more than {core_count} cores"
    );
    // The runtime's threads inherit the first affinity, and the cluster's processes the second.
    pin_thread(&cores[core_count..])?;
    let runtime = tokio::runtime::Runtime::new()?;
    pin_thread(&cores[..core_count])?;
    runtime.block_on(run_benchmark(arguments))
}
