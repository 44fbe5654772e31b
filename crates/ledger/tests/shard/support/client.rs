//! The requests of one bank and one group, repeated until they succeed.

use std::{
    convert::Infallible,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering},
    },
    time::Duration,
};

use bulwark_ledger::testing::{build_callback_poll, build_job_id, build_report};
use bulwark_messages::ledger_api::{
    Account, BankRequest, BankResponse, CallbackId, CallbackPage, Directory, GroupKey,
    GroupRequest, GroupResponse, JobRecord, JobScan, JobState, LedgerRequest, LedgerResponse,
    REPORT_INTERVAL_MS,
};
use bulwark_messages::{batch_api::CheckSubmission, lease_api::RowCompletion};
use bulwark_types::{
    batch::CommittedLease,
    ids::{BankId, FencingToken, GroupId, NodeId, WorkerId},
    time::Timestamp,
};
use futures::future::join_all;

use super::{Shard, banks::build_submission, signer::Signer, wait_until};

pub const BANK: BankId = BankId(0);
pub const WORKER: WorkerId = WorkerId {
    group: GroupId(0),
    member: 0,
};

/// Returns the content of a response, and panics on another variant.
macro_rules! expect_variant {
    ($response:expr, $variant:path) => {
        match $response {
            $variant(content) => content,
            other => panic!("expected {}, got {other:?}", stringify!($variant)),
        }
    };
}
pub(crate) use expect_variant;

pub struct Client {
    pub shard: Shard,
    pub signer: Signer,
    report_count: AtomicU64,
    coordinator_term: AtomicU64,
}

impl Client {
    /// Starts a shard in which [`WORKER`] coordinates its group under term 1.
    pub async fn create() -> Self {
        Self::create_with_signer(Signer::new(1)).await
    }

    pub async fn create_with_signer(signer: Signer) -> Self {
        let client = Self {
            shard: Shard::create().await,
            signer,
            report_count: AtomicU64::new(0),
            coordinator_term: AtomicU64::new(0),
        };
        for member in 0..3 {
            client
                .vote_for_key(WorkerId { member, ..WORKER }, &client.signer)
                .await;
        }
        client.claim_coordinator().await;
        client
    }

    fn get_term(&self) -> u64 {
        self.coordinator_term.load(Ordering::Relaxed)
    }

    pub async fn claim_coordinator(&self) {
        let claim = GroupRequest::ClaimCoordinator {
            previous_term: self.get_term(),
            incarnation: 7 + self.get_term(),
        };
        let record = expect_variant!(self.call_as_worker(claim).await, GroupResponse::Group);
        self.coordinator_term.store(record.term, Ordering::Relaxed);
    }

    pub async fn call_as_bank(&self, bank: BankId, request: BankRequest) -> BankResponse {
        let response = self.shard.send_request(
            NodeId::Agent(bank.into()),
            LedgerRequest::Bank(Default::default(), request),
        );
        expect_variant!(response.await, LedgerResponse::Bank)
    }

    pub async fn submit_as_bank(&self, bank: BankId, job: CheckSubmission) -> BankResponse {
        (self.call_as_bank(bank, BankRequest::SubmitCheck(job.into()))).await
    }

    /// Repeats `job`, each time after a report of the group, until the answer is not a 429.
    pub async fn submit_until_decided(&self, job: &CheckSubmission) -> BankResponse {
        wait_until(async || {
            self.send_report(Vec::new()).await;
            let response = self.submit_as_bank(job.header.submitter, job.clone()).await;
            (!matches!(response, BankResponse::Overloaded { .. })).then_some(response)
        })
        .await
    }

    /// Returns the reason for which the ledger rejects `job`.
    pub async fn expect_rejection(&self, job: CheckSubmission) -> String {
        let request = LedgerRequest::Bank(Default::default(), BankRequest::SubmitCheck(job.into()));
        let response = (self.shard.send_request(NodeId::Agent(BANK.into()), request)).await;
        expect_variant!(response, LedgerResponse::Rejected)
    }

    pub async fn call_as_worker(&self, request: GroupRequest) -> GroupResponse {
        let response = self
            .shard
            .send_request(NodeId::Worker(WORKER), LedgerRequest::Group(request));
        expect_variant!(response.await, LedgerResponse::Group)
    }

    /// Returns the key that the group of `worker` has afterwards.
    pub async fn vote_for_key(&self, worker: WorkerId, signer: &Signer) -> Option<GroupKey> {
        let request = LedgerRequest::Group(GroupRequest::RegisterKey(signer.get_group_key()));
        let response = self
            .shard
            .send_request(NodeId::Worker(worker), request)
            .await;
        let response = expect_variant!(response, LedgerResponse::Group);
        expect_variant!(response, GroupResponse::Group).key
    }

    pub async fn get_directory(&self) -> Box<Directory> {
        expect_variant!(
            self.call_as_bank(BANK, BankRequest::GetDirectory).await,
            BankResponse::Directory
        )
    }

    pub async fn get_account(&self) -> Account {
        expect_variant!(
            self.call_as_bank(BANK, BankRequest::GetAccount).await,
            BankResponse::Account
        )
    }

    pub async fn get_job(&self, bank: BankId, number: u64, wait_ms: u32) -> BankResponse {
        let job_id = build_job_id(number);
        self.call_as_bank(bank, BankRequest::GetJob { job_id, wait_ms })
            .await
    }

    pub async fn list_jobs(
        &self,
        after_sequence: u64,
        decided_from: Timestamp,
    ) -> Vec<(u64, JobRecord)> {
        let request = BankRequest::ScanJobs(JobScan {
            reference_digest: None,
            after_sequence,
            decided_from,
            max_count: u32::MAX,
        });
        expect_variant!(
            self.call_as_bank(BANK, request).await,
            BankResponse::JobBatch
        )
        .jobs
    }

    pub async fn send_poll(&self, bank: BankId, poll: BankRequest) -> CallbackPage {
        expect_variant!(self.call_as_bank(bank, poll).await, BankResponse::Callbacks)
    }

    pub async fn list_callback_ids(&self, bank: BankId) -> Vec<CallbackId> {
        let page = self
            .send_poll(bank, build_callback_poll(1, u32::MAX, 0))
            .await;
        page.callbacks.iter().map(|(id, _)| *id).collect()
    }

    pub async fn poll_callbacks(&self, bank: BankId) -> Vec<(u64, JobRecord)> {
        let page = self
            .send_poll(bank, build_callback_poll(1, u32::MAX, 0))
            .await;
        (page.callbacks.into_iter())
            .map(|(id, record)| (id.sequence, record))
            .collect()
    }

    pub async fn acknowledge_callbacks(&self, bank: BankId, ids: &[CallbackId]) {
        self.call_as_bank(bank, BankRequest::AcknowledgeCallbacks(ids.to_vec()))
            .await;
    }

    /// Returns a check that names five banks.
    pub async fn build_job(&self, number: u64, timeout_ms: u32) -> CheckSubmission {
        self.build_bank_job(BANK, number, timeout_ms).await
    }

    pub async fn build_bank_job(
        &self,
        bank: BankId,
        number: u64,
        timeout_ms: u32,
    ) -> CheckSubmission {
        let now = self.get_directory().await.ledger_time;
        let mut job = Arc::unwrap_or_clone(build_submission(number, bank, 5, now, timeout_ms));
        (job.header.subject.as_mut().expect("a subject")).consortium_wide = false;
        job
    }

    pub async fn send_report(&self, completions: Vec<RowCompletion>) {
        let sequence = self.report_count.fetch_add(1, Ordering::Relaxed);
        let mut report = build_report(self.get_term(), sequence, 1 << 40, 1000);
        report.batches.completions = completions;
        self.call_as_worker(GroupRequest::Report(report)).await;
    }

    /// Reports stock, as a group does that accepts no lease.
    pub async fn send_report_without_slots(&self) {
        let sequence = self.report_count.fetch_add(1, Ordering::Relaxed);
        let report = build_report(self.get_term(), sequence, 1 << 40, 0);
        self.call_as_worker(GroupRequest::Report(report)).await;
    }

    /// Renews every live lease at the interval of a coordinator.
    pub async fn renew_leases_forever(&self) -> Infallible {
        loop {
            let leases = self.list_leases().await;
            let sequence = self.report_count.fetch_add(1, Ordering::Relaxed);
            let mut report = build_report(self.get_term(), sequence, 1 << 40, 1000);
            report.batches.renewals = (leases.iter())
                .map(|committed| (committed.lease.token, committed.admitted_rows))
                .collect();
            self.call_as_worker(GroupRequest::Report(report)).await;
            tokio::time::sleep(Duration::from_millis(REPORT_INTERVAL_MS)).await;
        }
    }

    /// Returns the leases of the jobs that need a result.
    pub async fn list_leases(&self) -> Vec<CommittedLease> {
        let request = GroupRequest::PollBatchLeases {
            term: self.get_term(),
            after_token: FencingToken(0),
            wait_ms: 0,
        };
        expect_variant!(
            self.call_as_worker(request).await,
            GroupResponse::BatchLeases
        )
        .leases
    }

    /// Submits the result of [`Self::build_job`], unless job `number` exists.
    pub async fn submit_job(&self, number: u64, timeout_ms: u32) -> JobRecord {
        wait_until(async || {
            if let BankResponse::Job(record) = self.get_job(BANK, number, 0).await {
                return Some(record);
            }
            self.send_report(Vec::new()).await;
            let job = self.build_job(number, timeout_ms).await;
            match self.submit_as_bank(BANK, job).await {
                BankResponse::Overloaded { .. } => None,
                response => Some(expect_variant!(response, BankResponse::Job)),
            }
        })
        .await
    }

    pub async fn build_submission(&self, number: u64, timeout_ms: u32) -> Arc<CheckSubmission> {
        let bank_count = self.shard.view.read().topology.banks.len() as u16;
        let now = self.get_directory().await.ledger_time;
        build_submission(number, BANK, bank_count, now, timeout_ms)
    }

    /// Submits a consortium-wide check through a batch.
    pub async fn submit_check(&self, number: u64, timeout_ms: u32) -> JobRecord {
        wait_until(async || {
            self.send_report(Vec::new()).await;
            let request = BankRequest::SubmitCheck(self.build_submission(number, timeout_ms).await);
            match self.call_as_bank(BANK, request).await {
                BankResponse::Overloaded { .. } => None,
                response => Some(expect_variant!(response, BankResponse::Job)),
            }
        })
        .await
    }

    /// Submits the jobs `numbers`, and completes all live jobs.
    pub async fn run_jobs(&self, numbers: Range<u64>) {
        let is_submitted = AtomicBool::new(false);
        let submit_jobs = async {
            join_all(numbers.map(|number| self.submit_job(number, 60_000))).await;
            is_submitted.store(true, Ordering::Relaxed);
        };
        let complete_jobs = wait_until(async || {
            let leases = self.list_leases().await;
            let completions = leases
                .iter()
                .flat_map(|lease| self.signer.complete_lease(lease));
            self.send_report(completions.collect()).await;
            (is_submitted.load(Ordering::Relaxed) && self.get_account().await.held_count == 0)
                .then_some(())
        });
        tokio::join!(submit_jobs, complete_jobs);
    }

    /// Checks that the jobs `0..job_count` have each succeeded once, with a valid signature.
    pub async fn check_history(&self, job_count: u64) {
        let key = self.signer.get_group_key().public_key;
        for number in 0..job_count {
            let record = expect_variant!(self.get_job(BANK, number, 0).await, BankResponse::Job);
            assert!(
                matches!(&record.state, JobState::Completed { result, .. } if result.is_valid(&record.header, &key))
            );
        }
        assert_eq!(
            self.list_jobs(0, Timestamp(0)).await.len() as u64,
            job_count
        );
        assert_eq!(self.get_account().await.charged_count, job_count);
    }
}
