//! Maps a relation's columns to the book's contract. Every cell is read as text, and no amount is rounded.

use anyhow::{Context, Result, bail, ensure};
use bulwark_types::borrower_id::IdSchemes;
use postgres_protocol::escape::escape_identifier;

use super::{catalog::Column, definitions::Definitions, numeric_ids::has_unpadded_number};
use crate::{AMOUNT_COLUMNS, config::PostgresqlConfig};

/// The cells of a row before its holders: `loan_id` and the amounts.
pub const HOLDER_OFFSET: usize = 1 + AMOUNT_COLUMNS.len();
const FRACTION_DIGIT_COUNT: usize = 12;
/// The resolution of an amount that is not a whole number of cents.
pub const UNITS_PER_CENT: i128 = 10_i128.pow(FRACTION_DIGIT_COUNT as u32);
/// Above every `bigint`, and small enough for sums in [`UNITS_PER_CENT`].
const MAX_SUMMED_CENTS: i128 = 10_i128.pow(19);

/// The SQL expressions of a row's cells: `loan_id`, the amounts in cents, and the holders.
/// They refer to the relation as `source`.
pub struct LoanColumns {
    pub cells: Vec<String>,
    pub loan_id_type: String,
    holder_columns: Vec<Column>,
}

impl LoanColumns {
    pub fn new(columns: Vec<Column>, config: &PostgresqlConfig) -> Result<Self> {
        let mut columns = Columns(columns);
        let loan_id = columns.take_column("loan_id")?;
        let mut cells = vec![format_id(&loan_id)?];
        cells.extend(columns.take_amounts()?);
        let mut holder_columns = Vec::new();
        for name in ["borrower_id"]
            .into_iter()
            .chain(config.co_borrower_columns.iter().map(String::as_str))
        {
            let column = columns.take_column(name)?;
            cells.push(format_id(&column)?);
            holder_columns.push(column);
        }
        if let Some(column) =
            (columns.0.iter()).find(|column| !config.ignored_columns.contains(&column.name))
        {
            bail!(
                "the column {0:?} is not declared; remove it from the relation, or add it to co_borrower_columns if it has a further holder's ID, and else to ignored_columns",
                column.name
            );
        }
        Ok(Self {
            cells,
            loan_id_type: loan_id.type_name,
            holder_columns,
        })
    }

    /// Fails if a holder's column of the relation is or was a number, and that gives two IDs of `id_schemes` one value.
    pub fn check_holder_types(
        &self,
        id_schemes: &IdSchemes,
        definitions: &Definitions,
        relation_oid: u32,
    ) -> Result<()> {
        for column in self
            .holder_columns
            .iter()
            .filter(|_| id_schemes.needs_leading_zeros())
        {
            ensure!(
                !(is_integer(column)
                    || column.output_function == "numeric_out"
                    || has_unpadded_number(definitions, relation_oid, column.number)?),
                "the column {} is numeric or the text of a number, but under the consortium's ID schemes an ID without its leading zeros is another borrower's; pad each ID to the length of its own scheme with lpad",
                column.name
            );
        }
        Ok(())
    }
}

/// The columns that have no meaning yet.
pub struct Columns(pub Vec<Column>);

impl Columns {
    pub fn take_column(&mut self, name: &str) -> Result<Column> {
        let index = self.0.iter().position(|column| column.name == name);
        Ok(self
            .0
            .remove(index.with_context(|| format!("the column {name} is missing"))?))
    }

    /// Returns an SQL expression for each amount in cents. The name of its column has its unit.
    pub fn take_amounts(&mut self) -> Result<Vec<String>> {
        let take_amount = |cents_name: &str| {
            let dollars_name = cents_name.replace("_cents", "_dollars");
            let (column, factor) = match (
                self.take_column(cents_name),
                self.take_column(&dollars_name),
            ) {
                (Ok(column), Err(_)) => (column, ""),
                (Err(_), Ok(column)) => (column, " * 100"),
                _ => bail!("exactly one of the columns {cents_name} and {dollars_name} must exist"),
            };
            let name = &column.name;
            match column.output_function.as_str() {
                _ if is_integer(&column) && factor.is_empty() => Ok(format!("source.{name}")),
                "int2out" | "int4out" | "int8out" | "numeric_out" | "float8out" | "cash_out" => {
                    Ok(format!("(source.{name}::numeric{factor})"))
                }
                _ => bail!(
                    "the column {name} has the type {}, expected an integer, numeric, money or double precision",
                    column.type_name
                ),
            }
        };
        AMOUNT_COLUMNS.into_iter().map(take_amount).collect()
    }
}

fn is_integer(column: &Column) -> bool {
    matches!(
        column.output_function.as_str(),
        "int2out" | "int4out" | "int8out"
    )
}

/// An integer's output equals its cast to text, which would only cost the server time.
fn format_id(column: &Column) -> Result<String> {
    ensure!(
        !column.output_function.starts_with("float"),
        "the column {} has the type {}, which rounds long IDs; cast it to bigint or text",
        column.name,
        column.type_name
    );
    let cast = if is_integer(column) { "" } else { "::text" };
    Ok(format!("source.{}{cast}", escape_identifier(&column.name)))
}

/// Parses the text of a whole number of cents. Anything else, such as `NaN` or `0.5`, is `None`.
pub fn parse_cents(text: &str) -> Option<i64> {
    text.parse().ok().or_else(|| {
        let (integer, fraction) = text.split_once('.')?;
        fraction
            .bytes()
            .all(|digit| digit == b'0')
            .then(|| integer.parse().ok())?
    })
}

/// Parses one amount as a sum counts it: as 0 if it is NULL, `NaN` or beyond [`MAX_SUMMED_CENTS`].
pub fn parse_summand(text: &str) -> i128 {
    parse_units(text)
        .filter(|units| units.unsigned_abs() < (MAX_SUMMED_CENTS * UNITS_PER_CENT) as u128)
        .unwrap_or(0)
}

/// Returns the SQL of the sum of `cell`, which is from [`Columns::take_amounts`], by the rule of [`parse_summand`].
/// It counts once for each of the loan's rows, of which there are `source.row_count`.
pub fn format_row_sum(cell: &str) -> String {
    let condition = match cell.contains("::numeric") {
        true => format!("abs({cell}) < {MAX_SUMMED_CENTS}"),
        false => "true".into(),
    };
    // Only a joint loan costs a multiplication.
    format!(
        "(coalesce(sum({cell}) FILTER (WHERE {condition}), 0) + coalesce(sum({cell} * (source.row_count::numeric - 1)) FILTER (WHERE source.row_count > 1 AND {condition}), 0))"
    )
}

/// Parses the text of any number of cents, truncated to [`UNITS_PER_CENT`].
pub fn parse_units(text: &str) -> Option<i128> {
    let (integer, fraction) = text.split_once('.').unwrap_or((text, ""));
    (!integer.is_empty()).then(|| {
        format!("{integer}{fraction:0<0$.0$}", FRACTION_DIGIT_COUNT)
            .parse()
            .ok()
    })?
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_cents_are_amounts() {
        for (text, cents, units) in [
            ("12", Some(12), Some(12 * UNITS_PER_CENT)),
            ("-12.000", Some(-12), Some(-12 * UNITS_PER_CENT)),
            ("-0.5", None, Some(-UNITS_PER_CENT / 2)),
            ("1.0000000000000001", None, Some(UNITS_PER_CENT)),
            (
                "10000000000000000000",
                None,
                Some(10_i128.pow(19) * UNITS_PER_CENT),
            ),
            ("NaN", None, None),
            ("", None, None),
        ] {
            assert_eq!(
                (parse_cents(text), parse_units(text)),
                (cents, units),
                "{text}"
            );
        }
    }
}
