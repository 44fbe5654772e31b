//! The archive process: it follows a shard's leader into a replica's files, and measures its lag.
//!
//! Invariant: the disk has every entry that the shard had committed at the time that the lag counts from.
//! See `journal/continuous-archive.md`.

use std::{
    convert::Infallible,
    sync::Arc,
    time::{Duration, SystemTime},
};

use anyhow::{Context, Result};
use bulwark_consensus::{Archive, ArchiveRefusal, Config, FileDisk, StateMachineError};
use bulwark_node::{NodeContext, Readiness};
use bulwark_transport::Channel;
use bulwark_types::{REPLICA_COUNT, ids::ShardId, time::Timestamp};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    ShardEpochs,
    data_directory::{enter_epoch, lock_data_directory},
    epoch_end::wait_for_epoch_end,
    machine::{Machine, Shared},
    peer::{PeerRequest, PeerResponse, call_peer},
    shard_network::ShardNetwork,
    store::DiskStore,
};

/// Each poll costs the leader a linearizable read, and the archive an fsync.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// A paused leader costs this much lag. It doubles while a leader's pages take longer.
const MIN_POLL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_POLL_TIMEOUT: Duration = Duration::from_secs(16);
/// An archive with more lag is not ready. `deploy/alerts.yml` has the same limit.
const MAX_LAG: Duration = Duration::from_secs(2);

const _: () =
    assert!(2 * POLL_INTERVAL.as_millis() + MIN_POLL_TIMEOUT.as_millis() < MAX_LAG.as_millis());

/// When this process sent the last request after which the archive lacked nothing.
type CompletionTime = Mutex<Option<Instant>>;

/// Runs an archive of `shard` until `context.shutdown` is cancelled or its storage fails.
pub async fn run_archive(context: NodeContext, shard: ShardId) -> Result<()> {
    let directory = context.config.data_directory.clone();
    let _lock = lock_data_directory(&directory)?;
    let (record, topology) = (
        context.records.get_record(),
        context.topology.borrow().clone(),
    );
    let open_storage = move || {
        let epochs = ShardEpochs {
            shard,
            record: &record,
            topology: &topology,
        };
        let config = Config::new(0, REPLICA_COUNT as u8);
        let config = epochs.configure_epoch(config, enter_epoch(epochs, &directory)?);
        let disk = FileDisk::open(&directory)?;
        anyhow::Ok((config, disk, DiskStore::open(&directory)?))
    };
    let directory = &context.config.data_directory;
    let (config, disk, store) = (tokio::task::spawn_blocking(open_storage).await?)
        .with_context(|| format!("cannot open {}", directory.display()))?;
    let (identity, shared) = (config.identity, Arc::new(Shared::new(Arc::new(store))));
    let network = ShardNetwork::new(&context, shard, Channel::Raft);
    let machine = Machine::new(shared.clone(), network.clone());
    let archive = Archive::open(config, Arc::new(disk), machine).await?;
    let (records, topologies) = (context.records.subscribe(), context.topology.clone());
    let completed_at = CompletionTime::default();
    tokio::select! {
        Err(error) = follow_leader(archive, &shared, &network, &completed_at, &context.readiness) => Err(error.into()),
        never = report_lag_forever(&shared, &completed_at, &context.readiness) => match never {},
        error = wait_for_epoch_end(identity, &*network, directory, records, topologies) => Err(error),
        () = context.shutdown.cancelled() => Ok(()),
    }
}

async fn follow_leader(
    mut archive: Archive<Machine>,
    shared: &Shared,
    network: &ShardNetwork,
    completed_at: &CompletionTime,
    readiness: &Readiness,
) -> Result<Infallible, StateMachineError> {
    let (mut replica_index, mut failure_count, mut timeout) = (0, 0, MIN_POLL_TIMEOUT);
    loop {
        let last_entry = {
            let state = &shared.core.lock().state;
            (state.index, state.time)
        };
        let request = PeerRequest::FetchArchivePage {
            request: archive.build_request(),
            last_entry,
        };
        let sent_at = Instant::now();
        let result = match call_peer(network, replica_index, request, timeout).await {
            PeerResponse::ArchivePage(Ok(page)) => {
                readiness.set_fault("replication", None);
                timeout = (4 * sent_at.elapsed()).clamp(MIN_POLL_TIMEOUT, MAX_POLL_TIMEOUT);
                archive.store_page(page, replica_index).await
            }
            PeerResponse::ArchivePage(Err(refusal)) => {
                readiness.set_fault("replication", Some(refusal.to_string()));
                // The shard will give the lost positions to other entries, and only a recovery ends that.
                if refusal == ArchiveRefusal::LostEntry {
                    tracing::error!(%refusal, "the archive keeps its files, and follows no further");
                    return std::future::pending().await;
                }
                Err(StateMachineError::PeerUnavailable(refusal.to_string()))
            }
            PeerResponse::Failed(cause) => Err(StateMachineError::PeerUnavailable(cause)),
            _ => Err(StateMachineError::PeerUnavailable(
                "the response has the wrong type".into(),
            )),
        };
        match result {
            Ok(is_complete) => {
                failure_count = 0;
                if is_complete {
                    *completed_at.lock() = Some(sent_at);
                    sleep_until(sent_at + POLL_INTERVAL).await;
                }
            }
            Err(StateMachineError::PeerUnavailable(cause)) => {
                tracing::debug!(replica_index, cause, "asking the next replica");
                replica_index = (replica_index + 1) % REPLICA_COUNT as u8;
                failure_count += 1;
                if failure_count % REPLICA_COUNT == 0 {
                    timeout = MAX_POLL_TIMEOUT.min(2 * timeout);
                    sleep(POLL_INTERVAL).await;
                }
            }
            Err(error) => return Err(error),
        }
    }
}

async fn report_lag_forever(
    shared: &Shared,
    completed_at: &CompletionTime,
    readiness: &Readiness,
) -> Infallible {
    loop {
        let completed_at = *completed_at.lock();
        // Until then only the wall clock relates the files to the present.
        let measure_age = || {
            let now = Timestamp::from(SystemTime::now());
            Duration::from_millis(now.get_ms_since(shared.core.lock().state.time))
        };
        let lag = completed_at.map_or_else(measure_age, |time| time.elapsed());
        metrics::gauge!("bulwark_archive_lag_seconds").set(lag);
        let is_ready = completed_at.is_some() && lag < MAX_LAG;
        readiness.set_unready_cause((!is_ready).then_some("archive: it lags behind the shard"));
        readiness.set_expiry(std::time::Instant::now() + MAX_LAG);
        sleep(POLL_INTERVAL / 4).await;
    }
}
