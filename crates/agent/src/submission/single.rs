//! The path without batches: the submitter takes a credit, collects the inputs itself and stores them on replicas.

use std::{
    future::pending,
    ops::ControlFlow,
    pin::{Pin, pin},
    sync::Arc,
    time::Duration,
};

use bulwark_admission::{
    BACKLOG_RETRY_DELAY, Credit, NoCredit, compute_job_cost, compute_max_wait,
};
use bulwark_messages::agent_api::ContributionFailureReason;
use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, GroupId},
    job::{Job, JobHeader},
    outage::get_max_missing_count,
    policy::Policy,
};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout_at};

use super::{Submission, collection::Collection, find_saved_job};
use crate::{
    candidates::{CandidateQuery, choose_candidates},
    ledger::{Admission, LedgerError},
    pending_submissions::{PendingSubmission, SubmitResult},
    shard::{Shard, ShardView},
    submit_error::SubmitError,
};

/// After this long without a credit and all contributions, the ledger is asked whether the job is already saved.
const LOOKUP_DELAY: Duration = Duration::from_millis(250);

enum Role {
    First(PendingSubmission),
    Repeat(PendingSubmission),
}

impl Submission {
    pub(super) async fn wait_for_result(self) -> SubmitResult {
        let agent = self.agent.clone();
        let shard = agent.get_job_shard(self.job_id);
        let lookup = find_saved_job(shard, self.job_id, self.route_revision, self.request_digest);
        match self.start() {
            Role::First(pending) => pending.await,
            // The first request's read may predate this request, so the job is read again.
            Role::Repeat(pending) => match pending.await {
                Ok(_) => lookup.await.unwrap_or_else(|| {
                    Err(SubmitError::Unknown("the job is no longer retained".into()))
                }),
                Err(error @ (SubmitError::Unknown(_) | SubmitError::Moved)) => Err(error),
                Err(error) => lookup.await.unwrap_or(Err(error)),
            },
        }
    }

    /// Spawns the submission unless an equal one is in progress. It outlives a client that disconnects.
    fn start(self) -> Role {
        let (agent, request_digest) = (self.agent.clone(), self.request_digest);
        let mut submissions = agent.pending_submissions.by_digest.lock();
        if let Some(pending) = submissions.get(&request_digest) {
            return Role::Repeat(pending.clone());
        }
        let task = tokio::spawn(async move {
            let result = self.save_job().await;
            (self.agent.pending_submissions.by_digest.lock()).remove(&request_digest);
            result
        });
        let pending = task
            .map(|result| {
                result.unwrap_or_else(|error| Err(SubmitError::Unknown(error.to_string())))
            })
            .boxed()
            .shared();
        submissions.insert(request_digest, pending.clone());
        Role::First(pending)
    }

    async fn save_job(&self) -> SubmitResult {
        let shard = self.agent.get_job_shard(self.job_id);
        let get_reason = |result: &SubmitResult| result.as_ref().err()?.get_contributor_reason();
        let mut result = self.attempt_submission(shard).await;
        let is_mismatch = matches!(result, Err(SubmitError::Mismatch(_)));
        // The ledger's or the contributor's directory can be newer than this bank's.
        if (is_mismatch
            || get_reason(&result) == Some(ContributionFailureReason::OperatedCandidate))
            && self.refresh_view(shard).await
        {
            let second_result = self.attempt_submission(shard).await;
            // A former leader may still save a job that the current one has rejected.
            if !is_mismatch || matches!(second_result, Ok(_) | Err(SubmitError::Mismatch(_))) {
                result = second_result;
            }
        }
        match result {
            Err(SubmitError::Mismatch(cause)) => Err(SubmitError::Unknown(cause)),
            // The client's remedy is that for an outage of the ledger: a retry with the same key.
            Err(error)
                if error.get_contributor_reason()
                    == Some(ContributionFailureReason::LedgerUnavailable) =>
            {
                Err(SubmitError::Unknown(error.to_string()))
            }
            result => result,
        }
    }

    fn get_deadline(&self) -> Instant {
        self.arrived_at + Duration::from_millis(self.check.timeout_ms.into())
    }

    /// Returns the banks for which the check does not wait.
    fn list_skipped_banks(&self, shard: &Shard, contributors: &[BankId]) -> Vec<BankId> {
        let mut banks = shard
            .late_agents
            .list_slower_banks(self.get_collection_time());
        // Its own lookups must finish, or a bank without other requests would never see its recovery.
        banks.retain(|&bank| bank != self.agent.bank && contributors.contains(&bank));
        let topology = self.agent.get_topology();
        banks.extend((contributors.iter()).filter(|bank| !topology.banks.contains_key(bank)));
        banks.sort_unstable();
        banks.dedup();
        // With more, the check's only chance is that one of them recovers.
        match self.check.is_consortium_wide
            && banks.len() <= get_max_missing_count(contributors.len())
        {
            true => banks,
            false => Vec::new(),
        }
    }

    async fn attempt_submission(&self, shard: &Shard) -> SubmitResult {
        let find_job = || self.find_saved_job(shard);
        let mut find_job_after_delay = pin!(async {
            sleep(LOOKUP_DELAY).await;
            match find_job().await {
                None | Some(Err(SubmitError::Unknown(_))) => pending().await,
                Some(result) => result,
            }
        });
        let mut refused_groups = Vec::new();
        loop {
            match self
                .collect_and_submit(shard, &refused_groups, find_job_after_delay.as_mut())
                .await
            {
                ControlFlow::Break(result) => return result,
                ControlFlow::Continue(SubmitError::Contributor {
                    refused_candidate: Some(group),
                    ..
                }) if !refused_groups.contains(&group) => refused_groups.push(group),
                ControlFlow::Continue(error) => return find_job().await.unwrap_or(Err(error)),
            }
        }
    }

    /// Waits for a credit, and returns it with what the job is built from.
    async fn acquire_credit<'a>(
        &self,
        shard: &'a Shard,
    ) -> Result<(Credit<'a>, Arc<ShardView>, Arc<Policy>), SubmitError> {
        self.wait_for_ledger_clock(shard).await?;
        let cost = compute_job_cost(
            self.select_policy()?.count_blocks(),
            self.check.contributors.len(),
        );
        let credit = (shard.credits.acquire_credit(cost, self.get_deadline())).await?;
        // Both can have changed during the wait.
        Ok((credit, self.get_view(shard).await?, self.select_policy()?))
    }

    /// Replaces a `credit` that had no capacity behind it with one of a later heartbeat. Returns false
    /// if the job may not wait for that long.
    async fn renew_credit(&self, credit: &mut Credit<'_>) -> bool {
        // As for a saved job, no other job gets the credit before the next heartbeat.
        credit.release(true);
        let deadline = self.arrived_at + compute_max_wait(self.get_deadline() - self.arrived_at);
        if Instant::now() + BACKLOG_RETRY_DELAY > deadline {
            return false;
        }
        sleep(BACKLOG_RETRY_DELAY).await;
        matches!(timeout_at(deadline, credit.reacquire()).await, Ok(Ok(())))
    }

    /// Breaks with the ledger's answer, or with that of `saved_job` if it comes before a submission.
    /// Continues with an error that stands only if the job is not saved.
    async fn collect_and_submit(
        &self,
        shard: &Shard,
        refused_groups: &[GroupId],
        mut saved_job: Pin<&mut impl Future<Output = SubmitResult>>,
    ) -> ControlFlow<SubmitResult, SubmitError> {
        let (mut credit, view, policy) = tokio::select! {
            biased;
            result = self.acquire_credit(shard) => match result {
                Ok(parts) => parts,
                Err(error @ SubmitError::Unknown(_)) => return ControlFlow::Break(Err(error)),
                Err(error) => return ControlFlow::Continue(error),
            },
            result = &mut saved_job => return ControlFlow::Break(result),
        };
        if let Err(error) = self.check_membership(shard, &view) {
            return ControlFlow::Continue(error);
        }
        let header = self.build_header(shard, &view, &policy, refused_groups);
        if let Err(error) = self.check_evaluators(&view, &header, None) {
            return ControlFlow::Continue(error);
        }
        let started_at = Instant::now();
        let requested_header = header.get_requested_header();
        let end = (started_at + self.get_collection_time()).min(self.get_deadline());
        let mut collection = Collection::start(
            &self.agent,
            &requested_header,
            &self.check.request.borrower_ids[0],
            started_at..end,
            self.list_skipped_banks(shard, &header.contributors),
        );
        loop {
            let job = tokio::select! {
                biased;
                job = self.build_job(&header, &policy, &mut collection, &mut credit) => match job {
                    Ok(job) => job,
                    Err(error) => return ControlFlow::Continue(error),
                },
                result = &mut saved_job => return ControlFlow::Break(result),
                bank = shard.wait_for_removal(&header.contributors), if self.check.is_consortium_wide => {
                    let cause = format!("{bank} is no longer a member of shard {}", shard.id);
                    return ControlFlow::Continue(SubmitError::Mismatch(cause));
                }
            };
            if let Err(error) =
                self.check_evaluators(&view, &header, Some(collection.get_reader_masks()))
            {
                return ControlFlow::Continue(error);
            }
            tracing::debug!(target: "timeline", job = %header.job_id, submission_id = %self.job_id, "contributions collected");
            let submission =
                shard
                    .ledger
                    .submit_job(job, self.route_revision, collection.get_statements());
            return ControlFlow::Break(match collection.continue_during(submission).await {
                Ok(Admission::UnconfirmedAbsences(banks)) => match collection.require_banks(&banks)
                {
                    Ok(()) => continue,
                    Err(error) => return ControlFlow::Continue(error),
                },
                Ok(Admission::OutdatedBooks(banks)) => match collection.ask_again(&banks) {
                    Ok(()) => continue,
                    Err(error) => return ControlFlow::Continue(error),
                },
                Ok(Admission::Saved(record)) => {
                    credit.release(true);
                    // The job of an earlier request has another deadline.
                    if record.header.deadline == header.deadline {
                        self.agent.metrics.record_new_job(&record, shard);
                    }
                    Ok(*record)
                }
                Ok(Admission::Backlogged) => {
                    if collection
                        .continue_during(self.renew_credit(&mut credit))
                        .await
                    {
                        continue;
                    }
                    self.agent.metrics.discarded_collections.increment(1);
                    Err(NoCredit.into())
                }
                Ok(Admission::Conflict) => Err(SubmitError::Conflict),
                Ok(Admission::Overloaded { retry_after_ms }) => {
                    self.agent.metrics.discarded_collections.increment(1);
                    // The candidates may have stopped.
                    shard.request_refresh();
                    Err(SubmitError::Overloaded { retry_after_ms })
                }
                Err(error @ LedgerError::Rejected(_)) => {
                    Err(SubmitError::Mismatch(error.to_string()))
                }
                Err(error) => Err(error.into()),
            });
        }
    }

    /// Fails unless three members of each candidate can read this agent's inputs. With the contributions'
    /// `reader_masks`, they must also be in those, and have the policy. A bank's refusal of it comes first.
    fn check_evaluators(
        &self,
        view: &ShardView,
        header: &JobHeader,
        reader_masks: Option<[u8; MAX_CANDIDATE_COUNT]>,
    ) -> Result<(), SubmitError> {
        let readers = self.agent.find_readers(view);
        for (index, &group) in header.candidates.iter().enumerate() {
            let mask = match reader_masks {
                Some(masks) => {
                    masks[index] & readers.compute_evaluator_mask(group, header.policy_digest)
                }
                None => readers.compute_reader_mask(group),
            };
            if !readers.has_quorum(group, mask) {
                return Err(SubmitError::Mismatch(format!(
                    "too few members of group {group} have the policy and the same keys as the banks; \
                     an operator has yet to install a revision or a policy file"
                )));
            }
        }
        Ok(())
    }

    fn build_header(
        &self,
        shard: &Shard,
        view: &ShardView,
        policy: &Policy,
        refused_groups: &[GroupId],
    ) -> JobHeader {
        let query = CandidateQuery {
            readers: &self.agent.find_readers(view),
            shard: shard.id,
            policy_digest: policy.digest,
            submitter: self.agent.bank,
            block_count: policy.count_blocks(),
            refused_groups,
        };
        let secret = self.agent.get_secret();
        let mut header = (self.resolve_check(view, policy)).build_header(self.agent.bank, &secret);
        header.candidates = choose_candidates(&query, &mut rand::rng());
        let commitment = (secret.derive_request_key(&header))
            .commit_to_application(&self.check.request.application, &header.candidates);
        let subject = header.subject.as_mut().expect("a new job has a subject");
        subject.application_commitment = commitment;
        header
    }

    async fn build_job(
        &self,
        header: &JobHeader,
        policy: &Policy,
        collection: &mut Collection<'_>,
        credit: &mut Credit<'_>,
    ) -> Result<Job, SubmitError> {
        let seal_application = |header| {
            (self
                .agent
                .seal_application(header, &self.check.request.application))
            .map_err(|error| SubmitError::Unknown(error.to_string()))
        };
        let ((), mut application) = tokio::try_join!(
            biased;
            collection.wait_for_answers(credit),
            async { seal_application(header) },
        )?;
        collection.continue_during(credit.reacquire()).await?;
        let (missing_banks, mut header) = (collection.list_missing_banks(), header.clone());
        if !missing_banks.is_empty() {
            header.set_missing_contributors(missing_banks);
            application = seal_application(&header)?;
        }
        Ok(Job {
            block_count: policy.count_blocks(),
            header,
            application,
            contributions: collection.get_contributions(),
        })
    }
}
