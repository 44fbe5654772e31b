//! What a contributor needs of its process.

use std::sync::Arc;

use bulwark_journal::{Journal, JournalError, Table};
use bulwark_messages::{
    batch_api::PositionRequest,
    ledger_api::{ContributionSpan, ContributionUse, HistoryBounds},
};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::{
    batch::{BatchHeader, BatchPolicy},
    book::BookClaim,
    borrower_id::PositionQuery,
    ids::{BankId, SeedTableId, ShardId, WorkerId},
    keys::RootSecret,
    policy::PositionGrid,
    time::Timestamp,
    topology::Topology,
};
use bytes::Bytes;
use rand::CryptoRng;
use zeroize::Zeroizing;

use crate::refusal::{JournalUnavailable, Refusal};

/// What an agent must know to seal an input for a group.
#[derive(Debug, Clone, Copy, Default)]
pub struct GroupReaders {
    /// Bit `i` is set if member `i` has the keys to read the input.
    pub mask: u8,
    /// The seed table that the group has reported.
    pub table_id: Option<SeedTableId>,
}

/// The positions of several checks in one version of the book.
#[derive(Default)]
pub struct Positions {
    /// For each check. An amount out of range makes it fail.
    pub amounts: Zeroizing<Vec<[u64; VALUE_COUNT]>>,
    /// `None` for a source that is always current.
    pub book_claim: Option<BookClaim>,
    /// The epoch in which the holds were read.
    pub hold_epoch: u64,
}

/// An agent's configuration, book, journal and network.
#[allow(
    async_fn_in_trait,
    reason = "only callers that know the type spawn its futures"
)]
pub trait Host {
    /// Where the journal keeps its budgets.
    type Storage: Table;

    /// Returns the installed revision.
    fn get_topology(&self) -> Arc<Topology>;

    /// Returns the same allocation until the secret changes.
    fn get_secret(&self) -> Arc<RootSecret>;

    /// Returns a generator whose output is independent of every earlier one's.
    fn create_rng(&self) -> impl CryptoRng;

    /// Returns a lower bound on the ledger time of `shard`, unless it has never answered.
    fn get_ledger_time(&self, shard: ShardId) -> Option<Timestamp>;

    /// Returns whether the agent's heartbeats let any consortium-wide check omit it.
    fn is_isolated(&self) -> bool;

    /// Checks that the bank has approved `policy`, and returns its grid.
    fn check_policy(&self, policy: &BatchPolicy) -> Result<Option<PositionGrid>, Refusal>;

    /// Waits until the root secret may be used for the jobs of `shard`.
    async fn wait_for_verified_secret(&self, shard: ShardId) -> Result<(), Refusal>;

    /// Returns the members of `header.group` that can read this agent's inputs, if they suffice.
    async fn find_group_readers(&self, header: &BatchHeader) -> Result<GroupReaders, Refusal>;

    /// Reads the positions of `rows` from one book that the shard of `request` admits, and adds the bank's
    /// holds. No wait and no error depends on the borrowers.
    async fn look_up_positions(
        &self,
        rows: &[PositionQuery<'_>],
        request: &PositionRequest,
    ) -> Result<Positions, Refusal>;

    /// Queues an encoded `MemberMessage`, which may be lost.
    fn send_to_worker(&self, worker: WorkerId, message: Bytes);

    /// Returns the output of `operation`, and a future that ends once all that it has staged is durable.
    /// Operations run in the order of their first polls.
    async fn run_journal<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal<Self::Storage>) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<(T, impl Future<Output = Result<(), JournalUnavailable>>), JournalUnavailable>;

    /// Sends `shard` a `BankRequest::CheckContributions`.
    async fn check_contributions(
        &self,
        shard: ShardId,
        submitter: BankId,
        spans: &[ContributionSpan],
    ) -> Result<Vec<ContributionUse>, Refusal>;

    /// Sends `shard` a `BankRequest::GetHistoryBounds`.
    async fn get_history_bounds(&self, shard: ShardId) -> Result<HistoryBounds, Refusal>;
}
