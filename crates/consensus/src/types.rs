//! The types that instantiate openraft, and the payload of a log entry.

use std::fmt;

use bytes::{Buf, BufMut, Bytes};
use openraft::alias;
use serde::{Deserialize, Serialize};

use crate::ReplicaIndex;
use crate::exclusion::Exclusion;
use crate::runtime::ScopedRuntime;

openraft::declare_raft_types!(
    pub(crate) Types:
        D = Batch,
        R = (),
        NodeId = ReplicaIndex,
        Node = openraft::EmptyNode,
        Responder<T> = WriteCallback<T>,
        AsyncRuntime = ScopedRuntime,
);

pub(crate) type Entry = alias::EntryOf<Types>;
pub(crate) type LogId = alias::LogIdOf<Types>;
pub(crate) type Vote = alias::VoteOf<Types>;
/// A Raft term and a candidate. Ballots are totally ordered, so votes never split.
pub(crate) type Ballot = alias::LeaderIdOf<Types>;

/// Maps `ballot` to the term that the application sees, preserving order and uniqueness.
pub(crate) fn convert_to_term(ballot: Ballot, replica_count: u8) -> u64 {
    ballot.term * u64::from(replica_count) + u64::from(ballot.node_id)
}

/// The terms from this one on follow ledger time. Those of 1ae7cd0's recoveries are lower.
pub(crate) const FIRST_CLOCK_TERM: u64 = 1 << 48;

/// Returns the ballot of the first entry of an epoch. See [`crate::EpochStart::copy_term`].
pub(crate) fn compute_first_ballot(copy_term: u64, replica_count: u8) -> Ballot {
    let term = copy_term / u64::from(replica_count) + 1;
    Ballot { term, node_id: 0 }
}

/// Identifies an entry within one [`crate::Identity`]. A later entry compares higher.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// The log index.
    pub index: u64,
}

impl Position {
    pub(crate) fn new(log_id: LogId, replica_count: u8) -> Self {
        Self {
            term: convert_to_term(log_id.leader_id, replica_count),
            index: log_id.index,
        }
    }

    pub(crate) fn to_log_id(self, replica_count: u8) -> LogId {
        let count = u64::from(replica_count);
        let (term, node_id) = (self.term / count, (self.term % count) as u8);
        LogId::new(Ballot { term, node_id }, self.index)
    }
}

/// The commands of one log entry, with the leader's stamp.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Batch {
    /// Ledger time, read after `commit_index`.
    pub time_ms: u64,
    pub commit_index: u64,
    /// Random, so it also identifies the batch.
    pub seed: [u8; 32],
    /// Each command after its length as a little-endian `u32`. If a replica is excluded, the
    /// exclusion and [`EXCLUSION_TAG`] come first.
    pub encoded_commands: Bytes,
}

const LENGTH_BYTES: usize = size_of::<u32>();
/// As the high half of a length, it exceeds any command.
const EXCLUSION_TAG: [u8; 2] = [0xff, 0xff];

/// The bytes that a command adds to a batch.
pub(crate) fn measure_command(command: &Bytes) -> usize {
    LENGTH_BYTES + command.len()
}

/// The approximate size of `entry`, in memory and encoded.
pub(crate) fn measure_entry(entry: &Entry) -> u64 {
    let command_bytes = match &entry.payload {
        openraft::EntryPayload::Normal(batch) => batch.encoded_commands.len(),
        _ => 0,
    };
    (size_of::<Entry>() + command_bytes) as u64
}

impl Batch {
    pub fn encode_commands(exclusion: Exclusion, commands: &[Bytes]) -> Bytes {
        let command_bytes: usize = commands.iter().map(measure_command).sum();
        let mut buffer = Vec::with_capacity(LENGTH_BYTES + command_bytes);
        if exclusion != Exclusion::None {
            buffer.put_slice([exclusion.encode(), EXCLUSION_TAG].as_flattened());
        }
        for command in commands {
            buffer.put_u32_le(command.len() as u32);
            buffer.put_slice(command);
        }
        buffer.into()
    }

    pub fn get_exclusion(&self) -> Exclusion {
        match self.encoded_commands[..] {
            [step, index, low, high, ..] if [low, high] == EXCLUSION_TAG => {
                Exclusion::decode([step, index]).unwrap_or_default()
            }
            _ => Exclusion::None,
        }
    }

    /// Returns `None` if a length exceeds the buffer.
    pub fn decode_commands(&self) -> Option<Vec<Bytes>> {
        let mut remaining = self.encoded_commands.clone();
        if self.get_exclusion() != Exclusion::None {
            remaining.advance(LENGTH_BYTES);
        }
        let mut commands = Vec::new();
        while !remaining.is_empty() {
            let length = remaining.try_get_u32_le().ok()? as usize;
            commands.push((length <= remaining.len()).then(|| remaining.split_to(length))?);
        }
        Some(commands)
    }
}

/// Shows no command bytes, because openraft logs entries.
impl fmt::Display for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let byte_count = self.encoded_commands.len();
        write!(formatter, "{byte_count} bytes at {} ms", self.time_ms)
    }
}

impl fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

/// The replication layer's own part of the replicated state.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct AppliedState {
    pub last_log_id: Option<LogId>,
    /// The time of the last batch.
    pub time_ms: u64,
    /// The leader of the last batch.
    pub batch_ballot: Option<Ballot>,
    /// The exclusion of the last batch.
    pub exclusion: Exclusion,
}

/// Identifies the applied entries, also those that only a snapshot covers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    /// Unused. Snapshots of 1ae7cd0 have it.
    origin: Option<[u8; 8]>,
    /// The first known entry of each leader, in order.
    first_log_ids: Vec<LogId>,
}

impl Lineage {
    pub fn record_entry(&mut self, log_id: LogId) {
        if (self.first_log_ids.last()).is_none_or(|last| last.leader_id != log_id.leader_id) {
            self.first_log_ids.push(log_id);
        }
    }

    /// Iterates over the ballots of the known entries, newest first.
    pub fn list_ballots(&self) -> impl Iterator<Item = Ballot> {
        self.first_log_ids.iter().rev().map(|first| first.leader_id)
    }

    /// Iterates over the last entry of each former leader, with the ballot of the next one.
    pub fn list_leader_changes(&self) -> impl Iterator<Item = (LogId, Ballot)> {
        self.first_log_ids.windows(2).map(|pair| {
            let last_log_id = LogId::new(pair[0].leader_id, pair[1].index - 1);
            (last_log_id, pair[1].leader_id)
        })
    }

    /// Returns whether another leader's entry is known at the index of `log_id`, which is applied.
    pub fn contradicts_entry(&self, log_id: LogId) -> bool {
        (self.find_log_id(log_id.index)).is_some_and(|known| known != log_id)
    }

    /// Returns the ID of the applied entry with `index`, if its leader is known.
    pub fn find_log_id(&self, index: u64) -> Option<LogId> {
        let first = self
            .first_log_ids
            .iter()
            .rfind(|first| first.index <= index)?;
        Some(LogId::new(first.leader_id, index))
    }
}

/// The state as of one entry.
#[derive(Clone)]
pub(crate) struct Snapshot {
    pub applied: AppliedState,
    pub lineage: Lineage,
    pub application_state: Bytes,
}

impl Snapshot {
    pub fn compute_checksum(&self) -> u32 {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode_after(&[], &self.applied));
        hasher.update(&self.application_state);
        hasher.finalize()
    }
}

/// Receives the result of a write on Raft's own task, which saves a wake-up.
pub(crate) struct WriteCallback<T>(pub Box<dyn FnOnce(T) + Send>);

impl<T: 'static> openraft::raft::responder::Responder<Types, T> for WriteCallback<T> {
    fn on_complete(self, result: T) {
        (self.0)(result);
    }
}

/// Appends the encoding of `value` to `prefix`, with one allocation.
pub(crate) fn encode_after(prefix: &[u8], value: &impl Serialize) -> Vec<u8> {
    const REASON: &str = "every encoded sequence has a known length";
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    let mut buffer = Vec::with_capacity(prefix.len() + size.expect(REASON));
    buffer.extend_from_slice(prefix);
    postcard::to_io(value, buffer).expect(REASON)
}
