//! Banks that speak the ledger's protocol and do no other work.

use std::{
    collections::HashMap,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use anyhow::{Result, bail, ensure};
use bulwark_deploy::LocalCluster;
use bulwark_ledger::testing::{build_callback_poll, build_job_id};
use bulwark_messages::heartbeat::Heartbeat;
use bulwark_messages::ledger_api::{
    BankRequest, BankResponse, CallbackId, FeeQuery, JobRecord, JobState, LedgerRequest,
    LedgerResponse, MAX_BATCH_COUNT, REPORT_INTERVAL_MS,
};
use bulwark_transport::{Inbox, LedgerClient};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{BankId, GroupId, JobId, NodeId},
    time::Timestamp,
    wire,
};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, sleep, sleep_until},
};

use crate::{
    banks::{answer_collection, build_submission},
    groups::{GROUP_COUNT, start_group},
    nodes::{REQUEST_TIMEOUT, WAIT_MS, connect_node, spawn_checked},
};

pub const BANK_COUNT: u16 = 60;
/// Has no callback poller, so its outbox accumulates.
const BACKLOG_BANK: BankId = BankId(BANK_COUNT - 1);
const TIMEOUT_MS: u32 = 3000;
pub const DAY_MS: u64 = 86_400_000;
/// Shorter than the agent's, so that each phase includes its acknowledgements.
const ACKNOWLEDGEMENT_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub struct Phase {
    pub job_count: u64,
    pub rate: Option<f64>,
    pub concurrency: usize,
    pub uses_long_poll: bool,
}

pub struct Load {
    banks: Vec<LedgerClient>,
    callbacks: Mutex<HashMap<JobId, oneshot::Sender<JobRecord>>>,
    job_count: AtomicU64,
    backlog_count: AtomicU64,
    refusal_count: AtomicU64,
}

async fn send_votes(mut inbox: Inbox) -> Result<()> {
    while let Some(incoming) = inbox.recv().await {
        let response = answer_collection(wire::decode(&incoming.payload)?);
        incoming.responder.respond(wire::encode(&response));
    }
    Ok(())
}

/// Runs `operation` for each index below `count` on `concurrency` tasks, and returns its latencies.
/// With a `rate`, a latency starts at the operation's scheduled time.
async fn run_concurrently<F: Future<Output = Result<()>> + Send>(
    count: u64,
    concurrency: usize,
    rate: Option<f64>,
    operation: impl Fn(u64) -> F + Clone + Send + 'static,
) -> Result<Vec<Duration>> {
    let (start, next_index) = (Instant::now(), Arc::new(AtomicU64::new(0)));
    let tasks = (0..concurrency).map(|_| {
        let (next_index, operation) = (next_index.clone(), operation.clone());
        tokio::spawn(async move {
            let mut latencies = Vec::new();
            loop {
                let index = next_index.fetch_add(1, Relaxed);
                if index >= count {
                    return anyhow::Ok(latencies);
                }
                let mut scheduled = Instant::now();
                if let Some(rate) = rate {
                    scheduled = start + Duration::from_secs_f64(index as f64 / rate);
                    sleep_until(scheduled).await;
                }
                operation(index).await?;
                latencies.push(scheduled.elapsed());
            }
        })
    });
    let results = try_join_all(tasks).await?;
    Ok(results.into_iter().collect::<Result<Vec<_>>>()?.concat())
}

pub fn select_bank(number: u64) -> BankId {
    BankId((number % u64::from(BACKLOG_BANK.0)) as u16)
}

fn check_completion(record: &JobRecord) -> Result<()> {
    ensure!(
        matches!(record.state, JobState::Completed { .. }),
        "unexpected {record:?}"
    );
    Ok(())
}

impl Load {
    pub async fn start(cluster: &LocalCluster, retained_count: u64) -> Result<Arc<Self>> {
        for group in (0..GROUP_COUNT).map(GroupId) {
            start_group(cluster, group).await?;
        }
        let banks = (0..BANK_COUNT).map(|bank| {
            let (client, inbox) = connect_node(cluster, NodeId::Agent(BankId(bank).into()))?;
            spawn_checked(send_votes(inbox));
            Ok(client)
        });
        let load = Arc::new(Self {
            banks: banks.collect::<Result<_>>()?,
            callbacks: Mutex::default(),
            job_count: AtomicU64::new(retained_count),
            backlog_count: AtomicU64::new(0),
            refusal_count: AtomicU64::new(0),
        });
        (0..BACKLOG_BANK.0)
            .for_each(|bank| spawn_checked(load.clone().deliver_callbacks(BankId(bank))));
        (0..BANK_COUNT).for_each(|bank| spawn_checked(load.clone().send_heartbeats(BankId(bank))));
        sleep(Duration::from_millis(2 * REPORT_INTERVAL_MS)).await;
        Ok(load)
    }

    /// Returns the Raft term, which each election raises.
    pub fn get_term(&self) -> u64 {
        let leader = *self.banks[0].watch_leader().borrow();
        leader.map_or(0, |leader| leader.term / REPLICA_COUNT as u64)
    }

    pub fn get_leader_index(&self) -> usize {
        let leader = *self.banks[0].watch_leader().borrow();
        leader.map_or(0, |leader| leader.replica.into())
    }

    pub fn count_jobs(&self) -> u64 {
        self.job_count.load(Relaxed)
    }

    async fn call_as_bank(&self, bank: BankId, request: BankRequest) -> Result<BankResponse> {
        let reply = self.banks[usize::from(bank.0)].request(
            LedgerRequest::Bank(Default::default(), request),
            REQUEST_TIMEOUT,
        );
        match reply.await?.response {
            LedgerResponse::Bank(response) => Ok(response),
            response => bail!("unexpected {response:?}"),
        }
    }

    /// Without heartbeats, the leader takes a bank to be down.
    async fn send_heartbeats(self: Arc<Self>, bank: BankId) -> Result<()> {
        loop {
            (self.call_as_bank(bank, BankRequest::Heartbeat(Heartbeat::default()))).await?;
        }
    }

    async fn poll_callbacks(
        &self,
        bank: BankId,
        after_sequence: u64,
        wait_ms: u32,
    ) -> Result<Vec<(CallbackId, JobRecord)>> {
        let request = build_callback_poll(after_sequence + 1, MAX_BATCH_COUNT as u32, wait_ms);
        match self.call_as_bank(bank, request).await? {
            BankResponse::Callbacks(page) => Ok(page.callbacks),
            response => bail!("unexpected {response:?}"),
        }
    }

    async fn deliver_callbacks(self: Arc<Self>, bank: BankId) -> Result<()> {
        let (sender, mut delivered) = mpsc::channel(MAX_BATCH_COUNT);
        let load = self.clone();
        spawn_checked(async move {
            let mut sequences = Vec::new();
            while delivered.recv_many(&mut sequences, MAX_BATCH_COUNT).await > 0 {
                let request = BankRequest::AcknowledgeCallbacks(std::mem::take(&mut sequences));
                load.call_as_bank(bank, request).await?;
                sleep(ACKNOWLEDGEMENT_INTERVAL).await;
            }
            Ok(())
        });
        let mut after_sequence = 0;
        loop {
            for (id, record) in self.poll_callbacks(bank, after_sequence, WAIT_MS).await? {
                after_sequence = id.sequence;
                let waiter = self.callbacks.lock().remove(&record.header.job_id);
                ensure!(
                    waiter.is_some_and(|waiter| waiter.send(record).is_ok()),
                    "unexpected callback"
                );
                sender.send(id).await?;
            }
        }
    }

    /// Repeats a refused submission, so that every job runs.
    async fn submit_job(&self, number: u64, bank: BankId) -> Result<()> {
        loop {
            let now = Timestamp::from(SystemTime::now());
            let submission = build_submission(number, bank, BANK_COUNT, now, TIMEOUT_MS);
            match self
                .call_as_bank(bank, BankRequest::SubmitCheck(submission))
                .await?
            {
                BankResponse::Job(_) => return Ok(()),
                BankResponse::Overloaded { retry_after_ms } => {
                    self.refusal_count.fetch_add(1, Relaxed);
                    sleep(Duration::from_millis(retry_after_ms.into())).await;
                }
                response => bail!("unexpected {response:?}"),
            }
        }
    }

    async fn read_job(&self, number: u64, bank: BankId, wait_ms: u32) -> Result<BankResponse> {
        let job_id = build_job_id(number);
        self.call_as_bank(bank, BankRequest::GetJob { job_id, wait_ms })
            .await
    }

    async fn read_completed_job(&self, number: u64, bank: BankId) -> Result<()> {
        match self.read_job(number, bank, 60_000).await? {
            BankResponse::Job(record) => check_completion(&record),
            response => bail!("unexpected {response:?}"),
        }
    }

    async fn run_job(self: Arc<Self>, number: u64, phase: Phase) -> Result<()> {
        let (waiter, callback) = oneshot::channel();
        self.callbacks.lock().insert(build_job_id(number), waiter);
        self.submit_job(number, select_bank(number)).await?;
        if phase.uses_long_poll {
            self.read_completed_job(number, select_bank(number)).await?;
        }
        check_completion(&callback.await?)
    }

    pub async fn run_jobs(self: &Arc<Self>, phase: Phase) -> Result<Vec<Duration>> {
        let (load, first) = (
            self.clone(),
            self.job_count.fetch_add(phase.job_count, Relaxed),
        );
        let run_job = move |index| load.clone().run_job(first + index, phase);
        run_concurrently(phase.job_count, phase.concurrency, phase.rate, run_job).await
    }

    /// Reads jobs that are uniformly distributed over the history, or jobs that do not exist.
    pub async fn read_jobs(
        self: &Arc<Self>,
        read_count: u64,
        concurrency: usize,
        is_saved: bool,
    ) -> Result<Vec<Duration>> {
        let load = self.clone();
        run_concurrently(read_count, concurrency, None, move |_| {
            let (load, number) = (load.clone(), rand::random_range(0..load.count_jobs()));
            async move {
                if is_saved {
                    return load.read_completed_job(number, select_bank(number)).await;
                }
                let response = load.read_job(number, select_bank(number + 1), 0).await?;
                ensure!(
                    matches!(response, BankResponse::NotFound),
                    "unexpected {response:?}"
                );
                Ok(())
            }
        })
        .await
    }

    /// Sums 30 days of each bank's prefilled history. A random start puts both ends inside blocks.
    pub async fn read_statements(&self) -> Result<Vec<Duration>> {
        let mut latencies = Vec::new();
        for bank in (0..BACKLOG_BANK.0).map(BankId) {
            let (start, from) = (Instant::now(), Timestamp(rand::random_range(0..DAY_MS)));
            let query = FeeQuery {
                period: from..from.add_ms(30 * DAY_MS),
                first_sequence: 0,
            };
            match self.call_as_bank(bank, BankRequest::SumFees(query)).await? {
                BankResponse::FeeSums(sums) if sums.next_sequence.is_none() => {}
                response => bail!("unexpected {response:?}"),
            }
            latencies.push(start.elapsed());
        }
        Ok(latencies)
    }

    pub async fn build_backlog(self: &Arc<Self>, phase: Phase) -> Result<()> {
        let (load, first) = (
            self.clone(),
            self.backlog_count.fetch_add(phase.job_count, Relaxed),
        );
        let run_job = move |index| {
            let load = load.clone();
            async move {
                load.submit_job(first + index, BACKLOG_BANK).await?;
                load.read_completed_job(first + index, BACKLOG_BANK).await
            }
        };
        run_concurrently(phase.job_count, phase.concurrency, None, run_job)
            .await
            .map(drop)
    }

    /// Reads and acknowledges one page at a time. Each callback has the latency of its page.
    pub async fn drain_backlog(&self) -> Result<Vec<Duration>> {
        let mut latencies = Vec::new();
        loop {
            let start = Instant::now();
            let callbacks = self.poll_callbacks(BACKLOG_BANK, 0, 0).await?;
            if callbacks.is_empty() {
                return Ok(latencies);
            }
            let ids = callbacks.iter().map(|(id, _)| *id).collect();
            self.call_as_bank(BACKLOG_BANK, BankRequest::AcknowledgeCallbacks(ids))
                .await?;
            latencies.extend(vec![start.elapsed(); callbacks.len()]);
        }
    }

    pub async fn check_accounts(&self) -> Result<()> {
        let mut charged_count = 0;
        for bank in (0..BANK_COUNT).map(BankId) {
            if let BankResponse::Account(account) =
                self.call_as_bank(bank, BankRequest::GetAccount).await?
            {
                charged_count += account.charged_count;
            }
        }
        let job_count = self.count_jobs() + self.backlog_count.load(Relaxed);
        println!(
            "charged {charged_count} of {job_count} jobs, after {:?} refusals",
            self.refusal_count
        );
        ensure!(charged_count == job_count, "the fee totals are wrong");
        Ok(())
    }
}
