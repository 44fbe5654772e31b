//! A replica's files: log segments, one snapshot and the markers of recovery.

mod file_disk;
mod frame;
mod incarnation_file;
mod inspection;
mod load;
mod log;
mod segment;
mod snapshot;
mod writer;

pub use file_disk::{
    FileDisk, STORAGE_DIRECTORY, force_recovery, has_storage, initialize, is_intact,
    is_unreadable_data, lock_intact_storage, lock_storage, read_snapshot, record_data_loss,
    reinstate_storage,
};
pub use frame::{decode_frame, encode_frame};
pub(crate) use incarnation_file::store_incarnations;
pub use inspection::{StoredLog, read_stored_log};
pub use load::SET_ASIDE_PREFIX;
pub(crate) use load::{LoadError, Loaded, load_storage, set_aside_storage};
pub(crate) use log::Log;
pub(crate) use segment::Record;
pub(crate) use snapshot::SnapshotStore;
pub(crate) use writer::{LogWriter, WriteQueue};

/// An empty file that exists if the storage was initialized or has completed a recovery. Creating
/// it on an empty [`crate::Disk`] is all that [`initialize`] does.
pub const INTACT_MARKER: &str = "intact.v1";

/// Holds a random ID of the outage that the running replica is in, or zeros if there is none.
pub const OUTAGE_FILE: &str = "outage.v1";

pub(crate) type OutageId = [u8; 8];
pub(crate) const NO_OUTAGE: OutageId = [0; 8];

/// A copy of [`OUTAGE_FILE`], which permits a recovery with peers missing during that outage only.
/// See [`force_recovery`].
pub const FORCE_MARKER: &str = "force-recovery.v1";

/// An empty file that exists from a restore until the replica has a ballot of the new history.
pub const RESTORE_MARKER: &str = "restored.v1";

/// Written by earlier releases: a random `u64`, little-endian, that identifies a forced recovery.
pub(crate) const FORCED_RECOVERY_FILE: &str = "recovery-id.v1";

const FORMAT_SUFFIX: &str = ".v1";
const SNAPSHOT_FILE: &str = "snapshot.v1";
