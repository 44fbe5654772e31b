//! What the holds need of their process.

use std::{io, sync::Arc};

use bulwark_types::{
    expiry_clock::ExpiryClock,
    hold_table::{HoldPage, HoldSync},
    ids::{JobId, ShardId},
    keys::RootSecret,
    time::Timestamp,
};
use bytes::Bytes;
use rand::CryptoRng;

use crate::{
    ages::BootTime,
    file::FileWrite,
    held_claims::{BookedLoans, FundedLoan},
};

/// What a linearizable read shows of a job.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum JobOutcome {
    /// The job has not ended.
    Live,
    /// Its verdict is an approval.
    Approved,
    /// It has another verdict, has failed or has expired.
    Declined,
    /// The shard has no such job, or its verdict is lost.
    Unknown,
}

/// An agent's secret, clock, network, book and disk. A call that fails or times out returns `None`.
#[allow(
    async_fn_in_trait,
    reason = "only callers that know the type spawn its futures"
)]
pub trait Host {
    /// Returns the bank's root secret.
    fn get_secret(&self) -> Arc<RootSecret>;

    /// Returns whether the authority has declared the loss of a secret that was in use at ledger time `time`.
    fn has_lost_secret_of(&self, time: Timestamp) -> bool;

    /// Returns whether the bank can have placed a hold before the last recovery of `shard`.
    fn was_lender_before_recovery(&self, shard: ShardId) -> bool;

    /// Returns how many agents the bank has.
    fn get_agent_count(&self) -> u8;

    /// Returns the revision that has made the bank inquiry-only. A shard logs it before it answers a later request.
    fn get_inquiry_only_revision(&self) -> Option<u64>;

    /// Returns whether the agent is configured with a source of positions.
    fn has_book(&self) -> bool;

    /// Returns a generator whose output is independent of every earlier one's.
    fn create_rng(&self) -> impl CryptoRng;

    /// Returns a lower bound on the ledger time of `shard`, unless it has never answered.
    fn get_ledger_time(&self, shard: ShardId) -> Option<Timestamp>;

    /// Returns the clock that `shard` has last reported.
    fn get_expiry_clock(&self, shard: ShardId) -> Option<ExpiryClock>;

    /// Reads the host's monotonic clock.
    fn read_boot_time(&self) -> BootTime;

    /// Sends `shard` a `BankRequest::SyncHolds`.
    async fn sync_shard(&self, shard: ShardId, request: HoldSync) -> Option<HoldPage>;

    /// Reads a job of the bank, and waits up to `wait_ms` for its end.
    async fn fetch_outcome(&self, job_id: JobId, wait_ms: u32) -> Option<JobOutcome>;

    /// Returns the result of [`crate::HoldKeeper::answer_sibling`] at the bank's agent with `agent_index`.
    async fn call_sibling(&self, agent_index: u8, message: Bytes) -> Option<Bytes>;

    /// Looks up `loans` in the agent's book, unless a check can still use an earlier one.
    async fn find_booked_loans(&self, loans: &[FundedLoan]) -> Option<BookedLoans>;

    /// Returns once `write` would outlast a power loss. Only one call is in progress.
    async fn write_file(&self, write: FileWrite) -> io::Result<()>;
}
