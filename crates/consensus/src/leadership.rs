//! Derives a replica's [`Status`] from what its tasks have observed.

use crate::types::{Ballot, Vote, convert_to_term};
use crate::{Config, Fence, Role, Status};

#[derive(Default)]
pub(crate) struct Leadership {
    vote: Option<Vote>,
    /// The ballot of the last term whose first entry was applied.
    pub applied_ballot: Option<Ballot>,
    pub is_recovered: bool,
    /// No leader (for a follower) or no majority (for a leader) answered within the timeout.
    pub is_contact_lost: bool,
    /// See [`Fence::Diverged`].
    pub is_diverged: bool,
    /// Why the peers refuse this replica's messages.
    pub peer_fence: Option<Fence>,
    pub is_stopped: bool,
    pub failure: Option<String>,
}

impl Leadership {
    pub fn set_vote(&mut self, vote: Vote) {
        self.vote = Some(vote);
        self.is_contact_lost = false;
    }

    pub fn get_live_ballot(&self) -> Option<Ballot> {
        let is_live = !self.is_contact_lost && !self.is_stopped;
        self.vote
            .filter(|vote| vote.committed && is_live)
            .map(|vote| vote.leader_id)
    }

    /// Returns the ballot under which this replica serves clients, if it does.
    pub fn get_serving_ballot(&self, config: &Config) -> Option<Ballot> {
        self.get_live_ballot().filter(|ballot| {
            ballot.node_id == config.replica_index && self.applied_ballot == Some(*ballot)
        })
    }

    pub fn build_status(&self, config: &Config) -> Status {
        let fence = (self.peer_fence).or(self.is_diverged.then_some(Fence::Diverged));
        let role = if self.is_stopped {
            Role::Stopped
        } else if fence.is_some() {
            Role::Recovering
        } else if self.get_serving_ballot(config).is_some() {
            Role::Leader
        } else if self.is_recovered {
            Role::Follower
        } else {
            Role::Recovering
        };
        Status {
            role,
            leader: self.get_live_ballot().map(|ballot| ballot.node_id),
            term: self.vote.map_or(0, |vote| {
                convert_to_term(vote.leader_id, config.replica_count)
            }),
            fence,
            failure: self.failure.clone(),
        }
    }
}
