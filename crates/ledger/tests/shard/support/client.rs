//! The requests of one bank and one group, repeated until they succeed.

use std::{
    convert::Infallible,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bulwark_ledger::testing::{
    apply_default_policy, build_callback_poll, build_job, build_job_id, build_report,
};
use bulwark_messages::batch_api::CheckSubmission;
use bulwark_messages::ledger_api::{
    Account, BankRequest, BankResponse, CallbackId, CallbackPage, Directory, GroupKey,
    GroupRequest, GroupResponse, JobRecord, JobScan, JobState, LedgerRequest, LedgerResponse,
    REPORT_INTERVAL_MS,
};
use bulwark_transport::HolderSelector;
use bulwark_types::{
    ids::{BankId, FencingToken, GroupId, NodeId, WorkerId},
    job::{InputLocation, Job, Lease, SignedResult},
    time::Timestamp,
};
use futures::{FutureExt, future::join_all};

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
        };
        for member in 0..3 {
            client
                .vote_for_key(WorkerId { member, ..WORKER }, &client.signer)
                .await;
        }
        client
            .call_as_worker(GroupRequest::ClaimCoordinator {
                previous_term: 0,
                incarnation: 7,
            })
            .await;
        client
    }

    pub async fn call_as_bank(&self, bank: BankId, request: BankRequest) -> BankResponse {
        let response = self.shard.send_request(
            NodeId::Agent(bank.into()),
            LedgerRequest::Bank(Default::default(), request),
        );
        expect_variant!(response.await, LedgerResponse::Bank)
    }

    pub async fn submit_as_bank(&self, bank: BankId, job: Job) -> BankResponse {
        let response = self.shard.submit_job(bank, &job, &Default::default()).await;
        expect_variant!(response, LedgerResponse::Bank)
    }

    /// Returns the reason for which the ledger rejects `job`.
    pub async fn expect_rejection(&self, job: Job) -> String {
        let response = self.shard.submit_job(BANK, &job, &Default::default()).await;
        expect_variant!(response, LedgerResponse::Rejected)
    }

    pub async fn fetch_job(&self, inputs: InputLocation) -> Arc<Job> {
        let request = LedgerRequest::Group(GroupRequest::FetchInputs(inputs));
        let caller = NodeId::Worker(WORKER);
        let fetch_copy =
            |index| (self.shard.send_to_replica(index, caller, request.clone())).boxed();
        let selector = HolderSelector::new(0);
        match selector
            .fetch_inputs(0, inputs.holder_mask, &fetch_copy)
            .await
        {
            Some(LedgerResponse::Group(GroupResponse::Inputs(_, job))) => job,
            response => panic!("expected Inputs, got {response:?}"),
        }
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

    pub async fn build_job(&self, number: u64, timeout_ms: u64) -> Job {
        let deadline = self.get_directory().await.ledger_time.add_ms(timeout_ms);
        apply_default_policy(build_job(number, BANK, &[WORKER.group], deadline, 64))
    }

    pub async fn send_report(&self, completions: Vec<(FencingToken, SignedResult)>) {
        let sequence = self.report_count.fetch_add(1, Ordering::Relaxed);
        let mut report = build_report(1, sequence, 1 << 40, 1000);
        report.completions = completions;
        self.call_as_worker(GroupRequest::Report(report)).await;
    }

    /// Renews every live lease at the interval of a coordinator.
    pub async fn renew_leases_forever(&self) -> Infallible {
        loop {
            let response = self.call_as_worker(GroupRequest::GetGroup).await;
            let leases = expect_variant!(response, GroupResponse::Group).live_leases;
            let sequence = self.report_count.fetch_add(1, Ordering::Relaxed);
            let mut report = build_report(1, sequence, 1 << 40, 1000);
            report.renewals = leases.into_iter().map(|(token, _)| token).collect();
            self.call_as_worker(GroupRequest::Report(report)).await;
            tokio::time::sleep(Duration::from_millis(REPORT_INTERVAL_MS)).await;
        }
    }

    pub async fn list_grants(&self) -> Vec<Lease<InputLocation>> {
        let request = GroupRequest::PollLeases {
            term: 1,
            after_token: FencingToken(0),
            wait_ms: 0,
        };
        expect_variant!(self.call_as_worker(request).await, GroupResponse::Leases).leases
    }

    pub async fn list_leases(&self) -> Vec<Lease> {
        let fetch = async |lease: Lease<_>| lease.replace_job(self.fetch_job(lease.job).await);
        join_all(self.list_grants().await.into_iter().map(fetch)).await
    }

    pub async fn submit_job(&self, number: u64, timeout_ms: u64) -> JobRecord {
        wait_until(async || {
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
        join_all(numbers.map(|number| self.submit_job(number, 60_000))).await;
        wait_until(async || {
            let leases = self.list_leases().await;
            self.send_report(
                leases
                    .iter()
                    .map(|lease| self.signer.complete_lease(lease))
                    .collect(),
            )
            .await;
            (self.get_account().await.held_count == 0).then_some(())
        })
        .await;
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
