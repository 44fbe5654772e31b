//! The hosts of the agents that answer a leader's collection. Their contributors, submitters and budgets are the
//! production code. A bank's agents share one journal, which no crash damages.

use std::{collections::BTreeMap, sync::Arc};

use bulwark_consensus::ReplicaIndex;
use bulwark_contributor::{
    Contributor, GroupReaders, Host, JournalUnavailable, Positions, Refusal,
};
use bulwark_journal::{JournalError, MemoryJournal, MemoryTable};
use bulwark_messages::{
    batch_api::{CollectionRequest, CollectionResponse, PositionRequest, Vote},
    heartbeat::Heartbeat,
    ledger_api::{
        BankRequest, BankResponse, ContributionSpan, ContributionUse, HistoryBounds, LedgerRequest,
        LedgerResponse,
    },
};
use bulwark_sealing::testing::TestCluster;
use bulwark_simulation_runtime::{ProcessIndex, sleep_ms};
use bulwark_submitter::Submitter;
use bulwark_transport::RecordStore;
use bulwark_types::{
    GROUP_SIZE,
    batch::{BatchHeader, BatchInput, BatchPolicy, HashedInput},
    borrower_id::PositionQuery,
    ids::{AgentId, BankId, NodeId, ShardId, WorkerId},
    keys::RootSecret,
    policy::PositionGrid,
    time::Timestamp,
    topology::Topology,
    wire,
};
use bytes::Bytes;
use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;
use rand::{CryptoRng, Rng, SeedableRng, rngs::StdRng};
use tokio::time::Instant;

use crate::world::{
    World,
    ledger_client::LedgerClient,
    workload::{InputDefect, MAX_QUERY_COUNT, get_bank_defect, get_sole_group},
};

const LEDGER_TIMEOUT_MS: u64 = 1000;
/// No unit of budget returns during a run.
const BUDGET_WINDOW_SECONDS: u32 = 86_400;
const MAX_SYNC_MS: u64 = 2;

/// What an agent loses in a crash.
struct Process {
    client: LedgerClient,
    contributor: Contributor,
}

pub struct AgentHost {
    pub id: AgentId,
    pub secret: Arc<RootSecret>,
    /// It keeps only derived keys.
    pub submitter: Submitter,
    journal: Arc<Mutex<MemoryJournal>>,
    process: Mutex<Option<Arc<Process>>>,
}

/// Returns each bank's first agent in the order of the banks, and then the further agents.
pub fn create_agent_hosts(cluster: &TestCluster) -> Vec<AgentHost> {
    let mut hosts = BTreeMap::new();
    for (&bank, entry) in &cluster.topology.banks {
        let journal = Arc::new(Mutex::new(MemoryJournal::new(
            MAX_QUERY_COUNT as u32,
            BUDGET_WINDOW_SECONDS,
        )));
        for index in 0..entry.list_endpoints().count() as u8 {
            let host = AgentHost {
                id: AgentId { bank, index },
                secret: cluster.secrets[&NodeId::Agent(bank.into())].clone().into(),
                submitter: Submitter::new(bank),
                journal: journal.clone(),
                process: Mutex::default(),
            };
            hosts.insert((index, bank), host);
        }
    }
    hosts.into_values().collect()
}

impl AgentHost {
    pub fn is_running(&self) -> bool {
        self.process.lock().is_some()
    }

    pub fn discard_memory(&self) {
        self.process.lock().take();
    }
}

impl World {
    pub fn get_agent(&self, process: ProcessIndex) -> &AgentHost {
        &self.agents[usize::from(process - self.count_servers())]
    }

    pub fn get_agent_index(&self, agent: AgentId) -> ProcessIndex {
        let index = self.agents.iter().position(|host| host.id == agent);
        self.count_servers() + index.expect("the topology has the agent") as u8
    }

    pub fn start_agent(self: &Arc<Self>, index: ProcessIndex) {
        let host = self.get_agent(index);
        if host.is_running() {
            return;
        }
        let process = Arc::new(Process {
            client: LedgerClient {
                world: self.clone(),
                node: NodeId::Agent(host.id),
                process: index,
                records: RecordStore::new(self.first_record.clone()),
            },
            contributor: Contributor::new(host.id.bank, None),
        });
        *host.process.lock() = Some(process.clone());
        self.scheduler
            .spawn_task(Some(index), async move { process.send_heartbeats().await });
    }

    /// Sends an encoded [`CollectionRequest`] to whichever boot of `agent` it reaches.
    pub fn call_agent(
        self: &Arc<Self>,
        from: ReplicaIndex,
        agent: AgentId,
        request: Bytes,
    ) -> BoxFuture<'static, Option<Bytes>> {
        // A corrupted `FetchInput` can name any agent.
        if self.agents.iter().all(|host| host.id != agent) {
            return Box::pin(std::future::ready(None));
        }
        let to = self.get_agent_index(agent);
        self.call_process(from, to, request, move |world, request| {
            let process = world.get_agent(to).process.lock().clone()?;
            if let Some(corrupted) = world.corrupt_message(&request) {
                (world.scheduler)
                    .spawn_task(Some(to), process.clone().answer_call(corrupted).map(drop));
            }
            let response = process.answer_call(wire::decode(&request).expect("a request decodes"));
            Some(response.boxed())
        })
    }
}

impl Process {
    fn get_world(&self) -> &Arc<World> {
        &self.client.world
    }

    fn get_host(&self) -> &AgentHost {
        self.get_world().get_agent(self.client.process)
    }

    async fn call_ledger(&self, request: BankRequest) -> Result<BankResponse, Refusal> {
        let request = LedgerRequest::Bank(self.client.records.get_id(), request);
        match self.client.request(request, LEDGER_TIMEOUT_MS).await.0 {
            Some(LedgerResponse::Bank(response)) => Ok(response),
            _ => Err(Refusal::LedgerUnavailable),
        }
    }

    async fn send_heartbeats(&self) {
        loop {
            let heartbeat = Heartbeat {
                contribution_delay_ms: self.contributor.delay_meter.get_delay_ms(Instant::now()),
                ..Heartbeat::default()
            };
            if !matches!(
                self.call_ledger(BankRequest::Heartbeat(heartbeat)).await,
                Ok(BankResponse::Heartbeat(_))
            ) {
                sleep_ms(20).await;
            }
        }
    }

    async fn answer_call(self: Arc<Self>, request: CollectionRequest) -> Bytes {
        let (contributor, submitter, world) = (
            &self.contributor,
            &self.get_host().submitter,
            self.get_world(),
        );
        let response = match request {
            CollectionRequest::SealPositions(request, keys) => {
                let mut vote = contributor.seal_positions(&*self, &request, &keys).await;
                if !world.is_fuzzing {
                    self.falsify_input(&request, &mut vote);
                }
                CollectionResponse::Vote(vote)
            }
            CollectionRequest::SealApplications(request) => CollectionResponse::Vote(
                submitter
                    .seal_applications(&*self, contributor, &request)
                    .await,
            ),
            CollectionRequest::EncryptBorrowers(jobs) => CollectionResponse::Borrowers(
                submitter
                    .encrypt_borrowers(&*self, world.shard, &jobs)
                    .await,
            ),
            CollectionRequest::FetchInput(digest) => {
                CollectionResponse::Input(contributor.find_input(world.shard, digest))
            }
        };
        tracing::trace!(agent = %self.get_host().id, "{:.400}", format!("{response:?}"));
        let bytes = wire::encode(&response);
        (world.corrupt_message::<CollectionResponse>(&bytes))
            .map_or(bytes, |corrupted| wire::encode(&corrupted))
    }

    /// Lets a dishonest bank vote for another input than its contributor has sealed.
    fn falsify_input(&self, request: &PositionRequest, vote: &mut Vote) {
        let (world, bank, header) = (self.get_world(), self.get_host().id.bank, &request.header);
        let Some(defect) = get_bank_defect(bank, header).filter(|_| vote.input_digest.is_some())
        else {
            return;
        };
        let books = world.books.lock();
        let positions = Vec::from_iter(header.rows.iter().enumerate().map(|(index, row)| {
            let is_refused = vote.failures.iter().any(|(rows, _)| rows.contains(index));
            (!is_refused).then(|| books.get_job_position(row.job_id, bank))
        }));
        let mut rng = self.create_rng();
        let wrong_member =
            (defect == InputDefect::InconsistentShare).then(|| rng.random_range(0..GROUP_SIZE));
        let input = (world.cluster.lock().sealers.get_mut(&bank))
            .expect("the bank exists")
            .seal_positions_with_seeds(
                &world.topology,
                header,
                &positions,
                &mut rng,
                |member, seed| seed.map(|byte| byte ^ u8::from(Some(member) == wrong_member)),
            );
        let mut bytes = input.expect("the group exists").get_input().0.to_vec();
        if defect == InputDefect::AlteredCiphertext {
            let index = bytes.len() / 2;
            bytes[index] ^= 1;
        }
        let input = HashedInput::new(BatchInput(bytes.into()));
        self.contributor
            .send_input(self, header, request.member_mask, &input);
        vote.input_digest = Some(input.get_digest());
    }
}

impl Host for Process {
    type Storage = MemoryTable;

    fn get_topology(&self) -> Arc<Topology> {
        self.get_world().topology.clone()
    }

    fn get_secret(&self) -> Arc<RootSecret> {
        self.get_host().secret.clone()
    }

    fn create_rng(&self) -> impl CryptoRng {
        StdRng::from_seed(self.get_world().random.lock_rng().random())
    }

    fn get_ledger_time(&self, _: ShardId) -> Option<Timestamp> {
        let world = self.get_world();
        Some(
            world
                .get_true_time()
                .subtract_ms(world.topology.settings.clock_skew_bound_ms),
        )
    }

    fn is_isolated(&self) -> bool {
        false
    }

    fn check_policy(&self, policy: &BatchPolicy) -> Result<Option<PositionGrid>, Refusal> {
        let policies = &self.get_world().policies;
        (policies
            .get_by_digest(&policy.digest)
            .map(|policy| policy.position_grid))
        .ok_or(Refusal::PolicyNotApproved(policy.digest))
    }

    async fn wait_for_verified_secret(&self, _: ShardId) -> Result<(), Refusal> {
        Ok(())
    }

    async fn find_group_readers(&self, header: &BatchHeader) -> Result<GroupReaders, Refusal> {
        if get_sole_group(self.get_host().id.bank, header)
            .is_some_and(|group| group != header.group)
        {
            return Err(Refusal::KeyMismatch(header.group));
        }
        Ok(GroupReaders {
            mask: (1 << GROUP_SIZE) - 1,
            table_id: self
                .get_world()
                .cluster
                .lock()
                .table_ids
                .get(&header.group)
                .copied(),
        })
    }

    async fn look_up_positions(
        &self,
        rows: &[PositionQuery<'_>],
        _: &PositionRequest,
    ) -> Result<Positions, Refusal> {
        let (books, bank) = (self.get_world().books.lock(), self.get_host().id.bank);
        let amounts =
            (rows.iter()).map(|row| books.get_position(row.applicants[0].as_submitted(), bank));
        Ok(Positions {
            amounts: Vec::from_iter(amounts).into(),
            book_claim: None,
            hold_epoch: 0,
        })
    }

    fn send_to_worker(&self, worker: WorkerId, message: Bytes) {
        (self.get_world()).send_member_message(
            self.client.process,
            self.client.node,
            worker,
            &message,
        );
    }

    async fn run_journal<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut MemoryJournal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<(T, impl Future<Output = Result<(), JournalUnavailable>>), JournalUnavailable> {
        let journal = &mut self.get_host().journal.lock();
        let output = operation(journal).expect("a journal in memory cannot fail");
        journal.take_audit_rows();
        Ok((
            output,
            sleep_ms(self.get_world().random.draw_in(0..=MAX_SYNC_MS)).map(Ok),
        ))
    }

    async fn check_contributions(
        &self,
        _: ShardId,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, Refusal> {
        let spans = spans.to_vec();
        match self
            .call_ledger(BankRequest::CheckContributions { submitter, spans })
            .await?
        {
            BankResponse::ContributionUses(uses) => Ok(uses),
            _ => Err(Refusal::LedgerUnavailable),
        }
    }

    async fn get_history_bounds(&self, shard: ShardId) -> Result<HistoryBounds, Refusal> {
        match self
            .call_ledger(BankRequest::GetHistoryBounds(shard))
            .await?
        {
            BankResponse::HistoryBounds(bounds) => Ok(bounds),
            _ => Err(Refusal::LedgerUnavailable),
        }
    }
}
