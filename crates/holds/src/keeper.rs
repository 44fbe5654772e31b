//! The state that an agent's requests and background tasks share, and the read that a vote needs.

mod catch_up;
mod changes;
mod closures;
mod commits;
mod maintenance;
mod outcomes;
mod replication;
mod requests;
mod role_change;
mod shard_sync;

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
};

use bulwark_types::{
    borrower_id::{IdSchemes, PositionQuery},
    expiry_clock::ExpiryClock,
    hold_table::{HoldCursor, ShardHistory},
    ids::ShardId,
    keys::RootSecret,
    time::Timestamp,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};

pub use self::requests::NewClaim;
use self::{changes::Attempts, shard_sync::list_stored_forms};
use crate::{
    ages::{AgeClock, BootTime, ProcessTime},
    claim::{Claim, ClaimId, ClaimState},
    claim_store::ClaimStore,
    expiry::ExpiryClocks,
    file::decode_file,
    held_claims::HeldClaims,
    host::Host,
    membership::{IncompleteHistory, Membership},
    pending_entries::PendingEntries,
    timing::{CATCH_UP_TIMEOUT, CLOSED_RETENTION_MS, REPLICATION_TIMEOUT},
};

const LOSS_ADVICE: &str =
    "add the bank's pending and funded loans to its book, and call DELETE /v1/lost-holds";

/// Why a request about holds has failed. No message has a borrower or an amount.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum HoldError {
    #[error("the bank has no active hold with this ID")]
    NotFound,
    #[error("the hold is funded, and its loan is not yet in the book")]
    Funded,
    #[error("the hold no longer has the revision of the request; read it again")]
    Changed,
    #[error("a check that would raise the hold's amounts or add an applicant has no outcome yet")]
    PendingCheck,
    #[error(
        "a claim of the hold is past its expires_at by the replicas' clocks, so it may have stopped counting; check the application again under the hold's ID, and then fund it"
    )]
    Overdue,
    #[error("other requests keep changing the hold, or the bank's agents keep joining again")]
    Contended,
    #[error("this agent is new, restarted or fenced, and has yet to read the bank's holds")]
    CatchingUp,
    #[error("this agent may lack holds, and cannot read those of shard {0}")]
    SilentShard(ShardId),
    #[error(
        "shard {0} has been recovered or given up, and the bank's agent with index {1}, which does not answer, may have holds that it lacks; start that agent, or {LOSS_ADVICE}"
    )]
    SilentSibling(ShardId, u8),
    #[error(
        "shard {0} has been recovered or given up, and no agent has the holds that it may lack; {LOSS_ADVICE}"
    )]
    LostByRecovery(ShardId),
    #[error("some of the bank's holds are under a lost root secret; {LOSS_ADVICE}")]
    LostSecret,
    #[error("too few shards have answered, or their tables of holds are full")]
    NoShard,
    #[error("the hold has not reached this agent's disk within {REPLICATION_TIMEOUT:?}")]
    NotWritten,
    #[error(
        "the bank's agent with index {0} does not store holds, and cannot be fenced unless every shard answers"
    )]
    NotReplicated(u8),
}

struct State {
    store: ClaimStore,
    membership: Membership,
    cursors: BTreeMap<ShardId, HoldCursor>,
    /// How far the agent had read each shard before its last recovery.
    former_cursors: BTreeMap<ShardId, HoldCursor>,
    /// The ledger time up to which this process has read the whole table of each history.
    read_times: BTreeMap<ShardHistory, Timestamp>,
    age_clock: AgeClock,
    /// The last report of each shard, also from the file.
    shard_clocks: BTreeMap<ShardId, ExpiryClock>,
    pending_entries: BTreeMap<ShardId, PendingEntries>,
    /// For each shard that has answered, the recovery ID of that answer and the claims to write there.
    outboxes: BTreeMap<ShardId, (u64, BTreeSet<ClaimId>)>,
    /// The changes that the file lacks.
    unwritten_claims: Vec<Arc<Claim>>,
    /// How many writes of the file have begun.
    write_count: u64,
    /// The number of the last write that has succeeded. It has all that earlier ones had.
    durable_write_count: u64,
    write_error: Option<String>,
    /// The ledger time at which this agent has last seen a fence or a shard's history take effect.
    fences_changed_at: Timestamp,
    /// The epoch in which the outcomes of all claims were last looked up.
    settled_epoch: Option<u64>,
    /// The histories that are restored once their outboxes are empty.
    restoring_histories: BTreeSet<IncompleteHistory>,
    /// Why a history cannot be restored.
    restoration_error: Option<HoldError>,
    /// The histories whose lost claims the bank has given up.
    abandoned_histories: BTreeSet<IncompleteHistory>,
    /// The shards with entries under a lost root secret, and a ledger time that follows those.
    unreadable_shards: BTreeMap<ShardId, Timestamp>,
    /// The siblings that may have an outcome or an age that this agent lacks.
    unasked_siblings: BTreeSet<u8>,
    /// By the hold's ID.
    attempts: BTreeMap<String, Attempts>,
}

impl State {
    fn merge_claim(&mut self, claim: &Arc<Claim>) {
        (self.age_clock).merge_report(claim.created_at.map(|time| (time, 0)));
        let former_copy_shard = (self.store.get_claim(claim.id)).map(|known| known.copy_shard);
        if !self.store.merge_claim(claim) {
            return;
        }
        if self.membership.get_epoch().is_some() {
            self.store.mark_uncommitted(claim);
        }
        let claim = self.store.get_claim(claim.id).expect("it has been merged");
        self.unwritten_claims.push(claim.clone());
        if let Some(booking) = claim.get_booking() {
            self.membership.record_booking(booking.as_of);
        }
        let is_new = former_copy_shard != Some(claim.copy_shard);
        // A write for only one of the outcomes would reveal the verdict.
        if is_new
            || claim.is_changed()
            || claim.has_outcome()
            || claim.state == ClaimState::Withdrawn
        {
            for (&shard, (recovery_id, ids)) in &mut self.outboxes {
                if !list_stored_forms(claim, (shard, *recovery_id), &self.membership).is_empty() {
                    ids.insert(claim.id);
                }
            }
        }
    }

    /// Returns the agent's epoch, if it has every claim and counts no declined one that it could know of.
    fn get_epoch(&self) -> Option<u64> {
        (self.membership.get_epoch()).filter(|&epoch| self.settled_epoch == Some(epoch))
    }

    /// Returns the loss that only the bank can resolve.
    fn find_loss(&self) -> Option<HoldError> {
        let secret_error = (!self.unreadable_shards.is_empty()).then_some(HoldError::LostSecret);
        secret_error.or(self.restoration_error)
    }

    /// Returns whether waiting for the agent to catch up is of no use.
    fn is_blocked(&self) -> bool {
        self.membership.is_join_blocked() || self.find_loss().is_some()
    }

    fn describe_catch_up(&self) -> HoldError {
        let shard = self.membership.list_silent_shards().next();
        (self.find_loss()).unwrap_or(shard.map_or(HoldError::CatchingUp, HoldError::SilentShard))
    }

    /// Returns why the agent cannot contribute or take holds.
    fn describe_fault(&self) -> Option<String> {
        match (self.get_epoch(), self.find_loss()) {
            (Some(_), None) => self.write_error.clone(),
            _ => Some(self.describe_catch_up().to_string()),
        }
    }

    /// Returns a lower bound on the ledger time of the shards that have answered.
    fn get_time(&self, host: &impl Host) -> Timestamp {
        let times = (self.membership.list_shards()).filter_map(|id| host.get_ledger_time(id));
        times.min().unwrap_or_default()
    }

    /// Returns the estimated ledger time of the shard that is furthest ahead.
    fn get_latest_time(&self, host: &impl Host) -> Timestamp {
        let times = (self.membership.list_shards()).filter_map(|id| host.get_ledger_time(id));
        times.max().unwrap_or_default()
    }

    /// Returns the `as_of` before which a book can lack a loan whose claim has been removed.
    fn get_min_book_as_of(&self, host: &impl Host) -> Timestamp {
        let removal_limit = self.get_latest_time(host).subtract_ms(CLOSED_RETENTION_MS);
        self.membership.get_latest_booking().min(removal_limit)
    }

    fn read_expiry_clocks(&mut self, host: &impl Host) -> ExpiryClocks {
        let reports =
            (self.membership.list_shards()).filter_map(|id| Some((id, host.get_expiry_clock(id)?)));
        self.shard_clocks.extend(reports);
        (self.age_clock).merge_report((self.shard_clocks.iter()).map(|(&id, clock)| {
            (
                ProcessTime::from_shard(id),
                clock.get_time_since(Timestamp(0)).0,
            )
        }));
        let mut clocks = self.shard_clocks.clone();
        let shards = (self.membership.list_shards()).map(|id| (id, clocks.remove(&id)));
        ExpiryClocks {
            shards: shards.collect(),
            retired_shards: clocks,
            ages: self.age_clock.read_ages(),
        }
    }

    fn list_active_claims(&mut self, host: &impl Host, hold_id: &str) -> Vec<Arc<Claim>> {
        let clocks = self.read_expiry_clocks(host);
        (self.store.list_hold_claims(hold_id))
            .filter(|claim| claim.is_active(clocks.get_time(claim)))
            .cloned()
            .collect()
    }

    fn has_funded_claim(&self, hold_id: &str) -> bool {
        (self.store.list_hold_claims(hold_id)).any(|claim| claim.get_funding().is_some())
    }
}

/// One agent's copy of its bank's holds. It works only while [`Self::run_tasks`] runs.
pub struct HoldKeeper {
    agent_index: u8,
    state: Mutex<State>,
    /// Changes with the membership, and whenever a shard may need a request. Unlike a `watch` channel, it
    /// wakes its waiters in a fixed order, so that a seed of the model has one result.
    changes: Notify,
    /// The file must be written this many times.
    requested_write_count: watch::Sender<u64>,
    /// Follows each write that has succeeded.
    durable_writes: Notify,
}

impl HoldKeeper {
    /// Starts with the `file_content` of the agent's last run, which may be empty, outdated or damaged.
    pub fn new(agent_index: u8, secret: &RootSecret, file_content: &[u8], now: BootTime) -> Self {
        let file = decode_file(secret, file_content);
        let store = file.build_store();
        let mut membership = Membership::new(agent_index, file.join, file.fences);
        membership.record_booking(file.latest_booking);
        let state = State {
            store,
            membership,
            cursors: file.cursors,
            former_cursors: BTreeMap::new(),
            read_times: BTreeMap::new(),
            age_clock: AgeClock::new(file.ages, now.get_ms_since(file.ages_read_at)),
            shard_clocks: file.shard_clocks,
            pending_entries: BTreeMap::new(),
            outboxes: BTreeMap::new(),
            unwritten_claims: Vec::new(),
            write_count: 0,
            durable_write_count: 0,
            write_error: None,
            fences_changed_at: Timestamp(0),
            settled_epoch: None,
            restoring_histories: BTreeSet::new(),
            restoration_error: None,
            abandoned_histories: BTreeSet::new(),
            unreadable_shards: BTreeMap::new(),
            unasked_siblings: BTreeSet::new(),
            attempts: BTreeMap::new(),
        };
        Self {
            agent_index,
            state: state.into(),
            changes: Default::default(),
            requested_write_count: Default::default(),
            durable_writes: Default::default(),
        }
    }

    /// Adds shards that can have jobs.
    pub fn add_shards(&self, ids: impl IntoIterator<Item = ShardId>) {
        self.update_state(|state| (ids.into_iter()).for_each(|id| state.membership.add_shard(id)));
    }

    /// Runs the background tasks, and never returns.
    pub async fn run_tasks(&self, host: &impl Host) {
        futures::join!(
            self.sync_shards_forever(host),
            self.write_file_forever(host),
            self.join_forever(host),
            self.announce_joins_forever(host),
            self.resume_forever(host),
            self.restore_shards_forever(host),
            self.settle_claims_forever(host),
            self.fetch_sibling_outcomes_forever(host),
            self.close_claims_forever(host),
            self.close_extensions_forever(host),
            self.commit_changes_forever(host),
            self.report_end_of_holds_forever(host),
        );
    }

    /// Waits until the agent has caught up, or a fence or a silent shard delays that. Returns its fault.
    pub async fn wait_for_start(&self) -> Option<String> {
        self.wait_until(|state| {
            let is_delayed = state.membership.is_fenced(self.agent_index) || state.is_blocked();
            (state.get_epoch().is_some() || is_delayed).then(|| state.describe_fault())
        })
        .await
    }

    /// Waits until the agent's fault differs from `known_fault`, and returns it.
    pub async fn watch_fault(&self, known_fault: Option<&str>) -> Option<String> {
        self.wait_until(|state| {
            Some(state.describe_fault()).filter(|fault| fault.as_deref() != known_fault)
        })
        .await
    }

    /// Returns whether this agent has a hold that counts.
    pub fn has_holds(&self, host: &impl Host) -> bool {
        let state = &mut *self.state.lock();
        let clocks = state.read_expiry_clocks(host);
        state.get_epoch().is_some() && state.store.list_holds("", clocks).next().is_some()
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        let output = update(&mut self.state.lock());
        self.changes.notify_waiters();
        output
    }

    /// Returns the first output of `find_output`, which is called again after each [`Self::update_state`].
    async fn wait_until<T>(&self, find_output: impl FnMut(&mut State) -> Option<T>) -> T {
        self.wait_for_event(&self.changes, find_output).await
    }

    /// Returns the first output of `find_output`, which is called again after each of `events`.
    async fn wait_for_event<T>(
        &self,
        events: &Notify,
        mut find_output: impl FnMut(&mut State) -> Option<T>,
    ) -> T {
        loop {
            let event = events.notified();
            let output = find_output(&mut self.state.lock());
            match output {
                Some(output) => return output,
                None => event.await,
            }
        }
    }

    /// Like [`Self::wait_until`], for an output that needs an agent that has caught up.
    async fn wait_for_catch_up<T>(
        &self,
        mut find_output: impl FnMut(&mut State, u64) -> Option<T>,
    ) -> Result<T, HoldError> {
        let output = self.wait_until(|state| match state.get_epoch() {
            Some(epoch) => find_output(state, epoch).map(Some),
            None => state.is_blocked().then_some(None),
        });
        let output = timeout(CATCH_UP_TIMEOUT, output).await;
        (output.ok().flatten()).ok_or_else(|| self.state.lock().describe_catch_up())
    }

    /// Returns what `rows` must count in a vote for a batch of `history`. No wait and no error depends on `rows`.
    pub async fn find_held_claims(
        &self,
        host: &impl Host,
        history: ShardHistory,
        rows: &[PositionQuery<'_>],
        schemes: &IdSchemes,
    ) -> Result<HeldClaims, HoldError> {
        let find_claims = |state: &mut State, epoch| {
            let clocks = state.read_expiry_clocks(host);
            state.membership.has_joined(history).then(|| {
                let claims = state.store.find_row_claims(rows, schemes, &clocks);
                HeldClaims::new(epoch, claims, state.get_min_book_as_of(host))
            })
        };
        {
            let state = &mut *self.state.lock();
            if let Some(claims) = (state.get_epoch()).and_then(|epoch| find_claims(state, epoch)) {
                return Ok(claims);
            }
        }
        self.update_state(|state| state.membership.request_read(history.0));
        self.wait_for_catch_up(find_claims).await
    }
}
