//! Finds the job of an idempotency key among the shards that own or have owned the key.
//!
//! Invariant: an answer rests on one route, which no shard that was asked knows to be outdated.

use bulwark_messages::{
    key_lookup::merge_lookups,
    ledger_api::{BankResponse, JobRecord},
};
use bulwark_types::{ids::JobId, issued_key::DerivedKey, slot_table::Route};
use futures::future::try_join_all;

use crate::{
    agent::Agent,
    ledger::{LedgerError, expect_key_job},
};

impl Agent {
    /// Returns the route of `key`, if this agent knows its owner.
    pub fn route_key(&self, key: DerivedKey) -> Result<Route, LedgerError> {
        let (record, origin) = (self.get_record(), key.origin.unwrap_or_default());
        if !origin.is_included_in(&record) {
            return Err(LedgerError::NewerKey(origin.revision));
        }
        let get_min_revision = |id| {
            let holder = record.find_holder(id);
            let view = (self.shards.get(holder).ok()).and_then(|shard| shard.get_newest_view());
            let revision = match view {
                Some(view) if holder == id => view.min_slot_revision,
                Some(view) if view.empty_imports.contains(&id) => u64::MAX,
                _ => 0,
            };
            revision.max(origin.revision)
        };
        let route = record.slots.route_key(key.id, get_min_revision);
        self.find_job_shard(route.submission_id).map(|_| route)
    }

    /// Returns the route that replaces `outdated`, after a shard has answered `Moved` and given its record.
    pub fn reroute_key(&self, key: DerivedKey, outdated: &Route) -> Result<Route, LedgerError> {
        let route = self.route_key(key)?;
        (route.revision > outdated.revision)
            .then_some(route)
            .ok_or(LedgerError::OutdatedRecord)
    }

    async fn look_up_ids(
        &self,
        job_ids: &[JobId],
        route: &Route,
    ) -> Result<BankResponse, LedgerError> {
        let mut lookups = Vec::new();
        for &job_id in job_ids {
            let shard = self.get_topology().get_job_shard(job_id);
            lookups.push((self.shards).call_holder(shard, move |ledger| {
                ledger.fail_if_down(ledger.find_submission(job_id, route.revision))
            }));
        }
        Ok(merge_lookups(try_join_all(lookups).await?))
    }

    /// Returns the key's job if a previous owner has one. After `None`, only the present owner can have one.
    pub async fn find_previous_job(&self, route: &Route) -> Result<Option<JobRecord>, LedgerError> {
        let mut response = self.look_up_ids(&route.previous_ids, route).await?;
        if !matches!(response, BankResponse::NotFound | BankResponse::Moved) {
            let owner_response = self.look_up_ids(&[route.submission_id], route).await?;
            response = merge_lookups([response, owner_response]);
        }
        expect_key_job(response)
    }

    /// Returns the saved job of `key`, linearizably.
    pub async fn find_job_by_key(&self, key: DerivedKey) -> Result<Option<JobRecord>, LedgerError> {
        let mut route = self.route_key(key)?;
        loop {
            let job_ids = [&route.previous_ids[..], &[route.submission_id]].concat();
            match self.look_up_ids(&job_ids, &route).await? {
                BankResponse::Moved => route = self.reroute_key(key, &route)?,
                response => return expect_key_job(response),
            }
        }
    }
}
