//! Runs the journal on a thread of its own, so that a stalled disk blocks only the requests that it records.
//!
//! The operations that queue up during one sync share the next. After an error, the journal is reopened.

use std::{
    io,
    path::PathBuf,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use bulwark_contributor::JournalUnavailable;
use bulwark_journal::{HostTime, Journal, JournalError, Settings, timing::MAINTENANCE_INTERVAL};
use bulwark_types::{
    TIMEOUT_RANGE_MS, ids::BankId, outage::MIN_DOWN_DELAY, record::SignedRecord, topology::Topology,
};
use parking_lot::Mutex;
use tokio::sync::{oneshot, watch};

use super::list_arbitrating_shards;

/// Bounds the size of a frame.
const MAX_BATCH_COUNT: usize = 4096;

/// Sends its output, and returns the channel that reports the sync. Dropping either fails the caller.
type Operation = Box<dyn FnOnce(&mut Journal) -> Result<oneshot::Sender<()>, JournalError> + Send>;

enum Message {
    Run(Operation),
    Close(oneshot::Sender<()>),
}

#[derive(Default)]
struct Status {
    is_opening: bool,
    /// The start of the file operation in progress.
    busy_since: Option<Instant>,
    /// The total time in operations, without syncs and maintenance.
    busy_time: Duration,
    /// Why the journal was last closed, until it is open again.
    error: Option<String>,
}

impl Status {
    /// An import can take hours, and a longer queue would hold only requests that have expired.
    fn is_refusing(&self) -> bool {
        let max_duration = match self.is_opening && self.error.is_none() {
            true => MIN_DOWN_DELAY,
            false => Duration::from_millis((*TIMEOUT_RANGE_MS.end()).into()),
        };
        (self.busy_since).is_some_and(|time| time.elapsed() > max_duration)
    }

    fn is_stalled(&self) -> bool {
        (self.busy_since).is_some_and(|time| time.elapsed() > MIN_DOWN_DELAY)
    }
}

struct Worker {
    data_directory: PathBuf,
    settings: Settings,
    bank: BankId,
    topology: watch::Receiver<Arc<Topology>>,
    record: watch::Receiver<SignedRecord>,
    status: Arc<Mutex<Status>>,
    journal: Option<Journal>,
}

impl Worker {
    /// Closes the journal if `step` fails.
    fn run_step(&mut self, step: impl FnOnce(&mut Self) -> Result<(), JournalError>) {
        self.status.lock().busy_since = Some(Instant::now());
        let error = step(self).err().map(|error| error.to_string());
        if error.is_some() {
            self.journal = None;
        }
        let mut status = self.status.lock();
        (status.busy_since, status.is_opening) = (None, false);
        if error.is_some() && error != status.error {
            tracing::error!(error, "cannot contribute without the journal");
        }
        if error.is_some() || self.journal.is_some() {
            status.error = error;
        }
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

    fn run_batch(&mut self, operations: Vec<Operation>) -> Result<(), JournalError> {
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
        let mut replies = Vec::new();
        for operation in operations {
            let started_at = Instant::now();
            replies.push(operation(journal)?);
            self.status.lock().busy_time += started_at.elapsed();
        }
        journal.sync_rows()?;
        replies.into_iter().for_each(|reply| _ = reply.send(()));
        Ok(())
    }

    fn serve_messages(mut self, receiver: mpsc::Receiver<Message>) {
        let mut maintenance_time = Instant::now();
        loop {
            if Instant::now() >= maintenance_time {
                self.run_step(Self::open_or_maintain);
                maintenance_time = Instant::now() + MAINTENANCE_INTERVAL;
            }
            let first = match receiver.recv_timeout(maintenance_time - Instant::now()) {
                Ok(message) => message,
                Err(RecvTimeoutError::Timeout) => continue,
                Err(RecvTimeoutError::Disconnected) => return,
            };
            let (mut operations, mut close_reply) = (Vec::new(), None);
            for message in std::iter::once(first)
                .chain(receiver.try_iter())
                .take(MAX_BATCH_COUNT)
            {
                match message {
                    Message::Run(operation) => operations.push(operation),
                    Message::Close(reply) => close_reply = Some(reply),
                }
            }
            self.run_step(|worker| worker.run_batch(operations));
            if close_reply.is_some() {
                return self
                    .run_step(|worker| worker.journal.take().map_or(Ok(()), Journal::close));
            }
        }
    }
}

pub struct JournalThread {
    queue: mpsc::Sender<Message>,
    status: Arc<Mutex<Status>>,
}

impl JournalThread {
    pub fn start(
        data_directory: PathBuf,
        settings: Settings,
        bank: BankId,
        topology: watch::Receiver<Arc<Topology>>,
        record: watch::Receiver<SignedRecord>,
    ) -> io::Result<Self> {
        let ((queue, receiver), status) = (mpsc::channel(), Arc::<Mutex<Status>>::default());
        let worker = Worker {
            data_directory,
            settings,
            bank,
            topology,
            record,
            status: status.clone(),
            journal: None,
        };
        (thread::Builder::new().name("journal".into()))
            .spawn(move || worker.serve_messages(receiver))?;
        Ok(Self { queue, status })
    }

    /// Returns the output of `operation`, and a future that ends once all that it has staged would outlast a power loss.
    pub async fn run_operation<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<(T, impl Future<Output = Result<(), JournalUnavailable>>), JournalUnavailable> {
        if self.status.lock().is_refusing() {
            return Err(JournalUnavailable);
        }
        let ((output_sender, output), (sync_sender, sync)) =
            (oneshot::channel(), oneshot::channel());
        drop(self.queue.send(Message::Run(Box::new(move |journal| {
            drop(output_sender.send(operation(journal)?));
            Ok(sync_sender)
        }))));
        let output = output.await.map_err(|_| JournalUnavailable)?;
        Ok((output, async { sync.await.map_err(|_| JournalUnavailable) }))
    }

    /// Returns the output of `operation` at once.
    pub async fn run_without_sync<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Journal) -> Result<T, JournalError> + Send + 'static,
    ) -> Result<T, JournalUnavailable> {
        Ok(self.run_operation(operation).await?.0)
    }

    /// Returns the total time that the thread has spent in operations, without syncs and maintenance.
    pub fn get_busy_time(&self) -> Duration {
        self.status.lock().busy_time
    }

    /// Returns why no request can be recorded.
    pub fn describe_error(&self) -> Option<String> {
        let status = self.status.lock();
        match (status.is_stalled(), status.is_opening) {
            (true, true) => Some("it is being imported or replayed".into()),
            (true, false) => Some(format!(
                "its disk has not answered within {MIN_DOWN_DELAY:?}"
            )),
            (false, _) => status.error.clone(),
        }
    }

    /// Closes the journal, and fails all later operations.
    pub async fn close(&self) {
        let (sender, receiver) = oneshot::channel();
        drop(self.queue.send(Message::Close(sender)));
        receiver.await.ok();
    }
}
