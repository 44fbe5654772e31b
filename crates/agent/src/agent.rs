//! The state that an agent's tasks share.

use std::{
    fs,
    path::PathBuf,
    sync::{Arc, atomic::AtomicBool},
};

use bulwark_contributor::KeyCache;
use bulwark_holds::{BootTime, HoldKeeper};
use bulwark_journal::Uptime;
use bulwark_messages::{document::JobDocument, ledger_api::JobRecord};
use bulwark_node::{NodeContext, Readiness};
use bulwark_submitter::Submitter;
use bulwark_transport::Network;
use bulwark_types::{
    book::{BookAgreement, FutureBooks},
    ids::{AgentId, BankId, JobId, PublicKey},
    job::JobHeader,
    keys::RootSecret,
    policy::PolicySet,
    record::SignedRecord,
    topology::Topology,
    verdict::UnmaskError,
};
use tokio::sync::{Semaphore, watch};
use tokio_util::sync::CancellationToken;

use crate::{
    agent_metrics::AgentMetrics,
    callback_holds::CallbackHolds,
    contributor::Contributor,
    ledger::LedgerError,
    readers::Readers,
    secret_evidence::{SecretError, SecretEvidence},
    shard::{Shard, ShardView},
    shards::Shards,
};

/// Concurrent exports and statements.
const MAX_SCAN_COUNT: usize = 4;

pub struct Agent {
    pub id: AgentId,
    pub bank: BankId,
    pub network: Network,
    pub shards: Shards,
    pub secret_evidence: SecretEvidence,
    pub contributor: Contributor,
    pub submitter: Submitter,
    pub holds: HoldKeeper,
    pub hold_path: PathBuf,
    pub book_agreement: watch::Sender<BookAgreement>,
    /// Whether the agent has no connection to most running banks, which therefore lack its keys.
    pub is_isolated: AtomicBool,
    /// Whether the first shard has answered that no agent of the bank has, or has had, a webhook.
    pub is_polling_bank: AtomicBool,
    pub callback_holds: CallbackHolds,
    pub scan_permits: Arc<Semaphore>,
    pub metrics: AgentMetrics,
    pub readiness: Readiness,
    pub shutdown: CancellationToken,
    topology: watch::Receiver<Arc<Topology>>,
    policies: watch::Receiver<Arc<PolicySet>>,
    secret: watch::Receiver<Arc<RootSecret>>,
    verifying_key: KeyCache<PublicKey>,
}

pub fn read_boot_time() -> BootTime {
    let Uptime {
        boot_id,
        elapsed_ms,
    } = Uptime::now();
    BootTime {
        boot_id,
        elapsed_ms,
    }
}

impl Agent {
    pub fn new(
        id: AgentId,
        context: &NodeContext,
        contributor: Contributor,
        future_books: FutureBooks,
    ) -> Self {
        let bank = id.bank;
        let topology = context.topology.borrow().clone();
        let secret = context.root_secret.borrow().clone();
        let hold_path = context.config.data_directory.join(bulwark_holds::FILE_NAME);
        Self {
            id,
            bank,
            secret: context.root_secret.clone(),
            network: context.network.clone(),
            shards: Shards::new(&topology, &context.network, &context.config.data_directory),
            secret_evidence: SecretEvidence::load(
                &context.config.data_directory,
                &secret,
                context.records.get_record().slots.list_used_shards(),
            ),
            contributor,
            submitter: Submitter::new(bank),
            // An unreadable file is like a lost one.
            holds: HoldKeeper::new(
                id.index,
                &secret,
                &fs::read(&hold_path).unwrap_or_default(),
                read_boot_time(),
            ),
            hold_path,
            book_agreement: watch::Sender::new(BookAgreement::new(&secret, id.index, future_books)),
            is_isolated: AtomicBool::new(false),
            is_polling_bank: AtomicBool::new(false),
            callback_holds: CallbackHolds::default(),
            scan_permits: Semaphore::new(MAX_SCAN_COUNT).into(),
            metrics: AgentMetrics::register(),
            readiness: context.readiness.clone(),
            shutdown: context.shutdown.clone(),
            topology: context.topology.clone(),
            policies: context.policies.clone(),
            verifying_key: KeyCache::default(),
        }
    }

    pub fn get_secret(&self) -> Arc<RootSecret> {
        self.secret.borrow().clone()
    }

    pub fn get_record(&self) -> SignedRecord {
        self.network.get_records().get_record()
    }

    pub fn get_topology(&self) -> Arc<Topology> {
        self.topology.borrow().clone()
    }

    /// Compares the keys with which this agent seals with the members' keys in `view`.
    pub fn find_readers<'a>(&self, view: &'a ShardView) -> Readers<'a> {
        let secret = self.get_secret();
        Readers {
            topology: self.get_topology(),
            verifying_key: *(self.verifying_key)
                .lock_keys(&secret, || secret.derive_verifying_key()),
            configuration: &view.configuration,
            statuses: &view.groups,
        }
    }

    /// Returns whether the bank has another agent.
    pub fn has_sibling(&self) -> bool {
        self.topology.borrow().get_agent_count(self.bank) > 1
    }

    /// Waits until the topology gives the bank more agents than `count`, and returns how many.
    pub async fn wait_for_agent_count_above(&self, count: u8) -> u8 {
        let get_count = |topology: &Arc<Topology>| topology.get_agent_count(self.bank);
        let mut receiver = self.topology.clone();
        let changed = receiver.wait_for(|topology| get_count(topology) > count);
        match changed.await.map(|topology| get_count(&topology)) {
            Ok(count) => count,
            Err(_) => std::future::pending().await,
        }
    }

    pub fn get_policies(&self) -> Arc<PolicySet> {
        self.policies.borrow().clone()
    }

    /// Returns the shard that answers for `job_id`, which may come from a client.
    pub fn find_job_shard(&self, job_id: JobId) -> Result<&Shard, LedgerError> {
        self.shards
            .get_holder(self.topology.borrow().get_job_shard(job_id))
    }

    /// Puts the callback of the terminal job with `job_id` into an outbox that outlasts the removal of its shard.
    pub async fn redeliver_callback(
        &self,
        job_id: JobId,
    ) -> Result<Option<JobRecord>, LedgerError> {
        let shard = self.find_job_shard(job_id)?;
        let redeliver_at_heir = async || {
            let retirement = self.get_record().retirements.get(&shard.id).cloned();
            match retirement {
                Some(retirement) => {
                    let heir = self.shards.get_holder(retirement.heir)?;
                    heir.ledger.redeliver_callback(job_id).await
                }
                None => Ok(None),
            }
        };
        if let Some(record) = redeliver_at_heir().await? {
            return Ok(Some(record));
        }
        let record = shard.ledger.redeliver_callback(job_id).await?;
        // A heir that still lacks the job has yet to ask for the page with this redelivery.
        redeliver_at_heir().await?;
        Ok(record)
    }

    /// Reads the job with `job_id`, without waiting for its end.
    pub async fn fetch_job(&self, job_id: JobId) -> Result<Option<JobRecord>, LedgerError> {
        let shard = self.get_topology().get_job_shard(job_id);
        (self.shards.call_holder(shard, |ledger| {
            ledger.fail_if_down(ledger.get_job(job_id, 0))
        }))
        .await
    }

    /// # Panics
    /// Unless [`Self::find_job_shard`] has accepted `job_id`.
    pub fn get_job_shard(&self, job_id: JobId) -> &Shard {
        &self.shards[&self.topology.borrow().get_job_shard(job_id)]
    }

    /// Waits until the root secret may be used for `job_id`.
    pub async fn wait_for_verified_secret(&self, job_id: JobId) -> Result<(), SecretError> {
        let shard = self.topology.borrow().get_job_shard(job_id);
        let Ok(ledger) = self.shards.get_holder(shard).map(|shard| &shard.ledger) else {
            return self.secret_evidence.wait_until_verified(shard).await;
        };
        tokio::select! {
            biased;
            result = self.secret_evidence.wait_until_verified(shard) => result,
            error = ledger.liveness.wait_for_outage() => Err(SecretError::Unverified(shard, error.to_string())),
        }
    }

    pub fn build_document(&self, record: &JobRecord) -> Result<JobDocument, UnmaskError> {
        let secret = self.get_secret();
        match self.may_have_lost_secret(&record.header) {
            true => Ok(JobDocument::build_after_secret_loss(record, &secret)),
            false => JobDocument::build(record, &secret),
        }
    }

    /// Returns whether a secret that the bank has lost can have submitted the job `header`.
    pub fn may_have_lost_secret(&self, header: &JobHeader) -> bool {
        (self.get_topology().banks.get(&self.bank))
            .is_some_and(|entry| entry.may_have_lost_secret(header.deadline))
    }
}
