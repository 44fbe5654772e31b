//! Takes changes to the shards and the siblings, also if the request that has decided them has ended.
//!
//! Invariant: no answer depends on a change that a later request or vote at another agent can lack.

use std::sync::Arc;

use bulwark_types::hold_table::MAX_WRITTEN_ENTRY_COUNT;
use tokio::time::{sleep, timeout};

use super::{HoldError, HoldKeeper};
use crate::{
    cipher::build_entry,
    claim::Claim,
    host::Host,
    timing::{REPLICATION_TIMEOUT, SYNC_INTERVAL},
};

impl HoldKeeper {
    /// Returns once `claims` outlast any disk, and every later vote has them.
    pub(super) async fn commit_changes(
        &self,
        host: &impl Host,
        claims: &[Arc<Claim>],
    ) -> Result<(), HoldError> {
        self.changes.notify_waiters();
        for claims in claims.chunks(MAX_WRITTEN_ENTRY_COUNT) {
            let secret = host.get_secret();
            let entries = Vec::from_iter(
                (claims.iter()).map(|claim| build_entry(&secret, claim, &mut host.create_rng())),
            );
            // A join that this shard has yet to see reads the entries. Every other one is now known.
            self.write_to_shards(host, entries).await?;
            self.replicate_claims(host, claims).await?;
        }
        Ok(())
    }

    /// Commits `claims`, which this agent has had in `epoch`. It fails if a sibling can have decided without them.
    pub(super) async fn confirm_changes(
        &self,
        host: &impl Host,
        claims: &[Arc<Claim>],
        epoch: u64,
    ) -> Result<(), HoldError> {
        self.commit_changes(host, claims).await?;
        let state = &mut *self.state.lock();
        // A sibling that has fenced this agent only after a shard has stored a change has read it.
        if state.get_epoch() != Some(epoch) {
            return Err(HoldError::CatchingUp);
        }
        claims
            .iter()
            .for_each(|claim| state.store.mark_committed(claim));
        Ok(())
    }

    /// Confirms the changes of `hold_id`, or of all holds, that this agent has and another one can lack.
    pub(super) async fn commit_known_changes(
        &self,
        host: &impl Host,
        hold_id: Option<&str>,
    ) -> Result<(), HoldError> {
        let (claims, epoch) = {
            let state = self.state.lock();
            let epoch = state.get_epoch().ok_or_else(|| state.describe_catch_up())?;
            (state.store.list_uncommitted_claims(hold_id), epoch)
        };
        match claims.is_empty() {
            true => Ok(()),
            false => self.confirm_changes(host, &claims, epoch).await,
        }
    }

    /// Completes this agent's deletions after a join, since a repeat may have confirmed them while it was fenced.
    pub(super) async fn complete_deletions(&self, host: &impl Host) {
        let claims = Vec::from_iter(self.state.lock().store.list_tentative_deletions().cloned());
        // After a failure they take effect too, as they would after a restart.
        drop(timeout(REPLICATION_TIMEOUT, self.commit_changes(host, &claims)).await);
        let store = &mut self.state.lock().store;
        claims
            .iter()
            .for_each(|claim| store.confirm_deletion(claim));
    }

    pub(super) async fn commit_changes_forever(&self, host: &impl Host) {
        loop {
            sleep(SYNC_INTERVAL).await;
            self.commit_known_changes(host, None).await.ok();
        }
    }
}
