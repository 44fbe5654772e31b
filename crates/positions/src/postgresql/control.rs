//! The control record. It is always read in the same snapshot as the rows that it is compared with.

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

#[derive(Clone)]
pub struct ControlQuery {
    /// Returns `'control'`, the transaction's time and the record, in as many columns as `read_changes` has.
    pub text: String,
    /// Returns `'as_of'`, the transaction's time, the record's `as_of`, and the `loan_id` of a row that has it, if the
    /// relation has that column. It has as many columns as `text`.
    pub as_of_text: String,
    pub relation_name: String,
    /// Set if the relation has a `loan_id`: the record's cells, as aggregates over its rows in `source`.
    pub subtotal_cells: Option<String>,
}

/// The `as_of` of a control record.
#[derive(Clone, Copy)]
pub struct ControlTime {
    pub as_of: Timestamp,
    /// The start of the transaction, by the server's clock.
    pub read_at: Timestamp,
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

/// Returns the `loan_id` in a row of [`ControlQuery::as_of_text`].
pub fn parse_oldest_loan_id(row: &SimpleQueryRow) -> Option<String> {
    row.get(3).map(String::from)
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
        let mut cells = vec![format_milliseconds(as_of), format!("{row_count}::text")];
        cells.extend(sums.iter().map(|sum| format!("{sum}::text")));
        cells.resize(loan_columns.cells.len(), "NULL::text".into());
        let (now, cells, name) = (
            format_milliseconds("now()"),
            cells.join(", "),
            &relation.name,
        );
        let (id_cell, order) = match loan_id {
            Some(_) => ("loan_id", "ORDER BY as_of"),
            None => ("NULL", ""),
        };
        Ok(Self {
            as_of_text: format!(
                "(SELECT 'as_of'::text, {now}, {}, loan_id::text{} FROM (SELECT as_of, {id_cell} AS loan_id FROM {name} {order} LIMIT 1) AS source)",
                format_milliseconds("source.as_of"),
                ", NULL".repeat(loan_columns.cells.len() - 2)
            ),
            text: format!("(SELECT 'control'::text, {now}, {cells} FROM {name} AS source LIMIT 2)"),
            relation_name: name.clone(),
            subtotal_cells: loan_id.map(|_| cells),
        })
    }

    /// Returns whether the `as_of` of `time` is stored, and if each loan has one, a loan with that `as_of`. Needs the
    /// transaction that has read `time`.
    pub async fn inspect_as_of(
        &self,
        connection: &Connection,
        time: ControlTime,
    ) -> Result<(bool, Option<String>)> {
        if time.as_of == time.read_at {
            return Ok((false, None));
        }
        // A source's clock can be ahead. Unlike `clock_timestamp()`, its time is the same in a later millisecond.
        connection.query_row("SELECT pg_sleep(0.001)").await?;
        let rows = (connection.run_statements(&self.as_of_text, SNAPSHOT_TIMEOUT)).await?;
        let row = rows.first().context("control_relation has no rows")?;
        let is_stored = time.has_stored_as_of() || self.parse_time(row)?.as_of == time.as_of;
        Ok((is_stored, parse_oldest_loan_id(row)))
    }

    /// Parses a row of `text` or of `as_of_text`.
    pub fn parse_time(&self, row: &SimpleQueryRow) -> Result<ControlTime> {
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
