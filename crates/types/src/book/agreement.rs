//! An agent's side: what to tell each shard, and whether the agent's own book may be used.
//!
//! It learns the order of books from the shards, and orders its exchanges by a counter, so neither an empty
//! data directory nor the agent's clock affects that order.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::{
    BookClaim, BookReport, BookStatus, BookVersion, BookVersions, FollowerTable, FutureBooks,
    MAX_AS_OF_SKEW_MS, NewestBook, is_postdated,
};
use crate::{ids::ShardId, keys::RootSecret, time::Timestamp, wire};

/// Why an agent does not contribute from a book.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum BookRefusal {
    #[error(
        "the book is older than another book of the bank: its as_of is {as_of}, and an agent has had a book with as_of {newest_as_of}, or is loading or has refused one; give this agent that book or a later one"
    )]
    Superseded {
        as_of: Timestamp,
        newest_as_of: Timestamp,
    },
    #[error(
        "the bank already has a book with as_of {0} and other rows; a correction needs a later as_of"
    )]
    Conflict(Timestamp),
    #[error("the book's as_of {0} was over {skew} s in the future when the book was written or read; check the clocks and the UTC offset, and export it again with another as_of", skew = MAX_AS_OF_SKEW_MS / 1000)]
    Future(Timestamp),
    #[error(
        "agent {0} of the bank follows PostgreSQL, so a file or snapshot lacks loans that it has; set mode = \"follow\" at all of the bank's agents, or at none"
    )]
    Followed(u8),
    #[error("shard {0} has not told this agent the bank's newest book")]
    NoAnswer(ShardId),
    #[error(
        "shard {0} is new, recovered or upgraded, and may have missed a newer book; start all of the bank's agents, or load a book with a current as_of"
    )]
    Unconfirmed(ShardId),
    #[error(
        "this agent has source = \"none\", but another agent of the bank has had a book; give this agent the bank's source, or load a book without loans at one agent first"
    )]
    NoSource,
    #[error(
        "agent {0} of the bank has seen a later timeline of the database, so this agent's hosts may lack bookings; let this agent reach the promoted server, or if that is given up, delete postgresql-timelines.json in the data directory of agent {0}"
    )]
    EarlierTimeline(u8),
}

/// Why a check can still use an earlier book than the agent's.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error, Serialize, Deserialize)]
#[allow(missing_docs, reason = "the messages describe the variants")]
pub enum PendingSwitch {
    #[error(transparent)]
    Refused(#[from] BookRefusal),
    #[error("shard {0} has not recorded the book")]
    Unrecorded(ShardId),
    #[error("{}", BookRefusal::Unconfirmed(*.0))]
    Unconfirmed(ShardId),
    #[error("shard {0} has unfinished checks from before the book")]
    FormerJobs(ShardId),
}

/// One request to a shard.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Exchange {
    /// What to send.
    pub report: BookReport,
    /// If set, the shard may delay its answer for as long as that would be this one.
    pub known_status: Option<BookStatus>,
    shard: ShardId,
    /// How many exchanges had finished when this one began.
    number: u64,
}

struct ShardState {
    status: BookStatus,
    /// The report and the number of the exchange that `status` answers.
    report: BookReport,
    number: u64,
    /// The lowest number of an exchange that began after this agent learned of `status.history`.
    history_known_from: u64,
}

/// What one agent knows of its bank's books.
pub struct BookAgreement {
    key: Zeroizing<[u8; 32]>,
    key_id: u32,
    agent_index: u8,
    own_books: BookVersions,
    future_books: FutureBooks,
    /// The merge of every table that a shard has sent.
    followers: FollowerTable,
    /// It is 0 until a shard has answered.
    ledger_time: Timestamp,
    shards: BTreeMap<ShardId, ShardState>,
    finished_count: u64,
    /// The lowest number of an exchange that began after this agent learned of the last change of a shard's record.
    settled_from: u64,
}

impl BookAgreement {
    /// Starts with only the `future_books` of the agent's last run. All agents of the bank have `secret`.
    pub fn new(secret: &RootSecret, agent_index: u8, future_books: FutureBooks) -> Self {
        let key_id = secret.derive_bytes("bulwark v1 book key ID", &[]);
        Self {
            key: secret.derive_bytes("bulwark v1 book claim", &[]),
            key_id: u32::from_le_bytes(std::array::from_fn(|index| key_id[index])),
            agent_index,
            own_books: BookVersions::default(),
            future_books,
            followers: FollowerTable::default(),
            ledger_time: Timestamp::default(),
            shards: BTreeMap::new(),
            finished_count: 0,
            settled_from: 0,
        }
    }

    /// Records the agent's books and its estimate of ledger time. Returns whether the books or
    /// [`Self::get_future_books`] have changed.
    pub fn update_own_books(
        &mut self,
        versions: BookVersions,
        ledger_time: Option<Timestamp>,
    ) -> bool {
        let mut has_changed = std::mem::replace(&mut self.own_books, versions) != versions;
        if let Some(ledger_time) = ledger_time {
            self.ledger_time = ledger_time;
            for book in versions.active.into_iter().chain(versions.staged) {
                if is_postdated(book.as_of, ledger_time) {
                    has_changed |= self.future_books.insert((book.as_of, book.digest));
                }
            }
        }
        has_changed
    }

    /// Returns the books that stay refused after their `as_of` has passed. The agent stores them.
    pub fn get_future_books(&self) -> &FutureBooks {
        &self.future_books
    }

    fn build_follower_table(&self) -> FollowerTable {
        let mut table = self.followers;
        table.update_agent(
            self.agent_index,
            self.own_books.is_following,
            self.ledger_time,
        );
        if !self.own_books.is_timeline_unknown {
            (table.timelines).update_agent(
                self.agent_index,
                self.own_books.timeline,
                self.ledger_time,
            );
        }
        table
    }

    /// Fails if another agent has seen a failover that this one has not. The shards then refuse its votes too.
    pub fn check_timeline(&self) -> Result<(), BookRefusal> {
        (self
            .build_follower_table()
            .timelines
            .find_later_agent(self.agent_index))
        .map_or(Ok(()), |index| Err(BookRefusal::EarlierTimeline(index)))
    }

    fn hash_content(&self, as_of: Timestamp, content: impl Serialize) -> BookClaim {
        let hash = blake3::keyed_hash(&self.key, &wire::encode(&(as_of, content)));
        let digest = std::array::from_fn(|index| hash.as_bytes()[index]);
        BookClaim { as_of, digest }
    }

    fn build_claim(&self, version: BookVersion, as_of: Timestamp) -> BookClaim {
        self.hash_content(as_of, version.digest)
    }

    /// Stands for a file that this agent has refused. It is later than the book that it has `replaced`.
    fn build_refused_file_claim(&self, replaced: BookVersion, as_of: Timestamp) -> BookClaim {
        self.hash_content(as_of, (replaced.digest, self.agent_index))
    }

    /// Returns the newest book that any shard has recorded.
    pub fn find_newest_book(&self) -> Option<NewestBook> {
        let books = (self.shards.values())
            .filter_map(|shard| Some((shard.status.newest?, shard.status.is_confirmed)));
        let newest = books.max_by_key(|&(book, is_confirmed)| {
            (book.claim.as_of, book.key_id == self.key_id, is_confirmed)
        });
        Some(newest?.0)
    }

    /// Returns the claim of `version`, unless any shard's record excludes it. A book with the rows of the
    /// newest one is that book, whatever its own `as_of`.
    pub fn check_book(&self, version: BookVersion) -> Result<BookClaim, BookRefusal> {
        self.compare_with_records(version)
            .map_err(|refusal| match refusal {
                BookRefusal::Superseded { .. } if !version.has_source() => BookRefusal::NoSource,
                refusal => refusal,
            })
    }

    fn compare_with_records(&self, version: BookVersion) -> Result<BookClaim, BookRefusal> {
        let (as_of, mut claim) = (version.as_of, self.build_claim(version, version.as_of));
        if version.is_postdated
            || claim.is_in_future(self.ledger_time)
            || self.future_books.contains(&(as_of, version.digest))
        {
            return Err(BookRefusal::Future(as_of));
        }
        self.check_timeline()?;
        let followers = self.build_follower_table();
        if let Some(agent_index) = followers.find_follower() {
            return Err(BookRefusal::Followed(agent_index));
        }
        if let Some(newest) = self
            .find_newest_book()
            .filter(|book| book.claim.as_of > as_of)
        {
            let newest_as_of = newest.claim.as_of;
            claim = self.build_claim(version, newest_as_of);
            if newest.claim == self.build_refused_file_claim(version, newest_as_of) {
                // This agent has the book again, as after a copy over it.
                claim = self.build_claim(version, newest_as_of.add_ms(1));
            } else if newest_as_of == as_of.add_ms(1)
                && (self.own_books.replaced).is_some_and(|book| {
                    newest.claim == self.build_refused_file_claim(book, newest_as_of)
                })
            {
                // That record stands for this very book.
                return Err(BookRefusal::Conflict(as_of));
            } else if claim != newest.claim {
                return Err(BookRefusal::Superseded {
                    as_of,
                    newest_as_of,
                });
            }
        }
        if followers.supersedes_book(claim.as_of) {
            return Err(BookRefusal::Superseded {
                as_of,
                newest_as_of: followers.get_last_change_time(),
            });
        }
        let has_other_rows = |book: NewestBook| {
            book.key_id == self.key_id && book.claim.as_of == claim.as_of && book.claim != claim
        };
        let mut statuses = self.shards.values().map(|shard| &shard.status);
        match statuses
            .any(|status| status.is_confirmed && status.newest.is_some_and(has_other_rows))
        {
            true => Err(BookRefusal::Conflict(claim.as_of)),
            false => Ok(claim),
        }
    }

    /// Returns the claim with which a position from `version` is sealed for a job of `shard`.
    pub fn claim_book(
        &self,
        version: BookVersion,
        shard: ShardId,
    ) -> Result<BookClaim, BookRefusal> {
        let state = self
            .shards
            .get(&shard)
            .ok_or(BookRefusal::NoAnswer(shard))?;
        let claim = self.check_book(version)?;
        // A shard with jobs is used, so an answer that lacks it is outdated.
        let has_outdated_answer =
            || (self.shards.values()).any(|other| !other.status.used_shards.contains(&shard));
        match state.status.is_confirmed {
            true => Ok(claim),
            // This agent's next report may confirm the record.
            false if self.needs_exchange(shard) || has_outdated_answer() => {
                Err(BookRefusal::NoAnswer(shard))
            }
            false => Err(BookRefusal::Unconfirmed(shard)),
        }
    }

    /// Returns why no shard admits `version`, unless one does or an answer is still to come.
    pub fn find_refusal_of_all_shards(&self, version: BookVersion) -> Option<BookRefusal> {
        let refusals = self
            .shards
            .keys()
            .map(|&shard| self.claim_book(version, shard).err());
        (refusals.reduce(|first, other| other.and(first))?)
            .filter(|refusal| !matches!(refusal, BookRefusal::NoAnswer(_)))
    }

    /// Returns whether another agent has switched to the rows of `staged`, so that it must replace the own book.
    pub fn should_activate(&self, staged: BookVersion) -> bool {
        (self.find_newest_book())
            .is_some_and(|newest| self.build_claim(staged, newest.claim.as_of) == newest.claim)
            && self.check_book(staged).is_ok()
            && self
                .own_books
                .active
                .is_none_or(|book| self.check_book(book).is_err())
    }

    /// Returns the last answer of each shard.
    pub fn list_statuses(&self) -> impl Iterator<Item = (ShardId, &BookStatus)> {
        (self.shards.iter()).map(|(&shard, state)| (shard, &state.status))
    }

    /// Forgets `shard`, which has been removed.
    pub fn remove_shard(&mut self, shard: ShardId) {
        self.shards.remove(&shard);
    }

    /// Returns the shards that can have jobs, according to any shard. It is empty before the first answer.
    pub fn list_used_shards(&self) -> BTreeSet<ShardId> {
        BTreeSet::from_iter(
            (self.shards.values()).flat_map(|shard| shard.status.used_shards.iter().copied()),
        )
    }

    /// Succeeds if no check in any shard can use an earlier book than `version`.
    pub fn check_exclusive(&self, version: BookVersion) -> Result<(), PendingSwitch> {
        let mut shards = self.list_used_shards();
        if shards.is_empty() {
            shards.insert(ShardId(0));
        }
        let claim = self.check_book(version)?;
        for &shard in &shards {
            let status = (self.shards.get(&shard).map(|state| &state.status))
                .filter(|status| status.newest.is_some_and(|book| book.claim == claim));
            if !status.ok_or(PendingSwitch::Unrecorded(shard))?.is_confirmed {
                return Err(PendingSwitch::Unconfirmed(shard));
            }
        }
        // Each shard must still have the book after all have had it. Otherwise one that was recovered in
        // between could be confirmed from another that did not have it yet.
        shards
            .into_iter()
            .try_for_each(|shard| match &self.shards[&shard] {
                state if state.number < self.settled_from => Err(PendingSwitch::Unrecorded(shard)),
                state if state.status.has_former_jobs => Err(PendingSwitch::FormerJobs(shard)),
                _ => Ok(()),
            })
    }

    fn build_report(&self, shard: ShardId) -> BookReport {
        let own_claim = self
            .own_books
            .active
            .map(|version| self.check_book(version));
        let has_read_confirmed_record = |since: u64| {
            self.shards.values().any(|other| {
                other.number >= since
                    && other.status.is_confirmed
                    && other.status.used_shards.contains(&shard)
            })
        };
        let relayed = (self.shards.get(&shard)).filter(|state| {
            !state.status.is_confirmed && has_read_confirmed_record(state.history_known_from)
        });
        let key_id = self.key_id;
        let is_unreported = |&version: &BookVersion| {
            (self.find_newest_book()).is_none_or(|book| {
                book.claim != self.build_refused_file_claim(version, book.claim.as_of)
            })
        };
        // An older book says nothing against the one that it has replaced.
        let is_older = matches!(own_claim, Some(Err(BookRefusal::Superseded { .. })));
        let refused_claim = (self
            .own_books
            .replaced
            .filter(|version| !is_older && is_unreported(version)))
        .and_then(|version| {
            let as_of = self.check_book(version).ok()?.as_of.add_ms(1);
            Some(self.build_refused_file_claim(version, as_of))
        });
        BookReport {
            newest: (own_claim.and_then(Result::ok).or(refused_claim))
                .map(|claim| NewestBook { claim, key_id })
                .or(self.find_newest_book()),
            followers: self.build_follower_table(),
            has_own_book: (self.own_books.is_following
                || !matches!(own_claim, None | Some(Err(BookRefusal::Future(_)))))
                && self.list_used_shards().contains(&shard),
            relayed_history: relayed.map(|state| state.status.history),
        }
    }

    /// Returns whether `shard` must be asked now, even if an exchange with a `known_status` is open.
    pub fn needs_exchange(&self, shard: ShardId) -> bool {
        (self.shards.get(&shard)).is_none_or(|state| {
            state.number < self.settled_from || state.report != self.build_report(shard)
        })
    }

    /// Returns the next request to `shard`. It replaces any open one.
    pub fn begin_exchange(&self, shard: ShardId) -> Exchange {
        Exchange {
            report: self.build_report(shard),
            known_status: (!self.needs_exchange(shard)).then(|| self.shards[&shard].status.clone()),
            shard,
            number: self.finished_count,
        }
    }

    /// Records the linearizable `status` with which a shard has answered `exchange`.
    pub fn finish_exchange(&mut self, exchange: Exchange, status: BookStatus) {
        self.finished_count += 1;
        self.followers.merge_table(&status.followers);
        let previous = (self.shards.get(&exchange.shard))
            .filter(|state| state.status.history == status.history);
        let is_unchanged = previous.is_some_and(|ShardState { status: known, .. }| {
            (known.newest, known.is_confirmed, &known.used_shards)
                == (status.newest, status.is_confirmed, &status.used_shards)
        });
        if !is_unchanged {
            self.settled_from = self.finished_count;
        }
        let state = ShardState {
            history_known_from: previous
                .map_or(self.finished_count, |state| state.history_known_from),
            report: exchange.report,
            number: exchange.number,
            status,
        };
        self.shards.insert(exchange.shard, state);
    }
}
