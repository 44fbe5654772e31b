//! What a replica knows of the other candidates of an election. See `journal/consensus-failover.md`.

use std::time::Duration;

use tokio::time::Instant;

use crate::types::Vote;
use crate::{Config, ReplicaIndex};

/// The candidates that this replica has granted a pre-vote. It lets them finish, because a second
/// candidate that loses by a moment deposes the winner, which costs another election timeout.
#[derive(Default)]
pub(crate) struct Competitors {
    first_granted_at: Option<Instant>,
    /// One of them has a longer log, or the same log and a higher index.
    is_any_better: bool,
    /// The candidate of this replica's last vote, and the time of that vote.
    last_vote: Option<(ReplicaIndex, Instant)>,
}

impl Competitors {
    /// A competitor that can send but not receive asks forever, so it starts a new wait only rarely.
    pub fn record_grant(&mut self, candidate_timeout: Duration, is_better: bool) {
        if self
            .first_granted_at
            .is_none_or(|instant| instant.elapsed() > candidate_timeout * 2)
        {
            (self.first_granted_at, self.is_any_better) = (Some(Instant::now()), false);
        }
        self.is_any_better |= is_better;
    }

    pub fn record_vote(&mut self, candidate: ReplicaIndex) {
        self.last_vote = Some((candidate, Instant::now()));
    }

    /// Whether this replica has just voted for another than `candidate`, which may be winning now.
    pub fn has_voted_against(&self, base_timeout: Duration, candidate: ReplicaIndex) -> bool {
        self.last_vote.is_some_and(|(index, instant)| {
            index != candidate && instant.elapsed() < base_timeout / 3
        })
    }

    /// Whether this replica won an election, and was then deposed by a late candidate. Its followers
    /// refuse everyone else's pre-votes for a timeout, so it campaigns again early.
    pub fn is_deposed_after_election(
        &self,
        config: &Config,
        previous: Vote,
        current: Vote,
    ) -> bool {
        let is_recent =
            (self.last_vote).is_some_and(|(_, time)| time.elapsed() < config.election_timeout);
        previous.committed
            && previous.leader_id.node_id == config.replica_index
            && !current.committed
            && (is_recent || current.leader_id.term == previous.leader_id.term)
    }

    /// Whether this replica must not start a pre-vote.
    pub fn has_competitor(&self, candidate_timeout: Duration) -> bool {
        self.first_granted_at
            .is_some_and(|instant| instant.elapsed() < candidate_timeout)
    }

    /// Whether this replica must abandon the pre-vote that it has started.
    pub fn has_better_competitor(&self, candidate_timeout: Duration) -> bool {
        self.is_any_better && self.has_competitor(candidate_timeout)
    }
}
