//! Advances a book from one snapshot of the database to a later one.
//!
//! Invariant: the book equals the relation as the cursor's snapshot sees it. A read returns the current
//! rows of every loan that a transaction outside that snapshot has changed, so it can be repeated.
//! The cursor's `stored_as_of` is the least stored one of the control relation in that snapshot, whatever it was before.

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use bulwark_types::time::Timestamp;
use postgres_protocol::escape::escape_literal;
use tokio::time::Instant;
use tokio_postgres::SimpleQueryRow;

use super::{
    branch_means::BranchMeans,
    columns::{HOLDER_OFFSET, UNITS_PER_CENT, parse_summand, parse_units},
    connection::{Connection, format_settings},
    control::{
        Control, ControlQuery, ControlTime, StoredAsOf, StoredTime, format_milliseconds,
        parse_milliseconds,
    },
    copy::build_row,
    hosts::Host,
    loan_query::ReadStrategy,
    newest_as_of::{NewestAsOfFile, check_order},
    timing::READ_TIMEOUT,
    units::check_units,
    unusable_amounts::UnusableAmounts,
};
use crate::{Book, config::ExpectedMeans};

/// The columns of `read_changes` before a row's cells: its kind and its subject.
const CELL_OFFSET: usize = 2;
/// In place of the index of a table whose change needs a snapshot.
const NULL_LOAN_ID_SUBJECT: &str = "-2";

/// The cursor stays valid, so a later read succeeds once the bank has completed or corrected the loan.
#[derive(Debug, thiserror::Error)]
#[error(
    "a changed loan differs from control_relation, so the relation omits, repeats or alters it"
)]
pub struct SubtotalMismatch;

pub struct Cursor {
    /// The text of a `pg_snapshot`.
    pub snapshot: String,
    pub schema: String,
    pub cell_count: usize,
    pub fingerprint_query: String,
    pub fingerprint: String,
    /// By the index of a table.
    pub reload_causes: Vec<String>,
    pub control_query: ControlQuery,
    /// Every read has the whole control record.
    pub compares_totals: bool,
    pub strategy: ReadStrategy,
    pub unusable_amounts: UnusableAmounts,
    pub branch_means: BranchMeans,
    pub stored_as_of: Option<StoredAsOf>,
    pub max_age: Duration,
    pub newest_as_of: Arc<NewestAsOfFile>,
    pub expected_means: ExpectedMeans,
}

/// The result of one read.
pub struct Changes {
    snapshot: String,
    rows: Vec<SimpleQueryRow>,
    /// The rows that the `UNION` branches have of the changed loans, each with the index of its branch.
    branch_rows: Vec<(usize, SimpleQueryRow)>,
    control: Option<Control>,
    /// That of the whole book.
    stored_as_of: Option<StoredAsOf>,
    started_at: Instant,
}

impl Changes {
    pub fn get_row_count(&self) -> usize {
        self.rows.len()
    }

    /// Each row must have its whole loan's amounts, so the sums are over the rows. NULL counts as 0.
    fn matches_subtotal(&self, subtotal: &SimpleQueryRow) -> bool {
        let loans = self.group_rows();
        let get_expected =
            |index| (subtotal.get(CELL_OFFSET + index).and_then(parse_units)).unwrap_or(0);
        let rows = Vec::from_iter(loans.values().flatten());
        let sum_cells = |index: usize| {
            (rows.iter()).fold(0_i128, |sum, cells| {
                sum.saturating_add(parse_summand(cells[index]))
            })
        };
        get_expected(1) == rows.len() as i128 * UNITS_PER_CENT
            // `parse_units` truncates each cell by less than one unit.
            && (1..HOLDER_OFFSET).all(|index| get_expected(1 + index).abs_diff(sum_cells(index)) <= rows.len() as u128)
    }

    /// Returns the cells of all current rows of each changed loan.
    fn group_rows(&self) -> HashMap<&str, Vec<Vec<&str>>> {
        // Under a type such as citext, several logged IDs can find the same rows, whose ID has another text.
        let mut subjects = HashMap::new();
        let mut loans = HashMap::<_, Vec<_>>::new();
        for row in &self.rows {
            let subject = row.get(1).unwrap_or_default();
            loans.entry(subject).or_default();
            if let Some(loan_id) = row.get(CELL_OFFSET)
                && *subjects.entry(loan_id).or_insert(subject) == subject
            {
                let cells =
                    (CELL_OFFSET..row.len()).map(|index| row.get(index).unwrap_or_default());
                loans.entry(loan_id).or_default().push(cells.collect());
            }
        }
        loans
    }
}

impl Cursor {
    /// Reads the changes in one round trip, or in two if they can alter a stored `as_of`. After an error that is not transient, a [`SubtotalMismatch`]
    /// or an [`super::newest_as_of::EarlierAsOf`], the book needs a snapshot.
    pub async fn read_changes(
        &self,
        host: &Host,
        connection: &mut Option<Connection>,
    ) -> Result<Changes> {
        let newest_as_of = self.newest_as_of.get_newest();
        let control_text = self.compares_totals.then_some(&*self.control_query.text);
        let (mut changes, mut stored) = self.run_read(host, connection, control_text).await?;
        if !self.compares_totals {
            let changed_as_of = stored.as_ref().map(|(time, _)| time.as_of);
            if self.needs_as_of(&changes, changed_as_of) {
                let as_of_text = Some(&*self.control_query.as_of_text);
                (changes, stored) = self.run_read(host, connection, as_of_text).await?;
            } else if self.precedes_as_of(changed_as_of) {
                changes.stored_as_of.clone_from(&self.stored_as_of);
                return Ok(changes);
            }
        }
        if let Some((time, loan_id)) = stored {
            let expiry = time.build_expiry(changes.started_at, self.max_age)?;
            check_order(time.as_of, newest_as_of)?;
            changes.stored_as_of = Some(StoredAsOf { expiry, loan_id });
        }
        Ok(changes)
    }

    /// Returns whether the cursor has a stored `as_of`, and no changed loan has that or an earlier one.
    fn precedes_as_of(&self, changed_as_of: Option<Timestamp>) -> bool {
        (self.get_stored_as_of())
            .is_some_and(|as_of| changed_as_of.is_none_or(|changed| as_of < changed))
    }

    /// Returns whether the book's stored `as_of` does not follow from the cursor's and that of the changed loans. Its
    /// query can need a scan.
    fn needs_as_of(&self, changes: &Changes, changed_as_of: Option<Timestamp>) -> bool {
        if self.control_query.subtotal_cells.is_none() {
            // Totals that have never had a stored `as_of` can be too slow for a read.
            let has_had_as_of = self.newest_as_of.get_newest() != Timestamp::default();
            return !changes.rows.is_empty() && (self.stored_as_of.is_some() || has_had_as_of);
        }
        let oldest_loan_id =
            (self.stored_as_of.as_ref()).and_then(|stored| stored.loan_id.as_deref());
        self.precedes_as_of(changed_as_of)
            && (changes.rows.iter())
                .any(|row| oldest_loan_id.is_none_or(|id| row.get(1) == Some(id)))
    }

    /// `control_text` is a query of [`ControlQuery`]. Also returns its stored `as_of`, or without it the changed loans' least.
    async fn run_read(
        &self,
        host: &Host,
        connection: &mut Option<Connection>,
        control_text: Option<&str>,
    ) -> Result<(Changes, Option<StoredTime>)> {
        // The fingerprint has its own, later snapshot, so it shows DDL for whose lock the first statement waited.
        let statements = format!(
            "BEGIN ISOLATION LEVEL READ COMMITTED, READ ONLY; {}; \
             SELECT * FROM {}.read_changes({}, {}, {}) UNION ALL SELECT 'snapshot', pg_current_snapshot()::text, {}{}{}; {}; COMMIT",
            format_settings(READ_TIMEOUT),
            self.schema,
            escape_literal(&self.snapshot),
            self.strategy as u8,
            self.branch_means.is_enabled(),
            format_milliseconds("now()"),
            ", NULL".repeat(self.cell_count - 1),
            control_text.map_or(String::new(), |text| format!(" UNION ALL {text}")),
            self.fingerprint_query
        );
        let started_at = Instant::now();
        let mut all_rows =
            (host.run_hedged(connection, &statements).await).with_context(|| host.label.clone())?;
        ensure!(
            all_rows
                .pop()
                .is_some_and(|row| row.get(0) == Some(&self.fingerprint)),
            "a table, a view, a trigger, the date or the server has changed"
        );
        let (mut snapshot, mut rows, mut control_rows) = (None, Vec::new(), Vec::new());
        let (mut subtotal, mut as_of_row, mut branch_rows) = (None, None, Vec::new());
        for row in all_rows {
            match row.get(0) {
                Some("loan") => rows.push(row),
                Some("branch") => branch_rows.push((row.get(1).unwrap_or_default().parse()?, row)),
                Some("damaged") => {
                    let index = row.get(1).unwrap_or_default();
                    tracing::error!(
                        index,
                        "an index lacks a written row; run REINDEX, and check the others with amcheck"
                    );
                    bail!("the index {index} lacks a written row")
                }
                Some("control") => control_rows.push(row),
                Some("as_of") => as_of_row = Some(row),
                Some("subtotal") => subtotal = Some(row),
                Some("snapshot") => {
                    let read_at = row.get(CELL_OFFSET).and_then(parse_milliseconds);
                    snapshot = row.get(1).map(String::from).zip(read_at)
                }
                _ if row.get(1) == Some(NULL_LOAN_ID_SUBJECT) => bail!("a row has a NULL loan_id"),
                _ => match (row.get(1))
                    .and_then(|index| self.reload_causes.get(index.parse::<usize>().ok()?))
                {
                    Some(cause) => bail!("{cause}"),
                    None => bail!("the change log has too many changes, or no longer has all"),
                },
            }
        }
        let control = (self.compares_totals)
            .then(|| self.control_query.parse_rows(&control_rows))
            .transpose()?;
        let (snapshot, read_at) = snapshot.context("the server returned no snapshot")?;
        let stored = match (&control, control_text) {
            (Some(control), _) => (!control.time.is_current()).then_some((control.time, None)),
            (None, Some(_)) => {
                (as_of_row.map(|row| self.control_query.parse_as_of(&row))).transpose()?
            }
            (None, None) => subtotal.as_ref().and_then(|row| {
                let as_of = parse_milliseconds(row.get(CELL_OFFSET)?)?;
                Some((ControlTime { as_of, read_at }, row.get(1).map(String::from)))
            }),
        };
        let changes = Changes {
            snapshot,
            rows,
            branch_rows,
            control,
            stored_as_of: None,
            started_at,
        };
        ensure!(
            subtotal.is_none_or(|row| changes.matches_subtotal(&row)),
            SubtotalMismatch
        );
        Ok((changes, stored))
    }

    pub fn get_stored_as_of(&self) -> Option<Timestamp> {
        self.stored_as_of.as_ref().map(|stored| stored.expiry.as_of)
    }

    /// Records a stored `as_of` of the book, which must be done before the book is used.
    pub async fn record_as_of(&self) -> Result<()> {
        match self.get_stored_as_of() {
            Some(as_of) => self.newest_as_of.record_as_of(as_of).await,
            None => Ok(()),
        }
    }

    /// `changes` must have been read with this cursor or an earlier one. After an error, `book` is unusable.
    pub fn apply_changes(&mut self, changes: &Changes, book: &mut Book) -> Result<()> {
        for (loan_id, mut rows) in changes.group_rows() {
            self.unusable_amounts.remove_loan(loan_id);
            let mut loan_rows = Vec::new();
            for cells in &mut rows {
                let amount_cells = [cells[1], cells[2], cells[3]];
                let row = build_row(cells);
                if let Some(units) = UnusableAmounts::find_units(&row, amount_cells) {
                    self.unusable_amounts.add_row(loan_id, units);
                }
                loan_rows.push(row);
            }
            self.branch_means.remove_loan(loan_id, book);
            book.replace_loan(loan_id, &loan_rows)?;
        }
        for (index, row) in &changes.branch_rows {
            self.branch_means.add_row(*index, row, CELL_OFFSET, book);
        }
        ensure!(!book.is_empty(), "the relation has no rows");
        if let Some(control) = &changes.control {
            control.check_book(book, &self.unusable_amounts)?;
        }
        self.stored_as_of.clone_from(&changes.stored_as_of);
        check_units(book, self.expected_means)?;
        self.branch_means.check_units(book)?;
        (self.stored_as_of.iter()).try_for_each(|stored| stored.expiry.check_age())?;
        self.snapshot.clone_from(&changes.snapshot);
        Ok(())
    }
}
