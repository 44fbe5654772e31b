//! What a shard stores of one bank's holds: entries that only the bank can decrypt, and a register that says
//! which of its agents have them all. The `holds` crate has the rules for changing either.
//!
//! Invariant: writes are idempotent and commute, and each changed entry gets a new highest number.

mod register;

use std::ops::Bound;

use bytes::Bytes;
use rpds::{RedBlackTreeMapSync, RedBlackTreeSetSync};
use serde::{Deserialize, Serialize};

pub use self::register::{AgentEpochs, HoldAgent, HoldRegister, ShardHistory};
use crate::{ids::ShardId, time::Timestamp};

/// Most bytes of an entry's ciphertext.
pub const MAX_HOLD_ENTRY_BYTES: usize = 4096;
/// Most entries in one [`HoldSync`].
pub const MAX_WRITTEN_ENTRY_COUNT: usize = 128;
/// A [`HoldPage`] ends once its entries have this many bytes.
const MAX_PAGE_BYTES: u64 = 512 << 10;
/// What an entry counts, apart from its ciphertext. It is part of the ledger's stored format.
const ENTRY_OVERHEAD_BYTES: u64 = 128;

/// One claim of a hold, or one change of a claim. The shard cannot tell which claim a change concerns.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldEntry {
    /// A keyed hash.
    pub key: [u8; 16],
    /// An entry replaces one with its key only if that has a lower version.
    pub version: u64,
    /// The shard deletes the entry once its expiry time, which can lag ledger time, has passed this.
    pub expires_at: Timestamp,
    /// Under the bank's root secret.
    pub ciphertext: Bytes,
}

impl HoldEntry {
    fn count_bytes(&self) -> u64 {
        ENTRY_OVERHEAD_BYTES + self.ciphertext.len() as u64
    }
}

/// A check's claim, which the shard stores with the job's admission.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClaimWrite {
    /// The recovery ID of the shard, as the submitter knows it.
    pub recovery_id: u64,
    /// Up to these epochs, each agent has the claim on disk or is fenced in every shard.
    pub covered_epochs: AgentEpochs,
    /// The claim.
    pub entry: HoldEntry,
}

/// How much of a table an agent has read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HoldCursor {
    /// A recovery can give other entries the same numbers.
    pub recovery_id: u64,
    /// The agent has the entries up to this number.
    pub entry_number: u64,
}

/// An agent's write to its bank's table, followed by a linearizable read.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub struct HoldSync {
    /// Merged into the table's register.
    pub register: HoldRegister,
    /// At most [`MAX_WRITTEN_ENTRY_COUNT`].
    pub entries: Vec<HoldEntry>,
    /// `None` reads no entry.
    pub cursor: Option<HoldCursor>,
    /// Whether the page must have a current `time`, which costs an idle shard a log entry.
    pub needs_current_time: bool,
}

/// One state of a table, after a [`HoldSync`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct HoldPage {
    /// The table's register.
    pub register: HoldRegister,
    /// The entries after the request's cursor, each with the ledger time of its write.
    pub entries: Vec<(Timestamp, Bytes)>,
    /// The end of `entries`.
    pub cursor: HoldCursor,
    /// See [`HoldTable::fork`].
    pub fork: HoldCursor,
    /// How many of `entries`, from the first, precede `fork`.
    pub inherited_count: usize,
    /// Whether the table has no further entry.
    pub is_last: bool,
    /// No job with an earlier deadline is admitted after this state.
    pub time: Timestamp,
    /// The final histories of the retired shards whose entries this state of the table has.
    pub imported_histories: Vec<ShardHistory>,
    /// False if the table is too full for the request's entries.
    pub has_stored_entries: bool,
    /// Bit `i` is set if the heartbeats of the bank's agent `i` are late or absent.
    pub late_agent_mask: u8,
}

/// The holds of one bank in one shard. The fields are public for the ledger's stored format.
///
/// A clone shares the trees, since copying a full table for a snapshot would outlast an election timeout.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct HoldTable {
    /// The agents' epochs.
    pub register: HoldRegister,
    /// The number of the newest write.
    pub last_number: u64,
    /// Where the last recovery has left the former history, which has had the same entries up to there.
    pub fork: HoldCursor,
    /// The size of all entries.
    pub byte_count: u64,
    /// By their numbers, each with the ledger time of its write.
    pub entries: RedBlackTreeMapSync<u64, (Timestamp, HoldEntry)>,
    /// The number of each key.
    pub numbers: RedBlackTreeMapSync<[u8; 16], u64>,
    /// Each entry's `expires_at` and number.
    pub expiries: RedBlackTreeSetSync<(Timestamp, u64)>,
}

impl HoldTable {
    /// Returns whether no agent has joined that may lack `claim`.
    pub fn admits_claim(&self, claim: &ClaimWrite, recovery_id: u64) -> bool {
        let mut agents = self.register.agents.iter().zip(claim.covered_epochs);
        claim.recovery_id == recovery_id && agents.all(|(agent, epoch)| agent.epoch <= epoch)
    }

    fn find_entry(&self, key: &[u8; 16]) -> Option<&HoldEntry> {
        Some(&self.entries[self.numbers.get(key)?].1)
    }

    /// Returns whether writing `entry` at `expiry_time` would change nothing.
    pub fn supersedes_entry(&self, entry: &HoldEntry, expiry_time: Timestamp) -> bool {
        match self.find_entry(&entry.key) {
            Some(stored) => stored.version >= entry.version,
            None => entry.expires_at < expiry_time,
        }
    }

    /// Returns whether writing `entry` would not enlarge the table.
    pub fn has_space_of(&self, entry: &HoldEntry) -> bool {
        (self.find_entry(&entry.key))
            .is_some_and(|stored| stored.count_bytes() >= entry.count_bytes())
    }

    /// Stores `entry` at ledger time `time`, unless it is superseded at `expiry_time`.
    pub fn write_entry(&mut self, entry: &HoldEntry, time: Timestamp, expiry_time: Timestamp) {
        if self.supersedes_entry(entry, expiry_time) {
            return;
        }
        if let Some(&number) = self.numbers.get(&entry.key) {
            self.remove_entry(number);
        }
        self.last_number += 1;
        self.byte_count += entry.count_bytes();
        self.numbers.insert_mut(entry.key, self.last_number);
        self.expiries
            .insert_mut((entry.expires_at, self.last_number));
        // The ciphertext can be a slice of a whole log entry.
        let entry = HoldEntry {
            ciphertext: Bytes::copy_from_slice(&entry.ciphertext),
            ..*entry
        };
        self.entries.insert_mut(self.last_number, (time, entry));
    }

    /// Adds the final `table` of the sealed shard `retired_shard`, which the bank's agents then no longer need.
    /// `heir` is the shard of this table.
    pub fn absorb_table(&mut self, table: &Self, retired_shard: ShardId, heir: ShardHistory) {
        (table.entries.values())
            .for_each(|(stored_at, entry)| self.write_entry(entry, *stored_at, Timestamp(0)));
        self.register.merge_register(&table.register);
        self.register.retired_shards.insert(retired_shard);
        self.register.histories.insert(heir);
    }

    /// Records that a recovery continues this state of the history with `recovery_id`.
    pub fn end_history(&mut self, recovery_id: u64) {
        self.fork = HoldCursor {
            recovery_id,
            entry_number: self.last_number,
        };
    }

    fn remove_entry(&mut self, number: u64) {
        let (_, entry) = &self.entries[&number];
        self.byte_count -= entry.count_bytes();
        self.numbers.remove_mut(&entry.key);
        self.expiries.remove_mut(&(entry.expires_at, number));
        self.entries.remove_mut(&number);
    }

    /// Returns the number of an entry that has expired at `time`.
    pub fn find_expired_entry(&self, time: Timestamp) -> Option<u64> {
        let &(expires_at, number) = self.expiries.first()?;
        (expires_at < time).then_some(number)
    }

    /// Deletes up to `max_count` entries that have expired at `time`. Returns how many.
    pub fn remove_expired_entries(&mut self, time: Timestamp, max_count: usize) -> usize {
        let mut count = 0;
        while let Some(number) = self.find_expired_entry(time).filter(|_| count < max_count) {
            self.remove_entry(number);
            count += 1;
        }
        count
    }

    /// Answers `request` after its write, in a state with `recovery_id`, `time` and `expiry_time`.
    pub fn read_page(
        &self,
        request: &HoldSync,
        recovery_id: u64,
        time: Timestamp,
        expiry_time: Timestamp,
    ) -> HoldPage {
        let mut page = HoldPage {
            register: self.register.clone(),
            entries: Vec::new(),
            cursor: HoldCursor {
                recovery_id,
                entry_number: 0,
            },
            fork: self.fork,
            inherited_count: 0,
            is_last: false,
            time,
            imported_histories: Vec::new(),
            has_stored_entries: (request.entries.iter())
                .all(|entry| self.supersedes_entry(entry, expiry_time)),
            late_agent_mask: 0,
        };
        let Some(cursor) = request.cursor else {
            return page;
        };
        if cursor.recovery_id == recovery_id && cursor.entry_number <= self.last_number {
            page.cursor = cursor;
        }
        let numbers = (Bound::Excluded(page.cursor.entry_number), Bound::Unbounded);
        let mut byte_count = 0;
        for (&number, (stored_at, entry)) in self.entries.range(numbers) {
            if byte_count >= MAX_PAGE_BYTES {
                return page;
            }
            byte_count += entry.count_bytes();
            page.entries.push((*stored_at, entry.ciphertext.clone()));
            page.inherited_count += usize::from(number <= self.fork.entry_number);
            page.cursor.entry_number = number;
        }
        (page.cursor.entry_number, page.is_last) = (self.last_number, true);
        page
    }
}
