//! The vocabulary that Bulwark's processes share: identifiers, topology, keys, jobs, policies
//! and receipts. Nothing here opens a socket or reads a clock.

pub mod applicants;
pub mod application;
pub mod batch;
pub mod book;
mod book_claim;
pub mod borrower_id;
pub mod config;
pub mod expiry_clock;
pub mod hold_table;
pub mod ids;
pub mod issued_key;
pub mod job;
pub mod keys;
pub mod options;
pub mod outage;
pub mod policy;
pub mod receipt;
pub mod record;
pub mod reference;
pub mod salted_shares;
#[cfg(feature = "openapi")]
mod schemas;
pub mod shard_settings;
pub mod sibling_register;
pub mod slot_table;
pub mod subject;
mod submission_id;
#[cfg(feature = "testing")]
pub mod testing;
pub mod time;
pub mod topology;
pub mod verdict;
pub mod wire;

use bulwark_mpc::shamir;
use bulwark_programs::loan;

/// Members of a worker group, and seats of a preprocessing committee.
pub const GROUP_SIZE: usize = shamir::MEMBER_COUNT;
/// Members that evaluate and sign one job.
pub const GROUP_QUORUM: usize = shamir::QUORUM_SIZE;
/// Replicas of a ledger shard.
pub const REPLICA_COUNT: usize = 5;
/// The most agents of one bank.
pub const MAX_AGENT_COUNT: u8 = 8;
/// Most contributors that one job names.
pub const MAX_CONTRIBUTOR_COUNT: usize = loan::MAX_CONTRIBUTOR_COUNT;
/// Most candidate groups that one job names.
pub const MAX_CANDIDATE_COUNT: usize = 2;
/// Most leases of one job to one candidate group. Each lease has its own verdict mask.
pub const MAX_ATTEMPT_COUNT: usize = 3;
/// The most banks that may collude.
pub const MAX_COLLUDING_COUNT: usize = 2;
/// Largest amount of money, in cents.
pub const MAX_AMOUNT_CENTS: u64 = loan::MAX_AMOUNT;
/// Valid values of a job's `timeout_ms`.
pub const TIMEOUT_RANGE_MS: std::ops::RangeInclusive<u32> = 200..=60_000;
