//! Finds the job of an idempotency key that this shard owns or has owned.
//!
//! Invariant: a previous owner's `NotFound` is final, and the present owner's is linearizable.

use bulwark_messages::ledger_api::{BankResponse, JobRecord};
use bulwark_types::{job::JobHeader, slot_table::RouteError, time::Timestamp};
use futures::future::try_join_all;

use super::{Ledger, RequestError, history::Lookup};
use crate::{state::JobKey, store::StoreError};

impl Ledger {
    /// Returns whether `key` has moved away and left no job here. The lookup follows the applied move, so
    /// it finds every job from before the move, and needs no proof of leadership.
    pub(super) async fn has_left_no_job(&self, key: JobKey) -> Result<bool, StoreError> {
        let route = (self.shared.core.lock().state).check_route(key.job_id, u64::MAX);
        Ok(route.is_err() && matches!(self.look_up_job(key).await?, Lookup::Absent { .. }))
    }

    /// Answers with `Job`, `OutcomeLost`, `NotFound`, or `Moved` if the key has moved since `route_revision`.
    pub(super) async fn locate_submission(
        &self,
        key: JobKey,
        route_revision: u64,
    ) -> Result<BankResponse, RequestError> {
        let record = match self.has_left_no_job(key).await? {
            true => Ok(None),
            false => self.read_job(key, 0).await,
        };
        // The read may have waited for the entry of a move.
        let route = (self.shared.core.lock().state).check_route(key.job_id, route_revision);
        Ok(match route {
            Err(RouteError::Moved(_)) => BankResponse::Moved,
            _ => record?.map_or(BankResponse::NotFound, BankResponse::Job),
        })
    }

    /// Returns a sequence number below which no entry has a key of `header`, or `None` if a job has one.
    pub(super) async fn find_checked_sequence(
        &self,
        header: &JobHeader,
    ) -> Result<Option<u64>, RequestError> {
        let lookups = try_join_all(JobKey::list_keys(header).map(|key| self.look_up_job(key)));
        Ok(lookups
            .await?
            .into_iter()
            .try_fold(u64::MAX, |sequence, lookup| match lookup {
                Lookup::Absent { checked_sequence } => Some(sequence.min(checked_sequence)),
                _ => None,
            }))
    }

    /// Returns the response to a job that has just been saved, after which no error may claim that
    /// the request had no effect.
    pub(super) async fn confirm_admission(
        &self,
        record: JobRecord,
        cutoff: Timestamp,
    ) -> Result<BankResponse, RequestError> {
        if (self.replica.get_ledger_time()).is_some_and(|now| Timestamp(now) < cutoff) {
            return Ok(BankResponse::Job(record));
        }
        match self.read_job(JobKey::from(&record.header), 0).await {
            Ok(Some(record)) => Ok(BankResponse::Job(record)),
            Ok(None) | Err(RequestError::NotLeader) => Err(RequestError::OutcomeUnknown),
            Err(error) => Err(error),
        }
    }

    /// Returns the response to a submission of `header` if its ID is taken or its key has moved, linearizably.
    pub(super) async fn answer_retry(
        &self,
        header: &JobHeader,
        route_revision: u64,
    ) -> Result<Option<BankResponse>, RequestError> {
        Ok(
            match self
                .locate_submission(JobKey::from_submission(header), route_revision)
                .await?
            {
                BankResponse::NotFound => None,
                BankResponse::Job(record)
                    if record.header.request_digest != header.request_digest =>
                {
                    Some(BankResponse::Conflict)
                }
                response => Some(response),
            },
        )
    }
}
