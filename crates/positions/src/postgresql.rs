//! A bank's book in PostgreSQL, copied into memory. The server is never asked about one borrower.
//!
//! Invariant: a lookup answers from a validated copy of the whole relation. In the mode `follow`, that copy
//! has every transaction that was committed before the lookup. Otherwise it is at most `max_age_seconds` old.

mod amount_operands;
mod barrier;
mod branch_means;
mod branch_probes;
mod branches;
mod catalog;
mod catalog_thread;
mod change_log;
mod changes;
mod columns;
mod commands;
mod connection;
mod connection_string;
mod control;
mod copy;
mod definitions;
mod determinism;
mod error;
mod future_books;
mod health;
mod hosts;
mod inlined_views;
mod keys;
mod layout;
mod lineage;
mod loan_query;
mod mirror;
mod newest_as_of;
mod node_tree;
mod numeric_ids;
mod plans;
mod relation_texts;
mod snapshot;
mod table_names;
mod terms;
mod timelines;
mod timing;
mod tls;
mod union_operands;
mod units;
mod unusable_amounts;

use std::{
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use bulwark_types::{book::BookVersions, topology::Topology};
use tokio::{sync::watch, task::JoinSet, time::sleep};

pub use self::commands::PostgresqlCommands;
pub(crate) use self::mirror::register_counters;
use self::{
    barrier::Barrier,
    change_log::prune_changes,
    future_books::FutureBookFile,
    health::{HealthChecker, HostList},
    hosts::Hosts,
    mirror::Mirror,
    newest_as_of::NewestAsOfFile,
    timing::{DEFAULT_SNAPSHOT_INTERVAL, POLL_INTERVAL, RETRY_DELAY},
};
use crate::{
    BookRules, Lookup, LookupRequest,
    config::{ExpectedMeans, PostgresqlConfig, PostgresqlMode},
};

/// Leaves room in the names of the triggers, which start with it.
const MAX_SCHEMA_NAME_LENGTH: usize = 40;

/// A PostgreSQL source is misconfigured or unavailable.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("PostgreSQL position source: {0}")]
pub struct PostgresqlError(String);

impl From<anyhow::Error> for PostgresqlError {
    fn from(error: anyhow::Error) -> Self {
        Self(format!("{error:#}"))
    }
}

/// The validated settings.
struct SourceContext {
    config: PostgresqlConfig,
    hosts: Hosts,
    expected_means: ExpectedMeans,
    max_age: Duration,
    snapshot_interval: Duration,
    data_directory: PathBuf,
    future_books: FutureBookFile,
    newest_as_of: Arc<NewestAsOfFile>,
    /// Leaves `data_directory` unchanged.
    is_dry_run: bool,
    /// Reads the book without a change log of another release, instead of refusing it.
    allows_former_change_log: bool,
}

impl SourceContext {
    fn new(
        config: &PostgresqlConfig,
        base_directory: &Path,
        data_directory: &Path,
    ) -> Result<Self> {
        let schema = &config.change_log_schema;
        ensure!(
            schema.starts_with(|first: char| first.is_ascii_lowercase())
                && schema.len() <= MAX_SCHEMA_NAME_LENGTH
                && schema
                    .bytes()
                    .all(|byte| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_')),
            "change_log_schema is {schema:?}, expected up to {MAX_SCHEMA_NAME_LENGTH} lowercase letters, digits and underscores, starting with a letter"
        );
        let max_age = Duration::from_secs(config.get_max_age_seconds());
        let mut snapshot_interval = DEFAULT_SNAPSHOT_INTERVAL.min(max_age / 4);
        if let Some(seconds) = config.snapshot_interval_seconds {
            snapshot_interval = Duration::from_secs(seconds.get().into());
        }
        if config.mode == PostgresqlMode::Snapshots {
            ensure!(
                config.max_age_seconds.is_some(),
                "mode = \"snapshots\" needs max_age_seconds, the time for which a new loan may be missing"
            );
            ensure!(
                snapshot_interval < max_age,
                "snapshot_interval_seconds is {}, expected less than max_age_seconds ({})",
                snapshot_interval.as_secs(),
                max_age.as_secs()
            );
        }
        Ok(Self {
            config: config.clone(),
            hosts: Hosts::new(config, base_directory).context("connection")?,
            expected_means: config.expected_mean_cents.context(
                "expected_mean_cents is missing, so amounts in a wrong unit would look right; from the bank's own reports, add the approximate means of a loan, such as expected_mean_cents = { balance = 20_000_000, variable_rate_balance = 20_000_000, monthly_payment = 150_000 }",
            )?,
            max_age,
            snapshot_interval,
            data_directory: data_directory.to_owned(),
            future_books: FutureBookFile::open(data_directory)?,
            newest_as_of: NewestAsOfFile::open(data_directory)?.into(),
            is_dry_run: false,
            allows_former_change_log: false,
        })
    }

    fn build_rules(&self, topology: &Topology) -> Result<BookRules> {
        let rules = BookRules::new(&topology.settings)?;
        ensure!(
            rules.id_schemes.is_declared(),
            "the consortium declares no ID scheme, so another spelling of an ID would find no debt; add [settings.borrower_id_schemes] to the plan, and run `bulwark authority configure`"
        );
        Ok(BookRules {
            allow_credit_balances: self.config.allow_credit_balances,
            has_exact_ids: self.config.has_exact_ids,
            max_row_count: (self.config.max_row_count)
                .map_or(rules.max_row_count, |count| count.get() as usize),
            ..rules
        })
    }
}

/// A bank's positions in PostgreSQL.
pub struct PostgresqlSource {
    context: Arc<SourceContext>,
    barrier: Arc<Barrier>,
    topology: watch::Receiver<Arc<Topology>>,
    versions: watch::Receiver<BookVersions>,
    _tasks: JoinSet<()>,
}

impl PostgresqlSource {
    /// Starts to load the book in the background. Paths in `config` are relative to `base_directory`.
    pub fn start(
        config: &PostgresqlConfig,
        base_directory: &Path,
        data_directory: &Path,
        topology: watch::Receiver<Arc<Topology>>,
    ) -> Result<Self, PostgresqlError> {
        let context = Arc::new(SourceContext::new(config, base_directory, data_directory)?);
        let barrier = Arc::new(Barrier::new(config.mode));
        let (host_sender, hosts) = watch::channel(Ok(Vec::new()));
        let (version_sender, versions) = watch::channel(BookVersions {
            is_following: config.mode == PostgresqlMode::Follow,
            is_timeline_unknown: true,
            ..BookVersions::default()
        });
        let mirror = Mirror::new(
            context.clone(),
            barrier.clone(),
            topology.clone(),
            hosts.clone(),
            version_sender.clone(),
        );
        let mut tasks = JoinSet::new();
        tasks.spawn(check_hosts_forever(
            context.clone(),
            host_sender,
            version_sender,
        ));
        tasks.spawn(mirror.run_forever());
        if config.mode == PostgresqlMode::Follow {
            tasks.spawn(prune_forever(context.clone(), hosts));
        }
        Ok(Self {
            context,
            barrier,
            topology,
            versions,
            _tasks: tasks,
        })
    }

    /// Answers `request` after one barrier. Neither an error nor a wait depends on it.
    pub async fn read_book(&self, request: LookupRequest<'_>) -> Result<Lookup, PostgresqlError> {
        let rules = self.context.build_rules(&self.topology.borrow())?;
        let active = self.barrier.wait_for_book(&rules).await?;
        let version = active.date.map(|(version, _)| version);
        Ok(Lookup {
            origin: active.origin,
            ..request.read_book(&active.book, version, active.stored_as_of)
        })
    }

    /// Returns the error that a lookup would get now, if any.
    pub async fn check_health(&self) -> Result<(), PostgresqlError> {
        let rules = self.context.build_rules(&self.topology.borrow())?;
        if let Some((_, expiry)) = self.barrier.wait_for_book(&rules).await?.date {
            expiry.export_metrics();
        }
        Ok(())
    }

    /// Asks for a snapshot before its interval has passed, since another agent has a newer book.
    pub fn request_snapshot(&self) {
        self.barrier.is_superseded.store(true, Ordering::Relaxed);
        self.barrier.demand.notify_one();
    }

    /// Returns the version of the book, which has one only in the mode `snapshots`.
    pub fn subscribe_versions(&self) -> watch::Receiver<BookVersions> {
        self.versions.clone()
    }
}

/// The log grows with the bank's writes, so this does not depend on a valid book.
async fn prune_forever(context: Arc<SourceContext>, hosts: watch::Receiver<HostList>) {
    loop {
        let primary = hosts.borrow().iter().flatten().next().copied();
        let Some(primary) = primary else {
            sleep(POLL_INTERVAL).await;
            continue;
        };
        let prune = async {
            let connection = context.hosts.list[primary.index].open_connection().await?;
            prune_changes(&connection, &context.config.change_log_schema).await
        };
        if let Err(error) = prune.await {
            tracing::warn!(error = format!("{error:#}"), "cannot prune the change log");
        }
        sleep(context.snapshot_interval).await;
    }
}

async fn check_hosts_forever(
    context: Arc<SourceContext>,
    sender: watch::Sender<HostList>,
    versions: watch::Sender<BookVersions>,
) {
    let (mut checker, mut former_error_count) = (HealthChecker::new(context), 0);
    loop {
        let result = checker.check_hosts().await.map_err(PostgresqlError::from);
        if let Some(timeline) = checker.newest_timeline {
            versions.send_if_modified(|versions| {
                let former = *versions;
                (versions.timeline, versions.is_timeline_unknown) = (timeline, false);
                *versions != former
            });
        }
        if let Ok((_, errors)) = &result
            && std::mem::replace(&mut former_error_count, errors.len()) != errors.len()
        {
            tracing::info!(
                unusable = errors.join("; "),
                "the usable PostgreSQL hosts have changed"
            );
        }
        let hosts = result.map(|(hosts, _)| hosts);
        sender.send_if_modified(|former| std::mem::replace(former, hosts.clone()) != hosts);
        sleep(if hosts.is_ok() {
            POLL_INTERVAL
        } else {
            RETRY_DELAY
        })
        .await;
    }
}
