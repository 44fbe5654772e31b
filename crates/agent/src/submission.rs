//! Turns a valid request into a saved job.
//!
//! Every error but [`SubmitError::Unknown`] means two things: this request saved nothing, and a
//! linearizable read found no job that the request repeats.

mod collection;
mod request;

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
use bulwark_messages::{agent_api::ContributionFailureReason, ledger_api::JobRecord};
use bulwark_types::{
    MAX_CANDIDATE_COUNT,
    ids::{BankId, Digest, GroupId, JobId},
    job::DOCUMENT_REVISION,
    job::{Job, JobHeader},
    outage::{compute_collection_time_ms, get_max_missing_count},
    policy::Policy,
    record::MemberRole,
    slot_table::Route,
};
use futures::FutureExt;
use tokio::time::{Instant, sleep, timeout_at};

use self::collection::Collection;
use crate::{
    agent::Agent,
    candidates::{CandidateQuery, choose_candidates},
    ledger::{Admission, LedgerError, expect_key_job},
    pending_submissions::{PendingSubmission, SubmitResult},
    policies::DIRECTORY_TIMEOUT,
    revisions::describe_unreachable_bank,
    shard::{Shard, ShardView},
    submit_error::SubmitError,
    validation::Check,
};

/// After this long without a credit and all contributions, the ledger is asked whether the job is already saved.
const LOOKUP_DELAY: Duration = Duration::from_millis(250);
/// The longest wait for named contributors, which also get at most two thirds of the job's timeout.
const MAX_COLLECTION_TIME: Duration = Duration::from_secs(10);

enum Role {
    First(PendingSubmission),
    Repeat(PendingSubmission),
}

/// One request on its way to the ledger.
struct Submission {
    agent: Arc<Agent>,
    job_id: JobId,
    route_revision: u64,
    request_digest: Digest,
    check: Check,
    arrived_at: Instant,
}

/// Saves the job of `check` at the owner of `route`, or returns the saved job that `check` repeats.
pub async fn submit_check(
    agent: &Arc<Agent>,
    route: &Route,
    request_digest: Digest,
    check: Check,
    arrived_at: Instant,
) -> SubmitResult {
    let job_id = route.submission_id;
    let submission = Submission {
        agent: agent.clone(),
        job_id,
        route_revision: route.revision,
        request_digest,
        check,
        arrived_at,
    };
    let result = match answer_retry(agent.find_previous_job(route).await, request_digest) {
        Some(result) => result,
        None => submission.wait_for_result().await,
    };
    agent
        .metrics
        .record_submission(&result, arrived_at.elapsed(), agent.get_job_shard(job_id));
    result
}

/// Returns the answer to a request whose key has had `lookup`, or `None` if that found no job.
fn answer_retry(
    lookup: Result<Option<JobRecord>, LedgerError>,
    request_digest: Digest,
) -> Option<SubmitResult> {
    match lookup.transpose()? {
        Ok(record) if record.header.request_digest == request_digest => Some(Ok(record)),
        Ok(_) => Some(Err(SubmitError::Conflict)),
        Err(error) => Some(Err(error.into())),
    }
}

/// Returns the answer to a request whose job ID is taken, or `None` if the ID is free.
async fn find_saved_job(
    shard: &Shard,
    job_id: JobId,
    route_revision: u64,
    request_digest: Digest,
) -> Option<SubmitResult> {
    let response = shard.ledger.find_submission(job_id, route_revision).await;
    answer_retry(response.and_then(expect_key_job), request_digest)
}

impl Submission {
    async fn wait_for_result(self) -> SubmitResult {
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
        tracing::debug!(target: "timeline", submission_id = %self.job_id, "request received");
        let shard = self.agent.get_job_shard(self.job_id);
        let get_reason = |result: &SubmitResult| result.as_ref().err()?.get_contributor_reason();
        let mut result = self.attempt_submission(shard).await;
        let is_mismatch = matches!(result, Err(SubmitError::Mismatch(_)));
        // The ledger's or the contributor's directory can be newer than this bank's.
        if (is_mismatch
            || get_reason(&result) == Some(ContributionFailureReason::OperatedCandidate))
            && (shard
                .refresh_view(self.arrived_at + self.get_collection_time())
                .await)
                .is_some()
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

    fn get_collection_time(&self) -> Duration {
        let time = Duration::from_millis(compute_collection_time_ms(self.check.timeout_ms.into()));
        match self.check.is_consortium_wide {
            true => time,
            false => time.min(MAX_COLLECTION_TIME),
        }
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
        let find_job =
            || find_saved_job(shard, self.job_id, self.route_revision, self.request_digest);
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
        let get_view = async || {
            (shard.get_view(self.arrived_at + DIRECTORY_TIMEOUT).await)
                .ok_or_else(|| SubmitError::Unknown(format!("shard {} has not answered", shard.id)))
        };
        let select_policy =
            || (self.agent.select_policy(&self.check.policy_name)).map_err(SubmitError::Policy);
        if get_view().await?.may_precede_suspension() {
            shard
                .refresh_view(self.arrived_at + self.get_collection_time())
                .await;
        }
        let cost = compute_job_cost(
            select_policy()?.count_blocks(),
            self.check.contributors.len(),
        );
        let credit = (shard.credits.acquire_credit(cost, self.get_deadline())).await?;
        // Both can have changed during the wait.
        Ok((credit, get_view().await?, select_policy()?))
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
        if *self.agent.get_record().get_role(self.agent.bank) == MemberRole::Inactive {
            let cause = format!(
                "{} is no member until the authority activates it",
                self.agent.bank
            );
            return ControlFlow::Continue(SubmitError::Mismatch(cause));
        }
        let header = self.build_header(shard, &view, &policy, refused_groups);
        if self.check.is_consortium_wide
            && let Some(cause) = describe_unreachable_bank(&self.agent, shard, &view)
        {
            return ControlFlow::Continue(SubmitError::Mismatch(cause));
        }
        if let Err(error) = self.check_evaluators(&view, &header, None) {
            return ControlFlow::Continue(error);
        }
        let started_at = Instant::now();
        let requested_header = header.get_requested_header();
        let end = (started_at + self.get_collection_time()).min(self.get_deadline());
        let mut collection = Collection::start(
            &self.agent,
            &requested_header,
            self.check.borrower_id.as_submitted(),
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

    /// A consortium-wide check asks the shard's member banks, whichever revision this agent has.
    fn list_contributors(&self, view: &ShardView) -> Vec<BankId> {
        if self.check.is_consortium_wide {
            view.configuration.settings.banks.iter().copied().collect()
        } else {
            self.check.contributors.clone()
        }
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
        let mut header = JobHeader {
            job_id: self.job_id,
            submitter: self.agent.bank,
            request_digest: self.request_digest,
            policy_digest: policy.digest,
            deadline: (view.clock.get_time_at(self.arrived_at))
                .add_ms(self.check.timeout_ms.into()),
            contributors: self.list_contributors(view),
            candidates: choose_candidates(&query, &mut rand::rng()),
            subject: None,
            document_revision: DOCUMENT_REVISION,
            reference: None,
        };

        header.assign_unique_id();

        let mut subject = self
            .agent
            .get_secret()
            .derive_request_key(&header)
            .build_subject(
                policy.get_id(),
                self.check.borrower_id.as_submitted(),
                &self.check.application,
                &header.candidates,
            );
        subject.consortium_wide = self.check.is_consortium_wide;
        header.subject = Some(subject);
        header.reference = (self.check.reference.as_ref())
            .map(|text| self.agent.get_secret().seal_reference(&header, text).into());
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
            (self.agent.seal_application(header, &self.check.application))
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
