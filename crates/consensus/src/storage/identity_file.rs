//! A log and its terms mean nothing outside their cluster, shard and epoch. So a disk names those
//! before it has a log, and no replica starts from a disk that names others.

use std::io;

use serde::{Deserialize, Serialize};

use super::frame::{read_frame_file, replace_frame_file};
use crate::{Disk, Identity};

const IDENTITY_FILE: &str = "epoch.v1";
const FRAME_SALT: u32 = 4;

/// What a disk says of itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StoredIdentity {
    /// The log to which the disk belongs.
    pub identity: Identity,
    /// Whether the replica has left that epoch, and so never runs in it again.
    pub has_left: bool,
}

impl StoredIdentity {
    /// Returns `None` for a new disk, and for one of a release up to 1ae7cd0.
    pub async fn read_from(disk: &dyn Disk) -> io::Result<Option<Self>> {
        read_frame_file(disk, IDENTITY_FILE, FRAME_SALT).await
    }

    /// Replaces the identity of `disk` atomically and durably.
    pub async fn write_to(self, disk: &dyn Disk) -> io::Result<()> {
        replace_frame_file(disk, IDENTITY_FILE, FRAME_SALT, &self).await
    }
}

impl From<Identity> for StoredIdentity {
    fn from(identity: Identity) -> Self {
        Self {
            identity,
            has_left: false,
        }
    }
}
