//! The tasks of one replica, openraft's included, as a group that stops together.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::future::BoxFuture;
use openraft::{AsyncRuntime, TokioRuntime};
use tokio::sync::oneshot;
use tokio_util::sync::CancellationToken;
use tokio_util::task::TaskTracker;

use crate::Executor;

tokio::task_local! {
    static CURRENT_GROUP: TaskGroup;
}

#[derive(Clone)]
pub(crate) struct TaskGroup {
    executor: Arc<dyn Executor>,
    tracker: TaskTracker,
    cancellation: CancellationToken,
}

impl TaskGroup {
    pub fn new(executor: Arc<dyn Executor>) -> Self {
        let tracker = TaskTracker::new();
        tracker.close();
        Self {
            executor,
            tracker,
            cancellation: CancellationToken::new(),
        }
    }

    /// Starts `task`. Tasks that openraft starts from it join this group.
    pub fn spawn_task(&self, task: impl Future<Output = ()> + Send + 'static) {
        self.executor.spawn_task(self.wrap_task(task));
    }

    /// Runs `task` with [`Executor::spawn_long_task`]. It fails only if the group is cancelled.
    pub async fn run_long_task<T: Send + 'static>(
        &self,
        task: impl Future<Output = io::Result<T>> + Send + 'static,
    ) -> io::Result<T> {
        let (sender, receiver) = oneshot::channel();
        let task = self.wrap_task(async { drop(sender.send(task.await)) });
        self.executor.spawn_long_task(task);
        receiver.await.map_err(io::Error::other)?
    }

    fn wrap_task(&self, task: impl Future<Output = ()> + Send + 'static) -> BoxFuture<'static, ()> {
        let cancellation = self.cancellation.clone();
        let task = Box::pin(CURRENT_GROUP.scope(self.clone(), task));
        Box::pin(self.tracker.track_future(async move {
            cancellation.run_until_cancelled(task).await;
        }))
    }

    pub fn cancel_tasks(&self) {
        self.cancellation.cancel();
    }

    pub async fn wait_for_tasks(&self) {
        self.tracker.wait().await;
    }
}

/// openraft's Tokio runtime, except that it spawns into the current [`TaskGroup`].
#[derive(Debug)]
pub(crate) struct ScopedRuntime(TokioRuntime);

impl AsyncRuntime for ScopedRuntime {
    type JoinError = oneshot::error::RecvError;
    type JoinHandle<T: Send + 'static> = oneshot::Receiver<T>;
    type Sleep = <TokioRuntime as AsyncRuntime>::Sleep;
    type Instant = <TokioRuntime as AsyncRuntime>::Instant;
    type TimeoutError = <TokioRuntime as AsyncRuntime>::TimeoutError;
    type Timeout<R, T: Future<Output = R> + Send> = <TokioRuntime as AsyncRuntime>::Timeout<R, T>;
    type ThreadLocalRng = <TokioRuntime as AsyncRuntime>::ThreadLocalRng;
    type Mpsc = <TokioRuntime as AsyncRuntime>::Mpsc;
    type Watch = <TokioRuntime as AsyncRuntime>::Watch;
    type Oneshot = <TokioRuntime as AsyncRuntime>::Oneshot;
    type Mutex<T: Send + 'static> = <TokioRuntime as AsyncRuntime>::Mutex<T>;

    fn spawn<T>(future: T) -> Self::JoinHandle<T::Output>
    where
        T: Future + Send + 'static,
        T::Output: Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        CURRENT_GROUP.get().spawn_task(async move {
            sender.send(future.await).ok();
        });
        receiver
    }

    fn sleep(duration: Duration) -> Self::Sleep {
        TokioRuntime::sleep(duration)
    }

    fn sleep_until(deadline: Self::Instant) -> Self::Sleep {
        TokioRuntime::sleep_until(deadline)
    }

    fn timeout<R, F: Future<Output = R> + Send>(limit: Duration, future: F) -> Self::Timeout<R, F> {
        TokioRuntime::timeout(limit, future)
    }

    fn timeout_at<R, F: Future<Output = R> + Send>(
        deadline: Self::Instant,
        future: F,
    ) -> Self::Timeout<R, F> {
        TokioRuntime::timeout_at(deadline, future)
    }

    fn is_panic(_: &Self::JoinError) -> bool {
        !CURRENT_GROUP
            .try_with(|group| group.cancellation.is_cancelled())
            .unwrap_or(true)
    }

    /// Feeds only openraft's election timer, which is disabled.
    fn thread_rng() -> Self::ThreadLocalRng {
        TokioRuntime::thread_rng()
    }

    fn new(thread_count: usize) -> Self {
        Self(TokioRuntime::new(thread_count))
    }

    fn block_on<F: Future<Output = T>, T>(&mut self, future: F) -> T {
        self.0.block_on(future)
    }
}
