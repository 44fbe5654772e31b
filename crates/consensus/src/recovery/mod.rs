//! Takes a replica from boot to full membership, and then keeps its clock anchored.
//!
//! A replica cannot tell whether its disk has forgotten a vote or an entry. So it polls its peers
//! for a floor, raises its vote to the floor, and only then starts Raft. It campaigns once its
//! log has reached the floor; until then it votes as if its log ended there.

mod floor;
mod forcing;

use std::error::Error;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use openraft::storage::RaftLogStorage;
use tokio::time::{Instant, sleep, timeout};

use self::floor::{
    Floor, compute_floor, has_original_majority, is_contradicted, is_majority_running,
};
use self::forcing::Forcing;
use crate::applier::{Applier, Raft};
use crate::election::raise_ballot;
use crate::history::{compute_first_term, get_ballot_history, has_pending_loss};
use crate::log_store::LogStore;
use crate::peer::{ClientFactory, Report, build_report, probe_peers};
use crate::shared::Shared;
use crate::types::{Ballot, LogId, Vote};
use crate::{Disk, INTACT_MARKER, RESTORE_MARKER, ReplicaIndex};

const POLL_INTERVAL: Duration = Duration::from_millis(20);
const CLOCK_PROBE_INTERVAL: Duration = Duration::from_millis(500);
/// A history's time is rounded down to seconds, and must follow every entry of a restored backup.
const MIN_HISTORY_UPTIME: Duration = Duration::from_secs(1);

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

pub(crate) struct Recovery {
    pub shared: Arc<Shared>,
    pub disk: Arc<dyn Disk>,
    pub raft_config: openraft::Config,
}

impl Recovery {
    /// Calls `on_start` as soon as Raft runs.
    pub async fn run(self, applier: Applier, on_start: impl FnOnce(&Raft)) -> Result<()> {
        let mut forcing = Forcing::start(self.shared.clone(), self.disk.clone()).await?;
        let floor = self.wait_for_floor(&mut forcing).await?;
        let raft = self.start_raft(floor, applier).await?;
        on_start(&raft);
        loop {
            self.wait_for_catch_up(&raft, &mut forcing).await?;
            (self.shared).update_leadership(|leadership| leadership.is_recovered = true);
            // Tells the leader that this replica can succeed it.
            self.shared.probe_request.notify_one();
            while self.shared.incarnations.lock().has_floor() {
                timeout(CLOCK_PROBE_INTERVAL, self.shared.probe_request.notified())
                    .await
                    .ok();
                self.leave_retired_ballot(&raft).await?;
                self.check_exclusion(&raft, &mut forcing).await?;
                sleep(POLL_INTERVAL).await;
            }
            (self.shared).update_leadership(|leadership| leadership.is_recovered = false);
        }
    }

    /// Returns this replica's report and its peers'.
    async fn poll_peers(&self, forcing: &mut Forcing) -> Result<(Report, Vec<Report>)> {
        let shared = &self.shared;
        let boot_id =
            (shared.incarnations.lock()).reclaim_index(&shared.config, || shared.draw_random());
        if let Some(boot_id) = boot_id {
            shared.epochs.lock().own.boot_id = boot_id;
            shared.incarnation_change.notify_one();
        }
        forcing.round_started_at = Instant::now();
        let peers = probe_peers(&self.shared).await;
        forcing.record_round(&peers);
        forcing.extend_announcement();
        forcing.cancel_outdated_command(&peers).await?;
        Ok((build_report(&self.shared), peers))
    }

    /// Returns the indexes of the `peers` that run a release without histories.
    fn list_earlier_releases(&self, peers: &[Report]) -> Vec<ReplicaIndex> {
        (peers.iter().map(|peer| peer.replica_index))
            .filter(|index| self.shared.get_peer_state(*index).is_earlier_release)
            .collect()
    }

    /// Names the `peers` for whose upgrade this replica may be waiting.
    fn report_earlier_releases(&self, peers: &[Report]) {
        let replica_indexes = self.list_earlier_releases(peers);
        if !replica_indexes.is_empty() {
            tracing::warn!(
                ?replica_indexes,
                "after a restore or a forced recovery, upgrade these replicas"
            );
        }
    }

    /// Returns a ballot of `term` that this replica can take without being its candidate.
    fn build_ballot(&self, term: u64) -> Ballot {
        let node_id = self.shared.config.list_peers().next().unwrap_or_default();
        Ballot { term, node_id }
    }

    /// Returns `floor` with a ballot of a new history, and a log ID of at least `log_bound`. That
    /// needs ledger time. The history starts at `polled_at`, since the shard may have recovered after it.
    fn start_history(
        &self,
        floor: Floor,
        log_bound: Option<LogId>,
        own: &Report,
        peers: &[Report],
        polled_at: Instant,
    ) -> Option<Floor> {
        if polled_at < self.shared.booted_at + MIN_HISTORY_UPTIME {
            return None;
        }
        let now_ms = self.shared.read_ledger_time()?;
        let time_ms = now_ms.saturating_sub(polled_at.elapsed().as_millis() as u64);
        let log_id = floor.log_id.max(log_bound);
        let longest = log_id.max(own.last_log_id);
        let may_lack_entries = !has_original_majority(&self.shared.config, own, peers)
            || has_pending_loss(floor.ballot, longest);
        // An earlier release sees no recovery, so a lossy history needs a majority without it. A
        // majority of that release recovers by its own rules, which this replica must then apply too.
        let majority = self.shared.config.get_majority();
        let earlier_count = self.list_earlier_releases(peers).len();
        let is_lossy = may_lack_entries && earlier_count < majority;
        if is_lossy && 1 + peers.len() - earlier_count < majority {
            return None;
        }
        let term = compute_first_term(floor.ballot, longest, time_ms, is_lossy);
        tracing::warn!(term, is_lossy, "starting a new history");
        let ballot = Some(self.build_ballot(term));
        Some(Floor { ballot, log_id })
    }

    /// Adopts the stored incarnations once a majority shows no later history. The processes that they
    /// supersede then reclaim their indexes before a forced floor, which they could not take again.
    /// A `floor` of a later history discards them. Returns whether `peers` must be polled again.
    fn adopt_stored_incarnations(
        &self,
        own: &Report,
        peers: &[Report],
        floor: Option<Floor>,
    ) -> bool {
        let is_current = |ballot| get_ballot_history(ballot) <= get_ballot_history(own.ballot);
        let has_current_majority = 1 + peers.len() >= self.shared.config.get_majority()
            && peers.iter().all(|peer| is_current(peer.ballot));
        let mut incarnations = self.shared.incarnations.lock();
        if floor.map_or(has_current_majority, |floor| is_current(floor.ballot)) {
            let stored = incarnations.take_stored();
            return incarnations.merge_incarnations(&stored);
        }
        if floor.is_some() {
            incarnations.take_stored();
            // The floor raises this disk's ballot, so the next boot would adopt them.
            self.shared.incarnation_change.notify_one();
        }
        false
    }

    async fn wait_for_floor(&self, forcing: &mut Forcing) -> Result<Floor> {
        let (shared, config) = (&self.shared, &self.shared.config);
        loop {
            let (own, peers) = self.poll_peers(forcing).await?;
            let is_joining = is_majority_running(config, &peers);
            if is_joining {
                let is_diverged = is_contradicted(&own, shared.snapshots.get_log_id(), &peers);
                shared.update_leadership(|leadership| leadership.is_diverged = is_diverged);
            }
            let forced_bound = (forcing.get_forced_bound(&peers, None)).filter(|_| !is_joining);
            let is_forced = forced_bound.is_some();
            // Beside a majority with its own disks, a restored disk is only a rolled-back one.
            let is_restore = peers.iter().chain([&own]).any(|report| report.is_restored)
                && !has_original_majority(config, &own, &peers)
                && !is_joining;
            let mut floor = compute_floor(config, &own, &peers, is_forced)
                .filter(|_| !shared.leadership.lock().is_diverged);
            if self.adopt_stored_incarnations(&own, &peers, floor) {
                continue;
            }
            if is_forced || is_restore {
                let polled_at = forcing.round_started_at;
                floor = floor.and_then(|floor| {
                    self.start_history(floor, forced_bound.flatten(), &own, &peers, polled_at)
                });
            }
            if let Some(floor) = floor {
                tracing::info!(?floor, is_forced, "recovery has its floor");
                forcing.record_floor(is_forced);
                return Ok(floor);
            }
            forcing.poll_marker().await?;
            if forcing.is_warning_due() {
                self.report_earlier_releases(&peers);
                tracing::warn!(
                    answering_peers = ?peers.iter().map(|peer| peer.replica_index).collect::<Vec<_>>(),
                    intact_peer_count = peers.iter().filter(|peer| peer.is_intact).count(),
                    "recovery waits for a majority with one ballot, or for all counted peers with at most two lost disks"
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
        if shared.recovery.lock().is_restored {
            self.disk.remove_file(RESTORE_MARKER).await?;
            shared.recovery.lock().is_restored = false;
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
    async fn renew_floor(&self, raft: &Raft, forcing: &mut Forcing) -> Result<()> {
        let shared = &self.shared;
        while !shared.incarnations.lock().has_floor() {
            tracing::warn!("another boot with this replica's key has superseded this process");
            forcing.set_outage(true).await?;
            let floor = self.wait_for_floor(forcing).await?;
            // Both processes may have used a ballot of this index.
            let ballot =
                floor.ballot.map(
                    |ballot| match ballot.node_id == shared.config.replica_index {
                        true => self.build_ballot(ballot.term + 1),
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
            raise_ballot(&self.shared, raft, Some(self.build_ballot(ballot.term + 1))).await?;
        }
        Ok(())
    }

    /// Takes a lower floor if `peers` permit one, or a forced one if the operator does.
    async fn revise_floor(
        &self,
        raft: &Raft,
        forcing: &mut Forcing,
        own: &Report,
        peers: &[Report],
    ) -> Result<()> {
        let config = &self.shared.config;
        let forced_bound = (forcing.get_forced_bound(peers, own.log_floor))
            .filter(|_| !is_majority_running(config, peers));
        let floor = compute_floor(config, own, peers, forced_bound.is_some());
        let floor = match forced_bound {
            Some(bound) => floor.and_then(|floor| {
                self.start_history(floor, bound, own, peers, forcing.round_started_at)
            }),
            None => floor.filter(|floor| floor.log_id < own.log_floor),
        };
        if let Some(floor) = floor
            && raise_ballot(&self.shared, raft, floor.ballot).await?
        {
            self.shared.recovery.lock().log_floor = floor.log_id.min(own.log_floor);
            if forced_bound.is_some() {
                forcing.record_floor(true);
            }
        }
        Ok(forcing.poll_marker().await?)
    }

    /// A recovered replica has an outage only while an exclusion blocks a bare majority.
    async fn check_exclusion(&self, raft: &Raft, forcing: &mut Forcing) -> Result<()> {
        let (own, peers) = self.poll_peers(forcing).await?;
        let is_blocked = forcing.update_override(&peers);
        forcing.set_outage(is_blocked).await?;
        if is_blocked && forcing.is_warning_due() {
            tracing::warn!(
                "a majority is present only with an excluded replica; waiting for another replica or a forced recovery"
            );
        }
        self.revise_floor(raft, forcing, &own, &peers).await
    }

    /// Keeps polling, because the floor may be an uncommitted entry that a crash has since lost.
    /// Every floor is valid, so the lowest one counts.
    async fn wait_for_catch_up(&self, raft: &Raft, forcing: &mut Forcing) -> Result<()> {
        let shared = &self.shared;
        loop {
            self.renew_floor(raft, forcing).await?;
            let has_time = shared.read_ledger_time().is_some();
            let log_floor = shared.recovery.lock().log_floor;
            let has_log = build_report(shared).last_log_id >= log_floor;
            if has_time && has_log {
                break;
            }
            sleep(POLL_INTERVAL).await;
            let (own, peers) = self.poll_peers(forcing).await?;
            if forcing.is_warning_due() {
                self.report_earlier_releases(&peers);
                tracing::warn!(
                    has_time,
                    has_log,
                    "recovery waits for the log or for agreeing clocks; if the log's holder is lost, force the recovery, also a second time"
                );
            }
            let has_leader = shared.status.borrow().leader.is_some();
            forcing.set_outage(!has_leader).await?;
            self.revise_floor(raft, forcing, &own, &peers).await?;
        }
        forcing.set_outage(false).await?;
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
