//! The keys that verify receipts.
//!
//! A recovery can take a group's key out of the ledger, and a drained group never registers it again.
//!
//! Invariant: the agent stores a group's key before it passes on a receipt of that group, and never drops or changes it.

use std::{
    collections::BTreeMap,
    fs,
    io::ErrorKind,
    path::{Path, PathBuf},
};

use bulwark_messages::ledger_api::{BankResponse, JobRecord, JobState, LedgerResponse};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{GroupId, PublicKey},
    receipt::Jwks,
    record::{KEY_SET_FILE, KeySetFile},
};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

type GroupKeys = BTreeMap<GroupId, PublicKey>;

pub struct KeySet {
    path: PathBuf,
    records: RecordStore,
    /// The keys that a shard has named.
    keys: Mutex<GroupKeys>,
    /// How many of them the file has.
    stored_count: tokio::sync::Mutex<usize>,
}

impl KeySet {
    /// A damaged file counts as empty, since the shards and the record have the keys too.
    pub fn load(data_directory: &Path, records: RecordStore) -> Self {
        let path = data_directory.join(KEY_SET_FILE);
        let keys = match fs::read(&path)
            .and_then(|bytes| Ok(serde_json::from_slice::<Jwks>(&bytes)?))
        {
            Ok(jwks) => jwks.list_group_keys().collect(),
            Err(error) => {
                if error.kind() != ErrorKind::NotFound {
                    tracing::warn!(?path, %error, "cannot read the key set, which will be replaced");
                }
                GroupKeys::new()
            }
        };
        Self {
            path,
            records,
            stored_count: keys.len().into(),
            keys: keys.into(),
        }
    }

    /// Returns all keys. Those of a record count only once this agent's operator has installed it.
    pub fn get_keys(&self) -> GroupKeys {
        let mut keys = self.records.get_installed_record().group_keys.clone();
        keys.extend(self.keys.lock().iter());
        keys
    }

    /// Returns whether `response` has a result of a group whose key no shard has named yet.
    pub fn lacks_key_for(&self, response: &LedgerResponse) -> bool {
        let lacks_key = |record: &JobRecord| matches!(&record.state, JobState::Completed { result, .. } if !self.keys.lock().contains_key(&result.group));
        match response {
            LedgerResponse::Bank(BankResponse::Job(record)) => lacks_key(record),
            LedgerResponse::Bank(BankResponse::JobBatch(batch)) => {
                batch.jobs.iter().any(|(_, record)| lacks_key(record))
            }
            LedgerResponse::Bank(BankResponse::Callbacks(page)) => {
                page.callbacks.iter().any(|(_, record)| lacks_key(record))
            }
            _ => false,
        }
    }

    /// Stores the `registered_keys` of the groups that have none. The next call repeats a failed write.
    pub async fn add_keys(&self, registered_keys: Vec<(GroupId, PublicKey)>) {
        let mut stored_count = self.stored_count.lock().await;
        let mut keys = GroupKeys::from_iter(registered_keys);
        keys.extend(self.keys.lock().iter());
        self.keys.lock().clone_from(&keys);
        let (count, path) = (keys.len(), self.path.clone());
        if count == *stored_count {
            return;
        }
        let file = KeySetFile {
            cluster_id: self.records.get_record().cluster_id,
            jwks: Jwks::new(keys),
        };
        let write = move || bulwark_storage::replace_file(&path, &serde_json::to_vec(&file)?);
        match spawn_blocking(write)
            .await
            .unwrap_or_else(|error| Err(error.into()))
        {
            Ok(()) => *stored_count = count,
            Err(error) => tracing::warn!(path = ?self.path, %error, "cannot store the key set"),
        }
    }
}
