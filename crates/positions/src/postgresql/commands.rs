//! What `bulwark book` does with a PostgreSQL source. Nothing here writes a file or a row.

use std::{collections::HashSet, path::Path, pin::pin, sync::Arc, time::Duration};

use anyhow::{Context, Result, ensure};
use bulwark_types::topology::Topology;
use futures::{TryStreamExt, future::join_all};
use postgres_protocol::escape::escape_literal;
use tokio::{sync::watch, time::Instant};

use super::{
    PostgresqlError, SourceContext,
    catalog_thread::run_on_catalog_thread,
    change_log::ChangeLog,
    changes::Cursor,
    columns::HOLDER_OFFSET,
    connection::{DISABLE_TRANSACTION_TIMEOUT, format_settings},
    copy::parse_id_line,
    error::QueryError,
    health::{HealthChecker, HealthyHost},
    hosts::Host,
    layout::Layout,
    loan_query::ReadStrategy,
    snapshot::{Currency, SnapshotRequest, load_snapshot},
    timing::{MIN_READ_INTERVAL, READ_TIMEOUT, SNAPSHOT_TIMEOUT},
};
use crate::{
    Book,
    config::{PostgresqlConfig, PostgresqlMode},
};

/// A source for an operator's commands, which can run beside an agent.
pub struct PostgresqlCommands(Arc<SourceContext>);

impl PostgresqlCommands {
    /// Opens no connection. Paths in `config` are relative to `base_directory`.
    pub fn new(
        config: &PostgresqlConfig,
        base_directory: &Path,
        data_directory: &Path,
    ) -> Result<Self, PostgresqlError> {
        let context = SourceContext::new(config, base_directory, data_directory)?;
        Ok(Self(Arc::new(SourceContext {
            is_dry_run: true,
            ..context
        })))
    }

    /// Makes a change log of another release a note of [`Self::check_database`], which then checks everything else.
    pub fn allow_former_change_log(mut self) -> Self {
        let context = Arc::get_mut(&mut self.0).expect("no command is running");
        context.allows_former_change_log = true;
        self
    }

    /// An agent repeats its health check until a slow name server has answered, so this waits for that.
    async fn check_hosts(&self) -> Result<(Vec<HealthyHost>, Vec<String>)> {
        join_all(self.0.hosts.list.iter().map(Host::resolve_name)).await;
        HealthChecker::new(self.0.clone()).check_hosts().await
    }

    /// Loads the book from each host as an agent does, and returns a line for each. Fails if none is usable.
    pub async fn check_database(&self, topology: &Topology) -> Result<String, PostgresqlError> {
        let (hosts, mut errors) = self.check_hosts().await?;
        let mut lines = Vec::new();
        for host in hosts {
            match self.describe_host(host, topology).await {
                Ok(description) => lines.push(description),
                Err(error) => errors.push(format!("{error:#}")),
            }
        }
        if lines.is_empty() {
            return Err(PostgresqlError(errors.join("; ")));
        }
        Ok([lines, errors].concat().join("\n"))
    }

    async fn describe_host(&self, host: HealthyHost, topology: &Topology) -> Result<String> {
        let (address, started_at) = (&self.0.hosts.list[host.index], Instant::now());
        let request = SnapshotRequest {
            hosts: watch::channel(Ok(vec![host])).1,
            rules: self.0.build_rules(topology)?,
            min_as_of: None,
            is_periodic: false,
        };
        let mut snapshot = load_snapshot(self.0.clone(), request).await?;
        let statistics = snapshot.book.get_statistics();
        let mut description = format!(
            "{}: usable, with {} loans of {} borrowers; a snapshot takes {:.1?}",
            address.label,
            statistics.loan_count,
            statistics.borrower_count,
            started_at.elapsed()
        );
        if statistics.unusable_borrower_count > 0 {
            snapshot.notes.push(format!(
                "the checks of {} borrowers fail, since an amount is NULL, negative, too large or a fraction of a cent",
                statistics.unusable_borrower_count
            ));
        }
        let (commands, book) = (Self(self.0.clone()), snapshot.book);
        let count_borrowers = async move || {
            let address = &commands.0.hosts.list[host.index];
            commands.count_ambiguous_borrowers(address, &book).await
        };
        if let count @ 1.. = run_on_catalog_thread(count_borrowers).await? {
            snapshot.notes.push(format!(
                "the checks of {count} borrowers fail, since another row has an ID that a numeric type can make of theirs; if IDs are text from booking to the relation, set has_exact_ids = true"
            ));
        }
        if let Currency::Followed(cursor) = &snapshot.currency {
            let duration = measure_read(address, cursor, &snapshot.relation_name).await?;
            description += &format!(", and a read of one changed loan {duration:.1?}");
            if duration > 10 * MIN_READ_INTERVAL {
                snapshot.notes.push(
                    "every check waits for such a read; index loan_id, or if the control relation is slow, set compare_totals_at_snapshots_only".into(),
                );
            }
        }
        Ok((snapshot.notes.iter())
            .fold(description, |text, note| format!("{text}\n  note: {note}")))
    }

    /// Reads the holders again. That takes several lookups for each row, so a snapshot does not count them.
    async fn count_ambiguous_borrowers(&self, host: &Host, book: &Book) -> Result<usize> {
        let connection = host.open_connection().await?;
        let statements = format!(
            "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; {}; {DISABLE_TRANSACTION_TIMEOUT}",
            format_settings(SNAPSHOT_TIMEOUT)
        );
        connection.run_statements(&statements, READ_TIMEOUT).await?;
        let layout = Layout::read(&connection, &self.0.config).await?;
        let mut borrowers = HashSet::new();
        for cell in &layout.columns.cells[HOLDER_OFFSET..] {
            let query = format!("SELECT {cell} FROM {} AS source", layout.relation.name);
            let mut lines = pin!(connection.start_copy(&query).await?);
            while let Some(line) = lines.try_next().await.map_err(QueryError::from)? {
                let holder = parse_id_line(&line)?;
                if book.has_ambiguous_row(&holder) {
                    borrowers.extend(book.get_rules().id_schemes.parse_cell(&holder));
                }
            }
        }
        Ok(borrowers.len())
    }

    /// Returns the SQL that installs the change log for the relation as it is now.
    pub async fn build_install_script(&self) -> Result<String, PostgresqlError> {
        let commands = Self(self.0.clone());
        let build_script = async move || {
            let config = &commands.0.config;
            ensure!(
                config.mode == PostgresqlMode::Follow,
                "mode is \"snapshots\", which needs no change log"
            );
            let (hosts, _) = commands.check_hosts().await?;
            let address = &commands.0.hosts.list[hosts[0].index];
            let connection = address.open_connection().await?;
            let statements = format!(
                "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY; {}; SELECT current_user",
                format_settings(READ_TIMEOUT)
            );
            let role = connection.query_row(&statements).await?;
            let layout = Layout::read(&connection, config).await?;
            let change_log = ChangeLog::derive(&connection, &layout, config).await?;
            connection.run_statements("COMMIT", READ_TIMEOUT).await?;
            let notes = change_log
                .list_notes()
                .into_iter()
                .map(|note| format!("-- Note: {}.\n", note.escape_debug()));
            Ok(String::from_iter(notes)
                + &change_log.format_script(role.get(0).unwrap_or_default()))
        };
        Ok(run_on_catalog_thread(build_script).await?)
    }
}

/// Returns the time of a read without changes, and of the lookup of one loan.
async fn measure_read(host: &Host, cursor: &Cursor, relation_name: &str) -> Result<Duration> {
    let mut connection = None;
    cursor.read_changes(host, &mut connection).await?;
    let format_transaction = |query: String| {
        let settings = format_settings(READ_TIMEOUT);
        format!("BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; {settings}; {query}; COMMIT")
    };
    let statements =
        format_transaction(format!("SELECT loan_id::text FROM {relation_name} LIMIT 1"));
    let rows = host.run_hedged(&mut connection, &statements).await?;
    let loan_id = escape_literal(rows.first().and_then(|row| row.get(0)).unwrap_or_default());
    let lookup = format_transaction(match cursor.strategy {
        ReadStrategy::Inlined => format!("SELECT {}.read_inlined(ARRAY[{loan_id}])", cursor.schema),
        _ => format!("SELECT FROM {relation_name} WHERE loan_id = {loan_id}"),
    });
    let started_at = Instant::now();
    cursor.read_changes(host, &mut connection).await?;
    (host.run_hedged(&mut connection, &lookup).await)
        .context("cannot read one loan; is loan_id indexed?")?;
    Ok(started_at.elapsed())
}
