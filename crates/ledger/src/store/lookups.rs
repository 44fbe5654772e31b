//! Single reads of the trees, on a thread of their own.
//!
//! A read can wait for the disk, so none runs on a runtime thread.
//! Waking a thread costs more than a read, so the reads of all runnable tasks go as one batch.

use std::{
    io, mem,
    sync::{Arc, Weak, mpsc},
    thread,
};

use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::{EntryKey, StoreError, TerminalEntry, read_tracker::ReadTracker, trees::Trees};

type LookupResult = Result<Option<Arc<TerminalEntry>>, StoreError>;
type Lookup = (Weak<Trees>, EntryKey, oneshot::Sender<LookupResult>);

/// Holds at most one lookup for each request in progress.
pub(super) struct LookupQueue {
    pending: Arc<Mutex<Vec<Lookup>>>,
    batches: mpsc::Sender<Vec<Lookup>>,
}

fn serve_batches(batches: &mpsc::Receiver<Vec<Lookup>>, reads: &ReadTracker) {
    for batch in batches {
        let results: Vec<_> = (batch.into_iter())
            .filter_map(|(trees, key, responder)| {
                let trees = trees.upgrade()?;
                Some((reads.track_read(|| trees.get_entry(key)), responder))
            })
            .collect();
        for (result, responder) in results {
            responder.send(result).ok();
        }
    }
}

impl LookupQueue {
    /// Starts the thread, which ends with the queue and its last lookup.
    pub fn start(reads: Arc<ReadTracker>) -> io::Result<Self> {
        let (batches, receiver) = mpsc::channel();
        let reader = thread::Builder::new().name("terminal-lookup".into());
        reader.spawn(move || serve_batches(&receiver, &reads))?;
        Ok(Self {
            pending: Arc::default(),
            batches,
        })
    }

    /// Reads `key` at some time after this call.
    pub fn start_lookup(
        &self,
        trees: &Arc<Trees>,
        key: EntryKey,
    ) -> impl Future<Output = LookupResult> + use<> {
        let (responder, response) = oneshot::channel();
        let (pending, batches) = (self.pending.clone(), self.batches.clone());
        pending.lock().push((Arc::downgrade(trees), key, responder));
        async move {
            tokio::task::yield_now().await;
            let batch = mem::take(&mut *pending.lock());
            if !batch.is_empty() {
                batches.send(batch).ok();
            }
            response.await.map_err(StoreError::wrap_failure)?
        }
    }
}
