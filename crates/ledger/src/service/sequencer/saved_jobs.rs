//! Gives a saved job a new row after its lease has lapsed or was released.
//!
//! The ledger has no borrower that a contributor can read, so the submitter's agents encrypt it again.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bulwark_messages::batch_api::{
    BorrowerEnvelope, CheckSubmission, CollectionRequest, CollectionResponse,
};
use bulwark_sequencer::{
    Route, Row, SavedJob,
    timing::{ENVELOPE_TIMEOUT_MS, RETRY_DELAY_MS},
};
use bulwark_types::{batch::MAX_ROW_COUNT, ids::BankId, options::Priority, wire};
use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use tokio::time::sleep;

use super::{Event, Leadership, PendingJob};
use crate::state::{CollectableJob, JobKey};

/// Returns the event after which the envelopes of `keys` are requested again.
async fn wait_for_retry(keys: Vec<JobKey>) -> Event {
    sleep(Duration::from_millis(RETRY_DELAY_MS)).await;
    Event::Envelopes(keys.into_iter().map(|key| (key, None)).collect())
}

/// Returns `None` if `borrower` is malformed.
fn build_row(job: CollectableJob, borrower: BorrowerEnvelope) -> Option<Row> {
    let header = job.header.get_requested_header().into_owned();
    borrower
        .is_well_formed(header.contributors.len())
        .then_some(())?;
    let submission = CheckSubmission {
        header,
        timeout_ms: job.timeout_ms,
        route_revision: 0,
        claim: None,
        priority: Priority::Live,
        has_callback: true,
        borrower,
        request: job.request,
    };
    Some(Row {
        submission: submission.into(),
        agent_index: 0,
        block_count: job.block_count,
        cutoff: job.cutoff,
        saved_job: Some(SavedJob {
            attempt: job.attempt,
            last_group: *job.header.candidates.first()?,
            missing_banks: job.header.get_missing_contributors().to_vec(),
            excluded_groups: job.excluded_groups,
        }),
    })
}

impl Leadership<'_> {
    /// Makes the pending saved jobs those that the state lists as collectable.
    pub(super) fn follow_collectable_jobs(&mut self) {
        let keys =
            BTreeSet::from_iter(self.ledger.shared.core.lock().state.list_collectable_jobs());
        for key in &self.collectable_keys - &keys {
            if self
                .jobs
                .get(&key)
                .is_some_and(|job| job.requests.is_none() && !job.is_proposed)
            {
                self.end_job(key, None);
            }
        }
        let mut new_keys = BTreeMap::<BankId, Vec<JobKey>>::new();
        for &key in &keys {
            if !self.jobs.contains_key(&key) && self.awaited_envelopes.insert(key) {
                new_keys.entry(key.bank).or_default().push(key);
            }
        }
        self.collectable_keys = keys;
        for (bank, keys) in new_keys {
            keys.chunks(MAX_ROW_COUNT)
                .for_each(|keys| self.request_envelopes(bank, keys));
        }
    }

    /// Asks each agent of `bank` by each path at once, since that costs no budget and no write. The first answer counts.
    fn request_envelopes(&mut self, bank: BankId, keys: &[JobKey]) {
        let (ledger, mut asked_keys, mut jobs) = (self.ledger, Vec::new(), Vec::new());
        for &key in keys {
            let Some(job) = ledger.shared.core.lock().state.get_collectable_job(key) else {
                self.awaited_envelopes.remove(&key);
                continue;
            };
            asked_keys.push(key);
            jobs.push((job.header.get_requested_header().into_owned(), job.request));
        }
        let request = [
            Bytes::new(),
            wire::encode(&CollectionRequest::EncryptBorrowers(jobs)),
        ];
        let timeout = Duration::from_millis(ENVELOPE_TIMEOUT_MS);
        self.envelope_request_count += 1;
        let mut calls = FuturesUnordered::new();
        for agent in (ledger.get_view)().topology.list_bank_agents(bank) {
            for route in [Route::Direct, Route::Relayed(self.envelope_request_count)] {
                calls.push(ledger.call_agent(agent, route, request.clone(), timeout));
            }
        }
        let task = async move {
            while let Some(response) = calls.next().await {
                if let Some(Ok(CollectionResponse::Borrowers(envelopes))) =
                    response.as_deref().map(wire::decode)
                    && envelopes.len() == asked_keys.len()
                    && envelopes.iter().any(Option::is_some)
                {
                    return Event::Envelopes(asked_keys.into_iter().zip(envelopes).collect());
                }
            }
            wait_for_retry(asked_keys).await
        };
        self.tasks.push(task.boxed());
    }

    pub(super) fn add_saved_jobs(&mut self, envelopes: Vec<(JobKey, Option<BorrowerEnvelope>)>) {
        let (is_answer, mut failed_keys) = (
            envelopes.iter().any(|(_, envelope)| envelope.is_some()),
            Vec::new(),
        );
        self.has_state_changed = true;
        for (key, envelope) in envelopes {
            let get_job = || {
                self.ledger
                    .shared
                    .core
                    .lock()
                    .state
                    .get_collectable_job(key)
            };
            match envelope.and_then(|envelope| build_row(get_job()?, envelope)) {
                Some(row) if !self.jobs.contains_key(&key) => {
                    self.jobs.insert(
                        key,
                        PendingJob {
                            requests: None,
                            is_proposed: false,
                        },
                    );
                    self.collectable_keys.insert(key);
                    self.sequencer.add_row(key, row, self.now);
                }
                _ if is_answer => {
                    failed_keys.push(key);
                    continue;
                }
                _ => {}
            }
            self.awaited_envelopes.remove(&key);
        }
        if !failed_keys.is_empty() {
            self.tasks.push(wait_for_retry(failed_keys).boxed());
        }
    }

    /// Delays the next row of job `key`, whose row has failed, if it is a saved one.
    pub(super) fn postpone_saved_job(&mut self, key: JobKey) {
        let is_saved = self
            .jobs
            .get(&key)
            .is_some_and(|job| job.requests.is_none());
        if is_saved && self.awaited_envelopes.insert(key) {
            self.tasks.push(wait_for_retry(vec![key]).boxed());
        }
    }
}
