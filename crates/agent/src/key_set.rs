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
    sync::Arc,
};

use bulwark_messages::ledger_api::{BankResponse, JobRecord, JobState, LedgerResponse};
use bulwark_transport::RecordStore;
use bulwark_types::{
    ids::{GroupId, PublicKey},
    outage::MIN_DOWN_DELAY,
    receipt::Jwks,
    record::{KEY_SET_FILE, KeySetFile},
};
use parking_lot::Mutex;
use tokio::{
    task::{JoinHandle, spawn_blocking},
    time::timeout,
};

type GroupKeys = BTreeMap<GroupId, PublicKey>;

pub struct KeySet {
    path: PathBuf,
    records: RecordStore,
    /// The keys that a shard has named.
    keys: Mutex<GroupKeys>,
    /// How many of them the file has.
    stored_count: tokio::sync::Mutex<usize>,
    /// The last write that outlasted its caller's timeout. Nobody waits for the disk until it ends.
    hung_write: Mutex<Option<JoinHandle<()>>>,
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
            hung_write: Mutex::default(),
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

    /// Stores the `registered_keys` of the groups that have none. A write that hangs counts as failed, and the
    /// next call repeats a failed write.
    pub async fn add_keys(self: &Arc<Self>, registered_keys: Vec<(GroupId, PublicKey)>) {
        if (self.hung_write.lock().as_ref()).is_some_and(|write| !write.is_finished()) {
            return drop(self.merge_keys(&registered_keys));
        }
        let mut write = tokio::spawn(self.clone().store_keys(registered_keys.clone()));
        if timeout(MIN_DOWN_DELAY, &mut write).await.is_err() {
            tracing::warn!(path = ?self.path, "a write of the key set has taken over {MIN_DOWN_DELAY:?}");
            *self.hung_write.lock() = Some(write);
            self.merge_keys(&registered_keys);
        }
    }

    /// Returns the keys that a shard has named, with `registered_keys`.
    fn merge_keys(&self, registered_keys: &[(GroupId, PublicKey)]) -> GroupKeys {
        let mut keys = self.keys.lock();
        for &(group, key) in registered_keys {
            keys.entry(group).or_insert(key);
        }
        keys.clone()
    }

    async fn store_keys(self: Arc<Self>, registered_keys: Vec<(GroupId, PublicKey)>) {
        let mut stored_count = self.stored_count.lock().await;
        let keys = self.merge_keys(&registered_keys);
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

#[cfg(test)]
mod tests {
    use bulwark_sealing::testing::TestCluster;
    use bulwark_types::testing::build_first_record;
    use futures::FutureExt;
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;

    #[test]
    fn hung_write_delays_one_caller_and_loses_no_key() -> std::io::Result<()> {
        let directory = tempfile::tempdir()?;
        let topology = TestCluster::new(5, 1, &mut ChaCha8Rng::seed_from_u64(1)).topology;
        let records = RecordStore::new(build_first_record(&topology));
        let load_key_set = || Arc::new(KeySet::load(directory.path(), records.clone()));
        let keys = [0, 1].map(|index| (GroupId(index), PublicKey([index as u8; 32])));
        let runtime = (tokio::runtime::Builder::new_current_thread().enable_time())
            .max_blocking_threads(1)
            .build()?;
        runtime.block_on(async {
            // No write starts while this occupies the only blocking thread.
            let (sender, receiver) = std::sync::mpsc::channel::<()>();
            spawn_blocking(move || receiver.recv());
            let key_set = load_key_set();
            timeout(10 * MIN_DOWN_DELAY, key_set.add_keys(keys[..1].into())).await?;
            assert!(key_set.add_keys(keys.into()).now_or_never().is_some());
            assert_eq!(key_set.get_keys(), keys.into());

            drop(sender);
            let write = key_set.hung_write.lock().take();
            write.expect("the write has hung").await?;
            key_set.add_keys(keys.into()).await;
            assert_eq!(load_key_set().get_keys(), keys.into());
            Ok(())
        })
    }
}
