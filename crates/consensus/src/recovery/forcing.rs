//! Forced recovery. Each command of an operator permits one forced floor, during one outage.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::{Buf, Bytes};
use tokio::time::Instant;

use crate::history::describe_recovery;
use crate::peer::Report;
use crate::shared::Shared;
use crate::storage::{FORCE_MARKER, FORCED_RECOVERY_FILE, NO_OUTAGE, OUTAGE_FILE, OutageId};
use crate::types::LogId;
use crate::{Disk, ReplicaIndex};

/// How long the normal rules are tried before a force marker counts, and between warnings.
const STALL_INTERVAL: Duration = Duration::from_secs(2);
/// How long a peer must be silent before a forced recovery proceeds without it. A peer that is
/// paused or still opens its storage may hold the only copy of a write.
const ABSENCE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long after the end of its outage a replica tells its peers that it was forced.
const ANNOUNCEMENT_DURATION: Duration = Duration::from_secs(10);

struct Outage {
    id: OutageId,
    /// The start of the outage, or the time of its last floor.
    waiting_since: Instant,
    /// A command has been read, and has not led to a floor yet.
    has_command: bool,
    has_forced_floor: bool,
}

pub(super) struct Forcing {
    shared: Arc<Shared>,
    disk: Arc<dyn Disk>,
    outage: Option<Outage>,
    /// For each peer that missed the last round, the end of the first round of its silence.
    silent_since: BTreeMap<ReplicaIndex, Instant>,
    /// The last log ID of each peer that has answered since the last round before the command.
    log_ids: BTreeMap<ReplicaIndex, Option<LogId>>,
    /// The start of the newest history that a peer's log has shown, in ledger time.
    history_time_ms: u64,
    warned_at: Instant,
    /// The start of the last round of probes.
    pub round_started_at: Instant,
}

impl Forcing {
    /// Starts the outage of this boot.
    pub async fn start(shared: Arc<Shared>, disk: Arc<dyn Disk>) -> io::Result<Self> {
        let mut forcing = Self {
            shared,
            disk,
            outage: None,
            silent_since: BTreeMap::new(),
            log_ids: BTreeMap::new(),
            history_time_ms: 0,
            warned_at: Instant::now(),
            round_started_at: Instant::now(),
        };
        let mut data = forcing.read_optional_file(FORCED_RECOVERY_FILE).await?;
        forcing.shared.recovery.lock().forced_id = data.try_get_u64_le().ok();
        forcing.set_outage(true).await?;
        Ok(forcing)
    }

    async fn read_optional_file(&self, name: &str) -> io::Result<Bytes> {
        if (self.disk.list_files().await?.iter()).any(|candidate| candidate == name) {
            return self.disk.read_file(name).await;
        }
        Ok(Bytes::new())
    }

    /// Starts or ends an outage. Each has its own ID, so a marker that an operator left during an
    /// earlier one, or that a backup brought back, forces nothing.
    pub async fn set_outage(&mut self, has_outage: bool) -> io::Result<()> {
        if has_outage == self.outage.is_some() {
            return Ok(());
        }
        self.outage = has_outage.then(|| Outage {
            id: self.shared.draw_random(),
            waiting_since: Instant::now(),
            has_command: false,
            has_forced_floor: false,
        });
        self.warned_at = Instant::now();
        if !has_outage {
            self.disk.remove_file(FORCE_MARKER).await?;
        }
        let id = self.outage.as_ref().map_or(NO_OUTAGE, |outage| outage.id);
        (self
            .disk
            .write_file(OUTAGE_FILE, 0, Bytes::copy_from_slice(&id)))
        .await
    }

    /// Returns true once in each [`STALL_INTERVAL`].
    pub fn is_warning_due(&mut self) -> bool {
        let is_due = self.warned_at.elapsed() >= STALL_INTERVAL;
        if is_due {
            self.warned_at = Instant::now();
        }
        is_due
    }

    /// Records the answers to one round of probes.
    pub fn record_round(&mut self, peers: &[Report]) {
        for index in self.shared.config.list_peers() {
            self.silent_since.entry(index).or_insert(Instant::now());
        }
        for peer in peers {
            self.silent_since.remove(&peer.replica_index);
            self.log_ids.insert(peer.replica_index, peer.last_log_id);
        }
    }

    /// Cancels the command if `peers` have recovered without this replica since its outage began.
    /// It would otherwise start a second history at their next election.
    pub async fn cancel_outdated_command(&mut self, peers: &[Report]) -> io::Result<()> {
        let longest = peers.iter().filter_map(|peer| peer.last_log_id).max();
        let shard_number = self.shared.config.shard_number;
        if let Some(mark) = longest.and_then(|id| describe_recovery(shard_number, id.leader_id))
            && mark.time_ms > self.history_time_ms
            && let Some(now_ms) = self.shared.read_ledger_time()
        {
            self.history_time_ms = mark.time_ms;
            let history_age = Duration::from_millis(now_ms.saturating_sub(mark.time_ms));
            if let Some(outage) = &mut self.outage
                && history_age <= outage.waiting_since.elapsed()
            {
                outage.has_command = false;
                self.disk.remove_file(FORCE_MARKER).await?;
            }
        }
        Ok(())
    }

    /// Consumes the operator's marker. A command gives up only the peers that were silent before it.
    pub async fn poll_marker(&mut self) -> io::Result<()> {
        let Some(id) = self.outage.as_ref().map(|outage| outage.id) else {
            return Ok(());
        };
        let is_marked = self.read_optional_file(FORCE_MARKER).await? == id[..];
        if is_marked {
            self.disk.remove_file(FORCE_MARKER).await?;
        }
        if let Some(outage) = &mut self.outage {
            // Either no command is pending, or a second one replaces the first.
            if is_marked == outage.has_command {
                (self.log_ids).retain(|index, _| !self.silent_since.contains_key(index));
            }
            outage.has_command |= is_marked;
        }
        Ok(())
    }

    /// If a forced floor is permitted now, returns the log ID that it must reach. `log_floor` is
    /// this replica's current one, if it has a floor.
    ///
    /// A replica without a command joins forced peers that are a majority without it, since they
    /// may be waiting for its log.
    pub fn get_forced_bound(
        &self,
        peers: &[Report],
        log_floor: Option<LogId>,
    ) -> Option<Option<LogId>> {
        let outage = self.outage.as_ref()?;
        if outage.waiting_since.elapsed() < STALL_INTERVAL
            || (self.silent_since.values()).any(|since| since.elapsed() < ABSENCE_TIMEOUT)
        {
            return None;
        }
        if outage.has_command {
            return Some(self.log_ids.values().copied().max().flatten());
        }
        let voter_count = peers.iter().filter(|peer| peer.has_floor).count();
        let longest = peers.iter().filter_map(|peer| peer.last_log_id).max();
        (peers.iter())
            .filter(|peer| peer.is_forced && !peer.is_recovered)
            .map(|peer| peer.log_floor.max(longest))
            .max()
            .filter(|bound| log_floor.is_none() || *bound < log_floor)
            .filter(|_| {
                voter_count >= self.shared.config.get_majority() && !outage.has_forced_floor
            })
    }

    /// Ends the pending command, if any, because the replica has taken a floor.
    pub fn record_floor(&mut self, is_forced: bool) {
        if let Some(outage) = &mut self.outage {
            (outage.has_command, outage.waiting_since) = (false, Instant::now());
            outage.has_forced_floor |= is_forced;
        }
        self.extend_announcement();
    }

    pub fn extend_announcement(&self) {
        if (self.outage.as_ref()).is_some_and(|outage| outage.has_forced_floor) {
            let end_time = Instant::now() + ANNOUNCEMENT_DURATION;
            self.shared.recovery.lock().announced_until = Some(end_time);
        }
    }

    /// Whether this replica and those of `peers` that can vote are a majority only with the excluded one.
    fn is_blocked_by_exclusion(&self, peers: &[Report]) -> bool {
        let excluded = self.shared.log.lock().get_exclusion().get_index();
        let list_voters = || peers.iter().filter(|peer| peer.has_floor);
        list_voters().count() + 1 == self.shared.config.get_majority()
            && list_voters().any(|peer| Some(peer.replica_index) == excluded)
    }

    /// Overrides the exclusion for as long as it blocks the shard, once this replica or one of
    /// `peers` has been forced. Returns whether it still blocks the shard.
    pub fn update_override(&self, peers: &[Report]) -> bool {
        let is_blocked = self.is_blocked_by_exclusion(peers);
        let mut state = self.shared.recovery.lock();
        let is_forced = state.is_exclusion_overridden
            || state.is_announced()
            || peers.iter().any(|peer| peer.is_forced);
        state.is_exclusion_overridden = is_blocked && is_forced;
        is_blocked && !is_forced
    }
}
