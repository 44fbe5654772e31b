//! A shard's record of one bank's newest book.
//!
//! Invariant: a *confirmed* record is at least as new as every book that an agent has found exclusive.
//! A shard that is added, recovered or adopted can have missed such a book, so it admits no claim until
//! one of these confirms its record:
//!
//! - an agent relays another shard's confirmed record;
//! - every agent of the bank has reported its own book;
//! - a book is later than any that can have been missed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::{BookClaim, FollowerTable, MAX_AS_OF_SKEW_MS};
use crate::{ids::ShardId, time::Timestamp};

/// A claim, and the secret under which its digest can be compared.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct NewestBook {
    /// The book.
    pub claim: BookClaim,
    /// Changes when the bank replaces a lost root secret.
    pub key_id: u32,
}

/// What an agent tells a shard.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookReport {
    /// The newest of the agent's own book and all shards' records.
    pub newest: Option<NewestBook>,
    /// The agent's own entry, merged with all shards' tables.
    pub followers: FollowerTable,
    /// Whether the agent has a book, and makes no switch without this shard.
    pub has_own_book: bool,
    /// A history of this shard, after the start of which the agent has read another shard's confirmed record.
    pub relayed_history: Option<u64>,
}

/// What a shard answers.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BookStatus {
    /// The recorded book.
    pub newest: Option<NewestBook>,
    /// The recorded followers.
    pub followers: FollowerTable,
    /// Changes whenever the shard may have lost entries.
    pub history: u64,
    /// Whether the shard admits any claim of the bank.
    pub is_confirmed: bool,
    /// Whether a live job can have a contribution from an earlier book.
    pub has_former_jobs: bool,
    /// The shards that can have jobs, as far as this one knows.
    pub used_shards: BTreeSet<ShardId>,
}

/// The replicated state of one bank's books.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct BookRecord {
    /// Its `as_of` never decreases.
    pub newest: Option<NewestBook>,
    /// The merge of all reported tables.
    pub followers: FollowerTable,
    /// The ledger time of the last change of `newest` or `followers`.
    pub recorded_at: Timestamp,
    /// The shard's history at the last report, to which the following fields belong.
    pub history: Option<u64>,
    /// The ledger time of the first report in `history`.
    pub first_reported_at: Timestamp,
    /// Bit `i` is set if agent `i` has reported its own book.
    pub agent_mask: u8,
    /// Whether one of the module's three conditions has held.
    pub is_confirmed: bool,
}

impl BookRecord {
    /// Returns whether the record is confirmed in the shard's current `history`.
    pub fn is_confirmed_in(&self, history: u64) -> bool {
        self.is_confirmed && self.history == Some(history)
    }

    /// Returns whether a job may have a contribution with `claim`.
    pub fn admits_claim(&self, claim: BookClaim, history: u64) -> bool {
        self.is_confirmed_in(history)
            && !self.followers.supersedes_book(claim.as_of)
            && (self.newest)
                .is_none_or(|newest| claim == newest.claim || claim.as_of > newest.claim.as_of)
    }

    /// Applies the `report` of the agent with `agent_index`. The first `required_agent_count` agents'
    /// reports confirm the record. That is 0 for a shard that cannot have missed a book, and otherwise all.
    pub fn apply_report(
        &mut self,
        report: BookReport,
        agent_index: u8,
        required_agent_count: u8,
        history: u64,
        ledger_time: Timestamp,
    ) {
        let has_book_after =
            |time| (report.newest).is_some_and(|book| book.claim.is_in_future(time));
        let is_empty = report.newest.is_none() && report.followers == FollowerTable::default();
        if is_empty
            || has_book_after(ledger_time)
            || report.followers.get_last_change_time() > ledger_time.add_ms(MAX_AS_OF_SKEW_MS)
        {
            return;
        }
        if self.history != Some(history) {
            (self.history, self.first_reported_at) = (Some(history), ledger_time);
            (self.agent_mask, self.is_confirmed) = (0, false);
        }
        let is_relayed = report.relayed_history == Some(history);
        // Of two books with one `as_of`, the first that a shard has confirmed stays.
        let is_newer = |reported: NewestBook| {
            self.newest.is_none_or(|newest| {
                let wins_tie =
                    reported.key_id != newest.key_id || (is_relayed && !self.is_confirmed);
                (reported.claim.as_of, wins_tie) > (newest.claim.as_of, false)
            })
        };
        let former = (self.newest, self.followers);
        if report.newest.is_some_and(is_newer) {
            self.newest = report.newest;
        }
        self.followers.merge_table(&report.followers);
        if (self.newest, self.followers) != former {
            self.recorded_at = ledger_time;
        }
        if !self.is_confirmed {
            self.agent_mask |= u8::from(report.has_own_book).unbounded_shl(agent_index.into());
            self.is_confirmed = is_relayed
                || self.agent_mask.trailing_ones() >= required_agent_count.into()
                || has_book_after(self.first_reported_at);
        }
    }
}
