//! Failure detection. openraft's own timer waits for its lease plus a whole election timeout, and
//! cannot be tied to recovery, so this task starts the elections.

use std::sync::Arc;
use std::time::Duration;

use openraft::async_runtime::WatchReceiver;
use openraft::errors::Fatal;
use openraft::{Instant as _, SnapshotPolicy};
use tokio::time::{Instant, sleep, timeout};

use crate::shared::Shared;
use crate::types::{Ballot, Raft, Types, Vote};
use crate::{Config, Role, StartError};

/// Each election without a winner doubles the timeout, at most this often, in case of slow disks.
const MAX_BACKOFF_EXPONENT: u32 = 3;

pub(crate) fn build_raft_config(config: &Config) -> Result<openraft::Config, StartError> {
    let timeout_ms = config.election_timeout.as_millis() as u64;
    let heartbeat_ms = config.get_heartbeat_interval().as_millis() as u64;
    let raft_config = openraft::Config {
        heartbeat_interval: heartbeat_ms,
        heartbeat_min_interval: Some(heartbeat_ms / 2),
        // With `enable_elect` off, the maximum only sets how long a follower refuses to vote
        // after it has heard from the leader.
        election_timeout_min: timeout_ms - 1,
        election_timeout_max: timeout_ms,
        enable_elect: false,
        enable_pre_vote: Some(true),
        enable_leader_restore: Some(false),
        // A leader that can send but not receive falls silent, so that the others elect.
        quorum_loss_probe_interval: Some(2 * timeout_ms),
        allow_log_reversion: Some(true),
        snapshot_policy: SnapshotPolicy::Never,
        max_in_snapshot_log_to_keep: u64::MAX,
        max_payload_entries: 1024,
        backoff: Some(format!(
            "{heartbeat_ms}ms {heartbeat_ms}ms {heartbeat_ms}ms"
        )),
        ..openraft::Config::default()
    };
    raft_config
        .validate()
        .map_err(|error| StartError::InvalidConfig(error.to_string()))
}

pub(crate) async fn run_elections(shared: Arc<Shared>, raft: Raft) -> Result<(), Fatal<Types>> {
    let config = &shared.config;
    let mut backoff = Backoff::default();
    loop {
        let (vote, modified_at) = raft
            .with_raft_state(|state| (*state.vote_ref(), state.vote_last_modified()))
            .await?;
        let mut silence = modified_at.map_or(Duration::MAX, |instant| instant.elapsed());
        let is_leader = vote.committed && vote.leader_id.node_id == config.replica_index;
        if is_leader && let Some(acked_at) = raft.data_metrics().borrow_watched().last_quorum_acked
        {
            silence = acked_at.elapsed();
        }
        let limit =
            config.election_timeout * backoff.compute_factor(vote.leader_id, vote.committed);
        let is_contact_lost = silence > limit && config.replica_count > 1;
        shared.update_leadership(|leadership| leadership.is_contact_lost = is_contact_lost);

        let is_recovered = shared.leadership.lock().is_recovered;
        if silence > limit && !is_leader && is_recovered && !shared.rivals.lock().has_rival(config)
        {
            raft.trigger().elect(true).await?;
        }
        // The random part makes one candidate start first, and spaces repeated pre-votes.
        let jitter = config
            .get_heartbeat_interval()
            .mul_f64(shared.draw_random());
        let retry_interval = config.get_heartbeat_interval() / 4;
        let delay = limit.checked_sub(silence).unwrap_or(retry_interval) + jitter;
        if timeout(delay, shared.lost_duel.notified()).await.is_ok() {
            // The late candidate may still win. If so, the pre-vote fails.
            sleep(config.election_timeout / 5).await;
            *shared.rivals.lock() = Rivals::default();
            raft.trigger().elect(true).await?;
        }
    }
}

/// The candidates that this replica has granted a pre-vote. It lets them finish, because a second
/// candidate that loses by a moment deposes the winner, which costs another election timeout.
#[derive(Default)]
pub(crate) struct Rivals {
    first_granted_at: Option<Instant>,
    /// One of them has a longer log, or the same log and a higher index.
    is_outranked: bool,
}

impl Rivals {
    /// A rival that can send but not receive asks forever, so it starts a new wait only rarely.
    pub fn record_grant(&mut self, config: &Config, is_outranking: bool) {
        if self
            .first_granted_at
            .is_none_or(|instant| instant.elapsed() > config.election_timeout)
        {
            *self = Self {
                first_granted_at: Some(Instant::now()),
                is_outranked: false,
            };
        }
        self.is_outranked |= is_outranking;
    }

    /// Whether this replica must not start a pre-vote.
    fn has_rival(&self, config: &Config) -> bool {
        self.first_granted_at
            .is_some_and(|instant| instant.elapsed() < config.election_timeout / 2)
    }

    /// Whether this replica must abandon the pre-vote that it has started.
    pub fn has_outranking_rival(&self, config: &Config) -> bool {
        self.is_outranked && self.has_rival(config)
    }
}

/// Whether this replica won an election, and was then deposed by a late candidate of the same
/// term. Its followers refuse everyone else for an election timeout, so it campaigns again early.
pub(crate) fn is_lost_duel(config: &Config, previous: Vote, current: Vote) -> bool {
    previous.committed
        && previous.leader_id.node_id == config.replica_index
        && !current.committed
        && current.leader_id.term == previous.leader_id.term
}

#[derive(Default)]
struct Backoff {
    /// The last ballot without a winner, and the number of such ballots before it.
    failed: Option<(Ballot, u32)>,
}

impl Backoff {
    fn compute_factor(&mut self, ballot: Ballot, has_leader: bool) -> u32 {
        let exponent = self.failed.map_or(0, |(previous, exponent)| {
            MAX_BACKOFF_EXPONENT.min(exponent + u32::from(previous.term != ballot.term))
        });
        self.failed = (!has_leader).then_some((ballot, exponent));
        self.failed.map_or(1, |_| 1 << exponent)
    }
}

/// Hands leadership to the recovered follower with the longest log, and waits for it to take over.
pub(crate) async fn transfer_leadership(shared: &Shared, raft: &Raft) {
    let progress = raft
        .data_metrics()
        .borrow_watched()
        .replication
        .clone()
        .unwrap_or_default();
    let successor = {
        let epochs = shared.epochs.lock();
        let candidates = shared
            .config
            .list_peers()
            .filter(|index| epochs.is_recovered(*index));
        candidates.max_by_key(|index| progress.get(index).copied().flatten())
    };
    if let Some(successor) = successor
        && raft.trigger().transfer_leader(successor).await.is_ok()
    {
        let mut status = shared.status.subscribe();
        let has_successor =
            status.wait_for(|status| status.role != Role::Leader && status.leader.is_some());
        timeout(shared.config.election_timeout, has_successor)
            .await
            .ok();
    }
}
