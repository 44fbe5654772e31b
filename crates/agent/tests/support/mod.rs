//! A real agent of bank 0 on loopback, with a scripted ledger.

#![allow(clippy::unwrap_used)]
#![allow(dead_code, reason = "each test binary uses a part")]

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    ops::Range,
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bulwark_messages::{
    batch_api::{CheckSubmission, CollectionRequest, CollectionResponse, PositionRequest, Vote},
    ledger_api::{
        BankRequest, BankResponse, Directory, GroupStatus, JobScan, LeaderHint, LedgerRequest,
        LedgerResponse,
    },
    worker_keys::ShardConfiguration,
};
use bulwark_node::agent_config::{AgentConfig, PositionSourceConfig};
use bulwark_node::{NodeContext, Readiness};
use bulwark_sealing::testing::{TestCheck, TestCluster};
use bulwark_transport::{CallError, Channel, Inbox, Network, Responder, testing::TestNetwork};
use bulwark_types::{
    batch::BatchHeader,
    hold_table::HoldTable,
    ids::{AgentId, BankId, GroupId, JobId, NodeId, ReplicaId, ShardId},
    keys::RootSecret,
    policy::{Policy, PolicyFile, PolicySet},
    shard_settings::ShardSettings,
    testing::BORROWER_ID,
    time::Timestamp,
    wire,
};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::{Request, http::request::Builder};
use hyper_util::{client::legacy::Client, rt::TokioExecutor};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};
use tempfile::TempDir;
use tokio::{
    runtime::{self, Runtime},
    sync::mpsc,
    task::JoinHandle,
    time::{Instant, sleep, timeout},
};

/// Decades from the wall clock, which must play no part in a deadline.
pub const LEDGER_START_TIME: Timestamp = Timestamp(1_000_000_000);
pub const JOB_TIMEOUT_MS: u64 = 60_000;
const LEADER: LeaderHint = LeaderHint {
    epoch: 0,
    term: 1,
    replica: 0,
};
pub const WAIT_TIMEOUT: Duration = Duration::from_secs(30);
pub const AGENT: NodeId = NodeId::Agent(AgentId {
    bank: BankId(0),
    index: 0,
});

/// Serves each agent's HTTP API, on one thread.
pub static API_RUNTIME: LazyLock<Runtime> = LazyLock::new(start_thread);
/// Serves each agent's links to the replicas, on one thread.
pub static LEDGER_RUNTIME: LazyLock<Runtime> = LazyLock::new(start_thread);

fn start_thread() -> Runtime {
    let mut builder = runtime::Builder::new_multi_thread();
    builder.worker_threads(1).enable_all().build().unwrap()
}

/// A request that waits for the test's answer.
pub struct LedgerCall {
    pub request: BankRequest,
    responder: Responder,
}

impl LedgerCall {
    pub fn respond(self, response: BankResponse) {
        (self.responder).respond(wire::encode(&LedgerResponse::Bank(response)));
    }

    pub fn reject(self, cause: &str) {
        (self.responder).respond(wire::encode(&LedgerResponse::Rejected(cause.into())));
    }

    pub fn respond_with_unknown_outcome(self) {
        (self.responder).respond(wire::encode(&LedgerResponse::OutcomeUnknown));
    }
}

/// The past of bank 0. The test answers the scans of its jobs.
pub struct History {
    pub secret: RootSecret,
    pub secret_lost_at: Option<Timestamp>,
    pub lost_secret_used_until: Option<Timestamp>,
    pub data_files: Vec<(&'static str, Vec<u8>)>,
}

pub struct TestWorld {
    pub readiness: Readiness,
    pub cluster: TestCluster,
    pub policy: Policy,
    pub started_at: Instant,
    /// The network of bank 1.
    pub peer_network: Network,
    /// The network of the leader.
    pub replica_network: Network,
    ledger_calls: mpsc::UnboundedReceiver<LedgerCall>,
    config: AgentConfig,
    _resources: (TestNetwork, TempDir),
}

impl TestWorld {
    pub async fn start() -> Self {
        Self::start_with_positions(PositionSourceConfig::None {}).await
    }

    pub async fn start_with_positions(positions: PositionSourceConfig) -> Self {
        Self::start_agent(positions, None).await
    }

    /// Returns once the agent is ready or has a fault.
    pub async fn start_with_history(history: History) -> Self {
        Self::start_agent(PositionSourceConfig::None {}, Some(history)).await
    }

    pub fn get_data_directory(&self) -> &Path {
        self._resources.1.path()
    }

    async fn start_agent(positions: PositionSourceConfig, history: Option<History>) -> Self {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let mut cluster = TestCluster::new(10, 2, &mut rng);
        let (node, has_history) = (AGENT, history.is_some());
        let directory = TempDir::new().unwrap();
        if let Some(history) = history {
            let entry = cluster.topology.banks.get_mut(&BankId(0)).unwrap();
            entry.verifying_key = history.secret.derive_verifying_key();
            entry.secret_lost_at = history.secret_lost_at;
            entry.lost_secret_used_until = history.lost_secret_used_until;
            cluster.secrets.insert(node, history.secret);
            for (name, content) in history.data_files {
                std::fs::write(directory.path().join(name), content).unwrap();
            }
        }
        let network = TestNetwork::new(cluster.topology.clone());
        let policy = Policy::new(PolicyFile::default()).unwrap();
        let mut policies = PolicySet::default();
        policies.insert(policy.clone()).unwrap();
        let secret = cluster.secrets[&node].clone();
        let mut context =
            NodeContext::build_for_test(&network, node, secret, policies, directory.path());
        let mut config = AgentConfig::generate(find_free_address(), positions, &mut rng);
        config.query_budget.max_query_count = 5;
        let table = toml::Table::try_from(&config).unwrap();
        let text = toml::Table::from_iter([("agent".into(), table.clone().into())]).to_string();
        context.config_text = tokio::sync::watch::channel(text.into()).1;
        context.agent_table = Some(table);
        context.api_runtimes = vec![API_RUNTIME.handle().clone()];
        drop((context.network).route_channel(Channel::Ledger, LEDGER_RUNTIME.handle().clone()));
        let readiness = context.readiness.clone();
        let started_at = Instant::now();
        let (sender, ledger_calls) = mpsc::unbounded_channel();
        let replica = network.start_node(NodeId::Ledger(ReplicaId {
            shard: ShardId(0),
            replica: 0,
        }));
        let replica_network = replica.0.clone();
        let topology = context.topology.borrow().clone();
        let banks = topology.banks.keys().copied().collect();
        let configuration = ShardConfiguration {
            settings: ShardSettings::new(&context.records.get_record(), banks, &topology),
            groups: Default::default(),
            operators: Default::default(),
        };
        tokio::spawn(serve_ledger(
            replica,
            configuration.into(),
            started_at,
            sender,
            has_history,
        ));
        let agent = tokio::spawn(async { bulwark_agent::run(context).await.unwrap() });
        while !(readiness.is_ready() || has_history && readiness.has_fault()) {
            assert!(!agent.is_finished() && started_at.elapsed() < WAIT_TIMEOUT);
            sleep(Duration::from_millis(5)).await;
        }
        let (peer_network, _) = network.start_node(NodeId::Agent(BankId(1).into()));
        Self {
            readiness,
            cluster,
            policy,
            started_at,
            peer_network,
            replica_network,
            ledger_calls,
            config,
            _resources: (network, directory),
        }
    }

    /// Posts a check with one contributor, and returns the status and the body.
    pub fn post_check(&self, key: &str, contributor: &str) -> JoinHandle<(u16, Value)> {
        self.post_check_with_policy(key, contributor, "default")
    }

    pub fn post_check_with_policy(
        &self,
        key: &str,
        contributor: &str,
        policy: &str,
    ) -> JoinHandle<(u16, Value)> {
        let body = json!({
            "borrower_id": BORROWER_ID,
            "contributors": [contributor],
            "policy": policy,
            "reference": "loan-1",
            "timeout_ms": JOB_TIMEOUT_MS,
            "application": {"monthly_income_cents": 3, "requested_amount_cents": 2, "monthly_payment_cents": 1},
        });
        let request = Request::post(format!("http://{}/v1/checks", self.config.http_address));
        self.send_request(request.header("idempotency-key", key), body.to_string())
    }

    /// Returns the status and the body of a `GET` request for `path`.
    pub fn get_json(&self, path: &str) -> JoinHandle<(u16, Value)> {
        let url = format!("http://{}{path}", self.config.http_address);
        self.send_request(Request::get(url), String::new())
    }

    fn send_request(&self, request: Builder, body: String) -> JoinHandle<(u16, Value)> {
        let request = request
            .header(
                "authorization",
                format!("Bearer {}", self.config.api_token.expose()),
            )
            .body(Full::<Bytes>::from(body))
            .unwrap();
        tokio::spawn(async {
            let client = Client::builder(TokioExecutor::new()).build_http();
            let (parts, body) = client.request(request).await.unwrap().into_parts();
            let body = body.collect().await.unwrap().to_bytes();
            (
                parts.status.as_u16(),
                serde_json::from_slice(&body).unwrap(),
            )
        })
    }

    pub async fn receive_ledger_call(&mut self) -> LedgerCall {
        (timeout(WAIT_TIMEOUT, self.ledger_calls.recv())
            .await
            .unwrap())
        .unwrap()
    }

    /// Answers every ledger request with `get_response` until `task` ends.
    pub async fn answer_until_finished<T>(
        &mut self,
        mut task: impl Future<Output = T> + Unpin,
        mut get_response: impl FnMut(&BankRequest) -> BankResponse,
    ) -> T {
        loop {
            tokio::select! {
                output = &mut task => return output,
                call = self.receive_ledger_call() => {
                    let response = get_response(&call.request);
                    call.respond(response);
                }
            }
        }
    }

    /// Waits for the agent's next request, which must submit a check.
    pub async fn receive_submission(&mut self) -> (Arc<CheckSubmission>, LedgerCall) {
        let call = self.receive_ledger_call().await;
        match &call.request {
            BankRequest::SubmitCheck(submission) => (submission.clone(), call),
            request => panic!("expected a submission, got {request:?}"),
        }
    }

    /// Returns a batch of bank 1's `jobs` about one borrower.
    pub fn build_batch_header(&self, jobs: Range<u8>) -> BatchHeader {
        let checks = Vec::from_iter(jobs.map(|job| TestCheck {
            job_id: JobId([job; 16]),
            submitter: BankId(1),
            deadline: LEDGER_START_TIME.add_ms(JOB_TIMEOUT_MS),
            application: [1; 4],
            positions: vec![(BankId(0), [0; 3])],
            is_consortium_wide: false,
        }));
        (self.cluster).build_batch_header(GroupId(1), &self.policy, &checks)
    }

    pub fn encode_position_request(&self, mut header: BatchHeader, may_wait: bool) -> Bytes {
        let rows = (0..header.rows.len()).map(|index| {
            (self.cluster).encrypt_row_borrower(
                &mut header,
                index,
                [BORROWER_ID; 2],
                BankId(0),
                &mut rand::rng(),
            )
        });
        let (borrowers, keys) = rows.unzip();
        let request = PositionRequest {
            header,
            member_mask: 0b111,
            ledger_time: LEDGER_START_TIME,
            history_complete_since: Timestamp(0),
            retention_ms: None,
            may_wait,
            borrowers,
        };
        wire::encode(&CollectionRequest::SealPositions(request.into(), keys))
    }

    /// Sends `payload` from the leader to the agent. The task returns `None` if the agent drops the call.
    pub fn call_agent(&self, payload: Bytes) -> JoinHandle<Option<CollectionResponse>> {
        let call = (self.replica_network).call(AGENT, Channel::Batch, payload, WAIT_TIMEOUT);
        tokio::spawn(async {
            match call.await {
                Err(CallError::Unanswered) => None,
                response => Some(wire::decode(&response.unwrap()).unwrap()),
            }
        })
    }

    pub fn request_vote(&self, header: BatchHeader, may_wait: bool) -> JoinHandle<Vote> {
        let call = self.call_agent(self.encode_position_request(header, may_wait));
        tokio::spawn(async {
            match call.await.unwrap() {
                Some(CollectionResponse::Vote(vote)) => vote,
                response => panic!("expected a vote, got {response:?}"),
            }
        })
    }
}

/// The agent binds the address later, and by then any socket of 127.0.0.1 could have taken the port.
fn find_free_address() -> SocketAddr {
    let [second, third] = rand::random();
    let listener = TcpListener::bind((Ipv4Addr::new(127, second, third, 2), 0)).unwrap();
    listener.local_addr().unwrap()
}

/// Answers the agent's background requests, and passes the others to the test.
async fn serve_ledger(
    (_network, mut inbox): (Network, Inbox),
    configuration: Arc<ShardConfiguration>,
    started_at: Instant,
    calls: mpsc::UnboundedSender<LedgerCall>,
    has_history: bool,
) {
    let mut long_polls = Vec::new();
    let mut holds = HoldTable::default();
    let mut register = bulwark_types::sibling_register::SiblingRegister::default();
    while let Some(incoming) = inbox.recv().await {
        let responder = incoming.responder;
        match wire::decode(&incoming.payload).unwrap() {
            LedgerRequest::WatchLeader { known_term: 0, .. } => {
                responder.respond(wire::encode(&LedgerResponse::Leader(Some(LEADER))));
            }
            LedgerRequest::Witnessed(_, _, request @ BankRequest::GetDirectory) => {
                let time = LEDGER_START_TIME.add_ms(started_at.elapsed().as_millis() as u64);
                LedgerCall { request, responder }.respond(build_directory(time));
            }
            LedgerRequest::Witnessed(_, _, request @ BankRequest::ReportPolicies(_)) => {
                LedgerCall { request, responder }.respond(BankResponse::Done);
            }
            LedgerRequest::Witnessed(_, _, request @ BankRequest::GetConfiguration { .. }) => {
                LedgerCall { request, responder }
                    .respond(BankResponse::Configuration(configuration.clone()));
            }
            LedgerRequest::Witnessed(_, _, request @ BankRequest::GetGroupKeys) => {
                let keys = [0, 1, 2].map(|group| (GroupId(group), Default::default()));
                LedgerCall { request, responder }.respond(BankResponse::GroupKeys(keys.into()));
            }
            LedgerRequest::Witnessed(_, _, BankRequest::SyncHolds(sync)) => {
                holds.register.merge_register(&sync.register);
                let page = holds.read_page(&sync, 0, LEDGER_START_TIME, LEDGER_START_TIME);
                let request = BankRequest::SyncHolds(sync);
                LedgerCall { request, responder }.respond(BankResponse::Holds(page.into()));
            }
            LedgerRequest::Witnessed(_, _, BankRequest::SwapSiblingRegister(write)) => {
                if let Some(write) = &write {
                    register.apply_write(0, write.clone());
                }
                let request = BankRequest::SwapSiblingRegister(write);
                LedgerCall { request, responder }
                    .respond(BankResponse::SiblingRegister(register.clone()));
            }
            // The verification of the root secret. A listing asks for at least two jobs.
            LedgerRequest::Witnessed(
                _,
                _,
                request @ BankRequest::ScanJobs(JobScan { max_count: 1, .. }),
            ) if !has_history => {
                LedgerCall { request, responder }
                    .respond(BankResponse::JobBatch(Default::default()));
            }
            LedgerRequest::Witnessed(_, _, request)
                if !matches!(
                    request,
                    BankRequest::ReportWebhook(_)
                        | BankRequest::Heartbeat(_)
                        | BankRequest::ExchangeBook { .. }
                ) =>
            {
                drop(calls.send(LedgerCall { request, responder }));
            }
            _ => long_polls.push(responder),
        }
    }
}

fn build_directory(ledger_time: Timestamp) -> BankResponse {
    BankResponse::Directory(Box::new(Directory {
        min_slot_revision: 0,
        imports: Default::default(),
        ledger_time,
        expiry_clock: Default::default(),
        leader: LEADER,
        voter_mask: 1,
        submissions: Default::default(),
        silent_workers: Vec::new(),
        totals: Default::default(),
        policies: Default::default(),
        groups: Vec::from([0, 1].map(|group| GroupStatus {
            group: GroupId(group),
            public_key: Default::default(),
            is_available: true,
            coordinator: 0,
            stock_block_count: 10_000,
            leased_count: 0,
            queued_count: 0,
            health: Default::default(),
        })),
    }))
}
