//! The sealed inputs that the coordinator is fetching from the ledger's replicas, and their leases.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use bulwark_messages::ledger_api::{GroupRequest, MAX_BATCH_COUNT};
use bulwark_types::{
    ids::{Digest, FencingToken},
    job::{BlockRange, InputLocation, Job, Lease},
};

use crate::context::Context;

/// A fetch without a response is repeated after this time, and then at the longer interval.
const FETCH_TIMEOUT: Duration = Duration::from_millis(500);
const RETRY_INTERVAL: Duration = Duration::from_millis(1750);
/// Keeps an offer's `max_lease_count` within the ledger's limit.
const MAX_IDLE_LEASE_COUNT: usize = MAX_BATCH_COUNT / 4;

struct Fetch {
    start_time: Duration,
    /// The newest lease of the job. The fetch of an upcoming job has none yet.
    lease: Option<Lease<InputLocation>>,
    job: Option<Arc<Job>>,
    timeout_count: u32,
    timeout_time: Duration,
}

#[derive(Default)]
pub(super) struct Fetches(BTreeMap<Digest, Fetch>);

impl Fetches {
    /// Fetches `inputs`, unless that has started already.
    pub(super) fn start_fetch(&mut self, context: &mut Context, inputs: InputLocation) {
        self.0.entry(inputs.digest).or_insert_with(|| {
            context.call_ledger(GroupRequest::FetchInputs(inputs));
            Fetch {
                start_time: context.get_now(),
                lease: None,
                job: None,
                timeout_count: 0,
                timeout_time: context.get_now() + FETCH_TIMEOUT,
            }
        });
    }

    /// Returns `lease` with its job, if that is here.
    pub(super) fn record_lease(
        &mut self,
        context: &mut Context,
        lease: Lease<InputLocation>,
    ) -> Option<Lease> {
        self.start_fetch(context, lease.job);
        self.update_fetch(lease.job.digest, |fetch| fetch.lease = Some(lease))
    }

    /// Returns the lease of `job`, whose inputs have `digest`, if that is here.
    pub(super) fn record_job(&mut self, digest: Digest, job: Arc<Job>) -> Option<Lease> {
        self.update_fetch(digest, |fetch| fetch.job = Some(job))
    }

    fn update_fetch(&mut self, digest: Digest, update: impl FnOnce(&mut Fetch)) -> Option<Lease> {
        let fetch = self.0.get_mut(&digest)?;
        update(fetch);
        let lease = fetch.lease.as_ref()?.replace_job(fetch.job.clone()?);
        self.0.remove(&digest);
        Some(lease)
    }

    /// Repeats the fetches that have timed out, and drops those that have no lease.
    pub(super) fn check_timeouts(&mut self, context: &mut Context) {
        self.0.retain(|_, fetch| {
            if !(context.clock).check_interval(&mut fetch.timeout_time, RETRY_INTERVAL) {
                return true;
            }
            fetch.timeout_count += 1;
            (fetch.lease.as_ref())
                .map(|lease| context.call_ledger(GroupRequest::FetchInputs(lease.job)))
                .is_some()
        });
    }

    /// Returns the start time and the inputs of the oldest fetch that a lease waits for.
    pub(super) fn find_oldest_fetch(&self) -> Option<(Duration, InputLocation)> {
        (self.0.values())
            .filter_map(|fetch| Some((fetch.start_time, fetch.lease.as_ref()?.job)))
            .min_by_key(|entry| entry.0)
    }

    pub(super) fn remove_lost(&mut self, lost_tokens: &[FencingToken]) {
        (self.0).retain(|_, fetch| {
            !fetch
                .lease
                .iter()
                .any(|lease| lost_tokens.contains(&lease.token))
        });
    }

    pub(super) fn list_ranges(&self) -> impl Iterator<Item = (FencingToken, BlockRange)> + Clone {
        (self.0.values().flat_map(|fetch| &fetch.lease)).map(|lease| (lease.token, lease.blocks))
    }

    /// Counts the leases that are renewed although their fetch has timed out. They cause no work, and can
    /// last until their deadlines, so each adds a slot to the offer.
    pub(super) fn count_idle_leases(&self) -> u32 {
        let is_idle = |fetch: &&Fetch| {
            fetch.timeout_count > 0 && fetch.lease.as_ref().is_some_and(|lease| lease.attempt > 0)
        };
        self.0
            .values()
            .filter(is_idle)
            .take(MAX_IDLE_LEASE_COUNT)
            .count() as u32
    }

    /// A job's first lease lapses after one timeout, so that the other candidate gets a job whose holders
    /// this coordinator does not reach. A later one waits for the inputs, and so uses up no attempt.
    pub(super) fn list_renewals(&self) -> impl Iterator<Item = FencingToken> {
        self.0.values().filter_map(|fetch| {
            let lease = fetch.lease.as_ref()?;
            (lease.attempt > 0 || fetch.timeout_count == 0).then_some(lease.token)
        })
    }
}
