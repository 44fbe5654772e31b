//! Loads, stores and spreads a process's cluster record.
//!
//! Invariant: the data directory names its cluster before the process writes anything else to it. The stored
//! record is otherwise a cache: a process that loses it fetches it again, and no shard serves it under an older one.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::{Arc, Mutex},
    time::Duration,
};

use anyhow::{Context, Result};
use bulwark_transport::{Network, RecordStore};
use bulwark_types::{
    REPLICA_COUNT,
    config::NodeConfig,
    ids::{NodeId, ReplicaId, ShardId},
    record::{RECORD_FILE, RecordError, SignedRecord},
    topology::Topology,
};
use futures::future::join_all;
use tokio::{sync::watch, time::sleep};

use crate::{Readiness, reload_on_change};

const EXCHANGE_INTERVAL: Duration = Duration::from_millis(500);

fn get_installed_file(config: &NodeConfig) -> PathBuf {
    config.topology_file.with_file_name(RECORD_FILE)
}

fn read_installed_record(path: &Path) -> Result<SignedRecord> {
    let text = fs::read_to_string(path).context(
        "`bulwark install` writes it; a cluster of an earlier release first needs `bulwark authority adopt`",
    );
    (text.and_then(|text| Ok(SignedRecord::from_json(&text)?)))
        .with_context(|| format!("invalid cluster record {}", path.display()))
}

/// Returns the installed record of the process with `config`, and a later one from its data directory.
/// Fails if that directory belongs to another cluster, or to another branch of the records.
pub fn load_records(config: &NodeConfig) -> Result<RecordStore> {
    let store = RecordStore::new(read_installed_record(&get_installed_file(config))?);
    let path = config.data_directory.join(RECORD_FILE);
    let Ok(text) = fs::read_to_string(&path) else {
        return Ok(store);
    };
    match SignedRecord::from_json(&text).and_then(|record| store.offer_record(&record)) {
        Err(error @ RecordError::OtherCluster { .. }) => Err(error).context(format!(
            "{} holds the data of another cluster",
            config.data_directory.display()
        )),
        Ok(())
        | Err(
            RecordError::Malformed(_) | RecordError::InvalidSignature | RecordError::UnknownKey(_),
        ) => Ok(store),
        Err(error) => Err(error).context(format!(
            "{} conflicts with the installed record",
            path.display()
        )),
    }
}

/// Writes the newest record of `store`. A failure is only logged, so that a process with a full disk still
/// follows the cluster.
pub(crate) fn store_record(data_directory: &Path, store: &RecordStore) {
    /// Keeps a write of an older record from finishing last.
    static WRITE_LOCK: Mutex<()> = Mutex::new(());
    let _guard = WRITE_LOCK.lock();
    let (path, text) = (
        data_directory.join(RECORD_FILE),
        store.get_record().to_json(),
    );
    if !fs::read_to_string(&path).is_ok_and(|stored_text| stored_text == text)
        && let Err(error) = bulwark_storage::replace_file(&path, text.as_bytes())
    {
        tracing::warn!(?path, %error, "cannot store the cluster record");
    }
}

fn log_record(record: &SignedRecord) {
    tracing::info!(record.revision, cluster_id = %record.cluster_id, "using the cluster record");
}

/// Like [`load_records`], and from now on follows the installed file and stores each newest record.
pub(crate) fn watch_records(config: &NodeConfig, readiness: Readiness) -> Result<RecordStore> {
    let store = load_records(config)?;
    let (path, installer) = (get_installed_file(config), store.clone());
    let paths = vec![path.clone()];
    let install = move || Ok(installer.install_record(read_installed_record(&path)?)?);
    reload_on_change(
        paths,
        None,
        readiness.build_report("record"),
        install,
        |(), ()| {},
    )?;

    let (directory, mut receiver) = (config.data_directory.clone(), store.subscribe());
    log_record(&store.get_record());
    store_record(&directory, &store);
    let watched_store = store.clone();
    tokio::spawn(async move {
        while receiver.changed().await.is_ok() {
            log_record(&receiver.borrow_and_update());
            let (directory, store) = (directory.clone(), watched_store.clone());
            drop(tokio::task::spawn_blocking(move || store_record(&directory, &store)).await);
        }
    });
    Ok(store)
}

fn list_shards(topology: &Topology, node: NodeId) -> Vec<ShardId> {
    match node {
        NodeId::Agent(_) => topology.shards.keys().copied().collect(),
        NodeId::Ledger(id) | NodeId::Archive(id) => vec![id.shard],
        NodeId::Worker(id) => Vec::from_iter(topology.get_worker_shard(id)),
    }
}

/// Exchanges records with the replicas of each of the process's shards, one replica after another.
pub(crate) async fn exchange_records_forever(
    network: Network,
    topology: watch::Receiver<Arc<Topology>>,
) {
    let node = network.get_node();
    let first_index = rand::random_range(0..REPLICA_COUNT);
    for replica in (0..REPLICA_COUNT as u8).cycle().skip(first_index) {
        let shards = list_shards(&topology.borrow(), node);
        let exchanges = (shards.into_iter().map(|shard| ReplicaId { shard, replica }))
            .filter(|&peer| NodeId::Ledger(peer) != node)
            .map(|peer| network.exchange_records(peer));
        tokio::join!(join_all(exchanges), sleep(EXCHANGE_INTERVAL));
    }
}
