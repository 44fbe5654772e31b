//! Gives the holds the agent's secret, shards, siblings, book and file.

use std::{
    fs::OpenOptions,
    io::{self, Write},
    path::Path,
    sync::Arc,
};

use bulwark_holds::{
    BookedLoans, BootTime, FileWrite, Host, JobOutcome, timing::REPLICATION_TIMEOUT,
};
use bulwark_messages::{agent_api::AgentRequest, document::JobDocument};
use bulwark_positions::{FundedLoan, LookupRequest};
use bulwark_storage::replace_private_file;
use bulwark_transport::Channel;
use bulwark_types::{
    expiry_clock::ExpiryClock,
    hold_table::{HoldPage, HoldSync},
    ids::{AgentId, JobId, NodeId, ShardId},
    keys::RootSecret,
    record::MemberRole,
    time::Timestamp,
    wire,
};
use bytes::Bytes;
use rand::CryptoRng;

use crate::{
    agent::{Agent, read_boot_time},
    ledger::LedgerError,
    shard::Shard,
};

/// Why a bank that no check asks can neither place nor fund a hold.
pub const INQUIRY_ONLY_CAUSE: &str = "needs a bank that contributes, and this one is inquiry-only";

pub fn build_funded_loan(loan: &bulwark_holds::FundedLoan) -> FundedLoan<'_> {
    FundedLoan {
        loan_id: &loan.funding.loan_id,
        borrower_ids: &loan.borrower_ids,
        funded_at: loan.funding.funded_at,
    }
}

fn get_outcome(document: &JobDocument) -> JobOutcome {
    match document.verdict {
        Some(verdict) if verdict.approved => JobOutcome::Approved,
        _ if document.unreadable => JobOutcome::Unknown,
        _ if document.state.is_terminal() => JobOutcome::Declined,
        _ => JobOutcome::Live,
    }
}

fn write_content(path: &Path, write: FileWrite) -> io::Result<()> {
    if write.is_replacement {
        return replace_private_file(path, &write.encode_content());
    }
    // A deleted file fails here, and is then replaced.
    let mut file = OpenOptions::new().append(true).open(path)?;
    file.write_all(&write.encode_content())?;
    file.sync_data()
}

impl Agent {
    /// Releases the claims of the jobs that `documents` show as not approved. Call it before a desk gets them.
    pub async fn settle_claims(&self, documents: &[JobDocument]) {
        let outcomes = (documents.iter()).map(|document| (document.job_id, get_outcome(document)));
        self.holds.settle_jobs(self, Vec::from_iter(outcomes)).await;
    }
}

pub async fn keep_holds_forever(agent: Arc<Agent>) {
    agent.holds.run_tasks(&*agent).await
}

/// Keeps `/readyz` failing while the agent may lack holds. A usual start is no fault, and ends with `on_started`.
pub async fn report_hold_faults_forever(agent: &Agent, on_started: impl FnOnce()) {
    let mut fault = agent.holds.wait_for_start().await;
    agent.readiness.set_fault("holds", fault.clone());
    on_started();
    loop {
        fault = agent.holds.watch_fault(fault.as_deref()).await;
        agent.readiness.set_fault("holds", fault.clone());
    }
}

impl Host for Agent {
    fn get_secret(&self) -> Arc<RootSecret> {
        self.get_secret()
    }

    fn has_lost_secret_of(&self, time: Timestamp) -> bool {
        (self.get_topology().banks.get(&self.bank))
            .is_some_and(|entry| entry.may_have_lost_secret(time))
    }

    fn was_lender_before_recovery(&self, id: ShardId) -> bool {
        let (record, shard) = (self.get_record(), self.shards.get(id).ok());
        let get_seen_epoch = |shard: &Shard| {
            Some(
                shard
                    .ledger
                    .client
                    .watch_seen_entries()
                    .borrow()
                    .last()?
                    .position
                    .epoch,
            )
        };
        let epoch = shard
            .and_then(get_seen_epoch)
            .unwrap_or(0)
            .max(record.get_epoch(id));
        // The record can still lack the recovery. Those of epoch 0 precede the first release with holds.
        let revision =
            (record.find_recovery(id, epoch)).map_or(u64::MAX, |recovery| recovery.revision);
        epoch > 0
            && record.members.get(&self.bank).is_some_and(|member| {
                member.lender_until > 0
                    || (member.role == MemberRole::Lender && member.lender_from < revision)
            })
    }

    fn get_agent_count(&self) -> u8 {
        self.get_topology().get_agent_count(self.bank)
    }

    fn get_inquiry_only_revision(&self) -> Option<u64> {
        self.get_record().get_inquiry_only_revision(self.bank)
    }

    fn has_book(&self) -> bool {
        self.contributor.positions.has_book()
    }

    fn create_rng(&self) -> impl CryptoRng {
        rand::rng()
    }

    fn get_ledger_time(&self, shard: ShardId) -> Option<Timestamp> {
        self.shards.get(shard).ok()?.get_ledger_time()
    }

    fn get_expiry_clock(&self, shard: ShardId) -> Option<ExpiryClock> {
        self.shards.get(shard).ok()?.get_expiry_clock()
    }

    fn read_boot_time(&self) -> BootTime {
        read_boot_time()
    }

    async fn sync_shard(&self, shard: ShardId, request: HoldSync) -> Option<HoldPage> {
        let call = self.shards.get(shard).ok()?.ledger.sync_holds(request);
        (call.await)
            .inspect_err(|error| tracing::debug!(%error, %shard, "cannot read the holds"))
            .ok()
    }

    async fn fetch_outcome(&self, job_id: JobId, wait_ms: u32) -> Option<JobOutcome> {
        match self
            .find_job_shard(job_id)
            .ok()?
            .ledger
            .get_job(job_id, wait_ms)
            .await
        {
            Ok(Some(record)) => Some(
                (self.build_document(&record))
                    .map_or(JobOutcome::Live, |document| get_outcome(&document)),
            ),
            Ok(None) | Err(LedgerError::OutcomeLost(_)) => Some(JobOutcome::Unknown),
            Err(_) => None,
        }
    }

    async fn call_sibling(&self, index: u8, message: Bytes) -> Option<Bytes> {
        let node = NodeId::Agent(AgentId { index, ..self.id });
        let request = wire::encode(&AgentRequest::StoreClaims(message));
        let call = (self.network).call(node, Channel::Agent, request, REPLICATION_TIMEOUT);
        wire::decode(&call.await.ok()?).ok()
    }

    async fn find_booked_loans(&self, loans: &[bulwark_holds::FundedLoan]) -> Option<BookedLoans> {
        let funded_loans = Vec::from_iter(loans.iter().map(build_funded_loan));
        let request = LookupRequest {
            applicants: &[],
            funded_loans: &funded_loans,
        };
        let lookup = self.contributor.positions.read_book(request).await.ok()?;
        let is_exclusive = |version| {
            self.book_agreement
                .borrow()
                .check_exclusive(version)
                .is_ok()
        };
        lookup
            .version
            .is_none_or(is_exclusive)
            .then_some(BookedLoans {
                is_booked: lookup.is_booked,
                as_of: lookup.as_of,
                origin: lookup.origin,
            })
    }

    async fn write_file(&self, write: FileWrite) -> io::Result<()> {
        let path = self.hold_path.clone();
        tokio::task::spawn_blocking(move || write_content(&path, write)).await?
    }
}
