//! The state that a replica's tasks share.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use openraft::Instant as _;
use openraft::alias::WatchReceiverOf;
use openraft::async_runtime::WatchReceiver;
use openraft::metrics::RaftDataMetrics;
use parking_lot::Mutex;
use rand::Rng;
use rand::distr::{Distribution, StandardUniform};
use rand_chacha::ChaCha12Rng;
use tokio::sync::{Notify, watch};
use tokio::time::Instant;

use crate::competitors::Competitors;
use crate::contact::Contacts;
use crate::epochs::Epochs;
use crate::incarnations::Incarnations;
use crate::lag::LogReports;
use crate::latency::Latencies;
use crate::leadership::Leadership;
use crate::ledger_clock::LedgerClock;
use crate::membership::Members;
use crate::runtime::TaskGroup;
use crate::storage::{Log, SnapshotStore, WriteQueue};
use crate::types::{Ballot, LogId, Types};
use crate::{Clock, Config, Fence, Network, NotLeader, ReplicaIndex, Status};

/// What recovery has established.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecoveryState {
    /// This replica votes for no candidate below this log ID.
    pub log_floor: Option<LogId>,
    /// This replica campaigns only above this term, which follows the ledger time of its recovery. So a shard
    /// whose disks were all rolled back uses no ballot again, and equal log IDs always name equal entries.
    pub campaign_floor: u64,
    /// Whether [`crate::INTACT_MARKER`] existed at boot, or has been created since.
    pub is_intact: bool,
}

/// What the trailer of a peer's last message says.
#[derive(Clone, Copy, Default)]
pub(crate) struct PeerState {
    /// Why the peer cannot share this replica's log.
    pub fence: Option<Fence>,
    /// Whether it refuses entries until a write to its log ends.
    pub is_disk_stalled: bool,
    /// The replicas that answer its probes.
    pub reachable_mask: u8,
}

impl PeerState {
    /// Returns whether the peer can share the log of a leader that reaches it.
    pub fn accepts_entries(self) -> bool {
        self.fence.is_none()
    }
}

pub(crate) struct Shared {
    pub config: Config,
    pub booted_at: Instant,
    pub network: Arc<dyn Network>,
    pub clock: Arc<dyn Clock>,
    pub tasks: TaskGroup,
    pub random: Mutex<ChaCha12Rng>,

    /// Set when recovery has raised the vote and started Raft.
    pub metrics: OnceLock<WatchReceiverOf<Types, RaftDataMetrics<Types>>>,
    pub recovery: Mutex<RecoveryState>,
    pub epochs: Mutex<Epochs>,
    pub incarnations: Mutex<Incarnations>,
    /// Signals that `incarnations` must be stored.
    pub incarnation_change: Notify,
    /// The incarnations that this boot has made durable.
    pub stored_incarnations: watch::Sender<Vec<u64>>,
    pub members: Mutex<Members>,
    pub peer_states: Mutex<BTreeMap<ReplicaIndex, PeerState>>,
    pub log_reports: Mutex<LogReports>,
    pub contacts: Mutex<Contacts>,
    pub latencies: Mutex<Latencies>,
    pub competitors: Mutex<Competitors>,
    /// Makes a recovered replica probe its peers now.
    pub probe_request: Notify,
    /// See [`Competitors::is_deposed_after_election`].
    pub campaign_request: Notify,

    pub log: Mutex<Log>,
    pub write_queue: WriteQueue,
    pub snapshots: SnapshotStore,
    /// The index of the entry being applied, or of the last one applied. It is committed.
    pub applied_index: AtomicU64,
    pub bytes_since_snapshot: AtomicU64,
    /// Compaction has asked Raft to purge the entries below this index.
    pub retained_index: AtomicU64,

    pub ledger_clock: Mutex<LedgerClock>,
    pub leadership: Mutex<Leadership>,
    pub status: watch::Sender<Status>,
}

impl Shared {
    /// Applies `change`, and publishes the resulting status if it differs.
    pub fn update_leadership(&self, change: impl FnOnce(&mut Leadership)) {
        let mut leadership = self.leadership.lock();
        change(&mut leadership);
        let status = leadership.build_status(&self.config);
        if *self.status.borrow() != status {
            tracing::info!(role = ?status.role, leader = status.leader, term = status.term, "status");
            self.status.send_replace(status);
        }
    }

    pub fn get_serving_ballot(&self) -> Result<Ballot, NotLeader> {
        let ballot = self.leadership.lock().get_serving_ballot(&self.config);
        ballot.ok_or_else(|| self.build_not_leader())
    }

    pub fn build_not_leader(&self) -> NotLeader {
        NotLeader {
            leader_hint: self.status.borrow().leader,
        }
    }

    /// Waits until this replica no longer serves under `ballot`.
    pub async fn wait_for_step_down(&self, ballot: Ballot) {
        let mut status = self.status.subscribe();
        while self.get_serving_ballot() == Ok(ballot) && status.changed().await.is_ok() {}
    }

    /// Returns whether this replica may count the vote of peer `index`, or send it entries.
    pub fn is_counted(&self, index: ReplicaIndex) -> bool {
        self.log.lock().get_exclusion().get_index() != Some(index)
    }

    pub fn get_peer_state(&self, index: ReplicaIndex) -> PeerState {
        (self.peer_states.lock().get(&index).copied()).unwrap_or_default()
    }

    /// Returns how long ago this leader sent the newest request that a majority acknowledged.
    pub fn measure_lease_age(&self) -> Option<Duration> {
        Some(
            self.metrics
                .get()?
                .borrow_watched()
                .last_quorum_acked?
                .elapsed(),
        )
    }

    /// Returns the last entry that this leader knows to be on the disk of replica `index`.
    pub fn get_matched_log_id(&self, index: ReplicaIndex) -> Option<LogId> {
        let metrics = self.metrics.get()?.borrow_watched();
        *metrics.replication.as_ref()?.get(&index)?
    }

    pub fn record_round_trip(&self, index: ReplicaIndex, round_trip: Duration) {
        let segments = self.network.count_segments(index);
        (self.latencies.lock()).record_sample(index, round_trip, segments);
    }

    /// Returns the mask of the peers that have answered within `window`.
    pub fn compute_answer_mask(&self, window: Duration) -> u8 {
        let latencies = self.latencies.lock();
        (self.config.list_peers())
            .filter(|index| latencies.has_answered(*index, window))
            .fold(0, |mask, index| mask | 1 << index)
    }

    pub fn get_round_trip(&self) -> Duration {
        self.latencies.lock().get_round_trip()
    }

    /// Returns the round trip, with a leader's queueing delay.
    pub fn get_latency(&self) -> Duration {
        let latencies = self.latencies.lock();
        latencies.get_round_trip() + latencies.queueing_delay
    }

    /// See [`Config::compute_base_timeout`].
    pub fn get_base_timeout(&self) -> Duration {
        self.config.compute_base_timeout(self.get_round_trip())
    }

    /// Returns how long a replica with this one's disk can take to store a ballot: the write in progress,
    /// that of [`crate::election::raise_ballot`], and its own.
    pub fn estimate_ballot_write_duration(&self) -> Duration {
        3 * (self.write_queue.get_last_write_duration()).min(self.config.get_stall_timeout())
    }

    /// Returns how long a new leader can still be silent, because it waits for this replica to store its first entry.
    pub fn estimate_first_entry_delay(&self) -> Duration {
        let leader_age = self.contacts.lock().get_leader_age();
        (self.estimate_ballot_write_duration()).saturating_sub(leader_age)
    }

    /// Returns how long a candidate can take from its pre-vote to its request for votes.
    pub fn get_candidate_timeout(&self) -> Duration {
        self.get_base_timeout() + self.estimate_ballot_write_duration()
    }

    /// Returns the timeout of a request that waits for no disk.
    pub fn get_request_timeout(&self) -> Duration {
        self.config.election_timeout + self.get_latency() * 2
    }

    /// Returns whether a log write has been in progress for longer than `limit`.
    pub fn is_disk_stalled(&self, limit: Duration) -> bool {
        (self.write_queue.get_write_start()).is_some_and(|started_at| started_at.elapsed() > limit)
    }

    pub fn is_log_full(&self) -> bool {
        self.log.lock().byte_count >= self.config.max_log_bytes
    }

    pub fn draw_random<T>(&self) -> T
    where
        StandardUniform: Distribution<T>,
    {
        self.random.lock().random()
    }

    /// Stops every task. The disk is left as after a crash, which is always safe.
    pub fn stop_replica(&self, failure: Option<String>) {
        self.update_leadership(|leadership| {
            if !std::mem::replace(&mut leadership.is_stopped, true) {
                if let Some(failure) = &failure {
                    tracing::error!(failure, "the replica stops");
                }
                leadership.failure = failure;
            }
        });
        self.tasks.cancel_tasks();
    }

    /// Starts `task`, and stops the replica if it fails.
    pub fn spawn_essential<E: Display>(
        self: &Arc<Self>,
        task: impl Future<Output = Result<(), E>> + Send + 'static,
    ) {
        let shared = self.clone();
        self.tasks.spawn_task(async move {
            if let Err(error) = task.await {
                shared.stop_replica(Some(error.to_string()));
            }
        });
    }
}
