//! The name of a replicated log, which every disk and every message carries.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Names one replicated log. Replicas with different identities refuse each other's messages.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Identity {
    /// The cluster's permanent ID.
    pub cluster_id: [u8; 16],
    /// The shard's number.
    pub shard: u16,
    /// The number of the shard's declared recoveries.
    pub epoch: u32,
    /// From the digest of the epoch's declaration, or 0 in epoch 0. It tells apart two declarations of one `epoch`.
    pub recovery_id: u64,
}

impl fmt::Display for Identity {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (id, Self { shard, epoch, .. }) = (u128::from_be_bytes(self.cluster_id), self);
        write!(
            formatter,
            "cluster {id:032x}, shard {shard}, epoch {epoch} ({:x})",
            self.recovery_id
        )
    }
}
