//! Validates the bank's query, runs it, and converts its rows.

use std::error::Error;

use anyhow::{Result, anyhow, bail, ensure};
use bulwark_protocol::sealing::VALUE_COUNT;
use bytes::BytesMut;
use tokio::time::timeout;
use tokio_postgres::{
    Column, Row,
    error::SqlState,
    types::{Format, IsNull, ToSql, Type, to_sql_checked},
};

use super::transaction::{RESPONSE_TIMEOUT, Transaction};
use crate::positions::{AMOUNT_COLUMNS, Position};

const MAX_ROW_COUNT: usize = 10_000;
/// IDs that no borrower has, for a text, a UUID and an integer column.
const ABSENT_IDS: [&str; 3] = [
    "no-borrower-98765432109876",
    "ffffffff-ffff-ffff-ffff-fffffffffffe",
    "-32767",
];
const NUMBER_TYPES: [Type; 6] = [
    Type::INT2,
    Type::INT4,
    Type::INT8,
    Type::NUMERIC,
    Type::FLOAT4,
    Type::FLOAT8,
];
const TEXT_TYPES: [Type; 3] = [Type::TEXT, Type::VARCHAR, Type::BPCHAR];

/// A statement failed. `Display` omits the server's message, which can quote an ID or an amount.
#[derive(Debug, thiserror::Error)]
pub enum QueryError {
    #[error("the server did not answer the query within {RESPONSE_TIMEOUT:?}")]
    NoResponse,
    #[error("the connection failed during the query")]
    ConnectionLost,
    #[error("the query failed with SQLSTATE {}{}", .state.code(), get_hint(.state))]
    Server { state: SqlState, message: String },
}

fn get_hint(state: &SqlState) -> &'static str {
    match *state {
        SqlState::LOCK_NOT_AVAILABLE => " (a table is locked)",
        SqlState::QUERY_CANCELED => " (it timed out; is the borrower column indexed?)",
        _ => "",
    }
}

impl QueryError {
    fn has_class(&self, classes: &[&str]) -> bool {
        matches!(self, Self::Server { state, .. } if classes.iter().any(|class| state.code().starts_with(class)))
    }

    /// Returns whether the cause is a connection, a lock, a shutdown or a conflict with recovery.
    pub fn is_transient(&self) -> bool {
        !matches!(self, Self::Server { .. }) || self.has_class(&["08", "40", "55P03", "57P"])
    }

    /// For a statement without a real borrower ID: adds the server's message if it is about the schema.
    fn add_message(self) -> anyhow::Error {
        let is_about_schema = self.has_class(&["08P01", "0A", "25", "3F", "42", "55000"]);
        match &self {
            Self::Server { message, .. } if is_about_schema => {
                let remedy = match message.contains("row-level security") {
                    true => {
                        "; a policy can hide debt, so give the role BYPASSRLS, or query a view that the table's owner owns"
                    }
                    false => "",
                };
                anyhow!("{self}: {message}{remedy}")
            }
            _ => self.into(),
        }
    }
}

/// Why the rows of a borrower give no position.
#[derive(Debug, thiserror::Error)]
pub enum RowError {
    #[error("the query returned more than {MAX_ROW_COUNT} rows")]
    TooManyRows,
    #[error("column {0}: the amount is NULL")]
    Null(&'static str),
    #[error("column {0}: the amount is not an integer number of cents")]
    NotAnInteger(&'static str),
    #[error(
        "column {0}: the amount has decimals, so its unit may not be cents; multiply it by 100, or by 1 if it is in cents"
    )]
    Decimal(&'static str),
}

/// A parameter in text format, which the server converts to whatever type it has.
#[derive(Debug)]
struct TextParameter<'a>(Option<&'a str>);

impl ToSql for TextParameter<'_> {
    fn to_sql(&self, _: &Type, out: &mut BytesMut) -> Result<IsNull, Box<dyn Error + Sync + Send>> {
        self.0.to_sql(&Type::TEXT, out)
    }

    fn accepts(_: &Type) -> bool {
        true
    }

    fn encode_format(&self, _: &Type) -> Format {
        Format::Text
    }

    to_sql_checked!();
}

async fn run_statement(
    transaction: &Transaction,
    statement: &str,
    parameter: Option<(Option<&str>, &Type)>,
) -> Result<Vec<Row>, QueryError> {
    let parameter = parameter.map(|(text, r#type)| (TextParameter(text), r#type));
    let parameters = Vec::from_iter(
        (parameter.iter()).map(|(text, r#type)| (text as &(dyn ToSql + Sync), Type::clone(r#type))),
    );
    let rows = transaction.get_client().query_typed(statement, &parameters);
    let result = (timeout(RESPONSE_TIMEOUT, rows).await).map_err(|_| QueryError::NoResponse)?;
    result.map_err(|error| match error.as_db_error() {
        Some(error) => QueryError::Server {
            state: error.code().clone(),
            message: error.message().to_owned(),
        },
        None => QueryError::ConnectionLost,
    })
}

/// The bank's query, after the server has shown that it depends on `$1` and has usable columns.
pub struct ValidatedQuery {
    statement: String,
    parameter_type: Type,
    /// Whether the query multiplies the column. Otherwise `400000.00` is probably not in cents.
    is_multiplied: [bool; VALUE_COUNT],
    absent_id: &'static str,
}

impl ValidatedQuery {
    pub async fn new(transaction: &Transaction, query: &str) -> Result<Self> {
        // The line break ends a trailing comment.
        let subquery = format!(
            "({}\n) AS positions",
            query.trim_end().trim_end_matches(';')
        );
        transaction.run_commands("SAVEPOINT validation").await?;
        let (parameter_type, row) = describe_query(transaction, &subquery).await?;
        row.columns().iter().try_for_each(validate_column)?;
        // A cast to text rounds nothing.
        let columns = AMOUNT_COLUMNS
            .map(|column| format!("{column}::text"))
            .join(", ");
        let mut validated = Self {
            statement: format!(
                "SELECT {columns} FROM {subquery} LIMIT {}",
                MAX_ROW_COUNT + 1
            ),
            parameter_type,
            is_multiplied: [false; VALUE_COUNT],
            absent_id: ABSENT_IDS[0],
        };
        let mut result = validated.fetch_rows(transaction, validated.absent_id).await;
        for next_id in &ABSENT_IDS[1..] {
            if result.as_ref().is_err_and(|error| error.has_class(&["22"])) {
                transaction.run_commands("ROLLBACK TO validation").await?;
                validated.absent_id = next_id;
                result = validated.fetch_rows(transaction, next_id).await;
            }
        }
        for (index, column) in row.columns().iter().enumerate() {
            if result.is_ok() && *column.type_() == Type::NUMERIC {
                let statement = format!("SELECT {} FROM {subquery}", column.name());
                validated.is_multiplied[index] =
                    (validated.has_multiplication(transaction, &statement)).await?;
            }
        }
        validated.check_absent_rows(result)?;
        Ok(validated)
    }

    /// Returns whether a node in the plan of `statement` outputs a product. The planner expands
    /// views and simple functions, and omits the columns that the statement does not need.
    async fn has_multiplication(&self, transaction: &Transaction, statement: &str) -> Result<bool> {
        let statement = format!("EXPLAIN (VERBOSE, COSTS OFF) {statement}");
        let parameter = (Some(self.absent_id), &self.parameter_type);
        let rows = (run_statement(transaction, &statement, Some(parameter)).await)
            .map_err(QueryError::add_message)?;
        let mut lines = rows.iter().filter_map(|row| row.try_get::<_, &str>(0).ok());
        Ok(lines.any(|line| line.trim_start().starts_with("Output: ") && line.contains(" * ")))
    }

    pub async fn fetch_rows(
        &self,
        transaction: &Transaction,
        borrower_id: &str,
    ) -> Result<Vec<Row>, QueryError> {
        let parameter = (Some(borrower_id), &self.parameter_type);
        run_statement(transaction, &self.statement, Some(parameter)).await
    }

    /// Checks that the query succeeds, and finds no debt, for an ID that no borrower has.
    pub async fn check_absent_borrower(&self, transaction: &Transaction) -> Result<()> {
        self.check_absent_rows(self.fetch_rows(transaction, self.absent_id).await)
    }

    fn check_absent_rows(&self, result: Result<Vec<Row>, QueryError>) -> Result<()> {
        let rows = result.map_err(QueryError::add_message)?;
        match self.sum_rows(&rows) {
            Ok(position) if position.get_amounts() == [0; VALUE_COUNT] => Ok(()),
            Err(RowError::Null(column)) if rows.len() == 1 => bail!(
                "the query returns NULL in {column} for an unknown borrower; return the loans' rows instead of an aggregate, or write COALESCE(SUM(x), 0)"
            ),
            _ => {
                bail!("the query returns debt for an ID that no borrower has; it must filter by $1")
            }
        }
    }

    pub fn sum_rows(&self, rows: &[Row]) -> Result<Position, RowError> {
        if rows.len() > MAX_ROW_COUNT {
            return Err(RowError::TooManyRows);
        }
        let mut position = Position::default();
        for row in rows {
            let mut amounts = [0; VALUE_COUNT];
            for (index, column) in AMOUNT_COLUMNS.into_iter().enumerate() {
                let text = row.try_get(index).map_err(|_| RowError::Null(column))?;
                amounts[index] = parse_cents(text, column, self.is_multiplied[index])?;
            }
            position.add_position(&Position::from_row(amounts));
        }
        Ok(position)
    }
}

/// Zero and a product, such as `4000.00 * 100`, may have a fraction of zeros.
fn parse_cents(text: &str, column: &'static str, is_multiplied: bool) -> Result<i64, RowError> {
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    let cents = (integer.parse().ok())
        .filter(|_| fraction.bytes().all(|digit| digit == b'0'))
        .ok_or(RowError::NotAnInteger(column))?;
    match fraction.is_empty() || is_multiplied || cents == 0 {
        true => Ok(cents),
        false => Err(RowError::Decimal(column)),
    }
}

/// Returns the type of `$1`, and a row that has the types of the amounts.
///
/// The server infers the type where it can: compared with `text`, a `char(n)` column cannot use its index.
async fn describe_query(transaction: &Transaction, subquery: &str) -> Result<(Type, Row)> {
    let columns = AMOUNT_COLUMNS.join(", ");
    let statement =
        format!("SELECT {columns} FROM (SELECT) AS one_row LEFT JOIN {subquery} ON false");
    let mut parameter_type = Type::UNKNOWN;
    let mut result = run_statement(transaction, &statement, Some((None, &parameter_type))).await;
    if result.as_ref().is_err_and(|error| error.has_class(&["42"])) {
        transaction.run_commands("ROLLBACK TO validation").await?;
        ensure!(
            run_statement(transaction, &statement, None).await.is_err(),
            "the query does not use $1, the borrower ID; write it without quotes"
        );
        transaction.run_commands("ROLLBACK TO validation").await?;
        parameter_type = Type::TEXT;
        result = run_statement(transaction, &statement, Some((None, &parameter_type))).await;
    }
    let row = result.map_err(QueryError::add_message)?.pop();
    Ok((parameter_type, row.ok_or(QueryError::ConnectionLost)?))
}

fn validate_column(column: &Column) -> Result<()> {
    let (name, r#type) = (column.name(), column.type_());
    ensure!(
        NUMBER_TYPES.contains(r#type) || TEXT_TYPES.contains(r#type),
        "column {name} has the type {type}, expected an integer type or numeric"
    );
    // The modifier is -1, or 4 more than the precision and the signed 11-bit scale.
    let has_decimals = *r#type == Type::NUMERIC
        && column.type_modifier() >= 4
        && (1..1024).contains(&((column.type_modifier() - 4) & 0x7ff));
    ensure!(
        !has_decimals || column.table_oid().is_none(),
        "column {name} is a stored numeric with decimals, so its unit may not be cents; multiply it by 100, or by 1 if it is in cents"
    );
    Ok(())
}
