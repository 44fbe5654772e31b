//! A replica's files: log segments, one snapshot and its identity.

mod file_disk;
mod frame;
mod identity_file;
mod incarnation_file;
mod load;
mod log;
mod offline;
mod segment;
mod snapshot;
mod writer;

pub use file_disk::{
    FileDisk, STORAGE_DIRECTORY, has_storage, initialize, is_intact, is_unreadable_data,
    lock_intact_storage, lock_storage, reinstate_storage,
};
pub use frame::{decode_frame, encode_frame};
pub use identity_file::StoredIdentity;
pub(crate) use incarnation_file::store_incarnations;
pub(crate) use load::{LoadError, Loaded, load_storage, set_aside_storage};
pub use load::{SET_ASIDE_PREFIX, is_log_segment};
pub(crate) use log::Log;
pub use offline::{StoredLog, read_stored_log, start_epoch};
pub(crate) use segment::Record;
pub(crate) use snapshot::{SnapshotStore, decode_snapshot};
pub(crate) use writer::{LogWriter, WriteQueue};

/// An empty file that exists if the storage was initialized or has completed a recovery. Creating
/// it on an empty [`crate::Disk`] is all that [`initialize`] does.
pub const INTACT_MARKER: &str = "intact.v1";

const FORMAT_SUFFIX: &str = ".v1";
const SNAPSHOT_FILE: &str = "snapshot.v1";
