//! One ledger shard: the deterministic job state machine, the store of terminal jobs and the
//! server around them. `docs/internals/ledger.md` describes the rules.
//!
//! [`state::LedgerState`] is pure. [`Ledger`] adds replication and request handling, and takes its
//! network, disk, clock and [`store::TerminalStore`] as arguments, so that a simulator can run it.

mod adoption;
mod archive;
mod backup;
mod batch_network;
mod data_directory;
mod epoch;
mod epoch_end;
mod export_source;
mod format;
mod live_copy;
mod machine;
mod peer;
mod reinstatement;
mod server;
mod service;
mod shard_network;
pub mod state;
pub mod store;
#[cfg(feature = "testing")]
pub mod testing;
mod verification;

pub use adoption::{check_released_identity, read_logged_facts};
pub use archive::run_archive;
pub use backup::{consent_to_recovery, create_backup, inspect_backup, restore_backup};
pub use batch_network::BatchNetwork;
pub use data_directory::{
    Inspection, RELEASED_RESTORE_MARKER, inspect_replica, lock_stopped_replica,
};
pub use epoch::{EpochError, ShardEpochs};
pub use export_source::ExportSource;
pub use format::FormatError;
pub use reinstatement::reinstate_data;
pub use server::{initialize, run};
pub use service::{ClusterView, Ledger, LedgerOptions};
pub use state::command;
