//! Runs the store's reads and writes outside the runtime, so that a stalled disk blocks only their callers.

use std::{
    sync::{Arc, mpsc},
    thread,
};

use tokio::sync::{Mutex, oneshot};

use super::BudgetError;

type Operation = Box<dyn FnOnce() + Send>;

pub struct StoreThread<S> {
    /// A sync holds the lock on another thread.
    pub state: Arc<Mutex<S>>,
    queue: mpsc::Sender<Operation>,
}

impl<S: Send + 'static> StoreThread<S> {
    pub fn start(state: S) -> Self {
        let (queue, operations) = mpsc::channel::<Operation>();
        thread::spawn(|| operations.into_iter().for_each(|operation| operation()));
        let state = Arc::new(state.into());
        Self { state, queue }
    }

    /// Runs `operation` after all earlier ones, unless the caller has stopped waiting by then.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut S) -> Result<T, BudgetError> + Send + 'static,
    ) -> Result<T, BudgetError> {
        let (state, (sender, receiver)) = (self.state.clone(), oneshot::channel());
        drop(self.queue.send(Box::new(move || {
            if !sender.is_closed() {
                let result = operation(&mut state.blocking_lock());
                // Dropping `self` after the result must close the store.
                drop(state);
                drop(sender.send(result));
            }
        })));
        receiver.await.unwrap_or(Err(BudgetError::Closed))
    }
}
