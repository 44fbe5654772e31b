//! Takes a replica from boot to full membership, and then keeps its clock anchored.
//!
//! A replica cannot tell whether its disk has forgotten a vote or an entry. So it polls its peers
//! for a floor, raises its vote to the floor, and only then starts Raft. It campaigns once its
//! log has reached the floor; until then it votes as if its log ended there.

mod floor;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep, timeout};

use self::floor::{Floor, compute_floor};
use crate::applier::{Applier, Raft};
use crate::election::{build_peer_ballot, raise_ballot};
use crate::log_store::LogStore;
use crate::peer::{ClientFactory, Report, build_report, probe_peers};
use crate::shared::Shared;
use crate::types::{FIRST_CLOCK_TERM, Vote};
use crate::{Disk, INTACT_MARKER};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CLOCK_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const WARNING_INTERVAL: Duration = Duration::from_secs(2);

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

pub(crate) struct Recovery {
    pub shared: Arc<Shared>,
    pub disk: Arc<dyn Disk>,
    pub raft_config: openraft::Config,
}

/// Returns true once in each [`WARNING_INTERVAL`].
fn is_warning_due(warned_at: &mut Instant) -> bool {
    let is_due = warned_at.elapsed() >= WARNING_INTERVAL;
    if is_due {
        *warned_at = Instant::now();
    }
    is_due
}

impl Recovery {
    /// Calls `on_start` as soon as Raft runs.
    pub async fn run(self, applier: Applier, on_start: impl FnOnce(&Raft)) -> Result<()> {
        let floor = self.wait_for_floor().await;
        let raft = self.start_raft(floor, applier).await?;
        on_start(&raft);
        let mut warned_at = Instant::now();
        loop {
            self.wait_for_catch_up(&raft).await?;
            (self.shared).update_leadership(|leadership| leadership.is_recovered = true);
            // Tells the leader that this replica can succeed it.
            self.shared.probe_request.notify_one();
            while self.shared.incarnations.lock().has_floor() {
                timeout(CLOCK_PROBE_INTERVAL, self.shared.probe_request.notified())
                    .await
                    .ok();
                self.leave_retired_ballot(&raft).await?;
                let (_, peers) = self.poll_peers().await;
                if self.is_blocked_by_exclusion(&peers) && is_warning_due(&mut warned_at) {
                    tracing::warn!(
                        "a majority is present only with an excluded replica; waiting for another replica or a declared recovery"
                    );
                }
                sleep(POLL_INTERVAL).await;
            }
            (self.shared).update_leadership(|leadership| leadership.is_recovered = false);
        }
    }

    /// Returns this replica's report and its peers'.
    async fn poll_peers(&self) -> (Report, Vec<Report>) {
        let shared = &self.shared;
        let boot_id =
            (shared.incarnations.lock()).reclaim_index(&shared.config, || shared.draw_random());
        if let Some(boot_id) = boot_id {
            shared.epochs.lock().own.boot_id = boot_id;
            shared.incarnation_change.notify_one();
        }
        let peers = probe_peers(shared).await;
        (build_report(shared), peers)
    }

    async fn wait_for_floor(&self) -> Floor {
        let mut warned_at = Instant::now();
        loop {
            let (own, peers) = self.poll_peers().await;
            if let Some(floor) = compute_floor(&self.shared.config, &own, &peers) {
                tracing::info!(?floor, "recovery has its floor");
                return floor;
            }
            if is_warning_due(&mut warned_at) {
                tracing::warn!(
                    answering_peers = ?peers.iter().map(|peer| peer.replica_index).collect::<Vec<_>>(),
                    intact_peer_count = peers.iter().filter(|peer| peer.is_intact).count(),
                    "recovery waits for a majority with one ballot, for all counted peers with at most two lost disks, or for the founders of a new epoch"
                );
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    async fn start_raft(&self, floor: Floor, applier: Applier) -> Result<Raft> {
        let shared = &self.shared;
        let mut log_store = LogStore(shared.clone());
        if let Some(ballot) = floor.ballot {
            log_store
                .save_vote(&Vote::new(ballot.term, ballot.node_id))
                .await?;
        }
        shared.recovery.lock().log_floor = floor.log_id;
        let (index, config) = (
            shared.config.replica_index,
            Arc::new(self.raft_config.clone()),
        );
        let raft = Raft::new(
            index,
            config,
            ClientFactory(shared.clone()),
            log_store,
            applier,
        )
        .await?;
        shared.metrics.get_or_init(|| raft.data_metrics());
        shared.incarnations.lock().record_floor();
        Ok(raft)
    }

    /// If another process with this index has superseded this one, takes a floor as a new boot does.
    async fn renew_floor(&self, raft: &Raft) -> Result<()> {
        let shared = &self.shared;
        while !shared.incarnations.lock().has_floor() {
            tracing::warn!("another boot with this replica's key has superseded this process");
            let floor = self.wait_for_floor().await;
            // Both processes may have used a ballot of this index.
            let ballot =
                floor.ballot.map(
                    |ballot| match ballot.node_id == shared.config.replica_index {
                        true => build_peer_ballot(&shared.config, ballot.term + 1),
                        false => ballot,
                    },
                );
            if raise_ballot(shared, raft, ballot).await? {
                shared.recovery.lock().log_floor = floor.log_id;
                shared.incarnations.lock().record_floor();
            }
        }
        Ok(())
    }

    /// Ends a leadership that has counted a replaced replica.
    async fn leave_retired_ballot(&self, raft: &Raft) -> Result<()> {
        let retired_ballot = self.shared.members.lock().retired_ballot;
        let ballot = self.shared.log.lock().vote.map(|vote| vote.leader_id);
        if let Some(ballot) = ballot.filter(|_| ballot == retired_ballot) {
            let next = build_peer_ballot(&self.shared.config, ballot.term + 1);
            raise_ballot(&self.shared, raft, Some(next)).await?;
        }
        Ok(())
    }

    /// Whether this replica and those of `peers` that can vote are a majority only with the excluded one.
    fn is_blocked_by_exclusion(&self, peers: &[Report]) -> bool {
        let list_voters = || peers.iter().filter(|peer| peer.has_floor);
        list_voters().count() + 1 == self.shared.config.get_majority()
            && list_voters().any(|peer| !self.shared.is_counted(peer.replica_index))
    }

    /// Keeps polling, because the floor may be an uncommitted entry that a crash has since lost.
    /// Every floor is valid, so the lowest one counts.
    async fn wait_for_catch_up(&self, raft: &Raft) -> Result<()> {
        let (shared, mut warned_at) = (&self.shared, Instant::now());
        loop {
            self.renew_floor(raft).await?;
            let time_ms = shared.read_ledger_time();
            let log_floor = shared.recovery.lock().log_floor;
            let has_log = build_report(shared).last_log_id >= log_floor;
            if let Some(time_ms) = time_ms.filter(|_| has_log) {
                shared.recovery.lock().campaign_floor = FIRST_CLOCK_TERM + time_ms;
                break;
            }
            sleep(POLL_INTERVAL).await;
            let (own, peers) = self.poll_peers().await;
            if is_warning_due(&mut warned_at) {
                tracing::warn!(
                    has_time = time_ms.is_some(),
                    has_log,
                    "recovery waits for the log or for agreeing clocks"
                );
            }
            if let Some(floor) = compute_floor(&shared.config, &own, &peers)
                && floor.log_id < own.log_floor
                && raise_ballot(shared, raft, floor.ballot).await?
            {
                shared.recovery.lock().log_floor = floor.log_id;
            }
        }
        // From here on, the replica's own log bounds its votes.
        shared.recovery.lock().log_floor = None;
        shared.write_queue.flush_records().await?;
        if !shared.recovery.lock().is_intact {
            self.disk.write_file(INTACT_MARKER, 0, Bytes::new()).await?;
            shared.recovery.lock().is_intact = true;
        }
        Ok(())
    }
}
