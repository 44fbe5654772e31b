//! Lets concurrent writers share one `fsync`, which runs outside the runtime's thread.

use std::sync::Arc;

use futures::future::{BoxFuture, FutureExt, Shared};
use parking_lot::Mutex;

/// A sync failed, so none of the writes that waited for it is known to be on disk.
#[derive(Debug, Clone, thiserror::Error)]
#[error("cannot sync: {0}")]
pub struct SyncError(String);

/// The result of a sync. The sync runs whether or not this is polled.
pub type PendingSync = Shared<BoxFuture<'static, Result<(), SyncError>>>;

#[derive(Default)]
struct State {
    /// The sync that has not started yet.
    next_sync: Mutex<Option<PendingSync>>,
    /// Held by the sync in progress.
    sync_lock: Mutex<()>,
}

/// Runs one sync at a time, and queues at most one more.
#[derive(Default)]
pub struct GroupCommit(Arc<State>);

impl GroupCommit {
    /// Returns a sync that starts after this call: the queued one if there is one, else `sync`.
    pub fn request_sync<E: ToString>(
        &self,
        sync: impl FnOnce() -> Result<(), E> + Send + 'static,
    ) -> PendingSync {
        let queue_sync = || {
            let state = self.0.clone();
            let task = tokio::task::spawn_blocking(move || {
                let _guard = state.sync_lock.lock();
                state.next_sync.lock().take();
                sync().map_err(|error| error.to_string())
            });
            task.map(|result| {
                (result.unwrap_or_else(|error| Err(error.to_string()))).map_err(SyncError)
            })
            .boxed()
            .shared()
        };
        (self.0.next_sync.lock().get_or_insert_with(queue_sync)).clone()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use super::*;

    #[tokio::test]
    async fn requests_during_a_sync_share_the_next_one_and_its_result() {
        let group_commit = GroupCommit::default();
        let (start_sender, start_receiver) = mpsc::channel();
        let (finish_sender, finish_receiver) = mpsc::channel();
        let first = group_commit.request_sync(move || {
            start_sender.send(()).unwrap();
            finish_receiver.recv()
        });
        start_receiver.recv().unwrap();
        let second = group_commit.request_sync(|| Err("second"));
        let third = group_commit.request_sync(|| Err("third"));
        finish_sender.send(()).unwrap();
        first.await.unwrap();
        for pending in [second, third] {
            let error = pending.await.unwrap_err();
            assert_eq!(error.to_string(), "cannot sync: second");
        }
        let fourth = group_commit.request_sync(|| Ok::<_, String>(()));
        fourth.await.unwrap();
    }
}
