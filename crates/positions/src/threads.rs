//! Spreads the load of a large book over the processor's cores.

use std::{num::NonZeroUsize, thread};

const MAX_THREAD_COUNT: usize = 8;

/// Runs `work` on up to `max_thread_count` threads, of which the caller is one, and returns the results.
pub fn run_threads<T: Send>(max_thread_count: usize, work: impl Fn() -> T + Sync) -> Vec<T> {
    if max_thread_count <= 1 {
        return vec![work()];
    }
    let thread_count = (thread::available_parallelism().map_or(1, NonZeroUsize::get))
        .min(MAX_THREAD_COUNT)
        .min(max_thread_count);
    thread::scope(|scope| {
        let threads = Vec::from_iter((1..thread_count).map(|_| scope.spawn(&work)));
        let results = threads
            .into_iter()
            .map(|thread| (thread.join()).unwrap_or_else(|panic| std::panic::resume_unwind(panic)));
        std::iter::once(work()).chain(results).collect()
    })
}
