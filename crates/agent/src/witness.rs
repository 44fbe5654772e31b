//! Keeps the newest committed entry that this agent has seen of each epoch of a shard across a restart, so that
//! the agent still notices a shard that has lost it.
//!
//! Invariant: a job's terminal state leaves the agent only after the file durably names an entry that covers it.
//!
//! No caller waits for a write that has hung, and the callback lease and the readiness follow the writes' progress.
//!
//! One task writes the file, and callers only watch it. A caller's future may stop being polled, and would block
//! all others if it were queued for a lock. See `journal/bugs/seen-entry-lock-stops-agent.md`.

use std::{
    fs, io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use bulwark_messages::ledger_api::{
    BankResponse, CALLBACK_LEASE_MS, CommittedEntry, JobState, LedgerResponse,
};
use bulwark_node::log_limit::LogLimit;
use bulwark_storage::{decode_frame, encode_frame, sync_directory};
use bulwark_transport::LedgerClient;
use bulwark_types::ids::ShardId;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep_until, timeout_at},
};

const FRAME_SALT: u32 = 1;
/// The interval between the writes for which no terminal state waits.
const STORE_INTERVAL: Duration = Duration::from_millis(100);

/// The agent cannot sync the file, with the cause.
#[derive(Debug, Clone, thiserror::Error)]
#[error(
    "this agent cannot store the newest ledger entry that it has seen, so it returns no result: {0}"
)]
pub struct WitnessError(String);

/// Stores the entries that one [`LedgerClient`] has seen.
pub struct Witness {
    seen_entries: watch::Receiver<Vec<CommittedEntry>>,
    sync_request: Arc<Notify>,
    sync_state: watch::Receiver<SyncState>,
}

#[derive(Default)]
struct SyncState {
    /// The entries of this process's last successful sync.
    entries: Vec<CommittedEntry>,
    /// The error of the last sync.
    error: Option<WitnessError>,
    progress: Progress,
}

/// The duration of the write in progress, or else of the last sync.
#[derive(Default, Clone, Copy, PartialEq)]
enum Progress {
    #[default]
    Prompt,
    /// It has outlasted a callback lease, so a sibling with a faster disk should deliver.
    Slow,
    /// It has outlasted the callers' timeout, and has not ended.
    Stalled,
}

impl SyncState {
    fn is_impaired(&self) -> bool {
        self.error.is_some() || self.progress != Progress::Prompt
    }

    fn check_progress(&self) -> Result<(), WitnessError> {
        match self.progress {
            Progress::Stalled => Err(WitnessError("a write to its disk has stalled".into())),
            Progress::Prompt | Progress::Slow => Ok(()),
        }
    }

    fn covers_entries(&self, entries: &[CommittedEntry]) -> bool {
        entries.iter().all(|entry| {
            (self.entries.iter())
                .any(|synced| synced.position.epoch == entry.position.epoch && synced >= entry)
        })
    }
}

impl Witness {
    /// Makes `client` continue from the entries of `shard` in `data_directory`. Calls fail while one write has
    /// taken longer than `write_timeout`.
    pub fn open(
        client: &LedgerClient,
        shard: ShardId,
        data_directory: &Path,
        write_timeout: Duration,
    ) -> Self {
        let path = data_directory.join(format!("seen-entry-{shard}.v1"));
        Self::start(client.watch_seen_entries(), path, write_timeout, |entry| {
            client.record_seen_entry(entry)
        })
    }

    fn start(
        seen_entries: watch::Receiver<Vec<CommittedEntry>>,
        path: PathBuf,
        write_timeout: Duration,
        record_entry: impl FnMut(CommittedEntry),
    ) -> Self {
        let (sync_request, sync_state) = (Arc::<Notify>::default(), watch::Sender::default());
        let witness = Self {
            seen_entries: seen_entries.clone(),
            sync_request: sync_request.clone(),
            sync_state: sync_state.subscribe(),
        };
        match read_entries(&path) {
            Ok(entries) => {
                entries.into_iter().for_each(record_entry);
                tokio::spawn(run_writer(
                    path,
                    write_timeout,
                    seen_entries,
                    sync_request,
                    sync_state,
                ));
            }
            // The file may have entries that no request names, so it is never overwritten.
            Err(error) => {
                let cause = format!("{}: {error}; repair it and restart", path.display());
                sync_state.send_modify(|state| state.error = Some(WitnessError(cause)));
            }
        }
        witness
    }

    /// Returns why the agent returns no result of this shard.
    pub fn find_fault(&self) -> Option<WitnessError> {
        let state = self.sync_state.borrow();
        state.check_progress().err().or(state.error.clone())
    }

    /// Returns whether the disk delays or prevents callbacks.
    pub fn is_impaired(&self) -> bool {
        self.sync_state.borrow().is_impaired()
    }

    /// Waits until [`Self::is_impaired`].
    pub async fn wait_for_impairment(&self) {
        let mut sync_state = self.sync_state.clone();
        if sync_state.wait_for(SyncState::is_impaired).await.is_err() {
            std::future::pending().await
        }
    }

    /// Makes the seen entries durable if `response` can have a terminal state. Concurrent calls share an fsync.
    pub async fn persist_entries_for(&self, response: &LedgerResponse) -> Result<(), WitnessError> {
        let has_terminal_state = match response {
            LedgerResponse::Bank(BankResponse::Job(record)) => {
                !matches!(record.state, JobState::Queued | JobState::Leased)
            }
            LedgerResponse::Bank(BankResponse::JobBatch(batch)) => !batch.jobs.is_empty(),
            LedgerResponse::Bank(BankResponse::Callbacks(page)) => !page.callbacks.is_empty(),
            _ => false,
        };
        match has_terminal_state {
            true => self.persist_entries().await,
            false => Ok(()),
        }
    }

    async fn persist_entries(&self) -> Result<(), WitnessError> {
        let required_entries = self.seen_entries.borrow().clone();
        let mut sync_state = self.sync_state.clone();
        let mut error = None;
        while !(sync_state.borrow_and_update()).covers_entries(&required_entries) {
            error.map_or(Ok(()), Err)?;
            sync_state.borrow().check_progress()?;
            self.sync_request.notify_one();
            let has_writer = sync_state.changed().await.is_ok();
            let end_error = || (!has_writer).then(|| WitnessError("the agent is stopping".into()));
            error = sync_state.borrow().error.clone().or_else(end_error);
        }
        Ok(())
    }
}

/// Syncs the file on request and after an error, and otherwise writes it without a sync. Ends with its [`Witness`].
async fn run_writer(
    path: PathBuf,
    write_timeout: Duration,
    mut seen_entries: watch::Receiver<Vec<CommittedEntry>>,
    sync_request: Arc<Notify>,
    sync_state: watch::Sender<SyncState>,
) {
    let (mut next_write_at, log_limit) = (Instant::now(), LogLimit::default());
    loop {
        let change = async {
            sleep_until(next_write_at).await;
            seen_entries.changed().await
        };
        let should_sync = tokio::select! {
            biased;
            () = sync_request.notified() => true,
            Ok(()) = change => sync_state.borrow().error.is_some(),
            () = sync_state.closed() => return,
        };
        let entries = seen_entries.borrow_and_update().clone();
        if sync_state.borrow().covers_entries(&entries) {
            continue;
        }
        let is_new_file = sync_state.borrow().entries.is_empty();
        let (file_path, frame) = (path.clone(), encode_frame(FRAME_SALT, &entries));
        let write = move || write_frame(&file_path, &frame, should_sync, is_new_file);
        let write = tokio::task::spawn_blocking(write);
        let (result, progress) = track_progress(write, write_timeout, &sync_state).await;
        let result = result
            .unwrap_or_else(|error| Err(error.into()))
            .map_err(|error| WitnessError(format!("{}: {error}", path.display())));
        if let Err(error) = &result
            && log_limit.try_acquire()
        {
            tracing::error!("{error}");
        }
        if should_sync || progress != Progress::Prompt {
            sync_state.send_modify(|state| {
                state.progress = progress;
                match result {
                    Ok(()) if should_sync => (state.entries, state.error) = (entries, None),
                    Ok(()) => {}
                    // The file may now be damaged.
                    Err(error) => (state.entries, state.error) = (Vec::new(), Some(error)),
                }
            });
        }
        next_write_at = Instant::now() + STORE_INTERVAL;
    }
}

/// Publishes the progress of `write` while it runs. Returns its output, and whether it was slow.
async fn track_progress<T>(
    mut write: impl Future<Output = T> + Unpin,
    write_timeout: Duration,
    sync_state: &watch::Sender<SyncState>,
) -> (T, Progress) {
    let (started_at, lease_duration) = (
        Instant::now(),
        Duration::from_millis(CALLBACK_LEASE_MS.into()),
    );
    if let Ok(output) = timeout_at(started_at + lease_duration, &mut write).await {
        return (output, Progress::Prompt);
    }
    sync_state.send_modify(|state| state.progress = Progress::Slow);
    if let Ok(output) = timeout_at(started_at + write_timeout, &mut write).await {
        return (output, Progress::Slow);
    }
    sync_state.send_modify(|state| state.progress = Progress::Stalled);
    (write.await, Progress::Slow)
}

fn read_entries(path: &Path) -> io::Result<Vec<CommittedEntry>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        content => Ok(decode_frame(FRAME_SALT, &content?).unwrap_or_default().0),
    }
}

fn write_frame(path: &Path, frame: &[u8], should_sync: bool, is_new_file: bool) -> io::Result<()> {
    let file = (fs::File::options().write(true).create(true).truncate(false)).open(path)?;
    file.write_all_at(frame, 0)?;
    if should_sync {
        file.sync_data()?;
        if is_new_file {
            sync_directory(path.parent().expect("path is in the data directory"))?;
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use bulwark_types::{record::LogPosition, time::Timestamp};
    use futures::poll;

    use super::*;

    const WRITE_TIMEOUT: Duration = Duration::from_secs(60);

    fn build_entries(index: u64) -> Vec<CommittedEntry> {
        let (epoch, term, time) = (Default::default(), 1, Timestamp(index));
        let position = LogPosition { epoch, term, index };
        vec![CommittedEntry { position, time }]
    }

    #[tokio::test]
    async fn caller_that_is_no_longer_polled_blocks_no_other() {
        let directory = tempfile::tempdir().unwrap();
        let (path, sender) = (directory.path().join("entry"), watch::Sender::default());
        let witness = Witness::start(sender.subscribe(), path.clone(), WRITE_TIMEOUT, drop);
        sender.send_replace(build_entries(1));
        let mut suspended_calls = [(); 2].map(|()| Box::pin(witness.persist_entries()));
        for call in &mut suspended_calls {
            assert!(poll!(call).is_pending());
        }
        sender.send_replace(build_entries(2));
        let call = pin!(witness.persist_entries());
        (tokio::time::timeout(Duration::from_secs(60), call).await)
            .expect("the call is blocked")
            .unwrap();
        assert_eq!(read_entries(&path).unwrap(), build_entries(2));
    }

    #[tokio::test]
    async fn unwritable_file_fails_each_call_until_it_is_repaired() {
        let directory = tempfile::tempdir().unwrap();
        let (path, sender) = (directory.path().join("entry"), watch::Sender::default());
        let witness = Witness::start(sender.subscribe(), path.clone(), WRITE_TIMEOUT, drop);
        fs::create_dir(&path).unwrap();
        sender.send_replace(build_entries(1));
        for _ in 0..2 {
            let error = witness.persist_entries().await.unwrap_err().to_string();
            assert!(error.contains(path.to_str().unwrap()), "{error}");
        }
        fs::remove_dir(&path).unwrap();
        witness.persist_entries().await.unwrap();
        assert_eq!(read_entries(&path).unwrap(), build_entries(1));
    }

    #[tokio::test]
    async fn unreadable_file_is_never_overwritten() {
        let directory = tempfile::tempdir().unwrap();
        let (path, sender) = (directory.path().join("entry"), watch::Sender::default());
        fs::create_dir(&path).unwrap();
        let witness = Witness::start(sender.subscribe(), path.clone(), WRITE_TIMEOUT, drop);
        fs::remove_dir(&path).unwrap();
        sender.send_replace(build_entries(1));
        let error = witness.persist_entries().await.unwrap_err().to_string();
        assert!(error.contains("restart"), "{error}");
        assert!(!path.exists());
    }
}
