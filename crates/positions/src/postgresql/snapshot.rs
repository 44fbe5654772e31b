//! Copies the relation, its control record and its catalog entries from one snapshot.
//!
//! `TRUNCATE` and table rewrites ignore snapshots, so the tables are locked before the snapshot is taken.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bulwark_types::{book::BookOrigin, book::BookVersion, time::Timestamp};
use tokio::{
    sync::watch,
    time::{Instant, timeout},
};

use super::{
    SourceContext,
    branch_means::BranchMeans,
    catalog_thread::run_on_catalog_thread,
    change_log::{ChangeLog, FormerChangeLog},
    changes::Cursor,
    connection::{
        Connection, DISABLE_TRANSACTION_TIMEOUT, READ_COMMITTED, SERVER_STATE_QUERY, ServerState,
        format_settings,
    },
    control::{Expiry, StoredAsOf, format_milliseconds, parse_milliseconds},
    copy::copy_book,
    error::{QueryError, is_transient},
    health::{HealthyHost, HostList},
    layout::{Layout, resolve_relations},
    loan_query::ReadStrategy,
    newest_as_of::check_order,
    table_names,
    timing::{READ_TIMEOUT, SNAPSHOT_TIMEOUT},
    units::check_units,
};
use crate::{Book, BookRules, config::PostgresqlMode};

/// Ends the statement of an abandoned snapshot. A server on Windows refuses the setting.
const DETECT_DISCONNECTION: &str =
    "SELECT set_config('client_connection_check_interval', '1s', true) WHERE version() ~ 'linux'";
/// A new book reads changes by itself until a read has fewer, so that no check waits for its backlog.
const CAUGHT_UP_CHANGE_COUNT: usize = 200;
const PERIODIC_NICE_INCREMENT: i32 = 10;
const MAX_CATCH_UP_READ_COUNT: usize = 8;

pub struct SnapshotRequest {
    /// The snapshot is of the first of the hosts that are healthy at its start and that has a valid book.
    pub hosts: watch::Receiver<HostList>,
    pub rules: BookRules,
    /// A standby or a copy with an earlier book is skipped.
    pub min_as_of: Option<Timestamp>,
    pub is_periodic: bool,
}

/// A validated book.
pub struct Snapshot {
    pub origin: BookOrigin,
    pub book: Book,
    pub host: HealthyHost,
    pub relation_name: String,
    pub currency: Currency,
    /// What `book check-database` tells the operator.
    pub notes: Vec<String>,
}

/// What shows that a book is current.
pub enum Currency {
    Followed(Box<Cursor>),
    Dated(BookVersion, Expiry),
}

/// Loads the book on threads of its own. Dropping the future ends the load.
pub async fn load_snapshot(
    context: Arc<SourceContext>,
    request: SnapshotRequest,
) -> Result<Snapshot> {
    run_on_catalog_thread(async move || {
        // Checks do not wait for a periodic snapshot. On Linux this applies to one thread and those that it starts.
        if request.is_periodic {
            _ = rustix::process::nice(PERIODIC_NICE_INCREMENT);
        }
        try_hosts(&context, &request).await
    })
    .await
}

/// The error is transient only if that of every host is.
async fn try_hosts(context: &SourceContext, request: &SnapshotRequest) -> Result<Snapshot> {
    let (mut errors, mut health) = (Vec::new(), request.hosts.clone());
    let hosts = health.borrow().clone().unwrap_or_default();
    for host in hosts {
        // While no host is healthy, this one may only be slow, and no other can take its place.
        let is_replaced = |hosts: &HostList| {
            (hosts.as_ref())
                .is_ok_and(|hosts| hosts.iter().all(|other| other.server != host.server))
        };
        let result = tokio::select! {
            biased;
            Ok(_) = health.wait_for(is_replaced) => Err(QueryError::Unhealthy.into()),
            result = timeout(SNAPSHOT_TIMEOUT, read_snapshot(context, host, request)) => {
                result.unwrap_or_else(|_| Err(QueryError::NoResponse(SNAPSHOT_TIMEOUT).into()))
            }
        };
        match result {
            Ok(snapshot) => return Ok(snapshot),
            Err(error) => errors.push(error.context(context.hosts.list[host.index].label.clone())),
        }
    }
    Err((errors.into_iter().min_by_key(is_transient))
        .unwrap_or_else(|| QueryError::Unhealthy.into()))
}

async fn read_snapshot(
    context: &SourceContext,
    host: HealthyHost,
    request: &SnapshotRequest,
) -> Result<Snapshot> {
    let (config, address) = (&context.config, &context.hosts.list[host.index]);
    let connection = address.open_connection().await?;
    // Read before the snapshot, which then has at least that commit. It fails on Amazon Aurora.
    let replay_query = format!(
        "{READ_COMMITTED} SELECT {}",
        format_milliseconds("pg_last_xact_replay_timestamp()")
    );
    let replay_time = (connection.query_row(&replay_query).await.ok())
        .and_then(|row| parse_milliseconds(row.get(0)?));
    let replayed_at = replay_time.filter(|_| host.server.is_standby);
    // A standby's time can be that of a commit after the failover.
    let origin = BookOrigin {
        timeline: host.server.database.timeline,
        replayed_until: (replay_time.filter(|_| !host.server.is_standby)).unwrap_or_default(),
    };
    // A primary's book is the bank's own, even if it is dated earlier.
    let min_as_of = request
        .min_as_of
        .filter(|_| host.server.is_standby || host.may_be_copy);
    let check_lag = |as_of| match min_as_of.is_some_and(|min_as_of| as_of < min_as_of) {
        true => Err(QueryError::Lagging),
        false => Ok(()),
    };
    replayed_at.map_or(Ok(()), check_lag)?;
    let (started_at, newest_as_of) = (Instant::now(), context.newest_as_of.get_newest());
    let (layout, snapshot) = begin_snapshot(&connection, context, host.server).await?;
    table_names::check_renames(&connection, context, host.server, &layout).await?;
    let mut notes = Vec::new();
    let mut installation = None;
    if config.mode == PostgresqlMode::Follow {
        let change_log = ChangeLog::derive(&connection, &layout, config).await?;
        notes = change_log.list_notes();
        match change_log
            .check_installation(&connection, &config.relation)
            .await
        {
            Err(error) if context.allows_former_change_log && error.is::<FormerChangeLog>() => {
                notes.push(format!("during the stop: {error}"))
            }
            result => {
                let (fingerprint_query, strategy) = result?;
                let row = connection.query_row(&fingerprint_query).await?;
                let fingerprint = row.get(0).unwrap_or_default().to_owned();
                if strategy == ReadStrategy::AllLoans {
                    notes.push("the server cannot look up one loan by indexes alone, so after a change every check waits for a scan; index loan_id and both sides of each join, and run the SQL of `bulwark book print-sql` again".into());
                }
                installation = Some((
                    fingerprint_query,
                    fingerprint,
                    change_log.list_reload_causes(),
                    strategy,
                ));
            }
        }
    }
    if !layout.has_independent_control {
        notes.push("the control relation reads the loans' own tables, so it cannot show that those are half loaded".into());
    }

    connection
        .run_statements("SAVEPOINT catalog", SNAPSHOT_TIMEOUT)
        .await?;
    let (mut book, unusable_amounts, mut control) =
        (copy_book(&connection, &layout, request.rules.clone()).await)
            .context(layout.relation.name.clone())?;
    connection
        .run_statements("ROLLBACK TO catalog", SNAPSHOT_TIMEOUT)
        .await?;
    let branch_means =
        BranchMeans::read(&connection, context, &layout, &book, installation.is_some());
    let branch_means = match branch_means.await {
        // Only the next change log reads the branches with its owner's rights.
        Err(error)
            if config.mode == PostgresqlMode::Follow
                && installation.is_none()
                && error.is::<QueryError>() =>
        {
            notes.push(format!(
                "until the change log is installed again: {error:#}"
            ));
            connection
                .run_statements("ROLLBACK TO catalog", SNAPSHOT_TIMEOUT)
                .await?;
            BranchMeans::default()
        }
        result => result?,
    };
    let compares_totals = layout.has_independent_control
        && layout.control_query.subtotal_cells.is_none()
        && !config.compare_totals_at_snapshots_only;
    let stored_as_of = match installation {
        None => None,
        Some(_) if compares_totals => (!control.time.is_current()).then_some((control.time, None)),
        Some(_) => {
            (layout
                .control_query
                .read_stored_as_of(&connection, control.time))
            .await?
        }
    };
    if let Some((time, _)) = stored_as_of {
        control.time = time;
    }
    // The lock does not cover a partition that was attached after it.
    let dependencies = layout.relation.list_dependencies(&connection).await?;
    ensure!(
        !(dependencies.iter()).any(|table| table.is_rewritten && !table.is_copied),
        QueryError::ConcurrentReload
    );
    connection
        .run_statements("COMMIT", SNAPSHOT_TIMEOUT)
        .await?;

    // Before a standby's replay time replaces `as_of`, which would hide its lead.
    context.future_books.check_book(
        (control.time.as_of, book.get_digest()),
        control.time.is_postdated(started_at),
        context.is_dry_run,
    )?;
    layout.check_copies(control.time.has_stored_as_of())?;
    ensure!(
        control.time.has_stored_as_of() || !host.may_be_copy,
        "connection lists unrelated servers, so one can be an outdated copy, but as_of is the current time; store as_of with the loans"
    );
    control.check_book(&book, &unusable_amounts)?;
    check_units(&book, context.expected_means)?;
    branch_means.check_units(&book)?;
    ensure!(
        control.time.has_stored_as_of() || !host.server.is_standby || replayed_at.is_some(),
        "the standby reports no replayed commit, so its lag is unknown; commit a heartbeat on its primary, or store as_of"
    );
    let is_lagging = replayed_at.is_some_and(|time| time < control.time.as_of);
    control.time.as_of = control
        .time
        .as_of
        .min(replayed_at.unwrap_or(control.time.as_of));
    check_lag(control.time.as_of)?;
    let expiry = control.time.build_expiry(started_at, context.max_age).map_err(|error| match is_lagging {
        true => error.context("as_of is the standby's last commit; also list its primary, or commit a heartbeat there"),
        false => error,
    })?;
    let currency = match installation {
        None => Currency::Dated(
            BookVersion {
                as_of: control.time.as_of,
                digest: book.get_digest(),
                is_postdated: false,
            },
            expiry,
        ),
        Some((fingerprint_query, fingerprint, reload_causes, strategy)) => {
            if stored_as_of.is_some() {
                check_order(expiry.as_of, newest_as_of)?;
            }
            let mut cursor = Cursor {
                snapshot,
                schema: config.change_log_schema.clone(),
                cell_count: layout.columns.cells.len(),
                fingerprint_query,
                fingerprint,
                reload_causes,
                control_query: layout.control_query,
                compares_totals,
                strategy,
                unusable_amounts,
                branch_means,
                stored_as_of: stored_as_of.map(|(_, loan_id)| StoredAsOf { expiry, loan_id }),
                max_age: context.max_age,
                newest_as_of: context.newest_as_of.clone(),
                expected_means: context.expected_means,
            };
            let mut connection = Some(connection);
            for _ in 0..MAX_CATCH_UP_READ_COUNT {
                // After a failed read the book is still that of its cursor, and the mirror repeats the read.
                let Ok(changes) = cursor.read_changes(address, &mut connection).await else {
                    break;
                };
                cursor.apply_changes(&changes, &mut book)?;
                if changes.get_row_count() < CAUGHT_UP_CHANGE_COUNT {
                    break;
                }
            }
            if !context.is_dry_run {
                cursor.record_as_of().await?;
            }
            Currency::Followed(cursor.into())
        }
    };
    Ok(Snapshot {
        origin,
        book,
        host,
        relation_name: layout.relation.name,
        currency,
        notes,
    })
}

/// Locks both relations, and then takes the snapshot. Returns it as the text of a `pg_snapshot`.
async fn begin_snapshot(
    connection: &Connection,
    context: &SourceContext,
    server: ServerState,
) -> Result<(Layout, String)> {
    (connection.run_statements(
        &format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; {}",
            format_settings(READ_TIMEOUT)
        ),
        READ_TIMEOUT,
    ))
    .await?;
    let relations = resolve_relations(connection, &context.config).await?;
    let mut statements = format!(
        "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; {}; ",
        format_settings(SNAPSHOT_TIMEOUT)
    );
    for relation in relations.iter().filter(|relation| relation.is_lockable) {
        statements += &format!("LOCK {} IN ACCESS SHARE MODE; ", relation.name);
    }
    let row = connection
        .query_row(&(statements + SERVER_STATE_QUERY))
        .await?;
    ensure!(
        ServerState::parse(&row)? == server,
        QueryError::ServerReplaced
    );
    connection
        .run_statements(
            &format!("{DETECT_DISCONNECTION}; {DISABLE_TRANSACTION_TIMEOUT}"),
            SNAPSHOT_TIMEOUT,
        )
        .await?;
    ensure!(
        resolve_relations(connection, &context.config).await? == relations,
        QueryError::ConcurrentReload
    );
    let row = connection.query_row("SELECT pg_current_snapshot()").await?;
    Ok((
        Layout::read(connection, &context.config).await?,
        row.get(0).unwrap_or_default().to_owned(),
    ))
}
