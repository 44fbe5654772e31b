//! Failure detection. openraft's own timer waits for its lease plus a whole election timeout, and
//! cannot be tied to recovery, so this task starts the elections.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use openraft::errors::RaftError;
use openraft::raft::VoteRequest;
use openraft::{Instant as _, SnapshotPolicy};
use tokio::time::{Instant, sleep, sleep_until};

use crate::applier::Raft;
use crate::competitors::Competitors;
use crate::epochs::Epoch;
use crate::peer::{build_report, read_election_state, run_pre_vote};
use crate::shared::Shared;
use crate::types::{Ballot, Types, Vote};
use crate::{Config, StartError};

/// Each election without a winner doubles the timeout, at most this often, in case of slow disks.
const MAX_BACKOFF_EXPONENT: u32 = 3;
/// The retry intervals that a late timer adds: about two heartbeat intervals.
const GRACE_SLEEP_COUNT: u32 = 5;

pub(crate) fn build_raft_config(config: &Config) -> Result<openraft::Config, StartError> {
    let timeout_ms = config.get_stall_timeout().as_millis() as u64;
    let heartbeat_ms = config.get_heartbeat_interval().as_millis() as u64;
    let raft_config = openraft::Config {
        heartbeat_interval: heartbeat_ms,
        heartbeat_min_interval: Some(heartbeat_ms * 9 / 10),
        // With `enable_elect` off, the maximum only sets how long a leader accepts writes, and
        // lets reads wait, without an answer from a majority.
        election_timeout_min: timeout_ms - 1,
        election_timeout_max: timeout_ms,
        enable_elect: false,
        enable_leader_restore: Some(false),
        // It would keep a leader silent for two timeouts after any delay of one, which forces an
        // election. `Client::wait_for_majority` does its job.
        quorum_loss_probe_interval: None,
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

/// Returns how long a replica that does not lead waits for a leader.
fn compute_follower_timeout(shared: &Shared, vote: Vote, backoff_factor: u32) -> Duration {
    let (config, base_timeout) = (&shared.config, shared.get_base_timeout());
    let mut timeout = (shared.contacts.lock()).compute_timeout(config, base_timeout);
    if !vote.committed {
        // An election in progress waits for the candidate's disk, and then for those of its voters.
        let write_duration = 2 * shared.estimate_ballot_write_duration();
        timeout = timeout.max(config.election_timeout * backoff_factor + write_duration);
    } else {
        timeout = timeout.max(shared.estimate_first_entry_delay());
    }
    if shared.latencies.lock().is_slow() {
        // The others go first, even with the longest timeout that one late request gives them.
        timeout += config.election_timeout;
    }
    timeout
}

pub(crate) async fn run_elections(shared: Arc<Shared>, raft: Raft) -> Result<(), RaftError<Types>> {
    let config = &shared.config;
    let (mut backoff, mut first_modified_at) = (Backoff::default(), None);
    let (mut wake_time, mut grace_granted_for) = (Instant::now(), None);
    let mut pre_votes = FuturesUnordered::new();
    loop {
        let lateness = wake_time.elapsed();
        shared.contacts.lock().record_lateness(lateness);
        (shared.latencies.lock().timer_lateness).record_value(lateness);
        let state = read_election_state(&raft).await?;
        let (vote, modified_at) = (state.vote, state.modified_at);
        let mut silence = modified_at.map_or(Duration::MAX, |instant| instant.elapsed());
        if *first_modified_at.get_or_insert(modified_at) == modified_at && !vote.committed {
            // Opening the storage takes longer with more history, and overlaps this wait.
            silence = shared.booted_at.elapsed();
        }
        let voter_mask = shared.contacts.lock().get_voter_mask();
        let factor = backoff.compute_factor(vote, (shared.epochs.lock().own, voter_mask));
        let mut limit = compute_follower_timeout(&shared, vote, factor);
        let is_leader = vote.committed && vote.leader_id.node_id == config.replica_index;
        if is_leader {
            // Clients learn of a successor from the other replicas, so this need not be early.
            limit = config.get_stall_timeout();
            silence = shared.measure_lease_age().unwrap_or(silence);
            let has_lease = silence < shared.get_request_timeout();
            shared.contacts.lock().record_tick(config, has_lease);
        }
        // After a stall, heartbeats may be unread, or the leader may share the host. Each silence gets
        // one grace period, of several sleeps so that a further stall cannot use it up.
        let is_late = wake_time.elapsed() > config.get_retry_interval();
        if silence > limit && is_late && !is_leader && grace_granted_for != modified_at {
            grace_granted_for = modified_at;
            for _ in 0..GRACE_SLEEP_COUNT {
                wake_time = Instant::now() + config.get_retry_interval();
                sleep_until(wake_time).await;
            }
            continue;
        }
        let is_contact_lost =
            silence > limit.max(config.election_timeout) && config.replica_count > 1;
        shared.update_leadership(|leadership| leadership.is_contact_lost = is_contact_lost);

        if silence > limit && !is_leader && can_campaign(&shared) {
            pre_votes.push(run_pre_vote(&shared, state));
        }
        // The random part makes one candidate start first, and spaces repeated pre-votes.
        let jitter = (config.get_heartbeat_interval()).mul_f64(shared.draw_random());
        let delay = match limit.checked_sub(silence) {
            _ if is_leader => config.get_heartbeat_interval(),
            Some(remaining) => remaining.min(config.election_timeout),
            None => config.get_retry_interval(),
        };
        wake_time = Instant::now() + delay + jitter;
        loop {
            tokio::select! {
                biased;
                () = shared.campaign_request.notified() => {
                    // The late candidate may still win. If so, the pre-vote fails.
                    sleep(shared.get_base_timeout() / 2).await;
                    *shared.competitors.lock() = Competitors::default();
                    let state = read_election_state(&raft).await?;
                    pre_votes.push(run_pre_vote(&shared, state));
                    wake_time = wake_time.max(Instant::now());
                }
                () = sleep_until(wake_time) => break,
                Some(granted) = pre_votes.next() => {
                    // A leader or another candidate may have appeared meanwhile.
                    if let Some((state, voter_ballot)) = granted
                        && state == read_election_state(&raft).await?
                        && shared.leadership.lock().is_recovered
                    {
                        // A refused candidate raises the terms of its voters, and not this replica's.
                        let next = Vote::new(state.vote.leader_id.term + 1, config.replica_index);
                        let floor = build_peer_ballot(config, shared.recovery.lock().campaign_floor);
                        let blocking_ballot = (voter_ballot.max(Some(floor))).filter(|ballot| *ballot > next.leader_id);
                        raise_ballot(&shared, &raft, blocking_ballot).await?;
                        raft.trigger().elect(false).await?;
                    }
                }
            }
        }
    }
}

/// Returns a ballot of `term` that this replica can take without being its candidate.
pub(crate) fn build_peer_ballot(config: &Config, term: u64) -> Ballot {
    let node_id = config.list_peers().next().unwrap_or_default();
    Ballot { term, node_id }
}

/// Returns whether this replica's ballot reaches `ballot`, after a vote that nobody counts.
pub(crate) async fn raise_ballot(
    shared: &Shared,
    raft: &Raft,
    ballot: Option<Ballot>,
) -> Result<bool, RaftError<Types>> {
    let own = build_report(shared);
    if let Some(ballot) =
        ballot.filter(|ballot| Some(*ballot) > own.ballot && ballot.node_id != own.replica_index)
    {
        let mut request = VoteRequest::new(Vote::new(ballot.term, ballot.node_id), own.last_log_id);
        request.leadership_transfer_from = shared.log.lock().vote;
        raft.vote(request).await?;
    }
    Ok(shared.log.lock().stored_ballot >= ballot)
}

/// A candidate with a stalled disk could not store its vote, and would only delay the others.
fn can_campaign(shared: &Shared) -> bool {
    let is_recovered = shared.leadership.lock().is_recovered;
    let candidate_timeout = shared.get_candidate_timeout();
    is_recovered
        && !shared.is_disk_stalled(shared.config.get_stall_timeout())
        && !shared.competitors.lock().has_competitor(candidate_timeout)
}

/// The epoch, which a peer's boot changes, and the mask of the peers that can vote.
type Electorate = (Epoch, u8);

#[derive(Default)]
struct Backoff {
    /// The last term without a winner, the number of such terms before it, and their electorate.
    failed: Option<(u64, u32, Electorate)>,
}

impl Backoff {
    /// A new `electorate` resets the backoff, since the elections may have failed for lack of a voter.
    fn compute_factor(&mut self, vote: Vote, electorate: Electorate) -> u32 {
        let term = vote.leader_id.term;
        let exponent = match self.failed {
            Some((previous_term, exponent, previous)) if previous == electorate => {
                MAX_BACKOFF_EXPONENT.min(exponent + u32::from(previous_term != term))
            }
            _ => 0,
        };
        self.failed = (!vote.committed).then_some((term, exponent, electorate));
        self.failed.map_or(1, |_| 1 << exponent)
    }
}
