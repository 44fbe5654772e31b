//! Declared recoveries. Each ends an epoch of a shard, and starts the next from one named copy.
//!
//! Invariant: a majority of the shard's replicas has left the former epoch and consented to that copy,
//! and the copy is a state that the former epoch descends from or has reached. So two epochs never
//! commit at one time, and no recovery brings back a job that an earlier one announced as lost.

use std::collections::BTreeSet;

use aws_lc_rs::signature::{Ed25519KeyPair, KeyPair};
use serde::{Deserialize, Serialize};

use super::ClusterRecord;
use crate::{
    REPLICA_COUNT,
    ids::{ClusterId, Digest, NodeId, PublicKey, ReplicaId, ShardId, compute_sha256},
    keys::is_valid_signature,
    time::Timestamp,
    topology::Topology,
};

/// The number of consents in a [`Recovery`].
pub const FOUNDER_COUNT: usize = REPLICA_COUNT / 2 + 1;
/// TLS 1.3 signs only messages that start with 64 spaces, and a certificate request starts with `0x30`.
const CONSENT_LABEL: &[u8] = b"bulwark v1 recovery consent";
/// Precedes an Ed25519 key in its `SubjectPublicKeyInfo`, whose digest the topology lists.
const KEY_INFO_PREFIX: &[u8] = b"\x30\x2a\x30\x05\x06\x03\x2b\x65\x70\x03\x21\x00";

/// Identifies an entry of a shard's log. A later entry compares higher.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LogPosition {
    /// The number of the shard's recoveries before the entry.
    pub epoch: u32,
    /// The term of the leader that appended the entry.
    pub term: u64,
    /// The log index.
    pub index: u64,
}

impl std::fmt::Display for LogPosition {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { epoch, term, index } = self;
        write!(formatter, "epoch {epoch}, term {term}, index {index}")
    }
}

/// Names a backup.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ShardCopy {
    /// The cluster of the copied replica.
    pub cluster_id: ClusterId,
    /// Its shard.
    pub shard: ShardId,
    /// The [`ClusterRecord::get_recovery_id`] of its epoch.
    pub recovery_id: u64,
    /// The last entry of its log.
    pub position: LogPosition,
    /// The ledger time before which the copy has every decision.
    pub complete_before: Timestamp,
    /// The hash of the copy's files.
    pub digest: Digest,
    /// The longest intervals between two leaders' entries. An entry with a time inside one was lost in a rollback.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub term_gaps: Vec<(Timestamp, Timestamp)>,
}

/// What a [`Consent`] says about the loss, besides its copy.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConsentDetails {
    /// Whether the replica's log was undamaged, so that the copy has each committed entry that it acknowledged.
    pub has_intact_log: bool,
    /// Whether the operator states that the disk has not returned to earlier contents, which an undamaged log does not show.
    #[serde(default)]
    pub is_not_rolled_back: bool,
    /// The removed shards whose import the copy lacks, and whose jobs the operator gives up.
    pub abandoned_shards: BTreeSet<ShardId>,
}

impl ConsentDetails {
    fn is_default(&self) -> bool {
        *self == Self::default()
    }
}

/// An operator's statement that its replica has left the epoch before `epoch`, signed with the replica's TLS key.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    /// The replica's index.
    pub replica: u8,
    /// The epoch that may start.
    pub epoch: u32,
    /// The only copy from which it may start.
    pub copy: ShardCopy,
    /// Absent up to release 28eb9ef9.
    #[serde(default, skip_serializing_if = "ConsentDetails::is_default")]
    pub details: ConsentDetails,
    /// The replica's TLS key.
    pub key: PublicKey,
    /// In hexadecimal.
    pub signature: String,
}

/// The start of one epoch.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Recovery {
    /// The revision that declared it.
    pub revision: u64,
    /// Those of the *founders*, which start the epoch without the other replicas.
    pub consents: [Consent; FOUNDER_COUNT],
}

/// Why a recovery cannot be declared or entered.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum RecoveryError {
    /// The consents are from fewer than [`FOUNDER_COUNT`] replicas.
    #[error("{0} of the shard's replicas have consented, expected {FOUNDER_COUNT}")]
    TooFewConsents(usize),
    /// The consents of these two replicas name different copies.
    #[error(
        "replicas {0} and {1} have consented to different copies; all must name the same backup"
    )]
    DifferentCopies(u8, u8),
    /// A consent is not for the epoch that starts.
    #[error("the consent of replica {replica} is for epoch {actual}, expected epoch {expected}")]
    OtherEpoch {
        /// The consent's replica.
        replica: u8,
        /// The consent's epoch.
        actual: u32,
        /// The epoch that starts.
        expected: u32,
    },
    /// A consent was changed, or the topology does not list its key.
    #[error("the consent of {0} is not signed with the TLS key that the topology lists for it")]
    InvalidSignature(NodeId),
    /// The copy is not of the shard that recovers.
    #[error("the copy belongs to another cluster or shard: cluster {0}, shard {1}")]
    ForeignCopy(ClusterId, ShardId),
    /// The copy has entries that an earlier recovery has announced as lost.
    #[error(
        "the copy, which ends at {0}, is from an abandoned timeline: a recovery has announced some of its jobs as lost, \
         and their keys may have new jobs; use a copy from the present epoch, or the one from which that started"
    )]
    AbandonedTimeline(LogPosition),
    /// The record is older than the copy.
    #[error("the copy is from epoch {0}, which this record lacks; install the newest revision")]
    UnknownEpoch(u32),
}

fn build_message(replica: u8, epoch: u32, copy: &ShardCopy, details: &ConsentDetails) -> Vec<u8> {
    let statement = match details.is_default() {
        true => serde_json::to_vec(&(replica, epoch, copy)),
        false => serde_json::to_vec(&(replica, epoch, copy, details)),
    };
    [CONSENT_LABEL, &statement.expect("a copy has a JSON form")].concat()
}

impl ShardCopy {
    /// Returns whether this copy continues the log of `other` within one epoch.
    fn descends_from(&self, other: &Self) -> bool {
        let (position, end, time) = (other.position, self.position, other.complete_before);
        position.epoch == end.epoch
            && position.term <= end.term
            && position.index <= end.index
            && !(self.term_gaps.iter()).any(|&(start, end)| start < time && time < end)
    }
}

impl Consent {
    /// Signs with `tls_key`, an Ed25519 key in PKCS #8. The replica must have left its epoch durably before.
    pub fn sign(
        replica: u8,
        epoch: u32,
        copy: ShardCopy,
        details: ConsentDetails,
        tls_key: &[u8],
    ) -> Result<Self, aws_lc_rs::error::KeyRejected> {
        let pair = Ed25519KeyPair::from_pkcs8(tls_key)?;
        let key = pair.public_key().as_ref().try_into();
        let signature = pair.sign(&build_message(replica, epoch, &copy, &details));
        Ok(Self {
            replica,
            epoch,
            copy,
            details,
            key: PublicKey(key.expect("an Ed25519 key has 32 bytes")),
            signature: hex::encode(signature),
        })
    }

    /// Returns the `tls_key_digest` that a topology has for `key`.
    pub fn compute_key_digest(&self) -> Digest {
        compute_sha256(&[KEY_INFO_PREFIX, &self.key.0].concat())
    }

    /// Checks the signature, and that `topology` lists its key for the replica.
    pub fn verify_signature(&self, topology: &Topology) -> Result<(), RecoveryError> {
        let (shard, replica) = (self.copy.shard, self.replica);
        let node = NodeId::Ledger(ReplicaId { shard, replica });
        let signature = hex::decode(&self.signature).unwrap_or_default();
        let message = build_message(replica, self.epoch, &self.copy, &self.details);
        ((topology.list_tls_key_digests(node)).any(|digest| digest == self.compute_key_digest())
            && is_valid_signature(&self.key, &message, &signature))
        .then_some(())
        .ok_or(RecoveryError::InvalidSignature(node))
    }
}

/// Checks that each of `consents` is valid, is for `epoch` and names the same copy, and that they are enough.
fn check_consents(
    consents: &[Consent],
    epoch: u32,
    topology: &Topology,
) -> Result<(), RecoveryError> {
    for consent in consents {
        consent.verify_signature(topology)?;
        let (replica, first) = (consent.replica, &consents[0]);
        if consent.epoch != epoch {
            let (actual, expected) = (consent.epoch, epoch);
            return Err(RecoveryError::OtherEpoch {
                replica,
                actual,
                expected,
            });
        } else if consent.copy != first.copy {
            return Err(RecoveryError::DifferentCopies(first.replica, replica));
        }
    }
    match BTreeSet::from_iter(consents.iter().map(|consent| consent.replica)).len() {
        FOUNDER_COUNT.. => Ok(()),
        replica_count => Err(RecoveryError::TooFewConsents(replica_count)),
    }
}

impl Recovery {
    /// Returns the copy from which the epoch starts.
    pub fn get_copy(&self) -> &ShardCopy {
        &self.consents[0].copy
    }

    /// Returns whether the copy has every committed entry, unless a disk was rolled back. Each quorum had a founder.
    pub fn keeps_live_jobs(&self) -> bool {
        (self.consents.iter()).all(|consent| consent.details.has_intact_log)
    }

    /// Returns whether a bank keeps its live jobs only if its agents show that no disk was rolled back.
    pub fn needs_witnesses(&self) -> bool {
        self.keeps_live_jobs()
            && !(self.consents.iter()).all(|consent| consent.details.is_not_rolled_back)
    }

    /// Returns whether all founders have given up the jobs of the removed shard `origin`.
    pub fn abandons_shard(&self, origin: ShardId) -> bool {
        (self.consents.iter()).all(|consent| consent.details.abandoned_shards.contains(&origin))
    }

    /// Returns the indexes of the founders.
    pub fn list_founders(&self) -> [u8; FOUNDER_COUNT] {
        self.consents.each_ref().map(|consent| consent.replica)
    }
}

impl ClusterRecord {
    /// Returns the number of the declared recoveries of `shard`.
    pub fn get_epoch(&self, shard: ShardId) -> u32 {
        self.recoveries.get(&shard).map_or(0, Vec::len) as u32
    }

    /// Returns the recovery that started `epoch` of `shard`. Epoch 0 has none.
    pub fn find_recovery(&self, shard: ShardId, epoch: u32) -> Option<&Recovery> {
        (self.recoveries.get(&shard)?).get(epoch.checked_sub(1)? as usize)
    }

    /// Returns a hash of `epoch` of `shard` and of its copy, or 0 if that epoch has no recovery.
    pub fn get_recovery_id(&self, shard: ShardId, epoch: u32) -> u64 {
        self.find_recovery(shard, epoch).map_or(0, |recovery| {
            // The epoch's first entry depends on the copy and on these.
            let details = ConsentDetails {
                has_intact_log: recovery.keeps_live_jobs(),
                is_not_rolled_back: recovery.keeps_live_jobs() && !recovery.needs_witnesses(),
                ..ConsentDetails::default()
            };
            let digest = compute_sha256(&build_message(
                u8::MAX,
                epoch,
                recovery.get_copy(),
                &details,
            ));
            // Tools that read JSON numbers as floating-point keep 53 bits.
            u64::from_be_bytes(std::array::from_fn(|index| digest.0[index])) >> 11
        })
    }

    /// Fails unless the next epoch of `shard` may start from `copy`.
    pub fn check_copy(&self, shard: ShardId, copy: &ShardCopy) -> Result<(), RecoveryError> {
        if (copy.cluster_id, copy.shard) != (self.cluster_id, shard) {
            return Err(RecoveryError::ForeignCopy(copy.cluster_id, copy.shard));
        }
        let (position, epoch) = (copy.position, self.get_epoch(shard));
        if position.epoch > epoch {
            return Err(RecoveryError::UnknownEpoch(position.epoch));
        }
        // Each former epoch of the present timeline ends where the copy of the next one does.
        let find_source = |epoch| Some(self.find_recovery(shard, epoch)?.get_copy());
        let mut ends = std::iter::successors(find_source(epoch), |end| {
            find_source(end.position.epoch)
                .filter(|source| source.position.epoch < end.position.epoch)
        });
        let mut adopted_recoveries = self.adopted_recoveries.get(&shard).into_iter().flatten();
        let is_on_timeline = copy.recovery_id == self.get_recovery_id(shard, position.epoch)
            && !adopted_recoveries.any(|recovery| recovery.has_abandoned(position))
            && (position.epoch == epoch
                || ends.any(|end| {
                    end.digest == copy.digest && end.position == position || end.descends_from(copy)
                }));
        (is_on_timeline.then_some(())).ok_or(RecoveryError::AbandonedTimeline(position))
    }

    /// Appends the recovery of `shard` that `consents` permit. The first three replicas are its founders.
    pub fn declare_recovery(
        &mut self,
        shard: ShardId,
        consents: &[Consent],
        topology: &Topology,
    ) -> Result<(), RecoveryError> {
        check_consents(consents, self.get_epoch(shard) + 1, topology)?;
        self.check_copy(shard, &consents[0].copy)?;
        let mut replicas = BTreeSet::new();
        let founders = Vec::from_iter(
            consents
                .iter()
                .filter(|consent| replicas.insert(consent.replica)),
        );
        self.recoveries.entry(shard).or_default().push(Recovery {
            revision: self.revision,
            consents: std::array::from_fn(|index| founders[index].clone()),
        });
        Ok(())
    }

    /// Checks the consents to the present epoch of `shard` under a replica's installed `topology`. The
    /// authority's signature alone starts no epoch.
    pub fn verify_recovery(
        &self,
        shard: ShardId,
        topology: &Topology,
    ) -> Result<(), RecoveryError> {
        let epoch = self.get_epoch(shard);
        let recovery =
            (self.find_recovery(shard, epoch)).ok_or(RecoveryError::TooFewConsents(0))?;
        self.check_copy(shard, recovery.get_copy())?;
        check_consents(&recovery.consents, epoch, topology)
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::testing::{build_first_record, derive_tls_key, generate_topology, pin_replica_keys};

    const SHARD: ShardId = ShardId(0);

    fn build_cluster() -> (ClusterRecord, Topology) {
        let (mut topology, _) = generate_topology(5, 1, &mut ChaCha8Rng::seed_from_u64(1));
        pin_replica_keys(&mut topology);
        ((*build_first_record(&topology)).clone(), topology)
    }

    fn build_copy(record: &ClusterRecord, (epoch, term, index): (u32, u64, u64)) -> ShardCopy {
        ShardCopy {
            cluster_id: record.cluster_id,
            shard: SHARD,
            recovery_id: record.get_recovery_id(SHARD, epoch),
            position: LogPosition { epoch, term, index },
            complete_before: Timestamp(0),
            digest: Digest([index as u8; 32]),
            term_gaps: Vec::new(),
        }
    }

    fn sign_consents(epoch: u32, copy: &ShardCopy) -> [Consent; 3] {
        [4, 0, 2].map(|replica| {
            let key = derive_tls_key(ReplicaId {
                shard: SHARD,
                replica,
            });
            Consent::sign(replica, epoch, copy.clone(), Default::default(), &key).unwrap()
        })
    }

    #[test]
    fn a_declaration_needs_three_replicas_that_signed_one_copy_for_the_next_epoch() {
        let (mut record, topology) = build_cluster();
        let [copy, other_copy] = [9, 8].map(|index| build_copy(&record, (0, 5, index)));
        let foreign_copy = ShardCopy {
            cluster_id: ClusterId([9; 16]),
            ..copy.clone()
        };
        let [first, second, third] = sign_consents(1, &copy);
        for (last, expected) in [
            (first.clone(), "2 of the shard's replicas"),
            (sign_consents(1, &other_copy)[2].clone(), "different copies"),
            (sign_consents(2, &copy)[2].clone(), "is for epoch 2"),
            (
                Consent {
                    replica: 1,
                    ..third.clone()
                },
                "is not signed",
            ),
            (
                Consent {
                    copy: copy.clone(),
                    ..sign_consents(1, &other_copy)[2].clone()
                },
                "is not signed",
            ),
            (
                Consent {
                    details: ConsentDetails {
                        has_intact_log: true,
                        ..Default::default()
                    },
                    ..third.clone()
                },
                "is not signed",
            ),
        ] {
            let consents = [first.clone(), second.clone(), last];
            let error = record
                .declare_recovery(SHARD, &consents, &topology)
                .unwrap_err();
            assert!(error.to_string().contains(expected), "{error}");
            // A replica refuses what an authority declares without that check.
            let mut forged = record.clone();
            forged.recoveries.insert(
                SHARD,
                vec![Recovery {
                    revision: 1,
                    consents,
                }],
            );
            assert_eq!(forged.verify_recovery(SHARD, &topology), Err(error));
        }
        let result = record.declare_recovery(SHARD, &sign_consents(1, &foreign_copy), &topology);
        assert!(matches!(result, Err(RecoveryError::ForeignCopy(..))));
        let consents = [first.clone(), first, second, third];
        record
            .declare_recovery(SHARD, &consents, &topology)
            .unwrap();
        record.verify_recovery(SHARD, &topology).unwrap();
        assert_eq!(
            record.find_recovery(SHARD, 1).unwrap().list_founders(),
            [4, 0, 2]
        );
        assert!(
            record
                .declare_recovery(SHARD, &consents, &topology)
                .is_err()
        );
    }

    #[test]
    fn a_copy_from_an_abandoned_timeline_is_refused() {
        let (mut record, topology) = build_cluster();
        let mut recovery_ids = BTreeSet::from([0]);
        for (position, is_expected) in [
            ((0, 5, 100), true),
            ((0, 5, 101), false),
            ((0, 6, 90), false),
            ((2, 5, 100), false),
            ((1, 20, 200), true),
            ((1, 20, 201), false),
            ((0, 5, 100), true),
            ((1, 20, 150), false),
            ((2, 30, 300), false),
            ((0, 5, 50), true),
            ((0, 5, 100), false),
        ] {
            let epoch = record.get_epoch(SHARD) + 1;
            let consents = sign_consents(epoch, &build_copy(&record, position));
            let result = record.declare_recovery(SHARD, &consents, &topology);
            assert_eq!(result.is_ok(), is_expected, "{position:?}: {result:?}");
            assert_eq!(
                recovery_ids.insert(record.get_recovery_id(SHARD, epoch)),
                is_expected
            );
        }
    }

    #[test]
    fn a_copy_with_entries_that_a_rollback_has_lost_is_refused() {
        let (mut record, topology) = build_cluster();
        let rolled_back_copy = ShardCopy {
            term_gaps: vec![(Timestamp(1000), Timestamp(9000))],
            ..build_copy(&record, (0, 9, 100))
        };
        let consents = sign_consents(1, &rolled_back_copy);
        record
            .declare_recovery(SHARD, &consents, &topology)
            .unwrap();
        for (time, is_expected) in [(1000, true), (1001, false), (8999, false), (9000, true)] {
            let copy = ShardCopy {
                complete_before: Timestamp(time),
                ..build_copy(&record, (0, 5, 50))
            };
            assert_eq!(
                record.check_copy(SHARD, &copy).is_ok(),
                is_expected,
                "{time}"
            );
        }
    }
}
