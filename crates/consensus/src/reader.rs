//! Linearizable reads: one round of heartbeats confirms leadership for all waiting callers.

use std::sync::Arc;

use openraft::ReadPolicy;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::NotLeader;
use crate::shared::Shared;

/// The number of callers in one round. Further callers wait for room in the queue.
const MAX_WAITERS: usize = 1 << 16;

type Waiter = oneshot::Sender<Result<(), NotLeader>>;

pub(crate) struct Reader {
    shared: Arc<Shared>,
    waiters: mpsc::Sender<Waiter>,
}

impl Reader {
    pub fn start(shared: Arc<Shared>) -> Self {
        let (waiters, receiver) = mpsc::channel(MAX_WAITERS);
        shared
            .tasks
            .spawn_task(serve_rounds(shared.clone(), receiver));
        Self { shared, waiters }
    }

    pub async fn wait_for_round(&self) -> Result<(), NotLeader> {
        self.shared.get_serving_ballot()?;
        let (waiter, receiver) = oneshot::channel();
        self.waiters.send(waiter).await.ok();
        receiver
            .await
            .unwrap_or(Err(NotLeader { leader_hint: None }))
    }
}

/// A round starts after all of its callers have arrived, so its read index covers their reads.
/// Rounds overlap, so no caller waits for an earlier one.
async fn serve_rounds(shared: Arc<Shared>, mut receiver: mpsc::Receiver<Waiter>) {
    let mut waiters = Vec::new();
    while receiver.recv_many(&mut waiters, MAX_WAITERS).await > 0 {
        let earliest = Instant::now() + shared.config.compute_entry_interval(waiters.len());
        let (reader, waiters) = (shared.clone(), std::mem::take(&mut waiters));
        shared.tasks.spawn_task(async move {
            let result = confirm_leadership(&reader).await;
            for waiter in waiters {
                waiter.send(result).ok();
            }
        });
        sleep_until(earliest).await;
    }
}

async fn confirm_leadership(shared: &Shared) -> Result<(), NotLeader> {
    shared.get_serving_ballot()?;
    match shared.raft.get() {
        Some(raft)
            if raft
                .ensure_linearizable(ReadPolicy::ReadIndex)
                .await
                .is_ok() =>
        {
            Ok(())
        }
        _ => Err(shared.build_not_leader()),
    }
}
