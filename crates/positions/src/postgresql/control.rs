//! The control record. It is always read in the same snapshot as the rows that it is compared with.
//!
//! Invariant: in a followed book, every `as_of` other than the reading transaction's `now()` is a stored one.

use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use bulwark_types::{
    book::{BookRefusal, is_postdated},
    time::Timestamp,
};
use metrics::gauge;
use tokio::time::Instant;
use tokio_postgres::SimpleQueryRow;

use super::{
    catalog::{Column, Relation},
    columns::{Columns, LoanColumns, UNITS_PER_CENT, format_row_sum, parse_cents, parse_units},
    connection::Connection,
    timing::SNAPSHOT_TIMEOUT,
    unusable_amounts::{UnitSums, UnusableAmounts},
};
use crate::{AMOUNT_COLUMNS, Book, ControlRecord, check_age};

/// The `as_of` of a row in `source`, or NULL unless that is stored.
pub const STORED_AS_OF: &str = "nullif(source.as_of, now())";

#[derive(Clone)]
pub struct ControlQuery {
    /// Returns `'control'`, the transaction's time and the record, in as many columns as `read_changes` has.
    pub text: String,
    /// Returns `'as_of'`, the transaction's time, the least stored `as_of`, and the `loan_id` of a row that has it, if the
    /// relation has that column. It has as many columns as `text`, and no row without a stored `as_of`.
    pub as_of_text: String,
    pub relation_name: String,
    /// Set if the relation has a `loan_id`: the record's cells, as aggregates over its rows in `source`, with their least
    /// stored `as_of`.
    pub subtotal_cells: Option<String>,
}

/// The `as_of` of a control record.
#[derive(Clone, Copy)]
pub struct ControlTime {
    pub as_of: Timestamp,
    /// The start of the transaction, by the server's clock.
    pub read_at: Timestamp,
}

/// A stored `as_of` as one transaction has read it, and the `loan_id` of a row that has it.
pub type StoredTime = (ControlTime, Option<String>);

/// The least stored `as_of` of a followed book.
#[derive(Clone)]
pub struct StoredAsOf {
    pub expiry: Expiry,
    /// If the control relation has a row for each loan, one with that `as_of`. It rises only if this loan changes.
    pub loan_id: Option<String>,
}

pub struct Control {
    pub time: ControlTime,
    row_count: u64,
    totals: UnitSums,
    /// The totals have a joint loan once for each of its rows. Otherwise they may also have it once.
    sums_rows: bool,
}

/// When a book exceeds `max_age_seconds`, by the server's clock or the agent's.
#[derive(Clone, Copy)]
pub struct Expiry {
    pub as_of: Timestamp,
    read_at: (Timestamp, Instant),
    max_age: Duration,
}

pub fn format_milliseconds(timestamp: &str) -> String {
    format!("floor(extract(epoch FROM {timestamp}) * 1000)::bigint::text")
}

pub fn parse_milliseconds(text: &str) -> Option<Timestamp> {
    text.parse().ok().map(Timestamp)
}

impl ControlQuery {
    pub fn new(
        relation: &Relation,
        columns: Vec<Column>,
        loan_columns: &LoanColumns,
    ) -> Result<Self> {
        let mut columns = Columns(columns);
        let as_of = columns.take_column("as_of")?;
        ensure!(
            as_of.output_function == "timestamptz_out",
            "the column as_of has the type {}, expected timestamptz",
            as_of.type_name
        );
        columns.take_column("row_count")?;
        let amounts = columns.take_amounts()?;
        let loan_id = columns.take_column("loan_id").ok();
        let (as_of, row_count, sums) = match &loan_id {
            None => ("source.as_of", "source.row_count", amounts),
            Some(column) if column.type_name == loan_columns.loan_id_type => {
                let sums = amounts.iter().map(|cell| format_row_sum(cell)).collect();
                ("min(source.as_of)", "sum(source.row_count)", sums)
            }
            Some(column) => bail!(
                "the column loan_id has the type {}, expected {}",
                column.type_name,
                loan_columns.loan_id_type
            ),
        };
        let format_cells = |as_of: &str| {
            let mut cells = vec![format_milliseconds(as_of), format!("{row_count}::text")];
            cells.extend(sums.iter().map(|sum| format!("{sum}::text")));
            cells.resize(loan_columns.cells.len(), "NULL::text".into());
            cells.join(", ")
        };
        let (now, cells, name) = (
            format_milliseconds("now()"),
            format_cells(as_of),
            &relation.name,
        );
        let (id_cell, order) = match loan_id {
            Some(_) => ("loan_id", "ORDER BY as_of"),
            None => ("NULL", ""),
        };
        Ok(Self {
            as_of_text: format!(
                "(SELECT 'as_of'::text, {now}, {}, loan_id::text{} FROM (SELECT as_of, {id_cell} AS loan_id FROM {name} WHERE as_of IS DISTINCT FROM now() {order} LIMIT 1) AS source)",
                format_milliseconds("source.as_of"),
                ", NULL".repeat(loan_columns.cells.len() - 2)
            ),
            text: format!("(SELECT 'control'::text, {now}, {cells} FROM {name} AS source LIMIT 2)"),
            relation_name: name.clone(),
            subtotal_cells: loan_id.map(|_| format_cells(&format!("min({STORED_AS_OF})"))),
        })
    }

    /// Returns the least stored `as_of`, and a loan that has it. Needs the transaction that has read `time`.
    pub async fn read_stored_as_of(
        &self,
        connection: &Connection,
        time: ControlTime,
    ) -> Result<Option<StoredTime>> {
        if self.subtotal_cells.is_none() && time.is_current() {
            return Ok(None);
        }
        let select_as_of = async || {
            let rows = (connection.run_statements(&self.as_of_text, SNAPSHOT_TIMEOUT)).await?;
            rows.first().map(|row| self.parse_as_of(row)).transpose()
        };
        let stored = select_as_of().await?;
        if let Some((time, _)) = stored.as_ref().filter(|(time, _)| !time.has_stored_as_of()) {
            // A source's clock can be ahead, but its time is the same in a later millisecond.
            connection.query_row("SELECT pg_sleep(0.001)").await?;
            ensure!(
                (select_as_of().await?).is_some_and(|(next, _)| next.as_of == time.as_of),
                "the as_of of {} changes within a transaction, so it cannot be told from a stored time; use now() instead of clock_timestamp() or statement_timestamp()",
                self.relation_name
            );
        }
        Ok(stored)
    }

    /// Parses the time and the `loan_id` in a row of `as_of_text`.
    pub fn parse_as_of(&self, row: &SimpleQueryRow) -> Result<StoredTime> {
        Ok((self.parse_time(row)?, row.get(3).map(String::from)))
    }

    /// Parses a row of `text` or of `as_of_text`.
    fn parse_time(&self, row: &SimpleQueryRow) -> Result<ControlTime> {
        Ok(ControlTime {
            read_at: (row.get(1).and_then(parse_milliseconds))
                .context("the server's time is invalid")?,
            as_of: (row.get(2).and_then(parse_milliseconds))
                .with_context(|| format!("{} has a NULL or invalid as_of", self.relation_name))?,
        })
    }

    pub fn parse_rows(&self, rows: &[SimpleQueryRow]) -> Result<Control> {
        let name = &self.relation_name;
        let [row] = rows else {
            bail!(
                "{name} has {} rows, expected 1",
                if rows.is_empty() { "no" } else { "several" }
            );
        };
        let describe_cell = |column: &str| format!("{name} has a NULL or invalid {column}");
        let mut totals = UnitSums::default();
        for (index, total) in totals.iter_mut().enumerate() {
            *total = (row.get(4 + index).and_then(parse_units))
                .with_context(|| describe_cell(AMOUNT_COLUMNS[index]))?;
        }
        Ok(Control {
            time: self.parse_time(row)?,
            row_count: (row
                .get(3)
                .and_then(|text| parse_cents(text)?.try_into().ok()))
            .with_context(|| describe_cell("row_count"))?,
            totals,
            sums_rows: self.subtotal_cells.is_some(),
        })
    }
}

impl ControlTime {
    /// Returns whether `as_of` is the transaction's `now()`.
    pub fn is_current(&self) -> bool {
        self.as_of == self.read_at
    }

    /// Returns whether `as_of` is not just the server's clock.
    pub fn has_stored_as_of(&self) -> bool {
        self.as_of < self.read_at
    }

    /// Returns whether `as_of` is in the future by the server's clock. The transaction began after `started_at`.
    pub fn is_postdated(&self, started_at: Instant) -> bool {
        let elapsed_ms = started_at.elapsed().as_millis() as u64;
        is_postdated(self.as_of, self.read_at.add_ms(elapsed_ms))
    }

    /// Fails if `as_of` is in the future or too old. The transaction began after `started_at`.
    pub fn build_expiry(&self, started_at: Instant, max_age: Duration) -> Result<Expiry> {
        ensure!(
            !self.is_postdated(started_at),
            BookRefusal::Future(self.as_of)
        );
        let expiry = Expiry {
            as_of: self.as_of,
            read_at: (self.read_at, started_at),
            max_age,
        };
        expiry.check_age()?;
        Ok(expiry)
    }
}

impl Control {
    pub fn check_book(&self, book: &Book, unusable_amounts: &UnusableAmounts) -> Result<()> {
        let [by_rows, by_loans] = unusable_amounts.get_totals().map(|unusable_totals| {
            let get_cents = |index: usize| {
                let units = self.totals[index].saturating_sub(unusable_totals[index]);
                units
                    .saturating_add(UNITS_PER_CENT / 2)
                    .div_euclid(UNITS_PER_CENT)
            };
            let record = ControlRecord {
                as_of: self.time.as_of,
                row_count: self.row_count,
                totals: std::array::from_fn(get_cents),
            };
            book.check_control(&record)?;
            match self.sums_rows {
                true => book.check_row_sums(record.totals),
                false => Ok(()),
            }
        });
        (if self.sums_rows { by_rows } else { by_rows.or(by_loans) }).context(
            "the relation differs from control_relation, which must change in the same transaction as the loans",
        )
    }
}

impl Expiry {
    fn get_time(&self) -> Timestamp {
        let (server_time, instant) = self.read_at;
        (server_time.add_ms(instant.elapsed().as_millis() as u64)).max(SystemTime::now().into())
    }

    pub fn check_age(&self) -> Result<()> {
        Ok(check_age(self.as_of, self.get_time(), self.max_age)?)
    }

    pub fn export_metrics(&self) {
        gauge!("bulwark_agent_book_age_seconds").set(Duration::from_millis(
            self.get_time().get_ms_since(self.as_of),
        ));
        gauge!("bulwark_agent_book_max_age_seconds").set(self.max_age);
    }
}
