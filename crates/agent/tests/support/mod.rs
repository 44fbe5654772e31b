//! A real agent of bank 0 on loopback, with a scripted ledger and scripted other banks.

#![allow(clippy::unwrap_used)]
#![allow(dead_code, reason = "each test binary uses a part")]

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use bulwark_messages::{
    agent_api::{AgentRequest, ContributionReply, ContributionRequest, ContributionResponse},
    heartbeat::{Heartbeat, HeartbeatResponse},
    ledger_api::{
        BankRequest, BankResponse, Directory, GroupStatus, JobScan, LeaderHint, LedgerRequest,
        LedgerResponse,
    },
    worker_keys::ShardConfiguration,
};
use bulwark_node::agent_config::{AgentConfig, PositionSourceConfig};
use bulwark_node::{NodeContext, Readiness};
use bulwark_sealing::testing::TestCluster;
use bulwark_transport::{Channel, Inbox, Incoming, Network, Responder, testing::TestNetwork};
use bulwark_types::{
    hold_table::HoldTable,
    ids::{BankId, GroupId, NodeId, ReplicaId, ShardId},
    keys::RootSecret,
    policy::{Policy, PolicyFile, PolicySet},
    shard_settings::ShardSettings,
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
const WAIT_TIMEOUT: Duration = Duration::from_secs(30);

/// A request that waits for the test's answer.
pub struct LedgerCall {
    pub request: BankRequest,
    responder: Responder,
}

impl LedgerCall {
    pub fn respond(self, response: BankResponse) {
        (self.responder).respond(wire::encode(&LedgerResponse::Bank(response)));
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
    /// The network of bank 1, and its inbox without the probes.
    pub peer: (Network, mpsc::UnboundedReceiver<Incoming>),
    /// The network of the leader.
    pub replica_network: Network,
    /// Whether bank 1 has received an `AgentRequest::Probe`.
    pub is_peer_probed: Arc<AtomicBool>,
    /// Banks 0 to 4 operate group 0, which is always available, and the others group 1.
    pub is_group_1_available: Arc<AtomicBool>,
    ledger_calls: mpsc::UnboundedReceiver<LedgerCall>,
    heartbeats: mpsc::UnboundedReceiver<LedgerCall>,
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
        let (node, has_history) = (NodeId::Agent(BankId(0).into()), history.is_some());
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
        context.agent_table = tokio::sync::watch::channel(Some(table).into()).1;
        let readiness = context.readiness.clone();
        let started_at = Instant::now();
        let (sender, ledger_calls) = mpsc::unbounded_channel();
        let (heartbeat_sender, heartbeats) = mpsc::unbounded_channel();
        let replica = network.start_node(NodeId::Ledger(ReplicaId {
            shard: ShardId(0),
            replica: 0,
        }));
        let replica_network = replica.0.clone();
        let is_group_1_available = Arc::new(AtomicBool::new(false));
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
            is_group_1_available.clone(),
            sender,
            heartbeat_sender,
            has_history,
        ));
        let agent = tokio::spawn(async { bulwark_agent::run(context, false).await.unwrap() });
        while !(readiness.is_ready() || has_history && readiness.has_fault()) {
            assert!(!agent.is_finished() && started_at.elapsed() < WAIT_TIMEOUT);
            sleep(Duration::from_millis(5)).await;
        }
        let (peer_network, mut inbox) = network.start_node(NodeId::Agent(BankId(1).into()));
        let (sender, peer_requests) = mpsc::unbounded_channel();
        let is_peer_probed = Arc::new(AtomicBool::new(false));
        let is_probed = is_peer_probed.clone();
        tokio::spawn(async move {
            while let Some(incoming) = inbox.recv().await {
                match wire::decode(&incoming.payload) {
                    Ok(AgentRequest::RequestProbe) => {}
                    Ok(AgentRequest::Probe) => is_probed.store(true, Ordering::SeqCst),
                    _ => drop(sender.send(incoming)),
                }
            }
        });
        Self {
            readiness,
            cluster,
            policy,
            started_at,
            peer: (peer_network, peer_requests),
            replica_network,
            is_peer_probed,
            is_group_1_available,
            ledger_calls,
            heartbeats,
            config,
            _resources: (network, directory),
        }
    }

    /// Posts a check with one contributor, and returns the status and the body.
    pub fn post_check(&self, key: &str, contributor: &str) -> JoinHandle<(u16, Value)> {
        let body = json!({
            "borrower_id": "b-1",
            "contributors": [contributor],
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

    /// Answers two heartbeats with `response`. The second shows that the agent has applied the first.
    /// Returns the second.
    pub async fn answer_heartbeats(&mut self, response: HeartbeatResponse) -> Heartbeat {
        let mut last_heartbeat = Heartbeat::default();
        for _ in 0..2 {
            let call = (timeout(WAIT_TIMEOUT, self.heartbeats.recv()).await.unwrap()).unwrap();
            if let BankRequest::Heartbeat(heartbeat) = call.request {
                last_heartbeat = heartbeat;
            }
            call.respond(BankResponse::Heartbeat(response.clone()));
        }
        last_heartbeat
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

    /// Sends `payload` from bank 1 to the agent.
    pub fn call_agent(&self, payload: Bytes) -> JoinHandle<ContributionResponse> {
        let call = (self.peer.0).call(
            NodeId::Agent(BankId(0).into()),
            Channel::Agent,
            payload,
            WAIT_TIMEOUT,
        );
        tokio::spawn(async {
            wire::decode::<ContributionReply>(&call.await.unwrap())
                .unwrap()
                .response
        })
    }

    /// Waits for the agent's next request to bank 1.
    pub async fn receive_contribution_request(&mut self) -> (ContributionRequest, Responder) {
        let incoming = (timeout(WAIT_TIMEOUT, self.peer.1.recv()).await.unwrap()).unwrap();
        let AgentRequest::Contribute(request) = wire::decode(&incoming.payload).unwrap() else {
            panic!("expected a contribution request");
        };
        (request, incoming.responder)
    }
}

pub fn encode_request(request: ContributionRequest) -> Bytes {
    wire::encode(&AgentRequest::Contribute(request))
}

pub fn encode_reply(response: ContributionResponse) -> Bytes {
    wire::encode(&ContributionReply::from(response))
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
    is_group_1_available: Arc<AtomicBool>,
    calls: mpsc::UnboundedSender<LedgerCall>,
    heartbeats: mpsc::UnboundedSender<LedgerCall>,
    has_history: bool,
) {
    let mut long_polls = Vec::new();
    let mut holds = HoldTable::default();
    while let Some(incoming) = inbox.recv().await {
        let responder = incoming.responder;
        match wire::decode(&incoming.payload).unwrap() {
            LedgerRequest::WatchLeader { known_term: 0, .. } => {
                responder.respond(wire::encode(&LedgerResponse::Leader(Some(LEADER))));
            }
            LedgerRequest::Witnessed(_, _, request @ BankRequest::GetDirectory) => {
                let time = LEDGER_START_TIME.add_ms(started_at.elapsed().as_millis() as u64);
                LedgerCall { request, responder }.respond(build_directory(
                    time,
                    is_group_1_available.load(Ordering::Relaxed),
                ));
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
                let page = holds.read_page(&sync, 0, LEDGER_START_TIME);
                let request = BankRequest::SyncHolds(sync);
                LedgerCall { request, responder }.respond(BankResponse::Holds(page.into()));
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
            LedgerRequest::Witnessed(_, _, request @ BankRequest::Heartbeat(_)) => {
                drop(heartbeats.send(LedgerCall { request, responder }));
            }
            LedgerRequest::Witnessed(_, _, request)
                if !matches!(request, BankRequest::ReportWebhook(_)) =>
            {
                drop(calls.send(LedgerCall { request, responder }));
            }
            _ => long_polls.push(responder),
        }
    }
}

fn build_directory(ledger_time: Timestamp, is_group_1_available: bool) -> BankResponse {
    BankResponse::Directory(Box::new(Directory {
        min_slot_revision: 0,
        ledger_time,
        leader: LEADER,
        voter_mask: 1,
        submissions: Default::default(),
        silent_workers: Vec::new(),
        totals: Default::default(),
        policies: Default::default(),
        groups: Vec::from(
            [(0, true), (1, is_group_1_available)].map(|(group, is_available)| GroupStatus {
                group: GroupId(group),
                public_key: Default::default(),
                is_available,
                coordinator: 0,
                stock_block_count: 10_000,
                leased_count: 0,
                queued_count: 0,
                health: Default::default(),
            }),
        ),
    }))
}
