//! Runs the journal on threads of its own, so that a stalled disk blocks only the requests that it records.
//!
//! The thread that has run an operation also syncs it, so no wake-up comes between the two. Meanwhile a second
//! thread runs further operations, which share the next sync. After an error, the journal is reopened.

use std::{
    collections::VecDeque,
    io,
    mem::take,
    path::PathBuf,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use bulwark_contributor::JournalUnavailable;
use bulwark_journal::{HostTime, Journal, JournalError, Settings, timing::MAINTENANCE_INTERVAL};
use bulwark_types::{
    TIMEOUT_RANGE_MS, ids::BankId, outage::MIN_DOWN_DELAY, record::SignedRecord, topology::Topology,
};
use parking_lot::{Condvar, Mutex, MutexGuard};
use tokio::sync::{oneshot, watch};

use super::list_arbitrating_shards;

/// A sync starts or finishes after at most this many operations, so a backlog does not hold back every answer.
const MAX_BATCH_COUNT: usize = 32;

/// Sends its output, and returns the channel that reports the sync. Dropping either fails the caller.
type Operation = Box<dyn FnOnce(&mut Journal) -> Result<oneshot::Sender<()>, JournalError> + Send>;

/// No thread blocks on the disk while it has locked this.
#[derive(Default)]
struct Status {
    operations: VecDeque<Operation>,
    is_closing: bool,
    /// Dropped once the journal is closed.
    close_reply: Option<oneshot::Sender<()>>,
    is_opening: bool,
    /// The start of the step in progress.
    step_started_at: Option<Instant>,
    /// The start of the sync in progress.
    sync_started_at: Option<Instant>,
    /// The total time in operations, without syncs and maintenance.
    busy_time: Duration,
    /// Why the journal was last closed, until it is open again.
    error: Option<String>,
}

impl Status {
    fn is_busy_longer_than(&self, duration: Duration) -> bool {
        ([self.step_started_at, self.sync_started_at]
            .iter()
            .flatten())
        .any(|time| time.elapsed() > duration)
    }

    /// Returns whether no further operation can come.
    fn is_drained(&self) -> bool {
        self.is_closing && self.operations.is_empty()
    }

    /// An import can take hours, and a longer queue would hold only requests that have expired.
    fn is_refusing(&self) -> bool {
        let max_duration = match self.is_opening && self.error.is_none() {
            true => MIN_DOWN_DELAY,
            false => Duration::from_millis((*TIMEOUT_RANGE_MS.end()).into()),
        };
        self.is_closing || self.is_busy_longer_than(max_duration)
    }
}

struct Worker {
    data_directory: PathBuf,
    settings: Settings,
    bank: BankId,
    topology: watch::Receiver<Arc<Topology>>,
    record: watch::Receiver<SignedRecord>,
    status: Arc<Mutex<Status>>,
    work_queued: Arc<Condvar>,
    journal: Option<Journal>,
    /// Of the operations since the start of the last sync.
    sync_replies: Vec<oneshot::Sender<()>>,
    maintenance_time: Instant,
}

impl Worker {
    /// Closes the journal if `step` fails.
    fn run_step<T>(
        &mut self,
        step: impl FnOnce(&mut Self) -> Result<T, JournalError>,
    ) -> Option<T> {
        self.status.lock().step_started_at = Some(Instant::now());
        let result = step(self);
        let error = result.as_ref().err().map(ToString::to_string);
        if error.is_some() {
            self.journal = None;
            self.sync_replies.clear();
        }
        let mut status = self.status.lock();
        (status.step_started_at, status.is_opening) = (None, false);
        if error.is_some() && error != status.error {
            tracing::error!(error, "cannot contribute without the journal");
        }
        if error.is_some() || self.journal.is_some() {
            status.error = error;
        }
        result.ok()
    }

    /// Returns `None` if the journal is closed, or if `step` fails.
    fn run_journal_step<T>(
        &mut self,
        step: impl FnOnce(&mut Journal) -> Result<T, JournalError>,
    ) -> Option<T> {
        self.run_step(|worker| worker.journal.as_mut().map(step).transpose())?
    }

    fn open_or_maintain(&mut self) -> Result<(), JournalError> {
        if let Some(journal) = &mut self.journal {
            journal.set_time(HostTime::now());
            return journal.maintain_files();
        }
        self.status.lock().is_opening = true;
        let agent_count = &mut self.settings.limits.agent_count;
        *agent_count = self
            .topology
            .borrow()
            .get_agent_count(self.bank)
            .max(*agent_count);
        self.journal = Some(Journal::open(
            &self.data_directory,
            self.settings,
            HostTime::now(),
        )?);
        self.topology.mark_changed();
        Ok(())
    }

    fn run_operations(&mut self) -> Result<(), JournalError> {
        let operations = {
            let queue = &mut self.status.lock().operations;
            Vec::from_iter(queue.drain(..queue.len().min(MAX_BATCH_COUNT)))
        };
        let Some(journal) = &mut self.journal else {
            return Ok(());
        };
        journal.set_time(HostTime::now());
        if [self.topology.has_changed(), self.record.has_changed()]
            .into_iter()
            .any(|result| result.unwrap_or(true))
        {
            let topology = self.topology.borrow_and_update().clone();
            journal.add_shards(list_arbitrating_shards(
                &topology,
                &self.record.borrow_and_update(),
            ));
        }
        for operation in operations {
            let started_at = Instant::now();
            self.sync_replies.push(operation(journal)?);
            self.status.lock().busy_time += started_at.elapsed();
        }
        Ok(())
    }

    /// Syncs what is staged, and unlocks `worker` while it waits for the disk.
    fn sync_journal(worker: &mut MutexGuard<'_, Self>) -> Option<()> {
        let replies = take(&mut worker.sync_replies);
        if let Some(sync) = worker.run_journal_step(Journal::start_sync)? {
            worker.status.lock().sync_started_at = Some(Instant::now());
            if !worker.status.lock().operations.is_empty() {
                worker.work_queued.notify_one();
            }
            let sync = MutexGuard::unlocked(worker, || sync.wait_for_disk());
            worker.status.lock().sync_started_at = None;
            worker.run_journal_step(|journal| journal.finish_sync(sync))?;
        }
        replies.into_iter().for_each(|reply| _ = reply.send(()));
        Some(())
    }

    /// Runs some queued operations. Unless the other thread is syncing, it then does all else that is due.
    fn run_round(worker: &mut MutexGuard<'_, Self>) {
        if worker.status.lock().sync_started_at.is_some() {
            worker.run_step(Self::run_operations);
            return;
        }
        loop {
            if !worker.status.lock().is_closing && Instant::now() >= worker.maintenance_time {
                worker.run_step(Self::open_or_maintain);
                worker.maintenance_time = Instant::now() + MAINTENANCE_INTERVAL;
            }
            worker.run_step(Self::run_operations);
            Self::sync_journal(worker);
            if worker.sync_replies.is_empty() {
                break;
            }
        }
        if worker.status.lock().is_drained() {
            worker.run_step(|worker| worker.journal.take().map_or(Ok(()), Journal::close));
            worker.status.lock().close_reply = None;
        }
    }
}

/// Returns once the journal is closed.
fn serve_operations(worker: &Mutex<Worker>) {
    let status = worker.lock().status.clone();
    let work_queued = worker.lock().work_queued.clone();
    loop {
        let mut guard = worker.lock();
        Worker::run_round(&mut guard);
        let maintenance_time = guard.maintenance_time;
        // The other thread may be waiting to finish its sync.
        MutexGuard::unlock_fair(guard);
        let mut status = status.lock();
        let is_syncing = status.sync_started_at.is_some();
        if !status.operations.is_empty() {
            continue;
        }
        match (status.is_closing, is_syncing) {
            // A thread that is syncing closes the journal afterwards.
            (true, _) if is_syncing || status.close_reply.is_none() => return,
            (true, _) => {}
            (false, true) => _ = work_queued.wait_for(&mut status, MAINTENANCE_INTERVAL),
            (false, false) => _ = work_queued.wait_until(&mut status, maintenance_time),
        }
    }
}

pub struct JournalThread {
    status: Arc<Mutex<Status>>,
    work_queued: Arc<Condvar>,
}

impl JournalThread {
    pub fn start(
        data_directory: PathBuf,
        settings: Settings,
        bank: BankId,
        topology: watch::Receiver<Arc<Topology>>,
        record: watch::Receiver<SignedRecord>,
    ) -> io::Result<Self> {
        let handle = Self {
            status: Arc::default(),
            work_queued: Arc::default(),
        };
        let worker = Arc::new(Mutex::new(Worker {
            data_directory,
            settings,
            bank,
            topology,
            record,
            status: handle.status.clone(),
            work_queued: handle.work_queued.clone(),
            journal: None,
            sync_replies: Vec::new(),
            maintenance_time: Instant::now(),
        }));
        for _ in 0..2 {
            let worker = worker.clone();
            (thread::Builder::new().name("journal".into()))
                .spawn(move || serve_operations(&worker))?;
        }
        Ok(handle)
    }

    /// Returns the channel that reports the sync. After a failure, it is closed.
    fn queue_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
        output_sender: oneshot::Sender<T>,
    ) -> oneshot::Receiver<()> {
        let ((sync_sender, sync), mut status) = (oneshot::channel(), self.status.lock());
        if status.is_refusing() {
            return sync;
        }
        status.operations.push_back(Box::new(move |journal| {
            drop(output_sender.send(operation(journal)?));
            Ok(sync_sender)
        }));
        // A thread waits only while the queue is empty.
        if status.operations.len() == 1 {
            drop(status);
            self.work_queued.notify_one();
        }
        sync
    }

    /// Queues `operation` before it returns, so a later call's operation runs after it. The future returns its
    /// output, and a future that ends once all that it has staged would outlast a power loss.
    pub fn run_operation<T, F>(
        &self,
        operation: F,
    ) -> impl Future<
        Output = Result<
            (
                T,
                impl Future<Output = Result<(), JournalUnavailable>> + use<T, F>,
            ),
            JournalUnavailable,
        >,
    > + use<T, F>
    where
        T: Send + 'static,
        F: FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    {
        let (sender, output) = oneshot::channel();
        let sync = self.queue_operation(operation, sender);
        async {
            let output = output.await.map_err(|_| JournalUnavailable)?;
            Ok((output, async { sync.await.map_err(|_| JournalUnavailable) }))
        }
    }

    /// Like [`Self::run_operation`], but the future returns only the output.
    pub fn run_without_sync<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> impl Future<Output = Result<T, JournalUnavailable>> {
        let output = self.run_operation(operation);
        async { Ok(output.await?.0) }
    }

    /// Returns the output of `operation` once all that is staged would outlast a power loss.
    pub async fn run_until_synced<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<T, JournalUnavailable> {
        // Nothing waits on this channel, so the output wakes no thread.
        let (sender, mut output) = oneshot::channel();
        let sync = self.queue_operation(operation, sender);
        sync.await.map_err(|_| JournalUnavailable)?;
        output.try_recv().map_err(|_| JournalUnavailable)
    }

    /// Returns the total time that the threads have spent in operations, without syncs and maintenance.
    pub fn get_busy_time(&self) -> Duration {
        self.status.lock().busy_time
    }

    /// Returns why no request can be recorded.
    pub fn describe_error(&self) -> Option<String> {
        let status = self.status.lock();
        match (
            status.is_busy_longer_than(MIN_DOWN_DELAY),
            status.is_opening,
        ) {
            (true, true) => Some("it is being imported or replayed".into()),
            (true, false) => Some(format!(
                "its disk has not answered within {MIN_DOWN_DELAY:?}"
            )),
            (false, _) => status.error.clone(),
        }
    }

    fn request_close(&self) -> oneshot::Receiver<()> {
        let ((sender, receiver), mut status) = (oneshot::channel(), self.status.lock());
        if !std::mem::replace(&mut status.is_closing, true) {
            status.close_reply = Some(sender);
            self.work_queued.notify_all();
        }
        receiver
    }

    /// Closes the journal, and fails all later operations.
    pub async fn close(&self) {
        self.request_close().await.ok();
    }
}

impl Drop for JournalThread {
    fn drop(&mut self) {
        drop(self.request_close());
    }
}
