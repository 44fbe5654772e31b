//! Runs tasks one at a time, in seeded order, under Tokio's paused clock.
//!
//! Tokio wakes the receivers of a `watch` channel in an order that only `--cfg tokio_unstable` can
//! seed. Drawing the next task from the sorted set of runnable ones makes that order irrelevant.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::{Context, Poll, Wake, Waker};

use bulwark_consensus::Executor;
use futures::future::BoxFuture;
use futures::task::AtomicWaker;
use parking_lot::Mutex;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// The process that a task belongs to, or `None` for the network, the clients and the scenario.
pub type Owner = Option<ProcessIndex>;
/// Identifies a simulated process.
pub type ProcessIndex = u8;

type TaskKey = (Owner, u64);

/// More polls than this without a timer firing are a busy loop.
const MAX_POLLS_PER_INSTANT: u32 = 1_000_000;

#[derive(Default)]
struct Tasks {
    futures: BTreeMap<TaskKey, (BoxFuture<'static, ()>, Waker)>,
    next_id: u64,
    paused: BTreeSet<Owner>,
}

#[derive(Default)]
struct RunQueue {
    keys: Mutex<BTreeSet<TaskKey>>,
    driver: AtomicWaker,
}

struct TaskWaker(TaskKey, Arc<RunQueue>);

impl Wake for TaskWaker {
    fn wake(self: Arc<Self>) {
        self.1.keys.lock().insert(self.0);
        self.1.driver.wake();
    }
}

/// Holds every task of a simulation.
#[derive(Default)]
pub struct Scheduler {
    tasks: Mutex<Tasks>,
    queue: Arc<RunQueue>,
}

impl Scheduler {
    /// Starts `task` as a part of `owner`.
    pub fn spawn_task(&self, owner: Owner, task: impl Future<Output = ()> + Send + 'static) {
        let mut tasks = self.tasks.lock();
        tasks.next_id += 1;
        let key = (owner, tasks.next_id);
        let waker = Waker::from(Arc::new(TaskWaker(key, self.queue.clone())));
        waker.wake_by_ref();
        tasks.futures.insert(key, (Box::pin(task), waker));
    }

    /// Runs `task` in process `index`. Returns `None` if that process crashes.
    pub async fn run_on<T: Send + 'static>(
        &self,
        index: ProcessIndex,
        task: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        self.spawn_task(Some(index), async move { drop(sender.send(task.await)) });
        receiver.await.ok()
    }

    /// Returns whether process `index` is paused.
    pub fn is_paused(&self, index: ProcessIndex) -> bool {
        self.tasks.lock().paused.contains(&Some(index))
    }

    /// Stops or resumes the polling of process `index`.
    pub fn set_paused(&self, index: ProcessIndex, is_paused: bool) {
        let paused = &mut self.tasks.lock().paused;
        if is_paused {
            paused.insert(Some(index))
        } else {
            paused.remove(&Some(index))
        };
    }

    /// Drops every task of `owner`, as a crash does.
    pub fn drop_tasks(&self, owner: Owner) {
        let range = (owner, 0)..=(owner, u64::MAX);
        let dropped: Vec<_> = self
            .tasks
            .lock()
            .futures
            .extract_if(range, |_, _| true)
            .collect();
        drop(dropped);
    }

    fn pick_task(&self, random: &mut ChaCha8Rng) -> Option<TaskKey> {
        let (tasks, mut keys) = (self.tasks.lock(), self.queue.keys.lock());
        let list_runnable = || {
            keys.iter()
                .filter(|(owner, _)| !tasks.paused.contains(owner))
        };
        let position = random.random_range(0..list_runnable().count().max(1));
        let key = *list_runnable().nth(position)?;
        keys.take(&key)
    }

    /// Runs all tasks until `scenario` returns, and then drops them.
    pub async fn run_until<T: Send + 'static>(
        &self,
        seed: u64,
        scenario: impl Future<Output = T> + Send + 'static,
    ) -> T {
        let (sender, mut receiver) = tokio::sync::oneshot::channel();
        self.spawn_task(None, async move { drop(sender.send(scenario.await)) });
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let driver = std::future::poll_fn(|context| {
            self.queue.driver.register(context.waker());
            for _ in 0..MAX_POLLS_PER_INSTANT {
                let Some(key) = self.pick_task(&mut random) else {
                    return receiver.try_recv().map_or(Poll::Pending, Poll::Ready);
                };
                let Some((mut future, waker)) = self.tasks.lock().futures.remove(&key) else {
                    continue;
                };
                if future
                    .as_mut()
                    .poll(&mut Context::from_waker(&waker))
                    .is_pending()
                {
                    self.tasks.lock().futures.insert(key, (future, waker));
                }
            }
            panic!("tasks were polled {MAX_POLLS_PER_INSTANT} times while time stood still");
        });
        let output = tokio::task::unconstrained(driver).await;
        let remaining = std::mem::take(&mut self.tasks.lock().futures);
        drop(remaining);
        output
    }
}

/// Spawns a replica's tasks into one process.
pub struct ProcessExecutor(pub Arc<Scheduler>, pub ProcessIndex);

impl Executor for ProcessExecutor {
    fn spawn_task(&self, task: BoxFuture<'static, ()>) {
        let span = tracing::info_span!(parent: None, "replica", index = self.1);
        self.0
            .spawn_task(Some(self.1), tracing::Instrument::instrument(task, span));
    }
}
