//! Measures what one agent spends on its positions in batches of consortium-wide checks, with the default query
//! budget. See `docs/banks/bank-integration.md`.
//!
//! The agents, four replicas and the workers that get the inputs are real processes. This process plays the
//! fifth replica, and encrypts the other banks' rows. It sends `bank-00` a batch at each tick, and any full batch at once.

mod support;

use std::{
    fs::{self, File},
    io::{BufWriter, Write},
    path::{Path, PathBuf},
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result, bail};
use bulwark_deploy::{ClusterOptions, Launcher, LocalCluster};
use bulwark_messages::batch_api::{CollectionRequest, CollectionResponse, PositionRequest};
use bulwark_node::{ConfigFile, NodeContext};
use bulwark_sealing::BorrowerCipher;
use bulwark_transport::Channel;
use bulwark_types::{
    TIMEOUT_RANGE_MS,
    batch::{BatchHeader, BatchId, BatchPolicy, BatchRow, MAX_ROW_COUNT},
    config::ROOT_SECRET_FILE,
    ids::{BankId, GroupId, JobId, NodeId, ReplicaId, ShardId},
    job::{DOCUMENT_REVISION, JobHeader},
    keys::RootSecret,
    policy::{Policy, PolicyFile},
    subject::JobSubject,
    time::Timestamp,
    wire,
};
use clap::Parser;
use rand::seq::IndexedMutRandom;
use tokio::{
    task::JoinSet,
    time::{Instant, sleep, sleep_until},
};

use self::support::{Usage, run_on_cores};

const BANK_COUNT: u16 = 60;
const REPLICA: ReplicaId = ReplicaId {
    shard: ShardId(0),
    replica: 4,
};
const TICKS_PER_SECOND: u32 = 125;
/// The leader's limit for an agent that responds.
const MAX_OPEN_CALL_COUNT: usize = 1024;
/// For the election after the replica's end, and the workers' first triples.
const SETTLING_TIME: Duration = Duration::from_secs(5);
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Parser)]
struct Arguments {
    /// The `bulwark` binary.
    binary: PathBuf,
    /// Borrowers in the book. Half of the checks are about others.
    #[arg(long, default_value_t = 10_000_000)]
    row_count: u64,
    /// Replaces the CSV book: a TOML file with the keys of `[agent.positions]`. The borrower IDs
    /// are `b-0`, `b-1` and so on.
    #[arg(long)]
    positions: Option<PathBuf>,
    /// Checks per second, one run for each. The defaults give batches of 1, 4, 24 and 64 rows.
    #[arg(long, value_delimiter = ',', default_value = "125,500,3000,100000")]
    rates: Vec<u32>,
    /// The length of each run. Its requests are built before it, and expire after a minute.
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=20))]
    seconds: u32,
    /// The cores of the cluster. This process takes the others, or shares the last one.
    #[arg(long, default_value_t = 4)]
    core_count: usize,
}

struct Leader {
    context: NodeContext,
    submitters: Vec<(BankId, RootSecret, BorrowerCipher)>,
    policy: Policy,
    borrower_count: u64,
}

impl Leader {
    /// Returns `row_count` checks of random borrowers by random other banks.
    fn build_request(&mut self, row_count: u32) -> CollectionRequest {
        let (time, rng) = (Timestamp::from(SystemTime::now()), &mut rand::rng());
        let lenders = Vec::from_iter((0..BANK_COUNT).map(BankId));
        let build_row = |_| {
            let (bank, secret, cipher) = self.submitters.choose_mut(rng).expect("there are banks");
            let mut header = JobHeader {
                document_revision: DOCUMENT_REVISION,
                reference: None,
                job_id: JobId(rand::random()),
                submitter: *bank,
                request_digest: Default::default(),
                policy_digest: self.policy.digest,
                deadline: time.add_ms((*TIMEOUT_RANGE_MS.end()).into()),
                // No key is wrapped for the other lenders.
                contributors: vec![BankId(0)],
                candidates: Vec::new(),
                subject: None,
            };
            let borrower_id = format!("b-{}", rand::random_range(0..self.borrower_count));
            let salt = secret.derive_request_key(&header).derive_borrower_salt();
            let row = BatchRow {
                job_id: header.job_id,
                submitter: header.submitter,
                request_digest: header.request_digest,
                deadline: header.deadline,
                borrower_commitment: salt.commit_to_borrower(&borrower_id),
                policy_index: 0,
                named_contributors: None,
                attempt: 0,
            };
            header.subject = Some(Box::new(JobSubject {
                policy: self.policy.get_id(),
                borrower_commitment: row.borrower_commitment,
                application_commitment: Default::default(),
                consortium_wide: true,
                missing_contributors: Vec::new(),
                options_commitment: None,
            }));
            let (borrower, keys) = cipher.encrypt_borrowers(
                &self.context.topology.borrow(),
                &header,
                &[borrower_id],
                None,
                rng,
            );
            (row, borrower, keys[0])
        };
        let (rows, borrowers, keys) = (0..row_count).map(build_row).collect();
        let header = BatchHeader {
            id: BatchId {
                shard: REPLICA.shard,
                recovery_id: 0,
                term: 1,
                sequence: rand::random(),
            },
            group: GroupId(0),
            lenders,
            policies: vec![BatchPolicy {
                id: self.policy.get_id(),
                digest: self.policy.digest,
                block_count: self.policy.count_blocks(),
            }],
            rows,
        };
        let request = PositionRequest {
            header,
            member_mask: 0b111,
            ledger_time: time,
            history_complete_since: Timestamp(0),
            retention_ms: None,
            may_wait: false,
            borrowers,
        };
        CollectionRequest::SealPositions(request.into(), keys)
    }

    /// Offers `rate` checks per second, and describes the votes. A latency counts from its batch's scheduled time.
    async fn measure_rate(&mut self, pid: u32, rate: u32, seconds: u32) -> Result<String> {
        let row_count = rate.div_ceil(TICKS_PER_SECOND).min(MAX_ROW_COUNT as u32);
        let batch_count = rate * seconds / row_count;
        // The encryption would otherwise compete with the agent for its cores.
        let payloads =
            Vec::from_iter((0..batch_count).map(|_| wire::encode(&self.build_request(row_count))));
        let (start, start_usage) = (Instant::now(), Usage::read(pid)?);
        let (mut calls, mut latencies) = (JoinSet::new(), Vec::new());
        for (index, payload) in (0..).zip(payloads) {
            let time = start + Duration::from_secs(seconds.into()) * index / batch_count;
            if time > Instant::now() {
                sleep_until(time).await;
            }
            let call = (self.context.network).call(get_agent(), Channel::Batch, payload, TIMEOUT);
            calls.spawn(async move {
                match wire::decode(&call.await?)? {
                    CollectionResponse::Vote(vote) if vote.failures.is_empty() => {
                        Ok(time.elapsed())
                    }
                    response => bail!("{response:?}"),
                }
            });
            if calls.len() == MAX_OPEN_CALL_COUNT {
                latencies.extend(calls.join_next().await.transpose()?);
            }
        }
        latencies.extend(calls.join_all().await);
        let (elapsed, usage) = (
            start.elapsed(),
            start_usage.describe_increase(pid, batch_count)?,
        );
        let mut latencies = latencies.into_iter().collect::<Result<Vec<_>>>()?;
        latencies.sort_unstable();
        let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
        let rate = f64::from(batch_count * row_count) / elapsed.as_secs_f64();
        Ok(format!(
            "{rate:.0}/s, p50 {p50:.1?}, p99 {p99:.1?}; for each batch of {row_count}: {usage}"
        ))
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
        group_count: 1,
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
    let load_config = |node| ConfigFile::load(&cluster.get_process(node)?.config_file);
    cluster.kill_process(NodeId::Ledger(REPLICA))?;
    let context = NodeContext::open(load_config(NodeId::Ledger(REPLICA))?)?;
    let pid = (cluster.get_pid(get_agent())).context("the agent has ended")?;
    sleep(SETTLING_TIME).await;
    let usage = Usage::read(pid)?;
    sleep(Duration::from_secs(arguments.seconds.into())).await;
    println!(
        "idle, in each second: {}",
        usage.describe_increase(pid, arguments.seconds)?
    );
    let mut submitters = Vec::new();
    for bank in (1..BANK_COUNT).map(BankId) {
        let identity_directory = load_config(NodeId::Agent(bank.into()))?
            .config
            .identity_directory;
        let secret: RootSecret =
            fs::read_to_string(identity_directory.join(ROOT_SECRET_FILE))?.parse()?;
        submitters.push((bank, secret.clone(), BorrowerCipher::new(bank, &secret)));
    }
    let mut leader = Leader {
        context,
        submitters,
        policy: Policy::new(PolicyFile::default())?,
        borrower_count: 2 * arguments.row_count,
    };
    let rates = arguments.rates.clone();
    let runs = tokio::spawn(async move {
        for rate in rates {
            println!(
                "offered {rate}/s: {}",
                leader.measure_rate(pid, rate, arguments.seconds).await?
            );
        }
        anyhow::Ok(())
    });
    runs.await??;
    let start = Instant::now();
    cluster.restart_process(get_agent())?;
    (cluster.wait_until_process_ready(get_agent(), TIMEOUT)).await?;
    println!("ready {:.1?} after SIGKILL", start.elapsed());
    cluster.stop().await;
    let data_directory = cluster.get_process(get_agent())?.data_directory;
    let check_count = arguments.seconds * arguments.rates.iter().sum::<u32>();
    for name in ["journal", "journal/index"] {
        let entries = walkdir::WalkDir::new(data_directory.join(name)).into_iter();
        let byte_count: u64 = (entries.flatten().flat_map(|entry| entry.metadata()))
            .map(|metadata| metadata.len())
            .sum();
        println!(
            "{name}: {} bytes per check",
            byte_count / u64::from(check_count)
        );
    }
    Ok(())
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    run_on_cores(arguments.core_count, run_benchmark(arguments))
}
