//! Identifiers of banks, groups, shards, processes and jobs.

use std::{fmt, str::FromStr};

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use sha2::{Digest as _, Sha256};

use crate::{GROUP_SIZE, MAX_AGENT_COUNT, REPLICA_COUNT};

/// A string is not the text form of the expected identifier.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("{text:?} is not a valid {expected}")]
pub struct ParseIdError {
    text: String,
    expected: &'static str,
}

impl ParseIdError {
    fn new(text: &str, expected: &'static str) -> Self {
        Self {
            text: text.chars().take(80).collect(),
            expected,
        }
    }
}

/// Serializes a type as its text form in JSON and TOML, and as `$binary` on the wire.
macro_rules! implement_text_serde {
    ($name:ty, $binary:ty, $to_binary:expr, $from_binary:expr) => {
        impl Serialize for $name {
            fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
                if serializer.is_human_readable() {
                    serializer.collect_str(self)
                } else {
                    $to_binary(self).serialize(serializer)
                }
            }
        }

        impl<'de> Deserialize<'de> for $name {
            fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
                if deserializer.is_human_readable() {
                    String::deserialize(deserializer)?
                        .parse()
                        .map_err(serde::de::Error::custom)
                } else {
                    <$binary>::deserialize(deserializer).map($from_binary)
                }
            }
        }
    };
}

/// Defines a fixed-size public byte string whose text form is lowercase hexadecimal.
macro_rules! define_byte_string {
    ($(#[$attribute:meta])* $name:ident, $length:literal, $expected:literal) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        pub struct $name(pub [u8; $length]);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                formatter.write_str(&hex::encode(self.0))
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                fmt::Display::fmt(self, formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIdError;

            fn from_str(text: &str) -> Result<Self, ParseIdError> {
                hex::FromHex::from_hex(text).map(Self).map_err(|_| ParseIdError::new(text, $expected))
            }
        }

        implement_text_serde!($name, [u8; $length], |value: &$name| value.0, $name);
    };
}

define_byte_string!(
    /// A job's public ID, or its submission ID: a PRF of the submitter's secret and the idempotency key.
    JobId, 16, "job ID (32 hexadecimal digits)"
);
define_byte_string!(
    /// The random, permanent name of a cluster.
    ClusterId, 16, "cluster ID (32 hexadecimal digits)"
);
define_byte_string!(
    /// A 256-bit hash or keyed hash.
    Digest, 32, "digest (64 hexadecimal digits)"
);
define_byte_string!(
    /// An Ed25519 or X25519 public key.
    PublicKey, 32, "public key (64 hexadecimal digits)"
);

/// A member bank. The text form is `bank-00`, `bank-01`, and so on.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BankId(pub u16);

impl fmt::Display for BankId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "bank-{:02}", self.0)
    }
}

impl FromStr for BankId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        text.strip_prefix("bank-")
            .and_then(|number| number.parse().ok())
            .map(Self)
            .filter(|bank| bank.to_string() == text)
            .ok_or_else(|| ParseIdError::new(text, "bank ID (such as bank-07)"))
    }
}

implement_text_serde!(BankId, u16, |bank: &BankId| bank.0, BankId);

/// Defines an integer identifier that serializes and prints as the bare number.
macro_rules! define_number {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $integer);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number!(
    /// Names the master seeds that one group shares with all banks. It changes with any of their keys.
    SeedTableId, u64
);
define_number!(
    /// A group of five workers. Unique across shards.
    GroupId, u16
);
define_number!(
    /// A ledger shard.
    ShardId, u16
);
define_number!(
    /// The fencing token of a lease. It increases with every lease that a shard grants.
    FencingToken, u64
);

/// One preprocessing epoch of a group. Ordered by age.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct EpochId {
    /// The ledger-assigned term of the coordinator that started the epoch.
    pub term: u64,
    /// Counts the epochs of that term.
    pub sequence: u32,
}

/// One member of one group.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WorkerId {
    /// The worker's group.
    pub group: GroupId,
    /// The index in the group, below [`GROUP_SIZE`]. The evaluation point is `member + 1`.
    pub member: u8,
}

/// The group numbers from here on name no group. Each stands for the spare workers of one shard, so
/// that every check of group membership fails for a spare.
const FIRST_SPARE_GROUP: u16 = 64_512;

impl WorkerId {
    /// Returns the ID of a spare worker, or `None` if `shard` is above 1023 or `index` above 4.
    pub fn new_spare(shard: ShardId, index: u8) -> Option<Self> {
        let group = GroupId(FIRST_SPARE_GROUP.checked_add(shard.0)?);
        (usize::from(index) < GROUP_SIZE).then_some(Self {
            group,
            member: index,
        })
    }

    /// Returns the shard of a spare worker, or `None` for a member of a group.
    pub fn get_spare_shard(self) -> Option<ShardId> {
        self.group.0.checked_sub(FIRST_SPARE_GROUP).map(ShardId)
    }

    /// Returns whether the worker belongs to no group, and only serves as a guest.
    pub fn is_spare(self) -> bool {
        self.get_spare_shard().is_some()
    }
}

/// One replica of one ledger shard.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ReplicaId {
    /// The replica's shard.
    pub shard: ShardId,
    /// The index in the shard, below [`REPLICA_COUNT`].
    pub replica: u8,
}

/// One agent of one bank. A bank's agents share its root secret.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AgentId {
    /// The agent's bank.
    pub bank: BankId,
    /// The index in the bank, below [`MAX_AGENT_COUNT`].
    pub index: u8,
}

impl From<BankId> for AgentId {
    /// Returns the first agent of `bank`.
    fn from(bank: BankId) -> Self {
        Self { bank, index: 0 }
    }
}

impl AgentId {
    /// Parses `BANK` or `BANK:INDEX`. The first agent has only the former spelling.
    fn parse(text: &str) -> Option<Self> {
        let (bank, index) = text.split_once(':').unwrap_or((text, "0"));
        let (bank, index) = (bank.parse().ok()?, index.parse().ok()?);
        Some(Self { bank, index }).filter(|id| index < MAX_AGENT_COUNT && id.to_string() == text)
    }
}

impl fmt::Display for AgentId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.index {
            0 => self.bank.fmt(formatter),
            index => write!(formatter, "{}:{index}", self.bank),
        }
    }
}

/// A process. The text form is `worker:GROUP:MEMBER`, `spare:SHARD:INDEX`, `ledger:SHARD:REPLICA`, `archive:SHARD:INDEX`,
/// `bank:BANK` for a bank's first agent, or `bank:BANK:INDEX` for a further one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum NodeId {
    /// A bank's agent.
    Agent(AgentId),
    /// A ledger replica.
    Ledger(ReplicaId),
    /// A worker.
    Worker(WorkerId),
    /// A copy of a shard that does not vote. `replica` is its index among the shard's archives.
    Archive(ReplicaId),
}

#[derive(Serialize, Deserialize)]
enum BinaryNodeId {
    Agent(AgentId),
    Ledger(ReplicaId),
    Worker(WorkerId),
    Archive(ReplicaId),
}

implement_text_serde!(
    NodeId,
    BinaryNodeId,
    |node: &NodeId| match *node {
        NodeId::Agent(agent) => BinaryNodeId::Agent(agent),
        NodeId::Ledger(replica) => BinaryNodeId::Ledger(replica),
        NodeId::Worker(worker) => BinaryNodeId::Worker(worker),
        NodeId::Archive(archive) => BinaryNodeId::Archive(archive),
    },
    |node| match node {
        BinaryNodeId::Agent(agent) => NodeId::Agent(agent),
        BinaryNodeId::Ledger(replica) => NodeId::Ledger(replica),
        BinaryNodeId::Worker(worker) => NodeId::Worker(worker),
        BinaryNodeId::Archive(archive) => NodeId::Archive(archive),
    }
);

impl fmt::Display for NodeId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Agent(id) => write!(formatter, "bank:{id}"),
            Self::Ledger(id) => write!(formatter, "ledger:{}:{}", id.shard, id.replica),
            Self::Archive(id) => write!(formatter, "archive:{}:{}", id.shard, id.replica),
            Self::Worker(id) => match id.get_spare_shard() {
                Some(shard) => write!(formatter, "spare:{shard}:{}", id.member),
                None => write!(formatter, "worker:{}:{}", id.group, id.member),
            },
        }
    }
}

impl FromStr for NodeId {
    type Err = ParseIdError;

    fn from_str(text: &str) -> Result<Self, ParseIdError> {
        let parse_pair = |pair: &str, index_limit: usize| {
            let (number, index) = pair.split_once(':')?;
            let index = index
                .parse::<u8>()
                .ok()
                .filter(|&index| usize::from(index) < index_limit)?;
            Some((number.parse::<u16>().ok()?, index))
        };
        let parse_replica = |pair| {
            let (shard, replica) = parse_pair(pair, REPLICA_COUNT)?;
            let shard = ShardId(shard);
            Some(ReplicaId { shard, replica })
        };
        match text.split_once(':') {
            Some(("bank", agent)) => AgentId::parse(agent).map(Self::Agent),
            Some(("ledger", pair)) => parse_replica(pair).map(Self::Ledger),
            Some(("archive", pair)) => parse_replica(pair).map(Self::Archive),
            Some(("spare", pair)) => parse_pair(pair, GROUP_SIZE)
                .and_then(|(shard, index)| WorkerId::new_spare(ShardId(shard), index))
                .map(Self::Worker),
            Some(("worker", pair)) => parse_pair(pair, GROUP_SIZE)
                .filter(|&(group, _)| group < FIRST_SPARE_GROUP)
                .map(|(group, member)| {
                    Self::Worker(WorkerId {
                        group: GroupId(group),
                        member,
                    })
                }),
            _ => None,
        }
        .ok_or_else(|| {
            ParseIdError::new(
                text,
                "process name (worker:0:3, spare:0:0, ledger:0:1, archive:0:0, bank:bank-07 or bank:bank-07:1)",
            )
        })
    }
}

/// Returns the SHA-256 digest of `bytes`.
pub fn compute_sha256(bytes: &[u8]) -> Digest {
    compute_joined_sha256([bytes])
}

/// Returns the SHA-256 digest of the concatenation of `parts`.
pub fn compute_joined_sha256<const N: usize>(parts: [&[u8]; N]) -> Digest {
    Digest(
        parts
            .iter()
            .fold(Sha256::new(), Sha256::chain_update)
            .finalize()
            .into(),
    )
}

/// The highest number of a shard that is added to a running cluster.
pub const MAX_ADDED_SHARD: ShardId = ShardId(u8::MAX as u16);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn node_names_round_trip_as_text_and_binary() {
        for name in [
            "worker:12:3",
            "spare:2:1",
            "ledger:0:4",
            "archive:3:1",
            "bank:bank-07",
            "bank:bank-123",
            "bank:bank-07:1",
        ] {
            let node: NodeId = name.parse().unwrap();
            assert_eq!(node.to_string(), name);
            assert_eq!(
                crate::wire::decode::<NodeId>(&crate::wire::encode(&node)).unwrap(),
                node
            );
        }
    }

    #[test]
    fn malformed_node_names_are_rejected() {
        for name in [
            "worker:0:5",
            "worker:64512:0",
            "spare:0:5",
            "spare:1024:0",
            "ledger:0",
            "bank:bank-7",
            "bank:bank-07:0",
            "bank:bank-07:01",
            "bank:bank-07:8",
            "bank:bank-07:",
            "bank:bank-+07",
            "bank-07",
            "",
        ] {
            assert!(name.parse::<NodeId>().is_err(), "{name}");
        }
    }
}
