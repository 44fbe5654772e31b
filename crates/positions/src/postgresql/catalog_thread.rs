//! The thread on which a relation's definitions are read. Its stack bounds their nesting.

use anyhow::{Result, bail};
use tokio::sync::oneshot;

use super::node_tree::MAX_DEPTH;

/// The most that one level of a definition needs. Only the pages in use take memory.
const STACK_BYTES_PER_LEVEL: usize = 4096;

/// Runs `task` on a new thread with its own runtime, until the returned future is dropped.
pub async fn run_on_catalog_thread<T: Send + 'static>(
    task: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (mut sender, receiver) = oneshot::channel();
    let run = move || {
        let result = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .build()
            .map(|runtime| {
                runtime.block_on(async {
                    tokio::select! {
                        result = task() => result,
                        () = sender.closed() => bail!("the task was abandoned"),
                    }
                })
            });
        _ = sender.send(result);
    };
    std::thread::Builder::new()
        .name("postgresql-copy".into())
        .stack_size(MAX_DEPTH * STACK_BYTES_PER_LEVEL)
        .spawn(run)?;
    receiver.await??
}
