//! Measures one group's rate of checks that ask all banks, with the default policy. Run it on five cores.
//!
//! The workers are the production runtime, over TLS on loopback. One more thread is the ledger, without
//! replication, and sends each bank's inputs on that bank's own connections. Inputs are sealed before the
//! run, and every signature and verdict is checked after it.

#[allow(dead_code)]
#[path = "../../tests/support/ledger.rs"]
mod ledger;
mod members;

use std::{
    collections::{BTreeMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant, SystemTime},
};

use anyhow::{Context, Result, bail, ensure};
use bulwark_messages::ledger_api::{LeaderHint, LedgerRequest, LedgerResponse};
use bulwark_sealing::testing::{TestCheck, TestCluster};
use bulwark_transport::{Channel, Incoming, Network, Responder, testing::TestNetwork};
use bulwark_types::{
    ids::{BankId, GroupId, JobId, NodeId},
    job::Outcome,
    policy::{Policy, PolicyFile, PolicySet},
    time::Timestamp,
    wire,
};
use clap::Parser;
use futures::{FutureExt, StreamExt, stream};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use self::{
    ledger::{Batch, LEADER, Ledger},
    members::Member,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const GROUP: GroupId = GroupId(0);
/// The time from the start of the process to every job's deadline.
const TIMEOUT: Duration = Duration::from_secs(300);
/// The highest total balance at which the application is within the exposure limit.
const MAX_BALANCE_CENTS: u64 = 5_000_000;
const APPLICATION: [u64; 4] = [100_000, 1_000_000, 100, 0];

#[derive(Parser)]
struct Arguments {
    /// Checks to run. The first fifth, which uses up the pool, is not measured
    #[arg(long, default_value_t = 8000, value_parser = clap::value_parser!(u32).range(100..))]
    job_count: u32,
    /// Contributors of each check
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u16).range(5..=128))]
    bank_count: u16,
    /// Checks in one batch
    #[arg(long, default_value_t = 16, value_parser = clap::value_parser!(u8).range(1..=64))]
    row_count: u8,
    /// Checks per second, in batches with Poisson arrivals. By default the group is saturated
    #[arg(long)]
    rate: Option<f64>,
    /// Unfinished checks that saturate the group
    #[arg(long, default_value_t = 64, conflicts_with = "rate")]
    open_count: usize,
}

/// The replicas and the agents.
struct Shard {
    ledger: Ledger<Responder>,
    links: TestNetwork,
    networks: BTreeMap<NodeId, Network>,
    origin: Instant,
}

impl Shard {
    fn handle_call(&mut self, incoming: Incoming) -> Result<()> {
        let (NodeId::Worker(worker), responder) = (incoming.from, incoming.responder) else {
            bail!("{} is not a worker", incoming.from);
        };
        let leader = LedgerResponse::Leader(Some(LeaderHint {
            epoch: 0,
            term: 1,
            replica: 0,
        }));
        let response = match wire::decode(&incoming.payload)? {
            LedgerRequest::WitnessedGroup(_, request) => {
                let now = self.origin.elapsed();
                self.ledger.handle_request(now, worker, responder, request);
                return Ok(());
            }
            LedgerRequest::WatchLeader { known_term: 0, .. } => leader,
            LedgerRequest::WatchLeader { wait_ms, .. } => {
                let timer = tokio::time::sleep(Duration::from_millis(wait_ms.into()));
                tokio::spawn(timer.map(move |()| responder.respond(wire::encode(&leader))));
                return Ok(());
            }
            LedgerRequest::ExchangeRecords(offer) => {
                LedgerResponse::Record(self.links.records.answer_offer(offer))
            }
            LedgerRequest::ReportKeys(_) => LedgerResponse::KeysRecorded,
            // The input is on its way, since no vote has preceded its lease.
            LedgerRequest::FetchInput { .. } => return Ok(()),
            request => bail!("unexpected request {request:?}"),
        };
        responder.respond(wire::encode(&response));
        Ok(())
    }

    async fn send_outputs(&mut self) -> Result<()> {
        self.ledger.handle_time(self.origin.elapsed());
        let mut has_unsent_inputs = false;
        for (sender, worker, message) in std::mem::take(&mut self.ledger.member_messages) {
            // As a vote would, this lets the inputs leave before their lease.
            if std::mem::replace(&mut has_unsent_inputs, sender != LEADER) && sender == LEADER {
                tokio::time::sleep(Duration::from_millis(2)).await;
            }
            self.networks[&sender].send(
                NodeId::Worker(worker),
                Channel::Batch,
                wire::encode(&message),
            )?;
        }
        for (_, responder, response) in self.ledger.responses.drain(..) {
            responder.respond(wire::encode(&LedgerResponse::Group(response)));
        }
        Ok(())
    }
}

/// Returns a check whose total balance is exactly at the exposure limit, or one cent above it.
fn build_check(bank_count: u16, deadline: Timestamp, rng: &mut impl Rng) -> TestCheck {
    let mut balances = Vec::from_iter((1..bank_count).map(|_| rng.random_range(0..30_000)));
    balances.push(MAX_BALANCE_CENTS + rng.random_range(0..2) - balances.iter().sum::<u64>());
    TestCheck {
        job_id: JobId(rng.random()),
        submitter: BankId(rng.random_range(0..bank_count)),
        deadline,
        application: APPLICATION,
        positions: Vec::from_iter(
            (0..)
                .zip(balances)
                .map(|(bank, balance)| (BankId(bank), [balance, 0, 1])),
        ),
        is_consortium_wide: true,
    }
}

fn check_verdict(
    cluster: &TestCluster,
    ledger: &Ledger<Responder>,
    check: &TestCheck,
) -> Result<()> {
    let (result, _, header) = &ledger.results[&check.job_id];
    let group_key = ledger
        .log
        .state
        .get_group_key(GROUP)
        .context("the group has no key")?;
    ensure!(
        result.is_valid(header, &group_key),
        "the signature is wrong"
    );
    let Outcome::Succeeded {
        masked_verdict,
        mask_commitment,
    } = result.outcome
    else {
        bail!("the outcome is {:?}", result.outcome);
    };
    let secret = &cluster.secrets[&NodeId::Agent(check.submitter.into())];
    let key = secret.derive_batch_verdict_key(
        header,
        result.verdict_nonce.context("the result has no nonce")?,
    );
    let verdict = key.unmask_verdict(
        GROUP,
        result.attempt,
        masked_verdict,
        mask_commitment,
        Some(true),
    )?;
    let balance: u64 = check.positions.iter().map(|entry| entry.1[0]).sum();
    ensure!(
        verdict.dti_ok && verdict.exposure_ok == (balance <= MAX_BALANCE_CENTS),
        "{verdict:?} is wrong for a balance of {balance} cents"
    );
    Ok(())
}

/// The state of a run at one instant.
struct Sample {
    time: Duration,
    result_count: usize,
    cpu_times: Vec<Duration>,
}

/// Returns each job's arrival time, and the samples at both ends of the measured part.
async fn run_jobs(
    arguments: &Arguments,
    shard: &mut Shard,
    members: &[Member],
    mut submissions: VecDeque<(usize, Batch)>,
    rng: &mut impl Rng,
) -> Result<(Vec<Duration>, Vec<Sample>)> {
    let mut calls = stream::SelectAll::new();
    for &node in (shard.links.identities.keys()).filter(|node| !matches!(node, NodeId::Worker(_))) {
        let (network, inbox) = shard.links.start_node(node);
        shard.networks.insert(node, network);
        calls.push(
            stream::unfold(inbox, |mut inbox| async {
                Some((inbox.recv().await?, inbox))
            })
            .boxed(),
        );
    }
    let (job_count, mut next_arrival_time) = (arguments.job_count as usize, None);
    let (mut arrival_times, mut samples) = (Vec::new(), Vec::new());
    while shard.ledger.results.len() < job_count {
        let mut call = tokio::time::timeout(Duration::from_millis(1), calls.next())
            .await
            .ok();
        while let Some(Some(incoming)) = call {
            shard.handle_call(incoming)?;
            call = calls.next().now_or_never();
        }
        let (now, result_count) = (shard.origin.elapsed(), shard.ledger.results.len());
        ensure!(
            now < TIMEOUT,
            "only {result_count} of {job_count} jobs have a result"
        );
        if members.iter().all(|member| member.readiness.is_ready()) {
            next_arrival_time.get_or_insert(now);
        }
        while let Some(time) = next_arrival_time.as_mut().filter(|time| **time <= now)
            && (arguments.rate.is_some()
                || arrival_times.len() - result_count < arguments.open_count)
            && let Some((row_count, batch)) = submissions.pop_front()
        {
            let arrival_time = arguments.rate.map_or(now, |rate| {
                let seconds = -(1.0 - rng.random::<f64>()).ln() * row_count as f64 / rate;
                std::mem::replace(time, *time + Duration::from_secs_f64(seconds))
            });
            arrival_times.resize(arrival_times.len() + row_count, arrival_time);
            shard.ledger.queued_batches.push(batch);
        }
        if samples.len()
            < usize::from(result_count >= job_count / 5) + usize::from(submissions.is_empty())
        {
            let cpu_times = members
                .iter()
                .map(Member::read_cpu_time)
                .collect::<Result<_>>()?;
            samples.push(Sample {
                time: now,
                result_count,
                cpu_times,
            });
        }
        shard.send_outputs().await?;
    }
    Ok((arrival_times, samples))
}

fn main() -> Result<()> {
    // As in `bulwark node`.
    mimalloc::option_set(mimalloc::sys::mi_option_purge_delay, 30_000);
    let (arguments, rng) = (Arguments::parse(), &mut ChaCha8Rng::seed_from_u64(1));
    let (origin, wall_origin) = (Instant::now(), Timestamp::from(SystemTime::now()));
    let mut cluster = TestCluster::new(arguments.bank_count, 1, rng);
    cluster.exchange_seeds(GROUP, rng);
    let policy = Policy::new(PolicyFile::default())?;
    let deadline = wall_origin.add_ms(TIMEOUT.as_millis() as u64);
    let checks = Vec::from_iter(
        (0..arguments.job_count)
            .map(|index| build_check(arguments.bank_count, deadline.add_ms(index.into()), rng)),
    );
    let submissions = (checks.chunks(arguments.row_count.into()))
        .map(|checks| {
            let (lease, inputs) =
                cluster.seal_batch(GROUP, &policy, checks, Default::default(), 0, rng);
            (checks.len(), Batch { lease, inputs })
        })
        .collect();

    let mut shard = Shard {
        ledger: Ledger::new(wall_origin),
        links: TestNetwork::new(cluster.topology.clone()),
        networks: BTreeMap::new(),
        origin,
    };
    shard.ledger.splits_batches = false;
    let mut policies = PolicySet::default();
    policies.insert(policy)?;
    let policies = Arc::new(policies);
    let members = (cluster.secrets.iter())
        .filter(|(node, _)| matches!(node, NodeId::Worker(_)))
        .map(|(&node, secret)| Member::start(node, &shard.links, secret.clone(), policies.clone()))
        .collect::<Result<Vec<_>>>()?;
    let runtime = tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .build()?;
    let (arrival_times, samples) =
        runtime.block_on(run_jobs(&arguments, &mut shard, &members, submissions, rng))?;

    let mut latencies = Vec::new();
    for (check, arrival_time) in checks.iter().zip(arrival_times) {
        check_verdict(&cluster, &shard.ledger, check)
            .with_context(|| format!("job {}", check.job_id))?;
        latencies.push(shard.ledger.results[&check.job_id].1 - arrival_time);
    }
    let [first, last] = &samples[..] else {
        bail!("job_count is too small for a measurement");
    };
    let latencies = &mut latencies[first.result_count..];
    latencies.sort_unstable();
    let get_percentile =
        |percent: usize| latencies[latencies.len() * percent / 100].as_secs_f64() * 1e3;
    let result_count = (last.result_count - first.result_count) as f64;
    let cpu_ms = (last.cpu_times.iter().zip(&first.cpu_times))
        .map(|(&end, &start)| (end - start).as_secs_f64() * 1e3 / result_count);
    println!(
        "{:.0} jobs/s; per job: {:.2} CPU-ms, {:.2} at the busiest member, {:.3} leases; p50 {:.1} ms, p99 {:.1} ms",
        result_count / (last.time - first.time).as_secs_f64(),
        cpu_ms.clone().sum::<f64>(),
        cpu_ms.fold(0.0, f64::max),
        shard.ledger.count_leases() as f64 / checks.len() as f64,
        get_percentile(50),
        get_percentile(99),
    );
    Ok(())
}
