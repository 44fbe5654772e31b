//! This bank's requests to one ledger shard, with typed responses.

use std::{
    path::Path,
    sync::{Arc, LazyLock},
    time::Duration,
};

use bulwark_messages::{
    agent_api::ContributionFailure,
    batch_api::{CheckSubmission, CheckTiming},
    heartbeat::{AgentReport, Heartbeat, HeartbeatResponse},
    ledger_api::{
        Account, BOOK_POLL_WAIT_MS, BankRequest, BankResponse, CallbackClaim, CallbackId,
        CallbackPage, CallbackPoll, CallbackRole, CommittedEntry, ContributionSpan,
        ContributionUse, Directory, FeeQuery, FeeSums, HistoryBounds, HistoryRequest, JobBatch,
        JobRecord, JobScan, LedgerResponse, ShardSummary, WebhookSetting,
    },
    worker_keys::ShardConfiguration,
};
use bulwark_node::log_limit::LogLimit;
use bulwark_transport::{Channel, LedgerClient, Network};
use bulwark_types::{
    book::{BookReport, BookStatus},
    hold_table::{HoldPage, HoldSync},
    ids::{AgentId, BankId, GroupId, JobId, PublicKey, ShardId},
    policy::PolicySet,
    sibling_register::{SiblingRegister, SiblingWrite},
};
use tokio::time::Instant;

use crate::{
    key_set::KeySet,
    liveness::Liveness,
    witness::{Witness, WitnessError},
};

/// Covers a change of leader several times over. A long poll gets its wait on top.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(3);
const DIRECTORY_TIMEOUT: Duration = Duration::from_secs(1);
/// A submitter waits for a contribution meanwhile, by default for 2 s.
const BUDGET_TIMEOUT: Duration = Duration::from_millis(1500);
/// Longer than any job waits for a bank. An earlier repeat would make a slow bank look fast.
const HEARTBEAT_TIMEOUT: Duration = Duration::from_secs(45);

/// A job was live in the copy from which its shard was recovered.
#[derive(Debug, Clone, Copy, thiserror::Error)]
#[error(
    "a recovery has lost the outcome of job {0}, which is not charged; a result that arrived earlier stays valid, and a new check needs a new Idempotency-Key"
)]
pub struct OutcomeLost(pub JobId);

/// A request has no usable response.
#[derive(Debug, Clone, thiserror::Error)]
pub enum LedgerError {
    #[error(transparent)]
    Unanswered(#[from] bulwark_transport::LedgerError),
    #[error("the ledger rejected the request: {0}")]
    Rejected(String),
    #[error("the ledger refused the job, but an earlier attempt may still save it")]
    RefusedAfterUnknownOutcome,
    #[error("the ledger's response has the wrong type")]
    UnexpectedResponse,
    #[error("the idempotency key has moved to another shard")]
    Moved,
    #[error(
        "a shard has a cluster record that this agent cannot fetch; retry, or install the newest revision"
    )]
    OutdatedRecord,
    #[error(
        "the Idempotency-Key was issued under revision {0} of the cluster record, which this agent lacks; retry, or install the newest revision"
    )]
    NewerKey(u64),
    #[error("this agent's topology has no shard {0}; install the newest revision")]
    UnknownShard(ShardId),
    #[error(
        "a shard has been recovered since the previous page, and may have lost jobs; list again without a cursor"
    )]
    HistoryChanged,
    #[error(transparent)]
    Witness(#[from] WitnessError),
    #[error(transparent)]
    OutcomeLost(#[from] OutcomeLost),
    #[error(
        "the shard lacks an entry that this agent has seen committed ({}, at {}), so it may have lost jobs; its operators must declare a recovery",
        .0.position, .0.time
    )]
    EntryLost(CommittedEntry),
}

/// The leader's answer to a check. All but `Saved` follow a linearizable read of the check's key.
pub enum CheckAnswer {
    Saved(Box<JobRecord>),
    Conflict,
    Overloaded {
        retry_after_ms: u32,
    },
    ContributorFailed(BankId, ContributionFailure),
    /// Keys, policy files or a book are in transition.
    Unavailable(String),
    /// The header contradicts the shard's record.
    Rejected(LedgerError),
}

/// Returns the content of a response that must be `BankResponse::$variant`.
macro_rules! expect_variant {
    ($response:expr, $variant:ident) => {
        match $response {
            BankResponse::$variant(content) => Ok(content),
            _ => Err(LedgerError::UnexpectedResponse),
        }
    };
}

fn expect_bank_response(response: LedgerResponse) -> Result<BankResponse, LedgerError> {
    match response {
        LedgerResponse::Bank(BankResponse::Moved) => Err(LedgerError::Moved),
        LedgerResponse::Bank(BankResponse::OutcomeLost(job_id)) => Err(OutcomeLost(job_id).into()),
        LedgerResponse::EntryLost(entry) => {
            let error = LedgerError::EntryLost(entry);
            static LOG_LIMIT: LazyLock<LogLimit> = LazyLock::new(LogLimit::default);
            if LOG_LIMIT.try_acquire() {
                tracing::error!(%error, "serving nothing from a shard");
            }
            Err(error)
        }
        LedgerResponse::Bank(response) => Ok(response),
        LedgerResponse::Rejected(reason) => Err(LedgerError::Rejected(reason)),
        _ => Err(LedgerError::UnexpectedResponse),
    }
}

fn expect_optional_job(response: BankResponse) -> Result<Option<JobRecord>, LedgerError> {
    match response {
        BankResponse::NotFound => Ok(None),
        response => expect_variant!(response, Job).map(Some),
    }
}

/// Converts a response of [`Ledger::find_submission`].
pub fn expect_key_job(response: BankResponse) -> Result<Option<JobRecord>, LedgerError> {
    expect_optional_job(expect_bank_response(LedgerResponse::Bank(response))?)
}

fn get_long_poll_timeout(wait_ms: u32) -> Duration {
    REQUEST_TIMEOUT + Duration::from_millis(wait_ms.into())
}

pub struct Ledger {
    pub client: LedgerClient,
    pub witness: Witness,
    key_set: Arc<KeySet>,
    pub liveness: Liveness,
}

impl Ledger {
    pub fn connect(
        network: &Network,
        shard: ShardId,
        data_directory: &Path,
        key_set: Arc<KeySet>,
    ) -> Self {
        // The tasks of both run on the thread that reads the responses.
        let runtime = network.get_runtime(Channel::Ledger);
        let _context = runtime.enter();
        let client = LedgerClient::new(network.clone(), shard);
        let witness = Witness::open(&client, shard, data_directory, REQUEST_TIMEOUT);
        Self {
            client,
            witness,
            key_set,
            liveness: Liveness::new(Instant::now()),
        }
    }

    async fn send_request(
        &self,
        request: BankRequest,
        timeout: Duration,
    ) -> Result<BankResponse, LedgerError> {
        let reply = self.client.request_as_bank(request, timeout).await?;
        self.liveness.record_answer(Instant::now());
        self.persist_evidence(&reply.response).await?;
        expect_bank_response(reply.response)
    }

    /// Stores what a restore of the shard could lose of `response`: its entry, and the keys of its receipts.
    async fn persist_evidence(&self, response: &LedgerResponse) -> Result<(), LedgerError> {
        // This comes first, since it fails if the disk hangs.
        self.witness.persist_entries_for(response).await?;
        if self.key_set.lacks_key_for(response) {
            let request = self
                .client
                .request_as_bank(BankRequest::GetGroupKeys, REQUEST_TIMEOUT);
            let keys = expect_variant!(expect_bank_response(request.await?.response)?, GroupKeys);
            self.key_set.add_keys(keys?).await;
        }
        Ok(())
    }

    /// Ends `request` once the shard is down, and does not start it meanwhile.
    pub async fn fail_if_down<T, E: Into<LedgerError>>(
        &self,
        request: impl Future<Output = Result<T, E>>,
    ) -> Result<T, LedgerError> {
        tokio::select! {
            biased;
            error = self.liveness.wait_for_outage() => Err(error.into()),
            result = request => result.map_err(Into::into),
        }
    }

    /// The leader holds the call while it collects, for up to the check's timeout.
    /// Sets `had_unknown_outcome` if an attempt without an answer may still save the job.
    pub async fn submit_check(
        &self,
        submission: Arc<CheckSubmission>,
        had_unknown_outcome: &mut bool,
    ) -> Result<CheckAnswer, LedgerError> {
        let timeout = get_long_poll_timeout(submission.timeout_ms);
        let request = BankRequest::SubmitCheck(submission);
        let reply = (self.fail_if_down(self.client.request_as_bank(request, timeout))).await?;
        *had_unknown_outcome |= reply.had_unknown_outcome;
        self.persist_evidence(&reply.response).await?;
        self.fetch_record_if_moved(&reply.response).await;
        match expect_bank_response(reply.response) {
            Ok(BankResponse::Job(record)) => Ok(CheckAnswer::Saved(record.into())),
            Ok(BankResponse::Conflict) => Ok(CheckAnswer::Conflict),
            Ok(BankResponse::Overloaded { retry_after_ms }) => {
                Ok(CheckAnswer::Overloaded { retry_after_ms })
            }
            Ok(BankResponse::ContributorFailed(bank, failure)) => {
                Ok(CheckAnswer::ContributorFailed(bank, failure))
            }
            Ok(BankResponse::Unavailable(cause)) => Ok(CheckAnswer::Unavailable(cause)),
            Ok(_) => Err(LedgerError::UnexpectedResponse),
            Err(error @ LedgerError::Rejected(_)) => Ok(CheckAnswer::Rejected(error)),
            Err(error) => Err(error),
        }
    }

    async fn fetch_record_if_moved(&self, response: &LedgerResponse) {
        if matches!(response, LedgerResponse::Bank(BankResponse::Moved)) {
            self.client.exchange_records().await;
        }
    }

    pub async fn find_submission(
        &self,
        submission_id: JobId,
        route_revision: u64,
    ) -> Result<BankResponse, LedgerError> {
        let request = BankRequest::FindSubmission {
            submission_id,
            route_revision,
        };
        let reply = self
            .client
            .request_as_bank(request, REQUEST_TIMEOUT)
            .await?;
        self.persist_evidence(&reply.response).await?;
        self.fetch_record_if_moved(&reply.response).await;
        match reply.response {
            LedgerResponse::Bank(response) => Ok(response),
            response => expect_bank_response(response),
        }
    }

    pub async fn get_job(
        &self,
        job_id: JobId,
        wait_ms: u32,
    ) -> Result<Option<JobRecord>, LedgerError> {
        let request = BankRequest::GetJob { job_id, wait_ms };
        expect_optional_job(
            self.send_request(request, get_long_poll_timeout(wait_ms))
                .await?,
        )
    }

    pub async fn redeliver_callback(
        &self,
        job_id: JobId,
    ) -> Result<Option<JobRecord>, LedgerError> {
        let request = BankRequest::Redeliver(job_id);
        expect_optional_job(self.send_request(request, REQUEST_TIMEOUT).await?)
    }

    pub async fn get_directory(&self) -> Result<Directory, LedgerError> {
        let response = self.send_request(BankRequest::GetDirectory, DIRECTORY_TIMEOUT);
        expect_variant!(response.await?, Directory).map(|directory| *directory)
    }

    pub async fn get_directory_with_reports(
        &self,
    ) -> Result<(Directory, Vec<(AgentId, AgentReport)>), LedgerError> {
        match self
            .send_request(BankRequest::GetDirectoryWithReports, DIRECTORY_TIMEOUT)
            .await?
        {
            BankResponse::DirectoryWithReports(directory, reports) => Ok((*directory, reports)),
            _ => Err(LedgerError::UnexpectedResponse),
        }
    }

    /// Returns `known` if it is current.
    pub async fn get_configuration(
        &self,
        known: Option<Arc<ShardConfiguration>>,
    ) -> Result<Arc<ShardConfiguration>, LedgerError> {
        let known_digest = known.as_deref().map(ShardConfiguration::compute_digest);
        let request = BankRequest::GetConfiguration { known_digest };
        match self.send_request(request, DIRECTORY_TIMEOUT).await? {
            BankResponse::Done => known.ok_or(LedgerError::UnexpectedResponse),
            response => expect_variant!(response, Configuration),
        }
    }

    pub async fn send_heartbeat(
        &self,
        heartbeat: Heartbeat,
    ) -> Result<HeartbeatResponse, LedgerError> {
        let request = BankRequest::Heartbeat(heartbeat);
        let response = self.send_request(request, HEARTBEAT_TIMEOUT);
        expect_variant!(response.await?, Heartbeat)
    }

    pub async fn exchange_book(
        &self,
        report: BookReport,
        known_status: Option<BookStatus>,
    ) -> Result<BookStatus, LedgerError> {
        let request = BankRequest::ExchangeBook {
            report: report.into(),
            known_status: known_status.map(Box::new),
        };
        let response = self.send_request(request, get_long_poll_timeout(BOOK_POLL_WAIT_MS));
        expect_variant!(response.await?, BookStatus)
    }

    pub async fn get_check_timing(
        &self,
        submission_id: JobId,
    ) -> Result<Option<CheckTiming>, LedgerError> {
        let response =
            self.send_request(BankRequest::GetCheckTiming(submission_id), BUDGET_TIMEOUT);
        expect_variant!(self.fail_if_down(response).await?, CheckTiming)
    }

    pub async fn get_history_bounds(&self, origin: ShardId) -> Result<HistoryBounds, LedgerError> {
        let response = self.send_request(BankRequest::GetHistoryBounds(origin), BUDGET_TIMEOUT);
        expect_variant!(self.fail_if_down(response).await?, HistoryBounds)
    }

    pub async fn check_contributions(
        &self,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, LedgerError> {
        let spans = spans.to_vec();
        let request = BankRequest::CheckContributions { submitter, spans };
        let response = self.send_request(request, BUDGET_TIMEOUT);
        expect_variant!(self.fail_if_down(response).await?, ContributionUses)
    }

    pub async fn report_policies(&self, policies: &PolicySet) -> Result<(), LedgerError> {
        let policies = policies
            .iter()
            .map(|policy| (policy.digest, policy.name.clone()));
        let request = BankRequest::ReportPolicies(policies.collect());
        self.send_request(request, DIRECTORY_TIMEOUT)
            .await
            .map(drop)
    }

    /// Applies `write` unless it is outdated, and returns the bank's register.
    pub async fn swap_sibling_register(
        &self,
        write: Option<SiblingWrite>,
    ) -> Result<SiblingRegister, LedgerError> {
        let response = self.send_request(BankRequest::SwapSiblingRegister(write), BUDGET_TIMEOUT);
        expect_variant!(self.fail_if_down(response).await?, SiblingRegister)
    }

    pub async fn sync_holds(&self, request: HoldSync) -> Result<HoldPage, LedgerError> {
        let response = self.send_request(BankRequest::SyncHolds(request.into()), REQUEST_TIMEOUT);
        expect_variant!(response.await?, Holds).map(|page| *page)
    }

    pub async fn get_group_keys(&self) -> Result<Vec<(GroupId, PublicKey)>, LedgerError> {
        let response = self.send_request(BankRequest::GetGroupKeys, REQUEST_TIMEOUT);
        expect_variant!(self.fail_if_down(response).await?, GroupKeys)
    }

    pub async fn poll_callbacks(&self, poll: CallbackPoll) -> Result<CallbackPage, LedgerError> {
        let timeout = get_long_poll_timeout(poll.wait_ms);
        let response = self.send_request(BankRequest::PollCallbacks(poll), timeout);
        expect_variant!(response.await?, Callbacks)
    }

    pub async fn claim_callbacks(&self, claim: CallbackClaim) -> Result<CallbackRole, LedgerError> {
        let timeout = get_long_poll_timeout(claim.wait_ms);
        let response = self.send_request(BankRequest::ClaimCallbacks(claim), timeout);
        expect_variant!(response.await?, CallbackRole)
    }

    /// Returns whether the ledger keeps the bank's callbacks for a webhook.
    pub async fn report_webhook(&self, setting: WebhookSetting) -> Result<bool, LedgerError> {
        let response = self.send_request(BankRequest::ReportWebhook(setting), REQUEST_TIMEOUT);
        expect_variant!(response.await?, HasWebhook)
    }

    pub async fn acknowledge_callbacks(&self, callbacks: &[CallbackId]) -> Result<(), LedgerError> {
        let request = BankRequest::AcknowledgeCallbacks(callbacks.to_vec());
        match self.send_request(request, REQUEST_TIMEOUT).await? {
            BankResponse::Done => Ok(()),
            _ => Err(LedgerError::UnexpectedResponse),
        }
    }
}

/// Reads the terminal jobs and the totals of one shard.
#[derive(Clone, Copy)]
pub struct History<'a> {
    /// The shard that has them.
    pub ledger: &'a Ledger,
    /// Set if that is the heir of this removed shard.
    pub origin: Option<ShardId>,
}

impl History<'_> {
    async fn send_request(self, request: HistoryRequest) -> Result<BankResponse, LedgerError> {
        let request = match self.origin {
            Some(origin) => BankRequest::ReadImported(origin, request),
            None => request.into(),
        };
        self.ledger.send_request(request, REQUEST_TIMEOUT).await
    }

    pub async fn get_summary(self) -> Result<ShardSummary, LedgerError> {
        let response = self.send_request(HistoryRequest::GetShardSummary);
        expect_variant!(self.ledger.fail_if_down(response).await?, ShardSummary)
    }

    pub async fn get_account(self) -> Result<Account, LedgerError> {
        let response = self.send_request(HistoryRequest::GetAccount);
        expect_variant!(response.await?, Account)
    }

    pub async fn scan_jobs(self, scan: JobScan) -> Result<JobBatch, LedgerError> {
        let response = self.send_request(HistoryRequest::ScanJobs(scan));
        expect_variant!(response.await?, JobBatch)
    }

    pub async fn sum_fees(self, query: FeeQuery) -> Result<FeeSums, LedgerError> {
        let response = self.send_request(HistoryRequest::SumFees(query));
        expect_variant!(response.await?, FeeSums)
    }
}
