//! The requests of agents. Each acts on the caller's own jobs, contributions, outbox and account.

use std::sync::atomic::Ordering;

use bulwark_messages::{
    heartbeat::SubmissionCounts,
    ledger_api::{BankRequest, BankResponse, Directory, LeaderHint, MAX_BATCH_COUNT, ShardTotals},
};
use bulwark_types::ids::AgentId;

use super::{Ledger, RequestError, validation::check_count};
use crate::state::JobKey;

impl Ledger {
    pub(super) async fn handle_bank_request(
        &self,
        agent: AgentId,
        request: BankRequest,
    ) -> Result<BankResponse, RequestError> {
        let bank = agent.bank;
        self.get_leader_time()?;
        let wrap_job = |record: Option<_>| record.map_or(BankResponse::NotFound, BankResponse::Job);
        Ok(match request {
            BankRequest::FindSubmission {
                submission_id: job_id,
                route_revision,
            } => {
                self.locate_submission(JobKey { bank, job_id }, route_revision)
                    .await?
            }
            BankRequest::SubmitCheck(submission) => self.submit_check(agent, submission).await?,
            BankRequest::Heartbeat(heartbeat) => {
                BankResponse::Heartbeat(self.handle_heartbeat(agent, heartbeat).await?)
            }
            BankRequest::GetJob { job_id, wait_ms } => wrap_job(
                self.read_job_by_public_id(JobKey { bank, job_id }, wait_ms)
                    .await?,
            ),
            BankRequest::GetDirectory => {
                let term = self.status.borrow().term;
                let submissions = self.observations.lock().get_reports(term).submissions;
                BankResponse::Directory(self.build_directory(term, submissions)?.into())
            }
            BankRequest::GetDirectoryWithReports => {
                let term = self.status.borrow().term;
                let mut reports = self.observations.lock().get_reports(term).clone();
                for (&agent, report) in &mut reports.agents {
                    report.is_down = self
                        .lock_probes()
                        .is_down(agent, tokio::time::Instant::now());
                }
                let directory = self.build_directory(term, reports.submissions)?;
                BankResponse::DirectoryWithReports(directory.into(), Vec::from_iter(reports.agents))
            }
            BankRequest::ReportPolicies(policies) => {
                self.record_policy_report(agent, policies)?;
                BankResponse::Done
            }
            BankRequest::GetConfiguration { known_digest } => {
                let configuration = self.build_configuration(bank, self.get_settings());
                match Some(configuration.compute_digest()) == known_digest {
                    true => BankResponse::Done,
                    false => BankResponse::Configuration(configuration.into()),
                }
            }
            BankRequest::GetShardSummary => BankResponse::ShardSummary(self.read_summary().await?),
            BankRequest::GetGroupKeys => BankResponse::GroupKeys(
                self.shared
                    .core
                    .lock()
                    .state
                    .list_all_group_keys()
                    .collect(),
            ),
            BankRequest::PollCallbacks(poll) => {
                BankResponse::Callbacks(self.poll_callbacks(agent, poll).await?)
            }
            BankRequest::ClaimCallbacks(claim) => {
                BankResponse::CallbackRole(self.claim_callbacks(agent, claim).await?)
            }
            BankRequest::AcknowledgeCallbacks(callbacks) => {
                check_count("AcknowledgeCallbacks", callbacks.len(), MAX_BATCH_COUNT)?;
                self.acknowledge_callbacks(bank, callbacks).await?;
                BankResponse::Done
            }
            BankRequest::ReportWebhook(setting) => {
                BankResponse::HasWebhook(self.handle_webhook_report(agent, setting).await?)
            }
            BankRequest::ExchangeBook {
                report,
                known_status,
            } => {
                let exchange =
                    self.exchange_book(agent, *report, known_status.map(|status| *status));
                // Unboxed, its size would be that of every request's future.
                BankResponse::BookStatus(Box::pin(exchange).await?)
            }
            BankRequest::Redeliver(job_id) => {
                wrap_job(self.redeliver_callback(JobKey { bank, job_id }).await?)
            }
            BankRequest::SwapSiblingRegister(write) => {
                BankResponse::SiblingRegister(self.swap_sibling_register(agent, write).await?)
            }
            BankRequest::SyncHolds(request) => {
                BankResponse::Holds(self.sync_holds(bank, *request).await?.into())
            }
            BankRequest::GetCheckTiming(job_id) => BankResponse::CheckTiming(
                self.check_queue
                    .slow_rows
                    .find_timing(JobKey { bank, job_id }),
            ),
            BankRequest::GetHistoryBounds(origin) => {
                BankResponse::HistoryBounds(self.read_history_bounds(origin).await?)
            }
            BankRequest::CheckContributions { submitter, spans } => BankResponse::ContributionUses(
                self.check_contributions(bank, submitter, &spans).await?,
            ),
            BankRequest::GetAccount => BankResponse::Account(self.read_account(bank).await?),
            BankRequest::SumFees(query) => {
                BankResponse::FeeSums(self.sum_fees(bank, 0, query).await?)
            }
            BankRequest::ReadImported(origin, request) => {
                self.read_imported(bank, origin, request).await?
            }
            BankRequest::ScanJobs(scan) => {
                BankResponse::JobBatch(self.scan_jobs(bank, 0, scan).await?)
            }
        })
    }

    fn build_directory(
        &self,
        term: u64,
        submissions: SubmissionCounts,
    ) -> Result<Directory, RequestError> {
        // The state's clock must not be newer than the interval.
        let mut expiry_clock = self.shared.core.lock().state.get_expiry_clock();
        let interval = self.measure_interval()?;
        expiry_clock.add_interval(interval);
        let ledger_time = interval.end;
        let leader = LeaderHint {
            epoch: self.config.identity.epoch,
            term,
            replica: self.config.replica_index,
        };
        let view = (self.get_view)();
        let policies = self.list_policy_statuses(&view);
        let silent_workers = self.list_silent_workers(&view.topology);
        let report_time = self.compute_report_time(ledger_time);
        let core = self.shared.core.lock();
        Ok(Directory {
            ledger_time,
            expiry_clock,
            leader,
            voter_mask: self.voter_mask.load(Ordering::Relaxed),
            submissions,
            silent_workers,
            totals: ShardTotals {
                refused_count: submissions.overloaded_count,
                ..core.state.get_totals().clone()
            },
            groups: (core.state.list_group_statuses(report_time))
                .filter(|status| view.topology.groups.contains_key(&status.group))
                .collect(),
            policies,
            min_slot_revision: core.state.get_min_slot_revision(),
            imports: core.state.list_import_statuses().collect(),
        })
    }
}
