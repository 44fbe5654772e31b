//! The task that keeps the book equal to the relation: it reads changes, and takes and compares snapshots.
//!
//! A transient error keeps the cursor. Any other discards it, and no read completes until a new snapshot.

use std::{
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Error, Result, anyhow};
use bulwark_types::{book::BookVersions, topology::Topology};
use futures::future::{BoxFuture, OptionFuture};
use metrics::{Counter, counter};
use tokio::{
    sync::watch,
    task::{JoinSet, spawn_blocking},
    time::{Instant, sleep, sleep_until, timeout},
};

use super::{
    PostgresqlError, SourceContext,
    barrier::{ActiveBook, Barrier, Fault},
    changes::{Changes, Cursor, SubtotalMismatch},
    connection::{Connection, format_settings},
    copy::find_loan_id,
    error::{is_cancellation, is_transient},
    health::{HealthyHost, HostList},
    newest_as_of::EarlierAsOf,
    snapshot::{Currency, Snapshot, SnapshotRequest, load_snapshot},
    timing::{LOOKUP_TIMEOUT, MIN_READ_INTERVAL, POLL_INTERVAL, RETRY_DELAY, SNAPSHOT_TIMEOUT},
};
use crate::{Book, BookRules, BookStatistics, LoanKey, LoanLabel};

/// More changed rows are applied outside the runtime's threads.
const MAX_INLINE_ROW_COUNT: usize = 100;

const SNAPSHOT_METRIC: &str = "bulwark_agent_postgresql_snapshots_total";
const MISMATCH_METRIC: &str = "bulwark_agent_postgresql_snapshot_mismatches_total";

/// Every agent exports the counters from its start, whatever its source.
pub fn register_counters() {
    for name in [SNAPSHOT_METRIC, MISMATCH_METRIC] {
        counter!(name).increment(0);
    }
}

/// Where the book's changes are read.
struct Upstream {
    host: HealthyHost,
    cursor: Box<Cursor>,
    connection: Option<Connection>,
    loaded_at: Instant,
}

struct Load {
    future: BoxFuture<'static, Result<Snapshot>>,
    read_number: u64,
    hosts: Vec<HealthyHost>,
}

pub struct Mirror {
    context: Arc<SourceContext>,
    barrier: Arc<Barrier>,
    topology: watch::Receiver<Arc<Topology>>,
    hosts: watch::Receiver<HostList>,
    versions: watch::Sender<BookVersions>,
    /// Those of `upstream` and `load`.
    rules: Option<BookRules>,
    upstream: Option<Upstream>,
    load: Option<Load>,
    load_started_at: Instant,
    next_load_at: Instant,
    /// Set while `next_load_at` is the delay after a failure, which spares only these hosts.
    failed_hosts: Option<Vec<HealthyHost>>,
    /// Agents whose snapshots supersede each other take at most one early snapshot in each interval.
    next_early_load_at: Instant,
    background_tasks: JoinSet<()>,
    snapshot_count: Counter,
    mismatch_count: Counter,
}

impl Mirror {
    pub fn new(
        context: Arc<SourceContext>,
        barrier: Arc<Barrier>,
        topology: watch::Receiver<Arc<Topology>>,
        hosts: watch::Receiver<HostList>,
        versions: watch::Sender<BookVersions>,
    ) -> Self {
        Self {
            context,
            barrier,
            topology,
            hosts,
            versions,
            rules: None,
            upstream: None,
            load: None,
            load_started_at: Instant::now(),
            next_load_at: Instant::now(),
            failed_hosts: None,
            next_early_load_at: Instant::now(),
            background_tasks: JoinSet::new(),
            snapshot_count: counter!(SNAPSHOT_METRIC),
            mismatch_count: counter!(MISMATCH_METRIC),
        }
    }

    pub async fn run_forever(mut self) {
        loop {
            let started_at = Instant::now();
            let next_load_at = match self.prepare_reads() {
                Ok(()) => {
                    self.advance_book().await;
                    self.load.is_none().then_some(self.next_load_at)
                }
                Err(error) => {
                    self.publish_fault(error, Duration::ZERO);
                    None
                }
            };
            while self.background_tasks.try_join_next().is_some() {}
            let barrier = self.barrier.clone();
            let wait_for_demand = async {
                sleep_until(started_at + MIN_READ_INTERVAL).await;
                _ = timeout(POLL_INTERVAL, barrier.demand.notified()).await;
            };
            tokio::select! {
                biased;
                Some(result) = OptionFuture::from(self.load.as_mut().map(|load| &mut load.future)) => {
                    self.finish_load(result).await;
                }
                Ok(()) = self.hosts.changed() => {}
                Some(()) = OptionFuture::from(next_load_at.map(sleep_until)) => {}
                () = wait_for_demand => {}
            }
        }
    }

    /// Applies changes of the settings and the hosts, and starts a snapshot that is due.
    fn prepare_reads(&mut self) -> Result<(), PostgresqlError> {
        let rules = self.context.build_rules(&self.topology.borrow())?;
        if (self.rules.replace(rules.clone())).is_some_and(|former| former != rules) {
            self.require_snapshot(anyhow!("the consortium's settings have changed"));
        }
        let hosts = self.hosts.borrow_and_update().clone()?;
        if let Some(upstream) = &mut self.upstream {
            match (hosts.iter()).find(|host| host.server == upstream.host.server) {
                Some(&host) if host != upstream.host => {
                    (upstream.host, upstream.connection) = (host, None)
                }
                Some(_) => {}
                None => self.require_snapshot(anyhow!("the primary has restarted or changed")),
            }
        }
        let is_untried = |failed_hosts: &mut Vec<HealthyHost>| {
            (hosts.iter()).any(|host| {
                failed_hosts
                    .iter()
                    .all(|failed| failed.server != host.server)
            })
        };
        if self.failed_hosts.take_if(is_untried).is_some() {
            self.next_load_at = Instant::now();
        }
        let mut min_as_of = self.versions.borrow().active.map(|version| version.as_of);
        if self.barrier.is_superseded.swap(false, Ordering::Relaxed)
            && self.load.is_none()
            && self.next_early_load_at <= Instant::now()
        {
            self.next_load_at = Instant::now();
            self.next_early_load_at = Instant::now() + self.context.snapshot_interval;
            min_as_of = min_as_of.map(|as_of| as_of.add_ms(1));
        }
        if hosts.is_empty() {
            self.next_load_at = Instant::now() + MIN_READ_INTERVAL;
        } else if self.load.is_none() && self.next_load_at <= Instant::now() {
            (self.load_started_at, self.failed_hosts) = (Instant::now(), None);
            let request = SnapshotRequest {
                hosts: self.hosts.clone(),
                rules,
                min_as_of,
                is_periodic: self.upstream.is_some(),
            };
            self.load = Some(Load {
                read_number: self.barrier.start_read(),
                future: Box::pin(load_snapshot(self.context.clone(), request)),
                hosts,
            });
        }
        Ok(())
    }

    /// Checks wait for at most `duration` from now, and then get `error` at once.
    fn publish_fault(&self, error: PostgresqlError, duration: Duration) {
        let fault = Fault {
            error,
            deadline: Instant::now() + duration,
        };
        self.barrier
            .progress
            .send_modify(|progress| progress.fault = Some(fault));
    }

    /// Discards the cursor, and a snapshot that may precede `cause`.
    fn require_snapshot(&mut self, cause: Error) {
        tracing::info!(
            cause = format!("{cause:#}"),
            "the PostgreSQL book needs a snapshot"
        );
        (self.upstream, self.load) = (None, None);
        self.next_load_at = self.load_started_at + RETRY_DELAY;
        self.publish_fault(
            cause.context("a snapshot is being loaded").into(),
            LOOKUP_TIMEOUT,
        );
    }

    /// Runs one read, if there is a cursor. Returns whether it has completed.
    async fn advance_book(&mut self) -> bool {
        let Some(Upstream {
            host,
            cursor,
            connection,
            ..
        }) = &mut self.upstream
        else {
            return false;
        };
        let read_number = self.barrier.start_read();
        let result =
            match read_while_healthy(&self.context, &self.hosts, *host, cursor, connection).await {
                None => return false,
                Some(Ok(changes)) => self.apply_changes(changes).await,
                Some(Err(error)) => Err(error),
            };
        let is_complete = result.is_ok();
        match result {
            Ok(()) => self.barrier.complete_read(read_number),
            // A bank can book a loan in several transactions, for which checks wait.
            Err(error) if error.is::<SubtotalMismatch>() || error.is::<EarlierAsOf>() => {
                let deadline =
                    (self.barrier.progress.borrow().fault.as_ref()).map(|fault| fault.deadline);
                if deadline
                    .is_some_and(|deadline| deadline.elapsed() > self.context.snapshot_interval)
                {
                    self.require_snapshot(error);
                    return false;
                }
                let duration =
                    deadline.map_or(LOOKUP_TIMEOUT, |deadline| deadline - Instant::now());
                self.publish_fault(error.into(), duration);
                sleep(if duration.is_zero() {
                    RETRY_DELAY
                } else {
                    MIN_READ_INTERVAL
                })
                .await;
                self.barrier.demand.notify_one();
            }
            Err(error) if is_transient(&error) && !is_cancellation(&error) => {
                self.publish_fault(error.into(), Duration::ZERO);
                sleep(RETRY_DELAY).await;
                self.barrier.demand.notify_one();
            }
            Err(error) => self.require_snapshot(error),
        }
        is_complete
    }

    /// Applies `changes` under one lock, so that no check sees part of a transaction.
    async fn apply_changes(&mut self, changes: Changes) -> Result<()> {
        let mut upstream = self.upstream.take().context("the book has no cursor")?;
        let mut guard = self.barrier.book.clone().write_owned().await;
        let is_inline = changes.get_row_count() <= MAX_INLINE_ROW_COUNT;
        let apply = move || {
            let mut active = guard.take().context("the cursor has no book")?;
            upstream.cursor.apply_changes(&changes, &mut active.book)?;
            active.stored_as_of = upstream.cursor.get_stored_as_of();
            *guard = Some(active);
            anyhow::Ok(upstream)
        };
        let upstream = if is_inline {
            apply()
        } else {
            spawn_blocking(apply).await?
        }?;
        upstream.cursor.record_as_of().await?;
        self.upstream = Some(upstream);
        Ok(())
    }

    async fn finish_load(&mut self, result: Result<Snapshot>) {
        let Load {
            read_number, hosts, ..
        } = self.load.take().expect("the load has just ended");
        let duration = self.load_started_at.elapsed();
        // A relation that is refused, or that is slow to copy, keeps at most half a core of the server busy.
        self.next_load_at = Instant::now() + duration.max(RETRY_DELAY);
        let error = match result {
            Ok(snapshot) => return self.activate_snapshot(snapshot, read_number).await,
            Err(error) => error,
        };
        self.failed_hosts = Some(hosts);
        let max_book_age = self.context.snapshot_interval + 2 * SNAPSHOT_TIMEOUT;
        if is_transient(&error)
            && (self.upstream.as_ref())
                .is_some_and(|upstream| upstream.loaded_at.elapsed() < max_book_age)
        {
            tracing::warn!(error = format!("{error:#}"), "a periodic snapshot failed");
            self.next_load_at += POLL_INTERVAL;
            return;
        }
        let is_refused = !is_transient(&error);
        self.upstream = None;
        self.publish_fault(error.into(), Duration::ZERO);
        if is_refused {
            BookStatistics::default().export_metrics();
            let former = self.replace_book(None).await;
            spawn_blocking(|| drop(former));
        }
    }

    async fn replace_book(&mut self, active: Option<ActiveBook>) -> Option<Book> {
        let version = active.as_ref().and_then(|active| Some(active.date?.0));
        let former = std::mem::replace(&mut *self.barrier.book.write().await, active);
        (self.versions).send_if_modified(|versions| {
            std::mem::replace(&mut versions.active, version) != version
        });
        former.map(|active| active.book)
    }

    async fn activate_snapshot(&mut self, snapshot: Snapshot, mut read_number: u64) {
        let Snapshot {
            mut book,
            host,
            relation_name,
            currency,
            origin,
            ..
        } = snapshot;
        let date = match currency {
            Currency::Dated(version, expiry) => Some((version, expiry)),
            Currency::Followed(mut cursor) => {
                if self.upstream.is_some() {
                    let Some(number) = self.align_books(host, &mut cursor, &mut book).await else {
                        return;
                    };
                    read_number = number;
                    book = self.compare_books(book, host, relation_name).await;
                }
                let mut former = self.upstream.take();
                let connection = (former.as_mut().filter(|upstream| upstream.host == host))
                    .and_then(|upstream| upstream.connection.take());
                // A cursor can have an entry for each loan.
                spawn_blocking(|| drop(former));
                self.upstream = Some(Upstream {
                    host,
                    cursor,
                    connection,
                    loaded_at: Instant::now(),
                });
                None
            }
        };
        book.get_statistics().export_metrics();
        let row_count = book.get_row_count();
        let stored_as_of =
            (self.upstream.as_ref()).and_then(|upstream| upstream.cursor.get_stored_as_of());
        let former = self
            .replace_book(Some(ActiveBook {
                book,
                date,
                stored_as_of,
                origin,
            }))
            .await;
        self.barrier.complete_read(read_number);
        spawn_blocking(|| drop(former));
        self.next_load_at = self
            .next_load_at
            .max(self.load_started_at + self.context.snapshot_interval);
        self.snapshot_count.increment(1);
        let (host, duration) = (
            &self.context.hosts.list[host.index].label,
            self.load_started_at.elapsed(),
        );
        tracing::info!(host, row_count, ?duration, "loaded a PostgreSQL snapshot");
    }

    /// Advances the active book and `book` to one snapshot. Returns the number of that read.
    async fn align_books(
        &mut self,
        host: HealthyHost,
        cursor: &mut Cursor,
        book: &mut Book,
    ) -> Option<u64> {
        // After this read, `cursor` is the earlier of the two.
        self.advance_book().await.then_some(())?;
        let read_number = self.barrier.start_read();
        let connection = &mut self.upstream.as_mut()?.connection;
        let changes = read_while_healthy(&self.context, &self.hosts, host, cursor, connection)
            .await?
            .ok()?;
        let result = match cursor.apply_changes(&changes, book) {
            Ok(()) => self.apply_changes(changes).await,
            Err(error) => Err(error),
        };
        result.map_err(|error| self.require_snapshot(error)).ok()?;
        Some(read_number)
    }

    /// Reports a change that the active book has missed, and returns `book`.
    async fn compare_books(
        &mut self,
        book: Book,
        host: HealthyHost,
        relation_name: String,
    ) -> Book {
        let guard = self.barrier.book.clone().read_owned().await;
        if (guard.as_ref())
            .is_none_or(|active| active.book.get_content_hash() == book.get_content_hash())
        {
            return book;
        }
        self.mismatch_count.increment(1);
        let find_loan = move || {
            (
                guard
                    .as_ref()
                    .and_then(|active| active.book.find_different_loan(&book)),
                book,
            )
        };
        let (key, book) = spawn_blocking(find_loan)
            .await
            .expect("the comparison does not panic");
        (self.background_tasks).spawn(report_missed_change(
            self.context.clone(),
            host,
            relation_name,
            key,
        ));
        book
    }
}

/// Returns `None` if `host` is not healthy, or ceases to be before it answers.
async fn read_while_healthy(
    context: &SourceContext,
    hosts: &watch::Receiver<HostList>,
    host: HealthyHost,
    cursor: &Cursor,
    connection: &mut Option<Connection>,
) -> Option<Result<Changes>> {
    let mut hosts = hosts.clone();
    tokio::select! {
        biased;
        _ = hosts.wait_for(|hosts| !hosts.as_ref().is_ok_and(|hosts| hosts.contains(&host))) => None,
        result = cursor.read_changes(&context.hosts.list[host.index], connection) => Some(result),
    }
}

async fn report_missed_change(
    context: Arc<SourceContext>,
    host: HealthyHost,
    relation_name: String,
    key: Option<LoanKey>,
) {
    let find_id = async {
        let connection = context.hosts.list[host.index]
            .open_connection()
            .await
            .ok()?;
        let statements = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; {}",
            format_settings(SNAPSHOT_TIMEOUT)
        );
        connection
            .run_statements(&statements, SNAPSHOT_TIMEOUT)
            .await
            .ok()?;
        find_loan_id(&connection, &relation_name, key?).await.ok()?
    };
    let loan_id = timeout(SNAPSHOT_TIMEOUT, find_id).await.ok().flatten();
    let label = loan_id.as_deref().map(LoanLabel::from_text);
    tracing::error!(
        loan_id = label.as_ref().and_then(LoanLabel::as_text),
        "a snapshot has corrected a change that the change log did not name; check the indexes with amcheck, and that nothing else writes to the change log"
    );
}
