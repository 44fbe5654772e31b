//! One replica's request handling, over any network, disk and clock.

mod absences;
mod agent_calls;
mod archives;
mod bank;
mod batch_leases;
mod books;
mod callback_leases;
mod contributions;
mod epoch;
mod group;
mod health;
mod heartbeats;
mod history;
mod holds;
mod input_forwarding;
mod key_lookup;
mod key_votes;
mod lease_polls;
mod maintenance;
mod monitoring;
mod outbox;
pub(crate) mod parameters;
mod policies;
mod record;
mod relay;
mod results;
mod retention;
mod retirement;
mod sequencer;
mod settings;
mod sibling_registers;
mod statements;
mod supplies;
mod validation;
mod witness;
mod worker_keys;
mod worker_witnesses;

use std::{
    collections::BTreeMap,
    sync::{Arc, atomic::AtomicU8},
    time::Duration,
};

use bulwark_consensus::{
    Config, Environment, Network, NotLeader, ProposeError, Replica, ReplicaIndex, Role, StartError,
    Status, Urgency,
};
use bulwark_messages::{
    callback_cursor::CallbackCursor,
    ledger_api::{BankResponse, LeaderHint, LedgerRequest, LedgerResponse},
};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{AgentId, JobId, NodeId, ShardId},
    policy::PolicySet,
    subject::SubjectError,
    time::Timestamp,
    topology::Topology,
    wire,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use tokio::{
    sync::watch,
    time::{Instant, timeout_at},
};

use crate::{
    BatchNetwork,
    command::{Command, CommandResult},
    machine::{Machine, Shared},
    peer::{PEER_REQUEST_TAG, PeerRequest, PeerResponse},
    state::LeaseAssigner,
    store::{StoreError, TerminalStore},
};

/// A longer `wait_ms` is shortened to this.
const MAX_WAIT_MS: u32 = 65_000;
/// A larger acknowledgement is a page of a backlog, whose next page waits for it.
const MAX_DEFERRED_CALLBACK_COUNT: usize = 64;

/// The configuration that a replica's operator can replace while it runs.
#[derive(Debug, Clone)]
pub struct ClusterView {
    /// The cluster's processes and settings.
    pub topology: Arc<Topology>,
    /// The policies against which a job's `block_count` is checked.
    pub policies: Arc<PolicySet>,
}

/// Everything that a [`Ledger`] runs on.
pub struct LedgerOptions {
    /// The replica's shard.
    pub shard: ShardId,
    /// The replica's index and replication settings.
    pub config: Config,
    /// The log's disk, the clock and the scheduler.
    pub environment: Environment,
    /// Delivers a request to a peer's [`Ledger::handle_peer_request`].
    pub network: Arc<dyn Network>,
    /// Like `network`, on connections of its own, for the calls that a follower relays to an agent.
    pub relay_network: Arc<dyn Network>,
    /// Reaches agents and workers.
    pub batch_network: Arc<dyn BatchNetwork>,
    /// Holds the terminal jobs.
    pub store: Arc<dyn TerminalStore>,
    /// The process's cluster records.
    pub records: RecordStore,
    /// Returns the current configuration.
    pub get_view: Box<dyn Fn() -> ClusterView + Send + Sync>,
}

/// One replica of a ledger shard. Its owner polls [`Ledger::run_maintenance`] while it serves.
pub struct Ledger {
    shard: ShardId,
    config: Config,
    replica: Replica<CommandResult>,
    status: watch::Receiver<Status>,
    shared: Arc<Shared>,
    network: Arc<dyn Network>,
    relay_network: Arc<dyn Network>,
    batch_network: Arc<dyn BatchNetwork>,
    get_view: Box<dyn Fn() -> ClusterView + Send + Sync>,
    voter_mask: AtomicU8,
    /// The peers that have called this replica since the last check of its clients.
    caller_mask: AtomicU8,
    /// The numbers of connected agents and workers.
    client_counts: parking_lot::Mutex<(u32, u32)>,
    observations: parking_lot::Mutex<monitoring::Observations>,
    policy_reports: parking_lot::Mutex<policies::PolicyReports>,
    key_votes: parking_lot::Mutex<key_votes::KeyVotes>,
    records: RecordStore,
    /// Held while a record is being logged.
    record_lock: tokio::sync::Mutex<()>,
    installed_revisions: parking_lot::Mutex<record::InstalledRevisions>,
    key_reports: parking_lot::Mutex<worker_keys::KeyReports>,
    bank_probes: parking_lot::Mutex<absences::BankProbes>,
    check_queue: sequencer::CheckQueue,
    forwarded_banks: parking_lot::Mutex<input_forwarding::ForwardedBanks>,
    relayed_calls: relay::RelayedCalls,
    worker_entries: watch::Sender<worker_witnesses::WorkerEntries>,
    /// For each agent that has asked in this epoch, whether it has witnessed its bank's kept jobs throughout.
    witnessing_agents: watch::Sender<BTreeMap<AgentId, bool>>,
    callback_leases: callback_leases::CallbackLeases,
    callback_cursors: parking_lot::Mutex<BTreeMap<AgentId, CallbackCursor>>,
    lease_assigner: Arc<parking_lot::Mutex<LeaseAssigner>>,
    /// The secret from which the challenges of batch leases derive.
    challenge_seed: [u8; 32],
    /// Changes whenever this replica, as leader, has logged a report of a book.
    book_changes: watch::Sender<()>,
    store_failure: watch::Sender<Option<StoreError>>,
}

/// Why a request has no regular response.
#[derive(Debug)]
enum RequestError {
    NotLeader,
    OutcomeUnknown,
    OutcomeLost(JobId),
    Rejected(String),
    Store(StoreError),
}

impl From<NotLeader> for RequestError {
    fn from(_: NotLeader) -> Self {
        Self::NotLeader
    }
}

impl From<SubjectError> for RequestError {
    fn from(error: SubjectError) -> Self {
        Self::Rejected(error.to_string())
    }
}

impl From<StoreError> for RequestError {
    fn from(error: StoreError) -> Self {
        Self::Store(error)
    }
}

impl From<ProposeError> for RequestError {
    fn from(error: ProposeError) -> Self {
        match error {
            ProposeError::NotLeader(_) => Self::NotLeader,
            ProposeError::Overloaded | ProposeError::OutcomeUnknown => Self::OutcomeUnknown,
            ProposeError::TooLarge(_) => Self::Rejected(error.to_string()),
        }
    }
}

fn compute_wait_deadline(wait_ms: u32) -> Instant {
    Instant::now() + Duration::from_millis(wait_ms.min(MAX_WAIT_MS).into())
}

impl Ledger {
    /// Restores the replica from its disk and starts replication. It does not wait for peers.
    pub async fn start(options: LedgerOptions) -> Result<Arc<Self>, StartError> {
        let shared = Arc::new(Shared::new(options.store));
        let machine = Machine::new(shared.clone(), options.network.clone());
        let challenge_seed = blake3::derive_key(
            "bulwark v1 lease challenges",
            &options.environment.random_seed,
        );
        let replica = Replica::start(
            options.config.clone(),
            options.environment,
            options.network.clone(),
            machine,
        )
        .await?;
        Ok(Arc::new(Self {
            shard: options.shard,
            config: options.config,
            status: replica.watch_status(),
            replica,
            shared,
            network: options.network,
            relay_network: options.relay_network,
            batch_network: options.batch_network,
            book_changes: watch::Sender::default(),
            get_view: options.get_view,
            voter_mask: AtomicU8::new(0),
            caller_mask: AtomicU8::new(0),
            client_counts: Default::default(),
            observations: monitoring::Observations::new(Instant::now()).into(),
            policy_reports: Default::default(),
            key_votes: Default::default(),
            records: options.records,
            record_lock: Default::default(),
            installed_revisions: Default::default(),
            key_reports: Default::default(),
            bank_probes: absences::BankProbes::create_shared(),
            check_queue: Default::default(),
            forwarded_banks: Default::default(),
            relayed_calls: Default::default(),
            worker_entries: Default::default(),
            witnessing_agents: Default::default(),
            callback_leases: Default::default(),
            callback_cursors: Default::default(),
            lease_assigner: Default::default(),
            challenge_seed,
            store_failure: watch::Sender::default(),
        }))
    }

    /// Returns a receiver of this replica's role, leader and term.
    pub fn watch_status(&self) -> watch::Receiver<Status> {
        self.status.clone()
    }

    /// Stops the replica. A leader first hands leadership to a follower.
    pub async fn shutdown(&self) {
        self.replica.shutdown().await;
    }

    async fn dispatch_request(&self, caller: NodeId, request: LedgerRequest) -> LedgerResponse {
        if let NodeId::Worker(worker) = caller
            && let LedgerRequest::WatchLeader {
                seen_entry: Some(seen),
                ..
            }
            | LedgerRequest::WitnessedGroup(Some(seen), _) = request
        {
            self.record_worker_entry(worker, seen);
        }
        if !matches!(request, LedgerRequest::FetchInput { .. }) {
            self.wait_for_first_commit().await;
            if self.require_leadership().is_ok() {
                self.replica.wait_for_ledger_time().await;
            }
        }
        let needs_history = matches!(
            request,
            LedgerRequest::Bank(..)
                | LedgerRequest::Witnessed(..)
                | LedgerRequest::Group(_)
                | LedgerRequest::WitnessedGroup(..)
        );
        if needs_history && let Err(error) = self.commit_min_version().await {
            return self.convert_error(error);
        }
        let result = match (caller, request) {
            (
                _,
                LedgerRequest::WatchLeader {
                    known_term,
                    wait_ms,
                    ..
                },
            ) => {
                if let NodeId::Worker(worker) = caller {
                    self.observations.lock().record_poll(worker, wait_ms);
                }
                return LedgerResponse::Leader(self.wait_for_leader(known_term, wait_ms).await);
            }
            (
                NodeId::Agent(_) | NodeId::Worker(_),
                LedgerRequest::Relay {
                    leader,
                    request,
                    timeout_ms,
                },
            ) => Ok(self
                .relay_request(caller, leader, request, timeout_ms)
                .await),
            (_, LedgerRequest::GetVoterStatus) => Ok(LedgerResponse::VoterStatus(self.is_voter())),
            (NodeId::Worker(_), LedgerRequest::FetchInput { agent, digest }) => {
                Ok(LedgerResponse::Input(self.serve_input(agent, digest).await))
            }
            (NodeId::Worker(worker), LedgerRequest::ReportKeys(keys)) => {
                self.record_worker_keys(worker, keys);
                Ok(LedgerResponse::KeysRecorded)
            }
            (NodeId::Agent(agent), LedgerRequest::Bank(record_id, request)) => {
                self.serve_bank(agent, record_id, request).await
            }
            (NodeId::Agent(agent), LedgerRequest::Witnessed(seen, record_id, request)) => {
                self.serve_witness(agent, seen, record_id, request).await
            }
            (NodeId::Ledger(replica), LedgerRequest::Export(cursor)) => {
                self.export_page(replica.shard, cursor).await
            }
            (NodeId::Worker(worker), LedgerRequest::Group(request)) => {
                self.handle_group_request(worker, request).await
            }
            (NodeId::Worker(worker), LedgerRequest::WitnessedGroup(_, request)) => {
                self.serve_worker_witness(worker, request).await
            }
            _ => Err(RequestError::Rejected(format!(
                "the role of {caller} is not authorized for this request"
            ))),
        };
        result.unwrap_or_else(|error| self.convert_error(error))
    }

    fn build_leader_hint(&self, status: &Status) -> Option<LeaderHint> {
        Some(LeaderHint {
            epoch: self.config.identity.epoch,
            term: status.term,
            replica: status.leader?,
        })
    }

    fn convert_error(&self, error: RequestError) -> LedgerResponse {
        match error {
            RequestError::NotLeader => {
                let hint = self.build_leader_hint(&self.status.borrow());
                LedgerResponse::NotLeader(
                    hint.filter(|hint| hint.replica != self.config.replica_index),
                )
            }
            RequestError::OutcomeUnknown => LedgerResponse::OutcomeUnknown,
            RequestError::OutcomeLost(job_id) => {
                LedgerResponse::Bank(BankResponse::OutcomeLost(job_id))
            }
            RequestError::Rejected(reason) => {
                metrics::counter!("bulwark_ledger_rejected_requests_total").increment(1);
                LedgerResponse::Rejected(reason)
            }
            RequestError::Store(error) => {
                self.report_store_failure(error);
                LedgerResponse::OutcomeUnknown
            }
        }
    }

    /// Handles a request that the authenticated replica `from_index` of this shard passed to
    /// [`Network::call`]. Call it in arrival order, and await the returned futures concurrently.
    pub fn handle_peer_request(
        self: &Arc<Self>,
        from_index: ReplicaIndex,
        request: Bytes,
    ) -> BoxFuture<'static, Bytes> {
        self.record_peer_call(from_index);
        if request.first() != Some(&PEER_REQUEST_TAG) {
            return (self.replica).handle_peer_request(from_index, request);
        }
        let ledger = self.clone();
        let respond = async move {
            let response = match wire::decode(&request[1..]) {
                Ok(PeerRequest::GetVoterStatus) => PeerResponse::VoterStatus(ledger.is_voter()),
                Ok(
                    request @ (PeerRequest::GetIntactIdentity
                    | PeerRequest::FetchArchivePage { .. }),
                ) => ledger.answer_log_reader(request).await,
                Ok(PeerRequest::GetInstallation) => {
                    PeerResponse::Installation(ledger.build_installation())
                }
                Ok(PeerRequest::GetServiceHealth) => {
                    PeerResponse::ServiceHealth(ledger.measure_health())
                }
                Ok(PeerRequest::GetVersion) => PeerResponse::Version(wire::WIRE_VERSION),
                Ok(PeerRequest::FetchEntries(sequences)) => ledger.serve_fetch(sequences).await,
                Ok(PeerRequest::CallAgent {
                    agent,
                    request,
                    timeout_ms,
                }) => ledger.relay_call(agent, request, timeout_ms).await,
                Ok(PeerRequest::ServeClient {
                    client,
                    key_digests,
                    request,
                }) => Box::pin(ledger.serve_relayed_request(client, &key_digests, &request)).await,
                Err(error) => PeerResponse::Failed(error.to_string()),
            };
            wire::encode(&response)
        };
        respond.boxed()
    }

    /// Returns whether this replica has recovered, and so counts toward the shard's majority.
    pub fn is_voter(&self) -> bool {
        matches!(self.status.borrow().role, Role::Follower | Role::Leader)
    }

    fn list_peers(&self) -> impl Iterator<Item = ReplicaIndex> + use<> {
        let own_index = self.config.replica_index;
        (0..self.config.replica_count).filter(move |&index| index != own_index)
    }

    /// A replica that cannot read its store stops, so that another one leads.
    fn report_store_failure(&self, error: StoreError) {
        if let StoreError::Corrupt(_) = error {
            self.shared.store.mark_corrupt();
        }
        self.store_failure.send_replace(Some(error));
    }

    /// Followers name a new leader before it has committed an entry, so clients can arrive early.
    /// Refusing them would cost a round trip and their retry interval.
    async fn wait_for_first_commit(&self) {
        let own_index = Some(self.config.replica_index);
        let is_settled =
            |status: &Status| status.leader != own_index || status.role == Role::Leader;
        if !is_settled(&self.status.borrow()) {
            drop(self.status.clone().wait_for(is_settled).await);
        }
    }

    async fn wait_for_leader(&self, known_term: u64, wait_ms: u32) -> Option<LeaderHint> {
        let own_index = Some(self.config.replica_index);
        // This replica names itself only once it serves.
        let is_known = |status: &Status| {
            status.leader.is_some() && (status.leader != own_index || status.role == Role::Leader)
        };
        let mut receiver = self.status.clone();
        let change = receiver.wait_for(|status| status.term > known_term && is_known(status));
        drop(timeout_at(compute_wait_deadline(wait_ms), change).await);
        let status = self.status.borrow();
        self.build_leader_hint(&status)
            .filter(|_| is_known(&status))
    }

    fn require_leadership(&self) -> Result<(), RequestError> {
        let is_leader = self.status.borrow().role == Role::Leader;
        is_leader.then_some(()).ok_or(RequestError::NotLeader)
    }

    /// Returns the current ledger time if this replica leads. It also fails for a round trip after a pause.
    fn get_leader_time(&self) -> Result<Timestamp, RequestError> {
        self.require_leadership()?;
        let time = self.replica.get_ledger_time();
        time.map(Timestamp).ok_or(RequestError::NotLeader)
    }

    /// Returns the time up to which the state has every report, at ledger time `now`. Offers age by this time,
    /// since a slow commit says nothing of a group.
    fn compute_report_time(&self, now: Timestamp) -> Timestamp {
        now.subtract_ms(self.replica.get_commit_lag().as_millis() as u64)
    }

    /// Like [`Self::get_leader_time`], for a request that has waited. A pause meanwhile does not fail it.
    async fn wait_for_leader_time(&self) -> Result<Timestamp, RequestError> {
        self.require_leadership()?;
        self.replica.wait_for_ledger_time().await;
        self.get_leader_time()
    }

    /// No job waits for a few acknowledgements, or for the report of an idle group with its full stock.
    fn select_urgency(&self, command: &Command) -> Urgency {
        let is_deferrable = match command {
            Command::AcknowledgeCallbacks { sequences, .. } => {
                sequences.len() <= MAX_DEFERRED_CALLBACK_COUNT
            }
            Command::DiscardCallbacks { .. } => true,
            Command::Report { worker, report } => {
                (self.shared.core.lock().state).is_offer_unchanged(worker.group, report)
            }
            _ => false,
        };
        if is_deferrable {
            Urgency::Deferrable
        } else {
            Urgency::Immediate
        }
    }

    async fn propose_command(&self, command: Command) -> Result<CommandResult, RequestError> {
        let urgency = self.select_urgency(&command);
        let proposal = (self.replica).propose_with_urgency(command.encode(), urgency);
        drop(command);
        Ok(proposal.await?)
    }

    /// Waits for the event of `subscription` or for `deadline`, and fails when leadership ends.
    async fn wait_for_event(
        &self,
        mut subscription: watch::Receiver<()>,
        deadline: Instant,
    ) -> Result<(), RequestError> {
        let mut status = self.status.clone();
        tokio::select! {
            biased;
            _ = timeout_at(deadline, subscription.changed()) => Ok(()),
            _ = status.wait_for(|status| status.role != Role::Leader) => Err(RequestError::NotLeader),
        }
    }
}
