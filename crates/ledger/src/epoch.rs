//! The steps of a declared recovery on the disk of one stopped replica. `docs/operators/recovery.md` has the procedure.
//!
//! Invariant: a disk is used only in the cluster, shard and epoch that it names, and a consent exists
//! only after its replica has durably left its epoch.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    io,
};

use bulwark_consensus::{
    Config, Disk, EpochStart, Identity, Position, StoredIdentity, StoredLog, read_stored_log,
};
use bulwark_types::{
    REPLICA_COUNT,
    ids::{Digest, GroupId, PublicKey, ShardId},
    record::{
        ClusterRecord, Consent, ConsentDetails, LogPosition, Recovery, RecoveryError, ShardCopy,
    },
    time::Timestamp,
    topology::Topology,
};

use crate::{FormatError, command::Command, state::LedgerState};

/// Bounds the size of a declaration. A rollback takes the restart of a majority, so its gap is among the longest.
const MAX_TERM_GAP_COUNT: usize = 64;

/// Why a disk cannot be used for a step.
#[derive(Debug, thiserror::Error)]
pub enum EpochError {
    /// The disk names another cluster, or names none and lacks this cluster's group keys.
    #[error("it holds the data of another cluster: {0}")]
    OtherCluster(String),
    /// The disk's shard, and the replica's.
    #[error("it holds the data of shard {0}, and the replica belongs to shard {1}")]
    OtherShard(ShardId, ShardId),
    /// The ends of the replica's log and of the copy.
    #[error(
        "this replica's log ends at {0}, after the copy, which ends at {1}; back up this replica and recover from that, \
         or move its data directory away to give up the later entries"
    )]
    LongerLog(LogPosition, LogPosition),
    /// The copy predates the import of this removed shard.
    #[error(
        "the copy lacks the import of the removed shard {0}, so all jobs of that shard would be lost, whatever their time; \
         use a later backup, or give them up with --abandon-shard {0}"
    )]
    MissingImport(ShardId),
    /// The copy lacks one of [`ClusterRecord::unlocated_recovery_ids`].
    #[error(
        "it predates a restore or a forced recovery of a release before 1ae7cd0, which may have lost some of its jobs, \
         and their keys may have new jobs; use a later copy"
    )]
    UnlocatedRecovery,
    /// The record has a later epoch than the disk.
    #[error("epoch {0} has already been declared; restore its copy, or start the replica")]
    AlreadyDeclared(u32),
    /// The replica has been replaced, or its files are outdated.
    #[error("the installed topology does not list this replica's TLS key")]
    UnlistedKey,
    /// The record does not permit the step.
    #[error(transparent)]
    Recovery(#[from] RecoveryError),
    /// The disk has data of an unknown format.
    #[error(transparent)]
    Format(#[from] FormatError),
    /// The disk failed, or its files are damaged.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Returns `None` in place of the error for damaged files.
pub(crate) fn ignore_damage<T>(result: Result<T, EpochError>) -> Result<Option<T>, EpochError> {
    match result {
        Err(EpochError::Io(error)) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    }
}

pub(crate) fn build_position(epoch: u32, Position { term, index }: Position) -> LogPosition {
    LogPosition { epoch, term, index }
}

async fn read_log(disk: &dyn Disk) -> Result<StoredLog, EpochError> {
    Ok(read_stored_log(disk, REPLICA_COUNT as u8).await?)
}

pub(crate) fn decode_snapshot(log: &StoredLog) -> Result<LedgerState, FormatError> {
    (log.snapshot.as_deref()).map_or_else(|| Ok(LedgerState::default()), LedgerState::decode)
}

fn decode_commands(log: &StoredLog) -> Result<Vec<Command>, FormatError> {
    (log.commands.iter().map(|bytes| Command::decode(bytes))).collect()
}

/// Returns the [`ShardCopy::term_gaps`] of `log`, whose snapshot is `state`. A reported rollback's starts at `complete_before`.
fn select_term_gaps(
    state: &LedgerState,
    log: &StoredLog,
    complete_before: Timestamp,
) -> Vec<(Timestamp, Timestamp)> {
    let later_gaps =
        (log.term_gaps_ms.iter()).map(|&(start, end)| (Timestamp(start), Timestamp(end)));
    let mut gaps =
        Vec::from_iter((state.term_gaps.iter().map(|gap| (gap.start, gap.end))).chain(later_gaps));
    gaps.sort_by_key(|&(start, end)| Reverse((start == complete_before, end.get_ms_since(start))));
    gaps.truncate(MAX_TERM_GAP_COUNT);
    gaps
}

/// Returns the ledger time before which `log`, whose snapshot is `state`, has every decision of its shard.
pub(crate) fn compute_complete_before(
    state: &LedgerState,
    log: &StoredLog,
) -> Result<Timestamp, FormatError> {
    let rollback_time = state.find_rollback_time(&decode_commands(log)?);
    let end =
        (state.find_withdrawal_time(log.commit_index)).unwrap_or(Timestamp(log.committed_time_ms));
    Ok(rollback_time.map_or(end, |time| time.min(end)))
}

fn list_group_keys(log: &StoredLog) -> Result<BTreeMap<GroupId, PublicKey>, FormatError> {
    let mut keys = BTreeMap::from_iter(decode_snapshot(log)?.list_group_keys());
    for bytes in &log.commands {
        if let Command::RegisterKey { group, key } = Command::decode(bytes)? {
            keys.entry(group).or_insert(key.public_key);
        }
    }
    Ok(keys)
}

/// Returns the newest [`crate::state::Parameters::version`] in `log`.
fn find_rules_version(log: &StoredLog) -> Result<u8, FormatError> {
    let mut version = decode_snapshot(log)?.get_parameters().version;
    for bytes in &log.commands {
        if let Command::SetParameters(parameters) = Command::decode(bytes)? {
            version = version.max(parameters.version);
        }
    }
    Ok(version)
}

/// Before version 5 the state lists no uncertified decisions, so a new epoch drops the uncertified entries.
fn find_last_kept_index(log: &StoredLog) -> Result<u64, FormatError> {
    Ok(if find_rules_version(log)? < 5 {
        log.commit_index
    } else {
        u64::MAX
    })
}

/// One shard, as the files of one of its replicas describe it.
#[derive(Clone, Copy)]
pub struct ShardEpochs<'a> {
    /// The replica's shard.
    pub shard: ShardId,
    /// The replica's newest record.
    pub record: &'a ClusterRecord,
    /// The topology that the replica's operator has installed.
    pub topology: &'a Topology,
}

impl ShardEpochs<'_> {
    /// Returns the shard's last declared epoch.
    pub fn get_epoch(self) -> u32 {
        self.record.get_epoch(self.shard)
    }

    pub(crate) fn build_identity(self, epoch: u32) -> Identity {
        Identity {
            cluster_id: self.record.cluster_id.0,
            shard: self.shard.0,
            epoch,
            recovery_id: self.record.get_recovery_id(self.shard, epoch),
        }
    }

    fn find_epoch_start(self, epoch: u32) -> Option<EpochStart> {
        let recovery = self.record.find_recovery(self.shard, epoch)?;
        Some(EpochStart {
            copy_term: recovery.get_copy().position.term,
            founder_mask: (0..REPLICA_COUNT as u8)
                .filter(|index| recovery.list_founders().contains(index))
                .fold(0, |mask, index| mask | 1 << index),
        })
    }

    /// Returns `config` for a replica that runs in `epoch`.
    pub fn configure_epoch(self, config: Config, epoch: u32) -> Config {
        Config {
            identity: self.build_identity(epoch),
            epoch_start: self.find_epoch_start(epoch),
            ..config
        }
    }

    /// Returns whether a replica in `epoch` must give it up: a later one is declared, with valid consents.
    pub fn has_ended(self, epoch: u32) -> bool {
        let verify = || self.record.verify_recovery(self.shard, self.topology);
        let log_error = |error: &RecoveryError| tracing::error!(%error, epoch, "cannot verify a declared recovery; keeping the files and serving nothing until three replicas have its epoch");
        epoch < self.get_epoch() && verify().inspect_err(log_error).is_ok()
    }

    /// Returns the identity of `disk`, or `None` if it is new. Fails for another cluster's or shard's.
    pub async fn read_identity(
        self,
        disk: &dyn Disk,
    ) -> Result<Option<StoredIdentity>, EpochError> {
        let Some(stored) = StoredIdentity::read_from(disk).await? else {
            let log = read_log(disk).await?;
            if log.last_position.is_none() {
                return Ok(None);
            }
            // Every release with version 6 writes the identity before the log.
            if find_rules_version(&log)? >= 6 {
                let cause = "the log has lost its identity file";
                return Err(io::Error::new(io::ErrorKind::InvalidData, cause).into());
            }
            self.check_group_keys(&list_group_keys(&log)?)?;
            return Ok(Some(self.build_identity(0).into()));
        };
        let (identity, cluster_id) = (stored.identity, self.record.cluster_id);
        if identity.cluster_id != cluster_id.0 {
            let reason = format!("it names {identity}, expected cluster {cluster_id}");
            return Err(EpochError::OtherCluster(reason));
        } else if identity.shard != self.shard.0 {
            return Err(EpochError::OtherShard(ShardId(identity.shard), self.shard));
        }
        Ok(Some(stored))
    }

    /// Data of a release up to 1ae7cd0 names no cluster. Its group `keys` must be those that adoption recorded.
    fn check_group_keys(self, keys: &BTreeMap<GroupId, PublicKey>) -> Result<(), EpochError> {
        let recorded_keys = &self.record.group_keys;
        let find_shard = |group| self.topology.groups.get(group).map(|entry| entry.shard);
        let is_contradicted = (keys.iter())
            .any(|(group, key)| recorded_keys.get(group).is_some_and(|other| other != key));
        let is_confirmed = keys.keys().any(|group| recorded_keys.contains_key(group))
            || (recorded_keys.keys()).all(|group| find_shard(group) != Some(self.shard));
        if !self.record.is_adopted || is_contradicted || !is_confirmed {
            let reason =
                "it names no cluster ID, and lacks the group keys that this cluster has adopted";
            return Err(EpochError::OtherCluster(reason.into()));
        }
        match keys
            .keys()
            .filter_map(find_shard)
            .find(|&shard| shard != self.shard)
        {
            Some(shard) => Err(EpochError::OtherShard(shard, self.shard)),
            None => Ok(()),
        }
    }

    /// Describes `disk`, whose files with the terminal jobs have `digest`.
    pub async fn describe_copy(
        self,
        disk: &dyn Disk,
        digest: Digest,
    ) -> Result<ShardCopy, EpochError> {
        let stored = self.read_identity(disk).await?;
        let identity = stored.map_or(self.build_identity(0), |stored| stored.identity);
        let log = read_log(disk).await?;
        let state = decode_snapshot(&log)?;
        if let Some(ids) = self.record.unlocated_recovery_ids.get(&self.shard)
            && identity.epoch == 0
        {
            let facts = state.clone().replay_logged_facts(decode_commands(&log)?);
            if !ids.is_subset(&facts.unlocated_recovery_ids) {
                return Err(EpochError::UnlocatedRecovery);
            }
        }
        let complete_before = compute_complete_before(&state, &log)?;
        Ok(ShardCopy {
            cluster_id: self.record.cluster_id,
            shard: self.shard,
            recovery_id: identity.recovery_id,
            position: build_position(identity.epoch, log.last_position.unwrap_or_default()),
            complete_before,
            digest,
            term_gaps: select_term_gaps(&state, &log, complete_before),
        })
    }

    /// Fails if the copy on `disk` lacks the import of a removed shard that is not among `abandoned_shards`.
    pub async fn check_imports(
        self,
        disk: &dyn Disk,
        abandoned_shards: &BTreeSet<ShardId>,
    ) -> Result<(), EpochError> {
        let log = read_log(disk).await?;
        let imported = decode_snapshot(&log)?.replay_imports(decode_commands(&log)?, self.record);
        (self.record.list_held_shards(self.shard))
            .find(|origin| !imported.contains(origin) && !abandoned_shards.contains(origin))
            .map_or(Ok(()), |origin| Err(EpochError::MissingImport(origin)))
    }

    /// Fails if the log on `disk` has entries after `copy`. Withdraws each statement of `details` that the log does not support.
    /// A rolled-back log is undamaged too.
    async fn compare_own_log(
        self,
        disk: &dyn Disk,
        copy: &ShardCopy,
        details: &mut ConsentDetails,
    ) -> Result<(), EpochError> {
        let log = ignore_damage(read_log(disk).await)?.filter(|log| log.is_intact);
        let (epoch, Some(last)) = (self.get_epoch(), log.and_then(|log| log.last_position)) else {
            details.has_intact_log = false;
            return Ok(());
        };
        let first_term = (self.find_epoch_start(epoch))
            .map(|start| start.compute_first_term(REPLICA_COUNT as u8));
        // A log that has only been restored is as long and as complete as the copy of its epoch.
        let own_end = match self.record.find_recovery(self.shard, epoch) {
            Some(recovery) if first_term == Some(last.term) => {
                let source = recovery.get_copy();
                details.has_intact_log &=
                    recovery.keeps_live_jobs() && source.digest == copy.digest;
                details.is_not_rolled_back &= !recovery.needs_witnesses();
                source.position
            }
            _ => build_position(epoch, last),
        };
        match own_end > copy.position {
            true => Err(EpochError::LongerLog(own_end, copy.position)),
            false => Ok(()),
        }
    }

    /// Makes `replica` leave the present epoch, and returns its consent to start the next from `copy`.
    /// The copy must reach the replica's own log, so three undamaged founders lose no committed entry.
    /// `details` are the operator's statements. A damaged log overrides `has_intact_log`.
    pub async fn leave_epoch(
        self,
        disk: &dyn Disk,
        replica: u8,
        copy: &ShardCopy,
        mut details: ConsentDetails,
        tls_keys: &[impl AsRef<[u8]>],
    ) -> Result<Consent, EpochError> {
        let epoch = self.get_epoch();
        let stored = ignore_damage(self.read_identity(disk).await)?.flatten();
        let own_epoch = stored.map_or(epoch, |stored| stored.identity.epoch);
        if own_epoch < epoch {
            return Err(EpochError::AlreadyDeclared(epoch));
        } else if own_epoch > epoch {
            return Err(RecoveryError::UnknownEpoch(own_epoch).into());
        }
        self.record.check_copy(self.shard, copy)?;
        details.has_intact_log &= stored.is_some();
        self.compare_own_log(disk, copy, &mut details).await?;
        // A replica has two keys during a rotation.
        let consent = (tls_keys.iter())
            .filter_map(|key| {
                Consent::sign(
                    replica,
                    epoch + 1,
                    copy.clone(),
                    details.clone(),
                    key.as_ref(),
                )
                .ok()
            })
            .find(|consent| consent.verify_signature(self.topology).is_ok())
            .ok_or(EpochError::UnlistedKey)?;
        let (identity, has_left) = (self.build_identity(epoch), true);
        StoredIdentity { identity, has_left }.write_to(disk).await?;
        Ok(consent)
    }

    /// Turns `disk`, which holds the declared copy, into a disk of the present epoch.
    pub async fn start_epoch(self, disk: &dyn Disk) -> Result<(), EpochError> {
        self.record.verify_recovery(self.shard, self.topology)?;
        let identity = self.build_identity(self.get_epoch());
        let recovery = self.record.find_recovery(self.shard, identity.epoch);
        let command = Command::StartEpoch {
            recovery_id: identity.recovery_id,
            keeps_live_jobs: recovery.is_some_and(Recovery::keeps_live_jobs),
            needs_witnesses: recovery.is_some_and(Recovery::needs_witnesses),
        };
        let last_kept_index = find_last_kept_index(&read_log(disk).await?)?;
        bulwark_consensus::start_epoch(
            disk,
            REPLICA_COUNT as u8,
            identity,
            command.encode(),
            last_kept_index,
        )
        .await?;
        Ok(())
    }
}
