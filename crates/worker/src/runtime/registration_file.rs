//! The file that names the owner of a data directory, and its group's registered key.

use std::{
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use bulwark_messages::ledger_api::GroupKey;
use bulwark_types::{
    ids::{Digest, GroupId, NodeId, PublicKey, WorkerId, compute_sha256},
    wire,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::key_file::replace_file;

const FILE_NAME: &str = "registration.v1";

/// Precedes its SHA-256 digest in the file. **The fields are frozen** by the version in the name.
#[derive(Serialize, Deserialize)]
struct Record {
    group: u16,
    member: u8,
    /// Distinguishes workers that have the same name in different clusters.
    sealing_key: [u8; 32],
    public_key: [u8; 32],
    public_key_package: Bytes,
}

fn decode_record(file: &[u8]) -> Option<Record> {
    let (body, &checksum) = file.split_last_chunk()?;
    (wire::decode(body).ok()).filter(|_| compute_sha256(body) == Digest(checksum))
}

pub(super) struct RegistrationFile {
    data_directory: PathBuf,
    worker: WorkerId,
    sealing_key: PublicKey,
}

impl RegistrationFile {
    pub fn new(data_directory: &Path, worker: WorkerId, sealing_key: PublicKey) -> Self {
        Self {
            data_directory: data_directory.to_owned(),
            worker,
            sealing_key,
        }
    }

    /// Returns `None` if the file is missing or damaged, and fails if another worker wrote it.
    pub fn load_key(&self) -> Result<Option<GroupKey>> {
        let path = self.data_directory.join(FILE_NAME);
        let file = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let Some(record) = decode_record(&file) else {
            tracing::warn!("{} is damaged, and will be replaced", path.display());
            return Ok(None);
        };
        let owner = WorkerId {
            group: GroupId(record.group),
            member: record.member,
        };
        ensure!(
            (owner, record.sealing_key) == (self.worker, self.sealing_key.0),
            "{} belongs to {} with sealing key {}, and this is {} with sealing key {}; start it with an empty data directory",
            self.data_directory.display(),
            NodeId::Worker(owner),
            PublicKey(record.sealing_key),
            NodeId::Worker(self.worker),
            self.sealing_key,
        );
        Ok(Some(GroupKey {
            public_key: PublicKey(record.public_key),
            public_key_package: record.public_key_package,
        }))
    }

    /// Replaces the file.
    pub fn store_key(&self, key: GroupKey) -> Result<()> {
        let body = wire::encode(&Record {
            group: self.worker.group.0,
            member: self.worker.member,
            sealing_key: self.sealing_key.0,
            public_key: key.public_key.0,
            public_key_package: key.public_key_package,
        });
        let file = [&body[..], &compute_sha256(&body).0].concat();
        replace_file(&self.data_directory, FILE_NAME, &file)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_writer_loads_the_registered_key() -> Result<()> {
        let directory = tempfile::tempdir()?;
        let open_file = |group, key_byte| {
            let group = GroupId(group);
            let worker = WorkerId { group, member: 0 };
            RegistrationFile::new(directory.path(), worker, PublicKey([key_byte; 32]))
        };
        let key = GroupKey {
            public_key: PublicKey([7; 32]),
            public_key_package: Bytes::from_static(b"package"),
        };
        assert_eq!(open_file(0, 1).load_key()?, None);
        open_file(0, 1).store_key(key.clone())?;
        assert_eq!(open_file(0, 1).load_key()?, Some(key));
        for other_file in [open_file(2, 1), open_file(0, 2)] {
            let error = other_file.load_key().unwrap_err().to_string();
            assert!(error.contains("belongs to worker:0:0"), "{error}");
        }

        let path = directory.path().join(FILE_NAME);
        let mut content = fs::read(&path)?;
        content[40] ^= 1;
        fs::write(&path, content)?;
        assert_eq!(open_file(0, 1).load_key()?, None);
        Ok(())
    }
}
