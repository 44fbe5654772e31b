//! Validates the bank's query, runs it, and converts its rows.

use anyhow::{Context, Result, bail};
use bulwark_sealing::VALUE_COUNT;
use bulwark_types::borrower_id::Spelling;
use tokio_postgres::Row;

use super::{error::QueryError, parameters::QueryTemplate, transaction::Transaction};
use crate::config::AmountUnit;
use crate::{AMOUNT_COLUMNS, Position};

const MAX_ROW_COUNT: usize = 10_000;
/// The `LIMIT` that the agent puts around the query.
pub const ROW_LIMIT: usize = MAX_ROW_COUNT + 1;

/// Why the rows of a borrower give no position.
#[derive(Debug, thiserror::Error)]
pub enum RowError {
    #[error("the query returned more than {MAX_ROW_COUNT} rows")]
    TooManyRows,
    #[error("column {0}: the amount is NULL")]
    Null(&'static str),
    #[error("column {0}: the amount is not an integer number of cents")]
    NotAnInteger(&'static str),
}

#[derive(Clone, Copy)]
pub enum PlanKind {
    /// Runs the query, and has the row count of each node.
    Executed,
    /// The same for the rows with a positive balance. The planner moves that filter into each `UNION` branch, if it can.
    ExecutedForDebt,
    Estimated,
    /// Does not depend on the ID, so the planner removes no `UNION` branch for it.
    Generic,
}

/// The bank's query, after the server has shown that it depends on `$1` and has the columns.
pub struct ValidatedQuery {
    template: QueryTemplate,
    /// The select list that gives each amount in cents, as text.
    columns: String,
    /// The `WHERE` clause of [`PlanKind::ExecutedForDebt`].
    debt_filter: String,
}

impl ValidatedQuery {
    pub async fn new(transaction: &Transaction, query: &str, unit: AmountUnit) -> Result<Self> {
        let (suffix, factor) = match unit {
            AmountUnit::Cents => ("cents", 1),
            AmountUnit::Dollars => ("dollars", 100),
        };
        let names = AMOUNT_COLUMNS.map(|column| column.replace("cents", suffix));
        let columns = names.each_ref().map(|column| {
            // A cast through text rounds nothing. A `float8` has 15 significant digits, which its
            // cast keeps: 2100.30 times 100 is 210030.00000000003.
            format!(
                "(CASE pg_typeof({column}) WHEN 'float8'::regtype THEN {column}::text::float8::numeric \
                 ELSE {column}::text::numeric END * {factor})::text"
            )
        });
        let query = Self {
            template: QueryTemplate::new(transaction, query).await?,
            columns: columns.join(", "),
            debt_filter: format!("WHERE {}::text::numeric > 0", names[0]),
        };
        let rows = query.run_statement(transaction, "", "", &[&[None]]).await;
        let rows = rows.map_err(QueryError::add_message)?;
        match parse_rows(&rows) {
            Ok(loans) if sum_loans(&loans).get_amounts() == [0; VALUE_COUNT] => Ok(query),
            Err(RowError::Null(column)) if rows.len() == 1 => bail!(
                "the query returns NULL in {column} for an unknown borrower; return one row for each loan instead of an aggregate"
            ),
            _ => bail!("the query returns debt for the ID NULL; it must filter by $1"),
        }
    }

    /// Returns how many of one ID's `spellings` can find different rows. As numbers, all are equal.
    pub fn count_distinct_ids(&self, spellings: &[Spelling]) -> usize {
        match self.template.has_only_numeric_parameters() {
            true => 1,
            false => spellings.len(),
        }
    }

    /// Returns the rows of each ID of `id_groups`, from one statement. The server plans the query
    /// once for each group.
    pub async fn fetch_rows(
        &self,
        transaction: &Transaction,
        id_groups: &[&[Option<&str>]],
    ) -> Result<Vec<Vec<Row>>, QueryError> {
        let mut row_sets = vec![Vec::new(); id_groups.iter().map(|ids| ids.len()).sum()];
        for row in self.run_statement(transaction, "", "", id_groups).await? {
            row_sets[row.try_get::<_, i32>(VALUE_COUNT)? as usize].push(row);
        }
        Ok(row_sets)
    }

    /// Returns the plan for `borrower_id`.
    pub async fn fetch_plan(
        &self,
        transaction: &Transaction,
        borrower_id: &str,
        kind: PlanKind,
    ) -> Result<serde_json::Value> {
        let (options, id_count) = match kind {
            PlanKind::Executed | PlanKind::ExecutedForDebt => ("ANALYZE, TIMING false,", 1),
            PlanKind::Estimated => ("", 1),
            // Several IDs share one plan.
            PlanKind::Generic => ("", 2),
        };
        let prefix = format!("EXPLAIN ({options} VERBOSE, FORMAT JSON) ");
        let filter = match kind {
            PlanKind::ExecutedForDebt => &self.debt_filter,
            _ => "",
        };
        let ids = [Some(borrower_id); 2];
        let rows = (self.run_statement(transaction, &prefix, filter, &[&ids[..id_count]])).await?;
        Ok((rows.first().context("the server returned no plan")?).try_get(0)?)
    }

    /// Each row has the amounts, and the index of its ID among all those of `id_groups`.
    async fn run_statement(
        &self,
        transaction: &Transaction,
        prefix: &str,
        filter: &str,
        id_groups: &[&[Option<&str>]],
    ) -> Result<Vec<Row>, QueryError> {
        let (columns, limit) = (&self.columns, ROW_LIMIT);
        let (mut branches, mut parameters) = (Vec::new(), Vec::new());
        let mut first_index = 0;
        for &ids in id_groups {
            match *ids {
                [] => {}
                [borrower_id] => {
                    let subquery = self.template.build_subquery(borrower_id, &mut parameters);
                    branches.push(format!(
                        "(SELECT {columns}, {first_index} FROM {subquery} {filter} LIMIT {limit})"
                    ));
                }
                _ => {
                    let rows = Vec::from_iter((first_index..).zip(ids).map(|(index, &id)| {
                        let placeholders = self.template.bind_id(id, &mut parameters);
                        format!("({index}, {})", placeholders.join(", "))
                    }));
                    let subquery = self.template.build_lateral_subquery("bulwark_ids");
                    branches.push(format!(
                        "(SELECT loans.*, bulwark_ids.column1 FROM (VALUES {}) AS bulwark_ids, \
                         LATERAL (SELECT {columns} FROM {subquery} {filter} LIMIT {limit}) AS loans)",
                        rows.join(", ")
                    ));
                }
            }
            first_index += ids.len();
        }
        let statement = format!("{prefix}{}", branches.join(" UNION ALL "));
        transaction.run_statement(&statement, &parameters).await
    }
}

/// Returns the position of each row.
pub fn parse_rows(rows: &[Row]) -> Result<Vec<Position>, RowError> {
    if rows.len() > MAX_ROW_COUNT {
        return Err(RowError::TooManyRows);
    }
    let parse_row = |row: &Row| {
        let mut amounts = [0; VALUE_COUNT];
        for (index, column) in AMOUNT_COLUMNS.into_iter().enumerate() {
            let text: &str = row.try_get(index).map_err(|_| RowError::Null(column))?;
            let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
            amounts[index] = (integer.parse().ok())
                .filter(|_| fraction.bytes().all(|digit| digit == b'0'))
                .ok_or(RowError::NotAnInteger(column))?;
        }
        Ok(Position::from_row(amounts, true))
    };
    rows.iter().map(parse_row).collect()
}

pub fn sum_loans(loans: &[Position]) -> Position {
    let mut position = Position::default();
    loans.iter().for_each(|loan| position.add_position(loan));
    position
}
