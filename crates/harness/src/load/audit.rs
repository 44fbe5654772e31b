//! The requests after the measurement, when no fault is active: they settle every unknown outcome
//! and read back what the service must have kept.

use std::{collections::BTreeMap, sync::atomic::Ordering, time::Duration};

use anyhow::{Result, anyhow};
use bulwark_messages::ledger_api::Account;
use bulwark_types::{TIMEOUT_RANGE_MS, ids::BankId};
use futures::{StreamExt, future::join_all, stream};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::{
    AgentClient, Load,
    job::{JobClient, retry_request},
};
use crate::history::{Operation, count_jobs};

pub(super) const ACCOUNT_PATH: &str = "/v1/account";

/// How long a cluster without faults may make no progress before its jobs count as lost.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(45);
const ACCOUNT_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// Lets an agent finish the requests whose clients gave up while it was paused or overloaded.
const ABANDONED_REQUEST_DELAY: Duration = Duration::from_secs(1);
const MAX_SETTLEMENT_COUNT: usize = 3;
const READ_CONCURRENCY: usize = 64;
/// A run with at most this many jobs has every job read back. A larger run has a stride of them.
const MAX_FINAL_READ_COUNT: usize = 20_000;

/// Reads the account of `bank` until it has no live job, or until `end_time`.
async fn read_settled_account(
    client: &AgentClient,
    bank: BankId,
    end_time: Instant,
) -> Result<Account> {
    loop {
        let result = client.fetch_json::<Account>(bank, ACCOUNT_PATH).await;
        if result.as_ref().is_ok_and(|account| account.held_count == 0)
            || Instant::now() >= end_time
        {
            return result;
        }
        sleep(ACCOUNT_POLL_INTERVAL).await;
    }
}

/// Waits until no bank of `client` has a live job, and returns the accounts.
pub(crate) async fn read_settled_accounts(
    client: &AgentClient,
) -> Result<BTreeMap<BankId, Account>> {
    let mut accounts = BTreeMap::new();
    let end_time = Instant::now() + Duration::from_secs(5);
    for bank in client.list_banks() {
        match read_settled_account(client, bank, end_time).await? {
            account @ Account { held_count: 0, .. } => accounts.insert(bank, account),
            Account { held_count, .. } => {
                return Err(anyhow!(
                    "{bank} has {held_count} live jobs of another client"
                ));
            }
        };
    }
    Ok(accounts)
}

impl Load {
    /// Completes the history, and returns the final account of each bank whose agent answers.
    pub async fn audit_jobs(&self) -> BTreeMap<BankId, Account> {
        self.wait_for_callbacks().await;
        self.audit_end.cancel();
        self.job_tasks.wait().await;
        (self.settlement_start_us).get_or_init(|| self.clock.get_time_us());

        let audits = self
            .client
            .list_banks()
            .map(|bank| async move { Some((bank, self.audit_bank(bank).await.ok()?)) });
        let accounts = join_all(audits).await.into_iter().flatten().collect();

        let end_time = Instant::now() + PROGRESS_TIMEOUT;
        let stride = self.jobs.len().div_ceil(MAX_FINAL_READ_COUNT).max(1);
        let jobs = self
            .list_jobs()
            .step_by(stride)
            .filter(|job| job.slot.status.get().is_some());
        let reads = stream::iter(jobs).for_each_concurrent(READ_CONCURRENCY, |job| {
            retry_request(end_time, move || job.read_job(0))
        });
        timeout_at(end_time, reads).await.ok();
        accounts
    }

    fn list_jobs(&self) -> impl Iterator<Item = JobClient<'_>> {
        (0..self.jobs.len()).map(|job_index| JobClient::new(self, job_index))
    }

    async fn wait_for_callbacks(&self) {
        let get_delivered_count = || self.counters.delivered_count.load(Ordering::Relaxed);
        loop {
            let delivered_count = get_delivered_count();
            let is_done = timeout(PROGRESS_TIMEOUT, self.job_tasks.wait())
                .await
                .is_ok();
            if is_done || get_delivered_count() == delivered_count {
                return;
            }
        }
    }

    /// While the bank has more jobs than were acknowledged, repeats each submission whose outcome
    /// is unknown. That links those jobs to their submissions, and leaves any other as a violation.
    async fn audit_bank(&self, bank: BankId) -> Result<Account> {
        let jobs = || {
            self.list_jobs()
                .filter(|job| job.slot.entry.submitter == bank)
        };
        let read_account = || read_settled_account(&self.client, bank, get_settlement_end_time());
        for _ in 0..MAX_SETTLEMENT_COUNT {
            let unknown_jobs = Vec::from_iter(jobs().filter(has_unknown_outcome));
            if unknown_jobs.is_empty() {
                break;
            }
            sleep(ABANDONED_REQUEST_DELAY).await;
            let account = read_account().await?;
            let acknowledged_count = jobs().filter(|job| job.slot.status.get().is_some()).count();
            if count_jobs(&account)
                <= count_jobs(&self.initial_accounts[&bank]) + acknowledged_count as u64
            {
                return Ok(account);
            }
            self.settle_jobs(&unknown_jobs).await;
        }
        read_account().await
    }

    /// Submits `jobs` again, and waits for the callbacks of those that are acknowledged.
    async fn settle_jobs(&self, jobs: &[JobClient<'_>]) {
        let submit_job = |job| {
            retry_request(Instant::now() + PROGRESS_TIMEOUT, move || {
                JobClient::submit_check(job)
            })
        };
        stream::iter(jobs.iter().copied())
            .for_each_concurrent(READ_CONCURRENCY, submit_job)
            .await;
        let end_time = get_settlement_end_time();
        for status in jobs.iter().filter_map(|job| job.slot.status.get()) {
            timeout_at(
                end_time,
                self.webhook.watch_delivery(status.job_id).cancelled(),
            )
            .await
            .ok();
        }
    }
}

fn has_unknown_outcome(job: &JobClient) -> bool {
    let exchanges = job.slot.exchanges.lock();
    job.slot.status.get().is_none()
        && exchanges
            .iter()
            .filter(|exchange| exchange.operation == Operation::Submit)
            .any(|exchange| exchange.response.is_outcome_unknown())
}

/// Returns the time by which every job that is live now must have ended and been delivered.
fn get_settlement_end_time() -> Instant {
    Instant::now() + Duration::from_millis((*TIMEOUT_RANGE_MS.end()).into()) + PROGRESS_TIMEOUT
}
