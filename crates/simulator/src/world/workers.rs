//! The hosts of the workers.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::{
    batch_api::MemberMessage,
    ledger_api::{GroupKey, GroupRequest, GroupResponse, LedgerRequest, LedgerResponse},
};
use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_transport::RecordStore;
use bulwark_types::{
    batch::BatchInput,
    ids::{AgentId, Digest, GroupId, NodeId, SeedTableId, WorkerId},
    wire,
};
use bulwark_worker::{
    LedgerCall, Message, Now, Output, Worker, WorkerConfig, WorkerSetup, WorkerStatus,
};
use parking_lot::Mutex;
use rand::Rng;
use tokio::{
    sync::Notify,
    time::{Instant, timeout_at},
};
use tracing::Instrument;
use zeroize::Zeroizing;

use crate::{
    world::ledger_client::LedgerClient,
    world::{World, get_worker_index},
};

/// Added to a request's own `wait_ms`.
const LEDGER_TIMEOUT_MS: u64 = 1000;
/// Longer than an agent keeps a directory.
const TABLE_ID_LIFETIME_MS: u64 = 2500;
/// More iterations than this at one instant are a busy loop.
const MAX_STEPS_PER_INSTANT: u32 = 100_000;

enum Input {
    Message(WorkerId, Message),
    Response(LedgerCall, GroupResponse),
    MemberMessage(NodeId, MemberMessage),
    Fetched(Digest, Option<BatchInput>),
    Shutdown,
    ReloadTopology,
}

#[derive(Default)]
struct Memory {
    /// By arrival time, and then in sending order.
    inputs: BTreeMap<(Instant, u64), Input>,
    input_count: u64,
    status: Option<WorkerStatus>,
    /// The modelled computation since boot.
    cpu_time: Duration,
}

pub struct WorkerHost {
    pub id: WorkerId,
    /// Every version of the key file, the current one last.
    pub key_files: Mutex<Vec<Zeroizing<Vec<u8>>>>,
    registered_key: Mutex<Option<GroupKey>>,
    pub seed_file: Mutex<Option<Vec<u8>>>,
    /// `None` while the worker is down.
    memory: Mutex<Option<Memory>>,
    has_input: Notify,
}

impl WorkerHost {
    pub fn new(id: WorkerId) -> Self {
        Self {
            id,
            key_files: Mutex::default(),
            registered_key: Mutex::default(),
            seed_file: Mutex::default(),
            memory: Mutex::default(),
            has_input: Notify::new(),
        }
    }

    pub fn get_status(&self) -> Option<WorkerStatus> {
        self.memory.lock().as_ref()?.status
    }

    pub fn is_running(&self) -> bool {
        self.memory.lock().is_some()
    }

    pub fn discard_memory(&self) {
        *self.memory.lock() = None;
    }

    /// Has the effect of SIGTERM.
    pub fn request_shutdown(&self) {
        self.push_input(0, Input::Shutdown);
    }

    fn push_input(&self, delay_ms: u64, input: Input) {
        if let Some(memory) = &mut *self.memory.lock() {
            memory.input_count += 1;
            memory.inputs.insert(
                (
                    Instant::now() + Duration::from_millis(delay_ms),
                    memory.input_count,
                ),
                input,
            );
            self.has_input.notify_one();
        }
    }

    fn get_cpu_time(&self) -> Duration {
        (self.memory.lock().as_ref()).map_or(Duration::ZERO, |memory| memory.cpu_time)
    }

    /// Returns the oldest input that is due. If `has_priorities`, preprocessing yields to all others.
    fn pop_due_input(&self, has_priorities: bool) -> Option<Input> {
        let mut memory = self.memory.lock();
        let inputs = &mut memory.as_mut()?.inputs;
        let (&key, _) =
            (inputs.range(..=(Instant::now(), u64::MAX))).min_by_key(|(_, input)| {
                has_priorities && matches!(input, Input::Message(_, message) if message.is_bulk())
            })?;
        inputs.remove(&key)
    }

    /// Waits until an input is due, or until `deadline`.
    async fn wait_for_input(&self, deadline: Instant) {
        loop {
            let next_arrival = self
                .memory
                .lock()
                .as_ref()
                .and_then(|memory| Some(memory.inputs.keys().next()?.0));
            let wake_time = next_arrival.map_or(deadline, |arrival| arrival.min(deadline));
            if wake_time <= Instant::now()
                || timeout_at(wake_time, self.has_input.notified())
                    .await
                    .is_err()
            {
                return;
            }
        }
    }
}

impl World {
    fn read_clocks(&self, process: ProcessIndex) -> Now {
        Now {
            monotonic: self.started_at.elapsed(),
            wall: self.get_wall_time(process),
        }
    }

    /// Makes every group refresh its key shares. Each worker learns of it at its own time.
    pub fn refresh_key_shares(&self) {
        tracing::info!("refreshing key shares");
        for entry in Arc::make_mut(&mut self.worker_topology.lock())
            .groups
            .values_mut()
        {
            entry.key_generation += 1;
        }
        for host in &self.workers {
            host.push_input(self.random.draw_in(0..=200), Input::ReloadTopology);
        }
    }

    pub fn start_worker(self: &Arc<Self>, process: ProcessIndex) {
        let host = self.get_worker(process);
        if host.is_running() {
            return;
        }
        *host.memory.lock() = Some(Memory::default());
        let job_block_count = self.policy.count_blocks();
        let setup = WorkerSetup {
            id: host.id,
            config: self.worker_config.clone().unwrap_or_else(|| WorkerConfig {
                batch_block_count: (job_block_count * self.random.draw_in(5..=7) + 1) as u32,
                pool_block_count: job_block_count * 32,
                ..WorkerConfig::default()
            }),
            topology: self.worker_topology.lock().clone(),
            policies: self.policies.clone(),
            secret: self.cluster.lock().secrets[&NodeId::Worker(host.id)].clone(),
            key_file: host.key_files.lock().last().cloned(),
            registered_key: host.registered_key.lock().clone(),
            seed_file: host.seed_file.lock().clone(),
            seed: self.random.lock_rng().random(),
        };
        let worker = Worker::new(setup, self.read_clocks(process));
        let span = tracing::info_span!(parent: None, "worker", name = %NodeId::Worker(host.id));
        self.scheduler.spawn_task(
            Some(process),
            self.clone().run_worker(process, worker).instrument(span),
        );
    }

    async fn run_worker(self: Arc<Self>, process: ProcessIndex, mut worker: Worker) {
        let host = self.get_worker(process);
        let (mut instant, mut step_count) = (Duration::ZERO, 0);
        let is_timed = self.conditions.lock().performance.is_some();
        let mut busy_time = Duration::ZERO;
        while !worker.can_exit() {
            let now = self.read_clocks(process);
            step_count = if std::mem::replace(&mut instant, now.monotonic) == now.monotonic {
                step_count + 1
            } else {
                0
            };
            assert!(
                step_count < MAX_STEPS_PER_INSTANT,
                "liveness: {:?} is in a busy loop",
                host.id
            );
            let input_count = if is_timed {
                1
            } else {
                self.random.draw_in(1..=8)
            };
            for _ in 0..input_count {
                match host.pop_due_input(is_timed) {
                    Some(Input::Message(sender, message)) => {
                        self.charge_cpu_time(process, &message, message.is_bulk());
                        worker.handle_message(now, sender, message);
                    }
                    Some(Input::Response(call, response)) => {
                        self.check_leases(|checker| checker.observe_response(&response));
                        self.deliver_stale_results();
                        worker.handle_ledger_response(now, call, response);
                    }
                    Some(Input::MemberMessage(sender, message)) => {
                        self.charge_cpu_time(process, &message, false);
                        worker.handle_member_message(now, sender, message);
                    }
                    Some(Input::Fetched(digest, input)) => {
                        worker.handle_fetched_input(now, digest, input)
                    }
                    Some(Input::Shutdown) => worker.begin_shutdown(now),
                    Some(Input::ReloadTopology) => {
                        worker.set_topology(self.worker_topology.lock().clone())
                    }
                    None => break,
                }
            }
            if worker.get_next_timeout() <= now.monotonic {
                worker.handle_timeout(now);
            }
            while let Some(output) = worker.poll_output() {
                self.perform_output(host, output);
            }
            if let Some(memory) = &mut *host.memory.lock() {
                memory.status = Some(worker.get_status());
            }
            // Virtual time has whole milliseconds, so the remainder waits for the next step.
            let busy_ms = (host.get_cpu_time() - busy_time).as_millis() as u64;
            if busy_ms > 0 {
                sleep_ms(busy_ms).await;
                busy_time += Duration::from_millis(busy_ms);
                worker.record_busy_time(self.read_clocks(process), busy_time);
            }
            host.wait_for_input(self.started_at + worker.get_next_timeout())
                .await;
        }
        host.discard_memory();
    }

    fn charge_cpu_time(
        &self,
        process: ProcessIndex,
        message: &impl serde::Serialize,
        is_bulk: bool,
    ) {
        if let Some(model) = &self.conditions.lock().performance
            && let Some(memory) = &mut *self.get_worker(process).memory.lock()
        {
            let byte_count = wire::encode(message).len();
            memory.cpu_time += model.compute_cpu_time(process, byte_count, is_bulk);
        }
    }

    /// Delivers late copies of completions at the worst time, just after their jobs were leased again.
    /// Random delays almost never hit that interval.
    fn deliver_stale_results(&self) {
        let reports = std::mem::take(&mut self.leases.lock().stale_results);
        let Some((leader, ledger)) = self
            .find_leader()
            .and_then(|leader| Some((leader, self.get_ledger(leader)?)))
        else {
            return;
        };
        for (sender, report) in reports {
            let ledger = ledger.clone();
            self.scheduler.spawn_task(Some(leader), async move {
                ledger
                    .handle_request(NodeId::Worker(sender), LedgerRequest::Group(report))
                    .await;
            });
        }
    }

    /// Sends an encoded [`MemberMessage`] of `sender`, which is process `from`.
    pub fn send_member_message(
        &self,
        from: ProcessIndex,
        sender: NodeId,
        worker: WorkerId,
        bytes: &[u8],
    ) {
        let (to, message) = (
            get_worker_index(worker),
            wire::decode::<MemberMessage>(bytes).expect("a message decodes"),
        );
        tracing::trace!(%sender, to = %NodeId::Worker(worker), "{:.200}", format!("{message:?}"));
        self.check_leases(|checker| checker.observe_member_message(&message));
        if !matches!(message, MemberMessage::Input { .. }) {
            self.deliver_stale_results();
        }
        if let Some(message) = self.corrupt_message(bytes) {
            (self.get_worker(to)).push_input(
                self.random.draw_in(0..=3),
                Input::MemberMessage(sender, message),
            );
        }
        for delay_ms in self.draw_delays_ms(from, to, bytes, false) {
            (self.get_worker(to))
                .push_input(delay_ms, Input::MemberMessage(sender, message.clone()));
        }
    }

    fn perform_output(self: &Arc<Self>, host: &WorkerHost, output: Output) {
        let process = get_worker_index(host.id);
        let create_client = || LedgerClient {
            world: self.clone(),
            node: NodeId::Worker(host.id),
            process,
            records: RecordStore::new(self.first_record.clone()),
        };
        match output {
            Output::Send(recipient, message) => {
                tracing::trace!(to = %NodeId::Worker(recipient), "{:.400}", format!("{message:?}"));
                self.check_leases(|checker| checker.observe_message(host.id, recipient, &message));
                let (to, bytes) = (get_worker_index(recipient), wire::encode(&message));
                self.charge_cpu_time(process, &message, message.is_bulk());
                if let Some(message) = self.corrupt_message(&bytes) {
                    self.get_worker(to)
                        .push_input(self.random.draw_in(0..=3), Input::Message(host.id, message));
                }
                for delay_ms in self.draw_delays_ms(process, to, &bytes, message.is_bulk()) {
                    let message = wire::decode(&bytes).expect("a message decodes");
                    self.get_worker(to)
                        .push_input(delay_ms, Input::Message(host.id, message));
                }
            }
            Output::CallLedger(call, request) => {
                self.check_leases(|checker| checker.observe_request(host.id, &request));
                if let GroupRequest::Report(report) = &request {
                    self.update_table_id(host.id.group, report.health.seed_table_id);
                }
                self.scheduler.spawn_task(
                    Some(process),
                    call_ledger(create_client(), call, request).in_current_span(),
                );
            }
            Output::FetchInput { agent, digest } => (self.scheduler)
                .spawn_task(Some(process), fetch_input(create_client(), agent, digest)),
            Output::StoreKey(file) => host.key_files.lock().push(file),
            Output::StoreRegisteredKey(key) => *host.registered_key.lock() = Some(key),
            Output::StoreSeedTables(file) => *host.seed_file.lock() = Some(file),
        }
    }

    /// Banks use a table from its first report until [`TABLE_ID_LIFETIME_MS`] after its last.
    fn update_table_id(&self, group: GroupId, reported_id: Option<SeedTableId>) {
        let (now, mut expiries) = (self.get_true_time(), self.table_id_expiries.lock());
        let table_ids = &mut self.cluster.lock().table_ids;
        if let Some(id) = reported_id {
            table_ids.insert(group, id);
            expiries.insert(group, now.add_ms(TABLE_ID_LIFETIME_MS));
        } else if expiries.get(&group).is_some_and(|&expiry| expiry < now) {
            table_ids.remove(&group);
        }
    }
}

async fn fetch_input(client: LedgerClient, agent: AgentId, digest: Digest) {
    let response = client.request(
        LedgerRequest::FetchInput { agent, digest },
        LEDGER_TIMEOUT_MS,
    );
    if let Some(LedgerResponse::Input(input)) = response.await.0 {
        (client.world.get_worker(client.process)).push_input(0, Input::Fetched(digest, input));
    }
}

async fn call_ledger(client: LedgerClient, call: LedgerCall, request: GroupRequest) {
    let wait_ms = match request {
        GroupRequest::PollBatchLeases { wait_ms, .. } => wait_ms.into(),
        _ => 0,
    };
    tracing::trace!(?call, "{:.700}", format!("{request:?}"));
    match client
        .request(LedgerRequest::Group(request), wait_ms + LEDGER_TIMEOUT_MS)
        .await
        .0
    {
        Some(LedgerResponse::Group(response)) => {
            tracing::trace!(?call, "{:.400}", format!("{response:?}"));
            client
                .world
                .get_worker(client.process)
                .push_input(0, Input::Response(call, response));
        }
        Some(response) => assert!(
            client.world.is_fuzzing,
            "the ledger answered a correct worker with {response:?}"
        ),
        None => {}
    }
}
