//! What an agent remembers of one shard: its directory, its clock, its keys and the late agents.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::{Duration, SystemTime},
};

use bulwark_messages::{
    heartbeat::SubmissionCounts,
    ledger_api::{Directory, GroupStatus},
    worker_keys::ShardConfiguration,
};
use bulwark_transport::{MAX_CALL_COUNT, RecordStore};
use bulwark_types::{
    expiry_clock::ExpiryClock,
    ids::{Digest, GroupId, SeedTableId, ShardId},
    time::Timestamp,
    topology::Topology,
};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, watch},
    time::{Instant, sleep_until, timeout, timeout_at},
};

use crate::{
    key_set::KeySet,
    late_agents::LateAgents,
    ledger::{Ledger, LedgerError},
    ledger_clock::{LedgerClock, MAX_ESTIMATE_ERROR},
    reachability::Reachability,
};

/// The interval between reads of the directory while the shard is not ready.
const SHORT_REFRESH_INTERVAL: Duration = Duration::from_millis(250);
/// The interval otherwise. A contribution or a submission that a stale directory fails reads it again.
const REFRESH_INTERVAL: Duration = Duration::from_secs(2);
/// Bounds the reads of the directory that requests can cause.
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(50);
/// How often the first read of the directory is repeated if it takes over `MIN_REFRESH_INTERVAL`.
const FIRST_READ_RETRY_COUNT: u32 = 2;
/// Bounds the ledger reads that unauthenticated requests for the key set can cause.
const KEY_REFRESH_INTERVAL: Duration = Duration::from_millis(200);

/// The newest directory.
#[derive(Clone)]
pub struct ShardView {
    pub groups: Vec<GroupStatus>,
    pub clock: LedgerClock,
    expiry_clock: ExpiryClock,
    pub min_slot_revision: u64,
    /// The shards whose imports are complete, and have no job left.
    pub empty_imports: Vec<ShardId>,
    /// The shard has logged every slot move up to this revision.
    pub logged_slot_revision: u64,
    pub configuration: Arc<ShardConfiguration>,
    /// Whether the leader has a policy version that the authority can activate.
    pub has_pending_policy: bool,
    /// The name and digest of each of the leader's files that is in force.
    pub policies_in_use: Vec<(String, Digest)>,
    /// When the request for the directory was sent.
    requested_at: Instant,
    /// The wall clock at `requested_at`.
    request_wall_time: SystemTime,
}

impl ShardView {
    /// Returns whether `clock` may lag, since the monotonic clock stops while the host is suspended.
    pub fn may_precede_suspension(&self) -> bool {
        (self.request_wall_time.elapsed())
            .is_ok_and(|elapsed| elapsed > self.requested_at.elapsed() + MAX_ESTIMATE_ERROR)
    }
}

pub struct Shard {
    pub id: ShardId,
    pub ledger: Ledger,
    view: watch::Sender<Option<Arc<ShardView>>>,
    refresh_requested: Notify,
    /// One for each check that waits for the leader. They leave a quarter of the link's calls to other requests.
    pub check_permits: Semaphore,
    pub late_agents: LateAgents,
    pub reachability: Reachability,
    /// For the next heartbeat.
    pub unreported_submissions: Mutex<SubmissionCounts>,
    records: RecordStore,
    key_set: Arc<KeySet>,
    keys_read_at: Mutex<Option<Instant>>,
    is_ready: AtomicBool,
}

impl Shard {
    pub fn new(id: ShardId, ledger: Ledger, records: RecordStore, key_set: Arc<KeySet>) -> Self {
        Self {
            id,
            ledger,
            view: watch::Sender::default(),
            refresh_requested: Notify::new(),
            check_permits: Semaphore::new(MAX_CALL_COUNT / 4 * 3),
            late_agents: LateAgents::default(),
            reachability: Reachability::default(),
            unreported_submissions: Mutex::default(),
            records,
            key_set,
            keys_read_at: Mutex::default(),
            is_ready: AtomicBool::new(false),
        }
    }

    /// Refreshes the directory forever, and calls `on_refresh` after each attempt.
    pub async fn poll_directory(&self, on_refresh: impl Fn()) {
        let liveness = &self.ledger.liveness;
        let gauge = self.get_outage_gauge();
        loop {
            let sent_at = Instant::now();
            let is_ready = self.refresh_directory().await.unwrap_or_else(|error| {
                tracing::debug!(%error, "cannot read the directory");
                if let LedgerError::Unanswered(error) = error {
                    liveness.record_failed_probe(sent_at, error);
                }
                false
            });
            gauge.set(u8::from(liveness.is_down()));
            self.is_ready.store(is_ready, Ordering::Relaxed);
            on_refresh();
            let refreshed_at = Instant::now();
            let interval = match is_ready {
                true => REFRESH_INTERVAL,
                false => SHORT_REFRESH_INTERVAL,
            };
            let wait_for_request = async {
                tokio::select! {
                    () = self.refresh_requested.notified() => {}
                    () = self.wait_for_suspicion(), if is_ready => {}
                }
                sleep_until(refreshed_at + MIN_REFRESH_INTERVAL).await;
            };
            drop(timeout(interval, wait_for_request).await);
        }
    }

    /// Takes a `ledger_time` that has passed. The estimate lags it after a pause that stopped the host's clocks.
    pub fn raise_clock(&self, ledger_time: Timestamp) {
        let now = Instant::now();
        self.view.send_if_modified(|view| {
            if let Some(view) = view
                && view.clock.get_time_at(now + MAX_ESTIMATE_ERROR) < ledger_time
            {
                Arc::make_mut(view).clock.raise_time(ledger_time, now);
            }
            // No directory has arrived.
            false
        });
    }

    fn get_outage_gauge(&self) -> metrics::Gauge {
        metrics::gauge!("bulwark_agent_is_shard_down", "shard" => self.id.to_string())
    }

    /// Stops watching this shard, which has been removed. Call it after its tasks have ended.
    pub fn disconnect(&self) {
        self.ledger.client.stop_watching();
        self.get_outage_gauge().set(0);
    }

    async fn wait_for_suspicion(&self) {
        while self.is_responsive() {
            sleep_until(self.ledger.liveness.get_suspicion_time()).await;
        }
    }

    /// Returns the directory, and the clock updated with its time. A slow first read is repeated,
    /// since no earlier estimate can make up for its delay.
    async fn fetch_directory(&self) -> Result<(Directory, LedgerClock), LedgerError> {
        let mut previous = self.view.borrow().as_ref().map(|view| view.clock);
        let mut retries = 0..previous.map_or(FIRST_READ_RETRY_COUNT, |_| 0);
        loop {
            let sent_at = Instant::now();
            let directory = self.ledger.get_directory().await?;
            let clock =
                LedgerClock::update(previous, directory.ledger_time, sent_at, Instant::now());
            if clock.min_round_trip <= MIN_REFRESH_INTERVAL || retries.next().is_none() {
                return Ok((directory, clock));
            }
            previous = Some(clock);
        }
    }

    /// Returns the shard's configuration, and takes its cluster record if that has changed.
    async fn fetch_configuration(&self) -> Result<Arc<ShardConfiguration>, LedgerError> {
        let known = (self.get_newest_view()).map(|view| view.configuration.clone());
        let configuration = self.ledger.get_configuration(known.clone()).await?;
        if Some(configuration.settings.revision) != known.map(|known| known.settings.revision) {
            self.ledger.client.exchange_records().await;
        }
        Ok(configuration)
    }

    /// Returns whether the shard has an available group with stock.
    async fn refresh_directory(&self) -> Result<bool, LedgerError> {
        let (sent_at, request_wall_time) = (Instant::now(), SystemTime::now());
        // The leader logs the record that a request names before it answers.
        let logged_slot_revision = self.records.get_record().slots.get_revision();
        let (directory, clock) = self.fetch_directory().await?;
        let configuration = self.fetch_configuration().await?;
        let mut groups = directory.groups;
        let keys = groups
            .iter()
            .map(|status| (status.group, status.public_key))
            .collect();
        self.key_set.add_keys(keys).await;
        // The receipts of a group that has registered another key after a recovery would not verify.
        let keys = self.key_set.get_keys();
        groups.retain(|status| keys[&status.group] == status.public_key);
        let is_ready =
            (groups.iter()).any(|group| group.is_available && group.stock_block_count > 0);
        let view = ShardView {
            groups,
            clock,
            expiry_clock: directory.expiry_clock,
            min_slot_revision: directory.min_slot_revision,
            empty_imports: (directory.imports.iter())
                .filter(|(_, import)| import.is_complete && import.entry_count == 0)
                .map(|(&id, _)| id)
                .collect(),
            logged_slot_revision,
            configuration,
            has_pending_policy: (directory.policies.values())
                .any(|policy| !policy.awaited_banks.is_empty()),
            policies_in_use: (directory.policies.iter())
                .filter_map(|(name, status)| {
                    Some((name.clone(), *status.digests.get(&status.version)?))
                })
                .collect(),
            requested_at: sent_at,
            request_wall_time,
        };
        self.view.send_replace(Some(view.into()));
        Ok(is_ready)
    }

    /// Returns whether a leader has answered within the last two heartbeat intervals.
    pub fn is_responsive(&self) -> bool {
        Instant::now() < self.ledger.liveness.get_suspicion_time()
    }

    /// Returns whether the last read of the directory has shown an available group with stock.
    pub fn is_ready(&self) -> bool {
        self.is_ready.load(Ordering::Relaxed)
    }

    pub fn get_newest_view(&self) -> Option<Arc<ShardView>> {
        self.view.borrow().clone()
    }

    /// Waits for the next directory.
    pub async fn wait_for_next_view(&self) -> Arc<ShardView> {
        (self.view.subscribe().changed().await).expect("the shard holds the sender");
        self.get_newest_view().expect("a directory has arrived")
    }

    /// Returns the newest directory, waiting until `deadline` for the first one.
    pub async fn get_view(&self, deadline: Instant) -> Option<Arc<ShardView>> {
        let mut receiver = self.view.subscribe();
        let view = timeout_at(deadline, receiver.wait_for(Option::is_some)).await;
        view.ok()?.ok()?.clone()
    }

    /// Returns the seed table that `group` has reported in the newest directory.
    pub fn get_seed_table_id(&self, group: GroupId) -> Option<SeedTableId> {
        let view = self.view.borrow();
        let mut statuses = view.as_ref()?.groups.iter();
        (statuses.find(|status| status.group == group)?.health).seed_table_id
    }

    /// Returns a directory that is requested after this call, waiting until `deadline` for it.
    pub async fn refresh_view(&self, deadline: Instant) -> Option<Arc<ShardView>> {
        let now = Instant::now();
        let mut receiver = self.view.subscribe();
        self.request_refresh();
        let view = receiver.wait_for(|view| view.as_ref().is_some_and(|v| v.requested_at >= now));
        timeout_at(deadline, view).await.ok()?.ok()?.clone()
    }

    /// Returns a lower bound on ledger time, unless the shard has never answered.
    pub fn get_ledger_time(&self) -> Option<Timestamp> {
        (self.view.borrow().as_ref()).map(|view| view.clock.get_time_at(Instant::now()))
    }

    /// Like [`Self::get_ledger_time`], for the expiry of holds. Only the monotonic clock advances it between two directories.
    pub fn get_expiry_clock(&self) -> Option<ExpiryClock> {
        (self.view.borrow().as_ref()).map(|view| view.expiry_clock.clone())
    }

    /// Has the directory read again soon.
    pub fn request_refresh(&self) {
        self.refresh_requested.notify_one();
    }

    /// Adds the shard's keys to the key set. A key never changes, so the ledger is read only while one is missing.
    pub async fn fetch_missing_keys(&self, topology: &Topology) -> Result<(), LedgerError> {
        let keys = self.key_set.get_keys();
        let record = self.records.get_record();
        let imported_groups = (topology.removed_shards.iter())
            .filter(|&(&shard, _)| record.find_holder(shard) == self.id)
            .flat_map(|(_, groups)| groups.iter().copied());
        let is_complete = (topology.list_shard_groups(self.id).map(|(group, _)| group))
            .chain(imported_groups)
            .all(|group| keys.contains_key(&group));
        let is_recent = self
            .keys_read_at
            .lock()
            .is_some_and(|time| time.elapsed() < KEY_REFRESH_INTERVAL);
        // A directory also has the groups of a revision that this agent lacks.
        if !(is_recent || is_complete && self.get_newest_view().is_some()) {
            let read_at = Instant::now();
            self.key_set
                .add_keys(self.ledger.get_group_keys().await?)
                .await;
            *self.keys_read_at.lock() = Some(read_at);
        }
        Ok(())
    }
}
