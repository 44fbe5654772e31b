//! Submission: the idempotency check, admission and the proposal.

use std::time::Duration;

use bulwark_admission::{RETRY_AFTER_MS, list_backlog_waits};
use bulwark_messages::ledger_api::{BankResponse, JobRecord, JobState};
use bulwark_types::{
    INPUT_COPY_COUNT,
    ids::BankId,
    job::{InputLocation, JobManifest},
};

use super::{
    ClusterView, Ledger, RequestError,
    validation::{check_manifest, check_ownership, require},
};
use crate::{
    admission::{AdmissionRequest, Refusal},
    command::{BookCheck, Command, CommandResult, Submission},
    machine::Shared,
    state::LoggedJob,
};

/// A submission is proposed again only if the log delayed it by thousands of terminal jobs.
const MAX_PROPOSAL_COUNT: usize = 3;

/// Releases a reservation even if the request is cancelled.
struct ReservationGuard<'a>(&'a Shared, u64);

impl Drop for ReservationGuard<'_> {
    fn drop(&mut self) {
        self.0.core.lock().admission.release_memory(self.1);
    }
}

fn build_refusal_response(refusal: Refusal) -> BankResponse {
    refusal.register_counter().increment(1);
    match refusal {
        Refusal::Backlog => BankResponse::Backlogged,
        _ => BankResponse::Overloaded {
            retry_after_ms: RETRY_AFTER_MS,
        },
    }
}

impl Ledger {
    pub(super) async fn submit_job(
        &self,
        bank: BankId,
        job: &JobManifest,
        route_revision: u64,
        stored_mask: u8,
    ) -> Result<BankResponse, RequestError> {
        let view = (self.get_view)();
        check_ownership(&view, self.shard, bank, &job.header)?;
        tracing::debug!(target: "timeline", job = %job.header.job_id, "submission received");
        for attempt in 0..MAX_PROPOSAL_COUNT {
            let outcome = match self.find_checked_sequence(&job.header).await? {
                Some(checked_sequence) => {
                    self.propose_job(
                        &view,
                        job,
                        route_revision,
                        stored_mask,
                        checked_sequence,
                        attempt > 0,
                    )
                    .await
                }
                None => Ok(None),
            };
            let is_refusal = !matches!(
                outcome,
                Ok(Some(
                    BankResponse::Job(_) | BankResponse::MissingCopies { .. }
                ))
            );
            let has_no_effect = matches!(outcome, Ok(_) | Err(RequestError::Rejected(_)));
            // A refusal stands only if a linearizable read finds no job with this ID.
            if has_no_effect
                && is_refusal
                && let Some(response) = self.answer_retry(&job.header, route_revision).await?
            {
                return Ok(response);
            }
            if let Some(response) = outcome? {
                return Ok(response);
            }
        }
        Err(RequestError::OutcomeUnknown)
    }

    /// Returns `Job`, `MissingCopies` or a refusal, or `None` if the job has to be looked up.
    async fn propose_job(
        &self,
        view: &ClusterView,
        job: &JobManifest,
        route_revision: u64,
        stored_mask: u8,
        checked_sequence: u64,
        logs_book_claims: bool,
    ) -> Result<Option<BankResponse>, RequestError> {
        let now = self.wait_for_leader_time().await?;
        let terms = self.check_new_job(&job.header, route_revision, now)?;
        check_manifest(view, self.shard, job, terms.block_count)?;
        if !job.header.has_unique_id() {
            // The ID derives from the key alone, so a lost job may have had it.
            let recovery_id = self.shared.core.lock().state.get_recovery_id();
            require!(
                recovery_id == 0,
                "the shard has been recovered, so a job needs a unique ID"
            );
        }
        let digest = job.compute_digest();
        let holder_mask = self.wait_for_holders(digest, stored_mask).await;
        tracing::debug!(target: "timeline", job = %job.header.job_id, "inputs stored");
        let logged_job = LoggedJob::new(
            job,
            Some(InputLocation {
                digest,
                holder_mask,
            }),
        );
        let request = AdmissionRequest {
            header: &job.header,
            block_count: job.block_count,
            byte_count: logged_job.byte_count,
            cutoff: terms.cutoff,
        };
        let guard = match self.admit_job(request).await? {
            Ok(guard) => guard,
            Err(refusal) => return Ok(Some(build_refusal_response(refusal))),
        };
        if holder_mask.count_ones() < INPUT_COPY_COUNT {
            // Copies are spread evenly, so this replica's quota stands for the others'.
            return Ok(Some(
                match self
                    .inputs
                    .has_space(job.header.submitter, request.byte_count)
                {
                    true => BankResponse::MissingCopies { holder_mask },
                    false => build_refusal_response(Refusal::Disk),
                },
            ));
        }
        let book_check = {
            let state = &self.shared.core.lock().state;
            let banks = state.list_outdated_banks(&job.header.contributors, &job.book_claims);
            if !banks.is_empty() {
                metrics::counter!("bulwark_ledger_outdated_books_total").increment(1);
                return Ok(Some(BankResponse::OutdatedBooks(banks)));
            }
            let claims = job.book_claims.iter().take(job.header.contributors.len());
            match logs_book_claims {
                true => BookCheck::Claims(claims.copied().collect()),
                false => BookCheck::PassedAt(state.time),
            }
        };
        self.announce_job(&logged_job);
        let fee_cents = self.get_settings().fee_cents;
        let command = Command::Submit(Submission {
            job: logged_job.into(),
            fee_cents,
            cutoff: request.cutoff,
            checked_sequence,
            route_revision,
            book_check,
        });
        let result = self.propose_command(command).await?;
        drop(guard);
        match result {
            CommandResult::Admitted => {
                let record = JobRecord {
                    header: job.header.clone(),
                    fee_cents,
                    state: JobState::Queued,
                };
                self.confirm_admission(record, request.cutoff)
                    .await
                    .map(Some)
            }
            CommandResult::PastCutoff => Ok(Some(build_refusal_response(Refusal::Cutoff))),
            _ => Ok(None),
        }
    }

    /// Waits briefly for a backlog to shrink.
    async fn admit_job(
        &self,
        request: AdmissionRequest<'_>,
    ) -> Result<Result<ReservationGuard<'_>, Refusal>, RequestError> {
        let mut now = self.wait_for_leader_time().await?;
        let mut waits = list_backlog_waits(Duration::from_millis(request.cutoff.get_ms_since(now)));
        loop {
            let result = {
                let core = &mut *self.shared.core.lock();
                core.admission.admit_job(&core.state, request, now)
            };
            let (Err(Refusal::Backlog), Some(wait)) = (result, waits.next()) else {
                return Ok(result.map(|()| ReservationGuard(&self.shared, request.byte_count)));
            };
            tokio::time::sleep(wait).await;
            now = self.wait_for_leader_time().await?;
        }
    }
}
