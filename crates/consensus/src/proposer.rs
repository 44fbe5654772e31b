//! Passes the queued commands to Raft, in entries whose spacing grows with the load.

use std::sync::Arc;

use openraft::errors::ClientWriteError;
use openraft::raft::ClientWriteResult;
use tokio::time::{Instant, sleep, sleep_until};

use crate::ProposeError;
use crate::applier::Raft;
use crate::ledger_clock::GAP_POLL_INTERVAL;
use crate::queue::CommandQueue;
use crate::shared::Shared;
use crate::types::{Ballot, Types, WriteCallback};

/// Serves each term of leadership, until the task is cancelled.
pub(crate) async fn run_proposer<R: Send + 'static>(
    shared: Arc<Shared>,
    queue: Arc<CommandQueue<R>>,
    raft: Raft,
) {
    let _guard = scopeguard::guard((), |()| queue.fail_pending());
    let mut status = shared.status.subscribe();
    loop {
        status.mark_unchanged();
        if let Ok(ballot) = shared.get_serving_ballot() {
            tokio::select! {
                biased;
                () = shared.wait_for_step_down(ballot) => {}
                _ = append_batches(&shared, &queue, &raft, ballot) => {}
            }
        }
        queue.fail_pending();
        status.changed().await.ok();
    }
}

async fn append_batches<R: Send + 'static>(
    shared: &Arc<Shared>,
    queue: &Arc<CommandQueue<R>>,
    raft: &Raft,
    ballot: Ballot,
) -> Option<()> {
    queue.request_tick();
    loop {
        queue.wait_for_batch().await;
        let next_at = Instant::now() + queue.compute_interval();
        let Some(batch) = queue.build_batch(ballot) else {
            sleep(GAP_POLL_INTERVAL).await;
            continue;
        };
        let (shared, queue, seed) = (shared.clone(), queue.clone(), batch.seed);
        // A batch that was applied has already been answered by the applier.
        let callback = WriteCallback(Box::new(move |result: ClientWriteResult<Types>| {
            let error = match result {
                Ok(_) => return,
                Err(ClientWriteError::ForwardToLeader(_)) => shared.build_not_leader().into(),
                Err(_) => ProposeError::OutcomeUnknown,
            };
            queue.complete_batch(&seed, std::iter::repeat_with(|| Err(error)));
            // The batch may have carried a tick, whose caller does not retry.
            queue.request_tick();
        }));
        raft.write(batch)
            .with_leader(ballot)
            .responder(callback)
            .await
            .ok()?;
        sleep_until(next_at).await;
    }
}
